# Waves of shards, or the stored samples

The plan was to delete key samples, the layout's bands and the deep levels of row samples once shards gave early answers. Only the bands went.

This is the cost to ready in microdollars, on throttled workers on one machine, with a small reference table:

| Jobs | From samples, as in 0.3.0 | From a wave |
| --- | --- | --- |
| A distinct count of a few large groups | 84 to 121 | 248 to 525 |
| A skewed sum | 30 to 48 | 300 to 740 |
| A distinct count of many groups | 1,200 to 4,700, in 0.6 to 1.5 s | 370 to 750, in 0.14 to 0.33 s |

A first wave is a fixed number of whole shards, which is far more than a coarse job needs. Row samples are also weighted by their measures,
and shards cannot be. So a job with a few large groups tries the samples first, and goes on to waves if they fail. After any wave, the
estimator forecasts what each route would need, and the job takes the samples if they cost under half as much.

A job whose exact answer is quick has no early answer. On six throttled workers and 32 chunks, these had one:

| Job | Ready, s | Exact, s |
| --- | --- | --- |
| Users by day | 0.13 | 0.57 |
| Users by country | 0.22 | 0.61 |
| Users and wins | 0.13 | 0.27 |
| Spend by device | 0.16 | 0.36 |
| A 95th percentile | 0.15 | 0.29 |

## By significance, or in random order

With `order="random"` a wave counts no shard first, and takes all machines to be alike. Five distinct counts ran 8 times each way, at ±10%. The pool was 10 throttled
workers on a busy machine, and the table had 32 chunks in 128 shards, with no key sample.

| Order | Mean time to ready, s | Mean cost to ready, µ$ |
| --- | --- | --- |
| Significance | 0.15 | 244 |
| Random | 0.23 | 175 |

So the choice of machines buys time, and **costs more**, as fast machines are dearer for the same work. Significance saves money only where a shard is swollen. There a job in
random order is [not ready until it is exact](shard-bounds.md).

## What 100 machines showed

In the first run at 2,000 chunks, 44 steady jobs took over a second to be exact, and 13 of them were ready in a third of their time. Of 22 distinct counts over shards, 15 were ready early, and
in all they cost 29% as much to be ready as to be exact. Only one of the 41 other jobs over shards was ready early. The logs showed three faults:

- Every first wave had 24 shards. The keys just past the heavy list made 16 look swollen, though the next 16 were as large. A shard must now stand out from those that would be left.
- Hopeless jobs held their other shards back for 0.4 to 8 s. In the forecasts of [shard-bounds.md](shard-bounds.md), waves made ready about half of the jobs that were guessed to need under 1% of the
  rows. Of the rest, less distinct counts, they made ready about one in eight. Those now hold nothing back.
- A job that was late went on to read samples which its wave had shown could not make it ready. It no longer does.

## Guessing before the first wave

In the second run, ready still cost 85% of exact. The guess knew only how many values a key has. So hopeless jobs paid for a wave and its estimate, while jobs that a
fifth of the shards would have made ready were taken for long shots, and held nothing back. Late jobs also read samples that waited in the same queues.

The peaks turned out to hold the missing statistics. The largest keys' rows are a sample, so a value's peak over the table's is about its share of the rows. A column's
skew is taken as the root of its greatest value over its mean, which gives 126 for prices whose true figure is 158. The guess takes 1.5 ms, and needs no executor.

Against the needs that 32 real shards forecast, it was within three times for 149 of 161 jobs. Its constants were chosen on those same jobs. Of 76 that it put above twice the table, two needed 3 shards in 8 and the rest all. With its choices, those jobs are forecast to cost 2.23 to be ready, where the run spent 2.49 and perfect choices 2.11.
Where users keep to one country, every value's peak is near the table's. The guess is then too hopeful, and the first wave corrects it.

A job is now late only if no shard has come in and the queues are short. Two other faults kept slow jobs from any early answer:

- A plan that the loop leaves to DuckDB was predicted at 1 ns a row, and took 100. So it seemed too quick to estimate. Text keys took 60.
- A key sample stores no ids, so `user_id <> 0` ruled it out. The filter is now made on the ids' keys. On four workers, reach and frequency by campaign was ready in 0.72 s of 2.4, and in 0.82 of 2.0 from waves.

Key samples and deep row samples stay, with a cap on their size. Only weighted rows make a skewed sum ready, and only key samples serve a second id.

## What the next run showed

