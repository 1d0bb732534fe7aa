# An upgrade did not hold replicated text to its stated types

**Found by:** A review of the fix for the times that 0.4.0 had rounded.

**How it showed:** 0.4.0 had added `[1,b]` as `INTEGER[]`, in a file with replicas. After the upgrade it still gave
`[1, NULL]`, where a new add, or an upgrade of a file with no replica, is refused.

**Cause:** Such files are inspected again by a survey, which cannot read replicas.

**Fix:** The upgrade has any copy of each inspected, a replica first (`coordinator/catalog/sources/rechecking.py`). If it
is refused, the table's jobs fail with the reason. A drop and an add with another type take the replicas back.

**Option that lost:** To have the survey read replicas. It gives a misread file a new chunk, which names none of them.

**Cost:** Those files are read once. Jobs wait while one of them is on no connected worker.

**Test:** `tests/upgrade/test_events.py`, on replicas that 0.4.0 stored. It also runs the benchmark's jobs on such replicas.
