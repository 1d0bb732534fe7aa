"""Other Arrow types for an upload's columns, which hold the same values."""

from contextlib import suppress

import pyarrow as pa

from foresum.coordinator.catalog import categories
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.crossing import STORED
from foresum.model.errors import TableError
from foresum.model.intervals import with_intervals
from foresum.model.nesting import with_leaves
from foresum.model.spelling import types_in
from foresum.model.taking import UNVIEWED, members_of, taken

TYPE_NOTES = b"ARROW:", STORED
DECIMAL_DIGITS = 38


def readable(rows: pa.Table) -> pa.Table:
    """Without the numbers and dictionaries that DuckDB cannot read.

    It takes a dictionary inside a list of fixed size for its indices, and one of structs can break
    it. It ignores the order of one, so that is noted.
    """
    for place, field in enumerate(rows.schema):
        if any(map(_is_foreign, types_in(field.type))):
            column = _native(field.name, rows[place])
            rows = rows.set_column(place, field := field.with_type(column.type), column)
        if _has_coded_rows(field.type):
            pieces = rows[place].chunks or [pa.nulls(0, field.type)]
            column = pa.chunked_array(map(_uncoded, pieces))
            rows = rows.set_column(place, field := field.with_type(column.type), column)
        plain, decoded = bare(field), bare(field, decodes=True)
        if plain != decoded:
            rows = rows.set_column(place, decoded, rows[place].cast(plain.type).cast(decoded.type))
    return categories.noted(rows)


def renewed(data: bytes | memoryview) -> memoryview | None:
    """An earlier release's upload, as it would now be stored. None if that is the same.

    A column that would now be refused stays as it is, so that the others can still be read.
    """
    rows = old = table_from_bytes(data)
    for place in range(old.num_columns):
        with suppress(pa.ArrowException, TableError):
            alone = readable(with_intervals(old.select([place])))
            rows = rows.set_column(place, alone.field(0), alone[0])
    return None if rows.schema.equals(old.schema, check_metadata=True) else table_to_bytes(rows)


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


def bare(field: "pa.Field", decodes: bool = False, is_in_array: bool = False) -> "pa.Field":
    """With only the metadata that names a type, and no dictionary of views."""
    kind = field.type
    is_in_array |= pa.types.is_fixed_size_list(kind)
    inner = [bare(kind.field(i), decodes, is_in_array) for i in range(kind.num_fields)]
    if pa.types.is_dictionary(kind):
        values = UNVIEWED.get(kind.value_type, kind.value_type)
        is_decoded = decodes and is_in_array
        kind = values if is_decoded else pa.dictionary(kind.index_type, values, kind.ordered)
    elif pa.types.is_struct(kind):
        kind = pa.struct(inner)
    elif pa.types.is_map(kind):
        kind = pa.map_(*inner[0].type, keys_sorted=kind.keys_sorted)
    elif pa.types.is_large_list(kind):
        kind = pa.large_list(*inner)
    elif pa.types.is_list(kind) or pa.types.is_fixed_size_list(kind):
        kind = pa.list_(inner[0], getattr(kind, "list_size", -1))
    metadata = {k: v for k, v in (field.metadata or {}).items() if k.startswith(TYPE_NOTES)}
    return pa.field(field.name, kind, field.nullable, metadata or None)


def _has_coded_rows(kind: pa.DataType) -> bool:
    """Whether it has a dictionary of nested values, at any depth. Arrow casts none of those."""
    if pa.types.is_dictionary(kind):
        return bool(pa.types.is_nested(getattr(kind.value_type, "storage_type", kind.value_type)))
    return any(_has_coded_rows(kind.field(i).type) for i in range(kind.num_fields))


def _uncoded(array: "pa.Array") -> "pa.Array":
    kind = array.type
    if not _has_coded_rows(kind):
        return array
    if pa.types.is_dictionary(kind):
        return taken(_uncoded(array.dictionary), array.indices)
    array, nulls = taken(array), array.is_null()  # so that it is no slice
    if pa.types.is_struct(kind):
        members = list(map(_uncoded, members_of(array)))
        return pa.StructArray.from_arrays(members, kind.names, mask=nulls)
    if pa.types.is_map(kind):
        keys, items = _uncoded(array.keys), _uncoded(array.items)
        return pa.MapArray.from_arrays(array.offsets, keys, items, mask=nulls)
    if pa.types.is_fixed_size_list(kind):
        return pa.FixedSizeListArray.from_arrays(_uncoded(array.values), kind.list_size, mask=nulls)
    if pa.types.is_list(kind) or pa.types.is_large_list(kind):
        return type(array).from_arrays(array.offsets, _uncoded(array.values), mask=nulls)
    return array
