# A HAVING took a column for the item of that name

**Found by** an independent test of the Postgres port's fixes, against 0.4.0.

**How it showed.** `SELECT k + 1 AS k ... GROUP BY k + 1 HAVING k + 1 > 5` gave a row with 5, in 0.4.0 too. With a cast for the key,
queries that 0.4.0 answered were refused. So was a subquery that selected a cast of an outer column.

**Cause.** In a HAVING, DuckDB looks for an item first. It also prefers an item to an outer column. Giving items Postgres's names
made both likelier.

**Fix.** In a HAVING's copy of a key, such a column gets its table's name. An item does not take the name of an outer column.
It is still open where no table's name stands for the column: in the `USING` of a right or full join, or an unnamed subquery.

**Tests.** `tests/postgres/meanings.sql`, whose rows a real server gave.
