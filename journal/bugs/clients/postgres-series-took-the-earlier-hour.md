# A series of days took the first 01:30 of the night when clocks go back

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** That row was an hour early.

**Cause.** DuckDB keeps the offset as it steps.

**Fix.** A series of instants whose step is written in days or more is made as a list, and each but the first passes through its local time. Another step, such as a column or `1 day 1 hour`, may give too many rows for a list. If it has days, each step is compared with Postgres's, and the series is refused if one differs.

**Test.** `tests/postgres/test_meaning.py`.
