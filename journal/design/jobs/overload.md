# Time to ready on a busy pool

## The problem

On an idle pool most jobs are ready in a tenth of a second. On a busy one the 95th percentile is set
by the two jobs in five that need scans. `benchmarks/load/busy.py` sends 100 jobs of the load benchmark to
16 throttled workers on the reference table. With the pool 86% busy, ready p95 was 2.3 s for broad
queries and 10.4 s for concentrated ones, against 1.1 and 2.5 s when idle. Every figure here is from
a shared 32-core host, with a load average between 18 and 108.

## What a trace of every step showed

1. **The throttle overcharged.** A one-chunk scan with a time filter was billed 13.5 MB and read 2.8,
   because DuckDB drops a filter that holds for the whole file. I first took the bill for real
   reading, and wrote a pass that drops such conditions: it saved no bytes and cost 4 ms a chunk.
   Workers now bill what the kernel says they read. That is a correction of the measuring stick, so
   "before" below already includes it.
2. **One ordinary job spent its user's allowance** of early work, and was then held to a tenth of
   each machine. A job that took 1.9 s alone took 12.7 s. The allowance is now 2 s and a fifth.
3. **A job that needed over 30% of the table joined the sweep,** behind jobs that were already ready.
   One took 9.7 s. It now stays in the early lane while the sweep is busy, and took 1.4 s.
4. **Looks were far too many:** up to 193 for one job. They are now at least a twentieth of the job's
   age apart, and the slowest jobs take 20 to 35.

## Before and after

Ready p95 in seconds, broad / concentrated, for jobs that are ready early when idle. There are 54 to
68 and 20 to 28 of them, so the second figure is the slowest job or the next, and it is noisy.

| Seed | Busy | Idle | Before | After |
| --- | --- | --- | --- | --- |
| 1 | 89 to 90% | 0.71 / 1.36 | 2.50 / 3.65 | 0.86 / 1.04 |
| 1 | 81% | 0.58 / 0.80 | 1.12 / 2.93 | 0.75 / 0.96 |
| 2 | 83 to 85% | 0.33 / 0.63 | 0.62 / 0.85 | 0.54 / 0.56 |

Three more runs of seed 1 at 81 to 83%, between changes, gave 0.83 / 1.04, 0.70 / 0.97 and 0.66 / 0.96.

## The flood

One more analyst submits 100 jobs at the start. Each row adds to the one above; single runs, seed 1.

| Design | Broad / concentrated | What the trace showed next |
| --- | --- | --- |
| The larger allowance (90% busy) | 1.15 / 2.98 | The flood's short reads took the express slot from others' scans. |
| Shortest need first, and a user past half their allowance yields | 0.92 / 3.87 | Ordinary long jobs yielded too, to each other and on a level with the flood. |
| Only a spent user yields, until their queue is empty | 0.76 / 4.61 | Planners saw the flood's queue on the fast machines, and avoided them. |
| That queue is left out of the reported backlog | 0.78 / 1.49 | The harm is in the first 4 s, before the allowance is spent. |

The last step was to make a user with over 16 jobs in the lane yield at once.

| Seed | No flood | Flood, before all this | Before the last step | Now |
| --- | --- | --- | --- | --- |
| 1 | 0.75 / 0.96 | 3.72 / 10.83 | 0.78 / 1.49 | 0.74 / 1.06 |
| 2 | 0.54 / 0.56 | | 1.22 / 0.72 | 0.64 / 1.18 |

The aim was at most a quarter more. That holds for broad queries. **It is missed** for concentrated
ones on seed 2 (2.1 times, in a run with a load average of 81 against 49), and for the four sparse
jobs (1.4 and 1.6 times). The sweep's floor of 15% alone adds 18% to a scan that would have had an
idle machine. Exact answers, and jobs with no early answer, still take two to three times as long
under a flood. One run of seed 2 was void, as a stopped run's jobs were still in the cluster; it
gave 0.73 / 1.03.

## A burst

200 jobs at once on 4 unthrottled workers and 64 chunks, where most jobs need most chunks. This is
the worst case for keeping jobs in the early lane, which shares no scans. Three runs each, alternated,
as the load average fell from 60 to 38; the newer code also has other changes of that half hour.

| | Broad ready p95 | Concentrated ready p95 | All exact |
| --- | --- | --- | --- |
| Before | 14.1, 11.8, 9.6 | 15.1, 9.7, 10.5 | 16.9, 14.0, 11.8 |
| After | 13.1, 8.2, 6.9 | 9.4, 5.0, 5.6 | 16.2, 11.4, 12.0 |

These were tried in `python -m simulation scale`, with 90 to 150 jobs at once on 60 to 100 workers:

- **Send every job to the sweep when the early lane is jammed.** Concentrated jobs were ready in 53 s
  in place of 17. The sweep is a cliff, so only jobs that need over 30% of the table leave.
- **Share early scans among jobs that want the same chunk.** Ready went from 18.6 to 16.7 s, but
  exact from 58 to 68. It was taken out.
- **Grant spare ranked chunks in proportion to those scanned,** since forecasts run short (16 chunks
  for a job that took 110). In a crowd this fed on itself, and doubled the early work. Granting
  spares only when the lane is quiet took ready from 13.6 to 9.1 s.

## A thousand workers

`benchmarks/many_workers.py`, once: the busiest planner used 7.3 s of CPU for 20 jobs, and 37% of a
core in its worst 10 s. The table had no samples: with them, earlier measurements put a worker at
68 MB, and a thousand would not have fitted.
