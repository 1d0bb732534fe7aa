# `HH12` read 12:30 as noon

**Found by:** An independent test of the clients and readers.

**How it showed:** `to_timestamp('2024-01-02 12:30', 'YYYY-MM-DD HH12:MI')` was 12:30. Postgres gives 00:30.

**Cause:** With no `AM` or `PM`, Postgres assumes `AM`, and DuckDB's `strptime` leaves the hour as it is.

**Fix:** Such a text is parsed with `AM` after it.

**Test:** `test_twelve_with_no_meridiem_is_midnight`, in `tests/postgres/test_templates.py`.
