"""Jobs as state machines. Time is passed in and messages are passed out, so they run anywhere.

`planner` gives each job its turns. A `job` has a `publisher`, a `budget` and `billing`. Its `stage`
moves through the states of `lifecycle`, and drives one small part for each kind of work:

    rollups    exact runs without a scan, read through `reads`
    shards     exact runs from shards, some of which `shard_waves` asks for first
    rounds     estimation rounds, whose reads go through `reads`
    priority   scans of the top-ranked chunks    ┐ both grant chunks through `scans`,
    sweep      scans of all the rest             ┘ whose runs the `accumulator` counts
    collecting what workers hold for a round, through the trees of `merging`
    finishing  the exact answer, by `gathering` and `reduction` if the state is large
    custody    held runs, when owners, links and workers are lost
    allotment  the machines that the budget pays for; and `status`, the job's message

In a large pool, the relay of each cell of workers has a `scheduler`. That runs `scans`,
`reads` and `merging` over its members, for the tasks that are `delegated` to it.

Every part that has workers do something is a `scheduler.TaskSet`. Executors are reached through
`compute`. Only `computations` and `checkpoint` run in one, and only they run a user's expressions.
"""

from foresum.planner.computations import Prepared, hold, plan_of, prepare, tables_named, warm
from foresum.planner.inputs import Inputs, Source, resume_of
from foresum.planner.outlet import Computation, Outlet
from foresum.planner.planner import Planner

__all__ = [
    "Computation",
    "Inputs",
    "Outlet",
    "Planner",
    "Prepared",
    "Source",
    "hold",
    "plan_of",
    "prepare",
    "resume_of",
    "tables_named",
    "warm",
]
