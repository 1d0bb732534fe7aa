# `stddev_pop` of one infinity was 0

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** Postgres gives NaN. So it does for `covar_samp`, `corr` and a regression of values with an infinity, which were infinite or null.

**Cause.** DuckDB does not look at a single value.

**Fix.** Zero times the mean or the covariance brings the NaN out. The `regr_` functions test each side's squares as Postgres does. Nine of them agree on 15 sets of rows with infinities, NaN or no spread.

**Test.** `tests/postgres/test_meaning.py`.
