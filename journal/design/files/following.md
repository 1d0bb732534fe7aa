# Tables follow their source

## The problem

Reuse, pruning and rollups read no file, so they noticed no change. A rewritten file gave the old
numbers, called exact. A new file was never counted. The background listing ran only if a table was
queried twice within its period, and gave up on any listing of over 2 s. Deleting the oldest day
failed every query until someone refreshed.

The aim: an answer is of the files as they were at most 30 s before, or says that it is stale, for
5 ms at most. That must hold with 20,000 files, with S3, and with 1,000 workers' own disks.

## Where to check

| Option | A job pays | Why not |
| --- | --- | --- |
| List at each submit | About 0.1 s for 20,000 local files, seconds in S3, and a call to every worker | Too slow. Kept for the small tables that are joined to. |
| Stat the files that the job skips | A call for each, and nothing is learnt of new files | Rollups on shared storage still do. |
| One coordinator checks, and writes the time to the ledger | Nothing | The others would have to trust its clock. A commit for each table every few seconds. |
| **Each coordinator checks in the background, by its own monotonic clock** | A dictionary look-up | Three times the calls, but not the listings: all ask the same worker, which shares them. |

These were weighed, and only the last was built. A worker names its listing by a digest and answers
with what has changed since a digest, so a check of an unchanged holder is a few dozen bytes each way.
With 1,000 workers a coordinator makes 100 such calls a second for each table in use.

## Why inotify as well

Polling alone leaves a window of seconds after a deletion. A job that is submitted in it estimates
from samples, publishes, and then has to start again, with bounds that were for other files.
With a notice from the worker, the loss is known before the first snapshot is committed. It also lets
reuse prove that no file has changed in one round trip, where it would take 20,000 calls to `stat`.

inotify misses writes through links and over NFS. So it is only trusted to be quick: the time that
is claimed is that of the last whole listing, which is at most 8 s old when a coordinator asks.

## Smaller choices

| Case | Chosen | Rejected |
| --- | --- | --- |
| A job meets a lost file before its first snapshot | Rewrite its record and let it be adopted | A second job behind the first's id: every route would need to know. |
| After its first snapshot | It [starts again](moving.md) on the new version | Failing by the file's name, as it did at first. |
| A loss is seen | Look again at every holder before taking it | One look may pass between the halves of a move. |
| The refresh takes long | Submits wait a second, then say that they are stale | Waiting it out: a slow store would hold up every job. |
| A worker is absent | Stale after 30 s, even if its files have other copies | Trusting the copies: only it can know of a new file on its disk. |
| A Parquet file is half written | Left out with no warning while it is young, but the claimed time stops at its arrival | A warning at once: a table that is always being written to would always be stale. |

## What went wrong

- A half-written file was excused for as long as it was young, so one that is appended to for ever
  was excused for ever. Hence the stop on the claimed time.
- The first bug planted in the fault harness delayed new files by under 8 s, and was not caught. It
  broke no promise, as the claimed time lags by that much. The plant now also claims the present.
- On 100 machines, a replaced worker's copies went on failing reads for four minutes. Nothing was
  committed until all were hashed, and each coordinator asked for its own hashes. They are now set
  aside at once, hashed once, and collected by later surveys.
- A small table that grew was read and stored whole for each version, in case it was joined to: 33 MB
  and 0.65 s for one of 15 MB. That is now left to the first join.
- A client's refresh and the follower's ran side by side, and one was always spoilt. They take turns.

## Four faults that load brought out

| Seen | Cause | Fix |
| --- | --- | --- |
| Seed 0 of the harness, once in six runs: an exact answer matched no edition of the files. | The record was lost, but its query is asked only of the pinned table. A job there that failed on a deleted file moved to the version of a later refresh. That answer was right for a version that the job may not have. | Jobs of a pinned table never move. |
| Seed 901: a rollup answered for a pinned file that had been rewritten 4 s before. | Its link was turned to a file that had been written in the same tick of the clock, and only change times were compared. | Sizes are compared too, as listings do. |
| By reading: `checked` passed the arrival of a whole file that was left out. | A young file that cannot be taken was held to have no rows until it was first seen. | It has none only until its change time. |
| Two jobs gave different sentences for one failed refresh. | The reasons were sorted, and a later one came first. | The refresh's own reason comes first. |

The first guess for seed 0 was that a pending file had been left out with no warning. It had not been.

Inodes would tell apart two files of one size and one tick. They were left out, as they differ between
the workers that mount some network file systems, and stored tables have none.
