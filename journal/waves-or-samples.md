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
