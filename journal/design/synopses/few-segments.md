# Making sharded rollups pay

## The problem

On [130 machines](../../measurements/sharded-rollups-and-relays.md), [sharded rollups](sharded-rollups.md) served 28 to 35 jobs of 600, saved 3% and added 180 s to a build. The jobs' logs showed two causes.

- **A served job still called every holder.** It read 1 to 13 MB, and cost 0.04 to 0.10 pool seconds. The cheapest job on rows costs 0.03 to 0.06, and the usual one on merged rollups 0.006.
- **They were sized on the wrong rows.** The chooser wanted eight neighbouring chunks, but a worker can read only its own, and those lie days apart. Campaigns come and go, so a day would seem to have several
  times its groups. They took 3.2 GB of about 12. The benchmark's files are on a shared disk, so it never showed this. I found it by reading the code, and did not run the old chooser on such chunks.

p95 leaves out the dearest 29 jobs. The other 571 cost 11 pool seconds: 3.0 on the chunks' rollups, 2.1 on users, 2.1 on sharded rollups and 3.9 on other rows. So to serve every miss for nothing would save about half.

## Where the rows go

| Option | Verdict |
| --- | --- |
| Larger rollups of each chunk | Their reads prune nothing, and a chunk is no denser in a larger table. A price for calls still moved 5 to 12 jobs to them, with no more room. |
| A generation of shards for each rollup | A job with a ragged edge would need two reads of shards. |
| Add up in every shard, and then gather | It has two exchanges, and still writes 4,096 segments for each span. |
| A piece for each range of the leading key, over all days | A filter by that key would call one holder, but a short window would call all. Not built. |
| **Each block in a few of the table's shards** | Chosen. Holders, repair and edges are as they were. The planner counts the other shards as one empty run, so nothing after it changed. |

At 15 billion rows a day then has 1 to 8 segments, and a week's job calls 7 to 56 holders in place of 500. The month of the largest calls about 200.

A segment is dealt up to 20 million rows and keeps up to 2.5 million. So it travels in parts with disjoint keys, which its writer adds up in turn. Segments go first to the workers that hold most shards, as those are the fastest.

**What it costs.** One key's days used to meet in one shard. Now a job with millions of groups merges each of them once for each day. A window that starts in mid-day still calls every holder, unless its rollup is by the hour.

## Choosing

A shard is an even sample of every chunk, so candidates are now sized on what one worker's shards have of a typical day. Prices now count the calls. A pick can also give its place to one with more keys:
the greedy choice used to take `bid_cpm` by four labels, at 0.14% of the rows, and never add the fifth.

These are **modelled**, for the three real crowds, by the product's choosers on chunks of full size and a day's sample of the 15 billion rows. A miss keeps its measured cost. A served job is charged 0.012 pool seconds, or 0.06 with an edge,
and a tenth or three tenths of the rest. Pairs are for two different sets of 600 jobs to learn from.

| | Served, of 600 | Of those, by few holders | The cheapest 571, in pool seconds |
| --- | --- | --- | --- |
| None | | | 10.8, 10.7 |
| With 3.3% of the table | 46, 46 | 34, 34 | 8.5, 8.8 |
| And picks may gain keys | 50, 54 | 39, 42 | 8.3, 8.3 |
| With 6% | 52 | 40 | 8.3 |
| With 4.7%, and the chunks' rollups cut to 2.5% | 57, 71 | 44, 54 | 8.5, 7.8 |
| None, but the chunks' rollups count calls | | | 10.3, 10.2 |
| **All of it, with 3%** | 39, 53 | 31, 43 | **8.4, 7.9** |
| The study's eight, picked by hand, with 5.6% | 53 | 43 | 7.8 |

So they should take about a fifth off what p95 waits for. More room buys little, as the 50 jobs that are left have nearly as many sets of keys. Sizing 1,200 candidates in place of 500 changed nothing.

A row proved to take 0.65 to 0.8 of its forecast bytes, where the chooser allowed 1.3. It now allows 1.0. I did not go lower, as larger rollups add more to the build than they save.

**No table is now too small by rule.** A rollup is built if it should repay its build within 50 times the jobs that it was chosen from. Only jobs that become 1.5 times cheaper count, with a tenth of a second for any job. On a large table that asks
for about four jobs of 600, and gives four or five rollups.

## Times are whole again

The oldest chunks shed their seconds to make room. That sent `min(ts)` and a first listing by time to the files, and 1% of the drill-downs ask for `min(ts)`. No rule on traffic protects the first such job, so it is gone.
The large table still has 3% of its bytes free for one copy. A table over its budget sheds a column as 0.5.0 did, and gets no sharded rollups. `benchmarks/load/dense.py` is such a table, so it now raises the budget by 8%.

## The build

These are ns for each of the table's rows, for six rollups, on one chunk of full size on a busy machine.

| | ns a row |
| --- | --- |
| Dealing, before | 2,170 |
| Without sorting and narrowing each chunk's rows, and with texts hashed by their dictionary | 1,840 |
| Of that, the kernel | 1,350 |
| The kernel with one reading for all six, or the cube | 1,010, or 900 |
| Adding up | 310 |

One reading would save a fifth, but every rollup's parcels would then be on the disks at once, and none could be written while the next is dealt. It was not built. Shards are no better a source, as each has only a 4,096th of a day.

They now begin once the shards are sorted and the chunks' rollups are packed. That fills the 60 s in which 130 machines merged those rollups or chose, and were mostly idle. Each goes on as soon as it and those before it have shown their sizes.

## What it gains

On four throttled workers of a busy machine, `dense.py` had 27 served jobs. Alone, they took 0.63 s of CPU and 135 MB, against at least 2.0 s and 353 MB. The crowd's misses cost 18.6 pool seconds to ready against 21.6, and p95 was 9.7 s against 11.2. Each ran once.
Four workers cannot show most of the gain in calls, and that table is twelve times too thin for one id with labels.

These are from a quiet machine, with 16 throttled workers, in turn, on unseen seeds. The new code also had other changes to calls and queues. All 1,116 answers matched DuckDB's, and 673 of the new code's 677 bounds held.

| 0.5.0, and now | p95 to ready, s | Pool seconds to ready | To exact |
| --- | --- | --- | --- |
| Seed 21 | 3.17, 2.68 | 4.27, 3.12 | 5.44, 3.78 |
| Seed 22 | 3.72, 3.10 | 4.86, 4.05 | 6.57, 4.98 |
| Seed 23 | 2.39, 2.18 | 3.15, 2.87 | 3.86, 3.19 |

The first build took 55 s and 58, and choosing again 47 and 90. Each of those ran once.

**The aims of a third of the p95, half the cost and half the time to choose again are all missed.** Choosing again nearly doubles on this small table. One worker had to add up nearly all of each rollup, so a segment is now dealt no more than a
worker's share of the table's rows. That changes nothing on the large table, and was not timed.

On 36 million parcels, with the budget raised to make room, they served 75 of a crowd's 600 jobs, and all those answers matched DuckDB's. That pool had cells, relays, and three copies of files on its own disks.

**It has not run on separate machines.**
