# A Postgres parameter of a time with a zone was refused or taken for text

**Found by:** An audit of the clients' old bugs.

**How it showed:** psycopg sends `datetime.time` with a zone in binary, which failed with `0A000`. In text it lost its
stated type.

**Cause:** The gateway did not know `timetz`.

**Fix:** It reads both forms as `TIMETZ`. In a result the type is still `text`.

**Test:** `test_a_time_keeps_its_zone` in `tests/postgres/test_values.py`.
