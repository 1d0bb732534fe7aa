"""What is done to a query's text before DuckDB binds it, since binding can open files."""

from collections import Counter
from collections.abc import Collection
from copy import deepcopy
from typing import NamedTuple

from foresum.engine import Engine
from foresum.model.parameters import Parameters
from foresum.sql.alike import sort_by
from foresum.sql.check import check
from foresum.sql.drafting import Drafter
from foresum.sql.inline import inline
from foresum.sql.mistake import Mistake, pointing_into, suggest, unsupported
from foresum.sql.parameters import fill, has_marks
from foresum.sql.parse import (
    Node,
    is_table,
    keep_names,
    parse,
    place,
    stored_name,
    table_key,
    unparse,
    walk,
)
from foresum.sql.views import stored_tables


class Text(NamedTuple):
    filled: str
    """The query with its parameters filled in."""
    named: str
    """The same, but a column that is named after a parameter keeps that name."""
    bound: str
    """The same, in the form whose plan is read."""
    tables: list[str]
    """The tables that it names, as they were spelled to `prepare`."""
    has_bare_picks: bool
    has_distinct_picks: bool
    has_unlisted_pivots: bool


def prepare(engine: Engine, sql: str, params: Parameters, tables: Collection[str]) -> Text:
    """Refuses all that `sql.check` does, and any table but these."""
    filled = named = sql
    with pointing_into(sql):
        query = parse(engine, sql)
        if params or "?" in sql or "$" in sql:
            filled = named = fill(sql, query, params)[0]
            if keep_names(engine, query, has_marks):
                named = unparse(engine, query)
                named = fill(named, parse(engine, named), params)[0]
            query = parse(engine, filled)
    with pointing_into(filled):
        check(query)
        used = _tables_named(query, tables)
        nodes = list(walk(query))
        is_shared = _share_ctes(nodes)
        if is_shared:
            inline(deepcopy(query))  # It refuses CTEs whose uses multiply without bound.
        is_changed = _settle_modes(engine, query, nodes) or is_shared
        bound = unparse(engine, query) if is_changed else filled
        are_distinct = {node["distinct"] for node in filter(_is_bare_pick, nodes)}
        return Text(
            filled,
            named,
            bound,
            used,
            False in are_distinct,
            True in are_distinct,
            any(node.get("pivot_enum") for node in nodes),
        )


def _is_bare_pick(node: Node) -> bool:
    is_call = node.get("class") == "FUNCTION"
    is_pick = is_call and node["function_name"].lower() in ("first", "last", "arbitrary")
    return is_pick and not node["order_bys"]["orders"]


def _tables_named(query: Node, tables: Collection[str]) -> list[str]:
    spelling, used = {table_key(name): name for name in tables}, []
    for node in stored_tables(query, frozenset()):
        if table_key(name := stored_name(node)) not in spelling:
            raise Mistake(f"There is no table {name}.{suggest(name, tables)}", place(node))
        if node["at_clause"]:
            raise unsupported("AT (time travel)", place(node))
        used.append(spelling[table_key(name)])
    return list(dict.fromkeys(used))


def _share_ctes(nodes: list[Node]) -> bool:
    """Keep DuckDB from copying a CTE, as each copy might break its ties in another way."""
    uses = Counter(table_key(node["table_name"]) for node in nodes if is_table(node))
    entries = (entry for node in nodes if "cte_map" in node for entry in node["cte_map"]["map"])
    shared = [entry["value"] for entry in entries if uses[table_key(entry["key"])] > 1]
    for cte in shared:
        cte["materialized"] = "CTE_MATERIALIZE_ALWAYS"
    return bool(shared)


def _is_mode(node: Node) -> bool:
    return bool(node.get("function_name", "").lower() == "mode" and node["arguments"])


def _settle_modes(engine: Engine, query: Node, nodes: list[Node]) -> bool:
    """Of values that are equally common, the least wins. A plan no longer shows a `mode`."""
    modes = list(filter(_is_mode, nodes))
    if modes:
        keep_names(engine, query, lambda item: any(map(_is_mode, walk(item))))
    for call in modes:
        sort_by(Drafter(engine, {}, {}), call, [call["arguments"][0]["expression"]])
    return bool(modes)
