"""Running a fragment over one split, and listing the outputs that such tasks have left."""

from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from typing import TypeVar

from foresum import exchange
from foresum.engine import Engine
from foresum.model.costs import SHARE_READ
from foresum.model.messages.exchange import CopyOutput, FindOutputs, RunFragment
from foresum.model.messages.tasks import Outcome, Produced
from foresum.model.pieces import job_lease
from foresum.model.table import Chunk
from foresum.pieces import PieceStore
from foresum.synopses.shards.rows import HeldShards
from foresum.worker.kinds.base import Context, Kind, Order
from foresum.worker.work import Job, Product

T = TypeVar("T")

BUFFER_SHARE, MOST_BUFFER = 1 / 32, 32 << 20
"""Of an executor's memory, for the rows that wait to be cut into partitions."""


class _Producing(Kind[T]):
    def outcome(self, product: Product) -> Callable[..., Outcome]:
        assert isinstance(product, list)
        return partial(Produced, product)


class FragmentKind(_Producing[RunFragment]):
    """The outcome of a task that gives the answer's rows is sent once its pages are stored."""

    fetches_runs = True

    def cost(self, task: RunFragment, job: Job) -> tuple[float, float]:
        stored = sum(chunk.size for chunk in task.scan.chunks) if task.scan else 0
        return task.cpu, stored * SHARE_READ + sum(s.size * len(s.shards) for s in task.shards)

    def files(self, task: RunFragment) -> list[Chunk]:
        return task.scan.chunks if task.scan else []

    def describe(self, task: RunFragment) -> str:
        if task.scan and task.scan.chunks:
            return f"a task that reads {task.scan.chunks[0].path}"
        return "a task that joins, groups or sorts its rows"

    def perform(self, engine: Engine, context: Context, order: Order[RunFragment]) -> Product:
        task, inputs, scan = order.task, order.inputs, order.task.scan
        pieces = PieceStore(context.folder).of(job_lease(order.job))
        buffer = min(int(context.memory_mb * BUFFER_SHARE) << 20, MOST_BUFFER)
        reading = scan and context.reading(scan.layout, scan.chunks, scan.columns)
        shards = HeldShards(engine, context.folder / "packs", (context.memory_mb << 20) // 4)
        with (
            reading or nullcontext(context.source) as source,
            engine.frugally() if order.is_frugal else nullcontext(),
        ):
            space = exchange.Workspace(
                pieces, inputs.parts, inputs.lookups, source, buffer, inputs.at_hand, shards
            )
            made = exchange.run_fragment(engine, task, space)
        context.bytes_read += shards.meter.bytes_read
        return made if isinstance(made, tuple) else [made]


class FindingKind(_Producing[FindOutputs]):
    is_optional = True

    def cost(self, task: FindOutputs, job: Job) -> tuple[float, float]:
        return 0.0, 0.0

    def perform(self, engine: Engine, context: Context, order: Order[FindOutputs]) -> Product:
        return exchange.find_outputs(PieceStore(context.folder).of(job_lease(order.job)))


class CopyKind(_Producing[CopyOutput]):
    """The copy is made as the task is prepared, so nothing is left for an executor to do."""

    is_optional = True

    def cost(self, task: CopyOutput, job: Job) -> tuple[float, float]:
        return 0.0, 0.0

    def perform(self, engine: Engine, context: Context, order: Order[CopyOutput]) -> Product:
        return []
