"""Each use of a CTE becomes a subquery, so that every table name left is a stored table's.

All uses of one CTE share one query node. That is how later passes know them to be the same.
"""

from typing import NamedTuple

from foresum.engine import quote
from foresum.sql.drafting import Drafter, become, is_subquery, leaves
from foresum.sql.mistake import Mistake, unsupported
from foresum.sql.parse import Node, children, is_table, place, stored_name, table_key, walk

MOST_TABLES = 200
"""The most tables and CTEs that a query may read, counting each use at any depth."""


class Cte(NamedTuple):
    host: Node
    """The query whose WITH had it."""
    value: Node
    reads: int
    uses: list[Node]


def inline(query: Node) -> list[Cte]:
    """Gives them, each after those that it uses."""
    ctes: list[Cte] = []
    if _expand(query, {}, ctes) > MOST_TABLES:
        raise Mistake(f"The query reads tables and CTEs more than {MOST_TABLES} times.")
    return ctes


def keep_correlated(drafter: Drafter, query: Node, ctes: list[Cte]) -> None:
    """One that uses an outer query's columns stays a CTE, as a nearer table could take its names.

    Nothing is nearer than that query where it stands first in the FROM of its own host.
    """
    if all(cte.host is query for cte in ctes):
        return
    beneath = [node["right"] for node in walk(query) if node.get("type") == "JOIN"]
    nested = set(map(id, walk({"within": [*beneath, *filter(is_subquery, walk(query))]})))
    for number, cte in enumerate(ctes):
        first = leaves(cte.host["from_table"])[0] if "from_table" in cte.host else None
        if id(cte.host) not in nested or all(use is first for use in cte.uses):
            continue
        with drafter.open():
            if drafter.binds(cte.value["query_node"]):
                continue
            if drafter.reads_large(cte.value) and not drafter.binds(query):
                continue  # it has a mistake, or a PIVOT whose values are not yet known
        name = f"_cte {number}"
        cte.host["cte_map"]["map"].append({"key": name, "value": cte.value})
        for use in cte.uses:
            aliases = {key: use[key] for key in ("alias", "column_name_alias")}
            become(use, drafter.source(quote(name)) | aliases)


def _expand(node: Node, scope: dict[str, Cte], ctes: list[Cte]) -> int:
    """Returns how many tables and CTEs the node reads."""
    if "cte_map" in node:
        for entry in node["cte_map"]["map"]:
            ctes.append(Cte(node, entry["value"], _expand(entry["value"], scope, ctes), []))
            scope = {**scope, table_key(entry["key"]): ctes[-1]}
        node["cte_map"]["map"] = []
    for side in ("left", "right") if node.get("type") == "JOIN" else ():
        if node[side]["type"] == "TABLE_FUNCTION":  # only a table or a subquery is a lookup
            node[side] = _as_subquery(node[side])
    if not is_table(node):
        return sum(_expand(child, scope, ctes) for child in children(node))
    node["table_name"] = stored_name(node)
    if node["at_clause"]:
        raise unsupported("AT (time travel)", place(node))
    if table_key(node["table_name"]) not in scope:
        return 1
    _, cte, reads, uses = scope[table_key(node["table_name"])]
    uses.append(node)
    renamed = node["column_name_alias"]
    subquery = {
        "type": "SUBQUERY",
        "alias": node["alias"] or node["table_name"],
        "sample": node["sample"],
        "query_location": place(node),
        "subquery": {"node": cte["query_node"]},
        "column_name_alias": renamed + cte["aliases"][len(renamed) :],
    }
    node.clear()
    node.update(subquery)
    return reads + 1


def _as_subquery(call: Node) -> Node:
    star: Node = {
        "class": "STAR",
        "type": "STAR",
        "alias": "",
        "relation_name": "",
        "columns": False,
    }
    star |= dict.fromkeys(
        ("exclude_list", "replace_list", "qualified_exclude_list", "rename_list"), ()
    )
    select: Node = {
        "type": "SELECT_NODE",
        "cte_map": {"map": []},
        "modifiers": [],
        "from_table": call,
    }
    select |= {"select_list": [star | {"expr": None}], "group_expressions": [], "group_sets": []}
    select |= dict.fromkeys(("where_clause", "having", "qualify", "sample"))
    select |= {"aggregate_handling": "STANDARD_HANDLING"}
    alias = call["alias"] or call["function"]["function_name"]
    aliases = {"alias": alias, "column_name_alias": []}
    return {"type": "SUBQUERY", "sample": None, "subquery": {"node": select}} | aliases
