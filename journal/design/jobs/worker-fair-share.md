# Fair share on a worker

This is the design of release 0.1.0, and its experiments ran on that. [queueing-rule.md](queueing-rule.md) has
what replaced it.

## The problem

No process sees every job, so each worker orders its own queue. It must not let one analyst's
flood delay the rest. It must also finish jobs one after another, because a job is exact only when
its last worker is done.

## The order of the sweep

`experiments/jobs/worker_orders.py`, on the real core in made-up time, with sweeps of 0.4 s and one in
fifty of 4 s. Seconds until a job is done, mean / p95, without the flooder's own:

| Order | 80% busy | 200 at once | Behind a flood of 300 |
| --- | --- | --- | --- |
| Oldest first | 2.3 / 7.5 | 53.7 / 101.2 | 83.8 / 116.8 |
| Equal shares by user | 2.3 / 5.5 | 66.7 / 83.2 | 1.2 / 2.2 |
| Rounds of 0.5 s a user, oldest first within each | 1.6 / 3.1 | 43.9 / 84.5 | 1.1 / 2.2 |

Rounds won. They also need no list of "the few jobs now running", whose places long jobs would fill.

## Fair lanes were not enough

I took it that two fair lanes make a fair worker. A real cluster showed otherwise: four throttled
workers, 64 chunks of 64 MB, 70 jobs at 1.5 a second, and a flood of 100 at the start. The flood's
reads and top chunks kept the early lane full, so everyone else's sweeps had just the 15% floor.

The others' times in seconds, from single runs on a host shared with other work. There are 50 broad
jobs and 17 concentrated ones, and on so small a table many are ready only when exact.

| | Broad ready, p50 / p95 | Concentrated ready, p50 / p95 | Broad exact, p50 / p95 | Flood ends |
| --- | --- | --- | --- | --- |
| No flood (before both changes) | 0.31 / 1.5 | 0.25 / 2.7 | 1.2 / 3.5 | |
| Each lane fair | 0.49 / 8.8 | 0.50 / 32.4 | 6.6 / 32.1 | 58 |
| And an allowance of early work for each user | 0.48 / 3.4 | 0.41 / 9.8 | 4.0 / 14.7 | 73 |
| And a head start for users who were idle | 0.56 / 2.4 | 0.33 / 7.7 | 2.7 / 10.0 | 72 |

The last row also lowered the allowance from 15% to 10%, and the flood's free riders on another
user's step from as many again to half as many.

A user past the allowance is kept from starting, not slowed: a slowed step would hold its slot
against other users' reads. Without the head start a flooder is simply one of the two or three
users who have work, and its equal share overloads a pool that was already busy.

The aim was a p95 at most a quarter higher under a flood. **This misses it**: 1.6 times for broad
queries and 2.9 for concentrated ones. One likely cause, not measured: a job still waits for the flood's
running step, which is long when it is shared by a hundred jobs on a slow machine. The allowance
has since changed: [overload.md](overload.md) has the causes that were then found.
