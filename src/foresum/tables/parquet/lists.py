"""The types of Parquet lists in their older forms.

DuckDB unwraps every repeated group of one field. By the format's compatibility rules, such a group
is often the item itself: in Spark's legacy lists, parquet-avro's, parquet-thrift's and Protocol
Buffers' repeated messages. pyarrow follows those rules, so its schema says where a struct was lost.
`conversion` wraps the values again.
"""

import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.sql.nesting import fields_of, members_of
from foresum.model.table import Column
from foresum.tables.conversion import lone_fields


def with_lost_structs(
    engine: Engine, stored: pa.Schema, columns: tuple[Column, ...]
) -> tuple[Column, ...]:
    """The right types of the columns that DuckDB has described.

    Raises `ValueError` if the two libraries differ in any other way on how one is nested.
    """
    found = []
    for field, column in zip(stored, columns, strict=True):
        try:
            kind = _restored(field.type, column.type)
        except ValueError:
            raise ValueError(
                f"{column.name} is nested in a form that Parquet's rules for lists and maps do "
                f"not settle: it may be {column.type} or {field.type}. Rewrite the file"
            ) from None
        if kind != column.type:
            column = Column(column.name, engine.describe(f"SELECT NULL::{kind}")[0].type)
        found.append(column)
    return tuple(found)


def _restored(stored: pa.DataType, kind: str) -> str:
    stored = getattr(stored, "storage_type", stored)
    if pa.types.is_struct(stored) and kind.startswith("STRUCT(") and kind.endswith(")"):
        pairs = zip(stored, fields_of(kind), strict=True)
        fields = (f"{name} {_restored(field.type, own)}" for field, (name, own) in pairs)
        return f"STRUCT({', '.join(fields)})"
    if pa.types.is_map(stored) and kind.startswith("MAP(") and kind.endswith(")"):
        key, value = map(_restored, (stored.key_type, stored.item_type), members_of(kind))
        return f"MAP({key}, {value})"
    if stored.num_fields == 1 and not pa.types.is_struct(stored) and not pa.types.is_map(stored):
        if not kind.endswith("]"):
            raise ValueError(kind)
        item, (inner, _, size) = stored.value_type, kind.rpartition("[")
        if _lone_fields(item) > lone_fields(inner):
            return f"STRUCT({quote(item[0].name)} {_restored(item[0].type, inner)})[{size}"
        return f"{_restored(item, inner)}[{size}"
    if kind.endswith("]") or pa.types.is_map(stored) or kind.startswith(("MAP(", "STRUCT(")):
        raise ValueError(kind)
    return kind


def _lone_fields(stored: pa.DataType) -> int:
    """As `lone_fields`."""
    is_lone = pa.types.is_struct(stored) and stored.num_fields == 1 and stored[0].name
    return 1 + _lone_fields(stored[0].type) if is_lone else 0
