# A day later than 01:30 was the first 01:30 of the night when clocks go back

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** The instant was an hour early.

**Cause.** DuckDB keeps the offset while it adds days, if it can. Postgres reads the new local time afresh.

**Fix.** The sum passes through a local time, unless the interval has no days or months.

**Test.** `tests/postgres/test_meaning.py`.
