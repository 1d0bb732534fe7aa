# What a task and a call cost

**Problem.** On [130 machines](../../measurements/sharded-rollups-and-relays.md), messages and the network took as much of a core as tasks did. The cheapest jobs on shards cost 0.04 pool seconds, or 16 ms on each
worker. The aim was a third of that. **It is missed: a crowd costs the workers about an eighth less.** Figures are from a busy machine or a simulation, unless they name the 130.

## The count

Orders that one worker had received in a crowd were replayed in a loop, and the crowd itself was sampled on twelve throttled workers with two cells (`benchmarks/load/calls.py`).

| CPU, ms | In a loop, with warm caches | In the crowd | On the 130 |
| --- | --- | --- | --- |
| A read of shards in its executor, apart from the compiled loop | 0.6 for one shard, and 0.1 for each more | About twice that, and 2 to 4 for opening columns again | 8 to 11 with its rows |
| A read of a rollup | 3.3, but 31 the first time | 10 to 15: a third to translate, and the rest for its rows | 13 at the median |
| Any task in the worker's own process | 1.5, of which a quarter was to forget the job | About 3 | |
| A merge of a cell's small runs | 0.5 | 5, and a round trip | |

A job had about 7.5 reads of shards. Each took three messages at the relay, and 3.3 kB down and 13 kB up on average. A job took the planner 13 to 17 ms, and its executors 20 to 23.
The floor is about 0.2 ms a task: two writes, two reads and a switch to the executor and back. Every profile is flat, and the same Python takes two or three times as long when its caches are cold.
So little is gained by making a step quicker. Steps must be left out, or shared.

## What was found

- **Every crowd on the 130 moved 1.5 to 3.7 GB in its first 8 s,** even the fifth, and relays sent up to 14 MB/s. Builds show that a megabyte costs about 23 ms of CPU at its two ends. These were most likely
  packs for recruits, though the records do not name the bytes. Merged rollups lay on the faster half, in which every fast worker was a relay, and a crowd read nothing on a relay. So it had to recruit.
- **Executors did not stay warm.** Twelve workers started over 100 in 140 s, and each spent up to 0.7 s opening the same segments. Most were killed for a merge that a duplicate had won.
- **Pings and their replies were half of all writes** in the simulated crowd.
- A slice had 1.05 to 1.14 reads on the twelve workers.

## The changes

| Change | What it gained |
| --- | --- |
| A recruit must be earned by three reads, and nothing is fetched ahead in a crowd | Alone, it made the rollups' jobs slower: see below. |
| Merged rollups go to all but the relays and the slowest class | With that rule, 60% fewer copies |
| A relay merges small runs itself, with no engine | One task fewer for each cell and job. Not timed alone. |
| A member pings only a relay that has been quiet for a beat, and the end of a job shares a write | 15% fewer pings in the simulated crowd, where most links are quiet for most of the time |
| Reads go to the executor that has had most of them, and a lost merge may finish | Not timed alone |
| In a crowd, reads with any bytes in common may share a slice | No difference in the simulation, which has no shared bytes. Not timed alone. |
| To forget a job that left no file takes two looks at the disk | Not timed alone |

All together, on the twelve workers, with 300 jobs at once. Before and after took turns on three seeds, and all 60 answers that were checked matched DuckDB's.
**"After" also had a rule that was then taken out** (see the end), so what is kept may gain less.

| For each job | Before | After |
| --- | --- | --- |
| Relays' own processes, ms | 25.0, 23.4, 22.8 | 20.9, 19.0, 18.7 |
| The other workers' own processes | 21.0, 21.3, 19.7 | 16.7, 17.5, 16.1 |
| Workers' executors | 164, 126, 138 | 142, 115, 122 |
| Their wake-ups | 22, 24, 21 | 14, 15, 14 |
| Packets, and kB | 127, 127, 120; 900, 1,041, 716 | 121, 115, 102; 822, 864, 561 |
| p95 to ready, s | 18.8, 15.9, 14.5 | 16.1, 14.3, 12.7 |

The rules for packs were chosen on `benchmarks/load/ordering.py`, with 80 workers and 14 rollups. It was patched to charge 72 ms at each end for a copy. Each row is one run of seed 1, and the noise in p95 is about 0.5 s.

| Seconds to ready | Median | p95 | Rollups: median, p95 | Copies |
| --- | --- | --- | --- | --- |
| Before | 2.77 | 15.3 | 2.09, 4.4 | 144 |
| Earned recruits, with packs still on relays | 3.01 | 15.2 | 2.34, 5.4 | 88 |
| And packs on the rest of the faster half | 2.46 | **17.0** | 1.86, 4.7 | 51 |
| Or on all but the relays and the slowest (chosen) | 2.27 | 14.9 | 1.65, 3.9 | 57 |
| The same, with recruits as free as before | 2.28 | 15.4 | 1.68, 4.0 | 66 |

Two other seeds gave medians of 2.2 and 2.3 against 2.6 and 2.8, and no better p95. The third row was my first design. It put all the rollups' work on the standard class, which then held up every job.
The price of the chosen one is that a lone job may read a pack at half the speed.

## What failed, or was not built

- **To weigh all the orders of one read from a link together** saved 0.1 ms a task. It let an abort reach the executors after its slice had ended, which the simulation caught. It was taken out.
- **A crowd never paused a short slice,** so that it would need fewer executors. A test of the relays' shared writes then found them saving 159, where it asks for 224. The cause was not traced, and the rule
  was not timed alone. It is `experiments/patches/no_pause_of_short_slices.patch`.
- I had expected the plan's bytes to matter. They are 3 kB a task, where results are 13.
- A rollup's filter is still translated by each worker. To send formulas should save a third of a small read, or 1% of a crowd.
- Results cross the network as 64-bit integers. To narrow them should save about 1% more.

## A lone job

`benchmarks/latency/lone.py` ran once on 16 million rows, with four workers. A job took 34 ms from rollups and 58 from shards. Its compile took 12 and 16 of those, and its commit 9.
Those two alone are more than ClickHouse has taken for a filter on one id, so cheaper calls cannot meet that aim. **The comparison on 354 million rows was not made:** the disk filled
while ClickHouse loaded its table beside the files and two clusters.
