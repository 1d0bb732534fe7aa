"""Rolling up a chunk, which is a scan with the rollups as its plans, and packing the results."""

from collections.abc import Sequence
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum import fold, native, scan
from foresum.engine import Engine, quote
from foresum.fold.state import narrow, stack, stand_in
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.plan import Aggregate, Key, Plan
from foresum.model.synopses.rollup import UNITS, WHOLE, Rollup
from foresum.model.table import Chunk, Column, Layout
from foresum.scan.decode import Unsupported
from foresum.scan.fuse import scan_by_duckdb
from foresum.scan.kernel import Kernel
from foresum.scan.kernel.program import programs_of
from foresum.scan.pieces import Bundle, Piece
from foresum.scan.source import ChunkSource
from foresum.synopses.rollups.bins import key_sql
from foresum.synopses.rollups.cube import Cube
from foresum.synopses.rollups.ordering import sort_keys

MOST_BYTES = 64 << 20
"""Of one chunk's rollup, in memory. A chunk that needs more is left to scans."""
DEALT_FACTOR = 3
"""One that is dealt is made alone, so it may be so many times as large."""
OWNER = Column("_chunk", "UINTEGER")


def bucket_key(column: Column, width: int) -> Key:
    kind = column.type.removesuffix("_MS")
    return Key(f"date_trunc('{UNITS[width]}', t.{quote(column.name)})", kind)


def columns_of(layout: Layout, rollup: Rollup) -> set[str]:
    return {name for plan in _plans(layout, [rollup]) for name in plan.columns}


class Roller:
    """As `roll_up`, from pieces that are being read anyway. Each rollup has one layer."""

    def __init__(
        self, engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, views: list[Rollup]
    ) -> None:
        plans, known = _plans(layout, views), programs_of(engine)
        programs = list(filter(None, known.find(plans, layout))) if native.is_ready() else []
        self._texts, self._has_rows, self._cube = known.texts, False, None
        if len(programs) == len(plans):
            self._cube = Cube(programs, _parents(views), known.texts)
        self._alone = partial(roll_up, engine, source, layout, chunk, views)
        self._tables = partial(_tables, engine, [chunk], views, plans)

    def add(self, piece: Piece) -> None:
        if piece.count and self._cube:
            try:
                self._cube.add(piece.batch(self._texts))
                self._has_rows = True
            except Unsupported:
                self._cube = None

    def finish(self) -> list[list[pa.Table] | None]:
        cube = self._cube if self._has_rows else None
        tables = self._tables(cube.finish()) if cube else self._alone()
        return [None if rows is None else [rows] for rows in tables]


def _parents(rollups: list[Rollup]) -> dict[int, int]:
    """For those of the rollups' `_plans` that can be added up from another, gives that one."""

    def fineness(place: int) -> tuple[int, int, int]:
        return len(rollups[place - 1].keys), -rollups[place - 1].width, place

    def is_within(child: Rollup, parent: Rollup) -> bool:
        has_buckets = parent.width_of(child.bucketed) <= child.width
        return has_buckets and set(child.keys) <= set(parent.keys)

    places = sorted(range(1, len(rollups) + 1), key=fineness)
    parents = {0: places[0]}
    for number, place in enumerate(places, 1):
        child = rollups[place - 1]
        able = [other for other in places[number:] if is_within(child, rollups[other - 1])]
        if able:
            parents[place] = min(
                able, key=lambda n: len({*child.measures} - {*rollups[n - 1].measures})
            )
    return parents


def roll_up(
    engine: Engine,
    source: ChunkSource,
    layout: Layout,
    chunk: Chunk,
    rollups: list[Rollup],
    *,
    is_packed: bool = True,
) -> list[pa.Table | None]:
    """The chunk's rows of each rollup, or None where one of its measures fails."""
    plans = _plans(layout, rollups)
    try:
        raws = scan.scan_many(engine, plans, layout, [chunk], source)
    except QueryError:
        if len(rollups) == 1:
            return [None]
        return [roll_up(engine, source, layout, chunk, [rollup])[0] for rollup in rollups]
    return _tables(engine, [chunk], rollups, plans, raws, is_packed=is_packed)


def of_bundle(
    engine: Engine, source: ChunkSource, layout: Layout, bundle: Bundle, rollups: list[Rollup]
) -> list[list[pa.Table] | None]:
    """The chunk is one more key. Raises `QueryError` if some chunk may have to be left out."""
    last = (Key(f"t.{quote(OWNER.name)}", OWNER.type),)
    with_owner = replace(layout, columns=(*layout.columns, OWNER), shares=())
    kernel = Kernel(engine, plans := _plans(with_owner, rollups, last), with_owner)
    raws = [raw for raw in kernel.finish([bundle.batch(kernel.texts)]) if raw is not None]
    if len(raws) < len(plans):
        plans, chunks = _plans(layout, rollups, last), list(bundle.chunks)
        raws = [scan_by_duckdb(engine, plan, layout, chunks, {}, source) for plan in plans]
    tables = _tables(engine, bundle.chunks, rollups, plans, raws, is_keyed=True)
    if any(rows is None for rows in tables):
        raise QueryError("these chunks' rollups are too large to make together")
    return [[rows] for rows in tables]


