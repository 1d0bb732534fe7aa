# The layout: a block for each chunk, cut by one learned tree

## The problem

Rollups answer only the filters and measures that they foresaw. In the drill-downs below, a third of the
jobs on the ad log and two thirds of those on parcels still scanned over a tenth of their time range.
No order of scanning makes that cheaper: those jobs must read fewer rows.

## Options

Only the last was built, so the others have reasons and no figures here.

| Option | Against it |
| --- | --- |
| A sorted copy, or an index, for each id | It helps only jobs that filter on that id. Many filter on thresholds or several labels. |
| More rollups | Each new threshold or expression needs another. |
| One tree, with rows shuffled into a block for each day | Leaves would be larger, and a job would call on fewer workers. But a build must shuffle the table, a removed file must be masked inside blocks, and a lost block costs a day of scans. |
| **One tree, with a block for each chunk** | A leaf has few rows, so reads are small, and a job calls on every worker that has its chunks. |

A block for each chunk is written where the chunk is read, with no shuffle. Reading it is an ordinary scan
task, so retries, duplicates, groups and held state needed nothing new, and a worker that lacks the block
reads the file. The two were not measured against each other.

## What it gains

`benchmarks/layout.py` builds real blocks in one process, from 600 jobs of one seed. Each job of another
seed that rollups do not wholly serve is then run with and without the layout, and the answers must be
equal. All were. Jobs with a group for each user are not timed. Each setting was run once, on a busy
32-core AMD EPYC host, with the files in the page cache.

The ad log is 16 chunks of 1.5 million rows, every seventh of 112, with 200 drill-downs given by
`--traffic`. Parcels is 8 chunks of `foresum generate --schema parcels --rows 1500000`, with 150 built-in
drill-downs. Pairs are without and with the layout, and CPU and bytes are means of the timed jobs.

| Table | Budget | All synopses | Blocks | Jobs that read over a tenth of their range | Jobs timed | CPU ms | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ads | 15% | 14.7% | 3.7% | 28.0%, 27.5% | 55 | 291, 319 | 61.8, 61.6 |
| Ads | 30% | 26.2% | 15.3% | 30.5%, 27.5% | 60 | 318, 302 | 57.7, 54.9 |
| Ads | 50% | 50.0% | 39.0% | 31.0%, 22.5% | 61 | 328, 255 | 56.8, 24.9 |
| Parcels | 50% | 42.1% | 32.7% | 66.0%, 42.7% | 99 | 241, 150 | 38.9, 18.5 |

At 15% it buys nothing: the other synopses take 11%, and half of the chunks get no block. At 30% it lacks
`user_id` and `bid_cpm`. Distinct counts are most of the mean CPU on the ad log. By kind, at 50%:

| Kind | Ads: jobs | CPU ms | MB | Median speed-up | Parcels: jobs | CPU ms | MB | Median speed-up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One entity | 15 | 51, 12 | 15.5, 2.6 | 4.2 | 43 | 135, 8.5 | 29.3, 1.6 | 16.7 |
| Many groups | 22 | 123, 71 | 34.5, 11.7 | 1.2 | 22 | 91, 27 | 23.4, 8.7 | 3.4 |
| Plain | 11 | 35, 17 | 22.5, 7.3 | 1.0 | 9 | 367, 81 | 70.6, 31.2 | 3.9 |
| Extremes, quantiles | 3 | 395, 200 | 273, 143 | 2.0 | 7 | 373, 182 | 34.5, 12.9 | 2.5 |
| Distinct | 10 | 1,494, 1,305 | 141, 72 | 1.2 | 18 | 565, 663 | 66.4, 66.4 | 1.0 |

On parcels the layout had left out the id that distinct counts use, so both sides of that row are the same
scan. Their 17% difference shows the noise, and perhaps a cost of going first, as the layout's side does.

## What it costs to build

At 50%, learning the tree and writing the blocks added half to two thirds to a new table's CPU. The figures
are CPU seconds for the other synopses, and then for the layout.

| Table | With no traffic | Again, after 600 jobs |
| --- | --- | --- |
| Ads, 16 chunks | 28.7 + 15.5 | 37.3 + 13.4 |
| Parcels, 8 chunks | 16.2 + 11.1 | 26.2 + 7.7 |

## What failed

- **A fixed reserve of disk.** Workers at first kept 20 GB free. On 100 machines with 30 GB disks, that
  left 83% of chunks with no block. Blocks now take up to half of a disk's room.
- **Bit-packing alone gains little.** The planner counts a whole block as half a scan. With no filter, on
  four chunks, the medians of five runs were as below: only one query of four was twice as quick.

  | Query | CPU ms, scan | CPU ms, all cells |
  | --- | --- | --- |
  | A capped sum by country | 87 | 96 |
  | A float sum and a maximum by publisher | 245 | 119 |
  | A count that compares two columns, by device | 170 | 124 |
  | Distinct users by country | 970 | 901 |

- **Whole columns or none.** A column that overflowed the budget was at first lost for the whole table. The
  newest chunks may now keep it. Pages were also halved, to 256 rows, so a narrow read touches fewer bytes.
- **Weighing all jobs alike.** A job that matches many rows is ready from a sample anyway, so the tree is
  now cut for selective jobs first.

## What is left

- Early answers, and the tree's weights: see [what-jobs-read.md](../access/what-jobs-read.md).
- Many jobs still read over a tenth of their range to be exact, as the tables show.
- Shuffled day blocks, to compare with these.
- These figures are of one process and few chunks. They say nothing of time to ready on a busy pool.

## A listing read only one tier

The test of damaged blocks failed on two cores. I blamed the test, and in part rightly: with two workers, one scans the files of
the other if that is late, so a job need not meet every block. That happened in 6 of about 230 tries on crowded cores.

So I gave the test one worker, and it failed 40 times of 40. A scan that lists its rows took the blocks of only the first layout in
its slice, and read the files of the rest, while its story said `layout`. Lean blocks beside whole ones went unread, as did an old
layout's beside a new one's. Answers were right. A listing now takes them all. The time that this saves was not measured.
