# Leaves and stages are compiled from the bound plan

## Problem

There were two front ends. Joins and windows came from DuckDB's bound plan. Every other query went through 5,500 lines that worked on
the syntax tree, and imitated DuckDB's rules for names, stars, aliases, `USING` and the clock. Some forty entries of this journal are bugs
in that imitation.

## Options

| Option | Outcome |
| --- | --- |
| Print a bound subtree, and give the text to the old compiler. | The prototype did this. It deletes nothing, and cost 7 ms more. |
| Build leaves from the optimized plan that fragments use. | Not built. The rewriter folds `LIKE`, `mode` and sorted aggregates into other forms, and moves filters. Rollups, the kernel and pruning all go by the text of a condition. |
| Build leaves from the plan before any pass. | Chosen. Its conditions and joins stand where they were written. With `delim_join_as_cte` off, a correlated subquery is one operator. |
| Run all stages as fragments. | Not built. Fragments have neither rollups nor samples, so every ratio of two periods would lose its early answer. |

So there is one binder and one tree, which is read in two ways. `plan/leaf` makes a `Plan` of it, `plan/staging` cuts it into several, and
`plan/cutting` makes fragments of the rest. A stage still runs as a job of its own, from SQL that is printed from its subtree.

## The casts that the binder adds

A bound `price > 5` has casts that the kernel and the rollups do not know, and the plan does not say which were written. But the binder
gives its own cast the place of the operand. A cast is dropped only where that proves it to be the binder's, which will add it again.
Each of these would have changed a value or a type:

- An alias of a cast column, as in `SELECT k::TEXT AS d, d < '2'`, has the place of `d`, and looks just like an added cast.
- The binder folds `100::INT` to a constant. Printed as `100`, it adapts to a `TINYINT`, and overflows.
- It splits `BETWEEN` into two comparisons whose casts suit all three operands.
- Places inside DuckDB's macros may equal places in the query. So the query is bound after 1,000 spaces.

## How it was checked

Both compilers were run on 6,400 queries that the tests compile, and on the drill-downs, the week's queries, the journeys, TPC-H and TPC-DS.
Their routes and the text of their plans were compared. All 500 drill-downs had the same plans. The comparison of routes found that a CTE of
groups that is used twice had lost its early answer, which no test covered.

Comparing answers was not enough, and neither was comparing whole queries' plans:

- `lag(x)` is bound with two more arguments. The estimator did not know that form, and gave no bounds. A test of bounds found it.
- The printer guards a filter that may fail with a `CASE`. In a stage's text, that hid the filter from pruning and rollups. Every answer
  was right. It showed only as TPC-H 20 taking 2.7 s where DuckDB took 0.2. The stages' own plans were compared after that.

## Results

| | Before | After |
| --- | --- | --- |
| Lines in `sql/` | 10,300 | 4,900 |
| Lines of source, in all | | 1,900 fewer |
| CPU ms to prepare one of 200 recorded drill-downs | 12.5 | 11.3 |
| CPU ms to cut up a query of the tests, as a median | 58 | 20 |
| CPU seconds for a chain of 60 CTEs | 1.5 | 0.4 |
| Peak MB for a list of 20,000 values | 295 | 432 |
| CPU ms for a process's first query, which `warm` now pays | 5 | 61 |

Queries that were refused as one stage now have early answers: those with `COLUMNS(...)`, `WITH ORDINALITY`, or a table's whole row.

Picks, lists and `mode` over a union or a padded join were merged from their arms' groups, with no early answer. They now run as fragments.
Two `arg_max` calls of one column under two names now count as calls of one value, and so take the greatest of the rows that tie.

## Postgres

An open parameter's type came from compiling the query once for each comparison, with its tokens rewritten so that the binder's error named
the other side. Now one bound plan gives all those types. `LIMIT $1::INTEGER` needs no rewriting either.

## What remains, and why

| What | Why |
| --- | --- |
| `gateway/postgres/catalog.py` and `templates.py`, and the literals of arrays and bytes in `untyped.py` | They respell what DuckDB cannot parse or bind, such as `OPERATOR(pg_catalog.~)`, `::regclass` and `to_char`. There is no plan until they have run. |
| The tokens of a cast, in `inferring.py` | DuckDB reads `float` as four bytes, where the client means eight. |
| `estimate/composing` | It reads the syntax tree of the query over the stages. That text is printed with unique names, so its rules for stars and aliases [are deleted](../../measurements/what-was-replaced.md). |
| `plan/settling/serial.py`, beside the rules for fragments | One DuckDB takes its rows in a fixed order, so it needs fewer sort keys and refuses nothing. The stricter rules would change released answers, such as the order of unsorted rows. |
| `sql/syntax/pivot.py` and `inline.py` | A `PIVOT` with no list has no plan until its values are known. |
| `sql/syntax/reads.py` and `hiding.py` | A plan drops the columns that a query names and does not use. |
| Two kinds of expression | A `Plan` travels as text, which pruning, the kernel and the estimator read into their own small tree. |
