# A PIVOT of medians ran out of memory

**Found by:** An independent test of SQL.

**How it showed:** `PIVOT t ON day USING sum(x), count(*), median(y) GROUP BY k`, with 90 days and 400 rows in files, failed for
want of memory.

**Cause:** The fold found each quantile by three aggregates with a `FILTER`, and DuckDB's memory grows with the square of their
number.

**Fix:** They take the condition in a `CASE`.

**Test:** `test_quantiles_are_found_with_no_filter`, in `tests/fold/test_interpolation.py`.