With the guess, 7 of the 23 steady jobs over shards that took over a second were ready in a third of that. Jobs that were early cost 18% as much to be ready as to be exact.
But 36 of the 82 were rightly or wrongly judged too fine for any sample, and one top N was 44% of their cost. Three rules came from its logs:

- In the burst, 31 jobs gave up on samples that were only queued, and paid for a wave as well. Samples now keep their turn while the planner is crowded or the queues are long.
- Samples take two rounds, and the first goes to few holders. So a job takes a wave if that is a fortieth of the shards, or a tenth in a crowd.
- A preview of millions of groups took 2.9 s, and 24 s in the burst. Such a job has none now, and nor has any in a crowd.

Significance was measured again on ten throttled workers and 32 shards, with five distinct counts of many groups, six times each way, at ±10%. It was ready in 0.17 s for 357 µ$,
and random order in 0.39 s for 242 µ$. To be exact cost 1,720 and 1,659. So it still buys time and not money, unless a shard is swollen.

The cells of an hourly distinct count share their frequent users, and so part of their error. One such job held 91.7% of its 720 bounds. Over 120 seeds the mean was 95.6%.

## Five of the week's queries had lost their early answers

The new front end was suspected, and was not the cause. All five compile to one stage, as they did. The week's queries ran twice on 0.3.0 and on this code, with 24 chunks
and four throttled workers of a busy machine. Times are seconds, from one of those runs.

| Query | 0.3.0: ready, exact | Then | Cause |
| --- | --- | --- | --- |
| An A/B split by `user_id % 2` | 0.07, 0.97 | Exact in 0.41 | A key that is no bare column was taken to have eight values, by Zipf's law. The smallest headline group then seemed a ninth of its true size, and too small for the samples. |
| Spend by a lookup's age band | 1.2, 6.0 | Exact in 2.4 | The same guess, for four even groups. |
| The first and last time | 0.47, 1.1 | Exact in 0.18 | A rollup answers it. |
| The largest publisher's month | 0.13, 0.32 | Exact in 0.23 | A rollup answers it. |
| Rows of the users in a segment | Ready early in one run of three | Exact in 3.0, against 3.5 | The samples leave it 2.3 times too wide. On 0.3.0 it could be ready only with about 19 of the 24 chunks. |

A remainder now has as many even groups as its divisor, and a condition has two. A lookup's column has the shares that it has in the lookup's first 500 rows. The first two queries
are ready from the samples again. To try the samples for every unknown key was not built: most such keys are the buckets of a histogram, whose small groups would pay for a round in vain.

## A late wave

The rows of the users in a segment had still lost something. In 0.3.0 each counted chunk narrowed the samples' bounds, so such a job became ready during its sweep. A shard
narrows nothing in the row samples, and a job that needed over half of its shards was never estimated again.

To let the row samples estimate only the unread shards would need the key's hash in every sample, and was not built. To raise the half would hold back the shards of every
hopeless job. So a slow job in no crowd now asks for digests of three quarters of its shards, and releases the rest at once. These are three runs each, in turn, with 56 chunks of
600,000 rows on four throttled workers of a busy machine.

| Asked | 0.3.0: ready over exact | Now |
| --- | --- | --- |
| ±2% | Never early | Never early |
| ±2.5% | Never early | 0.72, 0.77, 0.80 |
| ±3% | 0.84, 0.86, 0.81 | 0.69, 0.81, 0.82 |

With 112 full chunks, in one run of each, 13 of the week's queries are ready early, where 0.3.0 has 10. The segment's is early on both. The only one that is early
on 0.3.0 alone asks for the first and last time. On the 56 chunks it is exact in 0.04 s, where 0.3.0 was ready in 0.29.

## In a crowd, the smallest wave decides

In three crowds [on 130 machines](../../measurements/sharded-rollups-and-relays.md), 37 jobs on shards went first to the samples on the strength of the guess. The samples alone made 12 ready. Five more were ready
from waves afterwards, and 20 only when exact. Those that failed took 11 to 28 s, as they had waited twice in the queues first. Two read the deepest layer for about three times what all their shards cost.
The guess had never been held against the shards' cost, but only against the samples' depth.

By [the forecasts](the-largest-light-key.md) at 15 billion rows, each of the 12 needs 3 to 19% of the shards. That is about what their samples cost. So while the pool is contended, and the smallest wave is at most a fortieth of
the shards, such a job begins with that wave. Its estimate then prices both routes from the job's own rows, as it always has. A job that the samples suit best pays one more round. A quiet pool
still goes straight to the samples. This was not timed on a pool.
