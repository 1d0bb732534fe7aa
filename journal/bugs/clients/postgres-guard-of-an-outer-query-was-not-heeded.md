# Over Postgres, a division failed though an outer query passed over its zero

**Found by** `tests/postgres/dividing.py`, in 4 of 600 random queries. It was a known issue of 0.6.0. A list of 24 more shapes, tried on a
real PostgreSQL, showed ten more.

**How it showed.** `22012`, where Postgres and 0.5.0 answer. The guard was a `HAVING` above a union, a join above a scalar subquery, a
`CASE` or a `FILTER` above a join, or a `CASE` around a scalar subquery.

**Cause.** `readers.py` found no reader for an arm of a union. `deferring.py` moved a quotient above a join, but not out of a subquery, and
not into the `CASE` or the aggregate that uses it.

**Fix.** An arm has its union's reader, whose conditions are carried in by the columns' places. A scalar subquery gives the operands, and
the division happens where its value is used. See [the design](../../design/clients/postgres-means-and-guards.md).

**Left.** `(SELECT max(a / b) ...)` for a row that a later join drops. All groups are added up before the join.

**Test.** `tests/postgres/test_guards.py`, with an expected failure for what is left.
