# A distinct statistic of integers refused an ORDER BY

**Found by:** An independent test of the fixes to plans.

**How it showed:** `corr(DISTINCT x, y ORDER BY x)` over a join was not supported, though 0.4.0 answered it.

**Cause:** The binder casts the arguments, so the sort key was none of them, and no sort key might be dropped.

**Fix:** A statistic of two arguments goes by their order, as its value turns on no other.

**Cost:** None.

**Test:** `tests/e2e/test_routes.py`: `test_a_distinct_statistic_of_integers_may_have_an_order`.
