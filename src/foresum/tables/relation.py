"""The SQL that reads chunks as the table's columns.

Given files of different types, DuckDB casts them all to the first one's without a word. So one
reader is given only files of one shape, and readers are joined by UNION ALL after explicit casts.
A batch of clean files is thus a single `read_parquet`, under a projection that costs nothing.

DuckDB cannot be told to ignore a footer's statistics. It skips row groups by them, and sizes its
hash tables by them. But neither filters nor statistics pass through UNNEST, so a column whose
statistics are distrusted is read as `unnest([column])`.
"""

import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from foresum.engine import literal, quote
from foresum.model.table import Chunk, Column, Dialect, FileFormat, Layout, Shape
from foresum.tables.conversion import COARSE_TYPE, as_bytes, converted, given, with_open_gaps
from foresum.tables.lakes.deletes import is_live
from foresum.tables.partitions import folders
from foresum.tables.schema import UNTYPED, is_temporal
from foresum.tables.text import escapes, spelling

FILE_NUMBER, ROW_NUMBER = "file_index", "file_row_number"
"""DuckDB's virtual columns. A stored column of the same name hides them."""
QUOTES = {
    "double": """quote = '"', escape = '"'""",
    "backslash": """quote = '"', escape = '\\'""",
    "none": "quote = '', escape = ''",
    "escaped": "quote = '', escape = ''",
}


class LocalChunk(NamedTuple):
    """A chunk, or some blocks of it, at a path on this machine."""

    chunk: Chunk
    path: str
    blocks: Mapping[int, range | None] | None = None
    """The rows of each, in order, or None for a file's only block."""
    is_copy: bool = False
    """Whether `path` is that of a plain copy."""
    deleted: BitMap | None = None
    """The numbers of the rows that do not count. It must be given if its shape has deletes."""
    labels: range = range(0)
    """The values of `Shape.index`. They must be given if that is read."""


def hides(columns: Sequence[Column], virtual: str) -> bool:
    return any(column.name.lower() == virtual for column in columns)


def file_list(paths: Sequence[str]) -> str:
    """DuckDB takes every path for a glob, so wildcards in a name are escaped."""
    return "[" + ", ".join(literal(re.sub(r"[*?\[]", r"[\g<0>]", path)) for path in paths) + "]"


def as_copied(shape: Shape) -> Shape:
    """The shape of a file's plain copy: see `tables.text.copies` and `tables.parquet.splitting`."""
    plain = {"separator": ",", "encoding": "utf-8", "skip": 0, "quoting": "double"}
    dialect = replace(shape.dialect, compression="none", has_header=True, **plain)
    return replace(shape, dialect=dialect, written=())


def json_rows(path: str, compression: str) -> str:
    """The table function for a file's records, as they are written."""
    return (
        f"read_json_objects({file_list([path])}, hive_partitioning = false, "
        f"compression = {literal(compression)}, format = 'auto')"
    )


def reader(
    form: FileFormat, paths: Sequence[str], shape: Shape, types: Mapping[str, str] = {}
) -> str:
    """The table function for files of one shape.

    CSV fields and JSON dates come as text. Other JSON values come as `types`, by lower-case name.
    """
    files = f"{file_list(paths)}, hive_partitioning = false"
    if form == "parquet":  # without can_have_nan, `x > 5` skips row groups that hold a NaN
        names = ", ".join(quote(column.name) for column in shape.columns) if shape.written else ""
        return f"read_parquet({files}, can_have_nan = true)" + (names and f" AS renamed({names})")
    dialect, fields = shape.dialect, []
    for column in shape.columns:
        kind = types.get(column.name.lower(), column.type)
        is_text = form == "csv" or is_temporal(kind) or UNTYPED in (kind, column.type)
        read_as = "VARCHAR" if is_text else with_open_gaps(column.type, kind)
        read_as = COARSE_TYPE.sub("TIMESTAMP", read_as)  # or the reader would round
        fields.append(f"{literal(column.name)}: {literal(read_as)}")
    files += f", compression = {literal(dialect.compression)}, columns = {{{', '.join(fields)}}}"
    if form == "jsonl":
        return f"read_json({files}, format = 'auto', records = true, case_insensitive_keys = true)"
    return (
        f"read_csv({files}, auto_detect = false, header = {dialect.has_header}, "
        f"{QUOTES[dialect.quoting]}, "
        f"delim = {literal(dialect.separator)}, encoding = {literal(dialect.encoding)}, "
        f"skip = {dialect.skip}, strict_mode = {not dialect.is_loose}, "
        f"ignore_errors = {dialect.is_loose})"
    )


def text_field(name: str, form: FileFormat, dialect: Dialect) -> str:
    """A field of a text file, before it is parsed.

    In CSV it is never the bare column. DuckDB would push a TRY_CAST of that into its reader, as
    a cast that fails the query or, in a loose file, drops the row.
    """
    if form != "csv":
        return quote(name)
    field = quote(name)
    if not dialect.is_copied:  # a copy has only the quoted spaces, and no escapes
        field = f"ltrim({field})" if dialect.is_spaced else field
        field = escapes.unescaped_sql(field) if dialect.quoting == "escaped" else field
    if markers := [literal(marker.strip(" ")) for marker in dialect.nulls if marker]:
        return f"if({field} = '' OR trim({field}, ' ') IN ({', '.join(markers)}), NULL, {field})"
    return f"nullif({field}, '')"


