# Early answers in BI tools

## The problem

The bounds' columns crashed Ibis, and an ORM dropped them and showed bare estimates. A chart that sums a saved aggregate again was never
early. At a deadline the client got an error, though the job had an estimate.

## Bounds as functions

| Option | Why not |
| --- | --- |
| A function of the estimator | A column whose value is a bound would need bounds of its own, and every route and shortcut would have to know it. |
| A macro that gives its argument | In a view or a subquery, it would silently be the estimate. |
| **The gateway sends a column's bound in its place** | It was chosen. It works only for a whole item over Postgres, and any other use is refused. |

## Totals of totals

`compiler/regrouping.py` makes one aggregation of two, so rollups, shards and samples all serve it as they are. Sums of floats are left
alone. Each inner sum is rounded, so the merged query would have other bits than the same query has as a graph of fragments. To make them
early, the merged plan would have to give only the estimates.

## The time left

It was a forecast, plus the forecasts of the jobs ahead. The page showed 37 s with 14 to go, and 1 s with 18 to go. Workers share their
time, so nothing is wholly ahead, and a forecast knows nothing of a costly filter. It is now the job's own pace over its last tenth of
chunks, and is not shown before that. A job with no snapshots therefore shows none.

## `EXPLAIN`

A join is called unsized if the summaries limit its keys to so few values that it may give 100 times its rows. A key whose values the
summaries do not limit is still taken to be nearly unique, so a table with no samples gets no such warning.
