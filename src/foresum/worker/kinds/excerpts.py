"""Reading key samples and extremes."""

from collections.abc import Sequence
from typing import Any

from foresum.engine import Engine
from foresum.estimate.excerpt_measure import probe_keys, read_excerpt
from foresum.model.excerpt import OWN_COLUMNS
from foresum.model.tasks import Brief, Read
from foresum.worker.kinds.base import Context, Order
from foresum.worker.kinds.samples import ProbeKind, ReadKind
from foresum.worker.work import Product


class ExcerptKind(ReadKind):
    def columns(self, task: Read, brief: Brief) -> Sequence[str]:
        return *brief.plan.columns, *OWN_COLUMNS

    def perform(self, engine: Engine, context: Context, order: Order[Any]) -> Product:
        task, loan, names = order.task, context.packs, self.columns(order.task, order.brief)
        found = read_excerpt(engine, order.brief.plan, task, loan, order.inputs.lookups)
        context.bytes_read += sum(loan.stored_bytes(pack, names) for pack in task.packs)
        return found


class KeyProbeKind(ProbeKind):
    def perform(self, engine: Engine, context: Context, order: Order[Any]) -> Product:
        plan, layout, source = order.brief.plan, order.brief.layout, context.source
        chunks = order.task.chunks
        context.bytes_read += sum(source.stored_bytes(layout, c, plan.columns) for c in chunks)
        return probe_keys(engine, plan, order.task, layout, source, order.inputs.lookups)
