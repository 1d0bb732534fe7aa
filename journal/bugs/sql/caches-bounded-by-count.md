# Four caches were bounded by count

**Found by:** A reading of every cache in the code.

**How it showed:** Only in tests of the caches. A planner kept the whole table version of each recent job of fragments,
and the runs of 32 jobs of stages. The audit log kept 16,384 records with their SQL, and a gateway 16 lists of chunks.

**Cause:** A user chooses the size of each entry.

**Fix:** The first keeps only the chunks' ids, and the audit log a digest. The other two, and the ids, have a budget in
bytes. A planner's 64 relocated table versions are still counted, as running jobs need them.

**Test:** `tests/e2e/test_cache_sizes.py`, for the runs and the audit log.
