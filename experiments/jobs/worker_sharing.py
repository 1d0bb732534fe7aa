"""What one worker spends on a crowd's sweeps, all queued at once, by how many share a slice.

python -m experiments.jobs.worker_sharing FOLDER_OF_16_CHUNKS JOBS MOST_JOBS_IN_A_SLICE
"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from foresum.bench.traffic import Traffic
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.config import Config, Member
from foresum.model.job import Request
from foresum.model.machine import UNTHROTTLED
from foresum.model.messages.tasks import Assign, JobSpec, Scan
from foresum.sql import prune
from foresum.tables import survey_here
from foresum.worker.node import Worker
from foresum.worker.queueing import batching
from foresum.worker.running import start_executors

folder, jobs, most = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
able_sharers = batching.able_sharers
batching.able_sharers = lambda *details: able_sharers(*details)[: most - 1]
holder = tempfile.TemporaryDirectory()
scratch = Path(holder.name)
executors, engine, orders = start_executors(scratch, 2048), Engine(), []
table = survey_here(engine, "events", folder)
for number, arrival in enumerate(Traffic(jobs, rate=None, wide_share=0).arrivals()):
    plan = compile_query(engine, Request(arrival.sql), "events", table.layout, {}, 0.0)
    pruned = prune(engine, plan, table.layout, table.summaries)
    chunks = [chunk for chunk, is_out in zip(table.chunks, pruned, strict=True) if not is_out]
    spec = JobSpec(arrival.user, number, plan, table.layout, {}, 64)
    orders.append(Assign(str(number), 0, "sweep", Scan(chunks, 1e9, 100_000), spec))


async def main():
    worker = Worker(Config((Member("c"),)), "w", scratch, UNTHROTTLED, Path(), executors)
    began, own, ended, slices = time.monotonic(), time.process_time(), {}, []
    start = worker._runner.start
    worker._runner.start = lambda begun: slices.append(begun) or start(begun)
    report = lambda outcome: ended.update({outcome.job: time.monotonic() - began})  # noqa: E731
    worker._reporters[0] = SimpleNamespace(add=report)
    for order in orders:
        worker._tell(worker._core.receive, 0, order)
    while not worker._core.is_idle:
        await asyncio.sleep(0.05)
    results, count = [each.result for each in slices if each.result], len(table.chunks)
    print(
        f"{jobs} jobs, at most {most} a slice: {sum(r.cpu for r in results) / count:.2f} CPU s, "
        f"{sum(r.size for r in results) / count / 1e6:.0f} MB and "
        f"{sum(len(each.chunks) for each in slices) / count:.1f} passes a chunk; mean job done at "
        f"{sum(ended.values()) / len(ended):.1f} s of {max(ended.values()):.1f}; "
        f"{time.process_time() - own:.2f} CPU s outside executors"
    )
    executors.close()


asyncio.run(main())
