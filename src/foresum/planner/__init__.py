"""Jobs as state machines. Time is passed in and messages are passed out, so they run anywhere.

`planner` gives each job its turns. A `job` has a `publisher`, and spends as `budgets` allows. Its
`stage` moves through the states of `lifecycle`, and drives one package for each kind of work:

    packs      exact runs from rollups, and rounds of estimates from samples
    shards     exact runs from shards, some of which are asked for first, in waves
    scans      exact runs from files: the top-ranked chunks, and then a sweep of the rest
    reduce     the exact answer, once the `accumulator` has counted every chunk

`composite` has the queries that one stage cannot hold. In a large pool, the relay of each cell of
workers runs scans and reads over its members: see `cells`.

Every part that has workers do something is a `scheduler.TaskSet`. Executors are reached through
`compute`, and only they run a user's expressions.
"""

from foresum.planner.compute.computations import (
    Prepared,
    hold,
    plan_of,
    prepare,
    tables_named,
    warm,
)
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
