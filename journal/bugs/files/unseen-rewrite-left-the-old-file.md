# A rewrite that no look saw left the old file in a fresh answer

**Found by:** The seeded model of files, in `faults/replicas.py`.

**How it showed:** A file had only replicas. Another was put at its path, and renamed or deleted before a survey took it.
Fresh answers still had the old one.

**Cause:** A look told only how two listings differ.

**Fix:** A look also names the files that inotify heard go (`Seen.left`). If the table never had that copy, the old file
is in doubt, and the table is stale until an operator decides. It is not deleted, since what came and went may have been
half of a copy, and the replicas are all that is left. The model now allows a fresh answer with the old file only if the
worker was down or lacked the folder.

**Cost:** A file that comes and goes between two looks costs one commit.

**Why the rest stays open:** If nothing watches the folder, all that is left is its change time. A file of any other name
that comes and goes leaves the same disk, and there the old file must count. To doubt both would make a table stale
whenever a stopped worker's folder is written to.

**Test:** `tests/repair/test_forgetting.py`. The case of a stopped worker is expected to fail.
