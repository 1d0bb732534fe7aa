# Central ranking, and planners that push

## The problem

The naive design keeps one ranked queue of all jobs' chunks. A worker polls it, gets one chunk, and
brings the result with its next poll. One process then sees every task. Ours gives each job to one
of several planners, which pushes the top chunks to fast machines and grants the rest in bulk.

## Side by side

Both were simulated on the same pool, traffic and measured prices: `experiments/jobs/central_ranker.py`
and `python -m simulation scale`. The ranker is given its samples for nothing, never publishes, and
re-ranks a job at most each 0.1 s. Idle workers poll each 0.25 s. Ours has 6 planners, or 15 for the
burst. All have 20,000 chunks. Each figure is one run, on a host with a load average of 50 to 100.

| Setting | Measure | Central | Ours |
| --- | --- | --- | --- |
| 1,000 workers, 64 MB, 0.5 jobs a second | Busiest process, worst 10 s | 55% | 19% |
| | Messages a job (empty polls included; heartbeats not) | 27,600 | 4,800 |
| | Concentrated ready, p50 / p95 | 0.60 / 0.67 s | 0.59 / 0.90 s |
| | Broad exact, p50 / p95 | **3.7 / 6.0 s** | 5.9 / 11.1 s |
| The same, 1 job a second | Busiest process, worst 10 s | 55% | 21% |
| | Broad exact, p50 / p95 | **11.3 / 14.2 s** | 15.6 / 30.9 s |
| The same, 600 at once | Busiest process, worst 10 s | 100% | 80% |
| | Exact | 2 jobs in 120 s | all in 91 s, on a slice (see below) |
| 3,000 workers, 2 GB, 0.05 a second | Busiest process, worst 10 s | 45% | 36% |
| | Concentrated ready, p50 / p95 | 15.4 / 15.5 s | 2.8 / 6.6 s |
| | Exact in 320 s, of 15 | **12** | 9 |
| The same, 1 a second, first 62 s | Busiest process, worst 10 s | 36% | 40% |
| | Concentrated ready, p50 / p95 | 15.5 / 17.1 s | 3.8 / 5.5 s |

Re-ranking is what sinks it. After every result, as the founding idea has it, the ranker fills its
core at 0.5 jobs a second, and concentrated p95 is 26 s. Never re-ranking, it finishes 80 of the 600
in 120 s. With 2 GB chunks its CPU is no problem, but a top chunk goes to whichever machine polls,
and a cheap one takes 15 s over it.

Our burst could not be played to its end at full size: 30 s of it took ten minutes. The 91 s is for
20 workers with the same 20 chunks each, and 3 planners. There, 71 jobs shared the average scan.

## What I had wrong

I expected the central queue to lose everywhere. Below saturation it is exact sooner than ours, by
up to half. It serves the oldest job first and never misplaces a chunk, where our workers take turns
among users. I did not measure which of the two matters more. We keep planners for time to ready,
for bursts, and because adding one adds capacity.

I also expected shared scans to let 3,000 workers carry a 2 GB job a second. They carry about 0.05.
On a slice of 40 workers at 0.5 a second, 23 jobs were exact in 500 s, with 6 jobs in a scan. One
such scan outlasts a user's whole round, so few jobs are due together. Letting every job ride gave
62, and a round 30 times longer 101, of about 250. A round 20 times longer still fell behind at 0.1 a
second. Neither is a cure, so neither went in. This is open.

## What the simulation found in our own planner

| Waste | Change |
| --- | --- |
| Every patrol walked all machines and grants, and each late grant walked all machines again | Jobs share the pool's usable and idle sets. A patrol watches only grants that can be late, and weighs 64 candidates. |
| Grants far from the critical one were recalled | Only those with at least half the longest wait are. |
| A grant that queued behind other jobs reported almost chunk by chunk | The gap between reports counts the queue, and grows with the pool. |
| Every report could start a deal over all machines | A job rests between deals, for longer the more jobs there are. |
| A worker walked all its sweeps for each message and heartbeat | It keeps its backlog and due reports as it goes. |

| | Before | After |
| --- | --- | --- |
| 1,000 workers, 0.5 a second: planner's own code, for each job | 621 ms | 267 ms |
| Reports and recalls, for each job | 3,411 and 479 | 1,841 and 199 |
| Busiest planner, worst 10 s | 40% | 19% |
| 3,000 workers, 1 a second: planner's own code, for each job | 1,359 ms | 187 ms |
| Changes of owner, with no fault injected | 18 | 0 |
| Broad ready, p95 | 0.96 s | 0.06 s |

"After" also has the changes made to the early lane at the same time. Recalls are still many where
a large pool runs dry on 2 GB chunks: 1,680 a job at 0.05 jobs a second, and 1.8 s of planning.
