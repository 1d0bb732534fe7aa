"""Rows and members of an Arrow array of any type.

Arrow's own `take` knows neither views of text nor runs. Its `flatten` gives each member of a struct
a bitmap of nulls, and aborts the process if that member can have none.
"""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

Rows = NDArray[np.int64]

NULL = -1
UNVIEWED = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}


def members_of(array: pa.Array) -> list[pa.Array]:
    """Those of a struct, which are null where it is."""
    kinds = (getattr(field.type, "storage_type", field.type) for field in array.type)
    if not any(isinstance(kind, pa.UnionType | pa.RunEndEncodedType) for kind in kinds):
        return list(array.flatten())
    whole = taken(array) if array.null_count else array
    return [whole.field(i) for i in range(array.type.num_fields)]


def taken(array: pa.Array, indices: pa.Array | None = None) -> pa.Array:
    """Those rows, or all. Nothing lies under a null or outside them, except in a dictionary."""
    if indices is None:
        return _taken(array, np.arange(len(array)))
    return _taken(array, indices.cast(pa.int64()).fill_null(NULL).to_numpy())


def _taken(array: pa.Array, rows: Rows) -> pa.Array:
    kind = array.type
    if isinstance(array, pa.ExtensionArray):
        return pa.ExtensionArray.from_storage(kind, _taken(array.storage, rows))
    if pa.types.is_dictionary(kind):
        places = _taken(array.indices, rows)
        return pa.DictionaryArray.from_arrays(places, array.dictionary, ordered=kind.ordered)
    if pa.types.is_union(kind):
        return _union(array, rows)
    if pa.types.is_run_end_encoded(kind):
        return _runs(array, rows)
    if array.null_count:
        rows = np.where(_at(array.is_valid(), rows, 0), rows, NULL)
    valid = pa.array(rows != NULL).buffers()[1]
    if pa.types.is_struct(kind):
        members = [_taken(array.field(i), rows) for i in range(kind.num_fields)]
        return pa.Array.from_buffers(kind, len(rows), [valid], children=members)
    if kind.num_fields:
        own, items = _lists(array, rows)
        inner = [_taken(array.values, items)]
        return pa.Array.from_buffers(kind, len(rows), [valid, *own], children=inner)
    indices = pa.array(rows, mask=rows == NULL)
    return array.cast(UNVIEWED.get(kind, kind)).take(indices).cast(kind)


def _at(numbers: pa.Array, rows: Rows, otherwise: int) -> Rows:
    return np.append(numbers.to_numpy(zero_copy_only=False), otherwise).astype(np.int64)[rows]


def _buffer(numbers: Rows, kind: pa.DataType) -> pa.Buffer:
    return pa.array(numbers, kind).buffers()[1]


def _own(array: pa.Array, place: int, kind: pa.DataType) -> pa.Array:
    """The numbers in one of its buffers. Arrow's accessors for unions ignore that it is a slice."""
    if not len(array):
        return pa.array([], kind)
    buffers = [None, array.buffers()[place]]
    return pa.Array.from_buffers(kind, len(array), buffers, offset=array.offset)


def _lists(array: pa.Array, rows: Rows) -> tuple[list[pa.Buffer], Rows]:
    """The buffers that bound those lists, and the places of their items."""
    kind = array.type
    if pa.types.is_fixed_size_list(kind):
        items = (array.offset + rows[:, None]) * kind.list_size + np.arange(kind.list_size)
        return [], np.where(rows[:, None] == NULL, NULL, items).ravel()
    width, is_view = array.offsets.type, isinstance(array, pa.ListViewArray | pa.LargeListViewArray)
    starts = _at(_own(array, 1, width), rows, 0)
    sizes = _at(array.sizes, rows, 0) if is_view else _at(array.offsets[1:], rows, 0) - starts
    bounds = np.append(0, sizes.cumsum())
    own = [bounds[:-1], sizes] if is_view else [bounds]
    items = np.repeat(starts - bounds[:-1], sizes) + np.arange(bounds[-1])
    return [_buffer(numbers, width) for numbers in own], items


def _union(array: pa.Array, rows: Rows) -> pa.Array:
    """It has no nulls of its own, so a null is one of its first member."""
    kind = array.type
    tags = _at(_own(array, 1, pa.int8()), rows, kind.type_codes[0])
    own = [None, _buffer(tags, pa.int8())]
    if kind.mode == "sparse":
        parts = [np.where(tags == code, rows, NULL) for code in kind.type_codes]
    else:
        places, offsets = _at(_own(array, 2, pa.int32()), rows, NULL), np.zeros_like(rows)
        parts = [places[tags == code] for code in kind.type_codes]
        for code, part in zip(kind.type_codes, parts, strict=True):
            offsets[tags == code] = np.arange(len(part))
        own.append(_buffer(offsets, pa.int32()))
    members = [_taken(array.field(i), part) for i, part in enumerate(parts)]
    return pa.Array.from_buffers(kind, len(rows), own, children=members)


def runs_at(array: pa.Array, rows: Rows) -> Rows:
    """The number of the run that each of those rows is in."""
    found = np.searchsorted(array.run_ends.to_numpy(), array.offset + rows, side="right")
    return np.where(rows == NULL, NULL, found)


def _runs(array: pa.Array, rows: Rows) -> pa.Array:
    runs = runs_at(array, rows)
    last = np.flatnonzero(np.diff(runs, append=NULL - 1))
    parts = [pa.array(last + 1, array.type.run_end_type), _taken(array.values, runs[last])]
    return pa.Array.from_buffers(array.type, len(rows), [None], children=parts)
