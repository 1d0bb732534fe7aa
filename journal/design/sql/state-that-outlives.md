# Large state that outlives owners, links and workers

## The problem

A job that lost its owner scanned all its large state again. A closed link dropped a live worker's runs, and a lost scheduler those
of its whole group. Each loss also sent the stage back to sweeping. With one of 40 workers lost every 0.6 s, a job had stalled at 95%.

`experiments/sql/state_under_churn.py` measures this on 40 real workers of the cheap class, with a distinct count over 96 million rows
that takes about 6 s. Every answer is checked against DuckDB's. The machine was busy, and the CPU time of calm runs varied by a fifth.

## A lost owner

A scanned run is labelled with a digest of the plan, the table's version, the lookups and the partition count. A new owner asks each
worker for its runs of that lineage, and counts those that are disjoint, as it would any outcome. So the partition count could no
longer follow the pool, which differs between owners.

| Design | More work, with the owner killed at about 80% |
| --- | --- |
| Take over the scanned runs | 75% |
| Also let the first stage's reduces run on, and take their outcomes | 16%, −8%, −10% and 10% |

The first was expected to be enough. But the reduce is over a third of this job, with one task on each worker, so at 80% none has ended
and all are lost. Keeping only finished outcomes would have saved nothing. So a worker runs such a task to its end, and the new owner
cuts its stage around the tasks that it finds. Their lineage includes the counted chunks. Lists of rows and thinned state are left
out, as their partitions depend on more than the table. Later stages and gathers are done again.

Three things went wrong on the way:

- A planner that had just restarted took over 8 of 20 chunks. Two causes were likely, and both were fixed: it asked before all its
  workers had dialled it, and a duplicate of one chunk could shut out the larger run that it duplicated. It now waits, and takes the largest first.
- A job that was lost before its first bill looked new to its next owner. A job now bills as soon as it holds a large run.
- Simulation seed 1842 found a reduce that ran on after its job had ended, and left a piece behind.

## Steady losses

Every reduce needs every run. If scanning a lost worker's part again takes longer than the gap between losses, there is no moment at
which all runs exist, however little is redone.

| Option | Verdict |
| --- | --- |
| Scan again only what a task still needs, while the other tasks go on | Kept. It is all that one loss calls for, but it does not end that stall. |
| Let a reducer keep what it has fetched, and wait for the rest | Not built. Each reducer would need its own cover of the chunks, and rescans for different losses could never share a run. |
| Always keep two copies | Not built. Every shuffle would move its bytes once more, though most meet no loss. |
| Keep two copies once the pool has lost workers twice in a time as long as the job's | Chosen. |

A reducer falls back to the copy by itself, unless it has already taken some rows of that run, which it cannot give back.

| A worker lost every 0.6 s | Time, against a calm run |
| --- | --- |
| Before | 1.80, 2.17, 1.91 |
| After, each against the calm run just before it | 1.00, 1.11, 1.19 |
| After, against calm runs a minute earlier | 1.30, 1.04, 0.99; and 1.73, 1.49 while the machine's load rose to 74 |

The two kept options were not measured apart.

## On a quiet machine

Two of [six runs on a busy machine](../synopses/shard-repair.md) had missed the aim of 1.5. The experiment ran again at aefc2059, with 32 cores to itself. With a worker lost every 0.6 s, its three jobs took 1.44, 1.30
and 1.24 times as long. Those that lost their owner at 80% did 1%, 8% and 13% more work, and a fourth was ended by its first owner. Every answer was right, and nothing was changed.
