# Keeping a crowd level on a large pool

**Problem.** On [496 machines](../../measurements/where-the-time-goes.md) a crowd's p95 was 25 to 33 s against a limit of 5.6 to 7.8. Slow jobs waited for a few fast workers that also
relayed, and jobs that rollups answer took 4 to 5 s where they took 1.6 by themselves.

**The rig.** `python -m benchmarks.load.ordering` replays that crowd's arrivals and costs through the real planners, relays and workers. Each message and write takes time from its worker's tasks, hosts
differ twofold, and predictions are wrong by a usual factor of 2. The prices of messages were set once, so that a relay spends about half its core on them. On 160 workers the old code
then had a median of 4.7 s, a p95 of 23.1 and its last job at 38, where the real run had 5.0, 24.6 and 40. It has no disks, shuffles or shared bytes. **Nothing here was run on many real machines.**

## Each change

These are single runs of crowd 1, whose limit is 7.6 s, on 63 workers in cells of 16. Arrivals take 1.5 s of every figure. Each row adds to the one above.

| Seconds to ready | Median | p95 | Rollups: median, p95 | Writes |
| --- | --- | --- | --- | --- |
| Before | 3.5 | 19.4 | 2.9, 6.3 | 105,000 |
| No floor and no thrift in a crowd; speeds learned by relays | 3.9 | 16.9 | 3.1, 6.3 | 93,000 |
| Shared writes, and the standing plan by `balance` | 3.6 | 15.9 | 2.8, 6.0 | 61,000 |
| A busy relay counts as 0.3 of a core, not 0.45 | 3.9 | 15.2 | 3.0, 5.2 | 62,000 |
| No rollups or trials on relays | **2.2** | **15.0** | **1.6, 3.7** | 62,000 |
| Moves, and a member's beat in the write of its ping | 2.1 | 15.5 | 1.6, 3.7 | 54,000 |
| The rollups' jobs alone | | | 1.5, 3.1 | |

A lone job of 0.07 pool seconds took 0.17 to 0.20 s before, on three seeds. It takes 0.16 to 0.18 at first, and 0.13 once speeds are learned.
In the second row a trial left too few shards for a standing plan, so they were placed by load. The floor and thrift alone took an earlier form of the rig from 22.3 s to 17.5.

| All but the shared beat | Median | p95 | Rollups: median, p95 | Last | Writes |
| --- | --- | --- | --- | --- | --- |
| 160 workers | 4.7 → 2.7 | 23.1 → 16.5 | 3.9 → 2.0, 7.6 → 5.2 | 38 → 31 | 356,000 → 211,000 |
| 1,000 workers, a quarter of the jobs, three planners | 3.3 → 2.2 | 9.5 → 6.6 | 2.8 → 1.8, 4.9 → 3.0 | 11 → **18** | |

That last job was a dear read of rollups, on slow recruits in place of relays. So a long read of a pack may now go to a relay. No crowd was simulated on 3,000 workers.

| As built | Median | p95 | Rollups: median, p95 | Last | Writes |
| --- | --- | --- | --- | --- | --- |
| 160 workers | 4.7 → 2.6 | 23.1 → 16.1 | 3.9 → 2.0, 7.6 → 5.5 | 38 → 36 | 356,000 → 200,000 |
| Crowd 3, which nothing was tuned on; 63 other hosts | 4.0 → 2.4 | 18.7 → 13.5 | 3.1 → 1.7, 6.8 → 4.0 | 39 → 36 | 123,000 → 66,000 |

Given the true speeds of hosts that differ twofold, the plan's last worker has 1.07 times an even share on 1,000 workers and 1.05 on 3,000. It had 1.55 and 1.53. Making it takes 48 and 219 ms of a
planner, in steps of under 5 ms.

## Moving a late worker's shards

A cell asks its last members for the reads that they have not begun, and the planner shares those out again. No work is wasted, but each shard goes to another holder, so one late read becomes ten tasks.

| When a read is moved | p95 | Without moves | Why |
| --- | --- | --- | --- |
| 0.2 s after half its cell, through tunnels | 24.3 | 17.5 | Ten times the parcels. They took all of the relays' cores, which made those later still. |
| 0.4 s after three quarters, through cells | 19.9 | 16.9 | 70% more tasks |
| **1 s after seven eighths, through cells** | 15.4 | 15.2 | Little is moved in a level pool. |
| The same, with two hosts three times slower than they were | **18.1** | 23.5 | |

