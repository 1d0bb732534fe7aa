# A job's fixed cost on a table of many chunks

## The problem

A job cost its coordinators 314 ms on 20,000 chunks, and 270 of those were in planners and their executors. The aim was 30 ms if rollups
answer a job and 60 otherwise, at any size.

## What was done

Shards removed most of the planner's own part, since a task names some spans and shards where it had listed every chunk. What remained
was `prepare`. These are its milliseconds a job, in one process, for 200 drill-downs on 20,000 chunks of 600 rows. Each version pruned
and rolled up the very same chunks.

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Trying conditions on the summaries | 16.6 | 4.7 | A condition is tried once on each distinct value, and not on each chunk's list. |
| The rest of pruning | 8.9 | 3.1 | Constants are scalars, columns' spans are kept, and times and texts skip the arithmetic. |
| Finding the chunks that suit buckets | 10.3 | 1.8 | The grid of points is sorted once for a table's version. |
| Compiling | 6.7 | 5.8 | A query with no subquery is not searched for unread columns. |
| All | 46.3 | 18.9 | |

A set of 20,000 chunks now takes 15 bytes in a message, and not 8,208.

## What failed

- An inverted index from values to chunks took 160 ms to build for an id, in every executor and for every version. Comparing the flat
  lists needs no sort, and was quicker overall: 4.7 ms against 5.9.
- Seeking `id = n` with no query saved only 0.4 ms in a warm executor. It is kept since a cold one then builds no index.
- The short cut for texts gave a rare value's weight to rows that were compared with it by `<>`, which made bounds too narrow. Pruning was
  unchanged, so the check above missed it. The random test of limits caught it.
- A round of estimation is skipped if its plan has no early answer and its state is too large to resume from. At first that left a stage
  in `sampling` for ever, which a test of a growing table found.

## Where it stands

These are lone jobs of unseen traffic on three coordinators with twelve planners, TLS and five workers. The machine was busy. CPU is in
milliseconds a job, less what the idle cluster uses.

| Chunks | Jobs | Gateway, front and etcd | Planner | Its executors | All |
| --- | --- | --- | --- | --- | --- |
| 200 | All 200 | 30 | 8 | 20 | 57 |
| 200 | From rollups | 36 | 7 | 15 | 57 |
| 20,000 | All 200 | 32 | 11 | 31 | 75 |
| 20,000 | From rollups | 27 | 7 | 22 | 56 |
| 20,000 | From shards | 35 | 12 | 35 | 81 |

**Both aims are missed on 20,000 chunks.** A job that prunes everything costs 33 to 38 ms, so 30 needs cheaper commits and compiles.
Pruning still works on arrays by chunk, which is most of the 11 ms that executors gain with size. A job that must scan 20,000 files costs
about 1.2 s, in 44 calls to estimate and in placing each chunk. That is a twentieth of its workers' time.

Paired with 0.3.0 on four workers, lone drill-downs are ready in 50 and 53 ms against 72 and 73, as geometric means for two seeds.
Planning a simulated sweep of files still takes 4 to 10% longer than it did there.

## Stragglers

`Stragglers` lost its cases for blocks, but was not folded into the task set. Most of it steals the unstarted part of a grant, and only
a scan can give part of a task back.
