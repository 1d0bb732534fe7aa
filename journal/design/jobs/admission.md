# When to refuse a submit

## The problem

At four jobs a second on 996 workers the quorum was lost, and the cluster did not settle when arrivals
stopped. The only refusal was at 2,000 running jobs. Yet 600 jobs at once must all be let in, and for
its first seconds such a burst looks just like an overload.

## What was tried, in order

`benchmarks/load/flood.py` and `python -m faults overload` each send ten times the measured capacity for a
minute. Every figure is one run, on a machine with a load of 30 to 250.

| Signal | Result |
| --- | --- |
| The wait for a planner, and the median worker's urgent backlog | Plain jobs: the quorum held, but planners let in 45 a second where the whole did 27, and 128 jobs changed owner. Mixed jobs: 1,950 of 2,029 were let in, and recovery took minutes. No worker's figure sees a queue on the network or in finishing. |
| The least wait for a first snapshot | Plain jobs: 667 of 8,929 let in, no change of owner, and as quick as before within 10 s of the end. It is blind to long jobs that small ones pass. |
| **That, and Little's law over the jobs that are not ready** | Mixed jobs: 1,126 of 1,483 refused, no loss of quorum or change of owner, and as quick as before after 15 s. |

Waits of whole jobs beat the figures of any one part, because the bottleneck moves.

## What we got wrong

- **A client that retried for its whole timeout** kept most of the crowd arriving for a minute after it
  had stopped. It now has two retries and 15 s.
- **Admitting only 2 s of work** refused the stragglers of a burst of 600 on a slow machine, though they
  would have waited 7 s. The 2 s now only detects the overload, and 10 s are let in.
- **Deciding again at each try of a submit.** The p95 of a refusal was 32 s, most likely from jobs that
  queued, were sent back by a sweep's fence, and were refused the second time. A submit is now admitted
  once. That figure was not measured again.

## What it costs

Nothing is refused for the first 5 or 6 s, so that a burst gets in. At ten times capacity that is a minute
of work, and a job that came at the start of the flood waited 52 s. A burst that takes longer than that to
arrive, at a cluster with over 10 s of work queued, has its tail told to retry. That
happened in `benchmarks/latency/fixed_cost.py` on a machine with a load of 260: the burst took about 30 s, and 20
of its 600 jobs were never let in, where `d0a1b31` took them all. Judging a job by when its client first
sent it would not help where the client is starved too. So while the first queue stands, each of 750 users may have
one job regardless, once in an overload. That is tested on a made-up clock, and has not met such a machine again. It
counts users and not jobs, or a small pool would take on minutes of work in every flood.

## Changes of owner

A snapshot reset a job's back-off, so a coordinator that lapsed again and again lost all its jobs each
time. The budget is now the coordinator's: lapses count against it, and wear off with time. Adoptions go
64 at a time. In the first run above, the moves stopped at one such batch for each heir. A planner that is only
waiting for a core no longer counts as silent.
