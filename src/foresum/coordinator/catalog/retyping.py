"""Other Arrow types for an upload's columns, which hold the same values."""

import pyarrow as pa

UNVIEWED = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}


def readable(rows: pa.Table) -> pa.Table:
    """DuckDB reads a dictionary inside a list of fixed size as its indices, so that is decoded."""
    for place, field in enumerate(rows.schema):
        plain, decoded = bare(field), bare(field, decodes=True)
        if plain != decoded:
            rows = rows.set_column(place, decoded, rows[place].cast(plain.type).cast(decoded.type))
    return rows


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
    metadata = {k: v for k, v in (field.metadata or {}).items() if k.startswith(b"ARROW:")}
    return pa.field(field.name, kind, field.nullable, metadata or None)
