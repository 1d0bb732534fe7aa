# regr_r2 and covariances were NaN for huge or tiny values

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `regr_r2` was NaN near 1e80 and 1e-90, and `covar_pop` near 1e301.

**Cause:** The first multiplied two variances. The second split a double by a factor that overflowed.

**Fix:** The first is the square of the correlation. Past 1e300, the second takes each product as it is
rounded.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "moments of huge and tiny
values", among others.
