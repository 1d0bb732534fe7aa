# `stddev_pop` of one infinity was 0

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** Postgres gives NaN.

**Cause.** DuckDB does not look at a single value.

**Fix.** Zero times the mean is added, for floats.

**Test.** `tests/postgres/test_meaning.py`.
