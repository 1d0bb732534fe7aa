# A CTE's outer column was taken by a nearer table

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `EXISTS (WITH c AS (... WHERE m = k) SELECT 1 FROM dim JOIN c ...)` read `dim.k` for the outer `k`,
also over lookups alone.

**Cause:** Each use of a CTE is replaced by its text, and a subquery in FROM sees the tables before it.

**Fix:** A CTE that does not bind alone stays a CTE, unless it is only used first in its own query's FROM. One that
also reads a large table is refused.

**Test:** `tests/sql/test_nested.py`, with "a correlated CTE beside a table with its outer name", among others.

An independent test of that fix found it refused a CTE that only reads a stage. The stages inside a kept CTE are now cut
out first. It also found three small faults in the rewrites of that commit, which have cases beside this one.
