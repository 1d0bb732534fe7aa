# A mean of intervals was a microsecond off

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** So was `to_timestamp` of a long fraction.

**Cause.** Postgres rounds what is left of the months and days, and counts an epoch from the year 2000.

**Fix.** Both follow its arithmetic. A sum divided by a count was tried first, but DuckDB has no sum of intervals, and one made of parts would overflow on a large table. So the mean is made of three means. `avg(DISTINCT ...)` is refused, as the three parts would each be made distinct.

**Test.** `tests/postgres/test_meaning.py`.
