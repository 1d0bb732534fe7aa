# Fault runs after groups of shards and partial deletions

Each ran once, on four cores of a busy machine (load 20 to 110), and often beside tests on those cores. The scenarios had 18 `cheap` workers and 240 files of 25,000 rows.

| Run | Commit | Result |
| --- | --- | --- |
| `faults.replicas`, seed 42, 85 steps; seed 3, four of `restore_past_changes` | Just before 1dfc9dac | Passed |
| `faults.replicas --unwatched`, 27 steps, seeds 3001 and 3002 | 09f0b909, 6b14bfd2 | Passed |
| Changing files on workers' disks, 300 s, seeds 42, 3001 and 3002 | 1dfc9dac, just before 09f0b909, 6b14bfd2 | Passed |
| `faults.announced`, seed 1, 240 s | Just before 09f0b909 | Passed |
| `benchmarks.failures.drains`: files arriving, and no fault | Just before c3c96898 | Both exited with 0, after 79 and 2 s, with no file short |

No job of any scenario failed, hung, or was stale or wrong. These are their p95, in seconds:

| Files | Commit | Calm | Met their marks | Missed |
| --- | --- | --- | --- | --- |
| Announced, `copies=3` | c3c96898 | 0.31 | `one_worker` 0.42, `rack` 0.31, `drained_churn` 0.41, `churn` 0.48, `crowd` 4.65, `crowd_kill` 3.64 | |
| Shared | c3c96898 | 0.29 | `five_percent` 0.96, `rack` 0.37, `restart_all` 34.8 | |
| S3, `max_age=300`, no store | 6b14bfd2 | 0.37 | | **`five_percent` 7.0, `s3_down` 25.8, `s3_slow` 10.0** |

The three misses ran in that order on one cluster. `s3_down` had [0.82 earlier](drains-and-cut-coordinators.md), and now a quarter of its jobs waited for the store. The cause is not known.

Not run: the other scenarios, any second or third run, and eighteen of twenty new seeds.
