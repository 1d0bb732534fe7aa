"""Other Arrow types for an upload's columns, which hold the same values."""

import pyarrow as pa

from foresum.model.crossing import STORED
from foresum.model.lexing import literal

UNVIEWED = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}
TYPE_NOTES = b"ARROW:", STORED


def readable(rows: pa.Table) -> pa.Table:
    """Without the dictionaries that DuckDB cannot read.

    It takes one inside a list of fixed size for its indices, and one of structs can break it. It
    ignores the order of one, so that is noted.
    """
    for place, field in enumerate(rows.schema):
        if _has_coded_rows(field.type):
            column = _uncoded(rows[place].combine_chunks())
            rows = rows.set_column(place, field := field.with_type(column.type), column)
        plain, decoded = bare(field), bare(field, decodes=True)
        if plain != decoded:
            rows = rows.set_column(place, decoded, rows[place].cast(plain.type).cast(decoded.type))
        if (enum := _enum_of(rows[place])) and STORED not in (field.metadata or {}):
            noted = field.with_metadata((field.metadata or {}) | {STORED: enum})
            rows = rows.set_column(place, noted, rows[place])
    return rows


def _enum_of(column: "pa.ChunkedArray") -> str | None:
    """The type that keeps the order of categories of text. It names only those that a row has."""
    if not (pa.types.is_dictionary(column.type) and column.type.ordered and len(column)):
        return None
    if column.type.value_type not in (pa.string(), pa.large_string(), pa.string_view()):
        return None
    coded = column.cast(pa.dictionary(pa.int32(), pa.large_string(), True)).combine_chunks()
    used = coded.dictionary.take(coded.indices.unique().drop_null().sort()).drop_null()
    names = used.unique().to_pylist()
    is_spelt = names and not any("\0" in name for name in names)
    return f"ENUM({', '.join(map(literal, names))})" if is_spelt else None


def bare(field: "pa.Field", decodes: bool = False, is_in_array: bool = False) -> "pa.Field":
    """With only the metadata that names a type, and no dictionary that Parquet cannot take."""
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
        return _uncoded(array.dictionary).take(array.indices)
    array, nulls = pa.concat_arrays([array]), array.is_null()  # so that it is no slice
    if pa.types.is_struct(kind):
        members = list(map(_uncoded, array.flatten()))
        return pa.StructArray.from_arrays(members, kind.names, mask=nulls)
    if pa.types.is_map(kind):
        keys, items = _uncoded(array.keys), _uncoded(array.items)
        return pa.MapArray.from_arrays(array.offsets, keys, items, mask=nulls)
    if pa.types.is_fixed_size_list(kind):
        return pa.FixedSizeListArray.from_arrays(_uncoded(array.values), kind.list_size, mask=nulls)
    if pa.types.is_list(kind) or pa.types.is_large_list(kind):
        return type(array).from_arrays(array.offsets, _uncoded(array.values), mask=nulls)
    return array
