# The rows that a DELETE keeps

**Problem.** A `DELETE`'s job gives the rows that stay. It asked for `WHERE (condition) IS NOT TRUE`, and three bugs showed that a `WHERE` is
more than a boolean: its terms guard each other, `COLUMNS` multiplies them, and its nulls need not be told from false.

| Option | Why not, or why |
| --- | --- |
| A flag that has the binder negate its top filter | Several readers take a job's text as it is: the plan cache, and the path for queries that no tree holds. One that missed the flag would keep the rows to delete. Not built. |
| Bind, negate the tree, and print it as the job's text | That text calls what only checked text may, and has the types and the clock of one moment. Not built. |
| `EXCEPT ALL`, or an anti join to the `SELECT` itself | It shuffles every row for `ts < (SELECT ...)`, which ends the files' order by day. It also merges -0.0 with 0.0. Not built. |
| `UNPACK` for stars | Tried. DuckDB refuses it around `IS NULL`, which is the usual case. |
| Bind the `SELECT`, then negate its terms on the syntax tree | Chosen. The job's text says all that it does. |

A `CASE` cannot guard a subquery, which becomes a join. So a condition with several terms and a subquery reads the table once for each
such term, and once more. Only the files that the condition cannot prune are read.

**Checked** against the same `SELECT` and PostgreSQL 15 by `tests/writes/test_conditions.py`.

**Cost.** One more compile for each `DELETE`. The rows of a lookup may change their order.
