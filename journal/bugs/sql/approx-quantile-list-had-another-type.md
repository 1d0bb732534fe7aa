# A list of approximate quantiles had another type than DuckDB's

**Found by:** An independent test of the fixes of SQL.

**How it showed:** Over a large table, `approx_quantile(x, [0.1, 0.5])` of a `FLOAT` gave doubles, and of a `TINYINT`
gave `BIGINT`s. Over a lookup it kept the column's type.

**Cause:** Each share was typed as a call by itself, and DuckDB widens more types for one share than for a list.

**Fix:** A share that came in a list is typed as one.

**Test:** `test_an_approximate_quantile_has_duckdbs_type`, in `tests/sql/test_small_rows.py`.
