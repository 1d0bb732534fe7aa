"""The kernel's ways in. Each gives None for a plan that DuckDB must scan for."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial

import pyarrow as pa

from foresum import native
from foresum.engine import Engine, quote
from foresum.model.errors import ChunkError, QueryError
from foresum.model.plan import Plan
from foresum.model.table import Chunk, Column, Layout
from foresum.scan import decode
from foresum.scan.decode import Texts, Unsupported, from_arrow
from foresum.scan.decode.file import BATCH_ROWS
from foresum.scan.kernel.aggregation import Aggregation, raw_table
from foresum.scan.kernel.program import SCANS_OFF, Program, Programs, programs_of
from foresum.scan.kernel.rows import Batch, Rows
from foresum.scan.source import ChunkSource

_kinds: dict[pa.DataType, str] = {}


def aggregate_chunks(
    engine: Engine, plans: list[Plan], layout: Layout, chunks: list[Chunk], source: ChunkSource
) -> list[pa.Table | None]:
    """A raw table for each plan. They have one time zone."""
    if not native.is_ready():
        return [None] * len(plans)
    cache = programs_of(engine)
    programs = _find(engine, cache, plans, layout)
    taken = list(dict.fromkeys(filter(None, programs)))
    columns = sorted({name for program in taken for name in program.columns})
    shapes = {chunk.shape: chunk for chunk in chunks}.values()
    if len(taken) < 2 and not any(decode.can_read(layout, each, columns) for each in shapes):
        return [None] * len(plans)  # with nothing to share, DuckDB may as well group what it reads

    def batches() -> Iterator[Batch]:
        for chunk in chunks:
            yield from _batches(engine, layout, chunk, columns, source, cache.texts)

    raws = _aggregate(taken, batches(), cache.texts) if taken else {}
    return [program and raws.get(program) for program in programs]


def aggregate_table(engine: Engine, plan: Plan, table: pa.Table) -> pa.Table | None:
    if not native.is_ready():
        return None
    engine.use_time_zone(plan.time_zone)
    cache = programs_of(engine)
    columns = tuple(Column(field.name, _kind(engine, field.type)) for field in table.schema)
    program = cache.find(plan, cache.translator(columns, plan.time_zone), {})
    return program and _aggregate([program], _slices(table, cache.texts), cache.texts).get(program)


def _find(
    engine: Engine, cache: Programs, plans: list[Plan], layout: Layout
) -> list[Program | None]:
    engine.use_time_zone(plans[0].time_zone)
    translator = cache.translator(layout.columns, plans[0].time_zone)
    costs = dict(zip((column.name for column in layout.columns), layout.shares, strict=False))
    return [cache.find(plan, translator, costs) for plan in plans]


def _aggregate(
    programs: Sequence[Program], batches: Iterable[Batch], texts: Texts
) -> dict[Program, pa.Table]:
    shared: dict[object, Aggregation] = {}
    parts: dict[Program, list[Aggregation]] = {}
    for program in programs:
        keys = tuple(key.node for key in program.keys)
        parts[program] = [
            shared.setdefault((program.conditions, each), Aggregation(program.conditions, each))
            for each in [(*keys, value.node) for value in program.values] or [keys]
        ]
        for j, part in enumerate(parts[program]):
            part.want(() if j else program.measures)
    _feed(list(shared.values()), batches)
    raws = {}
    for program, own in parts.items():
        if any(part.is_declined for part in own) or not own[0].has(program.measures):
            program.scans_off = SCANS_OFF
        else:
            raws[program] = raw_table(program, own, texts)
    return raws


def _feed(aggregations: list[Aggregation], batches: Iterable[Batch]) -> None:
    aggregations.sort(key=lambda each: list(map(id, each.conditions)))
    try:
        for batch in batches:
            whole = Rows(batch)
            for each in aggregations:
                try:
                    if rows := whole.meeting(each.conditions):
                        each.add(rows)
                except Unsupported:
                    each.is_declined = True
            if not (aggregations := [each for each in aggregations if not each.is_declined]):
                return
    except Unsupported:
        for each in aggregations:
            each.is_declined = True


def _batches(
    engine: Engine,
    layout: Layout,
    chunk: Chunk,
    columns: list[str],
    source: ChunkSource,
    texts: Texts,
) -> Iterator[Batch]:
    if decode.can_read(layout, chunk, columns):
        with decode.open_chunk(source, layout, chunk, columns, texts) as file:
            for groups in file.batches():
                count = sum(file.rows[number] for number in groups)
                read, bounds = (
                    partial(file.read, groups=groups),
                    partial(file.bounds, groups=groups),
                )
                yield Batch(count, read, bounds)
        return
    try:
        with source.open(engine, layout, [chunk], columns) as rows:
            names = ", ".join(map(quote, columns)) or "true"
            for table in engine.stream(
                f"SELECT {names} FROM {rows.sql}", BATCH_ROWS, **rows.tables
            ):
                yield from _slices(table, texts)
    except (QueryError, ChunkError) as error:
        raise Unsupported("a value that some plan may not need") from error


def _slices(table: pa.Table, texts: Texts) -> Iterator[Batch]:
    for start in range(0, len(table), BATCH_ROWS):
        part = table.slice(start, BATCH_ROWS)
        yield Batch(len(part), partial(_read, part, texts))


def _read(table: pa.Table, texts: Texts, name: str) -> decode.Vector:
    return from_arrow(table[name], texts)


def _kind(engine: Engine, stored: pa.DataType) -> str:
    """DuckDB's type for it, or nothing if a vector would hold it in another unit."""
    if stored not in _kinds:
        plain = stored.value_type if pa.types.is_dictionary(stored) else stored
        kind = engine.describe("FROM blank", blank=pa.table({"x": pa.nulls(0, plain)}))[0].type
        is_rescaled = kind.endswith("ZONE") and getattr(plain, "unit", "") != "us"
        _kinds[stored] = "" if is_rescaled else kind
    return _kinds[stored]
