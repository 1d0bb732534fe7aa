"""Reading key samples and extremes."""

from collections.abc import Sequence
from typing import Any

from foresum.engine import Engine
from foresum.estimate.excerpt_measure import list_keys, read_excerpt
from foresum.model import costs
from foresum.model.messages.tasks import JobSpec, Probe, Read
from foresum.model.synopses.excerpt import OWN_COLUMNS
from foresum.model.table import bulk
from foresum.worker.kinds.base import Context, Order
from foresum.worker.kinds.samples import ProbeKind, ReadKind
from foresum.worker.work import Job, Product


class ExcerptKind(ReadKind):
    def columns(self, task: Read, spec: JobSpec) -> Sequence[str]:
        return *spec.plan.columns, *OWN_COLUMNS

    def perform(self, engine: Engine, context: Context, order: Order[Any]) -> Product:
        task, loan, names = order.task, context.packs, self.columns(order.task, order.spec)
        found = read_excerpt(engine, order.spec.plan, task, loan, order.inputs.lookups)
        context.bytes_read += sum(loan.stored_bytes(pack, names) for pack in task.packs)
        return found


class KeyProbeKind(ProbeKind):
    def cost(self, task: Probe, job: Job) -> tuple[float, float]:
        size = sum(map(bulk, task.chunks))
        return costs.MEASURING_CPU + size * job.cpu_rate, size * costs.SHARE_READ

    def perform(self, engine: Engine, context: Context, order: Order[Any]) -> Product:
        plan, layout, task = order.spec.plan, order.spec.layout, order.task
        for chunk in task.chunks:
            context.bytes_read += context.source.stored_bytes(layout, chunk, plan.columns)
        engine.use_time_zone(plan.time_zone)
        with context.source.open(engine, layout, task.chunks, plan.columns) as rows:
            return list_keys(engine, plan, rows, task.span, order.inputs.lookups)
