# Groups and merge trees

On 996 workers one query cut a coordinator off from its pool. Every worker sent its own run with each
report, and its own moments with each read. All runs below were on a 32-core host with a load of 20 to
150, once each unless a range is given. So trust bytes and counts over times.

## Bytes: groups alone would not do

The moments of 40,000 groups take about 3 MB. Merged only within groups of 32, one read on 256 workers
would still bring 23 MB. So merging is a tree of its own, which works at any level and with no groups.

| Most MB into coordinators for a job with 40,000 groups | 64 workers | 256 workers |
| --- | --- | --- |
| Before | 160 | 1,030 |
| Results held, and merged for each round | 42 to 61 | |
| A sweep's share of rows fixed at its start, and no recall that strands a large run | 3.5 | 19 |
| A round's price counts its answer; with other changes to finishing | 1 | 15 |

I had not foreseen the second row: each small grant after a steal was allowed a whole job's rows.
Under ten times its capacity, such a job took about 49 MB on some 150 workers, as it lived long enough
to read its samples again several times. That was before the last row, and was not measured again.

Members could push their runs to the scheduler, which saves a round trip. But that is 40 MB for each
job in one worker's memory, so only results of up to 4,000 rows are pushed.

## Messages: the shape of a group

| Shape | For | Against |
| --- | --- | --- |
| Planners link only to schedulers | No heartbeats from workers | Planners must agree on groups, and reduces and small reads need a relay. |
| Schedulers only relay and merge | Simple | The planner still keeps a grant for each worker. |
| **Planners keep their links, and delegate large tasks** | Nothing is agreed, small tasks have no hop, and any trouble can be handed back. | Idle heartbeats remain: 17% of a core at 3,000 simulated workers. |

Only the last was built. One simulated full scan of 20,000 chunks:

| Workers and storage | Messages without groups | With groups | Seconds to exact, without and with |
| --- | --- | --- | --- |
| 1,000, shared | 6,520 | 285 | 3.17, 3.18 |
| 1,000, two copies on workers | 5,924 | 2,740 | 3.46, 3.34 |
| 3,000, shared | 10,800 | 670 | not run, 36.8 |

With copies on workers, the other copy is nearly always in another group. So the tail is handed back,
and most of the messages are for that.

The aim of 0.16 s of the planner's time at 3,000 workers is **missed**: it took 0.58 s, against 1.6 s
before. Placing each chunk on a worker was 0.29 s of that. Placing by group is untried. Applying every
member's load with each heartbeat was the largest item in the first profile, so only surprises are sent.

Stealing for any group that looked idle moved work back and forth while a job's pace was unknown, and a
simulated job was then never ready before it was exact. Now only a group that has done its part may
steal. That job is ready at 2.5 s, against 2.4 without groups, but exact at 4.2 s against 3.6.

## Affinity

From `experiments/jobs/affinity.py`, with 1,000 workers and 20,000 chunks, shared and then in two copies:

| Rule | The fullest worker, in shares | Others' chunks moved when one worker is lost |
| --- | --- | --- |
| Each chunk in turn to the soonest | 1.08, 1.12 | 18,965, 1,172 |
| Rendezvous hashing | 2.17, 1.79 | 0, 0 |
| **That, with bounded loads** | 1.10, 1.11 | 54, 413 |

## Small jobs first, and the rules for a crowd

`experiments/jobs/busy_rules.py` plays a burst of 300 jobs on 12 simulated workers, with one rule off at a
time. These are medians and ranges of six seeds, in seconds.

| Without | p95 to ready, rollups only | p95 to ready, all jobs | Last exact |
| --- | --- | --- | --- |
| Nothing | 3.2 (2.9 to 3.8) | 18.3 (16.7 to 21.4) | 32.0 (30.8 to 34.2) |
| Closing work first | 9.4 (5.6 to 13.9) | 19.3 (18.2 to 21.9) | 33.0 (31.1 to 34.4) |
| A pool is busy by its users | 3.4 (2.9 to 3.8) | 18.4 (16.7 to 21.4) | 32.4 (31.2 to 34.2) |
| Jobs are swept in a crowd | 3.2 (2.9 to 3.8) | 22.8 (20.1 to 24.2) | 32.0 (29.9 to 33.9) |
| A shared slice is finished first | 3.2 (2.9 to 3.8) | 19.1 (16.6 to 23.4) | 33.8 (32.2 to 38.1) |
| Waiting users put off duplicates | 3.0 (2.5 to 3.3) | 17.5 (15.6 to 19.7) | 28.8 (26.0 to 31.2) |
| Fewer, larger reads | 4.4 (3.9 to 5.4) | 17.2 (16.9 to 17.7) | 31.3 (27.0 to 34.0) |

Closing work first, sweeping and larger reads pay. Counting users shows no gain, and putting off
duplicates seems to lose now that they have a budget. Both were dropped.

I expected more from ranking each piece of a read by its longest piece, so that all workers serve jobs
in one order. On 200 jobs and three seeds it took rollup jobs from 4.3 s (3.7 to 5.1) to 9.0 (8.5 to
10.9), and was dropped. Counting closing work at 1, 1/8 and 1/50 gave 3.7, 2.7 and 2.2 s. An eighth
keeps a flood of rollup reads from taking the machine.
