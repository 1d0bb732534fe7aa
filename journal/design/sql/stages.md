# Several aggregations in one query

## The problem

A job was one plan over one table. Of a week of everyday queries, those with two CTEs, a `UNION ALL` or a
subquery over the large table were refused, and so were several of TPC-H's.

## Where a stage runs

| Option | Verdict |
| --- | --- |
| Fuse the aggregations into one plan, with `FILTER` | It fits only one table and like keys, and not a result that a filter needs. Its filter is an `OR`, which rollups serve less often. |
| Several `RunningStage`s in one `RunningJob` | The split was made for this. But a stage reads its owner's publisher for its floor, its readiness and its pace, so each would need a publisher, a budget and a checkpoint of its own. That is a job. |
| Separate jobs in the ledger, with a parent | Each costs commits, and a cancel, a revoke or a failover would have to reach them all. |
| **Jobs that only the planner knows of, under one that publishes** | Chosen. A stage is SQL text and a pinned table. The planner, the workers, pruning and recovery did not change. |

Only the first two were thought through, and not built. The price of the choice is that the simulation, which
drives the planner's core, does not see the part that joins the stages. The fault harness does.

A query is compiled as one stage first, and cut up only if that is refused. A small job took 49, 58 and 61 ms at
the median before this and 62, 43 and 47 after, timed in turn on a loaded machine: the noise hides any cost.

Cutting is a pure function of the query and the results so far, and is repeated as each result arrives. A plan
with holes to fill would be quicker, but a PIVOT's columns, and whether a list is short enough to write out, are
known only then. `verify` calls the same function.

## Bounds

| Option | Verdict |
| --- | --- |
| Add the stages' variances | Two stages over one table read the same sample, so their errors are related in a way that neither knows. |
| **Interval arithmetic, with each stage at `1 - miss / k`** | Chosen. It holds whatever the relation. |

`benchmarks/latency/stages.py coverage` drew a table's samples 40 times, and took each first snapshot at 95%:

| Query | Bounds that held |
| --- | --- |
| A ratio of two stages | 100% of 960 |
| The same as one stage, with `FILTER` | 98.3% of 960 |
| A weighted difference | 99.8% of 960 |
| `UNION ALL` | 96.2% of 1,920 |
| A share of a total | 97.9% of 960 |
| After a maximum | 96.6% of 960 |

So a ratio's bounds are far too wide, and it pays for that: it was ready in 1.4 to 2.8 s, where one stage took
0.25. Fusing stages that share a table and their keys would win that back, and is the next thing to try.

## Wrong guesses

- That half of the error for each of two stages is enough. A difference needs far less, and a stage that is ready
  yields to other jobs, so the job would have waited behind every sweep. Stages are now begun again with
  narrower targets until the job is ready.
- That `max(ts)` is cheap. It is *ready* at once, but exact only after a scan of every chunk, and the next stage
  needs the exact value. `ts >= (SELECT max(ts) ...)` was ready in 3.7 to 4.0 s. As a search for one row it takes
  0.6 to 0.8.
- That a stage knows when it has seen every group. It worked that out only for a series or a `LIMIT`. An outer
  join or a sum over a union needs it for any keys, so stages now always do.
- That writing a constant into a stage could be done in place. A CTE of rows may be shared by two stages, and the
  second would have run with the first's stand-in null.

## A snapshot that never came

With a worker down, a job of two stages sometimes showed two of its four scanned chunks for good. An estimate that comes
before the next snapshot is due is withheld, and only a newer one replaced it. If the scans then stall, none comes.

I first mended that where the stages' answers are combined, with a test of that layer alone, and without having reproduced the failure.
It came again. Each stage has a publisher too, as does any plain job, and that was the one that held the estimate. A stage now
releases it when it is due and no newer one is under way. Eight clusters on four cores then submitted such jobs in pairs. Before,
each stuck by its 29th pair. After, none of 696 pairs did.
