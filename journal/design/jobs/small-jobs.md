# Small jobs beside large ones

## The problem

On 98 machines at two jobs a second, p95 to ready was 10 s, and 11 to 47 s for the kinds with large state.
Twelve throttled workers, each pinned to a core, showed the same with 112 chunks at eight jobs a second. Every
task's arrival, fetch and slice was logged. The pool needed 0.3 s for some jobs that took 10 to 16.

At 4.8 jobs a second, p95 was 2.3 s before, 2.1 after the first two changes below, and 2.8 in a later run when the
host's load had tripled. That noise hides everything, so each cause below was read from a trace, and **no change was timed by itself**.

## Causes

| Seen | Cause | Change |
| --- | --- | --- |
| A reduce of 30 ms waited 6 s for its fetches | Any job past 4 MB gave way for up to 0.5 s a fetch, at both ends, in slots that all jobs shared. | Light, heavy and exact fetches have separate room. A gate opens by the clock, and not for each fetch. |
| All 15 reduces went to one cheap worker | Fast workers reported long queues, which the job would have passed. | A queue counts for no more than the job's own size for each user. |
| One chunk of a distinct count took 0.8 s, and not 0.05 | Its first slice was shared, and so grouped. | It is listed alone until its values prove few. |
| Blocks of 10 ms were stolen, and their files took 0.7 s | The file's reading was not priced, and fifty idle holders counted as one very fast one. | Both are priced. A chunk that returns to its home keeps its block. |
| The busiest analyst's small jobs waited 15 s | Their last minute counted against them. | Urgent time fades in 5 s while its user rests. |
| Last chunks and reduces waited on one worker | Only idle workers took duplicates. | So do those that have done their part. |

Counting finished work at a quarter was tried first. In simulation a job beside a flood then took 2.1 s, against
0.85 alone and 1.1 with the rule that was kept.

With all but the pricing of many holders and the gate for exact work, 100 machines gave a p95 of 3.4 s at a job
every 2 s (5.4 before) and 5.2 s at two a second (10.1). That run had other changes to what jobs read, and other seeds.

## The roofline

A pair takes 101 ns in one process, and took about 260 on the local pool: 40% in the kernel, and half of that
on first touching pages. Three billion pairs are then 8 to 20 s of 38 cores. No order of work makes such a job
ready in 3 s, so the aim is that it delays no other.

The real machines showed a lower roof. By the jobs' logs a reducer took in about 20 MB a second, and no worker ever more than 70,
as the network's tunnels use its one core. 20 million rows in 7 tasks took 2.6 s on an idle pool. The late workers
were the fast ones, probably as they have no time to spare for exact jobs' shuffles. These followed, and have not run there:

- A job that is not ready has five times the tasks, and they are placed by their bytes too.
- Links to peers are kept. A handshake takes 10 ms of CPU at both ends together, and a fetch of 300 KB 1.2.
  TLS keeps up to 1.6 MB for each that has carried much.
- A worker's window is 4 MB, which lost nothing in [simulation](flow-control.md) where 1 MB lost 81%.

## A top N

| Option | |
| --- | --- |
| Thresholds on keys, as in TPUT | Each holder would first have to group its runs, which was the dearest step. |
| Two scans, the first by bucket | No state at all, but the kernel would need to hash, and the job two passes. Not built. |
| **Thresholds on buckets, over the held runs** | It fits the two rounds that quantiles already have. |

Seconds after the last chunk, alone on the twelve workers, once each. The host was over twice as busy afterwards.

| Top N by | Rows moved before | After | Seconds before | After |
| --- | --- | --- | --- | --- |
| User, 112 chunks | 56,490,821 | 2,217 | 3.8 | 1.4 |
| User, 28 chunks | 30,794,924 | 678 | 1.3 | 0.6 |
| Publisher and campaign | 40,929,447 | 548 | 1.4 | 0.8 |
| Publisher and country, by a `max` | 7,332,838 | 111 | 0.8 | 0.9 |

## A burst on 2,000 chunks

Nothing serialises submits but CPU. A plain job took about 25 ms to compile and prune, 14 in its client, of which 6
are the handshake, and 12 each in a gateway and the front. Three things added to that.

| Seen | Change | After |
| --- | --- | --- |
| Starved calls counted as long, so planners kept 45 to 53 processes, and sent each the table | A call is long against recent compiles | 20 |
| Quick jobs were late, and so read samples, in the same queues | They wait three times the usual queue | 41 estimates for 300 jobs, from 568; deferred sample reads came in between |
| The benchmark's clients took 2 s to start their threads | They start beforehand | 0.07 s |

More executors were not tried: a coordinator's eight cores were already full.

## Not done

- After a fault, `python -m faults peak` went 2.8 to 7.0 s without a snapshot, and 3.9 s with no fault. The long
  gaps that were read were of jobs that were ready already, whose snapshots are spaced by their age.
- A full scan on 3,000 simulated workers costs its planner 0.39 s, and 45% of that is placing chunks. It is 1% of the
  scan's time, beside 16% for heartbeats, so placing by group was not built.
- Builds are still driven from the front process. Placing 20,000 errands held its event loop for 0.22 to 0.49 s
  (`experiments/synopses/sample_dealing.py`). On a thread, the longest turn is 0.05 to 0.15 s.
