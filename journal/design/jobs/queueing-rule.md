# One queueing rule

## The problem

On a busy pool, jobs that needed a scan to be ready waited up to two minutes behind the exact scans
of jobs that were ready already: a lane said how work was granted, not whether anyone was waiting for
it. Against floods the early lane had grown an allowance, a job count and a list of barred users,
which planners also had to heed ([overload.md](overload.md), [worker-fair-share.md](worker-fair-share.md)).

## Options

Executors can be paused, so the order can be strict. `python -m experiments.jobs.worker_orders` plays four
orders on the real core in made-up time: a standard machine, 60% busy, alone and beside one user's
urgent scan of 500 s, or 300 of 1.7 s. All four put urgent work first. Other users' p95 seconds:

| Order | Read: alone, heavy, flood | Urgent scan: alone, heavy, flood |
| --- | --- | --- |
| Oldest first | 0.505, 858, 858 | 1.05, 915, 915 |
| Smallest job first | 0.007, 0.107, 0.107 | 1.06, 1.32, 784 |
| Least served user, then their smallest | 0.007, 0.162, 0.135 | 1.06, 1.36, 1.31 |
| **Least burden** | 0.007, 0.007, 0.007 | 1.06, 1.31, 1.28 |

Equal shares among users were ruled out by arithmetic: one heavy user would double everyone's scans,
and the aim is a quarter. Least served user comes close, but it holds a user's heavy job against their
own dashboard, and lets a flood run level with others until it has been served. Burden counts
larger work for little, and counts what is still queued. What is left of the rise is the floor.

## What I got wrong

- **Ranking by size broke shared scans.** Only jobs of like burden could share, so 600 jobs at once
  made 4.8 passes over each chunk and took 2.14 CPU s for each, against 1.1 passes and 0.97 s before
  (`experiments/jobs/worker_sharing.py`). The room in a scan now grows with the square of the number of
  users waiting: 1.1 passes, and 1.00 s against 1.04.
- **A floor of 15% is too little under work that never gets ready.** In the play above, others' sweeps
  went from 4.7 s to 765 s at p95. They now get half once a user has kept the machine for 40 s: 402 s,
  on a machine that is overloaded throughout. It costs that user's job up to 1.7 times from then on.
- **Killing the youngest slice for each small scan doubled the work** when three slow slices held the
  executors. Slices that are known to be long may now take only two.
- **A shared scan was split after 2 s.** That is machine time, which at the floor is 13 s on the
  clock, and a bystander beside a slow pattern once missed a limit of 15 s; I did not trace that run.
  It is now 0.5 s, and a job that has proved slow shares no more.
- **Pausing for every better rank** made reads of 10 ms take turns in three executors. A short task,
  and a scan of the same user and size, now run to their end.

## On real processes

On 26 workers and 256 chunks, every kind met the aim beside the heavy query. It was missed
beside a flood for distinct counts (11.7 to 23.4 s) and for one plain job (0.43 to 0.88). An earlier run, on 10 throttled workers and
128 chunks of a host at twice its cores' load, missed it for all five kinds under the flood and for
three beside the heavy query. Its trace showed two faults, which were then fixed together: the flood's
smaller jobs passed others' larger ones, and 165 slices were killed for their executors, most just
before their end, wasting 109 s. Larger jobs now count, the half-life is 60 s in place of 30, and a
slice that is near its end is finished first.

Those misses are traced in [busy-pool.md](../../measurements/busy-pool.md). Distinct counts over 16 chunks went from under 1 s to between
1.3 and 7.6 s, which the order on one worker does not explain. I suspect placement: a worker's urgent
backlog included the flood's whole queue, which such a job would pass, so its planner could pile its
chunks on a few slow machines. It now counts one average job of each user. That did not suffice.
