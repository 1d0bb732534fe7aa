"""Building and keeping up the merged packs of `spans`.

Each level is merged from those below it, so no worker reads more than a few spans' rows for each
that it writes. A rollup whose keys seldom repeat gains nothing by it. So one pack of each level is
made first, and the rest only if that has shrunk to half. Once the gains end, so do the levels.
If there is a worker for each pack, all are made at once, and the same ones are kept.

A span is merged again when it has lost a chunk, or its cell has grown by half. A table that grows
all day therefore merges each row only a few times. Its newest chunks wait until they are a
sixty-fourth of it, and are read singly meanwhile.
"""

from collections.abc import Iterable, Iterator, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.fold.numbering import Positions, has_integers, number_rows
from foresum.fold.state import add_up, combine, narrow, stack
from foresum.model.codec import ChunkSet
from foresum.model.synopses.rollup import WHOLE, Rollup
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.model.table import Table
from foresum.synopses.rollups import spans
from foresum.synopses.rollups.buckets import TICKS
from foresum.synopses.rollups.ordering import sort_keys
from foresum.synopses.samples import layers
from foresum.synopses.samples.executor import BuildExecutor

MOST_SOURCES = 8
"""Packs' worth of rows, that are merged in one worker's memory."""
LEAST_SHRINKAGE, MOST_GROWTH, LEAST_NEW = 2.0, 1.5, 1 / 64

Order = tuple[Pack, list[Pack]]


