# Over Postgres, a bare `user` was `duckdb`

**Found by** an independent test of SQL over Postgres.

**How it showed.** `SELECT user`, which is SQLAlchemy's `func.user()`, gave `duckdb` and not the caller.

**Cause.** Only `current_user` and its like were replaced, as `user` is a common name for a column.

**Tried and undone.** The word was replaced unless the caller's list of tables, or a probe, showed such a column. A check of
that fix found a real column `user`, in a view that the caller may query but not list, replaced by the caller's name. A column
`current_role` of such a view had the same fault.

**Fix.** In a query of no table it is a macro, which DuckDB calls only if no column has the name. In a job, each place is
compiled as a struct's key, and is replaced only if the binder's error says that the key is `duckdb`. Over a large table our own
"no column user" came first, so DuckDB's error is now given there. These probes are marked, or the audit log would show them
as refusals of a user who has grants on columns.

**Cost.** One or two compiles for each place where such a word stands unquoted, [up to a limit](each-user-compiled-the-query.md).

**Not changed.** Other protocols, and `user` after `HAVING` or `QUALIFY` in a query that also has it as a name, were
[left for later](current-user-was-duckdb-by-other-protocols.md).

**Test.** `tests/postgres/test_users.py`, and `test_a_sound_query_over_postgres_is_not_recorded_as_refused` in `tests/access/test_audit_of_refusals.py`.
