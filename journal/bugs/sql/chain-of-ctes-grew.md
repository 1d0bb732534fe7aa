# Eight CTEs that clean one column were refused

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** `An expression has more than 200,000 parts`, or the limit on compiling.

**Cause:** A leaf and the planner of slices write each column out in full, which grew fivefold at each step.

**Fix:** They stop at a bound on what is repeated, and the query runs as fragments.

**Cost:** Such a query has no early answers.

**Test:** `tests/e2e/test_routes.py`: `test_many_steps_may_each_use_...`.

**Still open:** DuckDB itself cannot plan twelve such steps over a join. That job fails for memory.
