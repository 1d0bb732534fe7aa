"""What a rule may ask about the query that it is rewriting, and how it writes its replacement."""

import re
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from functools import cached_property
from typing import Any

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.sql.parameters import Parameter, Typed
from foresum.sql.postgres.binding import operand_types
from foresum.sql.syntax.drafting import leaves
from foresum.sql.syntax.parse import Node, children, parse, table_key, walk

Rule = Callable[["Reading", Node], Node | None]
"""Gives a node's replacement, or None to leave it. It raises `Mistake` to refuse it, and changes
no node."""
FLOATS = "DOUBLE", "FLOAT"
COMPARISONS = "COMPARISON", "BETWEEN", "COMPARE_IN", "COMPARE_NOT_IN"
_UNBOUND = "Over Postgres, a query whose types cannot be found beforehand is not supported."
_SLOT = re.compile(r"_(\d+)")


def form_of(node: Node) -> str:
    """A function's name in lower case, an operator's type, or another expression's class."""
    if "function_name" in node:
        return str(node["function_name"].lower())
    return str(node["type"] if node.get("class") == "OPERATOR" else node.get("class", ""))


def operands(node: Node) -> list[Node]:
    """Of a CASE, its results. Of a call, its arguments and then what it is ordered by."""
    if "function_name" in node:
        parts = [*node["arguments"], *node.get("order_bys", {}).get("orders", ())]
        return [part["expression"] for part in parts]
    if node["class"] == "CASE":
        return [*(check["then_expr"] for check in node["case_checks"]), node["else_expr"]]
    keys = "child", "left", "right", "input", "lower", "upper"
    return [*(node[key] for key in keys if node.get(key)), *node.get("children", ())]


def with_operands(node: Node, new: Mapping[int, Node]) -> Node:
    """A copy with other operands in place of some, which are given by their `id`."""

    def own_or_new(part: Node) -> Node | None:
        """What holds no new operand is shared, so that it changes as the original does."""
        return new.get(id(part)) or (None if any(id(x) in new for x in walk(part)) else part)

    copy: Node = _replaced(node, own_or_new)
    return copy


def _replaced(value: Any, replacement: Callable[[Node], Node | None]) -> Any:
    if isinstance(value, list):
        return [_replaced(item, replacement) for item in value]
    if not isinstance(value, dict):
        return value
    return replacement(value) or {key: _replaced(item, replacement) for key, item in value.items()}


def output_name(item: Node) -> str:
    return table_key(item["alias"] or item.get("column_names", [""])[-1])


