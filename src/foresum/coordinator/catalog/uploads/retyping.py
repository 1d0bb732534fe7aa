"""Other Arrow types for an upload's columns, which hold the same values."""

from functools import partial

import numpy as np
import pyarrow as pa

from foresum.coordinator.catalog.uploads import categories
from foresum.coordinator.catalog.uploads.ordering import in_one_order, is_ordered_text
from foresum.coordinator.catalog.uploads.sizing import spelt_bytes
from foresum.model.arrow.nesting import children, with_children, with_leaves
from foresum.model.arrow.spelling import types_in
from foresum.model.arrow.taking import runs_at, taken
from foresum.model.codec import table_to_bytes
from foresum.model.errors import TableError

DECIMAL_DIGITS = 38
_CODED = pa.DictionaryType, pa.RunEndEncodedType
_SHELTERING = pa.StructType, pa.ListType, pa.LargeListType, pa.MapType
"""Within any other container, a dictionary is exposed: DuckDB may take it for its indices."""


def stored(rows: pa.Table, most_bytes: int) -> memoryview | None:
    """The bytes of the `readable` rows. None if they are, or would decode to, too many."""
    changed = (
        column
        for column in rows.columns
        if _has_bad_codes(column.type) or any(map(_is_foreign, types_in(column.type)))
    )
    if sum(spelt_bytes(piece) for column in changed for piece in column.chunks) > most_bytes:
        return None
    for name, column in zip(rows.column_names, rows.columns, strict=True):
        if any(map(_may_be_finer, types_in(column.type))):
            with_leaves(column, partial(_in_microseconds, name))
    data = table_to_bytes(readable(rows))
    return data if len(data) <= most_bytes else None


def readable(rows: pa.Table) -> pa.Table:
    """Without the numbers and dictionaries that DuckDB cannot read.

    A dictionary or runs of nested values can break it. It ignores the order of a dictionary, so
    that is noted.
    """
    return categories.noted(converted(rows), sent=rows)


def converted(rows: pa.Table) -> pa.Table:
    for place, field in enumerate(rows.schema):
        if any(map(_is_foreign, types_in(field.type))):
            column = _native(field.name, rows[place])
            rows = rows.set_column(place, field := field.with_type(column.type), column)
        if _has_bad_codes(field.type):
            pieces = rows[place].chunks or [pa.nulls(0, field.type)]
            column = pa.chunked_array(map(_decoded, pieces))
            rows = rows.set_column(place, field.with_type(column.type), column)
        if is_ordered_text(rows.field(place).type):
            column = in_one_order(field.name, rows[place])
            rows = rows.set_column(place, field.with_type(column.type), column)
    return rows


def _may_be_finer(kind: pa.DataType) -> bool:
    kind = kind.value_type if pa.types.is_dictionary(kind) else kind
    return kind in (pa.duration("ns"), pa.month_day_nano_interval())


def _in_microseconds(name: str, values: "pa.Array") -> "pa.Array":
    """Raises `TableError` unless an INTERVAL keeps them."""
    if _may_be_finer(values.type) and len(known := values.drop_null()):
        width = values.type.byte_width // 8
        words = np.frombuffer(known.buffers()[1], np.int64, (known.offset + len(known)) * width)
        if (words.reshape(-1, width)[known.offset :, -1] % 1000).any():
            raise TableError(
                f"{name} has durations with nanoseconds, which an INTERVAL would lose. Round them "
                'to microseconds, as with .dt.floor("us"), or upload a number'
            )
    return values


def _is_foreign(kind: pa.DataType) -> bool:
    """Whether DuckDB has no such type."""
    if pa.types.is_dictionary(kind):
        return any(map(_is_foreign, types_in(kind.value_type)))
    if isinstance(kind, pa.BaseExtensionType):
        return any(map(_is_foreign, types_in(kind.storage_type)))
    if pa.types.is_decimal(kind):
        return bool(pa.types.is_decimal256(kind) or not 0 <= kind.scale <= kind.precision)
    return bool(pa.types.is_float16(kind) or isinstance(kind, pa.DenseUnionType))


def _native(name: str, column: "pa.ChunkedArray") -> "pa.ChunkedArray":
    def number(values: "pa.Array") -> "pa.Array":
        kind = values.type
        if isinstance(values, pa.ExtensionArray) and _is_foreign(kind):
            return with_leaves(pa.chunked_array([values.storage]), number).chunk(0)
        if pa.types.is_decimal(kind) and _is_foreign(kind):
            scale = min(max(kind.scale, 0), DECIMAL_DIGITS)
            digits = min(max(kind.precision - kind.scale, 0) + scale, DECIMAL_DIGITS)
            return values.cast(pa.decimal128(digits, scale))
        return values.cast(pa.float32()) if pa.types.is_float16(kind) else values

    try:
        native = with_leaves(column, number)
    except pa.ArrowInvalid:
        raise TableError(
            f"{name} is {column.type}, and its values need more than the {DECIMAL_DIGITS} digits "
            "of a DECIMAL. Cast it to a shorter decimal, a float or text"
        ) from None
    if any(map(_is_foreign, types_in(native.type))):
        raise TableError(f"{name} is {column.type}, which no query can read. Give it another type")
    return native


def _has_bad_codes(kind: pa.DataType, is_exposed: bool = False) -> bool:
    """Whether it has a dictionary or runs of more than plain values, or an exposed dictionary."""
    kind = getattr(kind, "storage_type", kind)
    if isinstance(kind, _CODED):
        values = getattr(kind.value_type, "storage_type", kind.value_type)
        is_plain = not (values.num_fields or isinstance(values, _CODED))
        return not is_plain or (is_exposed and pa.types.is_dictionary(kind))
    is_exposed |= not isinstance(kind, _SHELTERING)
    return any(_has_bad_codes(kind.field(i).type, is_exposed) for i in range(kind.num_fields))


def _decoded(array: "pa.Array") -> "pa.Array":
    """With no dictionary, and no runs but those of plain values."""
    kind = array.type
    if not _has_bad_codes(kind, is_exposed=True):
        return array
    if isinstance(array, pa.ExtensionArray):
        return _decoded(array.storage)
    if pa.types.is_dictionary(kind):
        return taken(_decoded(array.dictionary), array.indices)
    if pa.types.is_run_end_encoded(kind):
        return taken(_decoded(array.values), pa.array(runs_at(array, np.arange(len(array)))))
    array = taken(array)  # so that it is no slice
    fields = [kind.field(i) for i in range(kind.num_fields)]
    return with_children(array, list(map(_decoded, children(array))), fields)
