# Where the main job's time goes

**The question.** For 600 drill-downs at once, p95 to ready was 29 s on [500 machines](thousand-machines.md), and 8.7 s on six workers with as many rows each.
Are a large pool's machines busy, is it a few late ones, or do they wait, and for what?

One machine cannot say. With 24 workers in cells on 16 shared cores, the crowd's jobs spent nine tenths of their wait before or in the coordinators, which shared
those cores. Nor has it 1,000 disks and links, or hosts of different speeds. The main job has never run at its full size, so the run asks for 1,000 machines.
Twelve machines first check that the scripts work unattended.

**1,000 machines were refused, so this is half the full size:** 496 throttled workers of one core, 10,000 chunks, 15 billion rows and 645 GB. Three coordinators had eight cores and four
planners each. The code was 97b1bc52, which is 0.5.0 with modules moved, and the instruments. Settings were the defaults, but for the planners and `follows_traffic = false`.
No machine failed. Each load ran once, and everything took 379 core-hours.

## The answer

**The machines are busy, and the fast class is the tail. They hardly wait.** p95 to ready was **24.6, 33.1 and 25.6 s** on three unseen seeds, or 3.5 to 4.6 times the limit.

- Until p95 the pool was idle for under 2% of the time. Jobs near p95 spent 81% of their wait in one worker's queue, and about 1.5 s before their first task was sent.
- That worker was a fast one for 78 to 98% of the slowest jobs, though the class is a tenth of the pool. It is the one class that needs its whole core, and its tasks got a quarter to two fifths of it.
- **The limit itself is 5.6 to 7.8 s.** So no scheduling reaches 5 s, unless jobs also read less.

## The table

Times are seconds. The *limit* is the CPU or the bytes that the phase's tasks used, whichever is worse, spread evenly over the throttled pool: 199 cores and 34.7 GB/s. So it is the limit for
the work that this design does. A machine is *done* when it has had 98% of its time in the phase. Shares are of all workers' time until 90% were done.

