# Plans are cached by their parts

## The problem

On 20,000 chunks, to prepare a drill-down that rollups answer took an executor 10.4 ms. Half was its compile, a tenth was a second parse,
and an eighth was finding the same cover of a window again. Its finish was one more round trip, for about 1 ms of work.

## Options

| Key | Hits on unseen drill-downs, after 600 | Verdict |
| --- | --- | --- |
| The text | 3 to 16% | Kept partials already do that. |
| The text without its constants | 20 to 62% | Whole shapes repeat too seldom. |
| The frame, and each condition | 63 to 87% in a prototype; 93% of those that rollups answer, as built | Chosen |

Compiling the parts apart was rejected: a miss would cost several compiles. So they are learnt from an ordinary one, and only if they give
that very plan back. The cache is in each executor, where pruning has to run anyway. In the planner it would hit sooner, but every plan
would cross twice.

## What makes it safe

| Risk | Rule |
| --- | --- |
| A condition means something else in another frame, as an alias does | It must name one column, and no other name but a function's or a type's. |
| Another constant binds otherwise, or fails | Only plain comparisons have open constants. Numbers are classed by digits and by the integers that hold them. Times must be valid and canonical. The plan must have each as it was written. |
| `city = 'a'` makes groups by city a series | A frame has a plan for each set of conditions that may list its columns' values. |
| Grants, types, zones | The visible columns, the zone and the table's lineage are in every key. |
| The clock, views and lookups | Such queries are not cached. A view is spelled out as a subquery. |
| Purged values | A purge gives a new lineage, and replaces the planners' executors, which also clears their older caches. |

About 10,000 random queries, made to share parts and with awkward constants, gave the plans, reads and errors of fresh compiles.

## What each step gained

Milliseconds of CPU to prepare, for 400 unseen drill-downs after 600 others, in one process on a busy machine. All gave the same plans,
pruned chunks and packs.

| Step | After it |
| --- | --- |
| Before | 10.4 |
| The cache, and one parse on a miss | 6.2 |
| Covers kept by version; a query lexed once; a plan's features listed once | 4.5 |

What is left is flat: pruning and the rollups' bid are each about a fifth. Pruning by condition was not built. It would save under 1 ms,
and a union of conditions may prune less than the whole filter does.

## The finish

A planner has no engine, and must run no SQL. It calls the executor's own function with a stand-in that knows only the Arrow fields of the
answer, which `prepare` sends along. Any other request raises, and the call goes to an executor. A real engine in each planner would be
simpler, but only a convention would then keep users' SQL out of it.

## On a cluster

`benchmarks.latency.brief` on 20,000 chunks, with three coordinators, two planners each and eight workers, all on four cores of a busy
machine. The runs were not paired, and the front process, which did not change, differed by up to twice between them. So only the
executors' gain is clear. Figures are milliseconds of CPU a job.

| Jobs | Executors, before | After | Planner, before | After | All of the coordinators, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Alone, from Python | 17.7 | 10.7 | 9.6 | 10.0 | 87 | 66 |
| Alone, over Postgres | 32.4 | 23.7 | 13.3 | 13.1 | 134 | 106 |
| 300 at once: 2 rounds before, 8 after | 19.3 to 19.9 | 6.5 to 8.9 | 9.3 to 9.4 | 6.1 to 8.4 | 57 | 25 to 36 |

**The aim of 12 ms in all is missed.** Planners and executors together still take 13 to 16. Over Postgres, executors take 13 ms more than
from Python. The translation is the likely cause, as it is not cached, but that was not profiled.
