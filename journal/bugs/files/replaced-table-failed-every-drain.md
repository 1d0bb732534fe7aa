# A table that was replaced after a rewrite failed every drain

Found by an independent test of the fixes to last copies, on real processes.

**How it showed.** The old replicas stayed for good. A drain of their worker failed, and every other table on it then
went stale.

**Cause.** Only a refresh retired a rewritten file's replicas. And a worker with any replica set aside was noted as
drained for no table.

**Fix.** A replica is removed once its table has a later file from the same worker and path. A drain is noted whenever
the tables' own files are safe.

**Cost.** None.

**Test.** `tests/repair/test_plain_use.py`.
