# A join's many pairs ran a task out of memory as they were grouped

**Found by:** A run of the known issue that a key which is small on both sides is not seen as hot.

**How it showed:** One key with 12,000 rows on each side makes 144 million pairs. Counting them took 5 s. Grouping them into
36 million groups failed in 11 s under the default limit on memory. A quarter of that failed under a limit of 512 MB.

**Cause:** With one thread, DuckDB doubles the hash table of groups that repeat, and fails when that would pass its limit. DuckDB
alone does the same. Each of the task's three tries was alike.

**Fix:** After a fragment has run out of memory, its second try sets `operator_memory_limit` to half, and DuckDB then spills.
The third is as the first, in case the lower limit is itself the obstacle. The job above now ends in 48 s, on a busy machine.
`debug_force_external` and a second thread also worked, but one is not documented and the other loses the order of rows.

**Still so:** Such a key is not seen as hot, so one worker makes all its pairs.

**Test:** `tests/e2e/test_many_pairs.py`.
