"""A SELECT is split in two: what it asks of the rows, and what it makes of that.

    by_arm        the first is asked of each arm of a fork, and the results are merged
    lift_totals   a scalar subquery in the select list stays above, so that both run at once

Both flatten the SELECT as a query of one table would be, and write the plan out again. So they
handle what `flatten.py` does, and refuse what it refuses. Of a plan's aggregates, `_merged` and
`_CALLS` list those that they take.
"""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from foresum.engine import quote
from foresum.model.macros import ROUNDED_SUM
from foresum.model.plan import Aggregate, Function, Order, Plan
from foresum.model.table import Layout
from foresum.model.types import FLOATS
from foresum.sql.block import MOST_ROWS, Block, Tangled
from foresum.sql.compile import below, types_over
from foresum.sql.drafting import Drafter, become, clauses, is_aggregate, outermost
from foresum.sql.enclose import over_groups
from foresum.sql.flatten import Flattener
from foresum.sql.forks import arms_of, fork_in
from foresum.sql.mistake import Mistake, unsupported
from foresum.sql.parse import Node, aggregates, parse, place
from foresum.sql.read import sort_key
from foresum.sql.reduce import UNMERGED
from foresum.sql.relations import Lookups
from foresum.sql.sums import TERMS
from foresum.sql.twins import with_signs
from foresum.sql.windows import settle

_CALLS = {
    **{name: f"{name}({{x}})" for name in ("count", "sum", "avg", "min", "max")},
    **{name: f"{name}({{x}})" for name in ("var_pop", "var_samp")},
    **{name: f"{name}({{x}}, {{share}})" for name in ("quantile_cont", "quantile_disc")},
    "count_distinct": "count(DISTINCT {x})",
}
_BY_ORDER = {"min": "first({x} ORDER BY {x})", "max": "last({x} ORDER BY {x} NULLS FIRST)"}
"""DuckDB binds no extreme of a nested value that holds a subquery, as that of `arg_max` may."""
_OF_VALUES = """(SELECT {formula} FROM (
    SELECT _pair.v AS _v, CAST(sum(_pair.n) AS BIGINT) AS _n
    FROM (SELECT unnest({pairs}) AS _pair) GROUP BY 1))"""
_FORK = "a UNION ALL of large tables, or an outer join to one,"


def by_arm(drafter: Drafter, select: Node, fork: Node) -> list[Node]:
    """It becomes a query over the result of each arm. Gives the queries for those."""
    queries, layout, flattener = arms_of(drafter, select, fork)
    try:
        block, plan = _planned(drafter, select, flattener, layout)
    except Tangled:
        raise unsupported(f"This query of {_FORK.removesuffix(',')}") from None
    rows, above = _listed(plan) if plan.listing else _aggregated(plan, select)
    arms = [_over(drafter, rows, query) for query in queries]
    together = drafter.query("SELECT 1 UNION ALL SELECT 1") | {"children": arms}
    _finish(drafter, select, block, plan, drafter.query(above, together))
    return arms


def _planned(
    drafter: Drafter, select: Node, flattener: Flattener, layout: Layout
) -> tuple[Block, Plan]:
    with drafter.judging(select):
        block = flattener.select(select)
    block = block if block.cut else block.listed()
    block.require_named(drafter.columns(select))
    plan = below(drafter.engine, block, "", layout, drafter.lookups_of(select))
    return with_signs(block, plan), plan


def _over(drafter: Drafter, sql: str, rows: Node) -> Node:
    """`sql` is a plan's, with `_arm` for its table."""
    query = parse(drafter.engine, sql)
    source = query["from_table"]
    while source["type"] == "JOIN":
        source = source["left"]
    become(source, drafter.source("_0 AS t", rows))
    return query


def _finish(drafter: Drafter, select: Node, block: Block, plan: Plan, groups: Node) -> None:
    """The SELECT becomes all that its block does to these groups."""
    assert block.cut
    keys = ", ".join(block.cut.names)
    if block.has_windows:
        settled = settle(block, lambda x: types_over(drafter.engine, plan, [x])[0])
        block = settled[0] if settled else block
    if keys and not plan.listing and (block.has_windows or not block.order):
        groups = drafter.query(f"FROM _0 ORDER BY {keys}", groups)
    whole = parse(drafter.engine, over_groups(block, drafter.columns(select), "_groups"))
    whole["from_table"]["subquery"]["node"]["from_table"] = drafter.source("_0", groups)
    become(select, whole)


