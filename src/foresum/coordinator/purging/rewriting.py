"""An upload's rows, without whatever else came in their buffers.

A frame that was filtered still holds what it lost: in a categorical's dictionary, behind a string
view, or under a null. So each column is built again from what its rows show.
Metadata goes too, as Polars lists all of an Enum's values there.
"""

import pyarrow as pa
import pyarrow.compute as pc

from foresum.coordinator.catalog import categories
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.crossing import STORED
from foresum.model.nesting import children, with_children
from foresum.model.taking import taken

TYPE_NOTES = b"ARROW:", STORED, categories.PART


def rewritten(data: bytes | memoryview) -> memoryview:
    rows = categories.narrowed(table_from_bytes(data))
    columns = list(map(_values, rows.columns))
    fields = [_bare(f).with_type(c.type) for f, c in zip(rows.schema, columns, strict=True)]
    return table_to_bytes(pa.table(columns, schema=pa.schema(fields)))


def _bare(field: "pa.Field") -> "pa.Field":
    """With only the metadata that names a type."""
    metadata = {k: v for k, v in (field.metadata or {}).items() if k.startswith(TYPE_NOTES)}
    return pa.field(field.name, field.type, field.nullable, metadata or None)


def _values(column: "pa.ChunkedArray") -> "pa.ChunkedArray":
    pieces = column.chunks or [pa.nulls(0, column.type)]
    return pa.chunked_array(_without_unused(taken(piece)) for piece in pieces)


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
    parts = list(map(_without_unused, children(array)))
    return with_children(array, parts, [_bare(kind.field(i)) for i in range(kind.num_fields)])
