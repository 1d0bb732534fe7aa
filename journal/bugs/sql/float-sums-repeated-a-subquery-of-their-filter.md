# A correlated subquery in the filter of a sum of floats was run for each part

**Found by:** An independent test of SQL.

**How it showed:** `sum(x) FILTER (x > (SELECT avg(x) FROM u b WHERE b.uid = u.uid))` over a million uploaded rows took 9 s, for
0.2 s.

**Cause:** Such subqueries were sought in the argument only.

**Fix:** They are sought in the filter too. `sql/filters.py` moves a condition and makes no copy.

**Test:** `test_a_correlated_subquery_in_a_filter_is_not_run_for_each_part`, in `tests/sql/test_copies.py`.