def _listed(plan: Plan) -> tuple[str, str]:
    """The query of an arm, and one that gives the plan's groups from those of all, as `_0`."""
    assert plan.listing
    listing, items = plan.listing, [f"{key.sql} AS k{i}" for i, key in enumerate(plan.keys)]
    ending = "" if listing.most is None else f"LIMIT {listing.most}"
    if listing.order:
        terms = (Order(str(int(o.sql[1:]) + 1), o.descending, o.nulls_first) for o in listing.order)
        ending = f"ORDER BY {', '.join(map(sort_key, terms))} {ending}" if ending else ""
        return f"SELECT {', '.join(items)} {plan.rows('_arm')} {ending}", "FROM _0"
    if listing.is_by_place:  # a LIMIT keeps an arm's rows in the order of its files
        ending = ending or f"LIMIT {MOST_ROWS}"
    above = "SELECT row_number() OVER () AS k0, * FROM _0" if listing.is_by_place else "FROM _0"
    return f"SELECT {', '.join(items[1:])} {plan.rows('_arm')} {ending}", above


def _aggregated(plan: Plan, select: Node) -> tuple[str, str]:
    """The same. An aggregate of distinct values makes its argument one more key in the arms."""
    keys, calls = [key.sql for key in plan.keys], list[str]()

    def name_in(parts: list[str], stem: str, first: int, sql: str) -> str:
        parts += [sql] * (sql not in parts[first:])
        return f"{stem}{parts.index(sql, first)}"

    key, call = partial(name_in, keys, "k", len(keys)), partial(name_in, calls, "p", 0)
    merged = [_merged(each, key, call, select) for each in plan.aggregates]
    own = [f"k{i}" for i in range(len(plan.keys))]
    items = [*own, *(f"{sql} AS a{i}" for i, sql in enumerate(merged))]
    sets = plan.grouping_sets or (tuple(range(len(own))),)
    if plan.grouping_sets:
        masks = (sum(1 << n for n, _ in enumerate(own) if len(own) - 1 - n not in s) for s in sets)
        mask = f"GROUPING({', '.join(own)})" if own else "0"
        cases = " ".join(f"WHEN {each} THEN {i}" for i, each in enumerate(masks))
        items.append(f"CASE {mask} {cases} END AS _set")
    grouping = ", ".join(f"({', '.join(own[i] for i in each)})" for each in sets)
    above = f"SELECT {', '.join(items or ['true'])} FROM _0 GROUP BY GROUPING SETS ({grouping})"
    if formulas := [
        f"{_OF_VALUES.format(formula=each.holistic_sql('_v', '_n'), pairs=f'a{i}')} AS a{i}"
        for i, each in enumerate(plan.aggregates)
        if each.formula
    ]:
        above = f"SELECT * REPLACE ({', '.join(formulas)}) FROM ({above})"
    return _groups_sql(plan, keys, {f"p{i}": sql for i, sql in enumerate(calls)}), above


def _groups_sql(plan: Plan, keys: list[str], calls: dict[str, str]) -> str:
    items = [f"{sql} AS k{i}" for i, sql in enumerate(keys)]
    items += [f"{sql} AS {name}" for name, sql in calls.items()]
    places = ", ".join(str(i + 1) for i in range(len(keys)))
    grouping = f"GROUP BY {places}" * bool(keys)
    return f"SELECT {', '.join(items or ['count(*)'])} {plan.rows('_arm')} {grouping}"


