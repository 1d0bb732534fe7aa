"""Which files an earlier edition read as other values than they have.

Their chunks get new ids, so that nothing which was derived from those values is used again.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping

import numpy as np
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import TableError
from foresum.model.table import CUTTING, EDITION, Chunk, FileFormat, Layout, Shape, Table
from foresum.tables import ambiguity, partitions, summaries
from foresum.tables.conversion import (
    COARSE_TYPE,
    FINE_DECIMAL,
    fitted,
    inner_types,
    may_lose_fractions,
)
from foresum.tables.sources.listing import set_aside
from foresum.tables.stores.storage import is_conclusive
from foresum.tables.text import copies

FITTING = 2
"""The first edition that did not leave bytes, fine times and structs to DuckDB's cast."""


def was_misread(layout: Layout, shape: Shape, is_logged: bool) -> bool:
    """In a table with a log, the samples of any struct may lack a field that has come back."""
    if shape.edition >= CUTTING:
        return False
    types = {column.name.lower(): column.type for column in layout.columns}
    if _may_have_rounded_times(layout.format, shape, types):
        return True
    if shape.edition >= FITTING:
        return False
    if layout.format != "parquet":
        return copies.is_needed(layout.format, shape, types)
    return any(
        fitted("x", column.type, kind) != "x"
        or (is_logged and "STRUCT(" in kind)
        or _may_have_rounded(column.type, kind)
        for column in shape.columns
        if (kind := types.get(column.name.lower()))
    )


def _may_have_rounded_times(form: FileFormat, shape: Shape, types: Mapping[str, str]) -> bool:
    if any("%n" in spelt for _, spelt in shape.dialect.date_formats):
        return True
    pairs = [(column.type, types.get(column.name.lower(), "")) for column in shape.columns]
    if form != "parquet":
        return any(COARSE_TYPE.search(kind) for _, kind in pairs)
    return any("TIME" in kind and fitted("x", stored, kind) != "x" for stored, kind in pairs)


def _may_have_rounded(stored: str, kind: str) -> bool:
    is_fine = FINE_DECIMAL.search(stored) and "DOUBLE" in kind
    return stored != kind and bool(is_fine or may_lose_fractions(stored, kind))


def without_copies(table: Table, source: str) -> Table | None:
    """Without the spare copies of partitions, or None if it has none. No file is looked at.

    Raises `TableError` if a folder may be either.
    """
    if not _has_old_partitions(table) or any(chunk.logged for chunk in table.chunks[:1]):
        return None
    held = defaultdict[str, list[str]](list)
    for chunk in table.chunks:
        for holder, _, _ in chunk.copies:
            held[holder].append(chunk.path)
    spare = {path for paths in held.values() for path in set_aside(source, paths)}
    if not spare:
        return None
    if not (places := [n for n, chunk in enumerate(table.chunks) if chunk.path not in spare]):
        raise TableError(f"all its files are in spare copies of partitions, such as {min(spare)}")
    layout, chunks = table.layout, [table.chunks[place] for place in places]
    numbers = {old: new for new, old in enumerate(dict.fromkeys(c.shape for c in chunks))}
    shapes = tuple(layout.shapes[old] for old in numbers)
    names = {n.lower() for s in shapes for n in (*s.partitions, *(c.name for c in s.columns))}
    columns = tuple(c for c in layout.columns if c.name.lower() in names or c.name in layout.stated)
    rows = table.summaries.take(places)
    rows = summaries.convert(Engine(), rows, layout.columns, columns, layout.format != "parquet")
    shares = summaries.shares(rows, len(columns)) if layout.shares else ()
    return replace(
        table,
        layout=replace(layout, columns=columns, shapes=shapes, shares=shares),
        chunks=[replace(chunk, shape=numbers[chunk.shape]) for chunk in chunks],
        summaries=rows,
    )


def _has_old_partitions(table: Table) -> bool:
    return any(s.partitions and s.edition < FITTING for s in table.layout.shapes)


def refuse_misread_folders(table: Table, source: str = "") -> None:
    """Raises `TableError` if a folder's text, or a log's, was taken for a value that it is not."""
    layout = table.layout
    stated = {c.name.lower(): c.type for c in layout.columns if c.name in layout.stated}
    is_logged = any(chunk.logged for chunk in table.chunks[:1])
    if not (_has_old_partitions(table) and (stated or not is_logged)):
        return
    engine, as_text = Engine(), [key for key, kind in stated.items() if kind == "VARCHAR"]
    by_folder = partitions.folder_values(engine, table.chunks, layout.shapes, as_text)
    zoneless = stated.keys() if is_logged else None  # any may be: the log's types are not stored
    partitions.refuse_misfits(engine, by_folder, stated, zoneless)
    if not (is_logged or layout.outdated):  # those are checked as they are inspected again
        examples = {layout.shapes[chunk.shape]: chunk.path for chunk in reversed(table.chunks)}
        partitions.refuse_half_stored(examples, source)
        ambiguity.refuse_rounding(engine, layout, table.chunks, table.summaries)


