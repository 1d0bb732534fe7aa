# Some sums of floats were rounded at each row

**Found by:** An independent test of the fixes of SQL.

**How it showed:** 1e16, 0.01 and -1e16 summed to 0, as in DuckDB, where the manual promises the exact sum.

**Cause:** `sql/sums.py` left out `DISTINCT` and `weighted_avg`. It also needed the argument's type, which it cannot
learn if that names an outer query's column or an alias, or is `COLUMNS(...)` of several. Over a large table,
`sum(DISTINCT)` was DuckDB's own sum of the sorted values.

**Fix:** Where the type is unknown, both sums are written, and DuckDB's `typeof` makes the exact one null for anything
but a float. Over a large table, the distinct floats are listed, and added as whole numbers (`Aggregate.finish`).

**Test:** `test_each_form_of_sum_is_rounded_once` and `test_such_sums_keep_duckdbs_names_and_types`, in
`tests/sql/test_small_rows.py`.
