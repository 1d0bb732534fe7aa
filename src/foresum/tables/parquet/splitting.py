"""Plain copies of Parquet values that DuckDB cannot decode. One lasts as long as its query.

DuckDB takes BYTE_STREAM_SPLIT for integers and floats, but not for values of a fixed length:
decimals, half-precision floats, UUIDs and bytes. Arrow reads those, and writes them again.
Nor does DuckDB read text that is not UTF-8, so text that is stated as BLOB is copied as bytes.
"""

import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from itertools import accumulate, pairwise
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.engine import Engine, quote
from foresum.model.sql.nesting import fields_of, members_of
from foresum.model.table import Column, Shape
from foresum.tables.conversion import as_bytes
from foresum.tables.parquet.footers import Stored, leaves, read_footer, stored_columns
from foresum.tables.parquet.proving import BATCH_ROWS
from foresum.tables.relation import LocalChunk, as_copied, reader


def is_split(stored: list[Stored]) -> bool:
    is_fixed = any(one.part.physical_type == "FIXED_LEN_BYTE_ARRAY" for one in stored[:1])
    return is_fixed and any("BYTE_STREAM_SPLIT" in one.part.encodings for one in stored)


@contextmanager
def readable(
    engine: Engine, part: LocalChunk, shape: Shape, wanted: Mapping[str, str]
) -> Iterator[LocalChunk]:
    """The part itself, or a copy of just its blocks and the `wanted` columns.

    Those are by lower-case name, each with its type in the table.
    """
    footer = read_footer(Path(part.path))
    stored, pairs = stored_columns(footer), zip(shape.columns, leaves(footer), strict=True)
    columns = {column.name: own for column, own in pairs if column.name.lower() in wanted}
    numbers = [leaf for own in columns.values() for leaf in own]
    owns = dict(zip(shape.columns, shape.written, strict=False))
    kinds = {  # text stays text in a column whose fields are stored under other names
        c.name: as_bytes(c.type, wanted[c.name.lower()]) if owns.get(c, c).type == c.type else ""
        for c in shape.columns
        if c.name in columns
    }
    has_bytes = any(kinds.get(c.name) not in (None, "", c.type) for c in shape.columns)
    if not (has_bytes or any(is_split(stored[leaf]) for leaf in numbers)):
        yield part
        return
    spans = {block: rows for block, rows in (part.blocks or {}).items() if rows is not None}
    spans = {} if part.deleted or part.labels else spans  # so that each row keeps its number
    with tempfile.NamedTemporaryFile(prefix="foresum-") as copy:
        _write(part.path, copy.name, list(spans or range(footer.num_row_groups)), numbers, kinds)
        engine.allow([part.path, copy.name])
        select = f"SELECT {', '.join(map(quote, columns))} FROM "
        own, copied = (
            engine.describe(select + reader("parquet", [path], each))
            for path, each in ((part.path, shape), (copy.name, as_copied(shape)))
        )
        expected = (Column(column.name, kinds[column.name] or column.type) for column in own)
        if changed := [column.name for column in expected if column not in copied]:
            raise ValueError(
                f"{changed[0]} cannot be read beside text that is stated as BLOB. Rewrite the file"
                if has_bytes
                else f"{changed[0]} cannot be read with fixed-length values that are in "
                "BYTE_STREAM_SPLIT. Write those in another encoding"
            )
        ends = pairwise(accumulate(map(len, spans.values()), initial=0))
        blocks = {block: range(*pair) for block, pair in zip(spans, ends, strict=True)}
        yield part._replace(path=copy.name, blocks=blocks or part.blocks, is_copy=True)


def _write(
    path: str, copy: str, groups: list[int], numbers: list[int], kinds: Mapping[str, str]
) -> None:
    """DuckDB reads INT96 times to the microsecond, which also reaches every year."""
    with pq.ParquetFile(path, coerce_int96_timestamp_unit="us", pre_buffer=False) as file:
        stored = file.reader.read_row_groups([], numbers).rename_columns(list(kinds)).schema
        schema = pa.schema(map(_with_bytes, stored, kinds.values()), stored.metadata)
        with pq.ParquetWriter(copy, schema, compression="none", write_statistics=False) as writer:
            for group in groups:
                for batch in file.reader.iter_batches(BATCH_ROWS, [group], numbers, False):
                    writer.write_batch(pa.record_batch(batch.columns, stored).cast(schema))


def _with_bytes(field: pa.Field, kind: str) -> pa.Field:
    """With bytes wherever `kind`, which is nested alike, has a BLOB."""
    own = field.type
    if "BLOB" not in kind:
        return field
    if kind.endswith("[]"):
        return field.with_type(pa.large_list(_with_bytes(own.value_field, kind[:-2])))
    if kind.startswith("MAP("):
        entry = map(_with_bytes, (own.key_field, own.item_field), members_of(kind))
        return field.with_type(pa.map_(*entry))
    if kind.startswith("STRUCT("):
        inner = (each for _, each in fields_of(kind))
        return field.with_type(pa.struct(list(map(_with_bytes, own, inner))))
    return field.with_type(pa.large_binary()) if kind == "BLOB" else field
