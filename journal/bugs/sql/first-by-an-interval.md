# first(x ORDER BY interval) compared days before hours

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** `10 days 1 hour` beat `9 days 190 hours`.

**Cause:** A leaf made its sort key without normalizing the interval. Fragments had a copy of that code which did.

**Fix:** Both use `in_byte_order`. That also mends sorted subqueries, negative quantiles and `TIMETZ`.

**Cost:** None.

**Test:** `tests/sql/test_routes.py`, and `--writer forms` of `tests.differential.joined`.
