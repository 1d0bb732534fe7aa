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
