"""An upload's rows, without whatever else came in their buffers.

A frame that was filtered still holds what it lost: in a categorical's dictionary, behind a string
view, or under a null. Parquet stores only the values, so each column is taken through it.
Metadata goes too, as Polars lists all of an Enum's values there.
"""

from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.model.codec import table_from_bytes, table_to_bytes

UNVIEWED = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}


def rewritten(data: bytes | memoryview) -> memoryview:
    rows = table_from_bytes(data)
    fields = [_bare(field) for field in rows.schema]
    columns = [_values(c.cast(field.type)) for c, field in zip(rows.columns, fields, strict=True)]
    return table_to_bytes(pa.table(columns, schema=pa.schema(fields)))


def _bare(field: "pa.Field") -> "pa.Field":
    """With only the metadata that names a type, and no dictionary that Parquet cannot take."""
    kind = field.type
    inner = [_bare(kind.field(i)) for i in range(kind.num_fields)]
    if pa.types.is_dictionary(kind):
        values = UNVIEWED.get(kind.value_type, kind.value_type)
        kind = pa.dictionary(kind.index_type, values, kind.ordered)
    elif pa.types.is_struct(kind):
        kind = pa.struct(inner)
    elif pa.types.is_map(kind):
        kind = pa.map_(*inner[0].type, keys_sorted=kind.keys_sorted)
    elif pa.types.is_large_list(kind):
        kind = pa.large_list(*inner)
    elif pa.types.is_list(kind) or pa.types.is_fixed_size_list(kind):
        kind = pa.list_(inner[0], getattr(kind, "list_size", -1))
    metadata = {k: v for k, v in (field.metadata or {}).items() if k.startswith(b"ARROW:")}
    return pa.field(field.name, kind, field.nullable, metadata or None)


def _values(column: "pa.ChunkedArray") -> "pa.ChunkedArray":
    with suppress(pa.ArrowException):  # it has no intervals or unions
        sink = pa.BufferOutputStream()
        pq.write_table(pa.table([column], ["v"]), sink, compression="none", use_dictionary=False)
        return pq.ParquetFile(pa.BufferReader(sink.getvalue())).read()[0].cast(column.type)
    return column
