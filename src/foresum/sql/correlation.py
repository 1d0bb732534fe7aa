"""A correlated subquery over a large table becomes one over an aggregation that stands alone.

Its conditions are parted into those on its own rows, which go beneath, and those that use the
query around it, which stay. For EXISTS and IN, what goes beneath is the distinct values of the
columns that are still needed. For an aggregate, the conditions that stay must be equalities, and
it is computed for each value of their inner sides.
"""

from collections.abc import Iterator
from copy import deepcopy

from foresum.model.types import INTEGERS, has_twins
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
_LAZY_OPERATORS = ("OPERATOR_TRY", "OPERATOR_COALESCE")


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
    sorts = {"sorts": select["modifiers"]}
    inner = outermost({"ties": ties} | sorts, is_subquery)
    if not all(drafter.binds(each["subquery"]["node"]) for each in inner) or _unnests(sorts):
        raise _refusal(subquery)
    rows = {"from_table": select["from_table"], "where_clause": _all(drafter, own)}
    is_grouped = select["aggregate_handling"] == "FORCE_AGGREGATES"
    if aggregates(select | {"aggregate_handling": ""}):
        _aggregate(drafter, subquery, host, rows, ties)
    elif subquery["subquery_type"] != "SCALAR" or makes_groups(select):
        if "EXISTS" in subquery["subquery_type"] and not is_grouped:
            needed = [item for item in select["select_list"] if _counts(select, ties, item)]
            select["select_list"] = needed or [drafter.value("1")]
        _distinct(drafter, subquery, rows, ties)
    else:
        raise _refusal(subquery)


def _counts(select: Node, ties: list[Node], item: Node) -> bool:
    """Whether an item may bear on the number of rows: by its alias, or by making or merging."""
    others = [each for each in select["select_list"] if each is not item]
    names = {table_key(n["column_names"][0]) for n in walk({"_": ties + others}) if _is_column(n)}
    is_named = table_key(item["alias"]) in names
    return is_named or bool(_unnests(item)) or any(map(is_aggregate, walk(item)))


def _distinct(drafter: Drafter, subquery: Node, rows: Node, ties: list[Node]) -> None:
    select, name = subquery["subquery"]["node"], _name(subquery)
    kept = {"kept": [ties, select["select_list"]]}
    if any(outermost(kept, lambda node: node.get("class") == "STAR")):
        raise _refusal(subquery)
    local = set(_with_parameters(kept))
    guarded = {id(n) for guard in outermost(kept, _is_guard) for n in walk(guard) if n is not guard}
    are_in_step = all(_is_of_a_list(drafter, rows, call) for call in _unnests(kept))

    def is_own(node: Node) -> bool:
        if "class" not in node or id(node) in local or not any(map(_is_column, walk(node))):
            return False
        is_whole = _is_column(node) or is_subquery(node)
        if (id(node) in guarded and not is_whole) or (_unnests(node) and not are_in_step):
            return False
        is_fixed = not any(outermost(node, _is_column)) and _stands_alone(drafter, node)
        return not is_fixed and _binds(drafter, rows, node)

    compared = {id(side) for node in walk(kept) for side in _compared(node)}
    compared |= {id(item) for item in select["select_list"] if not item["alias"]}
    values, texts = dict[bytes, Node](), list[Node]()
    for use in list(outermost(kept, is_own)):
        value = values.setdefault(key := shape(use), use | {"alias": ""})
        if id(use) not in compared and has_twins(_type(drafter, rows, value)):
            texts.append(drafter.value("CAST(_0 AS VARCHAR)", deepcopy(value)))
        become(use, drafter.value(f"{name}k{list(values).index(key)}") | {"alias": use["alias"]})
    found = [*values.values(), *texts]
    items = ", ".join(slots(found, 0, f"{name}k") or ["true"])
    is_of_rows = drafter.binds(drafter.query(f"SELECT *, {items}", *found) | rows)
    if not is_of_rows or _needs_rows(drafter, rows, kept):
        raise _refusal(subquery)
    beneath = drafter.query(f"SELECT DISTINCT {items}", *found) | rows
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
    if not (pairs and uses and drafter.binds(beneath)):
        raise _refusal(subquery)
    equalities = " AND ".join(f"{name}k{i} = _{i}" for i in range(len(pairs)))
    condition = drafter.value(equalities, *(outer for _, outer in pairs))
    is_filter = any(outermost({"where": host["where_clause"]}, lambda node: node is subquery))
    is_joined = is_filter and subquery["subquery_type"] == "SCALAR"
    is_joined = is_joined and bool(drafter.rows_in(host["from_table"]))
    if select["aggregate_handling"] == "FORCE_AGGREGATES":  # a key would make no rows of no rows
        is_joined = is_joined and select["select_list"][0] is uses[0]
    for i, use in enumerate(uses):
        value = f"{name}a{i}" if is_joined else f"min({name}a{i})"
        is_count = use["function_name"].lower() in _ZERO_IF_EMPTY
        value = f"coalesce({value}, 0)" if is_count else value
        become(use, drafter.value(value) | {"alias": use["alias"]})
    if _needs_rows(drafter, rows, {"items": select["select_list"]}):
        raise _refusal(subquery)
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


def _needs_rows(drafter: Drafter, rows: Node, kept: Node) -> bool:
    """Whether a name is left that may be one of theirs. Without them, it would be an outer one."""
    local = set(_with_parameters(kept))
    for query in (each for each in walk(kept) if "cte_map" in each):
        if drafter.binds(query):
            local.update(map(id, walk(query)))
        elif query["type"] == "SELECT_NODE":
            own = filter(_is_column, walk(clauses(query)))
            local.update(id(name) for name in own if _binds(drafter, query, name))
    names = (node for node in walk(kept) if _is_column(node) and id(node) not in local)
    return any(_binds(drafter, rows, name) for name in names)


def _stands_alone(drafter: Drafter, value: Node) -> bool:
    return drafter.binds(drafter.query("SELECT _0", value))


def _is_guard(node: Node) -> bool:
    """Whether it may leave a part unevaluated, or catch its error."""
    is_lazy = node.get("class") in ("CASE", "LAMBDA") or node.get("type") in _LAZY_OPERATORS
    return is_lazy or node.get("function_name", "").lower() == "if"


def _unnests(node: Node) -> list[Node]:
    return list(outermost(node, lambda each: each.get("function_name", "").lower() == "unnest"))


def _is_of_a_list(drafter: Drafter, rows: Node, unnest: Node) -> bool:
    """And of one of theirs. A struct gives several columns."""
    first, *options = (argument["expression"] for argument in unnest["arguments"])
    return not options and _binds(drafter, rows, first) and _type(drafter, rows, first)[-1] == "]"


def _compared(node: Node) -> list[Node]:
    return [node["left"], node["right"]] if node.get("class") == "COMPARISON" else []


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
