# Bounds from waves of shards

A few shards are a simple random sample of keys. The estimator scales their totals, and takes the variance from the differences between
batches. It then uses the same gamma bounds, formulas, doubt and readiness as the row samples. Three things had to be chosen: how to allow for
stopping, what to do with heavy keys, and how to bound the most that one unseen key adds, τ.

## Stopping at the first wave that looks ready

A first wave has 7 degrees of freedom, and a job stops when its variance happens to look small. `experiments/estimates/wave_stopping.py` plays that
with normal totals and no τ. This is how often 95% bounds held at ready, for a job that truly needs so many of 1,024 shards:

| The variance is raised to | 8 | 32 | 100 | 300 | 400 | 600 | 800 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Student's equivalent | 93.7 | 94.7 | 94.9 | 94.3 | 92.3 | 83.1 | 62.9 |
| Its upper 85% limit | 96.5 | 97.2 | 97.2 | 96.2 | 93.8 | 83.6 | |
| **That, and a 95% limit in later waves, which seldom give up** | 97.4 | 98.5 | 98.6 | 97.7 | 97.0 | 96.2 | 95.3 |

Only the runs that were ready early are counted. Under the first two rules a job gave up whenever it needed over half the shards. Of the jobs that need
about so many, only the lucky ones were then ready. So now only the first wave's forecast is held to a half, and later waves may go on to 95% of the shards.
Slices have the same rule, with 15% and 75% of the keys, and held 95.1% at the lowest.

The price is 235 shards where 100 are needed, against 154 for Student's and 193 for the second rule. The shares of shards below were measured under the second.

## A first wave of 8 shards in thousands

On [496 machines](../../measurements/the-full-run.md) two daily distinct counts, each ready from 8 shards of 4,096, missed at all 30 points. Was so small a wave sound?

| Suspect | Finding |
| --- | --- |
| Seven degrees of freedom | A count of keys takes its variance from the count itself, and not from the batches. |
| Shards of unequal size | Over the table's ten million ids, the real hash gives shards a variance of 0.99 times their mean. |
| Heavy users | A user counts once. The listed ones widen the bounds by their number. |
| A series from one draw | Nearly every user comes every day, so 30 points are one trial. They miss together one time in twenty, as they may. |
| **Stopping at the first wave that looks ready** | **A real, small fault.** |

Other totals have their variance raised, which pays for stopping. A count of keys had no such margin. If it is just too small for one wave, that wave is ready only when it drew too many keys,
and the next has a second chance to miss. With Poisson counts and the product's limits, over 100,000 runs at each size:

| Its variance in a first wave | Held at most sizes | At the worst, at ±2% and ±10% |
| --- | --- | --- |
| As it is | 95.1% | 93.9%, 94.3% |
| 1.1 times | 96.0% | 95.3%, 95.5% |
| **1.15 times** | 96.5% | 96.0%, 96.0% |

The worst sizes are a band about as wide as the asked error, so the two jobs, which had twice the keys that they needed, were plain bad luck. The grid may miss the very worst size. By normal theory that holds 95.0% at 1.1, hence 1.15.
Only waves of up to an eighth of the shards pay it, and slices too. A later wave is sized with a margin from a rough forecast, so it seldom falls in the band.

The suite `regulars` now has this shape. Before the change its daily users held 95.1% over 4,000 seeds, and those just too few for one wave 94.8%. At 1.1 they held 96.0 and 95.7%.

**Count jobs, and not bounds.** On 130 machines a load later held only 1,279 of 1,512 bounds. One hourly series of users and wins, from 128 of 1,024 shards, had all 233 misses among its 1,440. With the real hash and Poisson rows,
6,000 such draws held 97.5%, and 1.9% of them missed as many. Over two runs on that pool, the 580 early jobs held 97.6% on average, and the 49 hourly distinct counts 97.1%.

## Heavy keys are spread, and new ones are counted first

To count the heavy keys first would read their rows in every job. The reference table's 1,000 largest have 5.6% of its rows, which is as much as
57 of 1,024 shards. A first wave is 8. So the build deals their rows over all shards, and each such row is a key of its own.

A bot that comes later is in one shard, whose largest key then stands out in the catalog. Such *swollen* shards are counted in the first wave. On the
`users` suite's table, at ±10% and over 20 seeds, this share of the shards was read by ready. 1 means only when exact.

