# Sharded rollups and level crowds, on 130 machines

**The questions.** One machine has neither a table of billions of rows nor relays with cores and links of their own. So it cannot answer these:

1. [Sharded rollups](../design/synopses/sharded-rollups.md) are on by default from a billion rows. They have never run on a real table that large, or through the build's relays.
   Are they built, and are the answers right? What share of a crowd do they serve, and what do they save and cost?
2. The [new scheduling of crowds](../design/jobs/level-crowds.md) has been shown only in simulation. With real relays, where does a crowd's p95 go now?
   Is the fast class still the tail, and how much of a relay's core do its tasks get?

The run had 130 throttled workers of one core in zones, with 2,600 chunks, 3.9 billion rows and 168 GB. It used the scripts of [the run on 496 machines](where-the-time-goes.md), with other seeds.
The code was 34d41e54. Settings were the defaults, but for four planners on each of three coordinators. Each load ran once, and everything took 110 core-hours.

Both runs have 20 chunks a worker, so a job's work for each worker is about the same. But **the rollups are less dense here,** with a quarter of the rows in a day.
The seeds and hosts differ too, so no difference between the runs can be put down to the code alone.

## The answers

1. **Sharded rollups are built, and their answers are right, but they save little.** They served 5 to 6% of a crowd, and cut its cost to exact by about 3%. They nearly double the time to choose again.
2. **p95 to ready was 20.0, 21.7 and 20.1 s,** or three times the limit. On 496 machines it was 25 to 33. The fast class is no longer the whole tail. A fast relay's tasks get 16 to 27% of its core at first,
   and 31 to 38% until p95. So `busy_relay_cpu = 0.3` is about right.

No timed job failed, and no process died. All 98 exact answers that were checked matched DuckDB's, and 55 of them came from sharded rollups. In the three crowds 3,200 of 3,288 bounds held, or 97.3%.
The worst was crowd 3, with 95.6%. [All the tables](sharded-rollups-and-relays/tables.md) have the rest.

| Phase | Seconds | On 496 machines |
| --- | --- | --- |
| Add, and then the samples | 31, 45 | 110 for both |
| The other synopses | 186 | 242 |
| Choosing again | **690:** most of a build of 410, and then one of 367 | 255, with `follows_traffic` off |
| Two jobs a second: p50, p95 | 0.27, 1.03 | 0.24, 1.35 |

Traffic began the first of those builds after a few seconds, and waiting for the table began the second. Each wrote shards and sharded rollups, and spent about 180 s on the latter.

## Crowds of 600

| | Crowd 1 | Crowd 2 | Crowd 3 |
| --- | --- | --- | --- |
| Seconds to ready: median, **p95**, last | 6.6, **20.0**, 47 | 5.4, **21.7**, 33 | 5.2, **20.1**, 51 |
| Rollups' jobs: median, p95 | 5.7, 11.6 | 4.7, 8.3 | 4.3, 8.1 |
| Of p95, the limit | 6.8 | 7.3 | 6.7 |
| Tasks took longer than that | 4.0 | 4.6 | 4.0 |
| Dearer jobs were ready in place of cheaper ones | 0.3 | 1.4 | 2.1 |
| **Work for the 29 jobs that were not ready by then** | **8.0** | **6.9** | **6.5** |
| Exact work, and idle | 0.4, 0.5 | 0.8, 0.7 | 0.4, 0.4 |
| The limit for all to be ready: by CPU, by bytes | 18.1, 10.6 | 14.9, 13.7 | 14.9, 10.6 |
| Of the slowest 120 jobs, held up longest by one of the 13 fast workers | 47 | 31 | 39 |
| Those workers' seconds: due, taken | 13.6, 32 | 9.6, 24 | 9.1, 25 |
| The other classes' seconds taken, as medians | 22 to 29 | 20 to 27 | 21 to 24 |
| A fast relay's core from 1 to 6 s: tasks, main process, network, stolen, in % | 16, 34, 33, 16 | 27, 30, 29, 12 | 25, 31, 29, 13 |
| Its time on rollups meanwhile, in % | 41 | 17 | 21 |

- **The classes now end at about the same time.** Fast workers held up 26 to 39% of the slowest jobs, where they held up 78 to 98%. All 13 were relays, as were 7 standard ones.
- **Exact work is out of the way.** It took 3.7 to 5.4 s before.
- **The median did not fall,** though the simulation halved it. A middle job spends 1.6 to 1.9 s before its first task, and 2.8 to 3.6 s in a worker's queue.
- Jobs near p95 spend 10 to 17 s in a worker's queue. Another 1.0 to 5.7 s are logged as `planner`, which was not traced. It may be the wait before a late read is duplicated or moved.

## Sharded rollups

They took 3.2 GB, or 1.9% of the table. One candidate proved too large, and was dropped. They served 28, 34 and 35 jobs of the crowds, or about a fifth of those that call every holder, and 15 of the 150 steady jobs.

Crowd 1 was played twice more, each time after a restart of the coordinators and 60 other jobs. The first had `FORESUM_WITHOUT=sharded-rollups`. All 600 answers had equal digests.

| | Without | With |
| --- | --- | --- |
| The 28 jobs: median seconds to ready | 12.5 | 9.3 |
| Their pool seconds to ready, and to exact | 2.5, 3.0 | 2.3, 2.3 |
| The crowd's pool seconds to ready, and to exact | 24.9, 30.8 | 25.3, 29.7 |
| GB read to ready, and to exact | 100, 137 | 96, 130 |
| Median, p95 | 4.6, 18.2 | 4.3, 16.4 |

**The gain in p95 is within the noise:** the same crowd's first play, with them, took 20.0 s. A job that they serve still costs 0.08 to 0.11 pool seconds, or about half or more of what another job on shards does.
That is most likely the price of calling every holder.

## The bottleneck, and what to do next

**The limit is now set by CPU, and is still over 5 s.** Messages and the network take as much of a worker's core as its tasks, or more.

1. **Find why the pool gives 6.5 to 8 s to the last 29 jobs before the others are ready.** It is the largest part over the limit, although the classes are level. The meter should say which job a slice is for.
2. **Cut the fixed cost of a call to every holder.** Sharded rollups cannot gain much until then. At this size they hardly repay their build, so measure a higher `least_dense_rows`.
3. **Let rollups' jobs pass the queue.** They take 4 to 6 s, and 0.2 s on a quiet pool. Relays still spend 17 to 41% of their first seconds on them.
4. **Do not choose from a few seconds of traffic,** only to build it all again.

## Faults that it showed

None gave a wrong answer. Only the second [was traced](../design/synopses/when-to-choose.md#two-faults-of-that-run).

- The traffic to learn from came at ten jobs a second, beside the first of those builds. Its p95 was 9.3 s. Two sums of `bid_cpm` were not ready in 30 s, and the client cancelled them.
  One had no reply from any cell, and the other had its last at 20 s. The run cannot tell a long queue from a stall.
- Three reads failed because a live holder had no such pack, as eleven did on 496 machines. Workers also logged 80 transfers that failed with `PiecesMissing`. No timed job failed for either.
- During the add, one coordinator was taken to be far slower than the others for 15 s.

## What it does not show

- Sharded rollups at the density of 15 or 30 billion rows, or under faults, appends or purges.
- The scheduling's gain by itself, as the old code was not run on these machines. Nor does it show a pool with more than five cells.
- Most answers were not held against DuckDB. Queries with over 100,000 groups on a machine were left out, or over 400,000 for those picked afterwards, which were mostly sharded rollups' jobs.
- The tunnel and the hosts' stealing belong to these virtual machines. Their speeds may differ twofold.
