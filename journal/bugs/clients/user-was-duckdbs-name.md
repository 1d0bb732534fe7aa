# A bare `user` could be DuckDB's own name, or the caller in place of a column

**Found by** queries of a table with a column `user`, in subqueries and pivots.

**How it showed.** `SELECT (SELECT user) FROM logins` gave `duckdb`. Over Postgres, an outer view's column became the caller.

**Cause.** DuckDB takes the word for a call wherever the nearest query has no such column. The planner and the gateway each
tried to foresee where, by compiling the query once for each use.

**Fix.** Every engine hides the four functions behind macros that need an argument, so a call cannot bind anywhere. Both
sets of guesses are deleted. Over Postgres, `current_user` and its like are replaced only if the query fails to compile and
none of its tables lists such a column. Replacing them always was tried, and would turn a column `current_role` into the
caller's name.

**Cost.** `WHERE owner = user` over Postgres, and an alias `user` in `HAVING`, are now refused.

**Tests.** `tests/postgres/test_users.py`.
