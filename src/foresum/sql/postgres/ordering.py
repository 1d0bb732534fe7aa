"""To Postgres a null is greater than any value, so it comes first in a descending order."""

from collections.abc import Iterator

from foresum.sql.postgres.origins import output_name
from foresum.sql.postgres.reading import Reading, form_of
from foresum.sql.syntax.parse import Node, placed, position, walk

_LISTING = "array_agg", "string_agg"
"""Postgres's aggregates whose values turn on where nulls are sorted."""


def nulls_first(reading: Reading) -> Iterator[tuple[Node, Node]]:
    """Each term of an order that must say so, with its replacement."""
    for node in walk(reading.query):
        for term in _terms(node):
            is_open = (term["type"], term["null_order"]) == ("DESCENDING", "ORDER_DEFAULT")
            if is_open and form_of(_key(node, term["expression"])) not in ("count", "count_star"):
                yield term, term | {"null_order": "NULLS FIRST"}


def _terms(node: Node) -> list[Node]:
    if node.get("class") == "WINDOW":
        return list(node["orders"])
    if form_of(node) in _LISTING:
        return list(node["order_bys"]["orders"])
    return [term for each in node.get("modifiers", ()) for term in each.get("orders", ())]


def _key(select: Node, key: Node) -> Node:
    """The item that it names, if it does."""
    items = placed(select) if "select_list" in select else []
    if (number := position(key)) is not None:
        return items[number - 1] if 0 < number <= len(items) else key
    is_name = len(key.get("column_names", ())) == 1
    return next((i for i in items if is_name and output_name(i) == output_name(key)), key)
