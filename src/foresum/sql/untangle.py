"""`SELECT x / (SELECT sum(x) FROM c) FROM c` becomes `SELECT x / sum(x) OVER () FROM c`.

The first reads its aggregation twice, so it could only be answered at the end. The second keeps
one row for each group, and has early bounds.
"""

from collections.abc import Iterator

from foresum.sql.parse import Node, aggregates, children, modifier, walk

_TOTALS = ("sum", "avg", "min", "max", "count")
_WHOLE_FRAME: Node = {
    "class": "WINDOW",
    "type": "WINDOW_AGGREGATE",
    "partitions": [],
    "orders": [],
    "arg_orders": [],
    "start": "UNBOUNDED_PRECEDING",
    "end": "CURRENT_ROW_RANGE",
    "start_expr": None,
    "end_expr": None,
    "filter_expr": None,
    "ignore_nulls": False,
    "exclude_clause": "NO_OTHER",
}


def untangle(query: Node) -> None:
    for select in walk(query):
        source = _whole_source(select)
        if source is None or aggregates(select) or not _is_few(source):
            continue
        for item in select["select_list"]:
            for subquery in _subqueries(item):
                if call := _total(subquery["subquery"]["node"], source):
                    kept = {
                        k: call[k]
                        for k in ("function_name", "qualified_name", "arguments", "distinct")
                    }
                    alias = subquery["alias"]
                    subquery.clear()
                    subquery.update(_WHOLE_FRAME | kept, alias=alias)


def _is_few(query: Node) -> bool:
    """Whether it is made of groups or of limited rows. Others may be too many for a window."""
    if query["type"] != "SELECT_NODE":
        return False
    return aggregates(query) or bool(modifier(query, "LIMIT")) or _has_few(query["from_table"])


def _has_few(source: Node) -> bool:
    if source["type"] == "JOIN":
        return _has_few(source["left"]) or _has_few(source["right"])
    return source["type"] == "SUBQUERY" and _is_few(source["subquery"]["node"])


def _whole_source(select: Node) -> Node | None:
    """The subquery of which this is a SELECT of every row, under the subquery's own names."""
    if select.get("type") != "SELECT_NODE" or select["where_clause"] or select["qualify"]:
        return None
    table = select["from_table"]
    is_plain = table["type"] == "SUBQUERY" and not table["column_name_alias"]
    return table["subquery"]["node"] if is_plain else None


def _subqueries(node: Node) -> Iterator[Node]:
    """The scalar ones in places that allow a window."""
    if node.get("subquery_type") == "SCALAR":
        yield node
    elif node.get("class") not in ("SUBQUERY", "WINDOW", "LAMBDA"):
        for child in children(node):
            yield from _subqueries(child)


def _total(select: Node, source: Node) -> Node | None:
    """Its only item, if that aggregates one column of all of `source`."""
    if _whole_source(select) is not source or source["type"] != "SELECT_NODE":
        return None
    call, *others = select["select_list"]
    has_more = others or select["group_sets"] or select["having"] or select["modifiers"]
    if has_more or call["class"] != "FUNCTION" or call["function_name"].lower() not in _TOTALS:
        return None
    paths = [argument["expression"].get("column_names") for argument in call["arguments"]]
    is_own = any(paths == [[item["alias"]]] for item in source["select_list"])
    return call if is_own and not call["filter"] else None
