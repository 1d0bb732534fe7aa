"""Estimating from a sample: a stored one, or random blocks of the chunks themselves."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from foresum import estimate
from foresum.engine import Engine
from foresum.estimate.measure import read_packs
from foresum.estimate.pointers.measure import read_blocks, read_pointers
from foresum.model import costs
from foresum.model.messages.tasks import (
    Held,
    JobSpec,
    Measured,
    Outcome,
    Probe,
    Read,
)
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import OPENING_BYTES, Chunk
from foresum.synopses.samples.packfile import BLOCK
from foresum.worker.kinds.base import Context, Kind, Order, T, send_or_hold
from foresum.worker.work import Job, Product


class MeasureKind(Kind[T]):
    """Its `perform` gives a table."""

    def perform_all(
        self, engine: Engine, context: Context, orders: list[Order[T]]
    ) -> list[Product]:
        [order] = orders
        return [send_or_hold(engine, context, order, self.perform(engine, context, order))]

    def outcome(self, product: Product) -> Callable[..., Outcome]:
        if isinstance(product, Held):
            return partial(Measured, held=product)
        return partial(Measured, product)


class ReadKind(MeasureKind[Read]):
    def cost(self, task: Read, job: Job) -> tuple[float, float]:
        rows, size = sum(p.rows for p in task.packs), sum(p.size for p in task.packs)
        return costs.MEASURING_CPU + rows * costs.SAMPLE_ROW_CPU, size * costs.SHARE_READ

    def packs(self, task: Read) -> Sequence[Pack]:
        return task.packs

    def describe(self, task: Read) -> str:
        return "a read of the table's samples"

    def perform(self, engine: Engine, context: Context, order: Order[Read]) -> Product:
        plan, task, loan = order.spec.plan, order.task, context.packs
        found = read_packs(engine, plan, order.spec.layout, task, loan, order.inputs.lookups)
        context.bytes_read += sum(loan.stored_bytes(pack, plan.columns) for pack in task.packs)
        return found


class PointerKind(ReadKind):
    def columns(self, task: Read, spec: JobSpec) -> Sequence[str]:
        return *spec.plan.columns, BLOCK

    def perform(self, engine: Engine, context: Context, order: Order[Any]) -> Product:
        spec, task, loan = order.spec, order.task, context.packs
        found = read_pointers(engine, spec.plan, spec.layout, task, loan, order.inputs.lookups)
        names = self.columns(task, spec)
        context.bytes_read += sum(loan.stored_bytes(pack, names) for pack in task.packs)
        return found


class ProbeKind(MeasureKind[Probe]):
    def cost(self, task: Probe, job: Job) -> tuple[float, float]:
        stored = sum(chunk.size * task.share(chunk) for chunk in task.chunks)
        return (stored + len(task.chunks) * OPENING_BYTES) * job.cpu_rate, stored * costs.SHARE_READ

    def describe(self, task: Probe) -> str:
        others = len(task.chunks) - 1
        return f"a probe of {task.chunks[0].path}" + (f" and {others} more files" if others else "")

    def perform(self, engine: Engine, context: Context, order: Order[Probe]) -> Product:
        plan, layout, task, source = (
            order.spec.plan,
            order.spec.layout,
            order.task,
            context.source,
        )
        choose = estimate.choose_blocks(task)

        def blocks(chunk: Chunk, count: int) -> Sequence[int]:
            chosen: Sequence[int] = choose(chunk, count)
            size = source.stored_bytes(layout, chunk, plan.columns)
            context.bytes_read += size * len(chosen) // count
            return chosen

        with source.open(engine, layout, task.chunks, plan.columns, blocks) as rows:
            return estimate.measure(engine, plan, rows, task, order.inputs.lookups)


class BlockKind(ProbeKind):
    def perform(self, engine: Engine, context: Context, order: Order[Any]) -> Product:
        plan, layout, task, source = order.spec.plan, order.spec.layout, order.task, context.source
        for chunk in task.chunks:
            size = source.stored_bytes(layout, chunk, plan.columns)
            context.bytes_read += int(size * task.share(chunk))
        return read_blocks(engine, plan, layout, task, source, order.inputs.lookups)