def merged_packs(
    executor: BuildExecutor, table: Table, synopsis: Synopsis, most_rows: int
) -> Iterator[list[Pack]]:
    """The packs of each level. Those that the synopsis has are kept if they still serve."""
    rollups = {name: view for name, view in synopsis.views.items() if isinstance(view, Rollup)}
    views = {spans.merged_part(name): rollup for name, rollup in rollups.items()}
    stored = [pack for pack in synopsis.packs if pack.part in views]
    old = [pack for pack in stored if pack.chunks <= table.everything]
    old = executor.find(old) if old else []
    if old and len(old) == len(stored) and {pack.part for pack in old} == views.keys():
        newest = max(pack.chunks.max() for pack in old)
        if np.count_nonzero(table.ids > newest) < LEAST_NEW * len(table.ids):
            yield old
            return
    made = {name: [pack for pack in synopsis.packs if pack.part == name] for name in rollups}
    climbing, gaining = set(rollups), set[str]()
    for level, cells in spans.levels_of(table, synopsis) if rollups else ():
        had = spans.packs_by_rollup(pack for pack in old if pack.layer == level)
        wanted, trials = {}, []
        for name in sorted(climbing):
            made[name] += (current := _current(had[name], cells))
            wanted[name] = list(_orders(table, name, level, cells, made[name], most_rows))
            if wanted[name] and not current:
                trials.append(wanted[name].pop(len(wanted[name]) // 2))
        rest = [order for orders in wanted.values() for order in orders]
        is_few = len(trials) + len(rest) <= executor.hands
        done = _merged(executor, trials + rest * is_few, views)
        _keep(done[: len(trials)], made)
        paying = {name for name in climbing if _pays(made[name], level)}
        parts = set(map(spans.merged_part, paying))
        rest = [order for order in rest if order[0].part in parts]
        done = done[len(trials) :] if is_few else _merged(executor, rest, views)
        _keep([pack for pack in done if pack.part in parts], made)
        climbing -= gaining - paying
        gaining |= paying
        yield [p for packs in made.values() for p in packs if p.spans and p.layer == level]


def _merged(
    executor: BuildExecutor, orders: list[Order], views: Mapping[str, Rollup]
) -> list[Pack]:
    return executor.merge(orders, views) if orders else []


def _keep(packs: list[Pack], made: dict[str, list[Pack]]) -> None:
    for name, own in spans.packs_by_rollup(packs).items():
        made[name] += own


def _current(packs: list[Pack], cells: list[ChunkSet]) -> list[Pack]:
    """Those in which every span is still most of its cell."""
    labels = ChunkSet(span.min() for span in spans.spans_of(packs))
    sizes = {chunk: len(cell) for cell in cells for chunk in cell & labels}
    return [
        p for p in packs if all(0 < sizes.get(s.min(), 0) < MOST_GROWTH * len(s) for s in p.spans)
    ]


def _pays(packs: list[Pack], level: int) -> bool:
    """Whether this level has far fewer rows than those that it was merged from."""
    own, below = [p for p in packs if p.layer == level], [p for p in packs if p.layer < level]
    sources = spans.cover(below, layers.chunks_of(own))
    return bool(own) and LEAST_SHRINKAGE * _rows(own) <= _rows(sources)


def _orders(
    table: Table, name: str, level: int, cells: list[ChunkSet], packs: list[Pack], most_rows: int
) -> Iterator[Order]:
    """For the cells that have no span yet, and several sources."""
    below = [pack for pack in packs if pack.layer < level]
    held, done = layers.chunks_of(below), layers.chunks_of(p for p in packs if p.layer == level)
    low, high = np.array([(p.chunks.min(), p.chunks.max()) for p in below]).reshape(-1, 2).T

    def near(chunks: ChunkSet) -> list[Pack]:
        places = np.flatnonzero((low <= chunks.max()) & (high >= chunks.min())) if chunks else ()
        return [below[place] for place in places]

    new, rows = [], []
    for span in (cell & held for cell in cells if not cell.intersect(done)):
        sources = spans.cover(near(span), span)
        count = sum(len(pack.spans or pack.chunks) for pack in sources)
        if count > 1 and _rows(sources) <= MOST_SOURCES * most_rows:
            new.append(span)
            rows.append(_rows(sources))
    for run in layers.cut(np.array(rows, np.float64), most_rows):
        own = tuple(new[run])
        order = layers.order_of(table, spans.merged_part(name), level, ChunkSet().union(*own), own)
        # No source may lie in two spans, as it would if they were covered together.
        span_of = {chunk: span for span in own for chunk in span}
        sources = spans.cover(near(order.chunks), order.chunks, lambda _, s: s <= span_of[s.min()])  # noqa: B023
        yield replace(order, spans=own), sources


def _rows(packs: list[Pack]) -> int:
    return sum(pack.rows for pack in packs)


def merge_rows(
    engine: Engine,
    rollup: Rollup,
    parts: Iterable[pa.Table],
    wanted: tuple[ChunkSet, ...],
    *,
    in_order: bool = True,
) -> pa.Table:
    """Each span's rows, from those of its chunks or of the spans in it."""
    keys = [f"k{i}" for i in range(len(rollup.keys) + len(rollup.ranged))]
    measures = enumerate(rollup.measures)
    extremes = {f"{m.function}{i}": m.type for i, m in measures if m.function in ("min", "max")}
    rows = stack([part.replace_schema_metadata() for part in parts])
    ids = pa.array(np.concatenate([span.to_array() for span in wanted]))
    labels = np.repeat([span.min() for span in wanted], list(map(len, wanted))).astype(np.uint32)
    owners = pa.array(labels).take(pc.index_in(rows["_chunk"].cast(ids.type), ids))
    rows = rows.drop_columns("_chunk").append_column("_chunk", owners)
    if not len(rows := rows.filter(owners.is_valid()) if owners.null_count else rows):
        return rows
    named = _with_shared_buckets(rollup, rows).select(["_chunk", *keys]).combine_chunks()
    chosen, groups = _number_in_order(named) if in_order else number_rows(named.columns)
    merged = pc.take(named, chosen, boundscheck=False)
    for name in rows.drop_columns(named.column_names).column_names:  # singly, as each is widened
        if name not in extremes or has_integers(rows[name].type):
            total = narrow(pa.table(add_up(rows.select([name]), groups, len(merged))), extremes)
            merged = merged.append_column(name, total[name])
    if extremes := {
        name: kind for name, kind in extremes.items() if name not in merged.schema.names
    }:
        engine.use_time_zone("UTC")
        own = rows.select(list(extremes)).append_column("g", [groups])
        best = combine(engine, own, {"g": "BIGINT"}, extremes)
        best = best.take(sort_keys([best["g"]])[0])
        for name in extremes:
            merged = merged.append_column(name, best[name])
    return merged.drop_columns("_chunk").append_column("_chunk", merged["_chunk"])


def _number_in_order(keys: pa.Table) -> tuple[Positions, Positions]:
    """As `number_rows`, with the groups in the order in which they compress best."""
    order, ranks = sort_keys(keys.columns)
    is_first, groups = np.append(True, ranks[1:] != ranks[:-1]), np.empty(len(keys), np.intp)
    groups[order] = is_first.cumsum() - 1
    return order[is_first], groups


def _with_shared_buckets(rollup: Rollup, rows: pa.Table) -> pa.Table:
    """One value for each bucket, which lies within the span."""
    for i, column in enumerate(rollup.ranged, len(rollup.keys)):
        values, width = rows[name := f"k{i}"], rollup.width_of(column.name)
        least = rows.group_by("_chunk", use_threads=False).aggregate([(name, "min")])
        starts = least[f"{name}_min"].take(
            pc.index_in(rows["_chunk"], least["_chunk"].combine_chunks())
        )
        if width != WHOLE:
            ticks, first = (
                each.cast(pa.int64()).fill_null(0).to_numpy() for each in (values, starts)
            )
            edges = ticks - ticks % (width * TICKS[values.type.unit])
            starts = pa.array(
                np.maximum(edges, first), values.type, mask=values.is_null().to_numpy()
            )
        rows = rows.set_column(rows.column_names.index(name), name, starts)
    return rows
