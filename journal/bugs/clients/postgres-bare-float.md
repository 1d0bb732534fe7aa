# A bare FLOAT over Postgres had single precision

**Found by:** An independent test of the fixes to Postgres parameters.

**How it showed:** With SQLAlchemy, `x == 0.1` on asyncpg counted no row, and `y / x` of equal floats was 1.000000017.

**Cause:** SQLAlchemy writes `::FLOAT` by itself. That is `float8` in Postgres, and `float4` in DuckDB.

**Fix:** The gateway respells a cast to a bare `FLOAT` as `DOUBLE`, and describes its parameter so. A divisor that is
cast with `::numeric` is now seen too, where only `CAST(...)` was.

**Test:** `test_a_drivers_cast_to_numeric_keeps_every_digit` and `test_a_parameter_that_is_cast_to_float_is_told_to_be_double`.
