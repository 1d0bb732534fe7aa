# SQLAlchemy's floor division keeps its fraction (open)

**Found by:** An independent test of the clients.

**How it showed:** `age // 10` gave 20 groups for 2.

**Cause:** SQLAlchemy sends it as `age / 10`, as Postgres divides integers so. The SQL here is DuckDB's, where `/` keeps
the fraction.

**Fix:** None. Of two columns it sends the very bytes that a user types for a true quotient, which the manual promises. To
divide integers as Postgres does would make `sum(clicks) / count(*)` 0 in every program that follows the manual. Doing so
only for SQLAlchemy lost too: nothing marks its connections, and `pandas.read_sql` sends users' own text over them.

**Test:** `test_sqlalchemys_floor_division_is_floored` in `tests/postgres/test_tools.py`, expected to fail.
