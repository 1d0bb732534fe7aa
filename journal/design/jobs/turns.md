# One order for a crowd, and placing each job at its turn

**Problem.** On [130 machines](../../measurements/sharded-rollups-and-relays.md) a crowd's p95 was 20 to 22 s, where the cheapest 570 jobs were billed 11 to 13. Jobs that rollups answer took 4 to 6 s, and 0.2 s alone.

## What the records showed

| Symptom | Cause |
| --- | --- |
| 6.5 to 8 s went to the last 29 jobs | Mostly no disorder. A job on shards ends with its slowest worker, and all were placed in the first two seconds. Workers that proved quick then ran ahead to dearer jobs. Most of those 29 ended within 2 s of p95. |
| Rollups' jobs waited 3 s in queues | A job's need left out the calls on every worker. Jobs that were predicted at under 0.01 pool seconds cost 0.04 to 0.19, and passed rollups. Those, and windows' edges, also ranked by an eighth of their time on one worker, which on a slow one is more. Rollups had only a third of the workers' time from 2 to 6 s. |
| Dearer jobs were ready before cheaper | Predicted rows tell little of a cost: their rank correlation was 0.3 in 51 jobs. A trial's time had 0.72, but now and then one was 20 ms too long, which is multiplied by the number of shards. |
| 1.0 to 5.7 s of `planner` near p95 | The log was wrong. A read that was moved lost its wait in the first queue, which is now `queue`. |
| Two jobs beside a build were not ready in 30 s | The pool was full: the jobs needed 70% of it, the build kept 30%, and no worker was idle. One was a large job, and so went last. Five of the ten other slowest waited 20 s for a fast relay, as a planner with under eight jobs moves nothing, and its plan ignored queues. |
| 1.3 to 1.8 s before the first task | Jobs start evenly from 0.5 to 2.5 s, with the fronts at 80 to 99% of a core. So it is their throughput, and no order helps. **It is unchanged.** See [lanes](lanes.md). |

**What the simulation lacked** was a call's fixed cost, unknown to the predictions, and a trial's noise. With those and this run's costs, its old code gives a median of 3.6 to 4.0 s and a p95 of 18.4 to 18.9, with 4 to 6 s for the last jobs.
It still has no edges, waves or fetches of packs.

## What was built

1. **A need counts the calls,** and rollups, edges and reduces rank by their job's need as shards do.
2. **A read of all the shards waits at its planner** until about 2.5 s of cheaper work is left: `scheduler/turns.py`.
3. **The standing plan levels the queues** over 2.5 s, and is made again when they change: `planner/shards/standing.py`.
4. **A worker reports its backlog in the seconds that its reads lately take.** By its class's, a busy relay looked the freest of all.
5. **A trial that shows a dear job is made twice,** and the lesser counts.
6. **A long task sinks.** With only the first change, one read of a rollup kept a worker for 7 s at its job's small rank, and p95 was 20 s.
7. **A crowd's light job leaves out the slowest workers,** whose call costs more than others' whole share.

`benchmarks.load.ordering` played these on 48 workers in three cells, with three copies of each shard. Each is one run, and runs differ by about 0.5 s in p95.

| Seconds to ready | Median | p95 | Rollups' median |
| --- | --- | --- | --- |
| Crowd 1, with two copies before | 3.6 → 3.0 | 18.6 → 15.4 | 3.0 → 2.5 |
| Crowd 2 | 3.8 → 2.6 | 18.9 → 16.5 | 3.2 → 2.3 |
| Crowd 3 | 4.0 → 2.7 | 18.4 → 16.1 | 3.5 → 2.2 |
| Crowd 2, without 2 | 2.6 | 18.5 | 2.3 |
| Without 3 | 2.8 | 18.0 | 2.3 |
| Without 4 | 2.6 | 17.2 | 2.3 |
| Without 5 | 2.6 | 16.9 | 2.2 |
| Without 7 | 2.6 | 16.3 | 2.3 |

So the first change has the median's gain, and p95 needs 2, 3 and 4 together. The last gains nothing here, where a call takes 4 ms. It is kept because real ones took 8, and levelling alone would keep the cheap class 2.5 s behind.
The jobs that are ready by p95 take the mean worker 12 to 13 s, after 1.2 s of arrivals. **So no order can gain more than another 2 s.**

## On real processes

