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

`experiments/jobs/relay_cost.py` ran once on 32 real workers. A job that read every shard took 120 ms with two cells and with none. It cost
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
- A relay shares its core with its executors.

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

The logs did not show whether a message waited for the relay's core or for credit on its link.

## Why small reads waited at relays

Each message that could not leave at once was timed, on 144 real workers in five cells on one machine, under 600 jobs at once. About 5,400 parcels waited
0.73 s each to leave the planners, and 1,900 waited 0.48 s to leave the relays. Handling one took 0.07 ms. That pool shared twelve cores, so the waits show where the
queues form, and not how long they are on real machines. There were two causes.

- **Credit.** A process divides 4 MB among its links. After a build, a worker has some 200 links to peers, so a planner could send a whole cell only 20 KB
  in a round trip. That is five orders, and between two busy processes a round trip is two turns of their loops.
- **One queue.** A cell's merged result takes several round trips, and every member's small result waited behind it.

Now a relay's links to planners are *trunks*, which have the most credit, 256 KB. That is bounded by the number of planners. And a small parcel
passes large messages, unless one of those is of its own tunnel. `experiments/jobs/relay_queue.py` times each change by itself, on one link whose ends take 5 ms a
turn. These are medians in seconds, from two runs.

| | 500 orders sent at once | Small results among large ones |
| --- | --- | --- |
| Before | 0.63, 0.66 | 0.038, 0.041 |
| Small parcels pass | 0.69, 0.75 | 0.006, 0.005 |
| Trunks | 0.10, 0.12 | 0.041, 0.040 |
| Both | 0.12, 0.12 | 0.002, 0.002 |

In that burst a relay's process took 10 to 17 s of CPU, and the usual worker's 2.4. A standing plan knew nothing of that, so it was made to count on 60% of a relay's
speed. That share is a guess, and its gain was not measured. Other placements go by measured speeds already.

| Weighed or tried | Why not |
| --- | --- |
| Relay from a cheap worker, whose core is mostly idle | It is idle only because the throttle does not charge for relaying. A machine that is really so slow would be the worst relay. |
| Raise the relay's process above its executors | It has two thirds of the core already, and needs privileges to take more. |
| Make the planner's end a trunk too | What a planner takes in would grow with the pool. |
| Send small reads straight to their workers | Every worker would have a link to every planner again. |
| Put off the map while a crowd of workers joins | It should spare links after a partition, but that was not measured. It made a scan that began a second after the start up to 11% slower in simulation, and was dropped. |

The simulation of 24 jobs at once on 1,000 workers showed another waste. A standing plan was shared only once it was finished, so each job of a crowd made its
own. That was a quarter of the planner's samples. The jobs now take turns at making one.

### What one machine could not show

A worker with tiny chunks takes 55 MB when idle and 145 to 190 MB after a build, so 256 of them passed the 35 GB that the run could have, and were stopped twice. With
144, two jobs a second ended with no failure, also after seven workers, one of them a relay, and a coordinator had been lost. Those answers were not checked.

A crowd of 600 is beyond such a pool. With the coordinators on the workers' twelve cores, all jobs ended, but took 90 s. With the members on six cores, partly shared with
another pool, they fell silent for over 8 s, and 412 jobs were not done after two minutes. So no burst was timed before and after these changes.

## Cells on 496 real machines

This pool had 16 cells of 21 to 39 members, 10,000 chunks and twelve planners, with the changes above. Two jobs a second had a p95 to ready of 1.2 s. But 600 at once had a p50 of 6.2 s and a p95 of
31, and in a crowd of plain jobs, 53 jobs that cost the pool 4 s took 8 to 11. So credit and order had not been the whole cause.

**A few relays were the tail.** Of about 240 slowest calls that went to cells in the mixed crowd, 169 were to two of the sixteen. Such a call took 20 s, where a single read through the same relay was away for 2.
The relays that were examined had no idle time:

| Share of a relay's one core in a crowd | |
| --- | --- |
| Its own process, of which a third was writing to sockets | 26 to 46% |
| The machine's network tunnel, interrupts and other services | About 27% |
| Stolen by the host | About 17% |
| Its executors | 7 to 34% |

