# Flow control by the receiver

## The problem

On 996 workers one job cut a coordinator off from its pool, and a holder of packs grew to 3 GB of unsent
replies. Nothing limited what a node was sent, or what it had promised to send. The simulator had no
bytes, and mimed scans made no state, so neither had shown it.

`benchmarks/load/collapse.py` makes it happen on one machine: real workers with TLS, each node behind a token
bucket of 1 Gbit/s. On d0a1b31, with 160 workers and four jobs a second for a minute, the coordinators
took in 34 GB, at the line's rate. The quorum was lost 5 times, 147 jobs changed owner, 39 of 233 were
ready within 29 s, and it took 85 s to recover. With 200 workers at ten times their capacity there were
797 changes of owner before the workers passed the memory allowed. Every figure here is from one run on a
shared 32-core host, often with a load average over 100.

## The options

| Design | Why, or why not |
| --- | --- |
| Stop reading from sockets, and let TCP push back | The kernel's buffers still grow with the peers, a thousand senders still meet in the switch, and a beat is stuck behind its own link's data. Not built. |
| A second connection for beats | It doubles the handshakes, and shares the same full queue in the switch. Not built. |
| A rate for bulk data, as a share of the network's | It needs the network's speed, which a VM does not know. A default would be wrong on most machines. Not built. |
| Equal credit for each link, as in Flink | A thousand links get 4 KB each, and a large message takes a thousand round trips. It is used for small messages only. |
| **The receiver grants pieces from one window,** as in Homa | The queue is at most the window, at any speed, and one sender alone can fill the line. |

So bulk data is held to a length of queue, and not to a share of the rate. It can use the whole line.

`benchmarks/load/links.py` has 256 links move 4 MB messages to or from one node, while another makes small calls:

| | MB/s in, out | Small call, p99 ms: during in, out | The node's peak MB: in, out |
| --- | --- | --- | --- |
| d0a1b31 | 117, 85 | 118, 27 | 953, 2,139 |
| A window of 256 KB | 109, 111 | 5, 2 | 188, 147 |
| **1 MB** | 116, 117 | 12, 7 | 210, 160 |
| 4 MB | 116, 119 | 22, 7 | 234, 352 |

The smallest window is best here, where loops are idle and a round trip is 0.1 ms. A window must also
cover the turn of a busy loop, and 256 KB for each 4 ms step of a planner would be 64 MB/s. Hence 1 MB.
It was not swept on real machines. In simulation (`experiments/sql/shuffle_window.py`), against no limit, it
slows an all-to-all shuffle not at all when a message takes 0.2 ms, by 17% at 2 ms, and by 81% at 5 ms.
A window of 4 MB loses 1% or less at each. Those links report no round trip, so their windows are not widened.

A small call over TLS takes 47 to 50 µs of CPU at both ends together, before and after. My first version
added about 4 µs, which a shorter path for whole frames removed.

## What went wrong

- **A ping is not progress.** Calls that may queue first had no deadline while the other end answered
  pings. A test whose worker answered pings, with its handlers hung, then waited for ever. The caller now
  asks how long its own handler has run.
- **A report could wait for the next beat** when a scheduler's messages, and not its own, had filled the link.
- **I expected flow control to end the collapse.** With it and merge trees the quorum held, but 4 of 233 jobs
  were ready in 29 s and nothing recovered. That run also lacked the benchmark's shared imports. Three more
  loops were behind it:

| Loop | How it showed | Cure |
| --- | --- | --- |
| Admission saw only the workers' light work | `python -m faults overload`: about 1,950 of 2,029 jobs were let in | [Little's law over unready jobs](admission.md) |
| Refused clients retried for their whole timeout | Arrivals went on for a minute after they had stopped | A budget of retries |
| Scans starved their worker's own process | 14 jobs' logs had 262 silent workers and 24 lost groups | Executors run at a lower priority. 16 jobs' logs then had none. The benchmark began to share cores by class in the same step, so the two effects are not separated. |

## What is left

Admission lets a burst in whole, so the first 6 s of a tenfold overload are a minute's work. Those jobs
share the pool and end together, and most take over 29 s. An overload of 40 s took 32 s to recover from,
for that reason.
