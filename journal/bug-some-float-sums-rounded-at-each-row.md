# Some sums of floats are rounded at each row

**Found by:** An independent test of the fixes of SQL.

**How it showed:** 1e16, 0.01 and -1e16 summed to 0, as in DuckDB, where the manual promises the exact sum.

**Cause:** `sql/sums.py` left out `DISTINCT` and `weighted_avg`. It also needs the argument's type, which it cannot
learn if that names an outer query's column or an alias, or is `COLUMNS(...)` of several. Over a large table,
`sum(DISTINCT)` is DuckDB's own sum of the sorted values.

**Fix:** Over lookups, `sum(DISTINCT)` and `weighted_avg` are exact. The other forms are open, for lack of time.

**Test:** `test_each_form_of_sum_is_rounded_once`, in `tests/sql/test_small_rows.py`. The open forms are expected to fail.
