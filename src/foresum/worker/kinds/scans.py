"""Counting chunks in full, for one job or for several at once."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, suppress
from dataclasses import replace
from functools import partial
from typing import TypeVar

import pyarrow as pa

from foresum import fold, scan
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.table import Chunk
from foresum.model.tasks import Scan, fits
from foresum.scan.decode import Unsupported
from foresum.scan.kernel import Scattered
from foresum.scan.source import ChunkSource
from foresum.synopses.layout import scanning
from foresum.synopses.layout.reading import LeafRows
from foresum.tables.s3 import is_url
from foresum.worker.kinds.base import Context, Kind, Order, send_or_hold, shuffle_of
from foresum.worker.work import Product

T = TypeVar("T")


class ScanKind(Kind[Scan]):
    """The core cuts a scan into slices, learns its cost and reports its runs."""

    is_bulk = True

    def perform_all(
        self, engine: Engine, context: Context, orders: list[Order[Scan]]
    ) -> list[Product]:
        if len(orders) > 1 or not orders[0].cuts_first:
            with suppress(Scattered):
                return _group(engine, context, orders)
        return [_list(engine, context, orders[0])]


def _group(engine: Engine, context: Context, orders: list[Order[Scan]]) -> list[Product]:
    """Raises `Scattered` if there is one order, and its rows are better listed."""
    runs, chunks = _read_blocks(engine, context, orders), orders[0].task.chunks
    if runs:
        chunks = [chunk for chunk in chunks if chunk.id not in runs[0].chunks]
        if not chunks:
            return [_combine(engine, context, order, runs.pop(0)) for order in orders]
        orders = [_after(engine, order, runs.pop(0)) for order in orders]
    plans, layout = [order.brief.plan for order in orders], orders[0].brief.layout
    with _reading(context, orders, chunks) as source:
        if len(orders) == 1:
            lookups = orders[0].inputs.lookups
            raws = [scan.scan(engine, plans[0], layout, chunks, lookups, source, may_stop=True)]
        else:
            raws = scan.scan_many(engine, plans, layout, chunks, source)
    ids = ChunkSet(chunk.id for chunk in chunks)
    # Each raw table is let go as soon as it is a run, for it may be large.
    return [
        _combine(engine, context, order, fold.run_of(engine, order.brief.plan, ids, raws.pop(0)))
        for order in orders
    ]


def _list(engine: Engine, context: Context, order: Order[Scan]) -> Product:
    task, layout, lookups = order.task, order.brief.layout, order.inputs.lookups
    shuffle, ids = shuffle_of(engine, context, order), ChunkSet(chunk.id for chunk in task.chunks)

    def cut(laid: list[LeafRows]) -> Product:
        rest = [chunk for chunk in task.chunks if not any(chunk.id in rows.chunks for rows in laid)]

        def pieces(plan: Plan, by_kernel: bool = True) -> Iterator[pa.Table]:
            for rows in laid:
                yield from scanning.listed(engine, plan, layout, rows, lookups, by_kernel)
            with _reading(context, [order], rest) as source:
                yield from fold.listed(engine, layout, rest, lookups, source, plan)

        most = max(task.inline_rows, task.kept_rows)
        with suppress(Unsupported):
            return shuffle.cut(layout, pieces, ids, most, order.run)
        return shuffle.cut(layout, partial(pieces, by_kernel=False), ids, most, order.run)

    def open_and_cut(names: list[str], laid: list[LeafRows]) -> Product:
        """All the layouts' blocks go into one listing, which starts again if any is damaged."""
        if not names:
            return cut(laid)
        name, *others = names
        made = _from_blocks(context, [order], name, lambda r: open_and_cut(others, [*laid, r]))
        return made or open_and_cut(others, laid)

    return open_and_cut(list(order.brief.cells), [])


def _reading(
    context: Context, orders: list[Order[Scan]], chunks: list[Chunk]
) -> AbstractContextManager[ChunkSource]:
    columns = {name for order in orders for name in order.brief.plan.columns}
    ahead = [chunk for chunk in orders[0].ahead if not chunk.block]
    return context.reading(orders[0].brief.layout, chunks, columns, ahead)


def _from_blocks(
    context: Context, orders: list[Order[Scan]], name: str, read: Callable[[LeafRows], T]
) -> T | None:
    """What `read` makes of that layout's blocks that are here and sound, if any are."""
    if not (chunks := [c for c in orders[0].task.chunks if c.block and c.block.layout == name]):
        return None
    cells = ChunkSet().union(*(order.brief.cells[name] for order in orders))
    context.source.require_unchanged(chunk for chunk in chunks if not is_url(chunk.path))
    made, size = scanning.from_blocks(context.folder / "packs", name, chunks, cells, read)
    context.bytes_read += size
    return made


def _read_blocks(engine: Engine, context: Context, orders: list[Order[Scan]]) -> list[Run]:
    """For each order, a run of those chunks whose blocks are here and sound, if any are."""
    plans, first = [order.brief.plan for order in orders], orders[0]
    layout, lookups = first.brief.layout, first.inputs.lookups

    def aggregate(rows: LeafRows) -> list[Run]:
        return scanning.aggregate(engine, plans, layout, rows, lookups, may_stop=len(plans) == 1)

    runs = filter(None, (_from_blocks(context, orders, n, aggregate) for n in first.brief.cells))
    return [
        fold.merge(engine, plan, list(own)) if own[1:] else own[0]
        for plan, own in zip(plans, zip(*runs, strict=True), strict=False)
    ]


def _after(engine: Engine, order: Order[Scan], run: Run) -> Order[Scan]:
    run = fold.merge(engine, order.brief.plan, [order.run, run]) if order.run else run
    return replace(order, run=run)


def _combine(engine: Engine, context: Context, order: Order[Scan], run: Run) -> Product:
    if order.run is not None:
        run = fold.merge(engine, order.brief.plan, [order.run, run])
    is_kept = fits(len(run.state), run.state.nbytes, order.task.kept_rows)
    return run if is_kept else send_or_hold(engine, context, order, run)
