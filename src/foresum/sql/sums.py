"""A sum of floats is the exact sum, rounded once, wherever its rows come from.

`rounded_sum(plain, values, n)` is that for n = 0. For each higher n it is what the ones before have
left out, rounded again. `plain` is DuckDB's own sum, which is never evaluated. It tells a plan
which aggregate is meant, and stands in where the rows are only estimates. `rounded_parts`
is the same from a few sums of whole numbers, whose state does not grow with the rows.
"""

from copy import deepcopy

from foresum.model.errors import QueryError
from foresum.model.macros import IF_FLOAT, ROUNDED_OR_PLAIN, ROUNDED_PARTS, ROUNDED_SUM, SUM_PARTS
from foresum.model.types import FLOATS
from foresum.sql.drafting import (
    Drafter,
    become,
    clauses,
    is_aggregate,
    is_subquery,
    outermost,
    renamed,
    slots,
)
from foresum.sql.holistic import MEANS, SUMS
from foresum.sql.parse import Node, walk

TERMS = 3
"""The doubles in which an arm of a union hands on its sum. They hold 159 of its bits at least."""
_WEIGHTED = ("weighted_avg", "wavg")


def make_exact(drafter: Drafter, select: Node) -> None:
    """Its sums and means of floats, which DuckDB would round at each row."""
    for call in list(outermost(clauses(select), is_aggregate)):
        if call["function_name"].lower() in _WEIGHTED:
            _spell_out(drafter, call)
    calls = list(outermost(clauses(select), lambda n: is_aggregate(n) or is_rounded(n)))
    source = select["from_table"]
    types = _types_of_columns(drafter, calls, source)
    for call in calls:
        name = call["function_name"].lower()
        args = [argument["expression"] for argument in call["arguments"]]
        if name == ROUNDED_SUM and len(args) == 3 and _is_listed(*args[:2]):
            exact = _exact(drafter, args[0], args[2])
        elif name not in (*SUMS, *MEANS) or len(args) != 1:
            continue
        elif (kind := types.get(id(args[0])) or _type_of(drafter, args[0], source)) in FLOATS:
            exact = _rounded_once(drafter, call)
        elif kind is None:
            floats = drafter.value(f"f({IF_FLOAT}(_0))", deepcopy(args[0]))["arguments"]
            rounded = _rounded_once(drafter, call | {"arguments": floats})
            exact = drafter.value(f"{ROUNDED_OR_PLAIN}(_0, _1)", call | {"alias": ""}, rounded)
        else:
            continue
        become(call, exact | {"alias": call["alias"]})


def _rounded_once(drafter: Drafter, call: Node) -> Node:
    exact = _exact(drafter, renamed(call, "sum"), drafter.value("0"))
    if call["function_name"].lower() in MEANS:
        return drafter.value("_0 / _1", exact, renamed(deepcopy(call), "count"))
    return exact


def _spell_out(drafter: Drafter, call: Node) -> None:
    """DuckDB's weighted mean is this macro, whose sums we could not see."""
    args = [argument["expression"] for argument in call["arguments"]]
    is_plain = not (call["distinct"] or call["filter"] or call["order_bys"]["orders"])
    if is_plain and len(args) == 2 and not any(each.get("name") for each in call["arguments"]):
        template = "sum(_0 * _1) / sum(CASE WHEN _2 IS NOT NULL THEN _3 ELSE 0 END)"
        become(call, drafter.value(template, *args, *deepcopy(args)) | {"alias": call["alias"]})


def _exact(drafter: Drafter, plain: Node, term: Node) -> Node:
    """DuckDB holds a sum's distinct values in any case, and would run each copy of a subquery.

    Its memory grows with the square of the number of FILTERs, so the parts have none. But only a
    FILTER asks that each of a `COLUMNS(...)` pass.
    """
    value, only = plain["arguments"][0]["expression"], plain["filter"]
    found = outermost({"value": value, "only": only}, is_subquery)
    subqueries = (node["subquery"]["node"] for node in found)
    has_star = only and any(outermost(only, lambda node: node.get("class") == "STAR"))
    is_nested = any(map(is_rounded, walk(plain)))  # the copies would multiply
    if plain["distinct"] or has_star or is_nested or not all(map(drafter.binds, subqueries)):
        values = renamed(deepcopy(plain), "list")
        return drafter.value(f"{ROUNDED_SUM}(_0, _1, _2)", deepcopy(plain), values, term)
    template = "sum(CASE WHEN _1 THEN {}(_0) END)" if only else "sum({}(_0))"
    sums = [drafter.value(template.format(part), *deepcopy([value, only])) for part in SUM_PARTS]
    parts = [deepcopy(plain), *sums, term]
    return drafter.value(f"{ROUNDED_PARTS}({', '.join(slots(parts))})", *parts)


def _is_listed(plain: Node, values: Node) -> bool:
    """As an arm of a union asks for a term of its sum."""
    is_sum = plain.get("function_name") == "sum" and len(plain["arguments"]) == 1
    return is_sum and is_aggregate(plain) and values.get("function_name") == "list"


def roughly(query: Node, results: set[str]) -> Node:
    """A copy in which the sums over these stages' results are plain, and so can be bounded."""
    query = deepcopy(query)
    for select in walk(query):
        tables = walk(select.get("from_table", {}))
        if any(table.get("table_name") in results for table in tables):
            for call in list(outermost(clauses(select), is_rounded)):
                become(call, call["arguments"][0]["expression"] | {"alias": call["alias"]})
    return query


def is_rounded(node: Node) -> bool:
    return node.get("function_name") in (ROUNDED_SUM, ROUNDED_PARTS, ROUNDED_OR_PLAIN)


def _types_of_columns(drafter: Drafter, calls: list[Node], source: Node) -> dict[int, str]:
    """By the id of each bare column that is summed, from one binding. Nothing, if that fails."""
    sums = (call for call in calls if call["function_name"].lower() in (*SUMS, *MEANS))
    args = (argument["expression"] for call in sums for argument in call["arguments"])
    bare = [arg for arg in args if arg["class"] == "COLUMN_REF"]
    if len(bare) < 2:
        return {}
    items = ", ".join(f'{slot} AS "#{i}"' for i, slot in enumerate(slots(bare, 1)))
    try:
        columns = drafter.columns(drafter.query(f"SELECT {items} FROM _0", source, *bare))
    except QueryError:
        return {}
    return {id(arg): column.type for arg, column in zip(bare, columns, strict=True)}


def _type_of(drafter: Drafter, value: Node, source: Node) -> str | None:
    """None if it uses an alias or an outer query's column, or stands for several columns."""
    try:
        columns = drafter.columns(drafter.query("SELECT _0 FROM _1", value, source))
    except QueryError:
        return None
    return columns[0].type if len(columns) == 1 else None
