# A fragment's rows do not depend on the order of its input

## Problem

A task's inputs arrive in any order, and a lost task is run again. If the second attempt numbers tied rows otherwise, or
rounds a sum otherwise, some readers have the first attempt's rows and some the second's. A row can then be counted twice,
or not at all.

## Options

- **Number rows by chunk and position, and break ties by that.** This was not built. Each exchange would carry 8 bytes more
  for each table beneath it, and the answer would change when files are compacted.
- **Sort every input.** This was not built either. It would cost a sort even for plain joins, and a float sum would still
  depend on the number of partitions.
- **Break ties by values.** Rows that still tie are equal in every column that is read later, so their order cannot show.
  This was chosen. It costs only sort keys, and is the rule that the manual already states.

No operator keeps rows in order. An `ORDER BY` in a subquery becomes columns that are carried to whichever `LIMIT`, list,
window or answer needs them, and are trimmed away otherwise. `first(x ORDER BY y)` and `arg_max` become one `arg_min` or
`arg_max` over a sort key, which merges across tasks.

Sums of floats use the whole-number parts of `float-sums.md`, so they have the bits that one scan gives. Rounding those
parts called Python for each group. A sum under 2^40 is now rounded in SQL. Most variances still call Python.

| CPU against DuckDB, on one core, over 3.2 million rows | Times |
| --- | --- |
| Deduplication by `row_number`, with ties broken | 0.7 |
| Sessions by `lag` | 1.1 |
| `string_agg(... ORDER BY ts)` by user | 1.1 |
| A sum of floats by user | 3.5 |
| A running sum of floats | 3.7 |
| `stddev` by user | 11 |
| The same of 32-bit integers, from plain sums and rounded in SQL | 1.8 |
| `stddev(x) OVER (PARTITION BY campaign)`, rounded for each row | 159 |
| The same, as an aggregation that is joined back | 1.8 |

A moving variance is still rounded for each row.

## What went wrong

- A window with no `ORDER BY` has the frame `RANGE ... CURRENT ROW`, so the rewrite to an aggregation at first never applied.
- `INTERSECT ALL` gave whichever of 0.0 and -0.0 came first. The differential test found it once in 4,000 queries.
- Of 2,500 nested queries, 11 broke a tie validly but not as the old front end does. Eight had two `arg_max` calls, which
  take the least row together and the greatest alone. In two, DuckDB had dropped an `ORDER BY` of the group's own keys.
- `max(x, n)` and `histogram(x, bins)` take their second argument from the first row that they meet. One that varies is refused.

Equal intervals that are spelled differently are not settled as keys or extremes. Normalizing them would show 45 days as a
month and 15 days.

## Whether the test can see such faults

The reference runner takes every liberty of the contract at random. Nine faults were planted, one at a time.

| Planted fault | Queries until it was found, in rounds of 25 |
| --- | --- |
| An outer join's padded nulls count as being in one partition | 25 |
| `NULL IN (...)` is false | 1,025 |
| A key filter drops rows that an outer join keeps | 50 |
| An input may be split beneath a final aggregation | 25 |
| A window's ties are not broken | 75 |
| An `ASOF` join's ties are not broken | 100 |
| Floats are summed plainly | 350 |
| A key filter applies to a shared CTE | 150 |
| A partial top N tests `= n` in place of `<= n` | 75 |

The first took 1,400 queries while each operator drew its own keys. A query now favours one key, since only operators that
share a key can share an exchange. The second has a test of its own.
