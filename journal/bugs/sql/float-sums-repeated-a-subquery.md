# A correlated subquery in a sum of floats was run dozens of times

**Found by:** An independent test of clients and SQL.

**How it showed:** `sum(x * (SELECT avg(y) FROM u b WHERE b.uid = a.uid))` over an upload of 2 million rows had no answer after 100 s.

**Cause:** Each of an exact sum's six parts names its argument several times, and DuckDB runs each copy of a correlated subquery.

**Fix:** Such a sum is taken from a list of its values, as a distinct one is. That query takes 3 s, and holds 8 bytes for each row.

**Test:** `test_a_correlated_subquery_in_a_sum_of_floats_is_not_run_for_each_part`, in `tests/sql/test_nested.py`.
