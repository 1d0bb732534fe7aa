# What jobs on shards cost

**The question.** On [130 machines](sharded-rollups-and-relays.md), no order of jobs could have given 600 drill-downs a p95 under 6.7 to 7.3 s. That floor is the sum of the costs
to ready of all but the dearest 30 jobs. Which kinds of job make up that sum, and how far are they from the least that they could cost?

**Nothing here was timed on a quiet machine or on a cluster.** The real costs come from that run's records. The other times are threads' CPU time on one busy machine.
Bytes, rows and calls are counts, which load does not change.

## The answer

**Cheaper reads alone do not reach 5 s.** The cheapest 570 jobs cost about 11 pool seconds. Jobs that read only plain shards are 5.2 of them, and a replay explains 3.7 of those by their bytes.
A cheap job cost about 0.04 pool seconds plus 0.7 times its warm read, so calls matter as much as rows.

The changes below took 14% of the CPU, 2% of the bytes and 15% of the partial results from those jobs' full reads. They help a few kinds of job much more.
No gain in p95 has been shown.

## The ranking

Pool seconds to ready in one crowd, as the mean of three. *Real* is what the jobs were billed. *Replay* is a warm read of one worker's share, 29 million rows of a table of 15 billion, scaled to the
mean machine of 0.4 cores and 70 MB/s. *Cheapest* counts only jobs among the cheapest 570. The *roofline* assumes a perfect index: only the matching rows of the output's columns, at their stored widths and
0.5 ns a row. It knows nothing of [idle leaves](../design/jobs/idle-leaves.md), so a real read can beat it.

| Kind | Jobs | Real: all | Real: cheapest | Replay, all: CPU, bytes | Replay, cheapest: CPU, bytes | Roofline, all: CPU, bytes |
| --- | --- | --- | --- | --- | --- | --- |
| One entity's rows | 31 | 2.65 | 1.82 | 0.53, 1.27 | 0.40, 0.93 | 0.00, 0.04 |
| Distinct counts, ready early | 35 | 1.46 | 1.01 | 0.73, 1.32 | 0.55, 1.05 | 0.04, 1.10 |
| Many groups | 18 | 3.09 | 0.91 | 1.17, 2.43 | 0.29, 0.81 | 0.04, 0.61 |
| Other distinct counts | 13 | 3.40 | 0.84 | 1.29, 1.15 | 0.27, 0.42 | 0.02, 0.56 |
| Plain sums | 6 | 1.42 | 0.22 | 0.23, 0.63 | 0.07, 0.17 | 0.02, 0.30 |
| Wide | 5 | 1.11 | 0.22 | 0.43, 0.89 | 0.08, 0.11 | 0.06, 1.37 |
| Extremes | 7 | 3.64 | 0.18 | 1.16, 3.89 | 0.04, 0.22 | 0.02, 1.68 |
| **All of these** | 114 | 16.77 | 5.19 | 5.54, 11.57 | 1.71, 3.70 | 0.20, 5.66 |
| Sharded rollups | 32 | 3.15 | 2.15 | | | |
| Shards beside rollups | 9 | 1.04 | 0.67 | | | |
| Rollups | 297 | 3.56 | 1.98 | | | |
| Files and edges | 104 | 1.05 | 0.98 | | | |

- These jobs are bound by bytes, at about twice their CPU. A perfect index would halve the bytes, and no more.
- Only jobs on one entity are far from their roofline.
- Of the 810 MB that a worker read for a crowd to be ready, the bid took 266, campaign and advertiser 120, the user 102, the price 73, the publisher 62, the country 42, and heads and tests 54.
- The compiled loop's profile is flat. Jobs that fall off it were not searched for one by one, and none was noticed.

## What each change gained

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| [Heavy keys from a deeper sample, and tighter peaks](../design/estimates/the-largest-light-key.md) | A forecast of the cheapest jobs' pool seconds | 4.77 | 4.41 |
| Waves that call fewer workers in a crowd | Calls for 512 of 4,096 shards | 160 | 63 |
| [The smallest wave before the samples](../design/estimates/waves-or-samples.md) | Not timed | | |
| A heavy key's pairs made distinct within a pass | CPU of distinct counts: ads, and parcels at 20 and 1,500 rows a key | 1 | 0.82 to 0.85 |
| [Series by hour or day spare idle leaves](../design/jobs/idle-leaves.md) | Such jobs' bytes and CPU | 314 MB, 770 ms | 221 MB, 556 ms |
| All changes to reads, with narrow integers in partial results | Full reads of the 114 jobs: CPU | 3,497 ms | 3,020 ms |
| | Their bytes | 1,279 MB | 1,258 MB |
| | Their partial results | 42.8 MB | 36.3 MB |

`experiments/synopses/one_share.py` repeats such reads, on ads or parcels.

### Sifting

A shard holds all the rows of a light key, so any `HAVING` or top N over groups by that key can be applied in the shard. Before, only a top N by a sum was.
One such job of the real run moved 96 million rows, for 0.79 pool seconds.

| Query, by user | Rows that a worker sends: before | After | Its CPU, ms: before | After |
| --- | --- | --- | --- | --- |
| Top 10 by a quantile | 508,944 | 13,846 | 97 | 98 |
| Top 10 by distinct campaigns | 2,734,858 | 426,498 | 344 | 374 |
| Top 10 by a distinct count of the key | 19,911 | 537 | 76 | 94 |
| `HAVING`, and the top by a mean | 19,655 | 356 | 26 | 53 |
| `HAVING` on a sum | 19,655 | 399 | 23 | 41 |
| A `HAVING` that keeps every group | All | All | 144 | 226 |

On parcels at 20 rows a key, wide jobs sent 32 kB where they had sent 5,377, and took 135 ms where they had taken 91.
**So the read itself is dearer.** The gain is in what is then not sent, stored and merged, and that side was not timed. A `HAVING` that drops nothing only loses.

## The dense benchmark showed no gain

`benchmarks/load/dense.py` ran once before and once after, on four cores of a machine whose load was 25 to 48 and then 45 to 70. Other changes landed between the two.

| | Jobs | p95 | Median | Pool seconds to ready | To exact |
| --- | --- | --- | --- | --- | --- |
| Before | 211 | 10.2 | 5.0 | 15.8 | 20.0 |
| After | 210 | 11.4 | 6.9 | 17.3 | 22.0 |

The loads differ too much to tell a loss from noise. The table has few shards, so it also leaves little room for the changes to waves. The aim of half of 0.5.0's cost to exact is not met.

## Tried or weighed, and not built

- **Passes shared before jobs are ready.** Among jobs of like cost, sharing cuts bytes by a factor of 1.16 with 4 jobs a pass, 1.25 with 8, 1.4 with 16 and 1.9 with all.
- **A light job on a team of workers.** With three copies of each shard, a job could call 194 workers of 500. In a simulation of 100 workers, p95 went from 16.5, 16.3 and 16.2 s to 15.3, 16.2 and 15.5. That is small, and the other copies' caches would be cold.
- **Bit masks for heavy keys.** Their marks can collide, and the jobs are bound by bytes.
- **Sparing idle leaves in every query with no limit.** It cost 0.7 pool seconds more.
- **Bitmaps in segments, bounds of leaves at two levels, and narrower encodings.** None was built or timed. The columns are already packed to about their widths.

## Checks

In the second dense run, all 210 exact answers equalled DuckDB's, and 462 of 467 early bounds held. No case failed in the calibration suites `users`, on 12 seeds, or `dealt`, `journeys` and `auctions`, on 10.
So few seeds show only a gross fault.
