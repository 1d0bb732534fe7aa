"""What Iceberg asks of a data file: an id on each field, and statistics for its manifest."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import count
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.engine import literal
from foresum.model.sql.nesting import iceberg_fields
from foresum.model.table import Column
from foresum.tables.stores import s3

FIELD_ID = b"PARQUET:field_id"
MOST_BOUND_BYTES = 64
"""A longer bound may have been cut short."""
NUMBER_BYTES = {"INT32": 4, "INT64": 8}


def field_ids(columns: Sequence[Column]) -> str:
    """For DuckDB's COPY. They are numbered as Iceberg numbers the fields of a new table."""
    serial = count(1)

    def spelt(fields: Sequence[tuple[str, str]]) -> list[str]:
        numbered = [(name, next(serial), iceberg_fields(kind)) for name, kind in fields]
        return [
            f"{literal(name)}: {{{', '.join([f'__duckdb_field_id: {id}', *spelt(inner)])}}}"
            for name, id, inner in numbered
        ]

    return f"{{{', '.join(spelt([(column.name, column.type) for column in columns]))}}}"


def named_ids(fields: Any) -> Iterator[tuple[str, bytes | None]]:
    """Of an Arrow schema or struct, at every depth. Only a struct's fields have names."""
    for field in fields:
        yield field.name.lower(), (field.metadata or {}).get(FIELD_ID)
        if pa.types.is_struct(kind := field.type):
            yield from named_ids(kind)
        elif kind.num_fields:
            inner = (kind.key_field, kind.item_field) if pa.types.is_map(kind) else [kind.field(0)]
            yield from named_ids(each.with_name("_") for each in inner)


def footer_of(path: str) -> tuple[pq.FileMetaData, pa.Schema]:
    """Only this schema, and not the footer's own, tells a UUID from other bytes."""
    source: str | pa.BufferReader = path
    if s3.is_url(path):
        version = s3.current(path)
        length = int.from_bytes(s3.read(version, version.size - 8, version.size - 4), "little")
        footer = s3.read(version, version.size - 8 - length, version.size)
        source = pa.BufferReader(b"PAR1" + footer)
    with pq.ParquetFile(source) as file:
        return file.metadata, file.schema_arrow


def statistics(footer: pq.FileMetaData) -> dict[str, Any]:
    """Of the plain columns, as a manifest has them. A table's columns have their places as ids."""
    names = "column_sizes", "value_counts", "null_value_counts", "lower_bounds", "upper_bounds"
    sizes, values, nulls, lows, highs = found = [dict[int, Any]() for _ in names]
    groups, leaf = [footer.row_group(n) for n in range(footer.num_row_groups)], 0
    for id, field in enumerate(footer.schema.to_arrow_schema(), 1):
        chunks, leaf = [group.column(leaf) for group in groups], leaf + _leaves(field.type)
        if field.type.num_fields or not chunks:
            continue
        sizes[id], values[id] = sum(c.total_compressed_size for c in chunks), footer.num_rows
        if all(c.is_stats_set and c.statistics.has_null_count for c in chunks):
            nulls[id] = sum(c.statistics.null_count for c in chunks)
            filled = [c.statistics for c in chunks if c.statistics.null_count < c.num_values]
            if filled and all(each.has_min_max for each in filled):
                with suppress(ValueError):
                    lows[id], highs[id] = _bounds(field.type, filled)
    return dict(zip(names, found, strict=True))


def _leaves(kind: pa.DataType) -> int:
    return sum(_leaves(kind.field(n).type) for n in range(kind.num_fields)) or 1


def _bounds(kind: pa.DataType, ranges: list[pq.Statistics]) -> tuple[bytes, bytes]:
    """Raises `ValueError` for floats, whose NaNs would have to be counted, and for long text."""
    ends = [end for each in ranges for end in (each.min_raw, each.max_raw)]
    if pa.types.is_decimal(kind):
        whole = [e if isinstance(e, int) else int.from_bytes(e, signed=True) for e in ends]
        low, high = (
            n.to_bytes((n + (n < 0)).bit_length() // 8 + 1, signed=True)
            for n in (min(whole), max(whole))
        )
    elif size := NUMBER_BYTES.get(ranges[0].physical_type):
        low, high = (n.to_bytes(size, "little", signed=True) for n in (min(ends), max(ends)))
    elif pa.types.is_string(kind) and max(map(len, ends)) <= MOST_BOUND_BYTES:
        low, high = min(ends), max(ends)
    else:
        raise ValueError(f"{kind} has no bounds")
    return low, high
