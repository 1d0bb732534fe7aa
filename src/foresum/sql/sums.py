"""A sum of floats is the exact sum, rounded once, wherever its rows come from.

`rounded_sum(plain, values, n)` is that for n = 0. For each higher n it is what the ones before have
left out, rounded again. `plain` is DuckDB's own sum, which is never evaluated. It tells a plan
which aggregate is meant, and stands in where the rows are only estimates.
"""

from copy import deepcopy

from foresum.model.errors import QueryError
from foresum.model.macros import ROUNDED_SUM
from foresum.model.types import FLOATS
from foresum.sql.drafting import Drafter, become, clauses, is_aggregate, outermost, renamed
from foresum.sql.parse import Node, walk

TERMS = 3
"""The doubles in which an arm of a union hands on its sum. They hold 159 of its bits at least."""
_SUMS = ("sum", "fsum", "kahan_sum", "sumkahan")
_MEANS = ("avg", "mean", "favg")


def make_exact(drafter: Drafter, select: Node) -> None:
    """Its sums and means of floats, which DuckDB would round at each row."""
    for call in list(outermost(clauses(select), lambda n: is_aggregate(n) or _is_rounded(n))):
        name = call["function_name"].lower()
        if name in (*_SUMS, *_MEANS) and _is_of_floats(drafter, call, select["from_table"]):
            parts = (renamed(deepcopy(call), each) for each in ("sum", "list", "count"))
            template = f"{ROUNDED_SUM}(_0, _1, 0){' / _2' * (name in _MEANS)}"
            become(call, drafter.value(template, *parts) | {"alias": call["alias"]})


def roughly(query: Node, results: set[str]) -> Node:
    """A copy in which the sums over these stages' results are plain, and so can be bounded."""
    query = deepcopy(query)
    for select in walk(query):
        tables = walk(select.get("from_table", {}))
        if any(table.get("table_name") in results for table in tables):
            for call in list(outermost(clauses(select), _is_rounded)):
                become(call, call["arguments"][0]["expression"] | {"alias": call["alias"]})
    return query


def _is_rounded(node: Node) -> bool:
    return node.get("function_name") == ROUNDED_SUM


def _is_of_floats(drafter: Drafter, call: Node, source: Node) -> bool:
    if call["distinct"] or len(call["arguments"]) != 1:
        return False
    value = call["arguments"][0]["expression"]
    try:
        columns = drafter.columns(drafter.query("SELECT _0 FROM _1", value, source))
    except QueryError:  # it is of a query around this one
        return False
    return len(columns) == 1 and columns[0].type in FLOATS
