"""A correlated subquery over a large table becomes one over an aggregation that stands alone.

Its conditions are parted into those on its own rows, which go beneath, and those that use the
query around it, which stay. For EXISTS and IN, what goes beneath is the distinct values of the
columns that are still needed. For an aggregate, the conditions that stay must be equalities, and
it is computed for each value of their inner sides.
"""

from collections.abc import Iterator

from foresum.model.types import INTEGERS
from foresum.sql.drafting import (
    Drafter,
    become,
    clauses,
    conditions,
    is_aggregate,
    is_subquery,
    makes_groups,
    outermost,
    shape,
    slots,
)
from foresum.sql.mistake import Mistake, unsupported
from foresum.sql.parse import Node, aggregates, place, table_key, walk

_ZERO_IF_EMPTY = {"count", "count_star", "approx_count_distinct", "regr_count", "entropy"}


def decorrelate(drafter: Drafter, subquery: Node, host: Node) -> None:
    """`host` is the SELECT that it stands in."""
    select = subquery["subquery"]["node"]
    if select["type"] != "SELECT_NODE" or not _binds(drafter, select, drafter.value("1")):
        raise _refusal(subquery)
    is_plain = not (select["group_sets"] or select["having"] or select["qualify"])
    has_windows = any(outermost(clauses(select), lambda node: node.get("class") == "WINDOW"))
    if not is_plain or has_windows or any(map(_is_limit, select["modifiers"])):
        raise _refusal(subquery)
    parts = conditions(select["where_clause"])
    own = [part for part in parts if _binds(drafter, select, part)]
    ties = [part for part in parts if not any(part is each for each in own)]
    if not all(drafter.binds(s["subquery"]["node"]) for s in outermost({"t": ties}, is_subquery)):
        raise _refusal(subquery)
    rows = {"from_table": select["from_table"], "where_clause": _all(drafter, own)}
    if aggregates(select):
        _aggregate(drafter, subquery, host, rows, ties)
    elif subquery["subquery_type"] != "SCALAR" or makes_groups(select):
        _distinct(drafter, subquery, rows, ties)
    else:
        raise _refusal(subquery)


def _distinct(drafter: Drafter, subquery: Node, rows: Node, ties: list[Node]) -> None:
    select = subquery["subquery"]["node"]
    if "EXISTS" in subquery["subquery_type"]:
        select |= {"select_list": [drafter.value("1")], "modifiers": []}
    if any(item["class"] == "STAR" for item in select["select_list"]):
        raise _refusal(subquery)

    def is_own(node: Node) -> bool:
        is_value = "class" in node and any(outermost(node, _is_column)) and id(node) not in local
        return is_value and _binds(drafter, rows, node)

    local = set(_with_parameters({"kept": [ties, select["select_list"]]}))

    values, name = dict[bytes, Node](), _name(subquery)
    for use in list(outermost({"kept": [ties, select["select_list"]]}, is_own)):
        values.setdefault(key := shape(use), dict(use))
        become(use, drafter.value(f"{name}k{list(values).index(key)}"))
    items = slots(list(values.values()), 0, f"{name}k") or ["true"]
    beneath = drafter.query(f"SELECT DISTINCT {', '.join(items)}", *values.values()) | rows
    select["from_table"] = drafter.source(f"_0 AS {name}", beneath)
    select["where_clause"] = _all(drafter, ties)
    select["modifiers"] = [m for m in select["modifiers"] if m["type"] == "DISTINCT_MODIFIER"]


