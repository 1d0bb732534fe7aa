"""Counting chunks from a rollup: in full, or as far as it covers the filter."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from foresum.engine import Engine
from foresum.model import costs
from foresum.model.messages.tasks import (
    CoverRead,
    Held,
    JobSpec,
    Outcome,
    Read,
    RolledUp,
    RollupRead,
)
from foresum.model.snapshot import Run
from foresum.model.synopses.synopsis import Pack
from foresum.synopses.rollups import covers, reading
from foresum.worker.kinds.base import Context, Kind, Order, send_or_hold
from foresum.worker.kinds.samples import ReadKind
from foresum.worker.work import Job, Product


class RollupKind(Kind[RollupRead]):
    """If it fails, the planner has its chunks scanned."""

    is_closing = settles = True

    def cost(self, task: RollupRead, job: Job) -> tuple[float, float]:
        rows, size = sum(p.rows for p in task.packs), sum(p.size for p in task.packs)
        return rows * costs.ROLLUP_ROW_CPU, size * costs.SHARE_READ

    def packs(self, task: RollupRead) -> Sequence[Pack]:
        return task.packs

    def columns(self, task: RollupRead, spec: JobSpec) -> Sequence[str]:
        return reading.columns_of(spec.plan, task)

    def describe(self, task: RollupRead) -> str:
        return "a read of a rollup"

    def perform(self, engine: Engine, context: Context, order: Order[RollupRead]) -> Product:
        task, loan, names = order.task, context.packs, self.columns(order.task, order.spec)
        context.source.require_unchanged(chunk for each in task.files.values() for chunk in each)
        run = reading.read(engine, order.spec.plan, task, loan, order.inputs.lookups)
        context.bytes_read += sum(loan.stored_bytes(pack, names) for pack in task.packs)
        return send_or_hold(engine, context, order, run)

    def outcome(self, product: Product) -> Callable[..., Outcome]:
        if isinstance(product, Held):
            return partial(RolledUp, held=product)
        assert isinstance(product, Run)
        return partial(RolledUp, run=product)


class CoverKind(ReadKind):
    is_optional = True

    def columns(self, task: Read, spec: JobSpec) -> Sequence[str]:
        assert isinstance(task, CoverRead)
        return covers.columns_of(spec.plan, task)

    def describe(self, task: Read) -> str:
        return "a read of a rollup"

    def perform(self, engine: Engine, context: Context, order: Order[Any]) -> Product:
        task, spec, loan = order.task, order.spec, context.packs
        counts = covers.read(engine, spec.plan, spec.layout, task, loan, order.inputs.lookups)
        names = self.columns(task, spec)
        context.bytes_read += sum(loan.stored_bytes(pack, names) for pack in task.packs)
        return counts
