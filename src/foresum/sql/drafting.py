"""Tools for rewriting a query's tree: new nodes from templates, and DuckDB's verdict on a part.

While a `Drafter` is open, each large table is a view with its columns and no rows. So any part of
the query can be bound alone, which gives its types, and tells whether it is correlated.
"""

import re
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from copy import deepcopy

import msgspec
import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.table import Column, Layout
from foresum.sql.bind import no_rows
from foresum.sql.functions import AGGREGATES
from foresum.sql.mistake import Misnamed, unsupported
from foresum.sql.parse import (
    Node,
    aggregates,
    children,
    is_table,
    modifier,
    parse,
    place,
    table_key,
    unparse,
    walk,
)

_SLOT = re.compile(r"_(\d+)")


class Drafter:
    def __init__(
        self, engine: Engine, layouts: Mapping[str, Layout], lookups: Mapping[str, pa.Table]
    ) -> None:
        self.engine, self.layouts, self.lookups = engine, layouts, dict(lookups)
        self._large = {table_key(name): name for name in layouts}
        self._is_open = False

    @contextmanager
    def open(self) -> Iterator[None]:
        """It may be open already."""
        with ExitStack() as views:
            views.callback(setattr, self, "_is_open", was_open := self._is_open)
            self._is_open = True
            for name, layout in () if was_open else self.layouts.items():
                self.engine.execute(f"CREATE TEMP VIEW {quote(name)} AS {no_rows(layout.columns)}")
                views.callback(self.engine.execute, f"DROP VIEW {quote(name)}")
            yield

    @contextmanager
    def judging(self, query: Node) -> Iterator[None]:
        """What looks like a mistake in a query that DuckDB accepts is only beyond our reading."""
        try:
            yield
        except Misnamed as mistake:
            with self.open():
                if self.binds(query):
                    what = "This use of a name over a large table's rows"
                    raise unsupported(what, mistake.at, str(mistake)) from None
            raise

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

    def copy(self, value: Node) -> Node:
        """It shares the subqueries that hold ties yet to be broken, as a CTE's uses do."""
        kept: dict[int, Node] = {}
        for query in (n["subquery"]["node"] for n in walk(value) if n.get("type") == "SUBQUERY"):
            tying = (n for n in walk(query) if "cte_map" in n and may_tie(n))
            if any(map(self.reads_large, tying)) and not self.rows_of(query):
                with self.open():
                    kept |= {id(query): query} if self.binds(query) else {}
        return deepcopy(value, kept)

    def large(self, node: Node) -> str | None:
        """The large table that this node names, if it does."""
        return self._large.get(table_key(node["table_name"])) if is_table(node) else None

    def reads_large(self, node: Node) -> bool:
        return any(map(self.large, walk(node)))

    def rows_in(self, source: Node) -> list[Node]:
        """The large tables whose rows, not yet aggregated or limited, a FROM clause gives."""
        match source["type"]:
            case "JOIN":
                return self.rows_in(source["left"]) + self.rows_in(source["right"])
            case "SUBQUERY":
                return self.rows_of(source["subquery"]["node"])
            case "PIVOT":
                return self.rows_in(source["source"])
        return [source] if self.large(source) else []

    def rows_of(self, query: Node) -> list[Node]:
        """The same, of a query."""
        if modifier(query, "LIMIT"):
            return []
        if query["type"] == "SELECT_NODE":
            return [] if makes_groups(query) else self.rows_in(query["from_table"])
        arms = query["children"] if query["setop_all"] else []
        return [table for arm in arms for table in self.rows_of(arm)]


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


def is_sorted(query: Node) -> bool:
    """Whether an ORDER BY, its own or that of a subquery whose rows it passes on, orders it."""
    if modifier(query, "ORDER"):
        return True
    if query["type"] != "SELECT_NODE":
        return bool(query["setop_all"]) and any(map(is_sorted, query["children"]))
    return not makes_groups(query) and any(map(is_sorted, subqueries_in(query["from_table"])))


def may_tie(query: Node) -> bool:
    """Whether it has an ORDER BY or a window of its own."""
    windows = outermost(clauses(query), lambda node: node.get("class") == "WINDOW")
    return bool(modifier(query, "ORDER")) or any(windows)


def leaves(source: Node) -> list[Node]:
    """What a FROM clause joins."""
    return (
        leaves(source["left"]) + leaves(source["right"]) if source["type"] == "JOIN" else [source]
    )


def subqueries_in(source: Node) -> list[Node]:
    return [leaf["subquery"]["node"] for leaf in leaves(source) if leaf["type"] == "SUBQUERY"]


def makes_groups(select: Node) -> bool:
    return aggregates(select) or modifier(select, "DISTINCT") is not None


def is_aggregate(node: Node) -> bool:
    return node.get("class") == "FUNCTION" and node["function_name"].lower() in AGGREGATES


def renamed(call: Node, name: str) -> Node:
    return call | {
        "function_name": name,
        "schema": "",
        "catalog": "",
        "qualified_name": {"path": [name]},
    }


def is_subquery(node: Node) -> bool:
    return node.get("class") == "SUBQUERY"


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