| Phase | Took | Limit | 50%, 90% and all done | Computing | Throttled: CPU, bytes | Fetching | No task | Real core: tasks, messages, network, disk | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Add, with samples | 110 | 26 | 85, 104, 110 | 12% | 6%, 12% | 0 | **69%** | 10, 5, 4, 0% | Waiting: [the add seems to have run twice](#faults-that-it-showed). The samples took 60 s from 50 s on. |
| The other synopses | 242 | 99 | 204, 210, 234 | 38% | 26%, 1% | 0 | 34% | 19, 15, 17, 0% | Slower: 30 of the last 49 were relays, with their class's usual work. |
| Choosing again | 255 | 123 | 205, 219, 251 | 46% | 29%, 0 | 0 | 24% | 22, 15, 17, 0% | Slower: 42 of the last 49 were fast. |
| Crowd 1, all ready | 39.9 | 15.5 | 28, 33, 39 | 29% | 11%, **59%** | 0 | 2% | 17, 10, 12, 0% | More work: 31 were cheap, with 1.06 to 1.14 times their class's. |
| Crowd 2, all ready | 61.3 | 20.2 | 52, 53, 58 | 28% | 11%, **53%** | 4% | 4% | 16, 11, 13, 0% | Waiting: the last had usual work, and none of it for a third of the time. The slowest six jobs each spent 7 s on merges. |
| Crowd 3, all ready | 77.6 | 14.7 | 50, 51, 55 | 26% | 14%, 34% | 5% | 22% | 15, 11, 12, 0% | One job merged 210 million rows for 16 s, and its client took 14 s more to hold the answer. |
| Crowd 1, all exact | 52.9 | 26.0 | 37, 46, 51 | 22% | 9%, 50% | 0 | 19% | 13, 9, 11, 0% | More work: 37 were cheap, and never idle. The median machine had 36 s, and the last 52. |
| Crowd 2, all exact | 69.9 | 32.3 | 50, 57, 68 | 27% | 10%, 50% | 4% | 9% | 15, 11, 13, 0% | The same: 38 were cheap. The median had 49 s, and the last 69. |
| Crowd 3, all exact | 77.6 | 22.1 | 50, 52, 56 | 26% | 13%, 33% | 5% | 24% | 15, 10, 12, 0% | The same job as above. |
| A full scan, first | 3.1 | 1.1 | 2.0, 2.0, 3.0 | 34% | 25%, 2% | 0 | 40% | 22, 6, 10, 1% | Slower: 30 were fast, at 1.44 times their class's time a byte. |
| A full scan, fifth | 1.8 | 0.8 | 1.6, 1.6, 1.8 | 27% | 17%, 11% | 0 | 46% | 20, 5, 9, 0% | Slower, of any class: 1.27 times. |

*Computing* is the time that a task is in an executor, whether or not it has the core. *Messages* is the worker's main process, and *network* is the rest of the machine, chiefly the kernel and the
provider's tunnel. The hosts stole another 2 to 9%. Workers sent 1 to 2 MB/s each in a crowd, and 11 to 13 in a build. Ticks are 0.5 s, or 2 s in the first three rows, so the scans' middle figures are rough.

| Seconds to ready: typical, and the slowest 1% (p99) | Crowd 1 | Crowd 2 | Crowd 3 | Two jobs a second |
| --- | --- | --- | --- | --- |
| Pruned | 1.9, 2.6 | 1.2, 1.9 | 1.5, 4.7 | 0.07, 0.14 |
| Rollups | 4.1, 12 | 5.0, 15 | 4.5, 13 | 0.16, 0.83 |
| Files, mostly as a rollup's edge | 5.2, 18 | 5.5, 21 | 4.9, 10 | 0.26, 1.5 |
| Shards | 16, 36 | 17, 57 | 16, 46 | 0.55, 15 |
| All | 5.0, 31 | 5.9, 53 | 5.2, 39 | 0.24, 2.2 |
| All, p95 | **24.6** | **33.1** | **25.6** | 1.35 |

No timed job failed. All 129 exact answers that were checked matched DuckDB's, for 46 queries that have few groups on any machine. In the three crowds 4,381 of 4,614 bounds held, or 95.0%.
The worst was crowd 3, with 92.8%, where two jobs had 55 of the 88 misses.

[All the tables](where-the-time-goes/tables.md) have each class, the relays and every coordinator process. [`jobs.csv`](where-the-time-goes/jobs.csv) has each job's waits. `benchmarks/scale/table.py` made both.

## The crowd's p95

What the jobs waited for, as mean seconds on their [critical paths](../../docs/internals/scheduling.md), for crowds 1, 2 and 3:

| | Arrive, submit, compile | Planner, executor | Network, relay | **A worker's queue** | Running | A late read | Merging | Commit, deliver |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p40 to p60 | 1.5, 1.1, 1.8 | 0.1, 0.8, 0.4 | 0.3, 0.4, 0.3 | **2.9, 3.3, 2.4** | 0.1, 0.2, 0.1 | 0 | 0 | 0, 0, 0.2 |
| p92 to p98 | 1.4, 1.0, 1.4 | 0.3, 0.7, 0.3 | 1.4, 1.8, 1.1 | **19.4, 27.6, 22.0** | 0.3, 1.2, 0.4 | 0.5, 0.7, 0.8 | 0.7, 0.9, 1.0 | 0.1, 0.1, 0.1 |

What the pool did meanwhile, in seconds of the whole pool, with the classes weighed by price:

| | Crowd 1 | Crowd 2 | Crowd 3 |
| --- | --- | --- | --- |
| The limit: the cheapest 571 jobs' share, by cost, of the limit for all | 7.0 | 7.8 | 5.6 |
| Their tasks took longer than that | 3.7 | 5.9 | 4.7 |
| Dearer jobs were ready in place of some of them | 1.0 | 2.2 | 0.8 |
| **Work for the 29 jobs that were not ready by then** | **8.9** | **12.7** | **8.8** |
| Exact work, which keeps a floor of 15% | 3.7 | 4.3 | 5.4 |
| Idle | 0.4 | 0.2 | 0.3 |
| p95 | 24.6 | 33.1 | 25.6 |

Workers that are ahead go on to the dearest jobs, while the cheaper ones wait for the workers that are behind. These are the seconds that one worker gave to making crowd 1 ready:

| Workers | Read, GB | Due by its class | Took: median, most | Time in an executor, over its CPU | Of the slowest 120 jobs, held up longest |
| --- | --- | --- | --- | --- | --- |
| 47 fast relays | 1.7 | 8.8 | 25, 31 | 2.9 | **111** |
| 3 other fast ones | 3.2 | 16.0 | 32, 33 | 2.2 | 6 |
| 17 standard relays | 1.4 | 14.4 | 22, 24 | 2.1 | 0 |
| 107 standard | 1.8 | 18.2 | 22, 26 | 1.5 | 0 |
| 174 slow | 0.9 | 17.9 | 22, 28 | 1.4 | 0 |
| 148 cheap | 0.5 | 18.8 | 24, 34 | 1.4 | 3 |

A relay's core went 28% to tasks, 25% to its main process, 24% to the network and 10% to its host. The other classes lose some of theirs too, but their throttle hides it. Five workers held up 42 to 69 of the slowest 120
in each crowd, and one relay led or tied in all three. **It is not relaying alone:** the three fast workers that relay nothing took twice their due.

Crowd 1 was then played again in other ways, on the same synopses:

| Crowd 1 | p50 | p95 | What it shows |
| --- | --- | --- | --- |
| Again, three times, two of them under a profiler | 5.1, 4.0, 3.8 | 22.8, 20.8, 21.4 | Repeats differ by up to 4 s. |
| Stopping when ready | 4.4 | 19.3 | Exact work costs 1.5 to 5 s. |
| Only its 172 jobs on shards | | 16.6, at the same rank from the last | They make about three quarters of p95 by themselves. |
| Only its other 428 | **1.75** | **3.2** | The pool was 80% idle. Beside the jobs on shards, a rollup's job takes 4.1 s, and 1.6 without them. |

## What to do next

| | Change | The measurement | At most |
| --- | --- | --- | --- |
| Busy | **Read fewer bytes to be ready.** | 120 to 129 jobs counted all the shards, and were 75 to 86% of the cost to ready. For 87 to 110 of them, the groups were too small for a sample. A crowd reads 470 to 700 GB to be ready. | The only way under 5.6 to 7.8 s |
| Tail | **Share out work by measured speed,** or move a late worker's shards in a crowd too. | The fast class takes 2 to 3 times its due, and the most loaded machine 1.5 to 1.8 times the median's time. | The 9 to 13 s spent on the last 29 jobs, and part of the 4 to 6 above it |
| Tail | **Take rollups and relaying off the same machines.** | Fast relays held up 81 to 111 of the middle 120 jobs. From 1 to 6 s they spent 34 to 50% of their time on rollups, and at first their tasks had 16% of the core. | The median, from 5 s towards 1.75 |
| Busy | Suspend the floor for exact work in a crowd. | 3.7 to 5.4 s of the pool | 1.5 to 5 s |
| Busy | Send fewer messages. | Messages and the network take as much of a worker's core as its tasks, or more. In two relays' main processes, socket writes were 25% of the samples, TLS 12%, and the cell's scheduler about 10%. | Part of the fast class's loss |
| Waiting | The coordinators come last. | 1.0 to 1.8 s before the first task. A front peaked at 68 to 113% of a core, and the planners averaged 8 to 20%. | It sets the median once queues are short, and is 1 s of the 1.75. |
| Waiting | Builds | 2.1 to 2.4 times their limit, with a quarter to a third of the time idle | Half |

## Faults that it showed

None gave a wrong answer, and none was traced.

- **Adding a large table seems to be carried out more than once,** going by the processes' CPU. One coordinator's front worked on it for 50 s, the last 24 of them at a whole core with the pool idle. Then another's did the same, and only then did the call
  return. It took 26 s on 0.4.0. Adding the same files again, with no synopses, took 313 s: all three fronts were at work, and the workers read 3.3 TB in three passes. A client that takes a busy front for a silent one would explain it.
- Eleven reads of rollups failed, in the first two crowds, because a live holder had no such pack. The jobs read another copy.
- Before the synopses were chosen again, 8 of 29 distinct counts were not ready in 60 s, at ten jobs a second.

## What it does not show

- **The tunnel and the hosts' stealing belong to these virtual machines.** They took about a third of a relay's core. Real machines would have less of the tail, and the same limit.
- The 9 to 13 s for the last jobs are not all the tail's. Workers that rank jobs differently would add to them too, and the meter does not say which job a worker ran.
- A job's log counts the wait for a late rollup, before it asks another holder, as `planner`. That is most likely the 0.8 s in crowd 2's median.
- The meter runs in each worker's main process, which used 2% of a core on the idle pool, meter included.

**A wrong guess:** submits and relays' own delays were suspected of much of the loss against a small pool. Together they are a tenth of p95. Relays matter as workers that have no core left.
