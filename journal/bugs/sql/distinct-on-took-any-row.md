# DISTINCT ON over sorted groups kept any row

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** It was neither the subquery's first row nor the least.

**Cause:** It is a partitioned window with no order, and DuckDB loses the rows' order as it parts them.

**Fix:** Such a window goes by its groups' keys, or else by the places that its rows had before any window.

**Cost:** One more sort key.

**Test:** `tests/sql/test_routes.py`, and `--writer forms` of `tests.differential.joined`.
