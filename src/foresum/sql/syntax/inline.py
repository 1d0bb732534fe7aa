"""Each use of a CTE becomes a subquery, so that every table name left is a stored table's.

All uses of one CTE share one query node.
"""

from typing import NamedTuple

from foresum.sql.syntax.mistake import Mistake, unsupported
from foresum.sql.syntax.parse import Node, children, is_table, place, stored_name, table_key

MOST_TABLES = 200
"""The most tables and CTEs that a query may read, counting each use at any depth."""


class Cte(NamedTuple):
    value: Node
    reads: int


def inline(query: Node) -> None:
    if _expand(query, {}) > MOST_TABLES:
        raise Mistake(f"The query reads tables and CTEs more than {MOST_TABLES} times.")


def _expand(node: Node, scope: dict[str, Cte]) -> int:
    """Returns how many tables and CTEs the node reads."""
    if "cte_map" in node:
        for entry in node["cte_map"]["map"]:
            own = Cte(entry["value"], _expand(entry["value"], scope))
            scope = {**scope, table_key(entry["key"]): own}
        node["cte_map"]["map"] = []
    if not is_table(node):
        return sum(_expand(child, scope) for child in children(node))
    node["table_name"] = stored_name(node)
    if node["at_clause"]:
        raise unsupported("AT (time travel)", place(node))
    if table_key(node["table_name"]) not in scope:
        return 1
    cte, reads = scope[table_key(node["table_name"])]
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
