# A failover failed a job with an `ORDER BY ... LIMIT` stage

- **Found by.** Independent tests of the core and of large state, each by itself.
- **How it showed.** `internal error: RuntimeError('the exact answer lacks chunks of an earlier snapshot')`, after the
  job's planner was killed.
- **Cause.** A stage with a large result is run again by the next owner. Which chunks a `LIMIT` reads depends on timing,
  and no snapshot may list fewer than an earlier one.
- **Fix.** Such a stage wants the chunks of its last snapshot from the start, and never counts them as outranked.
- **Test.** `tests/planner/test_waves.py`.
