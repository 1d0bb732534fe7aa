# The order and placement of reads on a large pool

**Problem.** On 100 machines, 600 jobs at once had a p95 to ready of 42 to 46 s. One machine as fast as the pool, serving the cheapest first, would have given 22 s for the
same costs. A lone job that counted all shards took 4 to 8 times its cost over the pool's rate. Two earlier fixes had worked only in simulation, so the first step was to have
each job's log say where its time went. `benchmarks/scale/timings.py` sums those lines.

## What was wrong

| Finding | Evidence | Change |
| --- | --- | --- |
| A window's edge was ranked as a scan of the whole window. Its need counted the chunks still awaited from rollups. | Waits grew with the chunks that rollups served: 3 s at 4, and 30 s at 1,000. The earlier tests had given the worker a need by hand. | The need counts only chunks to scan. Their median in a burst on 100 machines fell from 19 s to 4.9, beside 4.4 for rollups alone. |
| Each worker ranked a read of shards by its own guess at its own share. | In one burst, a job's calls had a median of 1.3 s and a slowest of 18. | A read ranks by its job's need. In a crowd, one shard measures that first. |
| A slice that ran a little over its forecast lost its turn to the next job, which then did the same. | In simulation a worker had about 12 slices begun at once. | A slice keeps its rank for 2.5 times its forecast. |
| The first duplicate to end recalled the late read. The job then waited for the slowest duplicate, which was duplicated in turn. | Reads whose p90 was 0.1 to 0.3 s ended after 1 to 1.5 s, with up to 260 calls for 100 workers. | Duplicates' outputs are set aside until all have come: `scheduler/races.py`. |
| Fast machines are the stragglers. A throttled class hides its disk and system time in what it owes, and they cannot. They also carry most small reads. | The slowest call was on one of ten fast machines in 106 of 137 jobs. | Speeds are learned from replies' times against their peers', waits included. |
| Placement was greedy. | Computed for 512 shards on 100 workers, it ended at 1.17 times the ideal, or 1.23 with known uneven speeds. | Moving shards from the last worker, by one hop or two, gives 1.04 and 1.10, which a matching shows to be the best. It takes 2 ms and not 0.7. |
| The commonest rollup was a few packs on two or three workers. | 389 plain jobs ran 0.03 s and waited 1.6 s at the median. | Each read of a large pack doubles its readers, which fetch it beforehand. To copy every merged pack so often would take over 1 GB of each worker's memory. |

## Each change by itself

`python -m benchmarks.load.ordering` replays the costs of a real run through the real planner and worker code. Predictions are wrong by a usual factor of 3, and CPUs differ twofold.
It has no disks, cold caches or shuffles. These are single runs on 50 workers.

| Two jobs a second: time over the ideal, for jobs of over 0.2 s | p50 | p80 |
| --- | --- | --- |
| Before | 1.76 | 2.62 |
| With needs, the trial, learned speeds and earlier duplicates | 1.39 | 1.75 |
| With races and the new placement too | 1.32 | 1.62 |

| A burst of half the jobs at half their size: seconds | p50 | p80 |
| --- | --- | --- |
| The ideal | 0.46 | 3.35 |
| True predictions and even CPUs | 1.25 | 4.22 |
| The same, placed blind to queues | 1.48 | 4.59 |
| A trial once six jobs are on the planner | 2.38 | 5.86 |
| A trial for every job | 1.70 | 5.18 |
| Six jobs, and any reads near in rank share a slice that saves nothing | 5.44 | 9.29 |
| As built: four jobs, races and the new placement | 2.07 | 5.25 |

A lone job has no trial, as that would add a round trip and order nothing.

## On the real machines

Both runs had the same data and traffic. The second had all these changes but the spreading of rollups, and also cheaper reads and more early answers.

| Seconds to ready | With only the edges' fix | Then |
| --- | --- | --- |
| Two jobs a second, p95 | 2.5 | 1.0 to 1.1 |
| 600 at once, p95 | 42 | 21 |
| The ideal for that burst's costs | 22 | 11 |

So the burst kept its ratio to the ideal. A job's median call now ended at about its ideal time, and the rest was mostly one or two workers that were far slower than their class.
Their reads were duplicated late or never, as helpers seemed to have long queues. A worker that has done its part of a job now counts as free for it, and
lateness in a crowd is judged by the peers' times, not by their ratios to a prediction.

## Shared reads

Real reads were bound by bytes, 2.4 to 1. One worker's real segments were read for 119 jobs of a burst, through the real queue. All in one slice would read a third of the bytes,
but every job would then end last. Jobs that are near in rank share little, as their filters meet other leaves.

| Who may join a read | p25 | p50 | p85 | Last, s |
| --- | --- | --- | --- | --- |
| Nobody | 0.4 | 1.2 | 5.3 | 15.4 |
| Those with two thirds of their columns and shards in common | 0.4 | 1.1 | 4.7 | 13.6 |
| **Two fifths** | 0.5 | 1.2 | 4.5 | 12.9 |
| Any that is near in rank | 0.5 | 1.1 | 4.9 | 12.7 |

The last is as good here, but costs 60% where reads are bound by CPU, as the table before shows.

## What was not built, and wrong guesses

- To steal single shards from a running read would need it cut into slices, whose states merge less. It would also gain little: one shard takes a cheap machine half of a whole job's time.
- Two late workers that share a shard block each other's races. Recalling such a queued read and sharing it out again was built, and removed. In two simulated bursts it gave a p80 of 5.4 and 6.1 s, against 4.4 and 5.2 without.
- A usual holder for each shard was meant to halve a fast worker's cached bytes. Over 25 unlike jobs it still touched 19 of its 25 shards, against 20 before.
- A new executor's first reads cost only about 45 ms more here, so killed executors are not the main cause of slow duplicates.
- Doubling 8 cheap workers on 12 million rows still gives only 1.35 times the jobs a second. A read of shards calls nearly every worker, so its fixed costs grow with the pool.
