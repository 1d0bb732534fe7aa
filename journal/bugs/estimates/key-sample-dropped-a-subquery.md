# A key sample's filter lost its subquery

**Found by:** A test of joins between tables of unlike seeds.

**How it showed:** `count(DISTINCT id)` with `id IN (SELECT ...)` logged "UNNEST of an empty struct". Its exact answer was right.

**Cause:** `by_keys` read the filter with a reader that blanks subqueries, and then printed it.

**Fix:** At first a filter with a subquery was left as it was. An aggregate's `CASE` and `nullif` had the same fault, so the reader
now [keeps subqueries](../sql/unlike-subqueries-passed-for-one.md).

**Test:** `tests/estimate/test_key_filters.py`.
