# A drain has no deadline, and a coordinator that lacks workers steps back

**The problem.** A drain had 60 s, and one 2 GB file takes a cheap machine 80. Only the first coordinator vouched, so a worker that was cut from it exited with 3.
A coordinator that was cut from a file's holders kept its jobs, whose p95 was 42 s. A new connection gave up on a restarting cluster after 8 s.

**Drains.** Jobs still keep a worker for 60 s. Its files keep it while they make progress, which is in the ledger.

- At first every file was waited for. A tester then found that one refused file, or a writer that goes on, held a worker for 15 minutes. So files that came after the drain began get 60 s.
- A stopped cluster refuses connections, and a cut one is silent. So a worker waits 15 s for the first and 120 s for the second.
- Not done: a worker's last proof is still made anew, though the copies that were read are not read again. Nothing hurries the copies.

**Cut coordinators.** Each beat counts its writer's workers.

| Option | Outcome |
| --- | --- |
| Call one with fewer workers slow, so that it loses all its jobs | Not built. One cut worker of 3,000 would cost a third of the coordinators. |
| Name the missing workers in each beat | Not built. A restarted coordinator does not know which it lacks. |
| **Move only jobs that wait for a holder, and after 15 s the repairs** | Two coordinators that lack equally many, but different ones, do not help each other. |

**One run of each,** with 12 `cheap` workers in three zones on four cores of a busy machine, 240 files and two jobs a second. No job failed, or was stale or wrong.

| Scenario | Files | p95 to ready, in seconds | Before, with watched files |
| --- | --- | --- | --- |
| `calm` | Announced | 0.32 | 0.26 to 0.38 |
| `one_worker` | Announced | 0.20 | 56 of 110 stale |
| `half_cut_pair` | Announced | 1.18 | 42 |
| `rack` | Announced | 0.53 | 51 of 110 stale |
| `five_percent` | Announced | 0.36 | 44. It passed here only as synopses answered all: seven files had no live copy. |
| `drained_churn` | Announced | 0.39 | 0.32 |
| `restart_all` | Announced | 25 | 9 failed |
| `s3_down` | S3, with `max_age=300` | 0.82 | 59 |
| `s3_slow` | The same | 0.33 | 8.5 |

The earlier figures are of a release with fewer synopses, and of up to 18 workers, so not all of each gain is from these changes.

Of five drains, those amid a cut from the first coordinator, a cut of 35 s from all, a crashing peer and a loss of all coordinators exited with 0 and no file short.
The fifth had a file arriving every 2 s. It exited with 0 and one file short.
A later last look only moved the gap: the file then came 0.06 to 0.2 s after it. No worker can stop a writer, so a file that comes during a drain is now taken
as a sign of one, and the drain waits for a lull of 10 s. A writer that never stops makes it exit with 3 after 15 minutes. A slower one can still be missed.

**That file came after the last look.** In six traced drains on a busy machine, five ended so. Each short file was renamed into place 0.06 to 0.20 s after the last look,
while the process was ending, which takes 0.5 to 0.7 s. All 12 files that came between SIGTERM and that look had their copies. No look can close that gap, so the manual says to stop
writers first, and `benchmarks.failures.drains` still exits with 1 for this case.

The gap could be far longer, though. The last proof ran beside the last hand-over of synopses, which may take 15 minutes. A worker now proves its files again if that ends later.

**When the store is down.** Past `max_age`, every job waited for a listing, however long that took. One whose first snapshot needs no file now has its stale answer
once listings have failed for 5 s. The others still wait, as they could not end anyway, and are then fresh. A slow listing is still waited for, or
every idle table's first job would be stale.
