# Cells: relays and tunnels in place of each planner's groups

## The problem

Every worker dialled every planner and beat to it. At 3,000 simulated workers that took 23% of a planner's core,
and 12 planners would have had 36,000 links. Each planner also cut the pool into groups of its own, whose schedulers
dialled their members again. A read of shards calls every worker, and groups could not carry one.

## Options

Only the chosen ones were built. The others were weighed on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who has the map | A versioned map in the ledger. It needs a quorum to replace a relay, and an owner. | Each coordinator computes it from its live workers: a jump hash of the name, and the two fastest members. A worker relays for whoever asks, so two maps that differ cost only links. It takes 4 ms for 3,000 workers. |
| Links | Keep every link, and only quieten it. That is the least code, but a planner that starts still has 3,000 handshakes. Or dial on demand, but a wide join would then dial them all. | Tunnels through the relay, so a planner has 188 links. |
| A lost relay | Treat its members as having left and joined again. A relay's loss would then cost 32 workers' tasks and held runs, and so would each change of the map. | Both ends number and keep their messages, and send them again by the new route. A move is then so cheap that a member moves after one slow ping. |
| Shards' copies | Both in one cell, so that a relay could hedge by itself. But shards would then move with the map, and a cell would be a failure domain. | Anywhere. The planner hedges what a cell reports to be late. |
| Placement and repair | By cell | Central. Placing 8,192 shards on 3,000 workers takes 0.15 s, and choosing repairs among 164,000 segments 0.7 s, in a thread and only after a change. |

Hashed cells are uneven: 16 to 45 members at 3,000 workers. Even cells would need a map with a history.

## Measured

These are single runs of `python -m simulation scale --coordinators 1 --planners 1` at 3,000 workers and 20,000 chunks, on a host
with a load of about 50 on 32 cores.

| Load | Heartbeats, of a core | Longest step | Steps over 10 ms | Messages a job |
| --- | --- | --- | --- | --- |
| Groups: `--chunk-mb 64 --jobs 8 --rate 2 --copies 2` | 23% | 23.5 ms | 8 of 6,326 | 925 |
| Cells: the same | 1.0% | 10.4 ms | 2 of 8,148 | 1,018 |
| The same, with `--shards 8192 --only broad` | 1.3% | 9.8 ms | 0 of 5,899 | 843 |
| That, with `--chunk-mb 16` | 1.2% | 7.7 ms | 0 of 3,868 | 476 |
| `--chunk-mb 64 --jobs 1 --only wide --no-peers` | 1.3% | 11.8 ms | 1 of 13,494 | 29,340 |

So three steps still miss the aim of 10 ms. Two changes shortened steps. A table no longer indexes its chunks by holder, which
was the step of 23 ms. A wave of shards weighs only a sample of a large pool, which took the longest step from 16.5 to 8.0 ms.

`experiments/relay_cost.py` ran once on 32 real workers. A job that read every shard took 120 ms with two cells and with none. It cost
the busier relay's process 5.4 ms, and a plain worker's 1.8 ms.

The meter was corrected on the way. It had charged the executors' work, which it runs in line, to the planner's steps. It had also
counted as heartbeats the joining of the pool, and all of a job's work outside its steps. By the old meter, which gave the 23%, cells
take 6.1%.

## What went wrong

- **A storm of duplicates.** A cell's read of shards was first judged late by the other cells', as a worker's is. Under eight jobs
  that sent 3,091 tasks for each job, and the planner's longest step was 503 ms, as each outcome searched all open attempts. Now a cell
  is late only once it has reported a part, and a check helps two cells. The same load then sent 270 tasks a job.
- **Lost workers used up a read's tries.** When a cell of nine died, a pack with 32 holders was given up after four tries, all on the
  dead, and the first answer took 8 s. Workers that have left or are silent no longer count. A host with many workers had the same fault.
- **A dead cell was excused.** A planner forgives the silence of over a quarter of its pool, which one cell can be. A relay's word is now
  exempt, and relays have a budget of their own.
- **A tunnel took a stranger's messages.** A late copy of its first parcel can open a second end at the planner. The worker checked
  only that a parcel was addressed to it, and now checks the sender too. The tunnel's own test found this, and 400 schedules had not.
- **A late farewell killed new work.** A relay told its members of a job's end a few at a time, as a planner does. If the planner
  came back and began the job again, the rest of those messages then dropped the new tasks. Of 1,500 schedules, 6 broke before this
  and the next two were mended, and none after. One of the six was a fault of the simulation's network.
- **Runs that were found again** after a link had closed broke two things outside cells. One was offered twice to a merge, which
  failed its job. One was a shard with no digest, for which a wave waited for good.
- Relays first beat once a second when idle. But a relay cannot see that its tunnels are busy, so all beat twice a second.

## Left open

- Each coordinator's front process still has a link to every worker, and pings it once a second.
- Gathers, reduces and fragments go through tunnels one by one, so a planner still pays for each.
- One relay carries all planners' traffic for its cell, on a core that it shares with its executors.

## Cells on 100 real machines

Four cells were forced on a pool that would have none, and one machine was lost. The run before it had no cells and older code. At two jobs a second, p95 to ready was 1.0 s against 1.1.
For 600 jobs at once it was 27 s against 21, and for 600 plain ones 8.2 against 6.1.

| The slowest read of rollups in a job, at the median | In its worker's queue, s | Outside its worker, s |
| --- | --- | --- |
| Two jobs a second | 0.00 | 0.01 |
| 600 plain jobs | 0.05 | 0.33 |
| 600 of all kinds | 0.07 | 1.8 |
| The same, with no cells | 0.9 | 0.03 |

So small reads wait on the way through relays. The delay is spread over the workers, and a job waited only 0.02 s for its planner's steps. The relays were fast workers, whose one core
was over 90% busy or stolen throughout the burst. So were most other fast workers, which means that a relay is spared nothing for its relaying.

The logs do not show whether a message waits for the relay's core or for credit on its link. Either way, a relay passes messages on as they come, and knows nothing of jobs' ranks.
So a small read can wait behind a large job's orders and runs. No fix has been tried. The candidates are to give a relay a smaller share of reads, to relay from a slow worker
whose core is mostly idle, and to send small reads straight to their workers. A time stamp at each hop would tell which is needed.