def _merged(
    aggregate: Aggregate, key: Callable[[str], str], call: Callable[[str], str], select: Node
) -> str:
    """Its value, from the keys and calls that it asks of the arms. A holistic one's are pairs."""

    def part(function: Function, term: int = 0) -> str:
        return call(_call(replace(aggregate, function=function, term=term)))

    def total() -> str:
        if aggregate.argument_type not in FLOATS:
            return f"sum({part('sum')})"
        terms = ", ".join(f"list({part('sum', n)})" for n in range(TERMS))
        return f"{ROUNDED_SUM}(sum({part('sum')}), list_concat({terms}), {aggregate.term})"

    x, only = aggregate.argument, aggregate.filter
    value = f"CASE WHEN {only} THEN {x} END" if only else x
    match None if aggregate.centre else aggregate.function:
        case "count":
            return f"CAST(coalesce(sum({part('count')}), 0) AS BIGINT)"
        case "sum":
            return total()
        case "min" | "max" as function:
            return f"{function}({part(function)})"
        case "avg":
            return f"CAST({total()} AS DOUBLE) / sum({part('count')})"
        case "count_distinct":
            return f"count(DISTINCT {key(value)})"
        case "holistic":
            pair = f"struct_pack(v := {key(value)}, n := {call('count(*)')})"
            return f"list({pair}) FILTER (WHERE {key(value)} IS NOT NULL)"
    raise _unmerged(select)


def _unmerged(select: Node) -> Mistake:
    """It names the first call that is a quantile, or rests on a variance."""
    calls = [call for call in outermost(clauses(select), is_aggregate) if not call["distinct"]]
    call = next((c for c in calls if c["function_name"].lower() in UNMERGED), None)
    name, at = (call["function_name"].lower(), place(call)) if call else ("An aggregate", None)
    return unsupported(f"{name} over {_FORK}", at, "Aggregate each large table first, in a CTE.")


def _call(aggregate: Aggregate) -> str:
    sql = _CALLS[aggregate.function].format(x=aggregate.argument, share=aggregate.quantile)
    only = f" FILTER (WHERE {aggregate.filter})" if aggregate.filter else ""
    x, kind = aggregate.argument, aggregate.argument_type
    is_nested = kind.endswith("]") or kind.startswith(("STRUCT", "MAP", "UNION"))
    if aggregate.function in _BY_ORDER and is_nested and "SELECT" in x:
        return _BY_ORDER[aggregate.function].format(x=x) + only
    if aggregate.term:
        return f"{ROUNDED_SUM}({sql}{only}, list({x}){only}, {aggregate.term})"
    return sql + only


def has_totals(drafter: Drafter, select: Node) -> bool:
    """Only where lifting them gives early bounds. Otherwise the totals are better run first."""
    found = outermost({"items": select["select_list"]}, _is_total_or_call)
    totals = [node for node in found if not is_aggregate(node) and drafter.reads_large(node)]
    is_cut = select["having"] or select["qualify"] or len(select["group_sets"]) > 1
    is_cut = is_cut or any(each["type"] != "ORDER_MODIFIER" for each in select["modifiers"])
    if not totals or is_cut or not aggregates(select):
        return False
    if any(outermost(clauses(select), lambda node: node.get("class") == "WINDOW")):
        return False
    return all(drafter.binds(total["subquery"]["node"]) for total in totals)


def _is_total_or_call(node: Node) -> bool:
    return node.get("subquery_type") == "SCALAR" or is_aggregate(node)


def lift_totals(drafter: Drafter, select: Node) -> Node | None:
    """Once its subqueries are stages. Gives the aggregation beneath them, if it has made one."""
    first, *others = drafter.rows_in(select["from_table"])
    if others or fork_in(drafter, select["from_table"]) or not drafter.binds(select):
        return None
    layout = drafter.layouts[table := drafter.large(first) or ""]
    lookups = Lookups(drafter.engine, drafter.lookups_of(select), layout)
    try:
        block, plan = _planned(drafter, select, Flattener(table, layout, lookups), layout)
    except (Tangled, Mistake):
        return None
    if any(each.centre or each.function not in _CALLS for each in plan.aggregates):
        return None
    calls = {f"a{i}": _call(each) for i, each in enumerate(plan.aggregates)}
    sql = _groups_sql(plan, [key.sql for key in plan.keys], calls)
    groups = _over(drafter, sql, drafter.source(f"{quote(table)} AS t"))
    _finish(drafter, select, block, plan, groups)
    return groups
