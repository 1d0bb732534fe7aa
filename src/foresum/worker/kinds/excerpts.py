"""Reading key samples and extremes."""

from collections.abc import Sequence
from typing import Any

from foresum.engine import Engine
from foresum.estimate.excerpt_measure import list_keys, read_excerpt
from foresum.model import costs
from foresum.model.excerpt import OWN_COLUMNS
from foresum.model.table import bulk
from foresum.model.tasks import Brief, Probe, Read
from foresum.worker.kinds.base import Context, Order
from foresum.worker.kinds.samples import ProbeKind, ReadKind
from foresum.worker.work import Job, Product


class ExcerptKind(ReadKind):
    def columns(self, task: Read, brief: Brief) -> Sequence[str]:
        return *brief.plan.columns, *OWN_COLUMNS

    def perform(self, engine: Engine, context: Context, order: Order[Any]) -> Product:
        task, loan, names = order.task, context.packs, self.columns(order.task, order.brief)
        found = read_excerpt(engine, order.brief.plan, task, loan, order.inputs.lookups)
        context.bytes_read += sum(loan.stored_bytes(pack, names) for pack in task.packs)
        return found


class KeyProbeKind(ProbeKind):
    def cost(self, task: Probe, job: Job) -> tuple[float, float]:
        size = sum(map(bulk, task.chunks))
        return costs.MEASURING_CPU + size * job.cpu_rate, size * costs.SHARE_READ

    def perform(self, engine: Engine, context: Context, order: Order[Any]) -> Product:
        plan, layout, task = order.brief.plan, order.brief.layout, order.task
        for chunk in task.chunks:
            context.bytes_read += context.source.stored_bytes(layout, chunk, plan.columns)
        engine.use_time_zone(plan.time_zone)
        with context.source.open(engine, layout, task.chunks, plan.columns) as rows:
            return list_keys(engine, plan, rows, task.span, order.inputs.lookups)
