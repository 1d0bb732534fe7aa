"""How large an Arrow array would be with every value spelt out, found without spelling any.

Dictionaries, runs and views can each name one value many times, and can hold each other.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from foresum.model.arrow.taking import UNVIEWED, Rows

Sizes = NDArray[np.float64]

OFFSET_BYTES = 4


def spelt_bytes(array: pa.Array) -> float:
    """Every value counts for at least a byte."""
    return float(_between(array, np.array([0]), np.array([len(array)]))[0])


def _between(array: pa.Array, starts: Rows, ends: Rows) -> Sizes:
    """The bytes of each of those spans of rows."""
    kind, counts = array.type, (ends - starts).astype(np.float64)
    if not counts.any():
        return counts
    if isinstance(array, pa.ExtensionArray):
        return _between(array.storage, starts, ends)
    if isinstance(kind, pa.StructType | pa.SparseUnionType) and kind.num_fields:
        members = (_between(array.field(i), starts, ends) for i in range(kind.num_fields))
        return sum(members, np.zeros_like(counts))
    if isinstance(kind, pa.FixedSizeListType):
        first, last = ((array.offset + rows) * kind.list_size for rows in (starts, ends))
        return np.maximum(counts, _between(array.values, first, last))
    if isinstance(kind, pa.RunEndEncodedType):
        edges = np.append(0, _numbers(array.run_ends))
        runs = np.arange(len(edges) - 1)
        totals = np.append(0, np.cumsum(np.diff(edges) * _between(array.values, runs, runs + 1)))
        before, after = (np.interp(array.offset + rows, edges, totals) for rows in (starts, ends))
        return np.asarray(after - before)
    if (sizes := _of_each(array)) is None:
        return counts * (1 if kind.num_buffers < 2 else max(kind.bit_width // 8, 1))
    totals = np.append(0, np.cumsum(sizes))
    return np.asarray(totals[ends] - totals[starts])


def _of_each(array: pa.Array) -> Sizes | None:
    """The bytes of each row. None if its type has one width."""
    kind = array.type
    if pa.types.is_dictionary(kind):
        places = _numbers(array.indices)
        ends = places + _numbers(array.indices.is_valid())
        return np.maximum(1, _between(array.dictionary, places, ends))
    if isinstance(kind, pa.DenseUnionType):
        tags, places = _buffer(array, 1, np.int8), _buffer(array, 2, np.int32)
        sizes = np.zeros(len(array))
        for member, code in enumerate(kind.type_codes):
            own = places[tags == code]
            sizes[tags == code] = _between(array.field(member), own, own + 1)
        return sizes
    if kind.num_fields:
        lengths = _numbers(pc.list_value_length(array)) if _is_view(kind) else None
        width = np.int32 if array.offsets.type == pa.int32() else np.int64
        offsets = _buffer(array, 1, width, extra=lengths is None)
        lengths = np.diff(offsets) if lengths is None else lengths
        starts = offsets[: len(array)] * (lengths > 0)
        return OFFSET_BYTES + _between(array.values, starts, starts + lengths)
    if kind in UNVIEWED:  # each view is four numbers, and the first is a length
        lengths = _buffer(array, 1, np.int32, step=4) * _numbers(array.is_valid())
        return OFFSET_BYTES + lengths.astype(np.float64)
    if kind.num_buffers == 3:
        return OFFSET_BYTES + _numbers(pc.binary_length(array)).astype(np.float64)
    return None


def _is_view(kind: pa.DataType) -> bool:
    return isinstance(kind, pa.ListViewType | pa.LargeListViewType)


def _numbers(array: pa.Array) -> Rows:
    return np.asarray(array.cast(pa.int64()).fill_null(0))


def _buffer(array: pa.Array, place: int, kind: type, step: int = 1, extra: int = 0) -> Rows:
    count = (array.offset + len(array) + extra) * step
    numbers: Rows = np.frombuffer(array.buffers()[place], kind, count)
    return numbers[array.offset * step :: step].astype(np.int64)
