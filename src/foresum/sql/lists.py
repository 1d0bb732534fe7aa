"""The order of the values in `list` and `string_agg`, where the query leaves it open.

It is rising, but for two cases in which that would lose what the rows say: rows that were unnested
have their list's order, and lists that are read side by side must take their rows in one order.
"""

from copy import deepcopy

from foresum.sql.drafting import (
    Drafter,
    is_sorted,
    leaves,
    makes_groups,
    outermost,
    shape,
    subqueries_in,
)
from foresum.sql.holistic import JOINED, LISTS
from foresum.sql.parse import Node, place


def order_lists(drafter: Drafter, select: Node, calls: list[Node], is_ordered: bool) -> None:
    """`calls` are a SELECT's aggregates. `is_ordered` if a subquery beneath orders its rows."""
    source = select["from_table"]
    is_large = bool(drafter.rows_in(source))
    for alike in _alike(calls):
        values = list({shape(_value(call)): _value(call) for call in alike}.values())
        if is_large:  # the fold settles the rest
            is_sorted_here = len(values) > 1 and bool(_sorts(alike[0]) or not is_ordered)
        elif _sorts(alike[0]):
            is_sorted_here = True
        else:
            is_unnested = not alike[0]["distinct"] and _is_unnested(source)
            is_sorted_here = not (is_ordered or is_unnested or len(values) > 1)
        for call in alike if is_sorted_here else ():
            for value in values:
                sort_by(drafter, _sorts(call), value)


def sort_by(drafter: Drafter, sorts: list[Node], value: Node) -> None:
    if _varies(value):
        sorts += drafter.value("list(1 ORDER BY _0)", deepcopy(value))["order_bys"]["orders"]


def is_over_sorted(select: Node) -> bool:
    return any(map(is_sorted, subqueries_in(select["from_table"])))


def _alike(calls: list[Node]) -> list[list[Node]]:
    """In sets that take the same rows in the same order, each as it is written."""
    found: dict[object, list[Node]] = {}
    for call in sorted(calls, key=lambda call: place(call) or 0):
        if call["function_name"].lower() in (*LISTS, *JOINED) and call["arguments"]:
            rows = shape({"filter": call["filter"], "sorts": _sorts(call)})
            is_alone = call["distinct"] or not _varies(_value(call))
            found.setdefault(id(call) if is_alone else rows, []).append(call)
    return list(found.values())


def _value(call: Node) -> Node:
    value: Node = call["arguments"][0]["expression"]
    return value


def _sorts(call: Node) -> list[Node]:
    sorts: list[Node] = call["order_bys"]["orders"]
    return sorts


def _varies(value: Node) -> bool:
    return any(outermost(value, lambda node: "column_names" in node))


def _is_unnested(source: Node) -> bool:
    def unnests(node: Node) -> bool:
        return any(outermost(node, lambda n: n.get("function_name", "").lower() == "unnest"))

    return any(map(unnests, leaves(source))) or any(
        unnests({"items": query["select_list"]}) or _is_unnested(query["from_table"])
        for query in subqueries_in(source)
        if query["type"] == "SELECT_NODE" and not makes_groups(query)
    )
