# A replica that was set aside failed an add

Found by an independent test of the fixes to last copies, on real processes.

**How it showed.** After a drop, an add over files of another format failed by the name of a file that was in no data
folder.

**Cause.** The error of taking the replica back ended the add.

**Fix.** The table is added, and is stale until a purge gives the replica up.

**Cost.** None.

**Test.** `tests/repair/test_plain_use.py`.
