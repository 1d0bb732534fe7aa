"""Another type for the plain values in an Arrow column, however deep they lie."""

from collections.abc import Callable

import pyarrow as pa

from foresum.model.taking import members_of, taken


def with_leaves(column: pa.ChunkedArray, change: Callable[[pa.Array], pa.Array]) -> pa.ChunkedArray:
    """`change` gives plain values of another type, or the very array that it was given."""
    pieces = column.chunks or [pa.nulls(0, column.type)]
    changed = [_changed(piece, change) for piece in pieces]
    return column if changed[0] is pieces[0] else pa.chunked_array(changed)


def _changed(array: pa.Array, change: Callable[[pa.Array], pa.Array]) -> pa.Array:
    kind, types = array.type, pa.types
    if types.is_struct(kind):
        parts = members_of(array)
    elif types.is_dictionary(kind):
        parts = [array.dictionary]
    elif isinstance(array, pa.ListArray | pa.LargeListArray | pa.FixedSizeListArray):
        parts = [array.values]
    else:
        return change(array)
    inner = [_changed(part, change) for part in parts]
    if all(new is old for new, old in zip(inner, parts, strict=True)):
        return array
    if types.is_dictionary(kind):
        return taken(inner[0], array.indices)
    fields = [kind.field(i).with_type(each.type) for i, each in enumerate(inner)]
    if types.is_struct(kind):
        return pa.StructArray.from_arrays(inner, fields=fields, mask=array.is_null())
    if types.is_map(kind):
        other = pa.map_(*fields[0].type)
    elif types.is_large_list(kind):
        other = pa.large_list(*fields)
    else:
        other = pa.list_(fields[0], getattr(kind, "list_size", -1))
    own = array.buffers()[: kind.num_buffers]
    return pa.Array.from_buffers(other, len(array), own, offset=array.offset, children=inner)
