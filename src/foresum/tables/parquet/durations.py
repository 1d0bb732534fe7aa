"""The units of durations in Parquet files that an earlier release inspected, and so did not note.

Durations are read as whole numbers, so any `BIGINT` may be one. A log gives its own types.
Nor did that release hold a small file's footer to its rows, so the same look does that too.
"""

from collections.abc import Iterable, Mapping

import pyarrow as pa
from msgspec.structs import replace

from foresum.model.table import Chunk, Quirk, Shape, Table
from foresum.tables.inspection import Findings
from foresum.tables.parquet import proving
from foresum.tables.parquet.quirks import UNITS
from foresum.tables.schema import refuse_mixed_units

Units = tuple[tuple[str, Quirk], ...]
Found = Mapping[tuple[str, str], Shape]
"""By path and fingerprint."""


def unknown(table: Table) -> list[Chunk]:
    shapes = table.layout.shapes if table.layout.format == "parquet" else ()
    old = {n: bool(_wholes(shape)) for n, shape in enumerate(shapes) if not shape.has_units}
    chunks = (chunk for chunk in table.chunks if chunk.shape in old)
    return [c for c in chunks if (old[c.shape] and not c.logged) or is_small(c)]


def is_small(chunk: Chunk) -> bool:
    return proving.is_proved(chunk.path, chunk.size)


def found_in(findings: Iterable[Findings]) -> Found:
    return {
        (file.path, fingerprint): group.shape
        for each in findings
        for group in each.groups
        for file, fingerprint in zip(group.files, group.fingerprints, strict=True)
    }


def noted(table: Table, found: Found) -> Table | None:
    """With what was found, or None if none is news. Raises `TableError` for mixed units."""
    news = {c.id: found[key] for c in unknown(table) if (key := (c.path, c.fingerprint)) in found}
    if not news:
        return None
    numbers, chunks, examples = dict[Shape, int](), [], dict[Shape, str]()
    is_disproved = []
    for chunk in table.chunks:
        shape = table.layout.shapes[chunk.shape]
        now = news.get(chunk.id)
        is_disproved.append(bool(now and _distrusted(now) - _distrusted(shape)))
        if now:
            units = () if chunk.logged else _units(now)
            shape = replace(shape, quirks=(*(shape.quirks or ()), *units), has_units=True)
        chunks.append(replace(chunk, shape=numbers.setdefault(shape, len(numbers))))
        examples.setdefault(shape, chunk.path)
    refuse_mixed_units(examples)
    table = replace(table, layout=replace(table.layout, shapes=tuple(numbers)), chunks=chunks)
    return proving.corrected(table, pa.table({"is_disproved": is_disproved})) or table


def in_doubt(table: Table) -> list[Chunk]:
    """The unknown chunks, but for those whose columns are plain numbers in the known files."""
    shapes = table.layout.shapes
    known = [shape for shape in shapes if shape.has_units]
    plain = {name for shape in known for name in _wholes(shape)}
    plain -= {name.lower() for shape in known for name, _ in _units(shape)}
    doubted = {number for number, shape in enumerate(shapes) if _wholes(shape) - plain}
    return [chunk for chunk in unknown(table) if chunk.shape in doubted and not chunk.logged]


def _wholes(shape: Shape) -> set[str]:
    return {column.name.lower() for column in shape.columns if "BIGINT" in column.type}


def _distrusted(shape: Shape) -> set[str]:
    return {name for name, quirk in shape.quirks or () if quirk == "statistics"}


def _units(shape: Shape) -> Units:
    return tuple(pair for pair in shape.quirks or () if pair[1] in UNITS.values())
