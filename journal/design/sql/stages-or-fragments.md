# A query whose stages would hand on millions of groups runs as fragments

## Problem

A stage's result passes through the coordinator, and one executor finishes the query. A funnel has a row for each user in that
result. It was slow, or outgrew `lookup_mb` and began again as fragments, with the first stage wasted.

## Options

- **Run every query of several stages as fragments.** That loses early answers and rollups, so it was not tried.
- **Judge a key by its range.** A few sparse 64-bit ids look like very many.
- **Judge a key by its stored bytes.** A Parquet dictionary's codes take at most about 2 bytes a row. In the journeys' logs, user
  ids took 13 bytes, auction ids 7, times 2 to 3, and every label under 2. The footers give this for nothing, so it was chosen.

A query is moved if a stage groups at least 2 million rows by a column of over 5 bytes a row, with no filter but `<>` and
`IS NOT NULL`, and no `HAVING` or `LIMIT`. It is not moved if it has an early answer, unless one row group's keys are already
too large for a lookup. That exception matters only where `lookup_mb` is small.

| CPU seconds of two workers and a coordinator, one run on a busy machine, 48 chunks | Before | After |
| --- | --- | --- |
| Funnel by user | 26.7 | 13.4 |
| Conversions with no impression | 23.3 | 6.3 |
| Clicks with no impression | 11.2 | 1.7 |
| The funnel, with `lookup_mb` at 1 | 34.8 | 12.3 |
| Those conversions, with `lookup_mb` at 1 | 22.6 | 6.9 |

On 8 chunks the funnel lost a little, from 1.7 to 2.2 seconds of CPU, in the same wall time.

## Widening the rule

The first rule missed five kinds of query. Times are wall seconds, from single runs on a busy machine.

| Missed | Now | Before | After |
| --- | --- | --- | --- |
| Retention, whose last stage could be early. It was ready only when exact. | It is moved if the ids come from its largest table, unfiltered. | 18.2 | 4.5 |
| Outer aggregations of groups with a text id | They are moved. Integer ids stay, as the kernel took 3.9 s of CPU and fragments 5.5. | 6.9 | 1.8 |
| A lookup joined `ASOF` to groups under `device = 'phone'` | With no early answer to lose, no filter is trusted. | 56 | 7 |
| Serial ids, which take few bytes, as in TPC-H 4 | A range of values that is dense counts too. | 2.3 | 0.4 |
| A result that no footer foretold | The job begins again if it has two million rows, and one for each 1,000 bytes of its tables. | | |

The rule at first took `WHERE clicked` for no filter, and moved a query that had an early answer. A test of resuming stages found it.

## Limits

A writer that uses neither dictionaries nor compression makes every key look wide. Such a query then scans, though a rollup might
have served it. Text files and delta-coded ids never look wide, so they still fall back only once a result has outgrown its limit.
