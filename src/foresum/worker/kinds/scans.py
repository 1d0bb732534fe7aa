"""Counting chunks in full, for one job or for several at once."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, nullcontext, suppress

import pyarrow as pa

from foresum import fold, scan
from foresum.engine import Engine
from foresum.executors.confinement import returning_freed_memory
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Scan, fits
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.table import Chunk
from foresum.scan.kernel import Scattered
from foresum.scan.source import ChunkSource
from foresum.worker.kinds.base import Context, Kind, Order, send_or_hold, shuffle_of
from foresum.worker.work import Product


class ScanKind(Kind[Scan]):
    """The core cuts a scan into slices, learns its cost and reports its runs."""

    is_bulk = True

    def files(self, task: Scan) -> list[Chunk]:
        return task.chunks

    def perform_all(
        self, engine: Engine, context: Context, orders: list[Order[Scan]]
    ) -> list[Product]:
        if len(orders) > 1 or not orders[0].cuts_first:
            with suppress(Scattered):
                return _group(engine, context, orders)
        with returning_freed_memory() if orders[0].is_frugal else nullcontext():
            return [_list(engine, context, orders[0])]


def _group(engine: Engine, context: Context, orders: list[Order[Scan]]) -> list[Product]:
    """Raises `Scattered` if there is one order, and its rows are better listed."""
    plans, layout = [order.spec.plan for order in orders], orders[0].spec.layout
    with _reading(context, orders) as source:
        chunks = orders[0].task.chunks
        if len(orders) == 1:
            lookups = orders[0].inputs.lookups
            raws = [scan.scan(engine, plans[0], layout, chunks, lookups, source, may_stop=True)]
        else:
            raws = scan.scan_many(engine, plans, layout, chunks, source)
    ids = ChunkSet(chunk.id for chunk in chunks)
    # Each raw table is let go as soon as it is a run, for it may be large.
    return [
        _combine(engine, context, order, fold.run_of(engine, order.spec.plan, ids, raws.pop(0)))
        for order in orders
    ]


def _list(engine: Engine, context: Context, order: Order[Scan]) -> Product:
    task, layout, lookups = order.task, order.spec.layout, order.inputs.lookups
    shuffle, ids = shuffle_of(engine, context, order), ChunkSet(chunk.id for chunk in task.chunks)

    def pieces(plan: Plan) -> Iterator[pa.Table]:
        with _reading(context, [order]) as source:
            yield from fold.listed(
                engine, layout, task.chunks, lookups, source, plan, order.is_frugal
            )

    return shuffle.cut(layout, pieces, ids, max(task.inline_rows, task.kept_rows), order.run)


def _reading(context: Context, orders: list[Order[Scan]]) -> AbstractContextManager[ChunkSource]:
    first, columns = orders[0], {name for order in orders for name in order.spec.plan.columns}
    return context.reading(first.spec.layout, first.task.chunks, columns, first.ahead)


def _combine(engine: Engine, context: Context, order: Order[Scan], run: Run) -> Product:
    if order.run is not None:
        run = fold.merge(engine, order.spec.plan, [order.run, run])
    is_kept = fits(len(run.state), run.state.nbytes, order.task.kept_rows)
    return run if is_kept else send_or_hold(engine, context, order, run)
