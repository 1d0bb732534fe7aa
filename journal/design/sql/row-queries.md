# Listing rows with an engine that aggregates

**Problem.** Five of ClickBench's 43 queries and four of a new analyst's first week list rows, and were
refused. `SELECT * FROM events LIMIT 10` is the first thing that anyone types.

## Rows as groups that never combine

| Option | For | Against |
| --- | --- | --- |
| `GROUP BY` every column, and repeat each group `count(*)` times at the end | No change on the workers; the kernel and rollups serve it | Grouping merges `0.0` with `-0.0`, and one month with 30 days. The state's size says nothing of the answer's, so the result limit cannot be enforced as runs arrive, and a few groups could become a billion rows in one executor. |
| A path of its own: workers write pages directly | No partitioning of the rows | A second way to retry, hold, sort and page. |
| **A plan whose keys are the row's values, in a state that is stacked and never grouped** | Runs, held state, range sorts, pages and `verify` serve as they are | No kernel, and no shared scan. |

I chose the third on those grounds, and built neither of the others.

## Which rows a bare LIMIT gives

Any n rows are right in SQL, and the soonest would be those of whichever chunk reports first. But a BI tool
pages with `LIMIT 100 OFFSET 100`, and a result that is reused or verified should not depend on timing. So
the answer is the first n in the order of the chunks' ids and of the rows in each. That makes it a top n
like any other, by a key whose range in each chunk is known exactly. It costs the layout, whose rows are in
another order, and a wait for an early chunk's straggler.

With an ORDER BY, ties are broken by the rows' values and not by their places, so the layout can serve it.
The price is that a tie outranks no chunk: `ORDER BY day LIMIT 10` reads all of the first day.

## Proof by pruning

My first sketch compared the threshold with each chunk's minimum or maximum, and needed its own rules for
NaN, time zones, nulls and arithmetic. Asking pruning about `key <= threshold` needs none, and sees through
all that it already does.

An outranked chunk holds matching rows, so it cannot be listed as pruned. It stays `unread`, and `verify`
proves again, from the rows that it recounts, that each such chunk is outranked.

A planner sees no values of a held run, so a large LIMIT would have had no threshold, and read the whole
table. Such a run's rows are now taken to be at the worst end of its chunks' ranges, which pruning then checks.

## Waves

At first a wave grew as soon as any chunk was counted, so a query that needed two chunks read four. It now
grows once most of the wanted chunks have proved too few, which still waits for no straggler.

## What was slow

CPU seconds, old and new alternately, three times on a loaded machine:

| | Before | After | The change |
| --- | --- | --- | --- |
| The newest 100 rows of a chunk of 1.5 million, with every column | 0.32, 0.60, 0.51 | 0.26, 0.21, 0.20 | Rows come oldest first, so each displaced another. A first pass now finds the threshold from the sort key alone. |
| Turning 3.6 million held rows into pages | 2.2, 2.3, 2.7 | 0.66, 1.4, 0.69 | They were cut again by hash, and sized for a headline, as groups are. |

The second did not show in the wall time of a 14-million-row answer, which was 3.5 to 5.6 s either way. Those rows
are still written to a worker's disk, fetched, and stored on the coordinators before a client sees one.
