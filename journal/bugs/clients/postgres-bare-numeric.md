# A driver's own cast to NUMERIC rounded to three places

**Found by:** An independent test of the clients.

**How it showed:** SQLAlchemy's `sum(a) / func.nullif(sum(b), 0)` gave 3000 for 2143. A list of decimals from psycopg's
`ClientCursor`, and one from JDBC in simple mode, matched the row with 0.123 for 0.12345.

**Cause:** Drivers write a bare `NUMERIC`, which has any number of digits in Postgres, and is `DECIMAL(18,3)` in DuckDB.

**Fix:** Over Postgres, such a cast of a literal or a parameter is widened to hold its value, and one beside a `/` is to
`DOUBLE`, as the quotient is. One wider type for all lost: `DECIMAL(38,18)` overflows in 0.12345 times 100,000. So a cast
of any other expression, which a user wrote, is still DuckDB's.

**Test:** `test_a_drivers_cast_to_numeric_keeps_every_digit` and
`test_a_described_cast_to_numeric_takes_any_number_of_places`, in `tests/postgres/test_values.py`.

An independent test of that fix found four regressions. A product in 18 digits overflowed, so a widened value now has 19
or more. A function's bracket was taken for JDBC's. A divided cast no longer matched its group's key, so both now change.
And a large `BIGINT` does not fit beside 28 places. A `DOUBLE` there was tried, and a further test showed that it matched
wrong rows of a wide decimal, so that was undone. [A comparison now works](long-fraction-failed-a-comparison.md).
