# The work for the last 29 jobs is a symptom

**Problem.** On [496 machines](../../measurements/the-full-run.md), 3.7 to 4.9 s of a crowd's p95 went to the 29 jobs that were not ready by then. That looked like a wrong order.
**Mostly it is not. Two faults were mended, and three ways to a better order gained nothing.**

## What the records showed

`benchmarks/scale/meter.py` now records each task's turns on each worker. These are from crowds on 130 machines.

| Question | Answer |
| --- | --- |
| When is a job near p95 done? | In one crowd it was sent at 8.3 s. The middle worker had done it at 9.8, nine tenths at 11.0 and the last at 11.8. It was ready at 12.3. |
| What do the others do meanwhile? | They go on to dearer jobs, having nothing else. In four crowds, 2.9 to 3.9 s went to the jobs that missed p95. Only 1.0 to 1.4 s of it began while a job that made it was queued on that worker. |
| What does the last worker do, once the middle one has done? | 1.65 s of cheaper jobs, 0.27 s of dearer ones that share their slices, and 0.10 s of other dearer ones. It is in order, but behind. |
| Do dear jobs look cheap? | Seldom. The first 50 of 72 reads by their needs cost 3.11 s, and the truly cheapest 2.94. Needs are three times too high, but alike. |
| Do waves overshoot? | About three jobs of a crowd ask for over 400 of 1,024 shards. Those that this makes ready cost 70 to 80% of their exact answers. |
| What does a shared slice save? | About a fifth of its reads' time, bytes and CPU. |

So a job's wait for its turn and its wait in a queue are one wait, for cheaper jobs, in two places. To shorten one lengthens the other. **What is left is the lag of the last workers, and the cost of the jobs.**

## What was mended

**A gather ranked by its own seconds on its one worker,** where all else ranks by its job's need from the pool. So a gather of 0.3 s stood behind nearly every read of shards, and its fetches gave way to them too.
Only a pool with over 128 holders gathers, and the replay has no shuffles. On 496 machines, 9 and 10 of the last 29 jobs of two crowds waited over 2.5 s for merges, and up to 12.6. The cause was found in the code, and a test
shows the new rank. Its gain by itself was not measured.

**A quantile of many groups had waves that were far slower than its exact answer.** A p95 by campaign sent up to 33,000 rows from each of 90 workers, twice. That took 5.5 s to arrive and 9.1 s to estimate, or about 2 µs a row.
On a quiet pool it was ready after 17 s, and the rest of its exact answer took 1 s. Twice more it took 18 and 20, beside other jobs. Such a job now counts all the shards, unless the pool is busy or it has a limit. A wave's width allows for the bins too.
It was not timed again on many machines.

## What failed

`benchmarks.load.ordering --workers 66 --tuning cells.size=16` replays the three crowds of the 496 machines. Each figure is the mean of one run of each.

| In simulation | p95, s | Work for the last jobs |
| --- | --- | --- |
| As it is | 8.0 | 2.0 |
| Every need is known exactly, with no trial | 8.3 | 2.9 |
| No trial | 9.1 | 3.4 |
| A read is held until the middle worker's queue is under the lead | 8.0 | 1.8 |

Its lags are only half the real ones. So two changes were also tried on 130 machines, once on each of two crowds.

| Median and p95, s | Crowd 1 | Crowd 3 |
| --- | --- | --- |
| eeb6e433 | 1.85, 10.85 | 2.00, 11.8 |
| Turns held to the lead, with no three free jobs for each planner, and slower ageing: `strict_turns.patch` | 1.88, 10.73 | 2.14, 12.2 |
| Only reads within 1.3 times of a slice's rank may join it, and not 4: `near_riders_only.patch` | 2.21, 11.55 | 2.27, 12.4 |

The last had a few other changes too, and each row needed a restart. So a gain of half a second could hide there, but none showed. Both are in `experiments/patches`.

- **A need from a trial's bytes and CPU, and not its time.** On two workers of a busy machine, its rank correlation with the true cost was 0.72 against 0.50, and that of bytes alone 0.94.
  On the 130 machines' records its first 50 reads would have cost 3.3 to 3.6 s, and 4.2 by bytes alone, against 3.11. It was not kept.
- **Cheaper distinct counts and quantiles were not built.** On 60 million rows, reads of shards were bound by bytes, three to one: about 3 bytes a row for a distinct count of users. Fewer would take another stored format.
  Most jobs near p95 are not of those kinds, but filter on one advertiser or publisher, and are too narrow for a sample.
