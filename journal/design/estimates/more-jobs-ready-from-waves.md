# More jobs ready from waves

## The problem

On [496 machines](../../measurements/where-the-time-goes.md), 120 to 129 jobs of 600 counted all the shards, and were 75 to 86% of the cost to ready.
By their true variances about 75 need over half. Was the rest the guess that routes them, the limit on a wave, or the bounds?

## How it was measured

Eight shards of 4,096 were made at the density of 15 billion rows, and written as real segments. The peaks also took in the 16 largest light keys, of
730,000 rows each. For the 170 jobs of each crowd that rollups miss, the product's estimator then said what share of the shards each would need. A job's cost
is its share times its measured CPU or bytes. These are **forecasts, not timings**, with one span and no samples. They give 122 jobs that count nearly all
the shards, as the real run did. The *cheapest* are all but a crowd's 30 dearest jobs, whose cost is the limit for p95.

| Two crowds, each change on top of the last | Pool seconds to ready | The cheapest | Jobs over 90% |
| --- | --- | --- | --- |
| 0.5.0 | 20.6 | 5.72 | 122 |
| A perfect guess | 19.6 | 5.41 | 116 |
| Waves up to three quarters | 19.2 | 5.28 | 110 |
| τ by the chance of missing a key | 18.4 | 4.97 | 102 |
| Not built: a third of that τ | 16.6 | 4.13 | 90 |
| Not built: a tenth | 14.7 | 3.48 | 80 |
| No τ, which is unsound | 12.6 | 2.51 | 66 |

**The wrong guess was that routing is the loss.** It is 5%. Over half of the cheapest jobs' cost is the allowance for one unseen id.

## What was built

- **τ by the chance of a miss.** m keys are all missed with the chance (1 − f)^m, so τ is a key's reach over −ln(1 − f), and not over f. That is 28% less at half of the
  shards, and 46% at three quarters. The unseen keys are negative binomial, and this τ still exceeds both their mean and their deviation. By itself it gains 4 to 6%.
- **A comparison limits a key's rows.** A key has at most its total of `bid` over 40 rows with `bid > 40`. Totals have peaks in each value of each dimension, so this
  is a joint bound that costs no build. It gains 2.5% on three crowds: 4.88 to 4.76.
- **Long shots.** A job in a crowd began with a trial of one shard anyway. If it is guessed to need up to 16 times the table, that trial is now a wave of 8. About 40
  jobs a crowd pay for an estimate, and 12 are then ready early. That is all but 1% of a perfect guess. A limit of 4 loses 3% more.
- **Three quarters on a busy pool.** The forecast from 8 shards is noisy, which the table above leaves out. In `experiments/estimates/wave_stopping.py`, a job that needs 300 of
  1,024 shards was ready early 52% of the time under a limit of a half, and 99% under this one. Bounds held 96.0 to 98.6%. The 0.04% of runs that were ready when they needed
  950 held 94.4%, of about 80. An idle pool keeps the half, as a wave calls fewer workers at a time than the exact read does.

Each job still draws its own shards. Snapshots of 0.5.0 are verified with its allowance.

## Waves that overshoot

On [496 machines](../../measurements/the-full-run.md) the jobs that were ready early spent 2.8 of a crowd's 11.4 pool seconds on shards, and 1.0 of that outside its 30 dearest. So better waves cannot gain much. How much do they overshoot?

The ad log was folded 22 times, as in `benchmarks/load/dense.py`, and dealt into 2,048 shards. The product's estimator then played, at ±9.4%, the 144 dearer jobs that had waves in three crowds on 130 machines, with three seeds each.
Nested waves showed the least that each needed, and 68 could be early. These are **shares of shards, not timings**, weighted by what each job had cost there.

| The 68 jobs | Share of their shards | Waves for each |
| --- | --- | --- |
| The least that would do | 23% | |
| As it was | 37.0% | 2.01 |
| A full search for each wave's size | 35.1% | 1.97 |
| **A search only after an infinite shortfall** | **33.9%** | 2.02 |

A top N's first wave leaves its cut in doubt, which is an infinite shortfall. The one trial was then at half of the shards, and the size was extrapolated back with too steep a power. One job asked for 706 where 94 would do.
Such a trial is now made smaller while it would still do. The nine jobs that this changed ask for a third less.

The full search lost to that. A forecast keeps the first wave's slack for heavy ids and cut digests, so it levels off, and the search then asked for all that it might. The folded table has so few users that it overstates that slack.

**The bounds were left as they are.** That 96.5% held is about what a count of keys needs [to hold at its worst size](shard-bounds.md#a-first-wave-of-8-shards-in-thousands). Sums hold more often, for the unseen key, and no stored fact lowers that.

A wave that was forgone for the row samples now follows if they fail. A 95th percentile by publisher had been 2.2 times too wide with an eighth of the shards, tried the samples, and then counted all the shards. This was not timed.

## What was not built

| Option | Forecast for the cheapest | Why not |
| --- | --- | --- |
| Count first the quarter of the shards with the largest keys, and keep peaks for the rest | 5% less | Two sets of peaks in each span, and every such job waits for the same holders. |
| 1,024 or 4,096 heavy keys | τ falls 2.6 or 7 times, down to that of the small keys | Each heavy key is a row of state in each group of a distinct count, and widens its bounds. |
| Peaks for pairs of columns | Between a third and a tenth of τ, at best | 28 pairs, in a build that is already too slow |
| Bound a key's part from the row sample | τ of about 8,000 rows under any filter | It helps only groups of 0.6 to 6 million rows, as larger ones are ready from that sample. |

So about 105 jobs still count nearly all the shards. A third of them rank by an extreme or group by the id, and most others have groups of under a million rows.
Those need fewer rows to read, and not better bounds.
