"""A planner's reply to `EXPLAIN`."""

import time

from foresum.model.codec import ChunkSet
from foresum.model.forecast import Forecast
from foresum.planner import Planner
from foresum.planner.composite.graphs import pairs_of
from foresum.planner.composite.routes import Graph, Leaf, Query, Route
from foresum.planner.process.graph_jobs import Process
from foresum.planner.process.pricing import (
    UNSIZED,
    Work,
    priced,
    pruned_in,
    work_of_graph,
    work_of_plan,
)


async def forecast(
    process: Process, planner: Planner, query: Query, route: Route[None]
) -> Forecast:
    job, work = query.job, list[Work]()
    is_frank = not job.visible and " (view)" not in job.request.sql
    if isinstance(route, Graph):
        work, plans = [*work_of_graph(route.prepared, query.tables)], []
    else:
        plans = [route.plan] if isinstance(route, Leaf) else route.stage_plan.plans
    for plan in plans:
        pinned = next(each for each in query.tables if each.table.name == plan.table)
        work += await process.compile(
            "", job.user, work_of_plan, (plan, pinned, is_frank), pinned.reused
        )
    if not isinstance(route, Leaf) or route.plan.joins:
        args = job, query.tables, query.lookups
        if pairs := await process.compile("", job.user, pairs_of, args, query.reused):
            work.append(Work(f"a join may give {pairs:.0e} pairs, so it cannot be sized", UNSIZED))
    return priced(work, planner.pool.usable(now := time.monotonic()).values(), now)


async def pruned_of(process: Process, query: Query, route: Route[None], table: str) -> ChunkSet:
    """None are, unless one plan over that table holds all of the query."""
    plan = route.plan if isinstance(route, Leaf) else route.alone
    if plan is None or plan.table != table:
        return ChunkSet()
    pinned = next(each for each in query.tables if each.table.name == table)
    return await process.compile("", query.job.user, pruned_in, (plan, pinned), pinned.reused)
