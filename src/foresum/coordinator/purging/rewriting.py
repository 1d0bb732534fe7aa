"""An upload's rows, without whatever else came in their buffers.

A frame that was filtered still holds what it lost: in a categorical's dictionary, behind a string
view, or under a null. Parquet stores only the values, so each column is taken through it, or
its parts are if Parquet cannot hold it.
Metadata goes too, as Polars lists all of an Enum's values there.
"""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from foresum.coordinator.catalog import categories
from foresum.coordinator.catalog.retyping import bare
from foresum.model.codec import table_from_bytes, table_to_bytes


def rewritten(data: bytes | memoryview) -> memoryview:
    rows = categories.narrowed(table_from_bytes(data))
    fields = [bare(field) for field in rows.schema]
    columns = [_values(c.cast(field.type)) for c, field in zip(rows.columns, fields, strict=True)]
    return table_to_bytes(pa.table(columns, schema=pa.schema(fields)))


def _values(column: "pa.ChunkedArray") -> "pa.ChunkedArray":
    with suppress(pa.ArrowException):  # it has no intervals, unions or null categories
        sink = pa.BufferOutputStream()
        pq.write_table(pa.table([column], ["v"]), sink, compression="none", use_dictionary=False)
        return pq.ParquetFile(pa.BufferReader(sink.getvalue())).read()[0].cast(column.type)
    return pa.chunked_array(map(_taken_apart, column.chunks), column.type)


def _part(array: "pa.Array") -> "pa.Array":
    return _values(pa.chunked_array([array])).combine_chunks()


def _taken_apart(array: "pa.Array") -> "pa.Array":
    """Put together again from the parts that its rows show."""
    kind, nulls = array.type, array.is_null()
    if pa.types.is_dictionary(kind):
        used = array.indices.unique().drop_null().sort()
        places = pc.index_in(array.indices, used).cast(kind.index_type)
        values = _part(array.dictionary.take(used))
        return pa.DictionaryArray.from_arrays(places, values, ordered=kind.ordered)
    if pa.types.is_struct(kind):
        members = list(map(_part, array.flatten()))
        return pa.StructArray.from_arrays(members, fields=list(kind), mask=nulls)
    if pa.types.is_union(kind):
        return _union(array.take(np.arange(len(array))))
    # To take rows leaves out what lies under a null, or outside every list.
    array = array.take(pa.array(np.arange(len(array)), mask=nulls.to_numpy(zero_copy_only=False)))
    if not kind.num_fields:
        return array
    own = array.buffers()[: kind.num_buffers]
    return pa.Array.from_buffers(kind, len(array), own, children=[_part(array.values)])


def _union(array: "pa.UnionArray") -> "pa.Array":
    """Each member of a sparse one has a value in every row."""
    kind, tags = array.type, array.type_codes.to_numpy()
    members = [array.field(i) for i in range(kind.num_fields)]
    if kind.mode == "sparse":
        masks = (pa.array(np.arange(len(array)), mask=tags != code) for code in kind.type_codes)
        members = [member.take(mask) for member, mask in zip(members, masks, strict=True)]
    own = array.buffers()[: kind.num_buffers]
    return pa.Array.from_buffers(kind, len(array), own, children=list(map(_part, members)))
