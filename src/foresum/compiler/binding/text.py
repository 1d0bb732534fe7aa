"""What is done to a query's text before DuckDB binds it, since binding can open files."""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from copy import deepcopy
from typing import NamedTuple

import msgspec

from foresum.compiler.binding.written_scope import UNFOLDED
from foresum.compiler.tree import TableFacts
from foresum.engine import Engine
from foresum.model.sql.parameters import Parameters
from foresum.sql.expressions.expression import MOST_NODES
from foresum.sql.syntax.check import check_nodes
from foresum.sql.syntax.drafting import Drafter, become
from foresum.sql.syntax.inline import inline
from foresum.sql.syntax.mistake import Mistake, pointing_into, suggest, unsupported
from foresum.sql.syntax.parameters import fill, has_marks
from foresum.sql.syntax.parse import (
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

_FEW_ITEMS = 8
_UNSHOWN = re.compile("bit|bitstring|bignum|varint|variant", re.IGNORECASE)


class Text(NamedTuple):
    filled: str
    """The query with its parameters filled in."""
    named: str
    """The same, but a column that is named after a parameter keeps that name."""
    nodes: list[Node]
    """Those of the syntax tree of `filled`. The first is the whole query."""
    tables: dict[str, TableFacts]
    """Those that it names, as they were spelled to `prepare`."""


def prepare(
    engine: Engine,
    sql: str,
    params: Parameters,
    tables: Mapping[str, TableFacts],
    is_checked: bool = False,
) -> Text:
    """Refuses any table but these and, unless it `is_checked`, all that `sql.check` does."""
    filled = named = sql
    with pointing_into(sql):
        query = parse(engine, sql)
        if params or (("?" in sql or "$" in sql) and has_marks(query)):
            filled = named = fill(sql, query, params)
            if keep_names(engine, query, has_marks):
                named = unparse(engine, query)
                named = fill(named, parse(engine, named), params)
            query = parse(engine, filled)
    with pointing_into(filled):
        nodes = list(walk(query))
        if not is_checked:
            check_nodes(nodes)
        for select in (node for node in nodes if len(node.get("select_list", ())) > _FEW_ITEMS):
            _limit_aliases(select)
        if any(node["cte_map"]["map"] for node in nodes if "cte_map" in node):
            # This leaves out the CTEs that are not used, and refuses uses that multiply.
            inline(query := msgspec.json.decode(msgspec.json.encode(query)))
        named_tables = filter(is_table, nodes if query is nodes[0] else walk(query))
        used = {name: tables[name] for name in _tables_named(named_tables, tables)}
        return Text(filled, named, nodes, used)


def _limit_aliases(select: Node) -> None:
    """Aliases that build on each other can double an expression at each step."""
    sizes: dict[str, int] = {}
    for item in (item for item in select["select_list"] if item["alias"]):
        names = (
            table_key(".".join(part.get("column_names", ())))
            for part in walk(item)
            if "class" in part
        )
        size = sizes[table_key(item["alias"])] = sum(sizes.get(name, 1) for name in names)
        if size > MOST_NODES:
            raise Mistake(f"An expression has more than {MOST_NODES:,} parts.", place(item))


def for_optimizer(engine: Engine, text: Text) -> str:
    """The query in a form whose ties can still be settled once it is optimized.

    DuckDB must not copy a CTE, as each copy might break its ties in another way. And an optimized
    plan no longer shows a `mode`, of whose equally common values the least wins.
    """
    query, shared, modes = text.nodes[0], _shared_ctes(text.nodes), [*filter(_is_mode, text.nodes)]
    for cte in shared:
        cte["materialized"] = "CTE_MATERIALIZE_ALWAYS"
    if modes:
        keep_names(engine, query, lambda item: any(map(_is_mode, walk(item))))
    for call in modes:
        x = deepcopy(call["arguments"][0]["expression"])
        if any(node.get("class") in ("COLUMN_REF", "STAR") for node in walk(x)):
            sorts = call["arg_orders"] if call["class"] == "WINDOW" else call["order_bys"]["orders"]
            sorts += Drafter(engine, {}).value("list(1 ORDER BY _0)", x)["order_bys"]["orders"]
    return unparse(engine, query) if shared or modes else text.filled


def unfolded(engine: Engine, text: Text) -> str:
    """The query in a form in which DuckDB makes no constant of a type that a plan cannot show."""
    drafter = Drafter(engine, {})
    for node in reversed(text.nodes):
        number = node.get("literal", {})
        if number.get("kind") == "INTEGER" and not -(2**127) <= int(number["text"]) < 2**128:
            spelled = drafter.value(f"CAST({UNFOLDED}('{int(number['text'])}') AS BIGNUM)")
            become(node, spelled | {"alias": node["alias"]})
        elif node.get("class") == "CAST" and _UNSHOWN.fullmatch(
            node["type_expr"].get("type_name", "")
        ):
            is_constant = not any("column_names" in part for part in walk(node["child"]))
            node["child"] = drafter.value(f"{UNFOLDED * is_constant}(_0)", node["child"])
    return unparse(engine, text.nodes[0])


def bare_picks(text: Text) -> set[bool]:
    """For each `first` or `last` that has no ORDER BY, whether it has DISTINCT."""
    return {node["distinct"] for node in filter(_is_bare_pick, text.nodes)}


def _is_bare_pick(node: Node) -> bool:
    is_call = node.get("class") == "FUNCTION"
    is_pick = is_call and node["function_name"].lower() in ("first", "last", "arbitrary")
    return is_pick and not node["order_bys"]["orders"]


def _tables_named(nodes: Iterable[Node], tables: Collection[str]) -> list[str]:
    spelling, used = {table_key(name): name for name in tables}, []
    for node in nodes:
        if table_key(name := stored_name(node)) not in spelling:
            raise Mistake(f"There is no table {name}.{suggest(name, tables)}", place(node))
        if node["at_clause"]:
            raise unsupported("AT (time travel)", place(node))
        used.append(spelling[table_key(name)])
    return list(dict.fromkeys(used))


def _shared_ctes(nodes: list[Node]) -> list[Node]:
    uses = Counter(table_key(node["table_name"]) for node in nodes if is_table(node))
    entries = (entry for node in nodes if "cte_map" in node for entry in node["cte_map"]["map"])
    return [entry["value"] for entry in entries if uses[table_key(entry["key"])] > 1]


def _is_mode(node: Node) -> bool:
    return bool(node.get("function_name", "").lower() == "mode" and node["arguments"])
