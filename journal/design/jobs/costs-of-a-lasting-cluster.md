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

## What a quiet front did in a large pool

On [496 machines](../../measurements/the-full-run.md), each front took a quarter to a third of a core while two jobs came a second, and a whole core at times. Profiles of 130 machines showed
that the upkeep went through all copies again when nothing had changed. Each figure is milliseconds of CPU for that part alone, in three runs on a busy machine, with 10,000 files,
20,000 replicas and 496 workers. The 40,000 packs and 33,000 segments are a guess at that run's.

| Work | How often | Before | After | By |
| --- | --- | --- | --- | --- |
| The files' repair made sets of all replicas' ids, and compared all labels with equal copies | Each second, on one front's loop | 22, 26, 14 | 0.8, 0.9, 1.8 | Keeping a stock that is as before |
| The sweep of packs | Each 5 s, on every front | 165, 215, 141 | 78, 73, 117 | Sets by worker, kept with the synopsis |
| | | | Not made | Skipping it while all stocks are as last found right |
| An announced table's inventory | Each 30 s, on every front | 67, 94, 118 | 3.1, 3.9, 3.2 | Comparing the listings with the last that agreed |
| All moves of shards and packs | Each 30 s, on one front | Not timed | Each 10 minutes | Going by the disks' contents, and not by their counts |
| An add decoded and joined a reply for each large file | Once | 3,600 | 310 with eight files to a call, in one run | Four files of 64 MB to a call, so that jobs wait less behind one |

Routine stocks, and the needs of short files, are also taken a few at a time.

**The whole was not shown to be quicker.** I tried 12 real workers and 484 stand-ins, with 10,000 tiny files and 4,096 shards. That pool never came to rest, as the 12 had all the originals, and the repair
was probably still shedding their surplus. Both versions took 31% of the repairing front, with replies up to 0.25 s late, and 8.5% of the others.
So **a repair that is under way costs as much as before**: `reckon` and the sweep of strays go through every file in each round. It was called far slower than its peers there too.
Its vitals are timed on a thread, which waits for Python's lock, so that may be why. I had expected the collector to matter, but it took over 0.1 s just once after the start, for 0.34 s.
