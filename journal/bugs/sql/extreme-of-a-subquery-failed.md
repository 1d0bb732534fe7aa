# `arg_max` of a subquery failed

**Found by:** Trying to break the fix of tied picks.

**How it showed:** Over a large table, `arg_max((SELECT ...), x)` failed with `Cannot copy BoundSubqueryExpression`. A list
of a subquery's values, or of `COLUMNS(...)`, did not pair up with the list beside it.

**Cause:** To learn the type, the compiler bound `max` of a struct that held the subquery, which DuckDB cannot. Lists took
a subquery or a star for a constant.

**Fix:** That type is asked of `first`. A subquery is a sort key as any value is, and lists beside a star keep DuckDB's order.

**Test:** `test_lists_pair_up` and `test_it_gives_duckdbs_answer`, in `tests/sql/test_small_rows.py`.
