"""DuckDB's memory grows with the square of the number of FILTERs in one aggregation.

A PIVOT has one for each column. An aggregate that skips nulls can take its condition in a CASE.
"""

from foresum.sql.drafting import Drafter, become, clauses, is_aggregate, outermost
from foresum.sql.parse import Node, walk
from foresum.sql.sums import is_rounded

MOST_FILTERS = 64
_SKIP_NULLS = {
    *("avg", "bool_and", "bool_or", "count", "max", "mean", "median", "min", "product", "stddev"),
    *("stddev_pop", "stddev_samp", "sum", "var_pop", "var_samp", "variance"),
}


def spare_filters(drafter: Drafter, select: Node) -> None:
    """If it has many. The sums that an exact one only names are not run, so they keep theirs."""
    found = outermost(clauses(select), lambda node: is_aggregate(node) or is_rounded(node))
    calls = {id(call): call for call in found if call["filter"]}
    for call in calls.values() if len(calls) > MOST_FILTERS else ():
        name, args = call["function_name"].lower(), [a["expression"] for a in call["arguments"]]
        has_star = any(node.get("class") == "STAR" for node in walk(call))
        if call["distinct"] or call["order_bys"]["orders"] or has_star:
            continue
        if name == "count_star" or (name == "count" and not args):
            counted = drafter.value("count(CASE WHEN _0 THEN 1 END)", call["filter"])
            become(call, counted | {"alias": call["alias"]})
        elif name in _SKIP_NULLS and len(args) == 1:
            bare = drafter.value("f(CASE WHEN _0 THEN _1 END)", call["filter"], args[0])
            call |= {"arguments": bare["arguments"], "filter": None}
