"""An upload's rows, without whatever else came in their buffers.

A frame that was filtered still holds what it lost: in a categorical's dictionary, behind a string
view, or under a null. Parquet stores only the values, so each column is taken through it.
"""

from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.model.codec import table_from_bytes, table_to_bytes


def rewritten(data: bytes | memoryview) -> memoryview:
    rows = table_from_bytes(data)
    return table_to_bytes(pa.table(list(map(_values, rows.columns)), schema=rows.schema))


def _values(column: "pa.ChunkedArray") -> "pa.ChunkedArray":
    with suppress(pa.ArrowException):  # it has no intervals or unions
        sink = pa.BufferOutputStream()
        pq.write_table(pa.table([column], ["v"]), sink, compression="none", use_dictionary=False)
        return pq.ParquetFile(pa.BufferReader(sink.getvalue())).read()[0].cast(column.type)
    return column
