# What a job reads before its exact answer

## The problem

On 98 machines, p95 to ready was 5.4 s at a job every 2 s. The slow jobs' logs showed three or four rounds of
sample reads, and then a sweep anyway. To rank the causes, 1,800 unseen drill-downs were played in one process
on 112 ad-log chunks, with the asked error raised to stand for 2,000. Rollups left a third of them. Of the 90
dearest, about 27 lacked one float column in the older chunks' blocks, 17 were distinct counts, 16 grouped by
user, and 12 added up that float over a broad filter. The counts are model-labelled, from reading the list.

The figures of 0.2.0 are in [earlier-benchmarks.md](../../measurements/earlier-benchmarks.md). Those below are single runs on a
busy machine, so counts of jobs and rows are firmer than seconds.

## Deeper samples, or the exact read

| Option | Of 600 jobs: read over a tenth of their range | Ready early | CPU in samples and estimates, as seconds of a 38-core pool |
| --- | --- | --- | --- |
| Always go deeper | 22.3% | 59 | 12.9 |
| Compare prices, with rows and ids from the layout's bands | 14.7% | 48 | 7.6 |
| **Compare prices, with only ids from bands** | 14.0% | 55 | 7.8 |

The estimator plans its next reads as it always did. They are then priced against the exact read, and may be
*deferred*. Nothing in the estimator is undone by that, so a job whose exact answer is late simply makes them.
The first design instead declared the job hopeless, which would have left it with no ready answer while a worker was stuck.

On 100 machines the first rule was still too lax, in three ways.

- **Deep reads that could not succeed** took 2 to 4 s of a busy pool, one round after another. In one process, each
  of the 16 sums that the deepest sample made ready had been at most 35 times too wide at a rate 42 times lower.
  None of the 42 that had been over 42 times too wide became ready. So a read beyond the 0.9th power of the
  rates counts only as a ranking, and must be 32 times cheaper than the exact read. Of 1,800 jobs, three fewer were
  ready early, and samples took 18% less CPU. Jobs that the layout serves are now seldom ranked.
- **A quantile by two keys** read for 47 s, where counting took 4. The cap was on groups, and each has hundreds of bins.
- **Distinct counts were "quick"** by their counting alone, and then shuffled for 3 s.

The patience before deferred reads are made was 3 s at first. On a busy pool that only added reads to a late job.

## Row bands were dropped

Blocks were sorted by a weighted draw, so that their first bands were a deeper row sample. That was built
(`experiments/patches/band_estimates.patch`, against 81c4042), and its cost rule chose it for one job in 600.

The stored sample already reaches a rate of 0.004. With seven weighted columns, the band at 1/16 holds about 30% of
the rows. Measuring moments costs some 40 ns a row, against 8 for the exact kernel, and opens every block
as well. So a band that narrows bounds fourfold costs as much as the exact answer. Without those bands, a block is
1.2% smaller and needs no weights to build.

Bands by the hash of an id stayed, because there the exact answer's cost is in its state. A count by advertiser over
12 chunks was ready after 0.4 CPU s, where its exact read took 2.9 and then had 10 million pairs to merge. In
`foresum bench calibrate --suite bands`, 90 seeds, the seven cases that read bands held in 94.4% to 100% of runs at ready.
The stored key samples, extremes and deep samples were all kept. They are under 3.5% of the table, and are needed
wherever a block lacks a column.

## The tree

Its cuts had favoured selective jobs, on the guess that broad ones are ready from samples. But three quarters of
the jobs that rollups leave are ready only when exact. The table gives the mean share of the table that a filtered
job reads, for 440 such jobs of other seeds.

| Tree | With no traffic | After 150 jobs | After 600 |
| --- | --- | --- | --- |
| Selective jobs count most | 0.213 | 0.112 | 0.093 |
| All count alike | 0.186 | 0.113 | 0.076 |
| And cuts are compared by gain for each bit | 0.146 | 0.101 | 0.079 |
| **And six variants of each job** | 0.146 | 0.100 | 0.075 |
| Guesses weigh thresholds and labels as 0.5 of an id, or as one | 0.116, 0.102 | | |

The guesses now weigh them as 0.7. The untrained tree matters more than I had thought: on 100 machines it was still
in use after 240 jobs, and never cut by a threshold. Twice as many cells gave 0.068, and counting rolled-up jobs fully
made small histories worse (0.150 after 150 jobs). Neither was taken. All of this was tried on one schema's traffic.

## The budget

All columns of the ad log need 42% of its bytes, and the other synopses leave 39%. A double is a third of a block.

| Option | |
| --- | --- |
| Deltas for the time, and pages of 512 rows | About 6% of a block, by estimate. That would nearly fit this table, and no other. Not built. |
| Keep the column only in the cells that filters on it meet | A second kind of partial block. Not built. |
| **Keep it to 10 significant bits in the older chunks** | 12% of the table less. It serves `bid > 52` exactly, as key samples already did. |

The room had also left out the merged rollups, which are built at the same time. So a new table overran its
budget, and its next build took the blocks of the oldest chunks. That is the likely reason why 31 of 2,000 had none on 100 machines.

## Tried, and left

- **A top N of millions of groups** is nearly half of the pool's cost, in 1% of jobs. One more depth finds the shortlist
  for pairs of ids, but the deepest sample then leaves bounds 1.06 to 1.26 times too wide. For users, a shortlist takes
  a read of one to two million groups, and leaves them 2 to 6 times too wide. Both need an exact read that is kept to
  the shortlist, and the second needs workers to drop their smallest groups. Neither is built.
- A lookup's keys rule out no cells, and `min(ts)` scans unless jobs have made the layout keep its seconds.
- A job that must scan most of its files is ranked as before, and reads its samples again for each round.

## Lone jobs before the layout

With the layout, lone drill-downs on 32 cores were ready in 88 ms by the geometric mean, and 487 ms at p95.
Before there was a layout, 80 jobs of another seed on another such machine had a p95 of 1.3 to 1.4 s, and a geometric mean
of 59 ms. That suggested that small jobs had become much slower.

`experiments/jobs/lone_jobs_paired.py` then gave each job to d0a1b31 and to 68dbc84 in turn. The table was 128 chunks of 1.5 million rows
from `foresum generate`, and each had three coordinators and 16 workers on one quiet machine of 32 cores. Both were warmed on 200 jobs.
Three seeds of 100 jobs followed, with no wide ones, and every exact answer matched DuckDB's. Times are milliseconds to ready.

| In each seed | d0a1b31 | 68dbc84 | Median added to a job |
| --- | --- | --- | --- |
| All jobs, geometric mean | 87, 98, 95 | 79, 86, 87 | 0.3, 0.4, -1.1 |
| All jobs, p95 | 481, 1,079, 516 | 253, 559, 275 | |
| Plain | 51, 59, 68 | 53, 62, 74 | **2.0, 3.8, 6.1** |
| Many groups | 95, 71, 109 | 99, 81, 104 | -4.0, **10.8**, -0.3 |
| Entity | 74, 95, 80 | 61, 71, 70 | -1.1, -6.0, -6.5 |
| Extreme, 3 to 9 jobs | 61, 189, 97 | 74, 156, 88 | **8.7**, -37, -5.8 |
| Distinct | 612, 346, 396 | 278, 278, 246 | -248, -17, -139 |

The rows of kinds are geometric means. In the second seed, the p95 of its 14 distinct jobs rose from 1.9 to 2.9 s.
So most of the earlier gap was probably the machine or the seed. What plain jobs have lost was not profiled.
