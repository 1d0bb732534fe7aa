"""What a coordinator's front process may ask about SQL, from any thread. It evaluates nothing."""

from functools import cache
from threading import Lock

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.table import Column
from foresum.sql.syntax.check import check
from foresum.sql.syntax.inline import inline
from foresum.sql.syntax.mistake import pointing_into
from foresum.sql.syntax.parse import (
    Node,
    is_table,
    parse,
    table_key,
    walk,
)

_parser = cache(Engine)
_parser_lock = Lock()


def table_names(sql: str) -> list[str]:
    """Every stored table that the query names, once each, as first written."""
    with pointing_into(sql), _parser_lock:
        names: dict[str, str] = {}
        for node in filter(is_table, walk(_checked(parse(_parser(), sql)))):
            names.setdefault(table_key(node["table_name"]), node["table_name"])
    return list(names.values())


def sql_types(schema: pa.Schema) -> dict[str, str]:
    """DuckDB's type for each column."""

    def describe(_: list[int]) -> list[list[Column]]:
        return [_parser().describe("FROM given", given=pa.Table.from_batches([], schema))]

    with _parser_lock:
        (columns,) = _parser().recall([schema.serialize().hex().decode()], describe)
    return {column.name: column.type for column in columns}


def enum_names(listed: str) -> list[str]:
    """The categories of `ENUM(listed)`, in whichever way its strings are quoted."""
    with _parser_lock:
        (cast,) = parse(_parser(), f"SELECT CAST(NULL AS ENUM({listed}\n))")["select_list"]
    constants = (node["literal"] for node in walk(cast["type_expr"]) if "literal" in node)
    return [constant.get("text", "") for constant in constants]


def _checked(query: Node) -> Node:
    check(query)
    inline(query)
    return query
