# Rollups, the kernel and the queue together, under load

Every slice on every worker was logged with its jobs, CPU, bytes and prediction. Except in the
burst's table, the machine had other work for one to four times its cores, so trust counts over times.

## A burst of 600 jobs

In the kernel, a job costs 5 ms a chunk among 60, 20 ms among 4, and about 40 alone. Yet on an overloaded
host 32 workers made 38 passes a chunk, with 1.2 jobs in each. These changed:

| Fault | Change |
| --- | --- |
| A pool was busy by its sweep backlog, which leaves out each user's small urgent sweep. So chunks were placed apart. | Workers report how many users wait. Three make the pool busy. |
| Ranked chunks go to whichever machine is free. | With eight users waiting, jobs are swept. |
| A new scan paused a shared one, whose jobs could then not join it. | A slice for three users is finished first. |
| In a crowd every task is late, and was duplicated. | Each user waiting on the helper puts that off by 0.2 s. |
| Reads were predicted at a third of their cost. A fit gave 23 ms a task and 27 ns a row for samples, and 70 ns a row for rollups. | 13 ms a task, and 50 ns a rollup row, as the host was slow. A busy pool gets fewer, larger reads. |

On 8 workers and 128 chunks, duplicated scans fell from 97 to 10 and ranked slices from 290 to 8. Sample
reads fell from 1,522 to 989 with the first four changes, and to 731 with the last. The rollups were chosen
again after the first of those runs, and its time was the best, so the gains were not measured apart. All together, with
the two changes further down, on a quiet 32-core machine (median and range of three):

| | Last exact, s | Ready p95, s | Workers' CPU, s | Coordinators' CPU, s |
| --- | --- | --- | --- | --- |
| Before | 41.6 (40.5 to 46.2) | 29.6 (27.9 to 30.5) | 979 (920 to 1,030) | 155 (138 to 162) |
| After | 36.8 (34.0 to 40.7) | 21.5 (19.9 to 23.5) | 835 (752 to 915) | 123 (112 to 137) |

The aim of about 20 s allows 640 CPU s, and is missed. I expected far more from sharing. But jobs leave
the planners over some 15 s, and workers scan for the first ones meanwhile: about five share a slice on 8
workers. Jobs with large state share nothing, and they end last. Untried: holding a crowd's sweeps back
while planners have a queue, sharing scans of large state, and skipping the ranking sample in a crowd.

## A flood

Other users' long scans gave up to a third of their time to the flood's reads, and more to its middling
scans, since small work is ranked by small work alone. Now a user who waits for over eight urgent things
has their burden multiplied in proportion. On 8 throttled workers the slowest distinct count went from
31 to 50 s beside a flood before, and from 26 to 31 s after. Three kinds missed the aim before, and one after:
a plain job, 2 s into the flood. The earlier run had twice the load on its host, and three kinds missed beside the heavy
query too, so not all of that is this change's. Multiplying exact work as well broke equal shares, and was dropped.

## Table work

It all had one account, each listing was predicted at 100 ms where it takes 3, and submits queued
listings faster than they were made. Adding a small file to two slow, busy workers took 67 to 169 s.
With an account for each source, a true prediction and shared listings, the slowest of 43 took 1.9 s.

## Steady traffic on 26 throttled workers

p95 to ready was 1.75 s on 60 jobs of one seed before these changes, and 5.5 s on 150 of another after, against an
aim of 3. The 13 jobs over 3 s were 3 wide ones, 5 distinct counts and 5 that no rollup served. Each scans most of its chunks,
and the pool reads under 2 GB a second. Most also overlapped another of them: alone, 14 of the slowest jobs
that are not wide took 1.0 to 4.2 s. No failed slice or rebuild was in their way.

- **Sweeping beside the reads, once sampling has taken as long as the sweep would,** never came into play for
  those 14 jobs alone, and was dropped.
- **A first pace from the bytes of the job's columns** should save some needless duplicates of ranked chunks. Where
  columns' sizes are unknown it overestimates twelvefold, and a simulated job beside a flood went from 1.4 to 7.3 s. Dropped.
