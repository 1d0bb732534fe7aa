"""Holds a table's files to the schema in its log, which may have changed since they were written.

The log gives the columns and their types. An added column is null in an older file, a dropped one
is not seen, and a widened one is cast. Iceberg, and Delta Lake with column mapping, know a field by
an id or a physical name that outlasts renames. So a file's shape has its fields' present names.
"""

import re
from collections.abc import Iterable, Iterator, Mapping

import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.errors import TableError
from foresum.model.sql.nesting import fields_of, members_of, unquoted
from foresum.model.table import Column, Logged, Shape, Table
from foresum.tables.conversion import field_paths
from foresum.tables.lakes.commit import AMBIGUOUS, Declared
from foresum.tables.schema import RESERVED, UNTYPED_PART, is_temporal

KEYS = {
    "none": b"PARQUET:field_id",
    "id": b"delta.columnMapping.id",
    "name": b"delta.columnMapping.physicalName",
}
"""By a table's mapping, where the metadata of a declared field has what it is known by."""
REMAP = "Rewrite the file, or correct the property schema.name-mapping.default"
ZONELESS = re.compile(r"TIMESTAMP(?!TZ| WITH)")


def declared_columns(
    engine: Engine, declared: Declared, examples: Mapping[Shape, str], stated: Mapping[str, str]
) -> tuple[Column, ...]:
    """`examples` has each shape with the name of one file."""
    columns = engine.describe("FROM declared", declared=declared.columns)
    types = {column.name.lower(): column.type for column in columns}
    for name, column in zip(declared.columns.column_names, columns, strict=True):
        if name != column.name or name.lower() in RESERVED:
            raise TableError(f"the name of column {name} is reserved, or is another's but for case")
    if unknown := [name for name in stated if name not in types]:
        raise TableError(f"`types` names {unknown[0]}, but the columns are {', '.join(types)}")
    for shape, path in examples.items():
        for column in shape.columns:
            if _would_gain_zone(column.type, types.get(column.name.lower(), "")):
                raise TableError(f"the times inside {column.name} lack their zone in {path}")
    return tuple(
        Column(c.name, stated.get(c.name.lower()) or UNTYPED_PART.sub("VARCHAR", c.type))
        for c in columns
    )


def _would_gain_zone(stored: str, kind: str) -> bool:
    """A bare time is taken as UTC, but the cast of a nested one would take the query's zone."""
    has_more = len(ZONELESS.findall(stored)) > len(ZONELESS.findall(kind))
    return has_more and "TIME ZONE" in kind and not is_temporal(stored)


def zoneless(declared: Declared) -> set[str]:
    """The columns of dates, and of times with no zone, by lower-case name."""
    return {
        field.name.lower()
        for field in declared.columns.schema
        if pa.types.is_date(field.type) or (pa.types.is_timestamp(field.type) and not field.type.tz)
    }


def given_keys(declared: Declared, logged: Logged, stored: Iterable[Column]) -> tuple[str, ...]:
    """The columns whose values a file takes from the log."""
    own = {column.name.lower() for column in stored if declared.has_ids}
    names = declared.columns.column_names
    return tuple(key for key, _ in logged.values if key in names and key.lower() not in own)


def require_nested_keys(declared: Declared, logged: Logged, stored: Iterable[Column]) -> None:
    """Raises `ValueError` if only the file's partition has the value of a struct's field."""
    for key, value in logged.values:
        if (
            value is not None
            and key not in declared.columns.column_names
            and not any(key.lower() in field_paths(c.name, c.type) for c in stored)
        ):
            raise ValueError(
                f"it lacks the field {key}, and Foresum does not fill in a struct's field "
                "from a partition. Rewrite the file"
            )


def uncovered(declared: Declared, before: Iterable[Column], stored: Iterable[Column]) -> set[str]:
    """The fields of a file, at any depth, that the schema has and the table did not have before."""
    shown, own = (
        {p for c in each for p in field_paths(c.name, c.type)} for each in (before, stored)
    )
    return own.intersection(_paths(declared.columns.schema, "")) - shown