A cell with more sick members than an eighth moves nothing until the others end.
So moves insure against a sick machine, and cannot stand in for a good plan. In a pool with no cells they gained nothing (14.1 s against 13.9), as duplicates already do that work, and were taken out.

## Shared passes

Ready jobs that want the same shards now share a slice of up to 3 s, whatever their columns, and the floor's pause lets them gather. On six real throttled workers with 54 million rows, on a busy machine,
one crowd read 858 MB after its jobs were ready, against 1,633. That took 17 s of the workers, against 29. Urgent reads share as before, since the study found no better p95 in more.

## A small pool gains almost nothing

`benchmarks/load/throttled.py` played 600 jobs at once on ten throttled workers, with 20 chunks of 400,000 rows each. 0.5.0 and 78284df7 took turns on an idle machine of 32 cores, on three unseen seeds.
The second has this entry's changes and others. No job failed, and the 72 answers of each that were checked matched DuckDB's.

| Seconds | Ads, 0.5.0 | Now | Parcels, 0.5.0 | Now | Aim |
| --- | --- | --- | --- | --- | --- |
| p95 to ready | 8.0, 9.3, 9.5 | 7.5, 8.7, 8.8 | 8.5, 10.3, 8.7 | 8.6, 9.4, 8.0 | Half |
| Median | 2.4, 3.0, 2.9 | 2.7, 2.8, 2.7 | 3.0, 3.7, 3.2 | 3.4, 3.7, 3.5 | A third |
| Rollups' jobs, p95 | 4.5, 4.5, 4.6 | 4.5, 3.9, 4.2 | 4.4, 5.2, 4.7 | 5.2, 5.2, 5.2 | 2 |
| The cheapest 570 jobs' cost, in pool seconds | 6.5, 7.2, 7.1 | 6.3, 6.8, 6.7 | 6.6, 7.9, 6.7 | 6.8, 7.5, 6.2 | |
| All exact | 15.3, 15.4, 21.6 | 13.3, 13.5, 18.5 | 17.4, 19.4, 20.1 | 17.3, 15.6, 18.1 | |
| A lone job, in ms | 71, 79, 71 | 79, 75, 68 | 78, 82, 72 | 82, 78, 68 | No slower |

**All three aims for the crowd were missed,** and parcels' cheap jobs are a little slower. Such a pool has no relays, and its p95 is within 1.2 to 1.3 times what the cheapest 570 jobs cost.
So no order can halve it: only cheaper jobs can. At this size a task's fixed cost is much of that. A third of the time in reads of rollups goes on translating the plan, and a third of that in
reads of shards on preparing the loop, partly in executors whose caches are cold. Those are the next things to cut.

## What was not built, and wrong guesses

- **Holding dear jobs at the planner,** to place them late. Twelve planners would release them together on reports that are a second old.
- **Cheap machines as relays.** Their throttle does not bill the worker's own process, so that would gain only on the benchmark.
- **Other holders for the shards.** Pairing at random lets the plan come within 1.12 of level at a relay's 0.3, against 1.23 now. Fewer copies on relays give 1.40. Neither is worth moving data for.
- **Workers were suspected of ranking jobs differently.** They rank by the need that the planner sends, and agree. But the need is measured by one shard, and was several times too large when a relay read it.
- A worker's own process takes about 4 ms for a task, with no part over a tenth: the queue, pickling, the report, and the lease's folder. Nothing there was changed.

## What is left

By p95 each worker has given about 10 s to the jobs that are ready, 2 s to rollups and 3 to 4 s to later jobs. The 10 s is the limit, with 3 ms for each task and the relays' lost share.
Pings and their replies are half of the writes that remain.

**A question for about 130 machines.** The gain rests on a guessed price for a write. With shared writes, how much of a real relay's core do its tasks get in a crowd's first seconds? That settles
`busy_relay_cpu`, and shows whether fast relays still hold up the slowest jobs. The scripts of the run on 496 machines measure it.

## Why the same workers were always last

**Problem.** In [the full run](../../measurements/the-full-run.md), about fifteen workers of 496 held up most slow jobs, and they were the same in each crowd. Records from 130 machines showed why.

