# `CAST('90' AS interval minute)` was 90 seconds

**Found by** an independent test of the clients.

**How it showed.** Postgres gives 90 minutes.

**Cause.** DuckDB's parser drops the unit of a type.

**Fix.** Such a cast is refused.

**Test.** `test_the_unit_in_an_intervals_type_is_not_ignored` in `tests/writes/test_untyped.py`.
