# `replace=True` gave up lost files in silence

**Found by:** An independent test of the core, on real processes.

**How it showed:** A worker restarted without its data disk, and the table was stale. The same add with `replace=True`
succeeded, and fresh answers lacked a third of the rows.

**Cause:** A new table starts with no notes of folders, so it cannot know of a loss. Only files with replicas were guarded.

**Fix:** If the new table lacks files of the old one that its source covers, the workers are asked about them with the old
table's notes (`Refresher.refuse_losses`). If any is lost, the add is refused without `forget_absent`. That holds on shared
paths too, and whether or not the old table has noticed. A first version also refused a file of which one copy was lost
and another deleted. That is a deletion, as in a refresh, and `tests/purge/test_returning.py` caught it.

**Cost:** One more listing when a replacement lacks some files. After a drop, an add still takes just what is there.

**Test:** `tests/repair/test_other_tables.py`.
