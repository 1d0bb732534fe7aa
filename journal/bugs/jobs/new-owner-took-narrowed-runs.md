# A new owner could take over runs that scouts had narrowed

**Found by:** One simulated schedule, and then a reading.

**How it showed:** It has not shown on real processes.

**Cause:** A narrowed run has only the winners' groups, but had the same lineage as a whole one. The next owner did
not know that, and could use it for an estimate or keep it for reuse.

**Fix:** A plan that can be scouted takes over no run of shards. A stage's lineage is now a digest of its whole spec
and its whole read, less the guesses at its size.

**Cost:** Such a top N reads its shards again after a change of owner.

**Test:** `tests/planner/test_shards.py::test_a_new_owner_takes_no_run_that_scouts_may_have_narrowed`. The
simulation's plans never reached that guard. They now do, and `test_shard_plants.py` sees its removal caught.
`tests/worker/test_scouts.py` shows that a worker never holds a scout's blank run, and `tests/e2e/test_shard_jobs.py` that no
later job of the same groups takes what scouts have left.
