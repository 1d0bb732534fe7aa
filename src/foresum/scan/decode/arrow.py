"""Vectors from Arrow's arrays, and back."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.scan.decode.numbering import Texts
from foresum.scan.decode.vector import Unsupported, Values, Vector, own_codes, take

_DTYPES = {pa.from_numpy_dtype(np.dtype(code)).id: np.dtype(code) for code in "bhiqBHIQfd"}
_DTYPES |= {pa.date32().id: np.dtype(np.int32), pa.timestamp("s").id: np.dtype(np.int64)}
_TEXTS = {pa.string().id, pa.large_string().id, pa.string_view().id}
_types: dict[tuple[str, str], pa.DataType] = {}


def arrow_type(engine: Engine, kind: str, time_zone: str = "UTC") -> pa.DataType:
    """The one in which DuckDB gives this type of its own."""
    if (kind, time_zone) not in _types:
        with engine.in_time_zone(time_zone):
            _types[kind, time_zone] = engine.query(f"SELECT NULL::{kind} AS x").schema.types[0]
    return _types[kind, time_zone]


def from_arrow(array: pa.Array | pa.ChunkedArray, texts: Texts) -> Vector:
    """Times keep the array's unit, and decimals its scale."""
    if isinstance(array, pa.ChunkedArray):
        array = array.chunk(0) if array.num_chunks == 1 else array.combine_chunks()
    if pa.types.is_dictionary(array.type):
        entries = from_arrow(array.dictionary, texts)
        indices = array.indices.fill_null(0) if array.null_count else array.indices
        codes = np.add(stored_numbers(indices), 1, dtype=np.uint32, casting="unsafe")
        if entries.has_nulls:
            codes = take(np.append(np.uint32(0), entries.codes), codes)
        values, has_nulls = entries.values, entries.has_nulls
    else:
        codes, has_nulls = own_codes(len(array)), False
        values = _texts(array, texts) if _is_text(array.type) else _numbers(array)
    if array.null_count:
        codes, has_nulls = codes * array.is_valid().to_numpy(zero_copy_only=False), True
    return Vector(codes, values, has_nulls)


def to_arrow(vector: Vector, kind: pa.DataType, texts: Texts) -> pa.Array:
    is_null = vector.codes == 0 if vector.has_nulls else None
    return values_to_arrow(vector.by_row()[1:], is_null, kind, texts)


def values_to_arrow(
    values: Values, is_null: Values | None, kind: pa.DataType, texts: Texts
) -> pa.Array:
    """Takes a value for each row, as a vector holds it. A double may be given as its bits."""
    rows = len(values)
    if _is_text(kind):
        numbers = pa.array(values, mask=is_null)
        return pc.take(texts.array(), numbers, boundscheck=False).cast(kind)
    if pa.types.is_boolean(kind):
        values = np.packbits(values != 0, bitorder="little")
    elif pa.types.is_decimal(kind):
        values = np.stack([values, values >> 63], axis=1)
    elif pa.types.is_floating(kind):
        values = values.view(np.float64).astype(f"f{kind.byte_width}", copy=False)
    else:
        values = values.astype(f"i{kind.byte_width}", copy=False)
    bitmap = None if is_null is None else pa.py_buffer(np.packbits(~is_null, bitorder="little"))
    return pa.Array.from_buffers(kind, rows, [bitmap, pa.py_buffer(values)])


def _is_text(kind: pa.DataType) -> bool:
    return kind.id in _TEXTS


def _texts(array: pa.Array, texts: Texts) -> Values:
    if array.type == pa.string_view():
        array = array.cast(pa.large_string())
    if not len(array):
        return np.zeros(1, np.int64)
    _, ends, data = array.buffers()
    offsets = np.frombuffer(ends, np.int32 if array.type == pa.string() else np.int64)
    offsets = offsets[array.offset : array.offset + len(array) + 1].astype(np.int64)
    spans = offsets - offsets[0]
    heap = np.empty(spans[-1] + 8, np.uint8)
    heap[:-8] = np.frombuffer(data or b"", np.uint8)[offsets[0] : offsets[-1]]
    return texts.number(heap, spans[:-1], spans[1:])


def _numbers(array: pa.Array) -> Values:
    """A zero, and then each value, which is zero where it is null."""
    values = np.zeros(len(array) + 1, np.float64 if pa.types.is_floating(array.type) else np.int64)
    if array.null_count < len(array):
        is_valid = array.is_valid().to_numpy(zero_copy_only=False) if array.null_count else True
        np.copyto(values[1:], stored_numbers(array, is_valid), "unsafe", is_valid)
    return values


def stored_numbers(array: pa.Array, is_valid: Values | bool = True) -> Values:
    """Gives the values in their own width, with no copy. Those of nulls mean nothing."""
    kind, span = array.type, slice(array.offset, array.offset + len(array))
    data = array.buffers()[-1] or b""
    if pa.types.is_boolean(kind):
        return np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little")[span]
    if pa.types.is_decimal128(kind):
        words = np.frombuffer(data, np.int64, 2 * span.stop).reshape(-1, 2)[span]
        if ((words[:, 1] != words[:, 0] >> 63) & is_valid).any():
            raise Unsupported("a number of over 64 bits")
        return words[:, 0]
    if kind.id not in _DTYPES:
        raise Unsupported(f"Arrow's type {kind}")
    stored = np.frombuffer(data, _DTYPES[kind.id], span.stop)[span]
    if stored.dtype == np.uint64 and ((stored >= 2**63) & is_valid).any():
        raise Unsupported("a number of over 63 bits")
    return stored
