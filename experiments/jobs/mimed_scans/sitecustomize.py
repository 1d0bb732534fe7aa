"""Workers that only mime their sweeps, so that a thousand fit on one machine.

On nodes that have this folder on their PYTHONPATH, every chunk counts as 64 MB. A scan is billed
what it would cost at that size, and the throttle holds its result back for as long. But in the
sweep nothing is read, and the run is empty. Answers are therefore wrong: this is for measuring
planners, coordinators and messages. Early scans are real. So are the samples, whose packs are
made small so as to be many, and whose rows each count for ten.
"""

import asyncio
import os

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

from dataclasses import replace
from functools import cache

from msgspec.structs import force_setattr

from foresum import fold
from foresum.engine import Engine
from foresum.model import costs, table
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Read
from foresum.model.snapshot import Run
from foresum.synopses.samples import executor, holders
from foresum.worker.core import Core
from foresum.worker.running import Runner
from foresum.worker.work import Result

CHUNK_BYTES, CPU, SHARE_READ = 64_000_000, 0.025, 0.15
FUSED_CPU, FUSED_CPU_EACH = 0.09, 0.0011
table.OPENING_BYTES = CHUNK_BYTES
SCALE = 10
for size in ("shallowest_rows", "pack_rows"):
    force_setattr(executor.DEFAULT_SIZES, size, getattr(executor.DEFAULT_SIZES, size) // SCALE)
holders.LAYER_ROWS_EACH //= SCALE
costs.SAMPLE_ROW_CPU *= SCALE
start, finished, empty, engine = Runner.start, Core.finished, {}, cache(Engine)


def state(plan):
    if (shape := (plan.keys, plan.aggregates)) not in empty:
        empty[shape] = fold.empty(engine(), plan).state
    return empty[shape]


def mime(self, step):
    if not step.chunks or step.works[0].is_early:
        return start(self, step)
    ids = ChunkSet(chunk.id for chunk in step.chunks)
    runs = [Run(ids | w.run.chunks if w.run else ids, state(w.job.spec.plan)) for w in step.works]
    return asyncio.get_running_loop().call_soon(self._finished, step, Result(0.0, 0, runs))


def bill(self, step, result, now):
    jobs, count = len(step.works), len(step.chunks)
    if count:
        cpu = count * min(CPU * jobs, FUSED_CPU + FUSED_CPU_EACH * jobs)
        size = int(count * CHUNK_BYTES * min(SHARE_READ * jobs, 0.6))
        return finished(self, step, replace(result, cpu=cpu, size=size), now)
    reads = [work.task for work in step.works if isinstance(work.task, Read)]
    cpu = sum(pack.rows for read in reads for pack in read.packs) * costs.SAMPLE_ROW_CPU
    return finished(self, step, replace(result, cpu=result.cpu + cpu), now)


Runner.start, Core.finished = mime, bill
