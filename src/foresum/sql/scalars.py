"""A scalar subquery within another subquery, which DuckDB may take for volatile.

Unless it is a total, DuckDB checks that it has no second row, and that check is a side effect.
The item that holds it can then not be used by its alias, or sort a window. Our rewrites bring this
about, when they inline a CTE or put a result in the place of a total. Such a subquery becomes a
total that makes the check itself.
"""

import re

from foresum.model.errors import QueryError
from foresum.sql.drafting import Drafter, is_subquery
from foresum.sql.parse import Node, aggregates, walk

_VOLATILE = re.compile("has side effects|cannot be volatile")
_CHECKED = """SELECT CASE WHEN count(*) < 2 OR CAST(
    'More than one row returned by a subquery used as an expression: ' || count(*) AS BOOLEAN)
    THEN first(v) END FROM _0 AS one(v)"""


def keep_steady(drafter: Drafter, query: Node) -> None:
    """Only if DuckDB would refuse the query otherwise."""
    inner = (node for outer in filter(is_subquery, walk(query)) for node in walk(outer["subquery"]))
    scalars = {id(node): node for node in inner if node.get("subquery_type") == "SCALAR"}
    checked = [node for node in scalars.values() if not _is_total(node["subquery"]["node"])]
    for node in checked if checked and _is_refused(drafter, query) else ():
        node["subquery"] = {"node": drafter.query(_CHECKED, node["subquery"]["node"])}


def _is_refused(drafter: Drafter, query: Node) -> bool:
    with drafter.open():
        try:
            drafter.columns(query)
        except QueryError as error:
            return bool(_VOLATILE.search(str(error)))
    return False


def _is_total(query: Node) -> bool:
    if query["type"] != "SELECT_NODE" or query["aggregate_handling"] == "FORCE_AGGREGATES":
        return False
    parts = "group_sets", "having", "qualify", "modifiers"
    return aggregates(query) and not any(query[part] for part in parts)
