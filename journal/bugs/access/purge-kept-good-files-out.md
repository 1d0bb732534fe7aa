# A purge kept an absent worker's good files out

**Found by:** a review of the known limits of purges.

**How it showed:** A dropped table was purged while a worker was down. A later table of that name refused that worker's
files.

**Cause:** A file that could not be looked for counted as gone, for good.

**Fix:** A drop records who held each file. Those that only absent workers had are looked for when they return, and are
allowed if every holder still has them.

**Cost:** One more blob for each dropped table on workers' disks.

**Test:** `tests/purge/test_unseen.py`. `test_swapping.py` had asserted the fault, and now asserts the good file.
