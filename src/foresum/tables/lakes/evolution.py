"""Holds a table's files to the schema in its log, which may have changed since they were written.

The log gives the columns and their types. A file gives its values by name, so an added column is
null in it, a dropped one is not seen, and a widened one is cast. Iceberg knows fields by id. That
comes to the same until a field is renamed or a dropped name is used again, and both are refused.
"""

import re
from collections.abc import Iterable, Iterator, Mapping

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import TableError
from foresum.model.table import Column, Logged, Shape
from foresum.tables.conversion import field_paths
from foresum.tables.lakes.commit import Declared
from foresum.tables.schema import RESERVED, UNTYPED_PART, is_temporal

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
    return tuple(key for key, _ in logged.values if key.lower() not in own)


def uncovered(declared: Declared, before: Iterable[Column], stored: Iterable[Column]) -> set[str]:
    """The fields of a file, at any depth, that the schema has and the table did not have before."""
    shown, own = (
        {p for c in each for p in field_paths(c.name, c.type)} for each in (before, stored)
    )
    return own.intersection(dict(_fields(declared.columns.schema, ""))) - shown


def check_fields(declared: Declared, stored: pa.Schema) -> None:
    """Raises `ValueError` unless each stored field has the name that its id has now, or is gone."""
    ids = dict(_fields(declared.columns.schema, "")) if declared.has_ids else {}
    paths = {id: path for path, id in ids.items()}
    for path, own in _fields(stored, "") if ids else ():
        id = declared.aliases.get(path) if own is None else own
        if paths.get(id, path) != path:
            why = f"the renamed field {paths[id]}, which it stores as {path}"
        elif ids.get(path, id) == id:
            continue
        elif id is None:
            why = f"the field {path}, which has no id and is not in the table's name mapping"
        else:
            why = f"a dropped field, {path}, whose name has been used again"
        raise ValueError(f"it has {why}. Foresum matches by name, so rewrite the table's files")


def _fields(fields: Iterable[pa.Field], parent: str) -> Iterator[tuple[str, int | None]]:
    """At every depth: a path in lower case, and the field's id."""
    for field in fields:
        path, id = parent + field.name.lower(), (field.metadata or {}).get(b"PARQUET:field_id")
        yield path, None if id is None or int(id) < 0 else int(id)
        yield from _fields(_members(field.type), f"{path}.")


def _members(kind: pa.DataType) -> list[pa.Field]:
    """Under the names that Iceberg gives them."""
    if pa.types.is_map(kind):
        return [kind.key_field.with_name("key"), kind.item_field.with_name("value")]
    if pa.types.is_struct(kind):
        return list(kind)
    return [kind.value_field.with_name("element")] if pa.types.is_nested(kind) else []
