# A union of a `real` and a quotient kept the quotient's digits

**Found by** the seeded comparison with a real PostgreSQL, once it had unions of unlike arms.

**Cause.** Postgres makes a `real` of a `numeric` there. DuckDB holds the quotient in a `DOUBLE`, and so widened the `real`.

**Fix.** That arm or cell is cast, as an operand of `coalesce` already was. The key of a `FULL JOIN ... USING` is refused. Seconds from `extract` count as such a `numeric`.

**Test.** A line of `tests/postgres/meanings.sql`.