def _aggregate(drafter: Drafter, subquery: Node, host: Node, rows: Node, ties: list[Node]) -> None:
    select, name = subquery["subquery"]["node"], _name(subquery)
    pairs = [_sides(drafter, subquery, host, rows, tie) for tie in ties]
    uses = list(outermost({"items": select["select_list"]}, is_aggregate))
    keys, calls = [inner for inner, _ in pairs], [dict(use) for use in uses]
    items = slots(keys, 0, f"{name}k") + slots(calls, len(keys), f"{name}a")
    beneath = drafter.query(f"SELECT {', '.join(items)} GROUP BY ALL", *keys, *calls) | rows
    if not pairs or not drafter.binds(beneath):
        raise _refusal(subquery)
    equalities = " AND ".join(f"{name}k{i} = _{i}" for i in range(len(pairs)))
    condition = drafter.value(equalities, *(outer for _, outer in pairs))
    is_filter = any(outermost({"where": host["where_clause"]}, lambda node: node is subquery))
    is_joined = is_filter and subquery["subquery_type"] == "SCALAR"
    is_joined = is_joined and bool(drafter.rows_in(host["from_table"]))
    for i, use in enumerate(uses):
        value = f"{name}a{i}" if is_joined else f"min({name}a{i})"
        is_count = use["function_name"].lower() in _ZERO_IF_EMPTY
        become(use, drafter.value(f"coalesce({value}, 0)" if is_count else value))
    if not is_joined:
        select |= {"from_table": drafter.source(f"_0 AS {name}", beneath), "modifiers": []}
        select["where_clause"] = condition
        return
    joined = f"_0 LEFT JOIN _1 AS {name} ON _2"
    for star in host["select_list"]:
        if star["class"] == "STAR" and not star["relation_name"]:
            star["exclude_list"] = [*star["exclude_list"], *(item.split()[-1] for item in items)]
    for join in walk(host["from_table"]):
        if join.get("is_implicit"):  # a comma would bind more loosely than the new join
            join["is_implicit"] = False
    host["from_table"] = drafter.source(joined, host["from_table"], beneath, condition)
    become(subquery, select["select_list"][0] | {"alias": ""})


def _sides(
    drafter: Drafter, subquery: Node, host: Node, rows: Node, tie: Node
) -> tuple[Node, Node]:
    """The inner and the outer. They must be of like types, or one value could meet two groups."""
    if tie["type"] == "COMPARE_EQUAL":
        for inner, outer in ((tie["left"], tie["right"]), (tie["right"], tie["left"])):
            is_apart = not any(_binds(drafter, rows, c) for c in outermost(outer, _is_column))
            if is_apart and _binds(drafter, rows, inner) and _binds(drafter, host, outer):
                kinds = {_type(drafter, rows, inner), _type(drafter, host, outer)}
                if len(kinds) == 1 or kinds <= set(INTEGERS):
                    return inner, outer
    raise _refusal(subquery)


def _with_parameters(expressions: Node) -> Iterator[int]:
    """The ids of the parts of lambdas that name a parameter, which may pass for a column."""
    for function in walk(expressions):
        if function.get("syntax_type") == "LAMBDA_KEYWORD":
            names = _first_names(function["lhs"])
            yield from (id(part) for part in walk(function) if names & _first_names(part))


def _first_names(node: Node) -> set[str]:
    return {table_key(part["column_names"][0]) for part in outermost(node, _is_column)}


def _over(drafter: Drafter, select: Node, value: Node) -> Node:
    return drafter.query("SELECT _0 FROM _1", value, select["from_table"])


def _binds(drafter: Drafter, select: Node, value: Node) -> bool:
    return drafter.binds(_over(drafter, select, value))


def _type(drafter: Drafter, select: Node, value: Node) -> str:
    return drafter.columns(_over(drafter, select, value))[0].type


def _all(drafter: Drafter, parts: list[Node]) -> Node | None:
    return drafter.value(" AND ".join(slots(parts)), *parts) if parts else None


def _is_column(node: Node) -> bool:
    return node.get("class") == "COLUMN_REF"


def _is_limit(modifier: Node) -> bool:
    return bool(modifier["type"] == "LIMIT_MODIFIER" or modifier.get("distinct_on_targets"))


def _name(subquery: Node) -> str:
    return f"_s{place(subquery)}"


def _refusal(subquery: Node) -> Mistake:
    hint = "Tie it to the outer query by equal columns of one type, or join to its GROUP BY."
    return unsupported("This correlated subquery over a large table", place(subquery), hint)
