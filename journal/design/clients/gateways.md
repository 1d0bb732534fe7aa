# Gateways, and what a plain job costs the coordinators

## The problem

One process on each coordinator held every client's TLS, tokens and formats, and also beat for failover.
The aims were 600 plain jobs at once with a p95 of 1 s to submit and 3 s to ready, 40 ms of coordinators'
CPU a job, and a lone job no slower than at `d0a1b31`.

## The design

| Option | Verdict |
| --- | --- |
| Each gateway mirrors the ledger | Reads would need no hop. But each would decode every commit and hold 64 MB of manifests, and access would be decided in several processes. Not built. |
| **Gateways ask the front, and read blobs from its disk** | Chosen. A job makes three round trips on loopback, and no page passes through the front. |
| No processes: the same code in the front | Kept, for machines of under four cores and for small local clusters. |

They share one listening socket, and not `SO_REUSEPORT`, under which the kernel would go on handing
connections to a paused one.

## Measured

`python -m benchmarks.latency.fixed_cost FOLDER --tls --jobs 150 --gateways N`: three coordinators, 16 workers
and the clients on one quiet machine of 32 cores, 128 chunks. Three alternating runs of `d0a1b31` and
`3f91fbc`, which also has the round's other changes.

| | Alone: ready p50, ms | 600 at once: submit p95, s | Ready p95, s | CPU a job, ms | Of which the front |
| --- | --- | --- | --- | --- | --- |
| `d0a1b31` | 56, 47, 45 | 3.0, 2.7, 3.0 | 3.2, 2.8, 3.2 | 46, 41, 47 | 9.8, 9.0, 10.1 |
| No gateway process | 59, 51, 56 | 3.0, 3.0, 2.6 | 3.4, 3.5, 2.9 | 50, 52, 46 | 11.1, 11.4, 10.3 |
| Two | 59, 50, 51 | 2.8, 2.7, 3.4 | 3.1, 2.9, 3.7 | 62, 54, 60 | 6.3, 5.7, 6.6 |
| Two, and four executors a planner | | 2.5, 2.9, 2.5 | 2.8, 3.2, 2.7 | 58, 65, 57 | 5.2, 5.8, 5.0 |

So gateways take 40% off the process that beats, but on one machine they make a crowd no quicker, and
they cost CPU. We had expected the hop to be free. A profile then found these:

| Cut | Gain by itself |
| --- | --- |
| No TLS session tickets, which no client of ours used | A handshake costs the server 2.0 ms in place of 4.5. |
| DuckDB's private `_submit` and `_bind`, with the public calls as a fallback | A small query takes 1.0 ms in place of 2.2. The first was already in the table above. |
| Small tables as private source handles in a `WITH`, in place of views | A small query takes 1.7 ms in place of 2.7. |
| A token is decoded once | 0.3 ms a request, under the profiler |
| Executors are forked with the compiled loops loaded | 66 ms for each new executor, under the profiler |
| Commits gather for 40 ms in a rush of users | 380 commits for 600 jobs, in place of 1,330. `d0a1b31` made 730. Quicker submits had left too few calls under way for group commit to engage. |
| A job's own commit stands in for catching up | 31 extra commits for 150 lone jobs, in place of 180 |

After them, both releases were run at the same moment on a busy machine, so as to share its noise: four
workers, 96 chunks, and one run of each pair. The first pair is from before the source handles.

| | Alone: ready p50, ms | p95 | 600 at once: CPU a job, ms | etcd | Front | Gateways | Planners |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `d0a1b31` | 51 | 130 | 47 | 9.5 | 11.6 | | 26.0 |
| Without source handles | 55 | 113 | 49 | 7.9 | 6.3 | 8.3 | 26.1 |
| `d0a1b31` | 79 | 226 | 37 | 6.7 | 8.8 | | 21.8 |
| `8ef3fc9` | 83 | 242 | 43 | 8.5 | 6.5 | 6.6 | 21.4 |

A third pair met a load of 260, and ended in [refusals](../jobs/admission.md#what-it-costs).

**40 ms is missed, and a lone job's median is 3 to 5 ms worse.** The cuts paid for only part of the extra process
and for the work that compiling has gained, such as the layout's bid. Of the executors' 20 ms, half is
five or six DuckDB statements, and the rest is Python that no one function dominates.

## Tried, and not kept

| Tried | Result |
| --- | --- |
| `GOGC=400`, or 2 to 4 threads, for etcd | No change that showed above the noise. A commit costs three members 9 ms however they are run, and at rest they use a fifth of a core. |
| DuckDB without its optimizer | 0.8 ms for 1.0, but it costs 0.2 ms to switch. |
| A first snapshot in the submit's reply | It could be read after a revoke or a deletion. |

## Losing a gateway

`python -m faults failover`, once, with three coordinators on a busy machine: the longest gap between
snapshots was 0.6 to 1.2 s with one or all of a coordinator's gateways killed or paused, and 0.9 to 1.3 s
with no fault.
