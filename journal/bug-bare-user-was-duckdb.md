# Over Postgres, a bare `user` is `duckdb`

**Found by** an independent test of SQL over Postgres.

**How it showed.** `SELECT user`, which is SQLAlchemy's `func.user()`, gives `duckdb` and not the caller.

**Cause.** Only `current_user` and its like are replaced, as `user` is a common name for a column.

**Tried and undone.** The word was replaced unless the caller's list of tables, or a probe, showed such a column. A check of
that fix found a real column `user`, in a view that the caller may query but not list, replaced by the caller's name. That is worse.

**Test.** `test_the_bare_word_user_is_the_caller` in `tests/postgres/test_values.py`, which is expected to fail.
