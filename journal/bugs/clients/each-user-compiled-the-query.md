# Each mention of a column `user` compiled the whole query

**Found by** an independent test of the latest fixes.

**How it showed.** Over Postgres, a query that named a real column `user` 200 times took 91 s, where 0.3.0 took 1.4 s. An outer
query's column `user` in a subquery was silently the caller, and so was an alias given as `AS 'user'`, in `HAVING`.

**Cause.** Each place was probed, with no limit, and DuckDB's preference for the call was followed.

**Fix.** The planner refuses the call, so a query whose only such word is `user` is left alone if it compiles. That is one probe.
Otherwise up to eight places of each word are probed. Past that, `user` is left alone, and one place stands for all of another
word's. A word that is a column of a table which the query names and the caller may list is never replaced.

**What that left open.** An outer query's column `user`, of a view that the caller may not list, was still the caller. It is now
refused, with the advice to name its table: see [that entry](user-was-duckdbs-name.md). Such a view's own `current_role`, or
its like, may still be the caller if the bare word is in over eight places. That is Postgres's meaning, as it reserves those words.

**Tests.** `tests/postgres/test_user_columns.py` and `tests/postgres/test_users.py`.
