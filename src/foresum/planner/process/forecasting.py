"""A planner's reply to `EXPLAIN`."""

import time

from foresum.model.forecast import Forecast
from foresum.model.messages.api import Compiled
from foresum.planner import Planner
from foresum.planner.process.graph_jobs import GraphJobs, Process
from foresum.planner.process.pricing import Work, priced, work_of_graph, work_of_plan


async def forecast(
    process: Process, graphs: GraphJobs, planner: Planner, compiled: Compiled
) -> Forecast:
    job, work = compiled.job, list[Work]()
    is_frank = not job.visible and " (view)" not in job.request.sql
    tables = await graphs.tables(job)
    if compiled.graph:
        work += work_of_graph(await graphs.prepare(job, tables, {}), tables)
    for plan in compiled.stages or filter(None, [compiled.plan]):
        pinned = next(each for each in tables if each.table.name == plan.table)
        work += await process.compile(
            "", job.user, work_of_plan, (plan, pinned, is_frank), pinned.reused
        )
    return priced(work, planner.pool.usable(now := time.monotonic()).values(), now)