| Seen on 130 machines, in a crowd's first 16 s | |
| --- | --- |
| The worker that held up most jobs | It spent 2.8 s on reads that others won, where the usual worker spent 0.4. |
| Executors, under a profiler | Fast and standard workers used 7 to 16, and slow ones 4. Opening segments and preparing the loop took a fifth of their time. |
| Standard and fast workers' disks | They read 2.4 to 3 GB, over twice what their tasks asked for. By regression a megabyte costs 1 ms, so that is a sixth of a core. |
| A cheap worker with no task | Its kernel and network took 3.4% of its core at the start, and 6% once builds had linked it to its peers. |

| Change | What it gained by itself |
| --- | --- |
| **A pace.** Each worker measures how much of its predicted reading of shards it gets done while four users wait, and remembers that for a quarter of an hour. In a crowd, planners and relays place all work by it. | Simulated p95 of 9.4 and 8.6 s, against 10.4 and 9.4 with `pace_trust` at 0. |
| **Lost reads finish.** Two may go on for 2 s, and the columns that they decode are kept. One had 0.5 s, on a third of a core. Its executor was then killed, or else its reply was dropped, so the next read was cold and lost too. | Not timed alone. The simulation has no caches. |
| **Idle links to peers are probed every 25 s,** and every 120 s by the end that was called. Both ends had probed every 5 s, and each link had a timer. | For 128 idle links on one machine: 99 packets and 43 wake-ups a second became 13 and 0.3. |

The simulated figures are single runs of `ordering.py --workers 160 --planners 2 --sick 4`, for crowd 2 after crowd 3 and crowd 3 after crowd 1. Their noise is about 0.5 s.
The pace replaced a *stamina* that each planner learned from moves. With two sick hosts, stamina alone gave 9.2 and 9.2 s, and an earlier form of the pace beside it 9.5 and 8.6. So the simulation hardly tells those two apart.
The pace was chosen for what the real runs showed: three fast workers that did not relay took 17 s where the others took 11, crowd after crowd.

| One crowd, played again on the same 130 machines | Median | p95 | Aborted work of a worker, s: mean, most | A standard worker's disk, MB/s | Idle kernel and network |
| --- | --- | --- | --- | --- | --- |
| 11417eda | 2.40 | 12.7 | 0.38, 2.7 | 153 | 6.0 to 6.4% |
| eeb6e433, with these three | 1.85 | 10.8 | 0.21, 1.0 | 60 | 3.9 to 4.8% |
| That, with no read-around | 2.11 | 13.2 | | 55 | |

Each row is one run. The second also has other changes of that quarter of an hour. Its nodes had been restarted, which closed links, and its page caches had seen these very jobs. **So the gain cannot be put down to these changes alone,
and the aim of 5 s is missed.** The five workers that held up most jobs still held up 32 to 50 of the slowest 120. Aborted slices were counted against the pace only after these runs.

### What failed

- **To trust a relay's pace above `busy_relay_cpu`.** Relays are quick late in a crowd and slow in its first seconds, so they were overloaded: 10.3 and 9.4 s, against 9.5 and 8.3. The pace may now only lower a relay's share.
- **A pace of the reads of shards alone** gave 10.1 and 8.9 s. Counting the time that rollups and waves take from them gave 9.2 and 8.8.
- **No read-around.** These disks read 8 MB around a page fault, which I took for the cause of the excess. With the planes asked for by name and faults kept to one page, 170 jobs on a cold cache read 2,980 MB against 2,870.
  On 130 machines two crowds were slower, at 13.2 and 12.2 s against 10.8 and 11.8, and the disks were waited for three times as long. It is `experiments/patches/no_read_around.patch`.
  The planes that a crowd uses are three quarters of a segment, and a plan that shifts with the queues comes to touch all three copies. A standard worker holds 2.5 GB, and has about 2 GB of cache.

### What is left

- A shard that is moved to a cold copy costs its whole planes, about ten times the bytes that its job needs. To fetch only the leaves that pass, or to keep plans to fewer copies, should save up to a sixth of the quick workers' cores.
- A relay's messages and kernel still take about 40% of its core in a crowd. No message of a job was removed.
- On the quiet pool of 496, workers waited for fetches for 9% of their time. Those machines can delay the first packet to a peer that has been silent for half a minute, and smaller pools do not. That is the likely cause, and was not traced.
