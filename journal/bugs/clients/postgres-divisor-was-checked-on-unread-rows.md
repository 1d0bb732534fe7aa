# Over Postgres, the check of a divisor failed queries that Postgres answers

**Found by** an independent comparison of ordinary rates with a real PostgreSQL, before and after the check for a division by zero.

**How it showed.** `SELECT j, sum(f / j) ... GROUP BY 1 HAVING j <> 0` failed with `22012`. So did `coalesce(f, f / j), coalesce(n, f / j)`.
`sum(f / id) OVER w > 2 AND rank() OVER w > 1` failed with "window function calls cannot be nested".

**Cause.** Postgres moves a `HAVING`'s terms that have no aggregate to its `WHERE`. DuckDB works out a part that two `coalesce` share
beforehand, on every row. And the check took conditions from around an aggregate or a window into its argument.

**Fix.** Those terms of a `HAVING`, and a `coalesce`'s earlier operands being null, are among the check's conditions. What surrounds an
aggregate or a window is not. Quotients that may be a group's key are checked whenever all have the same conditions.

**Cost.** If such a term has a subquery or a quotient, or names an item, the divisor is not checked.

**Test.** Seven lines of `tests/postgres/meanings.sql`, and `test_a_division_by_zero_fails` for what must still fail.
