# A correlated subquery failed on rows that it excludes

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** `Division by zero`, for a key that no outer row had.

**Cause:** Both stages and fragments compute the subquery for every key.

**Fix:** If such a stage fails, the job begins again as fragments. Those first keep the outer rows' keys, if an
aggregate divides, parses text or takes a root or a logarithm. Sending every expression that may overflow there
would have cost common queries their early answers.

**Cost:** Such fragments have one more join. A real error is reported after a second run.

**Test:** `tests/e2e/test_routes.py`: `test_a_correlated_subquery_fails_only_...`.