def _ranged(rollups: list[Rollup]) -> tuple[Column, ...]:
    return tuple(dict.fromkeys(column for rollup in rollups for column in rollup.ranged))


def _plans(layout: Layout, rollups: list[Rollup], last: tuple[Key, ...] = ()) -> list[Plan]:
    """One for where the chunk begins in each ranged column, and then one for each rollup."""
    least = tuple(Aggregate("min", f"t.{quote(c.name)}", c.type, c.type) for c in _ranged(rollups))
    return [
        _plan(layout, last, least),
        *(_plan(layout, _keys(r) + last, r.measures) for r in rollups),
    ]


def _tables(
    engine: Engine,
    chunks: Sequence[Chunk],
    rollups: list[Rollup],
    plans: list[Plan],
    raws: list[pa.Table],
    is_keyed: bool = False,
    is_packed: bool = True,
) -> list[pa.Table | None]:
    """`is_keyed` if each plan's last key is the chunk."""

    def state_of(plan: Plan) -> pa.Table:
        state = fold.run_of(engine, plan, ChunkSet(c.id for c in chunks), raws.pop(0)).state
        if not is_keyed:
            return state.append_column("_chunk", [np.full(len(state), chunks[0].id, np.uint32)])
        return state.rename_columns({f"k{len(plan.keys) - 1}": "_chunk"})

    ends, *states = map(state_of, plans)
    starts = {column.name: ends[f"min{i}"] for i, column in enumerate(_ranged(rollups))}
    return [
        _rows(rollup, state, starts, ends["_chunk"], is_packed)
        if state.nbytes <= MOST_BYTES * (1 if is_packed else DEALT_FACTOR)
        else None
        for rollup, state in zip(rollups, states, strict=True)
    ]


def _keys(rollup: Rollup) -> tuple[Key, ...]:
    keys = [Key(key_sql(column, rollup.bins), column.type) for column in rollup.keys]
    buckets = [bucket_key(c, rollup.width) for c in rollup.ranged if c.name == rollup.bucketed]
    return (*keys, *buckets)


def _plan(layout: Layout, keys: tuple[Key, ...], measures: tuple[Aggregate, ...]) -> Plan:
    text = " ".join([*(key.sql for key in keys), *(f"{m.argument} {m.filter}" for m in measures)])
    columns = tuple(c.name for c in layout.columns if f"t.{quote(c.name)}" in text)
    return Plan("", columns, None, keys, measures, ())


def _rows(
    rollup: Rollup,
    state: pa.Table,
    starts: dict[str, pa.ChunkedArray],
    chunks: pa.ChunkedArray,
    is_packed: bool,
) -> pa.Table:
    """Packed rows are put in the order of their keys, in which they compress best.

    `starts` has where each of `chunks` begins in each ranged column.
    """
    keys = [f"k{i}" for i in range(len(_keys(rollup)))]
    order = ["_chunk"] * (len(chunks) > 1) + keys
    others = [name for name in state.column_names if name.startswith(("k", "min", "max", "_chunk"))]
    state = narrow(state, others) if is_packed else state
    if order and is_packed:
        state = pc.take(state, sort_keys(state.select(order).columns)[0], boundscheck=False)
    columns = dict(zip(state.column_names, state.columns, strict=True))
    owners = columns.pop("_chunk")
    places = pc.index_in(owners, chunks.combine_chunks())
    for i, column in enumerate(rollup.ranged, len(rollup.keys)):
        columns[f"k{i}"] = start = starts[column.name].take(places)
        if rollup.width_of(column.name) != WHOLE:  # the first bucket may begin before the chunk
            edges = state[keys[-1]].cast(start.type)
            columns[f"k{i}"] = pc.if_else(pc.less(edges, start), start, edges)
    return pa.table(columns | {"_chunk": owners})


def arrange(rollup: Rollup, parts: list[pa.Table]) -> tuple[dict[str, str], pa.Table]:
    """The types and rows of a pack that holds all these."""
    types = {f"k{i}": c.type for i, c in enumerate((*rollup.keys, *rollup.ranged))}
    types |= {f"{m.function}{i}": m.type for i, m in enumerate(rollup.measures)}
    parts = [part for part in parts if len(part)] or parts[:1]
    rows = stack([part.replace_schema_metadata() for part in parts])
    if np.any(np.diff(rows["_chunk"].to_numpy().astype(np.int64)) < 0):
        rows = rows.sort_by("_chunk")
    rows = narrow(rows, [*types, "_chunk"])
    implied = [n for n in rows.column_names if (own := stand_in(n)) and rows[n].equals(rows[own])]
    rows = rows.drop_columns(implied)
    for name in (name for name, kind in types.items() if kind == "VARCHAR"):
        rows = rows.set_column(rows.column_names.index(name), name, _coded(rows[name]))
    return {name: types.get(name, "BIGINT") for name in sorted(rows.column_names)}, rows


def _coded(texts: pa.ChunkedArray) -> pa.DictionaryArray:
    """The dictionary is in the order of the rows, so a pack's bytes follow from those alone."""
    coded = texts.combine_chunks().dictionary_encode()
    used = coded.indices.dictionary_encode()
    entries = coded.dictionary.take(used.dictionary)
    return pa.DictionaryArray.from_arrays(used.indices, entries, safe=False)
