"""Merging and finishing key partitions of the runs that workers hold."""

from collections.abc import Callable
from functools import partial

from foresum.engine import Engine
from foresum.model import costs
from foresum.model.messages.tasks import Gather, Gathered, Held, Outcome, Reduce
from foresum.model.snapshot import Run
from foresum.worker.kinds.base import Context, Kind, Order, shuffle_of
from foresum.worker.work import Job, Product


class GatherKind(Kind[Gather]):
    fetches_runs = is_optional = True

    def cost(self, task: Gather, job: Job) -> tuple[float, float]:
        return _folding_cpu(task, job), 0.0

    def perform(self, engine: Engine, context: Context, order: Order[Gather]) -> Product:
        shuffle, task = shuffle_of(engine, context, order), order.task
        if task.sketch_rows:
            return shuffle.sketch(order.inputs.runs, task.sketch_rows)
        is_own = all(run.worker == context.name for run in task.held)
        if is_own and task.inline_rows < 0 and not task.brackets:
            return shuffle.compress(task, order.inputs.runs) or {}
        return shuffle.gather(task, order.inputs.runs)

    def outcome(self, product: Product) -> Callable[..., Outcome]:
        if isinstance(product, Held):
            return partial(Gathered, held=product)
        if isinstance(product, Run):
            return partial(Gathered, run=product)
        assert isinstance(product, dict)
        return partial(Gathered, sketches=product)


class ReduceKind(Kind[Reduce]):
    """Its outcome is sent once its `Partition` is stored."""

    fetches_runs = True

    def cost(self, task: Reduce, job: Job) -> tuple[float, float]:
        return _folding_cpu(task, job), 0.0

    def perform(self, engine: Engine, context: Context, order: Order[Reduce]) -> Product:
        shuffle = shuffle_of(engine, context, order)
        return shuffle.reduce(order.task, order.inputs.runs, order.inputs.lookups)


def _folding_cpu(task: Gather | Reduce, job: Job) -> float:
    rows = sum(run.rows for run in task.held) * task.span / job.spec.partitions
    return rows * costs.STATE_ROW_CPU
