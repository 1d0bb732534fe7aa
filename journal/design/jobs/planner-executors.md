# Where a coordinator runs users' SQL

## The problem

A planner compiled, pruned, estimated and finished on its own event loop. A slow outer query held up
every job on it, and a cancel did not stop it. `len(range(2000000000))` in a filter exhausted its
memory, and 3,700 ORs took minutes to prune. After a minute the planner was killed, and the query
went on to the next one.

Compiling and finishing are pure functions, so they move easily. The estimator is the difficulty: it
has state, between calls that are a worker's round trip apart.

## Options

| Option | For | Against |
| --- | --- | --- |
| On the loop, as before | No copy and no round trip. Built, as `experiments/jobs/inline_calls`. | No
isolation. | | A process for each job | The state stays put. | A new executor's first query takes 25
ms, and 600 jobs are 600 processes. Not built. | | The state lives in one of a few executors | No
copy. | A slow call holds up its neighbours, and killing it loses their state. That needs affinity,
migration and a log to replay. Designed, not built. | | **A checkpoint after each call** | Any
executor takes any call, and a kill loses one call. | Pickling, and estimators must stay picklable.
|

I expected pickling to be too slow, and had designed the third. Then I measured it: 0.4 to 0.8 ms to
save and 0.2 to 0.6 to load, once tables, summaries and packs are stored as references.

That was wrong in turn for many groups. A top ten of publishers had a checkpoint of 14 MB, copied
seven times, and was ready in 240 to 260 ms against 163. Two changes took most of that back. A large
checkpoint stays in a memory file, whose descriptor the planner passes on. And the first ready
estimate, which has the largest, does not wait for one: a later round plays that round again.

## What it costs

`experiments/jobs/executor_overhead.py`: 24 chunks, 4 workers, ±10%, two runs, medians of 30. It ran on a
shared 32-core host at a load average of about 30. CPU is that of all the coordinator's processes.

| Query | Ready, executors | Inline | CPU, executors | Inline |
| --- | --- | --- | --- | --- |
| A total (2 calls) | 69, 70 ms | 62, 64 | 51, 54 | 42, 44 |
| By country (3 calls) | 115, 107 | 103, 93 | 80, 78 | 67, 65 |
| A top ten (3 calls) | 148, 145 | 132, 120 | 103, 103 | 85, 79 |
| All pruned (2 calls) | 38, 47 | 32, 40 | 39, 44 | 34, 38 |
| 100 totals at once | 1.27, 1.74 s | 1.20, 1.70 | 40, 46 each | 29, 36 |

So the aim of 5 ms was missed on that host: by a little with two calls, and by more with many
groups. In a profile of the first row, the checkpoint took 1.4 ms and the two round trips about 4.
Keeping the last estimator live in its executor would save only the load: 0.6 ms there, and 3.4 for
the top ten.

## Slow calls

Pausing slow calls would keep their memory, so their number must have a limit, and then a few
endless queries would take every executor. So past the limit the newest slow call is killed, and
starts again among the slow ones, which always leave two executors free. It loses its work once at
most.

## Urgent sweeps

The sweep of a job that is not ready now goes first on the workers. That made three special cases in
the planner needless: the jam rule, the allowance rule, and the limit of 48 sweeps for each user.

But no worker is ever idle on a busy pool, so nothing was stolen from a straggler. Workers now
report their urgent backlog, and to an urgent job a worker without one is idle. Seconds until a job
that needs all 400 chunks is ready, on 20 simulated workers (`experiments/jobs/urgent_stealing.py`):

| Beside | Before | After |
| --- | --- | --- |
| Nothing | 2.64 | 2.66 |
| 20 ready jobs | 2.88 | 2.80 |
| A worker 20 times slower | 3.41 | 3.40 |
| Both | 10.88 | 3.45 |
| Both, with two copies on workers' disks | 10.73 | 3.63 |

In the last case the ready jobs then took 33 s to be exact, up from 21. A worker that urgent work
had held up counted as lagging for the rest of the job, so the last chunk went back to the straggler
each time that it was stolen. A lag now wears off, and they take 20 s.

The allowance also kept a flood's queued reads from being duplicated as late. In its place, a worker
that is late with one of a user's tasks takes no duplicate of another.
