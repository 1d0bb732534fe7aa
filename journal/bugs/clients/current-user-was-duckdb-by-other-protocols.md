# By Python, the command and HTTP, `current_user` was `duckdb`

**Found by** an independent test of SQL over Postgres, and a reading of the known issues.

**How it showed.** `WHERE owner = current_user` counted no rows, with no error. So did a real column `user` of an outer query in a
subquery, and an alias `user` in `HAVING` over a lookup, as DuckDB prefers its function there.

**Cause.** Functions of the session are refused by name, but these four are parsed as columns. Only the binder makes calls of them.

**Fix.** `sql/users.py` binds the query with the function hidden by a macro, and refuses it if only that makes it fail. The caller's
name is not written in: the manual refuses a query all state but its tables, and answers and views are shared between users.

**Cost.** One more bind for a query that has such a word with no table before it, a real column's too. It was not timed.

**What is left.** Over a large table's rows our own rules prefer a column or an alias where DuckDB would call, and those queries
are right. So if a query of a large table also has the word as a name, only its subqueries of lookups are checked, and
`SELECT (SELECT user) FROM logins` still gives `duckdb`. A `PIVOT` with no list of values cannot be bound yet, so one over lookups is not checked.

**Test.** `test_by_another_protocol_it_is_refused` and those after it, in `tests/postgres/test_users.py`. The last is expected to fail.
