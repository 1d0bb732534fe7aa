"""Another type for the plain values in an Arrow column, however deep they lie."""

from collections.abc import Callable

import pyarrow as pa

from foresum.model.arrow.taking import members_of, taken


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
    return with_children(array, inner, fields)


def children(array: pa.Array) -> list[pa.Array]:
    """One for each field of its type. It must be no slice."""
    kind = array.type
    if pa.types.is_struct(kind) or pa.types.is_union(kind):
        return [array.field(i) for i in range(kind.num_fields)]
    return [array.run_ends, array.values] if pa.types.is_run_end_encoded(kind) else [array.values]


def with_children(array: pa.Array, inner: list[pa.Array], fields: list[pa.Field]) -> pa.Array:
    """Arrow's cast knows few containers, and cuts short a list's members of the null type."""
    kind = _holding(array.type, [f.with_type(c.type) for f, c in zip(fields, inner, strict=True)])
    own = array.buffers()[: kind.num_buffers]
    return pa.Array.from_buffers(kind, len(array), own, offset=array.offset, children=inner)


def _holding(kind: pa.DataType, fields: list[pa.Field]) -> pa.DataType:
    types = pa.types
    if types.is_struct(kind):
        return pa.struct(fields)
    if types.is_union(kind):
        return pa.union(fields, kind.mode, kind.type_codes)
    if types.is_run_end_encoded(kind):
        return pa.run_end_encoded(*(field.type for field in fields))
    if types.is_map(kind):
        return pa.map_(*fields[0].type, keys_sorted=kind.keys_sorted)
    if types.is_list_view(kind):
        return pa.list_view(*fields)
    if types.is_large_list_view(kind):
        return pa.large_list_view(*fields)
    if types.is_large_list(kind):
        return pa.large_list(*fields)
    return pa.list_(fields[0], getattr(kind, "list_size", -1))
