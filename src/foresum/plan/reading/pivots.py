"""A PIVOT with no IN list has no plan until its values are known, so a graph first finds them."""

from collections.abc import Sequence

from foresum.engine import Engine
from foresum.sql import pivot
from foresum.sql.drafting import Drafter, is_aggregate
from foresum.sql.inline import inline
from foresum.sql.mistake import unsupported
from foresum.sql.parse import Node, children, parse, unparse, walk

LIST_THEM = "List its values with IN."
_WITHOUT_TIES = {"count", "count_star", "count_if", "sum", "avg", "min", "max"}


def with_values(engine: Engine, sql: str, known: Sequence[pivot.Values]) -> tuple[str, bool]:
    """Gives the query with those lists and True, or the query of the next list and False."""
    inline(query := parse(engine, sql))
    drafter, left = Drafter(engine, {}, {}), list(known)

    def awaited_in(node: Node) -> Node | None:
        if awaited := next(filter(None, map(awaited_in, list(children(node)))), None):
            return awaited
        if node.get("type") == "PIVOT" and (lists := pivot.unlisted(drafter, node)):
            if any(map(_may_break_ties, walk(node["source"]))):
                raise unsupported("This PIVOT of a large table", hint=LIST_THEM)
            if len(left) < len(lists):
                return lists[len(left)]
            pivot.lower(drafter, node, lambda: left.pop(0))
        return None

    awaited = awaited_in(query)
    return unparse(engine, awaited or query), awaited is None


def _may_break_ties(node: Node) -> bool:
    """Ties are broken by the columns that are read, so the list's query could keep other rows."""
    if is_aggregate(node):
        return node["function_name"].lower() not in _WITHOUT_TIES
    is_cut = "LIMIT" in str(node.get("type")) or bool(node.get("distinct_on_targets"))
    return is_cut or node.get("class") == "WINDOW" or node.get("ref_type") == "ASOF"
