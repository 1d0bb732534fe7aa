"""Refuse all syntax that is not listed.

This runs before DuckDB binds any of the query. What passes opens no file, and names no setting
and nothing volatile, so it reads only the tables that it names and gives the same answer on
every machine.
"""

import re
from collections.abc import Iterable, Set

from foresum.sql.syntax.functions import AGGREGATES, CLOCKS, SCALARS, WINDOWS
from foresum.sql.syntax.mistake import Mistake, suggest, unsupported
from foresum.sql.syntax.parse import Node, place, walk

_FUNCTIONS = SCALARS | AGGREGATES | WINDOWS | CLOCKS.keys() | {"unnest"}
_EXPRESSIONS = {
    *("BETWEEN", "CASE", "CAST", "COLUMN_REF", "COMPARISON", "CONJUNCTION", "CONSTANT", "FUNCTION"),
    *("LAMBDA", "OPERATOR", "PARAMETER", "STAR", "SUBQUERY", "TYPE", "WINDOW"),
}
_QUERIES = {"SELECT_NODE", "SET_OPERATION_NODE"}
_TABLES = {"BASE_TABLE", "EMPTY", "EXPRESSION_LIST", "JOIN", "PIVOT", "SUBQUERY"}
_SERIES = {"generate_series", "range", "unnest"}
"""The only table functions. Their rows come from their arguments."""
_VOLATILE = {"random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid"}
_SPELLINGS = {
    "RECURSIVE_CTE_NODE": "A recursive CTE",
    "SHOW_REF": "This SHOW",
    "POSITIONAL_REFERENCE": "A column by #",
}


def check(query: Node, also: Set[str] = frozenset()) -> None:
    """`also` has more functions and kinds of node that are allowed."""
    check_nodes(walk(query), also)


def check_nodes(nodes: Iterable[Node], also: Set[str] = frozenset()) -> None:
    expressions = _EXPRESSIONS | also
    for node in nodes:
        if "class" in node:
            _check_listed(node["class"], expressions, node)
            if "function_name" in node and node["function_name"].lower() not in also:
                _check_call(node)
        elif node.get("sample"):
            raise unsupported("SAMPLE", place(node), "Early answers already come from samples.")
        elif "cte_map" in node:
            _check_listed(node["type"], _QUERIES | also, node)
        elif node.get("type") == "TABLE_FUNCTION":
            if (name := node["function"]["function_name"]).lower() not in _SERIES | also:
                raise unsupported(f"The table function {name}", place(node), "Name a table.")
        elif "sample" in node and not (node["type"] == "SHOW_REF" and node["query"]):
            _check_listed(node["type"], _TABLES, node)


def _check_listed(kind: str, listed: set[str], node: Node) -> None:
    if kind not in listed:
        if kind == "POSITIONAL_REFERENCE" and not node["query_location_length"]:  # the parser's own
            raise unsupported("ARRAY(SELECT ...)", hint="Write (SELECT list(x) FROM ...).")
        raise unsupported(_SPELLINGS.get(kind, kind), place(node))


def _check_call(node: Node) -> None:
    name = node["function_name"].lower()
    if name not in _FUNCTIONS:
        if name in _VOLATILE:
            hint = "Each run must give the same rows. For a fixed draw, use hash(some_id)."
            raise unsupported(f"The function {name}", place(node), hint)
        hint = suggest(name, _FUNCTIONS)
        raise Mistake(f"The function {name} is unknown or not supported.{hint}", place(node))
    if name == "age" and len(node["arguments"]) < 2:
        raise unsupported("age with one argument", place(node), "Write age(current_date, x).")
    if node.get("export_state"):
        raise unsupported("EXPORT_STATE", place(node))


def may_read_clock(sql: str) -> bool:
    """Whether a name for the present appears anywhere in the text, even where it is not one."""
    return not CLOCKS.keys().isdisjoint(re.findall(r"[a-z_]+", sql.lower()))
