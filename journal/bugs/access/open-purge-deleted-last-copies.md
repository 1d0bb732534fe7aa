# A drop during an open purge deleted a file's last copies

**Found by:** an independent test of the fixes to purges.

**How it showed:** A table with a file that survived only as replicas was purged, dropped and added again. The file's
rows were gone, and the purge was clean. A worker that had missed a purge did the same on its return, to a file that
the purge had seen and kept, and whose original was lost afterwards.

**Cause:** A purge deleted every older replica that no table named when it reached a worker. After a drop, that is all
of them.

**Fix:** A purge of a live table spares a replica whose file has counted since, unless a live worker has the original or
knows that it was deleted. If it had not seen every copy of every file, it names those in `unseen_files` until the next purge.

**Cost:** Such a name must be purged a second time.

**Test:** `tests/repair/test_purged_copies.py`.
