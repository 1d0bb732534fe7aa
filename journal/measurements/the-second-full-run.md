# The main job at full size, after mending what the first run showed

**The questions.** [The first full run](the-full-run.md) left three that one machine cannot answer, since there the nodes share cores, a disk and a loopback link.

1. In a crowd, which workers hold up the jobs near p95, and what do a relay, a front, a gateway and a planner spend their cores on? That needs each task's record and profiles of real
   machines. 130 workers are the fewest that form cells.
2. Do the changes that follow help with real relays, and do the builds still fit the disks? The same 130 answer that.
3. What are the release's figures? That needs the largest pool that can be had.

## Two trials on 130 machines

Each had 2,600 chunks and 3.9 billion rows, with the same table and traffic, but other hosts. They took 65 and 96 core-hours.

| Seconds | 9926fe53, in the first | 11417eda, in the second |
| --- | --- | --- |
| Add, and then the samples | 10, 51 | 11, 65 |
| The other synopses | 363 | 323 |
| Choosing again | 276 | 333 |
| Two jobs a second: p95 | 0.91 | 0.91 |
| Forty narrow questions: p95, and the slowest | 15, 30 | 5.4, 6.7, on eeb6e433 with no read-around |

The second trial's nodes were then restarted on other code, four times. Each time, an untimed crowd came first, so that workers knew their paces. Each cell is one run.

| 600 at once: median, p95 | Crowd 1 | Crowd 3 | Outcome |
| --- | --- | --- | --- |
| 9926fe53, in the first trial | 2.87, 13.95 | 2.81, 14.6, under a profiler | |
| 11417eda | 2.40, 12.7 | | |
| eeb6e433: [paces](../design/jobs/level-crowds.md#why-the-same-workers-were-always-last), and cheaper starts of jobs | **1.85, 10.85** | **2.00, 11.8** | Kept |
| That, with turns held to their lead | 1.88, 10.7 | 2.14, 12.2 | No gain |
| That, with no read-around | 2.11, 13.2 | 2.22, 12.2 | Worse |
| 3a8dbe47, with fewer riders in shared passes | 2.21, 11.55 | 2.27, 12.4 | No gain |

The untimed crowds had another seed and no paces. Their p95 was about 17 s, against a limit of 8, and five or six jobs were not ready in 25 s.

**What a crowd's time goes on.** About 130 jobs of 600 must count all the shards, and they are 66 to 80% of the cost of making the crowd ready. Most filter on one advertiser or publisher,
which leaves too few rows for a sample. A shard has only about 1,900 leaves, so its order cannot serve every such column, and a job for a small advertiser read nearly as much as one with no filter.
On a worker that does not relay, the compiled loop had 15% of the CPU, preparing it 12%, and writing to sockets 12%.

## The run on 496 machines

The pool was set up as in the first run, with a new table, new traffic and other hosts. The code was a8f84708. Each load ran once, and the whole took 427 core-hours.
1,000 machines had been refused before. They were not asked for again, as the budget would have held them for about this run's length, with no slack for slower builds.
**The load's client changed too:** it no longer fetches each job's 10,000 paths in the middle of a crowd. So part of the lower median may be the instrument's.

| Seconds | [0.5.0](where-the-time-goes.md) | [The first run](the-full-run.md) | **This run** | Aim |
| --- | --- | --- | --- | --- |
| 600 at once: p95 | 24.6, 33.1, 25.6 | 11.2, 12.9, 12.5 | **11.7, 7.4, 11.8, 10.5, 8.2** | 5 |
| Their median | 5.0, 5.9, 5.2 | 3.9, 3.3, 3.4 | **2.3, 1.8, 1.9, 1.9, 2.2** | 1 |
| Two jobs a second: median, p95 | 0.24, 1.35 | 0.42, 2.24 | **0.17, 0.90** | p95 of 0.7 |
| 40 a second, stopping when ready: median, p95 | | 0.78, 9.0, for 90 s | **0.50, 8.8,** for five minutes | No growing queue |
| Four a second: p95 when calm, and with 5% and a coordinator cut off | | 3.26, 4.35 | **0.92, 2.00** | Twice the calm |
| Crowd 2 again, as a zone and a coordinator stop: median, p95 | | | **3.8, 25.3** | Twice 7.4 |
| Narrow questions: median, p95 | | 1.0, over 40 | **1.9, 9.8** | p95 of 29 |
| Add, and then the samples | 110 for both | 28, 109 | **37, 63** | 30 |
| The other synopses | 242 | 911 | **304** | 200 for all |
| Choosing again | 255 | 866 | **421** | |
| Of 600 jobs before the traffic was learnt, those not ready in 30 s | | 39 | **1** | |

**Only the aim for narrow questions is met.** The builds, the median and the quiet pool gained most. The crowd's p95 moved less than it varies between seeds.
Lost machines now miss their aim by a little, though in half the time, because the calm figure fell further. Builds are still slower than 0.5.0's, which had two copies and no sharded rollups.

All 185 exact answers that were checked matched DuckDB's. All 1,212 that repeated an earlier text matched its first answer, among them all 800 of the two loads with faults.
Of 14,640 bounds 97.5% held. Before the last load, the mean over 333 early jobs was 95.6%. [The tables](the-second-full-run/tables.md) have the rest, and [`jobs.csv`](the-second-full-run/jobs.csv) has each crowd's waits.

### The limit now

| | Crowd 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| **The work that the cheapest 570 jobs need** | **3.9** | **2.7** | **3.1** | **3.6** | **2.4** |
| Tasks took longer than that | 1.5 | 0.8 | 2.0 | 1.8 | 1.4 |
| Dearer jobs were ready in place of cheaper ones | 0.3 | 0.3 | 0.5 | 0.4 | 0.4 |
| **Work for the jobs that were not ready by p95** | **5.3** | **2.9** | **4.9** | **3.8** | **3.6** |
| Exact work, and idle | 0.1, 0.4 | 0.1, 0.6 | 0.8, 0.6 | 0.4, 0.5 | 0.1, 0.4 |

In the first three crowds, a job near p95 waited 4 to 6 s in its slowest worker's queue. On 130 machines that was [the lag of the last workers](../design/jobs/the-last-jobs-of-a-crowd.md), and not a wrong order.
The worker that such a job waited for is now most often a standard one, and no longer a fast one. A middle job spends 0.5 s arriving, 0.5 in its submit and 0.2 compiling, so the coordinators still set the median.

One job was 42% of the first crowd's cost, and took 60 s: a quantile for each pair of publisher and advertiser.

### The other loads

- **Forty a second** is about the pool's capacity. For four minutes each half minute's median was 0.4 to 0.6 s. In the last two it was 1.3 and 0.9, with a p95 of 24 and 14.
  126 jobs were cancelled at 30 s, and six calls found no coordinator that answered in time. The pool once showed only two fit coordinators, which was not traced.
- **Narrow questions** ran on to their exact answers, which 30 of 40 had not reached in 40 s. The one that was never ready was a sum of a difference, under a filter that compares two columns.
- **25 random workers and a coordinator** were cut off 8 to 20 s into a load of 50 s. No job failed. The cut was healed about 90 s later, before the repair had ended.
- **A zone of 60 workers and a coordinator** were stopped with `SIGSTOP`, about a second after the crowd's first submit. No job failed, and submits took 10.6 s at p95. Repairs of merged rollups after the earlier cut had ended a minute before.

Until the faults, no coordinator logged a warning. In the first run they were often called slow.
