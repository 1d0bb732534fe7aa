# An item with no alias hid a column of its name

**Found by:** The nested differential test, at seed 750119, as a failed job. Tracing that showed the wrong answer.

**How it showed:** `FROM (SELECT count(*) FROM counts GROUP BY "count_star()" ORDER BY "count_star()" LIMIT 1)` was sorted by the new
count, and not by the column of `counts`, so it gave another row than DuckDB. In a correlated subquery the same clash failed the job.

**Cause:** To keep a subquery's names through the rewrites, each item got its text for an alias. Its own clauses could then see that name.

**Fix:** `sql/naming.py` gives no alias that the same `SELECT` uses as a name. It names such a column from a `SELECT` around it.

**Test:** The cases of `tests/sql/nested.sql` that say "is named as".
