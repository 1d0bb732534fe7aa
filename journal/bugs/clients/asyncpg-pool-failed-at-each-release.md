# asyncpg's pool failed whenever it took a connection back

**Found by** trying other clients, and reading Postgres's protocol beside ours.

**Cause.** The pool sends `pg_advisory_unlock_all()` and `UNLISTEN *`, and both were refused.

**Fix.** Both do nothing, as no connection has a lock or a channel. With them: a zone's name may be in any case, `statement_timeout`
takes fractions, `us` and `d`, and a stray `CopyData`, `CopyDone` or `CopyFail` is dropped, as the protocol says.

**Test.** `test_asyncpgs_pool` in `tests/postgres/test_tools.py`, and three in `test_queries.py`.
