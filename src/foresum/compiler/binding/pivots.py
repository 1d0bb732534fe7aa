"""A PIVOT with no IN list has no plan until its values are known, so a graph first finds them."""

import re
from collections import Counter
from collections.abc import Sequence, Set

from foresum.engine import Engine, literal, quote
from foresum.model.arrow.scales import MARK_IN_TYPE
from foresum.sql.syntax import pivot
from foresum.sql.syntax.drafting import Drafter, as_subquery, become, is_aggregate
from foresum.sql.syntax.inline import inline
from foresum.sql.syntax.parse import Node, children, parse, table_key, unparse, walk

LIST_THEM = "List its values with IN."
_WITHOUT_TIES = {"count", "count_star", "count_if", "sum", "avg", "min", "max"}


def with_values(
    engine: Engine, sql: str, known: Sequence[pivot.Values], minds_ties: bool
) -> tuple[str, bool]:
    """Gives the query with those lists and True, or the query of the next list and False.

    Each DESCRIBE gives way to its rows, which a plan does not show either.
    """
    inline(query := parse(engine, sql))
    drafter, left = Drafter(engine, {}), list(known)
    copies = _copies_with_ties(query) if minds_ties else {}

    def awaited_in(node: Node) -> Node | None:
        if awaited := next(filter(None, map(awaited_in, list(children(node)))), None):
            return awaited
        if copies.pop(id(node), None) and drafter.binds(node["node"]):
            node["node"] = _pinned(drafter, node["node"])
        elif node.get("type") == "PIVOT" and any(on["pivot_enum"] for on in node["pivots"]):
            if minds_ties and _has_ties(node["source"]):
                rows = _pinned(drafter, node["source"], _names_read(node))
                node["source"] = as_subquery({"alias": node["source"]["alias"]}, rows)
            if len(left) < len(lists := pivot.unlisted(drafter, node)):
                return lists[len(left)]
            pivot.lower(drafter, node, lambda: left.pop(0))
        elif is_description(node):
            become(node, as_subquery(node, _description(drafter, node["query"])))
        return None

    awaited = awaited_in(query)
    return unparse(engine, awaited or query), awaited is None


def is_description(node: Node) -> bool:
    return node.get("show_type") == "DESCRIBE"


def _description(drafter: Drafter, query: Node) -> Node:
    columns = ((c.name, re.sub(MARK_IN_TYPE, "", c.type)) for c in drafter.columns(query))
    rows = (f"({literal(name)}, {literal(type)})" for name, type in columns)
    return drafter.query(
        'SELECT *, \'YES\' AS "null", NULL::TEXT AS key, NULL::TEXT AS "default", '
        f"NULL::TEXT AS extra FROM (VALUES {', '.join(rows)}) AS c(column_name, column_type)"
    )


def _pinned(drafter: Drafter, rows: Node, names: Set[str] | None = None) -> Node:
    """Gives a query of these rows, whose ties have the same winners in any query around it.

    Ties are broken by the columns that are read. So it reads all that have these names, or all
    there are, in a filter that keeps every row. DuckDB moves no filter into a materialized CTE.
    """
    own = [column.name for column in drafter.columns(drafter.query("FROM (FROM _0)", rows))]
    read = [quote(name) for name in own if names is None or table_key(name) in names]
    test = f"hash({', '.join(['0', *read])}) IS NOT NULL"
    return drafter.query(f"WITH _rows AS MATERIALIZED (FROM _0) FROM _rows WHERE {test}", rows)


def _names_read(node: Node) -> set[str] | None:
    """Gives the names of all the columns that a PIVOT may read, or None if it may read any."""
    parts = [part for each in (*node["pivots"], *node["aggregates"]) for part in walk(each)]
    words = (word for part in parts for word in part.get("column_names", ()))
    names = set(map(table_key, [*node["groups"], *words]))
    has_star = any(part.get("class") == "STAR" for part in parts)
    has_whole_row = table_key(node["source"]["alias"]) in names
    return None if has_star or has_whole_row or not node["groups"] else names


def _copies_with_ties(query: Node) -> dict[int, Node]:
    """Gives by id the uses of each CTE that has several, if they could break its ties apart."""
    uses = {id(node): node for node in walk(query) if "node" in node}
    counts = Counter(id(use["node"]) for use in uses.values())
    return {key: use for key, use in uses.items() if counts[id(use["node"])] > 1 and _has_ties(use)}


def _has_ties(rows: Node) -> bool:
    return any(map(_may_break_ties, walk(rows)))


def _may_break_ties(node: Node) -> bool:
    if is_aggregate(node):
        return node["function_name"].lower() not in _WITHOUT_TIES
    is_cut = "LIMIT" in str(node.get("type")) or bool(node.get("distinct_on_targets"))
    return is_cut or node.get("class") == "WINDOW" or node.get("ref_type") == "ASOF"
