"""The manual's rules, written into the parts of a query that DuckDB runs as they stand.

Over a large table's rows, `reduce.py` and the fold make `approx_*` exact, and settle what SQL
leaves open. Lookups, small tables and stages' results must give the same answers, so their SELECTs
are rewritten to ask for just that. A second pass over a rewritten SELECT keeps its meaning.
"""

from copy import deepcopy

from foresum.sql.alike import sort_by, sorts_of
from foresum.sql.drafting import (
    Drafter,
    become,
    clauses,
    is_aggregate,
    is_subquery,
    outermost,
    renamed,
)
from foresum.sql.filters import spare_filters
from foresum.sql.lists import is_over_sorted, order_lists
from foresum.sql.parse import Node, is_table, walk
from foresum.sql.picks import settle_picks
from foresum.sql.sums import make_exact
from foresum.sql.ties import break_ties
from foresum.sql.unread import unread_columns, unread_items

RESULT_PREFIX = "stage "
"""Of the names of stages' results."""

_TOP_K = """list_transform(
    list_slice(list_sort(list_transform(map_entries(_0), lambda _e: {
        'rank': -_e.value::BIGINT, 'x': _e.key})), 1, _1),
    lambda _e: _e.x)"""


def settle_calls(drafter: Drafter, query: Node) -> None:
    """Every window, and the aggregates of all but the large tables' rows."""
    unread = unread_columns(drafter, query)
    for select in _selects(query):
        calls = [node for node in _own_nodes(select) if node.get("class") == "WINDOW"]
        own = list(filter(is_aggregate, _own_nodes(select)))
        is_large = bool(drafter.rows_in(select["from_table"]))
        for call in calls if is_large else calls + own:
            _settle(drafter, call)
        is_ordered = is_over_sorted(select) or (not is_large and _is_over_result(select))
        calls = [*(c for c in calls if c["class"] == "WINDOW"), *filter(is_aggregate, own)]
        items = unread_items(select, unread.get(id(select), frozenset()))
        idle = set(map(id, walk({"items": items})))
        for is_idle in (False, True):  # so that no value that is unread becomes a sort key
            some = [call for call in calls if (id(call) in idle) == is_idle]
            order_lists(drafter, select, list(filter(is_aggregate, some)), is_ordered)
            settle_picks(drafter, select, some)


def settle_finished(drafter: Drafter, query: Node) -> None:
    """What only holds for a query that reads no large table, or no longer does."""
    unread = unread_columns(drafter, query)
    for each in _queries(query):
        if not drafter.reads_large(each):
            break_ties(drafter, each, unread.get(id(each), frozenset()))
            if each["type"] == "SELECT_NODE":
                make_exact(drafter, each)
                spare_filters(drafter, each)


def _queries(query: Node) -> list[Node]:
    """Those in expressions come first, from the inside out, as a rewrite may copy them."""
    nodes = list(walk(query))
    nested = [node for subquery in filter(is_subquery, nodes) for node in walk(subquery)]
    return list({id(n): n for n in [*reversed(nested), *nodes] if "cte_map" in n}.values())


def _selects(query: Node) -> list[Node]:
    return [each for each in _queries(query) if each["type"] == "SELECT_NODE"]


def _own_nodes(select: Node) -> list[Node]:
    """The calls in its own clauses, each before those in its arguments."""
    found = list(outermost(clauses(select), lambda node: "function_name" in node))
    for call in found:
        found += outermost({"parts": [*call.values()]}, lambda node: "function_name" in node)
    return found


def _settle(drafter: Drafter, call: Node) -> None:
    name = call["function_name"].lower()
    args = [argument["expression"] for argument in call["arguments"]]
    if not args:
        return
    if name == "approx_count_distinct":
        become(call, renamed(call, "count") | {"distinct": True})
    elif name == "approx_quantile":
        _wrap(drafter, call, "cast_to_type(_0, _1)", renamed(call, "quantile"), deepcopy(call))
    elif name == "approx_top_k" and len(args) == 2:
        counts = renamed(call, "histogram") | {"arguments": call["arguments"][:1]}
        _wrap(drafter, call, _TOP_K, counts, args[1])
    elif name == "any_value" and not (sorts_of(call) or call.get("orders")):
        become(call, renamed(call, "min"))
    elif name == "mode":
        sort_by(drafter, call, args[:1])


def _wrap(drafter: Drafter, call: Node, template: str, *parts: Node) -> None:
    become(call, drafter.value(template, *parts) | {"alias": call["alias"]})


def _is_over_result(select: Node) -> bool:
    """A stage's result may stand for a sorted subquery. If not, an earlier pass has been here."""
    names = (node["table_name"] for node in walk(select["from_table"]) if is_table(node))
    return any(name.startswith(RESULT_PREFIX) for name in names)
