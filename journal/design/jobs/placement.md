# Placement against a planner that ignores classes

## The problem

The four classes differ 6.7 times in speed and 3 times in the price of the same work. The aims,
against placement that ignores them: concentrated queries ready twice as soon, a job with a loose
deadline 30% cheaper, and a lone job exact within 1.25 times the ideal.

## The baselines

`experiments/jobs/class_blind` tells planners and the sample builder that all workers are alike, and stops
planners learning their speeds. There are two strengths, since the choice decides the result:

- **Static** deals equal shares and leaves them there.
- **Blind** still moves unstarted work to idle machines and duplicates late tasks, so it finds the fast
  machines after the fact.

## Results

`python -m experiments.jobs.placement DATA FOLDER ours blind ...`, with 16 throttled workers on the
reference table. Each time is a median of five. The floor is the same scan's CPU time and bytes in one
process, shared out over the whole pool with no sampling, messages or tail.

Blind and ours were alternated three times, at load averages of 19 to 37. Static ran once, at 59.

| | Ours | Blind | Static |
| --- | --- | --- | --- |
| Concentrated queries ready, geometric mean | 0.278, 0.152, 0.156 s | 0.291, 0.282, 0.286 s | 0.326 s |
| Total spend, exact | 1.07, 1.03, 1.09 s | 1.32, 1.24, 1.26 s | 2.81 s |
| over its floor | 1.16, 1.17, 1.24 | 1.29, 1.36, 1.43 | 3.1 |
| Spend by country, exact | 2.04, 1.77, 2.00 s | 2.21, 2.13, 2.21 s | 4.89 s |
| over its floor | 1.38, 1.26, 1.44 | 1.55, 1.58, 1.55 | 3.6 |
| Total spend, cost with a loose deadline | 0.0047, 0.0048, 0.0051 | 0.0101, 0.0089, 0.0095 | 0.0076 |
| Spend by country, the same | 0.0103, 0.0100, 0.0102 | 0.0168, 0.0169, 0.0175 | 0.0130 |

- **Ready twice as soon is missed:** 1.8 and 1.9 times, and in the first run no gain at all. Tests were
  running beside that one, but I do not know that they were the cause.
- **A loose deadline costs 39 to 53% less** than blind, and takes 6 to 8 times as long. Static happens
  to give cheap machines more work, and against it the saving is 37% and 22%.
- **A lone job is within 1.25 of its floor** for total spend, and **not** for spend by country.

## What I got wrong

I expected the gain in time to ready to come from putting the top chunks on fast machines. With the
samples left where our placement had put them, blind was hardly slower: 0.22 to 0.24 s against 0.20 to
0.23. A trace shows why. Of 0.36 s for the tv query, 0.17 s is sample reads; for one advertiser it is
0.13 of 0.21 s; and the other two queries scan nothing. So the gain is mostly in where the samples are
kept, and the rest is round trips and a commit that no placement changes. Keeping samples on the slow
class too gave 0.18, 0.21 and 0.19 s at a load average of 72, where the present rule had given 0.17 to
0.23, so it was not adopted.

A lone job loses the time until it is ready, when only the holders of samples work, and a tail of
about 0.1 s. On a crowded host the fast class also runs below its speed: in one trace a fast worker
took 1.08 s for 0.71 s of CPU.

## Deadlines and cost

The first version chose its classes from a guess of 26 ms a chunk, and saw cost only when results
arrived. End-to-end tests and `experiments/jobs/limits.py` then found that:

- a job spent three times its `max_cost` on its first grant. It now gives one chunk to each of the
  cheapest machines until it knows its pace;
- a stopped job's last snapshot had 1 of the 3 chunks that it had paid for;
- on a table with no samples, probes used all the money and the job stopped with no snapshot.

One run of that script, for a job that takes 1.7 s and costs 0.0157 with no limit:

| Limit | Ends | At | Cost | Warned at |
| --- | --- | --- | --- | --- |
| 0.7 s | stopped, 151 of 512 chunks | 0.74 s | 0.0061 | 0.35 s |
| 3 s | exact | 2.2 s | 0.0145 | |
| 5 s | exact | 3.2 s | 0.0124 | |
| 10 s | exact | 5.7 s | 0.0108 | |
| 30 s | exact | 13.4 s | 0.0090 | |
| 10 s, behind ten other jobs | exact | 9.7 s | 0.0179 | |
| cost 0.0008 | stopped, 50 chunks | 1.5 s | 0.0008 | 0.32 s |
| cost 0.0047 | stopped, 194 chunks | 5.4 s | 0.0047 | 1.13 s |
| cost 0.011 | exact | 10.7 s | 0.0103 | |

At first a ready job also stopped as soon as its deadline looked out of reach. The simulation's
checker allows no stop before the deadline, and it showed a job giving up with 0.2 s of work left.
So a forecast only warns of a deadline.
