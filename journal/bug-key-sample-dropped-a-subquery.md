# A key sample's filter lost its subquery

**Found by:** A test of joins between tables of unlike seeds.

**How it showed:** `count(DISTINCT id)` with `id IN (SELECT ...)` logged "UNNEST of an empty struct". Its exact answer was right.

**Cause:** `by_keys` read the filter with a reader that blanks subqueries, and then printed it.

**Fix:** A filter with a subquery is left as it is.

**Test:** `tests/estimate/test_key_filters.py`.
