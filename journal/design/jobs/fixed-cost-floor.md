# The floor of a small job, and executors that bred in a crowd

**Problem.** A job that rollups answer cost its coordinators 44 to 56 ms of CPU, and 30 were wanted. 600 plain jobs at once had a p95 of 2.6 s or more, and 2 were wanted.
Unless it says otherwise, a figure here is from five cores of a machine with a load of 25 to 60, with three coordinators and TLS.

## The path, and its floor

These are medians of 28 traced jobs that rollups answered, on 200 small chunks. The trace had the gRPC client below, so each commit takes about 1 ms more today.

| Step | Ends at, ms | Beside it |
| --- | --- | --- |
| Client, gateway, front process, planner | 4.0 | |
| Compile and prune | 13.4 | Catching up, from 3.5 to 6.2 |
| Send the read | 15.4 | |
| Read the rollup, and report | 24.8 | The record's commit, from 15.6 to 19.5, and the client's second request |
| Finish | 29.6 | |
| Commit the snapshot | 34.9 | |
| Reply | 37.6 | |

No step waits for a timer. A job makes two commits and catches up once, which alone cost 16 to 19 ms in etcd and 4 to 5 in the fronts. Its two requests cost the gateway 3.5, and the three
statements that parse and bind its text cost 3.3. **So the floor of this design is 27 to 31 ms before any planning, and the aim of 30 needs fewer commits.**

Much of the rest is probably cold caches. The same compiles took 10.4 ms in the cluster, and 6.2 when one process replayed them back to back. One parse took 1.5 ms there, and 0.46 in a loop.

## Kept: a plain finish takes no statement

The last statement was the dearest of a job's, at 2.5 ms in the cluster. Most only pick columns, divide two, sort and cut. `fold/plain.py` does that with Arrow, and leaves to DuckDB any
type or value for which the two might differ. All of 200 replayed drill-downs took that way, in 0.44 ms against 1.89, with equal tables.

Arrow's own cast of a decimal to a double was one bit off for 21.08, which could have changed the headline rows. So the digits are divided by a power of ten, as in DuckDB.
A test of drawn plans then found that this too differs at a scale of 30, so scales above 22 go to DuckDB.

## Kept: no executor is added for a call that is only late

In a starved crowd on 10,000 chunks, about half of a planner's samples were in pickling calls. It added an executor beside any call that had lasted long, and in a crowd calls last long
because they wait for a core. Each new executor cost 45 ms of the planner's loop, a copy of 52 MB, and about 0.3 s more of CPU while its caches filled. Its first call then looked long too.

A call now counts as long only once it has had 0.1 s of CPU beyond an allowance for what it was sent, or has lasted 1 s. In one crowd of 600 each way, planners started 19 executors before,
and 2 after. The median to ready went from 13.6 s to 10.5, but the machine's load differed. `job_cost.py` does not count executors that start during a run, so it had hidden this.
The price is that two paused executors hold up a planner's other calls for 1 s, where they did for 0.1.

**On a quiet machine of 32 cores, the crowd gained nothing.** With both changes and the gRPC client, six crowds had a p95 of 2.12 to 2.62 s, and six before them 2.17 to 2.53. A job of that
crowd takes 90 ms of CPU or more in all processes, so 600 take at least 1.7 s of every core. The workers have 32 to 104 ms of it, executors 19, planners 12, clients 11, and gateways and fronts 8 each.

## Taken back: gRPC in place of etcd's JSON gateway

The gateway makes a second call, over a second connection, for each commit and for each watch's event. Each cell has two runs of 150 calls, less the idle members' CPU.

| ms | A commit: etcd | Fronts | Time | Catching up: etcd | Fronts | Time |
| --- | --- | --- | --- | --- | --- | --- |
| JSON | 7.3, 5.8 | 1.8, 1.5 | 4.7, 4.4 | 4.4, 4.2 | 1.3, 1.2 | 3.8, 3.8 |
| gRPC | 5.0, 5.1 | 1.5, 1.5 | 3.4, 3.8 | 4.0, 3.4 | 1.0, 0.9 | 3.0, 3.2 |
| gRPC, on a socket with no TLS | 4.6, 3.6 | 1.3, 1.1 | 3.0, 3.2 | 4.0, 2.9 | 1.0, 0.8 | 2.8, 2.7 |

On the quiet machine, with 10,000 chunks and 16 workers, a lone job that rollups answer cost 64, 73 and 87 ms before, and 47, 57 and 49 with all three changes. etcd's part went from
21, 24 and 32 to 10, 15 and 8. For the more numerous jobs that use no rollup, it went from 23, 21 and 27 to 14, 18 and 17. The host was busier during the last of the runs before.

But it put 316 lines of our own HTTP/2 and protobuf under every commit, it lost etcd's error texts, and it ran only against etcd 3.4.16 and 3.4.23. Plumbing belongs in a library.
It is kept as `experiments/patches/etcd_by_grpc.patch`, with its tests. `grpcio` should give the same gain in etcd, and was not tried. Its threads would have to survive the front's forks.

## Also tried or weighed

| Option | Result |
| --- | --- |
| A prepared statement for the finish | 1.39 ms against 1.08. |
| No optimizer for the finish | 1.15 ms against 1.08. |
| DuckDB's private `submit` for parsing and binding | 1.00 ms against 1.01. |
| A client that stays with one coordinator | 39 to 42 ms against 43.5, and 2 to 4 ms less CPU, over 160 other jobs each. That is near the noise, and tests that rely on taking turns would silently check less. |
| A cheaper count of a run's bytes | The planner spends about 1 ms on it with 32 workers. It was left. |
| One commit for the record and the snapshot | It saves nothing alone, as the second request then needs a commit for its audit record. The submit's reply would have to carry the rows. |

## What it came to

aefc2059 and 6256d337 took turns three times on a machine of 32 cores, with `job_cost.py --small-chunks --workers 8 --runs alone alone`. Each figure is the mean of a run's two passes,
in milliseconds of the coordinators' CPU a job. Answers were not checked.

| Chunks | Jobs from | Before | After |
| --- | --- | --- | --- |
| 200 | Rollups | 54, 67, 59 | 69, 59, 42 |
| | No rollup | 62, 65, 64 | 70, 67, 50 |
| 11,088 | Rollups | 62, 55, 47 | 63, 62, 50 |
| | No rollup | 81, 72, 55 | 78, 69, 57 |

**No gain shows, and the aim of 30 is still missed.** The host's speed drifted, as the idle cluster took from 0.31 to 0.51 of a core. The finish's 1.5 ms is far below that noise.
