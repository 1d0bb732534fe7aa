# 0.4.0 opened upgraded folders, and deleted last copies

Found by an independent test on real processes.

**How it showed.** After a rollback, a fresh count was 2,000 of 3,000.

**Cause.** The folders' formats had not been raised, and 0.4.0 deletes each replica that no table names.

**Fix.** A coordinator's folder has format 4, and a worker's has 3.

**Cost.** A rollback needs a backup, and last copies must be copied out by hand. No fix is possible: a folder that 0.4.0
could open would have them deleted. `tests/repair/test_going_back.py` follows the manual's steps.

**Test.** `tests/repair/test_old_disks.py`, and `tests/cluster/test_folders.py`.
