"""An upload's rows, without whatever else came in their buffers.

A frame that was filtered still holds what it lost: in a categorical's dictionary, behind a string
view, or under a null. So each column is built again from what its rows show.
Metadata goes too, as Polars lists all of an Enum's values there.
"""

import pyarrow as pa
import pyarrow.compute as pc

from foresum.coordinator.catalog import categories
from foresum.coordinator.catalog.retyping import bare
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.taking import taken


def rewritten(data: bytes | memoryview) -> memoryview:
    rows = categories.narrowed(table_from_bytes(data))
    fields = [bare(field) for field in rows.schema]
    columns = [_values(c.cast(field.type)) for c, field in zip(rows.columns, fields, strict=True)]
    return table_to_bytes(pa.table(columns, schema=pa.schema(fields)))


def _values(column: "pa.ChunkedArray") -> "pa.ChunkedArray":
    return pa.chunked_array((_without_unused(taken(c)) for c in column.chunks), column.type)


def _without_unused(array: "pa.Array") -> "pa.Array":
    """Of an array that was taken, only the dictionaries hold more than its rows show."""
    kind = array.type
    if isinstance(array, pa.ExtensionArray):
        return pa.ExtensionArray.from_storage(kind, _without_unused(array.storage))
    if pa.types.is_dictionary(kind):
        used = array.indices.unique().drop_null().sort()
        places = pc.index_in(array.indices, used).cast(kind.index_type)
        values = _without_unused(taken(array.dictionary, used))
        return pa.DictionaryArray.from_arrays(places, values, ordered=kind.ordered)
    if not kind.num_fields:
        return array
    if pa.types.is_struct(kind) or pa.types.is_union(kind):
        parts = [array.field(i) for i in range(kind.num_fields)]
    else:
        parts = [array.run_ends] if pa.types.is_run_end_encoded(kind) else []
        parts.append(array.values)
    own = array.buffers()[: kind.num_buffers]
    return pa.Array.from_buffers(kind, len(array), own, children=list(map(_without_unused, parts)))
