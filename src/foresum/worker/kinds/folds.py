"""Merging and finishing key partitions of the runs that workers hold."""

from collections.abc import Callable
from functools import partial
from math import ceil

from foresum import fold
from foresum.engine import Engine
from foresum.model import costs
from foresum.model.codec import table_to_bytes
from foresum.model.snapshot import Run
from foresum.model.tasks import Gather, Gathered, Held, Outcome, Reduce
from foresum.worker.kinds.base import Context, Kind, Made, Order, sent_or_held
from foresum.worker.work import Job, Partition, Product

PAGE_BYTES = 16 << 20


class GatherKind(Kind[Gather]):
    is_bulk = fetches_runs = is_optional = True

    def cost(self, task: Gather, job: Job) -> tuple[float, float]:
        return _folding_cpu(task, job), 0.0

    def perform(self, engine: Engine, context: Context, order: Order[Gather]) -> Made:
        run = fold.merge_partition(engine, order.brief.plan, order.inputs.runs)
        return sent_or_held(engine, order.brief, run, order.task.inline_rows)

    def outcome(self, product: Product) -> Callable[..., Outcome]:
        if isinstance(product, Held):
            return partial(Gathered, held=product)
        assert isinstance(product, Run)
        return partial(Gathered, run=product)


class ReduceKind(Kind[Reduce]):
    """Its outcome is sent once its `Partition` is stored."""

    is_bulk = fetches_runs = True

    def cost(self, task: Reduce, job: Job) -> tuple[float, float]:
        return _folding_cpu(task, job), 0.0

    def perform(self, engine: Engine, context: Context, order: Order[Reduce]) -> Made:
        runs = order.inputs.runs + ([order.task.inline] if order.task.inline else [])
        digest, rows = fold.finish_partition(engine, order.brief.plan, runs)
        if rows is None or not len(rows):
            return Partition(digest, [])
        length = ceil(len(rows) / ceil((rows.nbytes + 1) / PAGE_BYTES))
        pages = (rows.slice(start, length) for start in range(0, len(rows), length))
        return Partition(digest, [(table_to_bytes(page), len(page)) for page in pages])


def _folding_cpu(task: Gather | Reduce, job: Job) -> float:
    rows = sum(run.rows for run in task.held) * task.span / job.brief.partitions
    return rows * costs.STATE_ROW_CPU
