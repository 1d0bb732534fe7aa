# The main job at full size

**The questions.** One machine has neither 15 billion rows, nor hundreds of links, disks and relays. So it cannot answer these, for a pool set up as the manual advises, with announced files, three copies and zones:

1. What are the median and p95 to ready, for two jobs a second and for 600 at once, and what is the limit now?
2. How many jobs a second can it take with no growing queue?
3. What do jobs see when a random 5% of the workers and a coordinator are lost under load?
4. How soon are narrow ad-hoc questions ready?
5. How long do the first samples and all the synopses take?

The run asks for 1,000 machines. First 130, the fewest that form cells, show whether the new order of jobs, the builds and three copies work with real relays, and that the scripts run unattended.

**1,000 machines were refused, so this is half the full size:** 496 throttled workers of one core in ten zones, with 10,000 chunks, 15 billion rows and 646 GB. The code was 15ddf498, with its loops
compiled beforehand. Each chunk had one original, and the table was announced with `copies=3`. Three coordinators had eight cores and four planners each, and all else was at its default.
Table and traffic had new seeds. Each load ran once. The run took 532 core-hours, and the trial on 130 took 75.

## The answers

| Seconds | [0.5.0 on 496](where-the-time-goes.md) | The trial on 130 | **This run** | Aim |
| --- | --- | --- | --- | --- |
| 600 at once: p95 to ready | 24.6, 33.1, 25.6 | 16.6, 15.5 | **11.2, 12.9, 12.5** | 5 |
| Their median | 5.0, 5.9, 5.2 | 3.3, 2.5 | **3.9, 3.3, 3.4** | 1 |
| Two jobs a second: median, p95 | 0.24, 1.35 | 0.16, 0.44 | **0.42, 2.24** | p95 of 0.7 |
| 40 a second for 90 s, stopping when ready: median, p95 | | | **0.78, 9.0;** 35 of 3,600 failed | Five minutes |
| Four a second: p95 when calm, and with 5% and a coordinator cut off | | 0.80, 0.95 | **3.26, 4.35;** none failed | Twice the calm |
| Narrow questions: median, p95 | | 0.56, 3.9 | **1.0, over 40** | p95 of 29 |
| Add, and then the samples | 110 for both | 16, 193 | **28, 109** | 30 |
| The other synopses | 242 | 233 | **911** | 200 for all |
| Choosing again | 255 | 324 | **866** | |

**Only the aim for lost machines is met.** Crowds are twice as quick as 0.5.0's were, but the builds take over three times as long, and a quiet pool was slower.
The earlier run had two originals, other seeds and other hosts, so no difference can be put down to the code alone.

All 134 exact answers that were checked matched DuckDB's. All 475 that repeated an earlier text matched its first answer, among them all 200 of the load with lost machines.
Of 10,626 bounds 96.5% held. The worst load was crowd 2, with 94.3%, where two daily distinct counts, each ready from 8 shards of 4,096, missed at all 30 points.
A series from one draw of users misses together, and two in 172 early jobs is within 5%, but so small a first wave deserves a calibration case.
[The tables](the-full-run/tables.md) have the rest, and [`jobs.csv`](the-full-run/jobs.csv) has each crowd's waits.

## The crowd

| | Crowd 1 | Crowd 2 | Crowd 3 |
| --- | --- | --- | --- |
| **The limit,** which was 5.6 to 7.8 | **2.9** | **4.1** | **3.7** |
| Tasks took longer than that | 1.6 | 2.5 | 2.2 |
| Dearer jobs were ready in place of cheaper ones | 0.3 | 0.3 | 0.5 |
| **Work for the 29 jobs that were not ready by then** | **4.9** | **3.7** | **4.7** |
| Exact work, and idle | 0.4, 1.1 | 1.6, 0.6 | 0.5, 0.9 |
| A middle job: arrival, submit and compile; a worker's queue | 1.9; 0.7 | 1.9; 0.5 | 1.7; 0.6 |
| A job near p95: its turn; a worker's queue | 0.7; 5.7 | 2.6; 6.0 | 2.1; 6.7 |

**The limit is under 5 s for the first time.** Sharded rollups took 12 GB, and appear in the logs of 63 to 78 jobs of a crowd. The pool still gives a third of its time until p95 to the last 29 jobs.
Half of the median now passes before the first task.

## What to mend, in order

1. **Builds.** The first one read its spans over 255, 465 and 616 s, and relayed and wrote them one at a time. On 130 machines they overlapped. The rule that bounds the disk was blamed, but the cause was [the busiest worker](../design/synopses/the-busiest-worker.md).
   Meanwhile 20,000 first replicas were copied. For three minutes a fast worker's tasks had 27% of its core, while messages and the kernel had 60%, and slow workers were nearly idle.
   In the trial, five of 13 fast workers also ran out of room, with 24 GB each, so this run kept the originals on another disk.
2. **The work for the last 29 jobs,** and the fast workers, which take 2.4 to 2.9 times their due.
3. **The coordinators.** They set the median. Each of two was called far slower than the others several times during builds, and once in a crowd. One call to the ledger timed out.
   One job on the quiet pool spent 9.4 s outside its coordinator's 0.12. Whether the hosts or the fronts were to blame was not traced.
4. **Narrow signed sums.** 36 of 40 questions were ready within 7.3 s. The other four were all sums of a difference, and were cancelled after 40 s. Two had scanned nearly every file with their bounds hardly narrowing,
   and two were counting all the shards. They were asked at one a second.
5. **Forty jobs a second is about the pool's capacity.** The median rose from 0.6 to 1.6 s over the 90 s. The client cancelled 32 jobs at 30 s, and three submits found no coordinator that could answer.
6. **Before the traffic has been learnt,** at ten jobs a second, 39 of 600 were not ready in 30 s, about half of them distinct counts. One was refused, and one submit had no answer.

## The lost machines

25 workers, drawn at random, and a coordinator were cut off about 15 s into a load of 50 s. No file lost all its copies, and the shards still covered every chunk. A minute later 1,729 files and 650 shards were short of a copy.
That draw was a kind one: by calculation, 13 to 18% of draws take all three copies of some shard. The calm load ran just after the one of forty a second, which may have raised its p95.

## What it does not show

- 1,000 machines, five minutes of load, a loss at a crowd's peak, or the end of the repair.
- The old code on these machines, or two copies in place of three.
- Answers with over 100,000 groups on a machine were not held against DuckDB.
- The tunnel and the hosts' stealing, 7 to 8% of a worker's core in the crowds, belong to these virtual machines.
