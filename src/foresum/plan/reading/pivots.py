"""A PIVOT with no IN list has no plan until its values are known, so a graph first finds them."""

import re
from collections.abc import Sequence

from foresum.engine import Engine, literal
from foresum.model.arrow.scales import MARK_IN_TYPE
from foresum.sql.syntax import pivot
from foresum.sql.syntax.drafting import Drafter, as_subquery, become, is_aggregate
from foresum.sql.syntax.inline import inline
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, children, parse, unparse, walk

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

    def awaited_in(node: Node) -> Node | None:
        if awaited := next(filter(None, map(awaited_in, list(children(node)))), None):
            return awaited
        if node.get("type") == "PIVOT" and (lists := pivot.unlisted(drafter, node)):
            if minds_ties and any(map(_may_break_ties, walk(node["source"]))):
                raise unsupported("This PIVOT of a large table", hint=LIST_THEM)
            if len(left) < len(lists):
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


def _may_break_ties(node: Node) -> bool:
    """Ties are broken by the columns that are read, so the list's query could keep other rows."""
    if is_aggregate(node):
        return node["function_name"].lower() not in _WITHOUT_TIES
    is_cut = "LIMIT" in str(node.get("type")) or bool(node.get("distinct_on_targets"))
    return is_cut or node.get("class") == "WINDOW" or node.get("ref_type") == "ASOF"
