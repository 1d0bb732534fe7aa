"""One step of a merge tree: runs, or the tables of a read, from this worker and from others."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from foresum import fold
from foresum.engine import Engine
from foresum.estimate.combining import combine
from foresum.model import costs
from foresum.model.errors import OutOfMemory
from foresum.model.messages.tasks import ALL_ROWS, Held, Merge, Merged, Outcome
from foresum.model.snapshot import Run
from foresum.worker.kinds.base import Context, Kind, Order, send_or_hold, shuffle_of
from foresum.worker.work import Job, Product


class MergeKind(Kind[Merge]):
    fetches_runs = is_optional = is_closing = True

    def cost(self, task: Merge, job: Job) -> tuple[float, float]:
        tables = [*task.tables, *(run.state for run in task.runs)]
        size = sum(run.size for run in task.held) + sum(table.nbytes for table in tables)
        return costs.merging_cpu(size, len(task.held) + len(tables)), 0.0

    def perform(self, engine: Engine, context: Context, order: Order[Merge]) -> Product:
        task, plan, fetched = order.task, order.spec.plan, order.inputs.runs
        if task.like is not None:
            tables = [*task.tables, *(block.rows for part in fetched for block in part.read())]
            return send_or_hold(engine, context, order, combine(engine, plan, task.like, tables))
        runs = list(task.runs)
        if task.held:
            gather = replace(task, inline_rows=ALL_ROWS) if runs else task
            gathered = shuffle_of(engine, context, order).gather(gather, fetched)
            if not runs:
                return gathered
            if isinstance(gathered, Held):
                raise OutOfMemory("the runs are too large to merge in memory")
            runs.append(gathered)
        return send_or_hold(engine, context, order, fold.merge(engine, plan, runs))

    def outcome(self, product: Product) -> Callable[..., Outcome]:
        if isinstance(product, Held):
            return partial(Merged, held=product)
        if isinstance(product, Run):
            return partial(Merged, run=product)
        return partial(Merged, table=product)