`benchmarks/load/throttled.py --cell 10 --shards 256` ran 5e70e94f and these changes in turn, on an idle machine of 32 cores. It had 40 throttled workers, 96 million rows, two copies and three unseen seeds.
`LEAST_STANDING` was 128 in both. No job failed, and the 18 answers of each that were checked matched DuckDB's.

| Seconds | Before | After |
| --- | --- | --- |
| Median | 3.1, 3.5, 3.3 | 2.8, 3.2, 3.3 |
| p95 | 8.0, 8.3, 8.1 | 6.7, 7.9, **8.5** |
| The cheapest 570 jobs' cost | 5.3, 5.6, 5.6 | 4.9, 5.7, 5.7 |
| Rollups' jobs: mean time in a queue | 0.59, 0.45, 0.57 | 0.16, 0.15, 0.20 |
| Their median | 2.4, 2.5, 2.5 | 2.0, 2.3, 2.2 |
| The last exact answer | 12.5, 10.9, 12.5 | **14.6, 11.1, 14.7** |
| A lone job, in ms | 82, 80, 86 | 91, 90, 80 |

**Rollups' jobs gain, but the gain in p95 is within the noise.** These hosts are alike and this crowd is short, so there is little to level. The whole run took 4% more CPU, and dear jobs end later.

## On 130 machines

Two crowds then ran on 4eb56ecd, with three copies. It had other changes too, and other hosts and seeds, so the gain is not this entry's alone.

| Seconds | Before | Then |
| --- | --- | --- |
| Median | 5.2 to 6.6 | 3.3, 2.5 |
| p95 | 20.0 to 21.7 | 16.6, 15.5 |
| Work for the jobs that were not ready by p95 | 6.5 to 8.0 | 4.4, 6.2 |

In the first, relays held up 94 of the slowest 120 jobs. Reads waited 4 to 7 s for a worker after their turn, and a light job still cost 0.04 pool seconds. So four values were changed:

| Change | Why |
| --- | --- |
| Among twelve planners, three jobs are a crowd, and not eight | The first seven of each were placed as if relays had whole cores. |
| A busy relay counts as 0.2 of a core, and not 0.3 | It has about that in the first seconds, when many reads are placed. Levelling gives it more later. |
| A lag counts up to three runs, and not one | A job waits as long for one shard on a late worker as for ten. |
| A call costs 14 ms, and not 8 | That is what light jobs were billed. |

In simulation they took p95 from 15.4 to 14.3 s in crowd 1, and from 15.9 to 16.4 in crowd 2. **They were not run on real processes under a crowd.** Waves still take no turn, and some have half of the shards.

## Overload, and losses

The scenario `overload` refused 22 of 167 ordinary jobs, on six workers for 80 s. They scanned less than the flood's jobs, but a guess from bytes refused them alike. A scan is now let in if the jobs that queue are larger.
It then refused none. Its p95 was 3.9 s, so it still misses its mark of 1.7. Each was one run, on a busy machine.

`python -m simulation scale --lost-share 0.05 --copies 3` sent 40 jobs a second for a few seconds, all on shards, and lost a coordinator and a twentieth of the workers halfway. That is several times what the pool can do.
No job failed on 160, 300, 500 or 1,000 workers, and the planners were under a third busy. A plan takes one of them 16 to 30 ms at 500 workers, and 110 to 300 at 3,000. On 3,000 workers ten jobs all ended, with a hundredth lost.
Five minutes of such traffic were not simulated.

**On 500 workers, 11 of 60 draws lose every copy of some shard.** Every job on shards then scans files, and the queue grows until repair has ended. One run that ended only four jobs in 10 s most likely met that, but its draw was not recorded.

## What failed

| Tried, in simulation | Result |
| --- | --- |
| Waiting for a turn, and levelling by predicted backlogs | p95 18.7 s against 18.9. The laggards under-reported. |
| A backlog of only the jobs under 0.2 s | 17.4 against 16.5 |
| No duplicates of cells' reads in a crowd | 15.8 and 22.3, against 16.0 and 20.0 |
| Leaving out slow workers for jobs three times as large | 0.3 s better, but a lone job took twice as long. So no lone job counts as light. |
| Releasing every job once the queues are short | Replaced by the reported wait. Before that, a third of the pool ran dry for a second. |

A backlog still includes dearer jobs, which the one being placed would pass. One for each size of job would be a better signal, at the price of larger reports.
