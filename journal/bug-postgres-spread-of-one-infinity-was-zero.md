# `stddev_pop` of one infinity was 0

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** Postgres gives NaN. So it does for `covar_samp`, `corr` and a regression of values with an infinity, which were infinite or null.

**Cause.** DuckDB does not look at a single value.

**Fix.** Zero times the mean or the covariance brings the NaN out. `regr_` functions of one single row that is not finite still differ.

**Test.** `tests/postgres/test_meaning.py`.
