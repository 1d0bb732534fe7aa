# Slow submits during a repair

## The problem

On [500 machines](../../measurements/thousand-machines.md), submits took 1 to 5 s in the minute after 5% of the workers and a coordinator were cut off. The guess was that each commit
of the repair made every process load the whole table again. **The cause was not found, and nothing was changed.**

## What a commit costs

`experiments/files/repair_commit_cost.py` ran twice on a busy machine. Its table had 10,000 chunks and 4,096 shards in one span, and its summaries took 58 MB. These are seconds of CPU.

| The commit moves | To store it, once | To load it, in each process | To compile 40 queries after it |
| --- | --- | --- | --- |
| Nothing | 0.05, 0.06 | 0 | 0.30, 0.28 |
| Shards | 0.04, 0.05 | 0.009, 0.008 | 0.30, 0.27 |
| Packs | 0.04, 0.03 | 0.005, 0.006 | 0.31, 0.27 |
| A tenth of the files | 0.10, 0.09 | 0.23, 0.26 | 0.25, 0.30 |

So the guess is true only of files, and there it costs a quarter of a second. Such a commit writes all 79 segments of the table again, which are 1.7 MB. The synopsis's 36 MB are shared.

Choosing the moves was timed apart, for a made-up pool of 496 workers that had lost 24. It took 0.20 s for shards in six spans, 0.16 s for the files, and 0.10 s for 5,700 packs.

## On 40 real workers

`experiments/files/submits_in_repair.py` pauses two workers, the coordinator that repairs, or both, under two jobs a second. The pool had six cores of a busy machine. Each row is one run of 180 jobs,
and every answer was right. Files were last seen short after 17 to 20 s. Times are seconds.

| Shards | Lost | Submits before: p95, most | Submits after: p95, most | p95 to ready: before, after |
| --- | --- | --- | --- | --- |
| As by default | The workers | 0.06, 0.08 | 0.08, 0.29 | 0.15, 0.16 |
| | The coordinator | 0.44, 0.75 | 0.16, 0.27 | 0.49, 0.25 |
| | Both | 0.05, 0.11 | 0.19, 0.47 | 0.20, 0.39 |
| 4,096 | Both | 0.11, 0.19 | 0.25, 0.76 | 0.38, 0.70 |
| | Both | 0.05, 0.11 | 0.19, 0.38 | 0.26, 0.39 |
| | Both, on another seed | 0.13, 0.21 | 0.23, 0.45 | 0.68, 0.55 |

Most of the rise is not the repair's. A connection that tries the silent coordinator first loses 0.12 s, for as long as that one stays silent.

## What is left to suspect

- **A late front process.** In one more run, a profiler kept stopping both live front processes, a planner and an executor. Submits then took 0.9 s at the median and up to 16 s, until it ended.
  That shows only that lateness there is enough. A client leaves a silent coordinator after three times as long as another takes to give its health, so it multiplies such lateness.
  On the cluster, each front process had about 480 links over TLS.
- **Executors that were started for late calls,** each of which had to be sent the summaries. That was mended for crowds, in d277fe4d.
- **Syncs.** A commit of files writes 80 blobs, with two syncs each, to the disk that etcd uses. With one coordinator gone, every commit waits for both of the other disks.

The next large run should poll each coordinator's `/health` through the repair, and keep the jobs' logs. Those would tell the first two apart.

## Tried, and not kept

| Change | Why not |
| --- | --- |
| Versions with the same summaries share one joined table, so that an executor keeps what it derived from them | The second run of the first table has this change, and the first does not. Even without it, compiling is no dearer after a commit. Estimates were not timed. |
| Catch the mirror up between rounds | A log had "gave 205 shards new holders" twice, which I took for one round done again. It had that with the change too: each of the two lost workers held 205. |
