# A tree that was swapped in left its old files counted

Found by an independent test of files' last copies.

**How it showed.** Fresh answers were 221 for 111, for good.

**Cause.** An empty folder made a doubt only under its old parent. Otherwise its files passed for lost with a disk, and replicas
kept them.

**Fix.** On the same disk it is always a doubt.

**Test.** `tests/repair/test_remade_folders.py`.
