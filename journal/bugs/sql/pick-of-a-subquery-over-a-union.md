# `arg_max` of a subquery was refused over a union

**Found by:** An audit of the fixes of SQL, against DuckDB.

**How it showed:** Over a `UNION ALL` of large tables, or a lookup's outer join to one, `arg_max((SELECT ...), x)` was
refused as a correlated subquery. So was a pick whose order held a subquery, and `max` of a list that held one. The
manual promises both the aggregates and the subqueries.

**Cause:** Each arm was asked for the `max` of a struct, and DuckDB binds no extreme of a nested value that holds a
subquery. An arm that does not bind is taken to be correlated.

**Fix:** Such an arm is asked for the `first` or `last` value in its own order.

**Test:** `test_a_pick_over_arms_may_hold_a_subquery` and `test_an_extreme_over_arms_may_hold_a_subquery`, in
`tests/sql/test_small_rows.py`.
