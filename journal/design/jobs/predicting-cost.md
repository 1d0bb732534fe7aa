# Predicting a job's cost

**Problem.** `EXPLAIN` should be within a factor of two of the cost of nine drill-downs in ten, without reading anything.

**From the catalog alone.** The access paths give rows and bytes, and `model/costs.py` prices them. On four unthrottled workers of a busy machine, the real cost over
the predicted one had a median of 0.8 for entity jobs on shards, 1.5 for many groups, 3.5 for distinct counts and 1.8 for plain rollup reads. Within a kind it spread about
sixfold from p5 to p95. Two constants were set from that: values that must be kept cost four times a plain read, and a rollup read has a call's cost more.

**Corrected by like jobs.** Constants would go stale with each change to the loops, and differ between machines. So the front predicts the ten recent jobs with the likest texts too, and scales
by the median error of the first three that take the same route. The same jobs give the share of the time that passes until ready. With no such job, ready is predicted to be exact.
Predicting every job as it starts would give more history, but would add to each job's fixed cost.

`python -m benchmarks.latency.forecast` measures it.
Three runs on a quiet machine had 20 workers, about 26 chunks and 300 drill-downs each. By hundreds, the cost was within a factor of two for 76, 78 and 83%, then 80, 78 and 90%,
and on throttled workers 83, 73 and 76%. So the aim is missed. The time to exact was that near for 83 to 94% unthrottled. Throttled, it was twice too long at the median, and that near for 46 to 57%.
The correction's gain by itself was not measured.

## A model of the shards

Reads of shards were priced by their columns' shares of the files. That was three to five times the bytes really charged, and counted no groups. `synopses/shards/effort.py` now uses
the stored widths, the columns' numbers of values and the weights of the sort. Its constants were fitted by least squares on logarithms, to the logs of 400 drill-downs on two schemas.
It has the bytes within a factor of two for 77% of those, and the CPU for 73%. What it misses most is how common a filter's value is.

These shares of 600 jobs were within a factor of two. They ran on eight throttled workers of a machine with a load of 50 to 100, and include the fitted jobs.

| | Ads | Parcels |
| --- | --- | --- |
| The old model, corrected by the median of three like jobs | 56% | 60% |
| The new model alone | 71% | 70% |
| With that correction | 64% | 65% |
| **With a mean of the errors, weighted by likeness and shrunk** | 72% | 73% |

So the old correction added more noise than it removed. The new one gains little on the machine that was fitted, and is kept for others.

On a quiet machine and other seeds, predictions then ran 1.2 to 1.4 times too high for ads once the synopses had been chosen again. So jobs that read older synopses now weigh less,
and an error counts up to twice the usual. By hundreds, the cost was then within a factor of two for 80, 90 and 89% on ads, and 87, 93 and 96% on parcels, with 16 workers.
On 20 throttled workers it was 80, 81 and 88%, and the time 82, 90 and 90%, with a median of 0.94 to 1.09 times the real one. So the aim is met for some warmed tables, and missed overall, at 87%.

## Three shapes that the model had wrong

The raw predictions for 694 drill-downs were held against their tasks' CPU, as wall time on a busy machine is mostly noise. The largest errors on the high side had three causes:

- The values of two keys were multiplied, though a campaign has one advertiser. The lesser keys now count by their root.
- A filter such as `bid > 20` was taken to keep every row. It now keeps 0.4 of them. A distinct count under a `FILTER` keeps a tenth of its values.
- A top N by the shards' own key sends only each shard's best, so its groups cost a quarter as much.

| Jobs over shards alone, with the raw model within a factor of two of their CPU | Ads, 208 | Parcels, 197 |
| --- | --- | --- |
| Before | 76% | 77% |
| After, on the jobs that were fitted | 81% | 79% |

Most of the misses that remain are on the low side, and no model of the query would find them. One job in nine took 40 to 450 ms more CPU than predicted, and over twice as much, where a whole job
usually takes 5 to 50. The excess often comes in steps of about 65 ms, where a worker runs two tasks at once. So the likely cause is an executor's first call. That was not confirmed.

On seeds that were not fitted, with six workers and a load of about 20, the cost on ads was within a factor of two for 80, 84 and 93%, by hundreds. At a load of about 90 it was 67, 78 and 78%, and on
parcels 73, 85 and 88%. So the aim is still missed, and these runs show no gain over the earlier 87%, which had other pools and seeds.