def refuse_changed(before: Table, after: Table) -> None:
    """Raises `TableError` unless the files that were inspected again are those that it had."""
    for old in before.chunks:
        new = after.by_path.get(old.path)
        is_same = new is not None and (new.size, new.fingerprint) == (old.size, old.fingerprint)
        if new and is_same and not is_conclusive(old.path, old.size):
            is_same = not set(new.stamps).isdisjoint(old.stamps)
        if not is_same:
            raise TableError(f"{old.path} has changed, so it cannot be inspected again")


def examples(table: Table, live: Collection[str]) -> list[Chunk]:
    """The first and the last file at hand of each shape in which no pandas index was looked for."""
    layout, alike = table.layout, defaultdict[int, list[Chunk]](list)
    shapes = layout.shapes if layout.format == "parquet" else ()
    old = {n for n, shape in enumerate(shapes) if shape.edition < CUTTING} - layout.outdated
    for chunk in table.chunks if old else ():
        if chunk.shape in old and chunk.stamps and not chunk.logged:
            near = tuple(h for h in chunk.holders[: len(chunk.stamps)] if h in live)
            if near or not chunk.holders:
                alike[chunk.shape][1:] = [replace(chunk, holders=near)]
    return [chunk for ends in alike.values() for chunk in ends]


def suspects(table: Table, indexed: Collection[Shape] = ()) -> list[Chunk]:
    """The files that should be inspected again, though their shapes are not outdated.

    0.3.0 took Flink's folder of nulls for a value, and the first value of a map's repeated key.
    0.4.0 did not read pandas' ranges, which some files of the `indexed` shapes are known to have.
    """
    shapes, found = table.layout.shapes, list[Chunk]()
    is_parquet, outdated = table.layout.format == "parquet", table.layout.outdated
    has_old_maps = [
        is_parquet and not s.has_checked_maps and any("MAP(" in c.type for c in s.columns)
        for s in shapes
    ]
    for chunk in table.chunks:
        shape = shapes[chunk.shape]
        if not (chunk.logged or chunk.shape in outdated):
            keys = shape.partitions if partitions.FLINK_NULL in chunk.path else ()
            unnoted = set(partitions.quirks_of(chunk.path, keys)).difference(shape.quirks or ())
            if unnoted or has_old_maps[chunk.shape] or (indexed and shape in indexed):
                found.append(chunk)
    return found


def doubted(table: Table, some: list[Chunk]) -> Table:
    """With outdated shapes for those files."""
    shapes, numbers, ids = table.layout.shapes, dict[Shape, int](), {chunk.id for chunk in some}
    chunks = [replace(c, shape=c.shape + len(shapes) * (c.id in ids)) for c in table.chunks]
    shapes += tuple(replace(shape, edition=0) for shape in shapes)
    chunks = [replace(c, shape=numbers.setdefault(shapes[c.shape], len(numbers))) for c in chunks]
    return replace(table, layout=replace(table.layout, shapes=tuple(numbers)), chunks=chunks)


def unchecked(table: Table) -> list[Chunk]:
    """The text files whose stated types have not been held to their values as they now would be."""
    layout, outdated = table.layout, table.layout.outdated
    stated = {c.name.lower(): c.type for c in layout.columns if c.name in layout.stated}

    def is_unchecked(shape: Shape) -> bool:
        fine = {name for name, spelt in shape.dialect.date_formats if "%n" in spelt}
        return shape.edition < CUTTING and any(
            column.name in fine or inner_types(kind) or COARSE_TYPE.search(kind)
            for column in shape.columns
            if (kind := stated.get(column.name.lower()))
        )

    shapes = layout.shapes if layout.format != "parquet" else ()
    due = {n for n, shape in enumerate(shapes) if n not in outdated and is_unchecked(shape)}
    return [chunk for chunk in table.chunks if chunk.shape in due]


def mended(table: Table) -> Table | None:
    """None if nothing was misread. No file is looked at, so a pinned table keeps its files.

    A file that has had replicas is left to `rechecking`, as surveys cannot inspect those.
    """
    if some := [chunk for chunk in unchecked(table) if not chunk.piece]:
        return doubted(table, some)
    layout, is_logged = table.layout, any(chunk.logged for chunk in table.chunks[:1])
    wrong = {
        number
        for number, shape in enumerate(layout.shapes)
        if number not in layout.outdated and was_misread(layout, shape, is_logged)
    }
    if not wrong:
        return None
    shapes = [replace(s, edition=EDITION) if n in wrong else s for n, s in enumerate(layout.shapes)]
    numbers = {shape: number for number, shape in enumerate(dict.fromkeys(shapes))}
    step = max(table.next_id, int(table.ids[-1]) + 1)
    ids = table.ids + step * np.isin([c.shape for c in table.chunks], list(wrong))
    order = np.argsort(ids)
    chunks = [
        replace(chunk, id=int(id), shape=numbers[shapes[chunk.shape]])
        for chunk, id in zip(table.chunks, ids, strict=True)
    ]
    return replace(
        table,
        layout=replace(layout, shapes=tuple(numbers)),
        chunks=[chunks[place] for place in order],
        summaries=table.summaries.take(order),
        next_id=2 * step,
    )
