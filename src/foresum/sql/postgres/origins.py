"""A column's sources, through subqueries, CTEs, unions, aliases and outer queries."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import takewhile, zip_longest
from typing import NamedTuple

from foresum.sql.syntax.drafting import leaves
from foresum.sql.syntax.parse import Node, is_table, stored_name, table_key, walk


class Stored(NamedTuple):
    """A column of a table or a view."""

    table: str
    column: str


Source = Node | Stored
Columns = list[tuple[str, list[Source]]]
"""In order, each with its `table_key`. A union's has a source in each arm."""


def spelled(item: Source) -> str:
    if isinstance(item, Stored):
        return item.column
    return str(item["alias"] or item.get("column_names", [""])[-1])


def output_name(item: Source) -> str:
    return table_key(spelled(item))


def leaf_name(leaf: Node) -> str:
    return table_key(leaf["alias"] or leaf.get("table_name", ""))


def named(columns: Columns, name: str) -> list[Source] | None:
    return next((sources for each, sources in columns if each == table_key(name)), None)


class Origins:
    def __init__(
        self, tables: Mapping[str, Iterable[str]], above: Callable[[Node], Iterator[Node]]
    ) -> None:
        self._tables, self._above = tables, above
        self._known: dict[int, Columns] = {}

    def sources(self, node: Node) -> list[Source]:
        """One step back from a column or a subquery's value. Empty if that cannot be told."""
        if node.get("subquery_type") == "SCALAR":
            return self._first_column(node)
        return self._lookup(node) or [] if "column_names" in node else []

    def among(self, subquery: Node, at: int = 0) -> list[Source]:
        """What gives the values of an IN's subquery, as far back as can be told."""

        def ends(source: Source) -> list[Source]:
            before = [] if isinstance(source, Stored) else self.sources(source)
            return [end for each in before for end in ends(each)] or [source]

        columns = self.columns(subquery["subquery"]["node"])[at : at + 1]
        return [end for _, sources in columns for each in sources for end in ends(each)]

    def _first_column(self, subquery: Node) -> list[Source]:
        return [x for _, each in self.columns(subquery["subquery"]["node"])[:1] for x in each]

    def hidden(self, column: Node) -> Node | None:
        """The outer query that has this column, if an earlier item beside it has its name."""
        if len(column["column_names"]) > 1:
            return None
        found = (
            (query, is_item)
            for query, is_item, columns in self._scopes(column, [])
            if named(columns, column["column_names"][0]) is not None
        )
        is_hidden = next(found, (None, False))[1]
        return next((query for query, is_item in found if is_hidden and not is_item), None)

    def _lookup(self, node: Node) -> list[Source] | None:
        *table, name = map(table_key, node["column_names"])
        found = (named(columns, name) for *_, columns in self._scopes(node, table[-1:]))
        return next((sources for sources in found if sources is not None), None)

    def columns(self, query: Node) -> Columns:
        if id(query) not in self._known:
            self._known[id(query)] = list(self._columns(query))
        return self._known[id(query)]

    def beside(self, item: Node) -> list[Source]:
        """The others that fill its column, if it is an item of a union or a cell of VALUES."""
        queries = takewhile(lambda each: "cte_map" in each, self._above(item))
        columns = (sources for query in queries for _, sources in self.columns(query))
        widest = max((x for x in columns if id(item) in map(id, x)), key=len, default=[])
        return [source for source in widest if source is not item]

    def holder(self, query: Node, column: str) -> str | None:
        """The table in its FROM that gives the column, if any. Empty if no name stands for it."""
        parts = leaves(query["from_table"])
        found = [leaf_name(x) for x in parts if named(next(self._of([x], [])), column) is not None]
        joins = {each.get("join_type") for each in walk(query["from_table"])}
        return "" if len(found) > 1 and joins & {"RIGHT", "FULL"} else next(iter(found), None)

    def joined(self, source: Node, are_keys_first: bool = False) -> Columns:
        """All that a FROM gives. A key of USING or NATURAL stands once."""
        if source["type"] == "TABLE_FUNCTION" and not source.get("column_name_alias"):
            return [(leaf_name(source), [])]  # its alias names its column too
        if source["type"] != "JOIN":
            return next(self._of([source], []))
        left, right = (self.joined(source[side], are_keys_first) for side in ("left", "right"))
        keys = list(map(table_key, source["using_columns"]))
        if source["ref_type"] == "NATURAL":
            keys = [name for name, _ in left if named(right, name) is not None]
        if source["join_type"] in ("SEMI", "ANTI"):
            return left
        if are_keys_first and source["ref_type"] != "ASOF":
            first = [(key, named(left, key) or []) for key in keys]
            left = first + [column for column in left if column[0] not in keys]
        return left + [column for column in right if column[0] not in keys]

    def spelling(self, query: Node, column: str) -> str:
        """The name of a column of its FROM, in the case that it has there."""
        names = map(spelled, named(self.joined(query["from_table"]), column) or ())
        return next((name for name in names if table_key(name) == column), column)

    def forget(self) -> None:
        """The items of a query have changed."""
        self._known.clear()

    def is_outer(self, column: Node, query: Node) -> bool:
        """Whether it belongs to a query around that one. Items may yet be named after this."""
        own = self._of(leaves(query["from_table"]), [])
        is_own = any(named(columns, column["column_names"][-1]) is not None for columns in own)
        is_found = self._lookup(column) is not None
        self.forget()
        return is_found and not is_own

    def is_row(self, node: Node) -> bool:
        """Whether a name stands for a whole row of a table."""
        *table, name = map(table_key, node["column_names"])
        tables = (columns for *_, columns in self._scopes(node, [name]))
        return not table and self._lookup(node) is None and any(tables)

    def is_unused(self, node: Node) -> bool:
        """Whether it lies in a CTE that nothing reads."""
        around = list(self._above(node))
        tables = (table for table in walk(around[-1]) if is_table(table))
        bodies = {id(body) for query in around for body in _ctes(query).values()}
        if (body := next((each for each in around if id(each) in bodies), None)) is None:
            return False
        return all(self.is_unused(table) for table in tables if self.cte(table)[0] is body)

    def _scopes(self, node: Node, table: list[str]) -> Iterator[tuple[Node, bool, Columns]]:
        """What a name may mean, from the nearest on: a query, whether as its items, and columns."""
        around = list(self._above(node))
        within = {id(node), *map(id, around)}

        def is_apart(part: Node) -> bool:
            inner = part.get("subquery", {}).get("node") or part.get("function")
            cells = (cell for row in part.get("values", ()) for cell in row)
            return within.isdisjoint(map(id, (part, inner, *cells)))

        for query in around:
            if "from_table" in query and within.isdisjoint(map(id, _ctes(query).values())):
                for columns in self._of(takewhile(is_apart, leaves(query["from_table"])), table):
                    yield query, False, columns
                items = () if table else takewhile(is_apart, query["select_list"])
                if all(map(is_apart, leaves(query["from_table"]))):
                    yield query, True, [(output_name(x), [x]) for x in items if x["alias"]]

    def _columns(self, query: Node) -> Iterator[tuple[str, list[Source]]]:
        if query.get("setop_type") == "UNION_BY_NAME":
            arms = list(map(self.columns, query["children"]))
            for name in dict.fromkeys(name for arm in arms for name, _ in arm):
                yield name, [source for arm in arms for source in named(arm, name) or ()]
        elif "setop_type" in query:
            for alike in zip(*map(self.columns, query["children"]), strict=False):
                yield alike[0][0], [source for _, sources in alike for source in sources]
        for item in query.get("select_list", ()):
            if item["class"] == "STAR":
                yield from self._starred(query, item)
            else:
                yield output_name(item), [item]

    def _starred(self, query: Node, star: Node) -> Columns:
        table = [table_key(star["relation_name"])] if star["relation_name"] else []
        new = {table_key(each["key"]): [each["value"]] for each in star["replace_list"]}
        source = query["from_table"]
        return [
            (name, new.get(name, sources))
            for columns in (self._of(leaves(source), table) if table else [self.joined(source)])
            for name, sources in columns
            if name not in map(table_key, star["exclude_list"])
        ]

    def _of(self, parts: Iterable[Node], table: list[str]) -> Iterator[Columns]:
        for leaf in parts:
            if table in ([], [leaf_name(leaf)]):
                yield _renamed(self._of_leaf(leaf), leaf.get("column_name_alias", []))

    def _of_leaf(self, leaf: Node) -> Columns:
        if leaf["type"] == "SUBQUERY":
            return self.columns(leaf["subquery"]["node"])
        if not is_table(leaf):
            cells = zip(*leaf.get("values", ()), strict=False)
            return [(f"col{number}", list(each)) for number, each in enumerate(cells)]
        body, aliases = self.cte(leaf)
        if body:
            return _renamed(self.columns(body), aliases)
        table = table_key(stored_name(leaf))
        return [(table_key(name), [Stored(table, name)]) for name in self._tables.get(table, ())]

    def cte(self, table: Node) -> tuple[Node | None, list[str]]:
        around, name = list(self._above(table)), table_key(table["table_name"])
        for query in around:
            for entry in query.get("cte_map", {}).get("map", ()):
                body: Node = entry["value"]["query_node"]
                if any(body is each for each in around):  # it cannot read itself, or later ones
                    break
                if table_key(entry["key"]) == name:
                    return body, entry["value"]["aliases"]
        return None, []


def _ctes(query: Node) -> dict[str, Node]:
    entries = query.get("cte_map", {}).get("map", ())
    return {entry["key"]: entry["value"]["query_node"] for entry in entries}


def _renamed(columns: Columns, aliases: list[str]) -> Columns:
    pairs = zip_longest(aliases, columns)
    return [(table_key(alias or old[0]), old[1] if old else []) for alias, old in pairs]
