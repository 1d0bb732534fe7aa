# After a late mount, a pinned table counted compacted rows twice

Found by an independent test on real processes.

**How it showed.** A worker started before its disk was mounted. After a later compaction and a refresh, each row
counted twice.

**Cause.** The originals were struck off as lost, and only a refresh could name them again. So their deletion was never
seen.

**Fix.** A pinned table names a struck copy again when it is back with the same stamp.

**Test.** `tests/repair/test_old_disks.py`.
