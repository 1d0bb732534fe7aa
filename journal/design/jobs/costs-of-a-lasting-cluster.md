# Two costs that a fresh, small cluster hides

## The problem

A profile of 0.5.0 on 20,000 tiny chunks found both.

- **Past 10,000 kept jobs, every coordinator stalled each 30 s,** for 0.55 to 1.8 s with 14,000 to 20,000 jobs. To charge blobs
  to jobs, it listed each part of a version once for each job, in its loop. All three then raced to delete each job in its own commit.
- **Past 128 MB of summaries, a planner sent the table to its executors for every job.** A finish names no table, so the
  table's pieces counted as unused and were dropped. The next compile pickled them again. That was 45% of a planner's samples.

## Options

| For | Option | Verdict |
| --- | --- | --- |
| Expiry | List each version once | Taken. Alone, a prototype of it still stalled for 0.13 s with 20,000 jobs. |
| | Choose on a thread, from shallow copies | Taken. The ledger may move meanwhile, but an ended job stays ended. |
| | Keep running totals for each job | Not built. A shared blob's charge moves with each job that ends, and the pass is only twice a minute. |
| | One coordinator deletes, 25 jobs a commit | Taken. It is the one that leads repair, so no new election is needed. Two at once only waste commits. |
| Summaries | A budget eight times as large | The prototype. Alone, it only moves the cliff. |
| | Drop live objects only for a call that brings new ones | Taken. It ends the cliff for one table, but two that take turns would still drop each other. |
| | For planners, a budget of half of `planner_memory_mb` | Taken too, for that case. Workers keep 128 MB. |
| | One memory file for a planner and all its executors | Not built. It would save the copies, but takes a descriptor for each piece. |

## Measured

`python -m benchmarks.latency.lasting`, on 32 idle AMD EPYC cores, alternately and three times. It has 20,000 chunks with 160 MB of
summaries, and 11,000 jobs. It runs each part by itself with no cluster, so these are not the times of whole jobs.

| | Before | After |
| --- | --- | --- |
| Expiry: the loop's longest stall, ms | 268, 236, 311 | 57, 83, 78 |
| Expiry: the whole pass, s | 3.65, 3.61, 3.76 | 0.42, 0.42, 0.49 |
| Expiry: commits for 1,000 jobs | 1,000 | 40 |
| Summaries: a compile's call and a finish's, ms | 107, 113, 106 | 0.8, 1.0, 0.9 |
| Summaries: the planner's CPU for those, ms | 79, 77, 74 | 0.4, 0.5, 0.5 |
| Summaries: sent for each job | 77 MB | 158 bytes |

The steps within each fix were not timed apart. The stall that is left was not profiled. The lone ledger's pass over all keys
for each deletion is one suspect.

## What it costs

- Each of a planner's executors holds its own copy of the summaries, now up to 1 GB beside a call's own. An executor still forgets
  a version at its first call after the planner has let go of it, as after a purge. Tables that exceed the budget together are still sent again.
- A leader that has just restarted deletes nothing for `kept_seconds`, and the others no longer do it meanwhile. One that restarts
  more often than that leaves expiry to the passes that find it down.