class Reading:
    def __init__(
        self,
        engine: Engine,
        sql: str,
        params: Sequence[Parameter],
        columns: Mapping[str, Mapping[str, str]],
        given: Mapping[str, pa.Table],
        typed: Set[str],
    ) -> None:
        """`typed` has the forms whose operands' types may be asked for."""
        self._engine, self._text, self._params = engine, sql.encode(), params
        self._tables, self._typed = (columns, given), typed
        self.query = parse(engine, sql)
        self.doubt = ""
        """Why the query must be refused, if a type was asked for and could not be had."""
        nodes = list(walk(self.query))
        self.marks = {node["identifier"] for node in nodes if node.get("class") == "PARAMETER"}
        self._parents = {id(child): node for node in nodes for child in children(node)}

    def above(self, node: Node) -> Iterator[Node]:
        """The expressions and queries around a node, from the nearest on."""
        while id(node) in self._parents:
            if "class" in (node := self._parents[id(node)]) or "cte_map" in node:
                yield node

    def select_of(self, node: Node) -> Node:
        return next(each for each in self.above(node) if "cte_map" in each)

    def written(self, node: Node) -> str:
        """In lower case. An operator's text begins with its sign or its keyword."""
        start, length = node["query_location"], node["query_location_length"]
        return self._text[start : start + length].decode(errors="replace").lower() if length else ""

    def value(self, node: Node) -> Parameter:
        """Of a literal or a parameter, also if it is cast to text or an integer. Otherwise None."""
        if node["class"] == "CAST" and not node["type_expr"]["children"]:
            value, kind = self.value(node["child"]), node["type_expr"]["type_name"].upper()
            is_whole = "INT" in kind.removeprefix("INTERVAL") and re.fullmatch(r"-?\d+", str(value))
            return value if is_whole or kind in ("VARCHAR", "TEXT") else None
        if node["class"] == "PARAMETER" and node["identifier"].isdecimal():
            value = next(iter(self._params[int(node["identifier"]) - 1 :]), None)
            return value.value if isinstance(value, Typed) else value  # type: ignore[return-value]
        literal = node.get("literal", {})
        return (
            literal.get("text", "") if literal.get("kind", "NULL_VALUE") != "NULL_VALUE" else None
        )

    def text(self, node: Node) -> str | None:
        return value if isinstance(value := self.value(node), str) else None

    def whole(self, node: Node) -> int | None:
        text = str(self.value(node))
        return int(text) if re.fullmatch(r"-?[0-9]{1,40}", text) else None

    def type_of(self, operand: Node) -> str:
        """DuckDB's, before any rewriting. Empty for a literal, and for what is never evaluated."""
        return "" if self._is_untyped(operand) else self._types.get(id(operand), "")

    @cached_property
    def may_have_reals(self) -> bool:
        """Whether any column or cast is of single precision. It binds nothing."""
        types = " ".join(type for table in self._tables[0].values() for type in table.values())
        return "FLOAT" in types or bool(re.search(rb"(?i)real|float4|float\s*\(", self._text))

    def is_stored(self, node: Node) -> bool:
        """Whether it names a column that one of the query's tables or views has."""
        names = {table_key(name) for table in self._tables[0].values() for name in table}
        return table_key(node.get("column_names", [""])[-1]) in names

    def origin(self, node: Node) -> Node:
        """The expression that a subquery gives for this column or value, or else the node."""
        found = None
        if node.get("subquery_type") == "SCALAR":
            found = next(iter(node["subquery"]["node"].get("select_list", ())), None)
        elif "column_names" in node:
            *table, name = map(table_key, node["column_names"])
            found = self._item_below(self.select_of(node), table[-1:], name)
        return self.origin(found) if found else node

    def write(self, template: str, *parts: Node) -> Node:
        """An expression in which `_0`, `_1`, ... are those very nodes, and change as they do."""

        def part(node: Node) -> Node | None:
            slot = _SLOT.fullmatch(".".join(node.get("column_names", ())))
            return parts[int(slot[1])] if slot else None

        item: Node = _replaced(parse(self._engine, f"SELECT {template}")["select_list"][0], part)
        return item

    def _item_below(self, select: Node, table: list[str], name: str) -> Node | None:
        for leaf in leaves(select["from_table"]) if "from_table" in select else ():
            inner = leaf["subquery"]["node"] if leaf["type"] == "SUBQUERY" else self._cte(leaf)
            alias = table_key(leaf["alias"] or leaf.get("table_name", ""))
            if inner and table in ([], [alias]) and not leaf["column_name_alias"]:
                items: list[Node] = inner.get("select_list", [])
                found = next((item for item in items if output_name(item) == name), None)
                if not found and any(item["class"] == "STAR" for item in items):
                    found = self._item_below(inner, [], name)
                if found:
                    return found
        return None

    def _cte(self, table: Node) -> Node | None:
        around, name = list(self.above(table)), table_key(table.get("table_name", ""))
        for query in around:
            for entry in query.get("cte_map", {}).get("map", ()):
                body: Node = entry["value"]["query_node"]
                if any(body is each for each in around):  # it cannot read itself, or later ones
                    break
                if table_key(entry["key"]) == name:
                    return None if entry["value"]["aliases"] else body
        return None

    def _is_untyped(self, node: Node) -> bool:
        """Such an operand takes its type from its place, or may not stand in a CASE."""
        if node["class"] == "PARAMETER" and node["identifier"].isdecimal():
            values = self._params[int(node["identifier"]) - 1 :]
            return isinstance(next(iter(values), None), str | None)
        is_empty = form_of(node) == "list_value" and not operands(node)  # as is a slice's open end
        return is_empty or form_of(node) in ("CONSTANT", "LAMBDA", "STAR", "row")

    @cached_property
    def _types(self) -> dict[int, str]:
        asked = [
            (operand, self.select_of(node))
            for node in walk(self.query)
            if form_of(node) in self._typed
            for operand in operands(node)
            if not self._is_untyped(operand)
        ]
        try:
            return operand_types(self._engine, self.query, asked, self._params, *self._tables)
        except QueryError as error:
            self.doubt = f"{_UNBOUND} DuckDB says: {error}"
            return {}