| Case | As built | With no shard counted first | With one heavy key spread |
| --- | --- | --- | --- |
| Rows by kind | 0.20 | 1 | 0.30 |
| Users who differ | 0.21 | 1 | 0.24 |
| Rare large spenders | 0.23 | 1 | 0.23 |
| The top 2 sites | 0.11 | 1 | 0.26 |
| Each day | 0.09 | 1 | 0.19 |
| Distinct users | 0.07 | 0.06 | 0.15 |
| Distinct users beside a count | 0.08 | 1 | 0.19 |

That table is built to have late bots. On one with none, no shard is swollen and this gains nothing.

## Peaks

With only each shard's largest key, τ for one publisher or one hour is that of the whole table. So each span also keeps the most that one
key has in each value of each label and id, and in each chunk.

The figures below are forecasts, not timings. Eight real shards of the reference table at 2,000 chunks were counted, with 1,000 heavy keys, for 400
jobs of its traffic. The estimator then said how many of the 1,024 each would need. They give the share of jobs that need at most a quarter.

| Jobs | Shards' facts alone | With peaks |
| --- | --- | --- |
| Distinct counts | 0.65 | 0.81 |
| Plain sums and counts | 0.23 | 0.57 |
| Extremes and quantiles | 0 | 0.23 |
| Many groups | 0 | 0.07 |
| One entity | 0 | 0.06 |
| The 50 heaviest that are not plain | 0.20 | 0.34 |

By bytes, distinct counts read 0.22 of their shards without peaks and 0.06 with them. The 50 heaviest still read 0.65. **So the aims were missed:** a tenth of
the machine time, and two thirds of slow jobs ready in a third of the time. Only distinct counts meet them. Sums of skewed prices over narrow groups have too
much variance at ±2%, whatever τ is. No sample bounds a group's maximum.

To follow every key cost the build 530 ns a row, or 240 when vectorised. To follow only the largest keys, which have a quarter of the rows,
costs 70 to 100 on top of 315 to 380 for writing. It loses almost nothing: distinct counts read 0.06 and not 0.05. A span's peaks take 3 to 13 KB.

## Tighter allowances

These figures come from 32 real shards of 512, in four spans, and the 161 estimable jobs that cost over 0.005 in a run on 100 machines.
They are forecasts, as above. Each is the cost to be ready, of 3.17 to be exact, if every job asked for just the shards that it needs.

| Change, each on top of the last | Cost | Jobs that need at most a quarter |
| --- | --- | --- |
| What the run itself spent, samples included | 2.49 | |
| An unseen group takes the largest peak of its key's values, and not the table's | 2.26 | 51 |
| What digests left out is added once. It had been one more unseen key, and so was multiplied by 14. | 2.24 | 51 |
| Keys with 40% of the rows are followed, and times have peaks by the hour | 2.12 | 56 |
| An unseen group takes only the peaks of values that have not all been seen | 2.11 | 57 |
| No allowance at all, which would be unsound | 1.79 | 73 |

**So no estimator of uniform shards can reach a tenth at 3 billion rows.** A row's price has 158 times its squared mean as its mean square, so ±2% takes
1.5 million rows in each headline group. A filter for one publisher leaves far fewer. At 30 billion rows the variance needs a tenth of the share, but the allowance
does not fall: the largest light key is 5 in 100,000 rows at any size. A job needs about 1.5% of the shards, divided by the share of rows that its other conditions keep.

A first measure of the ideal gave 46% and not 57%. It shrank τ, which also caps the variance.

To follow 50% or 70% of the rows gained nothing more. To follow all of them took 360 ns a row with the old loop, which gathered each dimension apart. Rows are now
sorted once into records, so 40% and one more dimension take 75 to 90 ns, where 25% took 75.

Peaks for pairs of columns were not built. They would gain at most the last row's difference, and each pair adds 8 KB to every segment's report.
More heavy keys would lower τ, but each is listed in the state of every distinct count.

## What an estimate costs

On a loaded machine a wave's estimate took a median of 23 ms of an executor's time, and 42 at p90. A distinct count that is ready takes 9 to 20.
From 2,000 chunks to 20,000 that grows by about 10 ms. The aim was a few milliseconds and no growth.

It is 19 ms now, and no part of it is over a sixth. It also grows with the digests' rows: 160 digests of 3,000 groups took 150 to 180 ms, and of 700 took 30 to 50. So a wave calls
from 32 to 160 workers, as its groups allow. The real saving is that [a hopeless job has no wave](waves-or-samples.md#guessing-before-the-first-wave).
