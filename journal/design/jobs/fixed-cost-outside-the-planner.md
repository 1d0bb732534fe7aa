# What a job costs outside its planner

**Problem.** In a burst, the gateway, the front process and etcd took 31 to 46 ms of CPU a job, and 10 were wanted. A call on a
worker took 18 ms, and 2 were wanted. Unless it says otherwise, each figure is from one run on a machine with a load of 20 to 60.

## etcd

CPU of all three members, in ms, with what they use when idle taken off. Each row has 60 calls of each kind, over TLS unless it says not.

| Settings | A commit | Catching up |
| --- | --- | --- |
| As they were | 7.6 | 4.5 |
| No TLS | 5.8 | 3.2 |
| `GOGC=400` | 6.8 | 4.2 |
| Two threads | 6.1 | 4.0 |
| One thread | 5.3 | 2.8 |
| Two threads, `GOGC=400`, and the database synced each second | 5.4 | 3.7 |
| The same with one thread | 4.6 | 2.9 |

Two threads and the rarer sync were chosen. With one thread, a page fault in the database would stop the heartbeats, and `GOGC`
multiplies a heap that holds 5,000 entries. The patrol of records also cancelled its slower vote, which closed a connection and cost a
handshake. It now waits 0.1 s, and a crowd made 2 handshakes in 9 s where one had made 18 in 4 s.

A lone job must make two commits, and makes about three. So its floor is 11 ms in etcd and 3 in the fronts, and 10 ms can be had
only in a crowd. A lone job that rollups answer still costs the three 29 ms, as it did. To drop the catching up at submit would
save about 5 ms alone and nothing in a crowd, and would have the record's commit check tokens and limits. It was not tried.

## The gateway and the front process

Over half of a gateway's CPU in a crowd of new clients is the TLS handshake: 4.3 ms of 7.7, and 4.9 ms more in the client. These
machines' OpenSSL is configured to prefer P-384, and by `openssl speed` an exchange on X25519 takes 0.05 ms. That choice belongs to whoever
runs the machine, so Foresum leaves it alone. A client that keeps its connection does not pay it.

| CPU a job, in ms, with the idle cluster's | Gateways | Fronts | etcd |
| --- | --- | --- | --- |
| 600 plain jobs over TLS, on a quiet machine: 0.3.0, three runs | 7.9 to 8.3 | 7.5 to 8.9 | 7.3 to 8.9 |
| The same with etcd's settings, and a turn's replies in one write | 7.2 to 8.6 | 7.1 to 9.3 | 6.0 to 8.8 |
| 400 jobs of all kinds with no TLS, two runs | 2.5, 2.6 | 6.7, 7.2 | 5.1, 4.9 |

So those changes are within the noise of a crowd. The front's profile is flat, and it spends under 5% collecting garbage.

## Large answers

The plan was to store pages in another process. But a sweep spares a blob that is being written by a lock within the front process,
and purges rest on that. Fewer bytes gave most of the gain with no new protocol. An answer of 7.8 million rows, twice each:

| Pages | MB stored | Fronts' CPU, s | Seconds to exact | p95 of a small call meanwhile, ms |
| --- | --- | --- | --- | --- |
| Plain | 283 | 5.0, 4.5 | 2.7, 3.0 | 50, 48 |
| LZ4 | 99 | 2.2, 1.9 | 2.2, 1.9 | 40, 40 |
| zstd, level -1 | 103 | 2.3, 2.0 | 2.2, 2.6 | 35, 30 |
| zstd, level 1 (chosen) | 73 | 1.7, 1.5 | 1.8, 1.7 | 17, 16 |

## A call on a worker

Most of the 18 ms was inside the task, and went with the layout's blocks: for one publisher on 160 small chunks, a called worker
spent 33 ms on 0.3.0, a third of whose chunks were scanned, and spends 6.7 now. With a task that does nothing, a call takes 1.9 ms in
the worker's process and 0.7 in its executor. That profile is flat too: the two writes are 16%, and pickling is 6%. Sparing a
short call the checks of memory, and sending the executor its paths once, took 0.5 ms from a lone call.

In a crowd, reads of shards share a slice, and so a call and the bytes that the throttle bills. 3,265 reads took 311 slices. In the
worker's core on made-up time, 60 reads of the same 5 MB take a cheap worker under a quarter of the 12 s that they would alone. No read
is reported until its slice ends, so only half of those waiting join, and the executor leaves the rest after 0.25 s.
The first version restarted a whole slice when one member was recalled. On a starved machine 56 slices of 367 were aborted, and afterwards 4 of 315
in one run and 44 of 871 in a more starved one. The limit has since gone by the clock, and not by CPU.
