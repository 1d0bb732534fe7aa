# More jobs in each shared scan

## The problem

A saturated pool stays saturated, with only a few jobs in each shared scan. Users are in different
rounds, so few may ride, and each new job starts at its own first chunk, which older jobs have passed.
With 2 GB chunks every step is longer than a round, and scans are hardly shared at all.

## Options

- **Riders.** Each user may also bring a job for every user in the scan beyond the second.
- **Convoy.** That, and the leader starts with the chunk that most others still want, so all go round
  a worker's chunks together.

The convoy is in `experiments/jobs/sweep_convoy.py`, and a rule like the first has since been
[adopted](queueing-rule.md). On 20 simulated workers, seconds until broad jobs are exact,
p50 / p95:

| Load | As it is | Riders | Convoy |
| --- | --- | --- | --- |
| 2 GB chunks, 0.1 jobs a second | 407 / 1,125 | 217 / 508 | 173 / 324 |
| 64 MB, 2 a second | 84 / 162 | 24 / 136 | 16 / 53 |
| 64 MB, 1 a second | 33 / 145 | 16 / 104 | 13 / 38 |

I committed the convoy on those figures. Then it ran on real processes: `benchmarks/load/busy.py` with 26
throttled workers and 512 chunks, alternately, on one quiet machine. Broad jobs, p95 seconds:

| Load | | As it is | Riders | Convoy |
| --- | --- | --- | --- | --- |
| 3 a second, saturated | Ready | 0.94, 0.91 | | 1.57, 1.40 |
| | Exact | 53, 58 | | 42, 41 |
| 1.5 a second | Ready | 0.72 | 0.59 | 0.64 |
| | Exact | 15 | 12 | 13 |
| And a flood of 100 | Ready | 0.75 | 0.67 | 0.87 |
| | Exact | 26 | 32 | 27 |

## Why it was taken out

Time to ready is the number that matters, and on the saturated pool the convoy made it half as long
again. I did not find out why; longer steps are the likely cause. Riders alone had one run of each,
which gained a little without a flood and lost a little with one.

The simulation oversold it because its shared scan costs 90 ms and 1.1 ms a job. A real one, over one
reference chunk, is far from level in the middle:

| Jobs | 1 | 4 | 8 | 16 | 32 | 100 |
| --- | --- | --- | --- | --- | --- | --- |
| CPU ms | 20 | 82 | 121 | 180 | 236 | 352 |

So at the eight jobs or so that a convoy gathers, sharing saves a quarter. For 2 GB chunks, where exact
answers take hours, it is worth trying again on real files.
