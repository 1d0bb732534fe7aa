# Lanes: not yet built

**Problem.** Each coordinator has one front process, and every job passes through it. On 496 workers a crowd's jobs spent 1.0 to 1.8 s before their first task, with a front at a whole core and the planners at a fifth.
A *lane* would be a planner that takes connections, checks access and commits its own jobs. **None was built or measured.** The front's work was [cut instead](one-commit.md), and this entry says what is left of it.

## What a front still does

These are shares of its samples in crowds of 600 brief jobs, on four cores of a busy machine, before the last cuts.

| Work | Share | With four lanes |
| --- | --- | --- |
| Its own jobs: the door, the submit, the commit, and messages to gateways and planners | about 40% | A quarter each, less the messages to planners |
| Following everyone's commits: the watch, and a dozen listeners that decode each job | 18% | **Five times as much,** if each lane has a whole mirror |
| Calls to etcd, with the beats and the patrol | 15% | More, as each lane's batches are smaller |
| The loop, threads and upkeep | the rest | The same |

So by arithmetic, lanes with whole mirrors leave about 10 + 18 + 15 of today's 73 in each process, which also runs a planner. They gain little unless lanes do not follow jobs.

## What a lane needs from other jobs

| Who reads `JobStore` during a submit | Could instead |
| --- | --- |
| Reuse, by the question | Be asked of the front, only for a text that it has told the lanes of |
| The limits on running jobs, groups' turns and usage | Be sent to lanes by the front, as counts |
| Admission's two queues | Stay in the front, which tells lanes when to refuse |
| `Retention.named`, to excuse a sweep during a compile | Be dropped: the submit starts again |
| Any read of a job that another lane ran | Go to the front, as now |

A lane also needs `Following.for_job`, whose times are the front's. It would have to be sent each table's verdict, with an expiry.

## The order to build it in

1. Send `RunJob` from gateways straight to planners, for a text with one table of files. A lane has only the catalog's and the tokens' records.
2. The lane commits a brief job as `Ownership._creation` does, expecting those records' revisions. Anything else it hands to the front, already compiled.
3. `python -m faults answers` and the simulation's `--held` schedules apply as they are, once a blow kills and pauses lanes.

First measure a large pool again. Its second before the first task also held the clients' and gateways' handshakes, and the compiles, which lanes do not shorten.

## Where it stands without lanes

`benchmarks/latency/brief.py` ran 0.5.0 and 86d92699 in turn on an idle machine of 32 cores, with 14 workers, 20,000 chunks of 300 rows and 10,660 to 16,120 kept jobs.
Each figure is one run's median: of three crowds of 600, or of 100 lone jobs.

| | 0.5.0 | Now | Aim |
| --- | --- | --- | --- |
| The coordinators' CPU a job in a crowd, ms | 43, 46, 45 | 24, 22, 22 | 12 |
| The crowd's p95, s | 1.86, 1.54, 2.05 | 1.09, 1.02, 1.03 | 1 |
| Alone from Python, ms | 92, 50, 85 | 37, 30, 34 | Half |
| Over HTTP | 125, 42, 133 | 36, 29, 32 | Half |
| Over Postgres | 153, 71, 187 | 54, 48, 48 | Half |

The release's lone times vary threefold, perhaps by work that follows a restart. Against its best run the ratios are 0.61 to 0.69, so half is not shown. CPU includes idle work, which charges the slower one more.
