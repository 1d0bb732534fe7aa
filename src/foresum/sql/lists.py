"""The order of the values in `list` and `string_agg`, where the query leaves it open.

It is rising, but for two cases in which that would lose what the rows say: rows that were unnested
have their list's order, and lists that are read side by side must take their rows in one order.
"""

from foresum.sql.alike import alike, sort_by, sorts_of, tie_keys, values_of
from foresum.sql.drafting import Drafter, is_sorted, leaves, makes_groups, outermost, subqueries_in
from foresum.sql.holistic import JOINED, LISTS
from foresum.sql.parse import Node


def order_lists(drafter: Drafter, select: Node, calls: list[Node], is_ordered: bool) -> None:
    """`calls` are a SELECT's aggregates. `is_ordered` if a subquery beneath orders its rows."""
    source = select["from_table"]
    is_large = bool(drafter.rows_in(source))
    lists = [c for c in calls if c["function_name"].lower() in (*LISTS, *JOINED) and c["arguments"]]
    for each in alike(select, lists, sorts_of):
        values = values_of(each)
        if is_large:  # the fold settles the rest
            is_sorted_here = len(values) > 1 and bool(sorts_of(each[0]) or not is_ordered)
        elif sorts_of(each[0]):
            is_sorted_here = True
        else:
            is_unnested = not each[0]["distinct"] and _is_unnested(source)
            is_sorted_here = not (is_ordered or is_unnested or len(values) > 1)
        if is_sorted_here:
            for call, keys in zip(each, tie_keys(drafter, each), strict=True):
                sort_by(drafter, call, keys)


def is_over_sorted(select: Node) -> bool:
    return any(map(is_sorted, subqueries_in(select["from_table"])))


def _is_unnested(source: Node) -> bool:
    def unnests(node: Node) -> bool:
        return any(outermost(node, lambda n: n.get("function_name", "").lower() == "unnest"))

    return any(map(unnests, leaves(source))) or any(
        unnests({"items": query["select_list"]}) or _is_unnested(query["from_table"])
        for query in subqueries_in(source)
        if query["type"] == "SELECT_NODE" and not makes_groups(query)
    )
