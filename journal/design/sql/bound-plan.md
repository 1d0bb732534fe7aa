# Joins and windows are planned from DuckDB's bound plan

## Problem

Of 45 everyday queries over four large logs, 18 ran. Click rates, attribution, deduplication and sessions were refused,
because a plan was one table and one aggregation. Adding joins to `sql/` meant more imitation of DuckDB's rules for
names, and that imitation had caused many of the last release's bugs.

## Options

Each candidate's output was run and compared with the original, on 459 nested queries.

| Front end | Same | Silently different | Refused or failed |
| --- | --- | --- | --- |
| DuckDB's `json_serialize_plan`, and a trial printer | 444 | 0 | 15 |
| DuckDB's `EXPLAIN (SQL)` | 457 | 0 | 2 |
| sqlglot's `qualify` | 353 | 15 | 91 |

`EXPLAIN (SQL)` gives text, whose names would have to be resolved again. The serialized plan has positions and types,
and no stars, aliases or correlation. So `plan/reading` reads it into a tree of 13 kinds of operator, in which each column
has one unique name. The JSON is no stable interface, so a field or operator that is not listed refuses the query.

Tables are bound as views of `repeat_row`, which have a row count and no statistics. With empty tables, the optimizer
folds a scan to `WHERE false`. Six of its passes run. Without `join_order`, 3 TPC-H and 2 TPC-DS queries crossed two large
inputs, and without `expression_rewriter` a key inside an `OR` was missed.

`now()` and `current_date` are hidden by macros while a query is bound. The old front end needs 109 lines to guess where
`current_date` is a column. Here DuckDB decides.

## What went wrong

- `create_sort_key` gives a BIGINT, and not a BLOB, when its keys fit in 8 bytes. A last key of empty text fixes the type.
- The rewriter turns `date_part('day', ns)` into `day(ns)` with no cast. Cutting nanoseconds only at casts therefore put
  23:59:59.999999999 in the next day. A sweep of every function of time over such a value found it.
- The reader forgot the members of an ENUM. Binding each printed fragment at submit turned that into a refusal.
- DuckDB's implicit cast from text to JSON checks nothing, and the printed one does. Joins compare JSON as text.
- `mode` is gone from the plan: it arrives as `arg_max` over counts. Its tie rule is still written into the parse tree.
- A lateral `unnest` arrives as a CTE with `row_number() OVER ()`, an aggregation and a join, which sent a whole table to one
  task. `reading/laterals.py` undoes that.
- We drop a join's null keys before they move. A task's DuckDB pushed that test down, and so tried a cast of text on rows
  that an earlier filter or join would have removed. A first test of this passed, because its cast was in the `ON` clause
  and not in a subquery. Then 5 of 6,000 random queries failed. A key that may fail is no longer tested.

## Results

| Against DuckDB | Right | Median ms of CPU to plan |
| --- | --- | --- |
| 30 user journeys, in one process | 30 | 18 |
| TPC-H: scale 0.01 in one process, and scale 1 on three workers | 22, 22 | 31 |
| TPC-DS: scale 0.03 in one process, and scale 1 on three workers | 99, 99 | 73 |
| `tests/sql/nested.sql`, in one process | 156 of 159 | 14 |

The clusters had `lookup_mb` at 1. Of the three nested cases, two page a `UNION ALL` with no `ORDER BY`, and get other rows
than DuckDB, and one was run under another clock than its expected answer. A sweep of 1,585 calls of 381 scalar functions
found no difference but for two refusals that the manual states.

## What came next

At first only the queries that the old front end refused came this way. [one-front-end.md](one-front-end.md) tells how the others followed.