So I was wrong that a relay has two thirds of its core, and that its CPU mattered less than its credit. Three more faults followed from that load.

| Seen | Cause | Change |
| --- | --- | --- |
| One relay carried all of a cell's traffic, and its standby none | | A cell has four relays, and the planners take turns at them. A planner still uses one for each cell. A standing plan counted on 85% of each, until the change below. |
| A cell's read took ten times as long as a single one | By the code, the scheduler had 4 ms in each turn of the loop, however long the turn, and checks came before news. | News goes first. A scheduler that is behind gets as long as the rest of the turn took. Its orders to a member go in one write a turn. |
| 18 jobs lost a cell whose relay was alive | It was silent for 1.5 s | The limit grows with the lateness of its recent beats, up to 4.5 s. |
| Ten jobs then scanned their files, 64 GB in all | Both holders of one shard were silent. A job waited only as long as its scan would take on an idle pool. | It waits for that time multiplied by the jobs on its planner. A lone job waits as before. |

Smaller cells would also spread the load. But a planner would then send and hear more for each job, and merges would gain less. Four relays cost links instead: 64 to each planner here, and 376 at 3,000 workers.

Two things showed in profiles. Judging races took 18% of a planner, as each of a job's 300 duplicates had all the others weighed again. Now an outcome that ends no race is only set aside. And a
relay spent 5% of its time counting the bytes of the same runs at every check.

### Three crowds

The same 600 jobs ran at once after each step, once each, while the pool shrank from 496 workers to 487. Times are seconds to ready. No job failed, and the 28 checked answers of each run were right.
The changes within a step were not timed by themselves, and two runs of the first code on different jobs gave a p50 of 6.2 and 4.6, so small differences prove nothing.
Before the third run the shards were dealt again, with a sort that was chosen from traffic which included these jobs. So its gains, above all in cost, are not the code's alone.

| Code | p50 | p95 | All exact | Cost to ready | Reads of shards | 600 plain jobs: p50 | p95 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One relay, with trunks | 6.2 | 30.8 | 44 | 7.2 | 49,715 | 2.4 | 8.0 |
| Four relays, and the other changes above | 5.9 | 27.4 | 43 | 5.6 | 73,914 | 2.6 | 6.4 |
| Relays spared in a crowd, and fewer duplicates | 5.6 | 24.7 | 38 | 4.6 | 31,181 | 2.7 | 5.9 |

I had expected four relays to gain far more. No cell was lost again, and no job fell back to its files. The slowest read of a job that rollups answer was away for 0.2 s at the median, where it had been
1.3. But it then waited 1.6 s in its worker's queue, where it had waited 0.07. Three in four of those workers were fast ones, and nearly all of those were now relays. So the wait had moved and not gone.
Cells also reported their parts sooner, which let each job duplicate more.

The last step does two things once a planner has eight jobs. It takes a relay's tasks to get 0.45 of a core, in all placement. And it duplicates what cells owe only when that is down to a tenth of the job's shards.
The wait fell to 1.3 s, and from 0.8 to 0.2 in the plain crowd. It costs something where relaying is free: in the simulation, 48 jobs at once on 248 workers were exact in 8.7 s at p95, against 8.3.

**The aims of 3 and 20 s are missed.** What limits them:

- A job that prunes every chunk takes 1.7 s at the median in this crowd, all of it in the clients and coordinators.
- Reads of rollups still gather on fast workers, which were the slowest call in two jobs of three. Twelve planners place a crowd within two seconds, each with little news of the others. A few such reads are still away for 8 s, and
  why was not found.
- The jobs on shards are the tail, and their work until ready is about 13 s of the whole pool. Each still makes 176 reads, against 36 on a calm pool.

A bare scan read 3,000 to 4,600 chunks a second. A probe of every chunk ran beside it for 1.5 s. I guessed that placing the probe held up the planner, but that takes 0.11 s for 10,000 chunks. The probe is such a
table's first estimate, so it was left, and a scan without it was not timed.
