# Over Postgres, a bare `user` was `duckdb`

**Found by** an independent test of SQL over Postgres.

**How it showed.** `SELECT user`, which is SQLAlchemy's `func.user()`, gave `duckdb` and not the caller.

**Cause.** Only `current_user` and its like were replaced, as `user` is a common name for a column.

**Fix.** In a query of no table it is a macro, which DuckDB calls only if no column has the name. In a job it is replaced as
`current_user` is, unless a field, a text, `unnest`, `PIVOT`, `COLUMNS` or a system table could have given a column that name.
There it is left to DuckDB, so it is still `duckdb` if no such column turns out to exist.

**Test.** `test_the_bare_word_user_is_the_caller_unless_it_is_a_column` in `tests/postgres/test_values.py`.