def renamed(
    engine: Engine, declared: Declared, stored: pa.Schema, columns: tuple[Column, ...]
) -> tuple[Column, ...]:
    """A file's columns, with the names that its fields have now, at every depth."""

    def named(
        fields: Iterable[pa.Field], present: Iterable[pa.Field], own: Iterable[Column], parent: str
    ) -> Iterator[Column]:
        by_key = {_declared_key(declared, field): field for field in present}
        taken = {field.name.lower() for field in present}
        physical = {(field.metadata or {}).get(KEYS["name"]) for field in present}
        matched = dict[str, str]()
        for field, column in zip(fields, own, strict=True):
            path, is_taken = parent + field.name.lower(), column.name.lower() in taken
            key = _stored_key(declared, field, path)
            if key is None and (is_taken or field.name.encode() in physical):
                raise ValueError(f"its field {path} has no id, and is in no name mapping")
            if key == str(AMBIGUOUS):
                raise ValueError(
                    f"its field {path} has no id, and the name mapping gives that name to two "
                    f"columns, as when one takes a name that was in use. {REMAP}"
                )
            if key in by_key and (twin := matched.setdefault(key, field.name)) != field.name:
                raise ValueError(f"its fields {parent}{twin} and {path} have one id. {REMAP}")
            if (now := by_key.get(key or "")) is None:
                yield Column(f"{column.name} (dropped {key})", column.type) if is_taken else column
            else:
                name = column.name if column.name.lower() == now.name.lower() else now.name
                yield Column(name, typed(field.type, now.type, column.type, f"{path}."))

    def typed(was: pa.DataType, now: pa.DataType, kind: str, parent: str) -> str:
        if not (_members(was) and _members(now)):
            return kind
        if any(is_a(was) != is_a(now) for is_a in (pa.types.is_struct, pa.types.is_map)):
            raise ValueError(
                f"its field {parent[:-1]} is {kind}, which the log's type does not fit"
            )
        if pa.types.is_struct(was):
            own = [Column(unquoted(name), inner) for name, inner in fields_of(kind)]
            fields = list(named(was, now, own, parent))
            spelt = ", ".join(f"{quote(field.name)} {field.type}" for field in fields)
            return kind if fields == own else f"STRUCT({spelt})"
        kinds = [kind[:-2]] if kind.endswith("[]") else members_of(kind)
        triples = zip(_members(was), _members(now), kinds, strict=True)
        inner = ", ".join(typed(a.type, b.type, k, f"{parent}{a.name}.") for a, b, k in triples)
        return f"{inner}[]" if kind.endswith("[]") else f"MAP({inner})"

    if not declared.has_ids and declared.mapping == "none":
        return columns
    return tuple(
        Column(new.name, engine.describe(f"SELECT NULL::{new.type}")[0].type)
        if new.type != old.type
        else new
        for old, new in zip(
            columns, named(stored, declared.columns.schema, columns, ""), strict=True
        )
    )


def field_ids(declared: Declared | None) -> tuple[str, ...]:
    if declared is None or (not declared.has_ids and declared.mapping == "none"):
        return ()
    return tuple(_declared_key(declared, field) for field in declared.columns.schema)


def former_names(before: Table, after: Table) -> dict[str, str]:
    """What columns were called in an earlier version. One with no ids had its files' own names."""
    if not before.field_ids:
        pairs = (zip(shape.columns, shape.written, strict=False) for shape in after.layout.shapes)
        had = {column.name for column in before.layout.columns}
        return {new.name: old.name for each in pairs for new, old in each if old.name in had}
    was, now = (dict(zip(t.field_ids, t.layout.columns, strict=False)) for t in (before, after))
    return {column.name: was[id].name for id, column in now.items() if id in was}


def _declared_key(declared: Declared, field: pa.Field) -> str:
    return str(field.metadata[KEYS[declared.mapping]].decode().lower())


def _stored_key(declared: Declared, field: pa.Field, path: str) -> str | None:
    if declared.mapping == "name":
        return str(field.name.lower())
    id = int((field.metadata or {}).get(KEYS["none"], -1))
    id = declared.aliases.get(path, -1) if id < 0 else id
    return None if id == -1 else str(id)


def _paths(fields: Iterable[pa.Field], parent: str) -> Iterator[str]:
    """At every depth, in lower case."""
    for field in fields:
        yield (path := parent + field.name.lower())
        yield from _paths(_members(field.type), f"{path}.")


def _members(kind: pa.DataType) -> list[pa.Field]:
    """Under the names that Iceberg gives them."""
    if pa.types.is_map(kind):
        return [kind.key_field.with_name("key"), kind.item_field.with_name("value")]
    if pa.types.is_struct(kind):
        return list(kind)
    return [kind.value_field.with_name("element")] if pa.types.is_nested(kind) else []
