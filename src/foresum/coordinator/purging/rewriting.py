"""An upload's rows, without whatever else came in their buffers.

A frame that was filtered still holds what it lost: in a categorical's dictionary, behind a string
view, or under a null. Parquet stores only the values, so each column is taken through it.
Metadata goes too, as Polars lists all of an Enum's values there.
"""

from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.coordinator.catalog.retyping import bare
from foresum.model.codec import table_from_bytes, table_to_bytes


def rewritten(data: bytes | memoryview) -> memoryview:
    rows = table_from_bytes(data)
    fields = [bare(field) for field in rows.schema]
    columns = [_values(c.cast(field.type)) for c, field in zip(rows.columns, fields, strict=True)]
    return table_to_bytes(pa.table(columns, schema=pa.schema(fields)))


def _values(column: "pa.ChunkedArray") -> "pa.ChunkedArray":
    with suppress(pa.ArrowException):  # it has no intervals or unions
        sink = pa.BufferOutputStream()
        pq.write_table(pa.table([column], ["v"]), sink, compression="none", use_dictionary=False)
        return pq.ParquetFile(pa.BufferReader(sink.getvalue())).read()[0].cast(column.type)
    return column
