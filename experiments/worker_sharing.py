"""What one worker spends on a crowd's sweeps, all queued at once, by how many share a step.

python experiments/worker_sharing.py FOLDER_OF_16_CHUNKS JOBS MOST_JOBS_IN_A_STEP
"""

import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from foresum.worker.steps import Steps

from foresum.bench.traffic import Traffic
from foresum.engine import Engine
from foresum.model.job import Request
from foresum.model.machine import UNTHROTTLED
from foresum.model.tasks import Assign, Brief, Scan
from foresum.scan.source import ChunkSource
from foresum.sql import compile_query, prune
from foresum.tables import survey_here
from foresum.worker import core as worker_core
from foresum.worker.core import Core
from foresum.worker.held import HeldRuns
from foresum.worker.work import Result, Send, Slice

folder, jobs, most = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
fair_sharers = worker_core.fair_sharers
worker_core.fair_sharers = lambda *details: fair_sharers(*details)[: most - 1]
engine, core, todo = Engine(), Core(UNTHROTTLED), []
table = survey_here(engine, "events", folder)
for number, arrival in enumerate(Traffic(jobs, rate=None, wide_share=0).arrivals()):
    plan = compile_query(engine, Request(arrival.sql), "events", table.layout, {}, 0.0)
    pruned = prune(engine, plan, table.layout, table.summaries)
    chunks = [chunk for chunk, is_out in zip(table.chunks, pruned, strict=True) if not is_out]
    brief = Brief(arrival.user, number, plan, table.layout, {}, 64)
    todo += core.receive(0, Assign(str(number), 0, "sweep", Scan(chunks, 1e9, 100_000), brief), 0.0)

now, size, passes, ended = 0.0, 0, 0, {}
with tempfile.TemporaryDirectory() as scratch:
    host = SimpleNamespace(name="w", source=ChunkSource(Path()))
    steps = Steps(host, HeldRuns(Path(scratch, "held"), 1 << 28))
    for instruction in todo:
        if isinstance(instruction, Send):
            ended[instruction.outcome.job] = now
        if isinstance(instruction, Slice):
            began = time.thread_time()
            products, read = steps.perform(engine, instruction)
            cpu = time.thread_time() - began
            now, size, passes = now + cpu, size + read, passes + len(instruction.chunks)
            todo += core.finished("sweep", Result(cpu, read, products), now)

count = len(table.chunks)
print(
    f"{jobs} jobs, at most {most} a step: {now / count:.2f} CPU s, "
    f"{size / count / 1e6:.0f} MB and {passes / count:.1f} passes a chunk; "
    f"mean job done at {sum(ended.values()) / len(ended):.1f} s of {now:.1f}"
)
