"""A column with nothing but what its rows show, and its type."""

from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from foresum.coordinator.catalog.uploads import categories
from foresum.model.arrow.crossing import STORED
from foresum.model.arrow.nesting import children, with_children
from foresum.model.arrow.taking import taken

TYPE_NOTES = b"ARROW:", STORED, categories.PART


def trimmed(rows: pa.Table, places: Iterable[int]) -> pa.Table:
    for place in places:
        column = _values(rows[place])
        rows = rows.set_column(place, _bare(rows.field(place)).with_type(column.type), column)
    return rows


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
