# Shards on 100 machines

**The question.** One machine holds a table of some tens of shards, where no few of them make a job ready, and where the build's exchange never leaves
the page cache. With 2,000 chunks on 100 one-core machines: how long does the build take, how many of the jobs that rollups miss are ready early, and what
limits p95 to ready? Fewer machines cannot hold that table at the measured 20 chunks each.

**The second question.** The first run's tail had three causes that one machine did not reproduce: a column that the shards lacked, scans of windows' edges that
waited behind large reads, and slow submits. Do the fixes remove them?

**The third question.** A call that takes 5 ms of CPU on one large machine is charged 70 to 150 ms on the real ones, and jobs with a few files to scan still wait.
Where do real workers and coordinators spend that time, by their profiles and by every job's log?

**The fourth question.** Segments, the build and the order of work have been changed on that evidence. Do real disks and networks give the gains that models predict?

**The fifth question** needs a pool of the same size. Is a funnel, a retention table or a click rate over 2.9 billion impressions ready at 2% within 3 s?
One machine's table has too few users for any slice to reach 2%.

**The sixth question.** Cells, and a build that deals through relays, have run only on one machine. What do they cost on real ones? The same 100 machines answer
that with cells of 25 and the limit for direct dealing lowered to 50.

**The seventh question.** The tuning saw the records of one table and one traffic. Do its gains hold on new seeds of both?

**The eighth question** repeats the fifth, whose exact retention table failed. Does that self-join of 2.9 billion rows now end, rightly, and do its early bounds hold?
One machine has neither the users for 2% nor the disk for that exchange.

## What the first two runs showed

Both had 3.0 billion rows in 130 GB, two copies, TLS, and three coordinators of eight cores with three planners each. Each load ran once. The two runs had different
seeds of data and of traffic, so they differ by more than the code. No machine was lost. Times are seconds to ready, as p50 and p95.

| | 9d8f240d | 3228907c | Aim |
| --- | --- | --- | --- |
| Adding; then samples; then all the rest, s | 18; 46; 259 | 17; 46; 295 | 30 to samples, 120 in all |
| The rebuild after 300 jobs, s | 177 | 228 | |
| Two jobs a second | 0.22, 2.3 | 0.23, 3.7 | p95 1 |
| Their cost | 3.7 | 1.9 | |
| Those that rollups miss and that took over 1 s, ready in a third of that | 13 of 44 | 7 of 41 | two thirds |
| 600 at once; all exact | 6.1, 47; 85 | 6.5, 46; 65 | 2, 15; 60 |
| 600 plain jobs at once | 3.8, 6.5 | 3.3, 6.9 | p95 2 |
| Exact answers held against DuckDB's, all right | 83 | 91 | |
| Bounds that held at ready | 5,818 of 5,947 | 5,500 of 5,688 | 95% |

**The fixes did not remove the tail.** With the missing column stored, the cost of steady traffic halved and p95 did not fall. Submits in a burst fell from 3.7 to 1.5 s, partly by a change to the load
generator, and plain jobs were no sooner ready. With 24 client processes that were connected beforehand, their p95 was 5.4 s, so the client is not the limit.

**What limited it then**

- In a burst, about 100 jobs need only rollups and a few files at a window's edges. They are 3% of the cost, and their median is 18 s, against 3.3 for rollups alone. It was 19 s before two fixes
  that worked in simulation, so the real cause is not known. Their logs were gone by the time they were asked for.
- Some jobs that must count every shard take 7 to 10 s, though their cost is that of about one second of the pool. The slowest take `min` of a time by groups. A few slow calls are the likely cause.
- Groups by two ids shuffle their state. One job merged 209 million rows, in 9 of its 16 s. A worker's shards share few groups with each other.
- A job may still spend 1.7 s on samples, or 2.3 s on a first wave, that cannot make it ready.

## What the later runs showed

A, B and C had the same machines, table and traffic, and the tuning saw their records. D had new machines and new seeds, and played each load on two. So D differs by more than
the code. In a burst just after B's, the host took a quarter to a half of the coordinators' CPU. C had cells of 25, and lost a machine before it began.

| Seconds | A, 35bc12b1 | B, c1753110 | C, dc7a9476 | D, 7c2eaa4b |
| --- | --- | --- | --- | --- |
| From the add to samples; to everything | 79; 456 | 59; 276 | 62; 256 | 50; 190 |
| The wait for the rebuild after 300 jobs | 293 | 199 | 192 | 223 |
| Two jobs a second, p95 | 2.5 | 1.09 | 1.01 | 0.66 and 0.78 |
| 600 at once: p50, p95, all exact | 5.8, 42, 63 | 5.1, 21, 40 | 5.6, 27, 58 | 3.6, 20, 64 and 2.8, 14, 30 |
| 600 plain jobs at once, p95 | 8.1 | 6.1 | 8.2 | 2.9 and 2.6 |
| Steady jobs on shards that took over 1 s, ready in a third of that | | 7 of 23 | | 10 of 22 |

- **Jobs with a few edge files waited** because their need counted the chunks that they awaited from rollups. Their median in a burst fell from 19 s to 4.9.
- **Bytes, and not a call's fixed cost, ruled reads of shards.** A replay on one worker matched the real costs job by job. [Smaller reads](../design/synopses/segment-bytes.md) followed.
- **Cells cost nothing at two jobs a second, but slow a burst.** Small reads spent 1.8 s outside their workers, and the relays were busy: see [cells](../design/jobs/cells.md). This is not fixed.
- **Dealing through relays** added 120 of 5,000 CPU seconds to a build.
- **The slowest steady jobs in D** group by a publisher and another key, often with a float's sum. A change in traffic still reads all the files and sorts all the shards again.
- **Early joins** were ready in 0.8 to 1.8 s, at under 2% of the exact cost. The exact retention table failed on the zero id, which only one side of its join excluded.
  Such a condition now reaches both sides. On those tables, 60 drill-downs in a minute had a p95 of 16 s, and then 8.5 s beside a large join and a sessionization.
  They had no warm-up, so that pair does not show what the join costs them. All 122 answers were right.
- **Early joins again,** at aefc2059, had a new seed of data, 96 workers, and coordinators of four cores with two planners. No machine was lost. Preparing took 14 minutes, the add 30 s and the build 809 s.
  The exact retention table now ends, and all three exact answers were right. Being ready cost under 1% of being exact.

  | Query | Seconds to ready, in three runs | To exact, in the third | Its bounds that held |
  | --- | --- | --- | --- |
  | Funnel | 1.71, 1.73, 1.13 | 91 | 3 of 3 |
  | Retention | 2.23, 1.52, 1.34 | 175 | 42 of 46 |
  | Click rate | 1.78, 1.51, 2.02 | 61 | 20 of 20 |
