"""Tools for rewriting a query's tree: new nodes from templates, and DuckDB's verdict on a part."""

import re
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence

import msgspec
import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.table import Column
from foresum.sql.syntax.functions import AGGREGATES
from foresum.sql.syntax.parse import (
    Node,
    children,
    is_table,
    parse,
    place,
    table_key,
    unparse,
    walk,
)

_SLOT = re.compile(r"_(\d+)")


class Drafter:
    def __init__(self, engine: Engine, lookups: Mapping[str, pa.Table]) -> None:
        self.engine, self.lookups = engine, dict(lookups)

    def sql(self, query: Node) -> str:
        return unparse(self.engine, query)

    def columns(self, query: Node) -> list[Column]:
        return self.engine.describe(self.sql(query), **self.lookups_of(query))

    def binds(self, query: Node) -> bool:
        """Whether it stands alone, and so uses no column of a query around it."""
        try:
            return bool(self.columns(query))
        except QueryError:
            return False

    def run(self, query: Node) -> pa.Table:
        return self.engine.query(self.sql(query), **self.lookups_of(query))

    def lookups_of(self, node: Node) -> dict[str, pa.Table]:
        named = {table_key(each["table_name"]) for each in walk(node) if is_table(each)}
        return {name: rows for name, rows in self.lookups.items() if table_key(name) in named}

    def query(self, template: str, *parts: Node) -> Node:
        """Each `_0`, `_1`, ... that stands for a table or a column gives way to that part.

        A name in quotes is never one of those, as it may be the analyst's.
        """
        query, text = parse(self.engine, template), template.encode()
        named = (node for node in walk(query) if not text.startswith(b'"', _start(node)))
        slots = [(node, _SLOT.fullmatch(_name(node))) for node in named]
        for node, part in [(node, parts[int(slot[1])]) for node, slot in slots if slot]:
            if "cte_map" in part:
                become(node, as_subquery(node, part))
            else:
                become(node, part | {"alias": node["alias"]} if "class" in part else part)
        return query

    def value(self, template: str, *parts: Node) -> Node:
        item: Node = self.query(f"SELECT {template}", *parts)["select_list"][0]
        return item

    def source(self, template: str, *parts: Node) -> Node:
        table: Node = self.query(f"FROM {template}", *parts)["from_table"]
        return table


def _start(node: Node) -> int:
    return min(place(node) or 0, sys.maxsize)


def _name(node: Node) -> str:
    return str(node["table_name"]) if is_table(node) else ".".join(node.get("column_names", ()))


def become(node: Node, other: Node) -> None:
    """In place, so that each use of a CTE sees it."""
    other = dict(other)
    node.clear()
    node.update(other)


def as_subquery(table: Node, query: Node) -> Node:
    """`query` in the place of `table`, under its aliases."""
    aliases = {"alias": table["alias"], "column_name_alias": table.get("column_name_alias", [])}
    return {"type": "SUBQUERY", "sample": None, "subquery": {"node": query}} | aliases


def leaves(source: Node) -> list[Node]:
    """What a FROM clause joins."""
    return (
        leaves(source["left"]) + leaves(source["right"]) if source["type"] == "JOIN" else [source]
    )


def is_aggregate(node: Node) -> bool:
    return node.get("class") == "FUNCTION" and node["function_name"].lower() in AGGREGATES


def outermost(node: Node, is_wanted: Callable[[Node], object]) -> Iterator[Node]:
    """The wanted nodes at or under an expression, but none under another, or in a subquery."""
    if is_wanted(node):
        yield node
    elif "cte_map" not in node:
        for child in children(node):
            yield from outermost(child, is_wanted)


def clauses(select: Node, *without: str) -> Node:
    """All of a query but its FROM or its arms, as one node to look into."""
    left_out = {"cte_map", "from_table", "children", *without}
    return {key: value for key, value in select.items() if key not in left_out and key != "type"}


def conditions(where: Node | None) -> list[Node]:
    if where and where["type"] == "CONJUNCTION_AND":
        return [part for child in where["children"] for part in conditions(child)]
    return [where] if where else []


def no_rows(columns: Sequence[Column]) -> str:
    items = ", ".join(f"CAST(NULL AS {c.type}) AS {quote(c.name)}" for c in columns)
    return f"SELECT {items or 1} LIMIT 0"


def shape(node: Node) -> bytes:
    """Equal for expressions that are written alike, wherever they stand."""
    copy = msgspec.json.decode(msgspec.json.encode(node | {"alias": ""}))
    for part in walk(copy):
        part.pop("query_location", None)
        part.pop("query_location_length", None)
        if "column_names" in part:
            part["column_names"] = list(map(table_key, part["column_names"]))
    return msgspec.json.encode(copy)


def slots(parts: list[Node], first: int = 0, name: str = "") -> list[str]:
    """A template's items for these parts. With a `name`, they are called that and their number."""
    return [f"_{first + i}" + f" AS {name}{i}" * bool(name) for i in range(len(parts))]