def _parsed(column: Column, form: FileFormat, dialect: Dialect, kind: str) -> str:
    field, spelt = (
        text_field(column.name, form, dialect),
        spelling.recall(dialect, column.name, kind),
    )
    is_text = form == "csv" or is_temporal(kind)
    if not is_text and column.type == UNTYPED and kind != "VARCHAR":  # such as "", or {}
        return f"TRY_CAST(TRY_CAST({field} AS JSON) AS {kind})"
    if not is_text and with_open_gaps(column.type, kind) != kind:
        return f"TRY_CAST({field} AS {kind})"
    if is_text and column.type != kind and kind.endswith(("_NS", ")")):
        # A finer type has a shorter range. A value beyond it must fail, and not become null.
        return f"if({spelling.is_absent(field)}, NULL, {spelling.plain(field, spelt)})"
    return spelling.parsed(field, spelt)


def relation(layout: Layout, parts: Sequence[LocalChunk], columns: Sequence[str]) -> str:
    """The rows of these parts: `columns`, `_chunk` and, for blocks, `_block`."""
    types = {column.name.lower(): column.type for column in layout.columns}
    as_text = {name.lower() for name in layout.stated if types[name.lower()] == "VARCHAR"}
    batches: dict[object, list[LocalChunk]] = {}
    apart = {
        number: shape.has_deletes or hides(shape.columns + shape.written, FILE_NUMBER)
        for number in {part.chunk.shape for part in parts}
        for shape in [layout.shapes[number]]
    }
    for number, part in enumerate(parts):
        chunk = part.chunk
        if not layout.shapes[chunk.shape].columns:
            continue  # an empty text file
        values = folders(chunk, layout.shapes[chunk.shape], as_text)
        is_alone = part.blocks is not None or apart[chunk.shape]
        alike = chunk.shape, part.is_copy, part.labels, *values.values()
        batches.setdefault(number if is_alone else alike, []).append(part)
    selects = [_select(layout, batch, columns, types, as_text) for batch in batches.values()]
    if not selects:
        nothing = [f"NULL::{types[name.lower()]} AS {quote(name)}" for name in columns]
        nothing += ["0::UINTEGER AS _chunk", "0::UINTEGER AS _block"]
        return f"(SELECT {', '.join(nothing)} WHERE false)"
    return f"({' UNION ALL '.join(selects)})"


def _select(
    layout: Layout,
    batch: list[LocalChunk],
    columns: Sequence[str],
    types: dict[str, str],
    as_text: set[str],
) -> str:
    first = batch[0]
    shape = layout.shapes[first.chunk.shape]
    wanted, stated = {name.lower() for name in columns}, {name.lower() for name in layout.stated}
    stored = {c.name.lower(): c for c in shape.columns if c.name.lower() in wanted}
    values, originals = {}, dict(zip(shape.columns, shape.written, strict=False))
    for key, column in stored.items():
        if layout.format == "parquet":
            quirks, own = shape.quirks_of(column.name), originals.get(column, column)
            if first.is_copy and own.type == column.type:
                own = column = Column(column.name, as_bytes(column.type, types[key]))
            values[key] = converted(column, quirks, types[key], key in stated, own.type)
        else:
            values[key] = _parsed(column, layout.format, shape.dialect, types[key])
    if labels := first.labels:
        label = f"({labels.start} + {labels.step} * {ROW_NUMBER}::HUGEINT)::BIGINT"
        values[shape.index.lower()] = f"({label})"
    for key, value in folders(first.chunk, shape, as_text).items():
        values[key.lower()] = given(value, types[key.lower()])
    outputs = [
        f"{values.get(name.lower(), 'NULL')}::{types[name.lower()]} AS {quote(name)}"
        for name in columns
    ]
    ids = [part.chunk.id for part in batch]
    which = f"{ids}[{FILE_NUMBER}::BIGINT + 1]" if len(ids) > 1 else str(ids[0])
    outputs.append(f"{which}::UINTEGER AS _chunk")
    spans = {block: rows for block, rows in (first.blocks or {}).items() if rows is not None}
    if first.blocks:
        cases = " ".join(f"WHEN {ROW_NUMBER} < {r.stop} THEN {block}" for block, r in spans.items())
        outputs.append(f"{f'CASE {cases} END' if spans else 0}::UINTEGER AS _block")
    written = as_copied(shape) if first.is_copy else shape
    files = reader(layout.format, [part.path for part in batch], written, types)
    within = (f"{ROW_NUMBER} >= {r.start} AND {ROW_NUMBER} < {r.stop}" for r in spans.values())
    conditions = [f"({' OR '.join(within)})"] if spans else []
    if shape.has_deletes:
        assert first.deleted
        conditions.append(is_live(ROW_NUMBER, first.deleted))
    files += f" WHERE {' AND '.join(conditions)}" if conditions else ""
    doubted = {c.name for c in stored.values() if "statistics" in shape.quirks_of(c.name)}
    if doubted:
        inner = [
            f"unnest([{quote(c.name)}]) AS {quote(c.name)}" if c.name in doubted else quote(c.name)
            for c in stored.values()
        ]
        inner += [FILE_NUMBER] * (len(ids) > 1) + [ROW_NUMBER] * bool(spans or labels)
        files = f"(SELECT {', '.join(inner)} FROM {files})"
    return f"SELECT {', '.join(outputs)} FROM {files}"
