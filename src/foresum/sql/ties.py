"""Rows that tie under ORDER BY go by their keys, or else by their values.

DuckDB puts them in an order that changes with the LIMIT, so pages by OFFSET would overlap.
"""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from copy import deepcopy

from foresum.engine import quote
from foresum.model.errors import QueryError
from foresum.sql.alike import is_same
from foresum.sql.drafting import Drafter, become, clauses, is_aggregate, leaves, outermost, shape
from foresum.sql.mistake import Mistake
from foresum.sql.parse import Node, aggregates, modifier, place, placed, position, table_key, walk
from foresum.sql.unread import Names, name_of, unread_below
from foresum.sql.windows import BY_PEERS

_FRAMELESS = ("row_number", "ntile", "lag", "lead")
_SIMPLE = ("COLUMN_REF", "CONSTANT", "STAR")
_UNSETTLED = (
    "The ties of this window cannot be settled. Give each subquery and each column in FROM a name "
    "of its own, or give the window an alias in the select list."
)


def break_ties(drafter: Drafter, query: Node, unread: Names) -> None:
    """Of its own ORDER BY, and of its windows'. Its `unread` columns take no part."""
    is_select = query["type"] == "SELECT_NODE"
    if is_select:
        _in_windows(drafter, query, unread)
    order = modifier(query, "ORDER")
    if order and not any(sort["expression"]["class"] == "STAR" for sort in order["orders"]):
        is_grouped = is_select and aggregates(query) and not modifier(query, "DISTINCT")
        left_out = _places(drafter, query, unread)
        places = (i for i in range(_width(drafter, query)) if i not in left_out)
        values = [drafter.value(str(i + 1)) for i in places]
        keys = (
            [_as_sort(drafter, query, key) for key in _keys(drafter, query)] if is_grouped else []
        )
        _extend(drafter, order["orders"], keys + values)


def numbers_rows(query: Node) -> bool:
    """Whether a window anywhere in the query may give other values if tied rows change places."""
    windows = (node for node in walk(query) if node.get("class") == "WINDOW")
    return any(
        _tells_peers_apart(each) or each["function_name"].lower() in _FRAMELESS for each in windows
    )


def _places(drafter: Drafter, query: Node, names: Names) -> list[int]:
    if not names:
        return []
    try:
        found = [table_key(column.name) for column in drafter.columns(query)]
    except QueryError:  # it is correlated
        found = list(map(name_of, placed(query)))
    return [i for i, name in enumerate(found) if name in names]


def _in_windows(drafter: Drafter, select: Node, unread: Names) -> None:
    windows = outermost(clauses(select), lambda node: node.get("class") == "WINDOW")
    for window in list(filter(_tells_peers_apart, windows)):
        before = deepcopy(window)
        if aggregates(select):
            _extend(drafter, _last_sorts(window), _keys(drafter, select))
        elif not any(outermost(window, lambda node: node.get("class") == "STAR")):
            is_qualify = any(window is node for node in walk(select["qualify"] or {}))
            row = (_named_row if is_qualify else _whole_row)(drafter, select, unread)
            _extend(drafter, _last_sorts(window), [row])
        if not drafter.binds(select):  # it is correlated, or has no FROM
            become(window, before)
            if select["from_table"]["type"] != "EMPTY" and drafter.binds(select):
                raise Mistake(_UNSETTLED, place(window))


def _last_sorts(window: Node) -> list[Node]:
    """The sort keys to add to. A call with its own sees its frame, whose peers must stay peers."""
    sorts: list[Node] = window["orders"]
    if not window["arg_orders"] or _is_by_rows(window):
        return sorts
    own: list[Node] = window["arg_orders"]
    known = {shape(sort["expression"]) for sort in own}
    varying = (sort for sort in sorts if sort["expression"]["class"] != "CONSTANT")
    own += [deepcopy(sort) for sort in varying if shape(sort["expression"]) not in known]
    return own


def _is_by_rows(window: Node) -> bool:
    return not any(unit in window[end] for end in ("start", "end") for unit in ("RANGE", "GROUPS"))


def _whole_row(drafter: Drafter, select: Node, unread: Names) -> Node:
    left_out = []
    if names := unread_below(select, unread):
        with suppress(QueryError):  # it is correlated
            columns = drafter.columns(drafter.query("FROM _0", select["from_table"]))
            left_out = list(map(quote, sorted(names & {table_key(c.name) for c in columns})))
    but = f" EXCLUDE ({', '.join(left_out)})" * bool(left_out)
    return drafter.value(f"row(*COLUMNS(*{but}))")


def _named_row(drafter: Drafter, select: Node, unread: Names) -> Node:
    """DuckDB takes no star in a QUALIFY."""
    try:
        columns = drafter.columns(drafter.query("FROM _0", select["from_table"]))
    except QueryError:  # it is correlated
        return _whole_row(drafter, select, unread)
    left_out = unread_below(select, unread)
    counts = Counter(table_key(column.name) for column in columns)
    names: list[str] = []
    for name in (name for name in counts if name not in left_out):
        names += [quote(name)] if counts[name] == 1 else _qualified(drafter, select, name)
    return drafter.value(f"row({', '.join(names)})")


def _qualified(drafter: Drafter, select: Node, name: str) -> list[str]:
    """Each column that has this name, after the name of its table. The name stays ambiguous if a
    subquery has no alias."""
    source = select["from_table"]
    tables = [leaf["alias"] or leaf.get("table_name", "") for leaf in leaves(source)]
    if not all(tables):
        return [quote(name)]
    paths = (f"{quote(table)}.{quote(name)}" for table in tables)
    return [x for x in paths if drafter.binds(drafter.query(f"SELECT {x} FROM _0", source))]


def _tells_peers_apart(window: Node) -> bool:
    """Whether more sort keys would settle its ties, and change nothing else."""
    name, frame = window["function_name"].lower(), (window["start"], window["end"])
    if not window["orders"] or name in BY_PEERS or window["exclude_clause"] != "NO_OTHER":
        return False
    is_first = name == "first_value" and frame == ("UNBOUNDED_PRECEDING", "CURRENT_ROW_RANGE")
    return name in _FRAMELESS or _is_by_rows(window) or (is_first and not window["ignore_nulls"])


def _keys(drafter: Drafter, select: Node) -> list[Node]:
    """As expressions over its FROM."""
    items, keys = select["select_list"], []
    if select["aggregate_handling"] == "FORCE_AGGREGATES":
        keys = list(items)
    for key in select["group_expressions"]:
        if (at := position(key)) is not None:
            keys += placed(select)[at - 1 : at]
        elif drafter.binds(drafter.query("SELECT _0 FROM _1", key, select["from_table"])):
            keys.append(key)
        else:
            keys += [item for item in items if [item["alias"]] == key.get("column_names")]
    values = (key for key in keys if any(outermost(key, lambda node: "column_names" in node)))
    return [deepcopy(key) | {"alias": ""} for key in values if not any(outermost(key, _is_no_key))]


def _as_sort(drafter: Drafter, select: Node, key: Node) -> Node:
    """In ORDER BY, an alias would hide a bare column."""
    if shape(key) in (shown := list(map(shape, placed(select)))):
        return drafter.value(str(shown.index(shape(key)) + 1))
    is_free = select["aggregate_handling"] != "FORCE_AGGREGATES"
    return drafter.value("coalesce(_0)", key) if is_free else key


def _is_no_key(node: Node) -> bool:
    is_unnest = node.get("function_name", "").lower() == "unnest"
    return is_unnest or is_aggregate(node) or node.get("class") in ("WINDOW", "STAR", "SUBQUERY")


def _width(drafter: Drafter, query: Node) -> int:
    """How many columns it has. Of a correlated query with a star, how many it has at least."""
    first = query
    while first["type"] != "SELECT_NODE":
        first = first["children"][0]
    if first is query and all(item["class"] != "STAR" for item in query["select_list"]):
        return len(query["select_list"])
    try:
        return len(drafter.columns(query))
    except QueryError:
        return len(first["select_list"])


def _extend(drafter: Drafter, sorts: list[Node], values: list[Node]) -> None:
    (rising,) = drafter.query("SELECT 1 ORDER BY 1")["modifiers"][0]["orders"]
    known = {shape(sort["expression"]) for sort in sorts}
    sorts += [rising | {"expression": value} for value in values if shape(value) not in known]


def sort_by_position(drafter: Drafter, query: Node) -> None:
    """A set operation may be sorted by an item of any arm, in words that no rewrite will keep.

    But if one key is an expression that no arm shows, all of them are over the result's columns.
    """
    for union in (node for node in walk(query) if node.get("type") == "SET_OPERATION_NODE"):
        sorts = (modifier(union, "ORDER") or {"orders": []})["orders"]
        keys = [sort["expression"] for sort in sorts]
        is_outside = any(key["class"] not in _SIMPLE and not _shows(union, key) for key in keys)
        for sort, key in zip(sorts, keys, strict=True):
            if key["class"] != "STAR" and position(key) is None:
                with drafter.open(), suppress(QueryError):  # it is correlated, or has a mistake
                    at = (_as_name if is_outside else _in_arms)(drafter, union, key)
                    sort["expression"] = key if at is None else drafter.value(str(at + 1))


def _shows(query: Node, key: Node) -> bool:
    if query["type"] == "SELECT_NODE":
        return shape(key) in map(shape, query["select_list"])
    return any(_shows(arm, key) for arm in query["children"])


def _in_arms(drafter: Drafter, union: Node, key: Node) -> int | None:
    finders = [_as_name, _as_written]
    finders += [_as_column] * (len(key.get("column_names", ())) == 2)
    places = (_place_in(drafter, union, key, find) for find in finders)
    return next((at for at in places if at is not None), None)


def _place_in(
    drafter: Drafter, query: Node, key: Node, find: Callable[[Drafter, Node, Node], int | None]
) -> int | None:
    """DuckDB seeks a name from left to right, and an expression in the nearest arms first."""
    if query["type"] == "SELECT_NODE":
        return find(drafter, query, key)
    for arm in sorted(
        query["children"], key=lambda arm: find is not _as_name and "children" in arm
    ):
        if (at := _place_in(drafter, arm, key, find)) is not None:
            is_by_name = query["setop_type"] == "UNION_BY_NAME"
            return _names(drafter, query).index(_names(drafter, arm)[at]) if is_by_name else at
    return None


def _names(drafter: Drafter, query: Node) -> list[str]:
    """Only where they are needed, as a PIVOT's may not be known yet."""
    return [table_key(each.name) for each in drafter.columns(query)]


def _as_name(drafter: Drafter, query: Node, key: Node) -> int | None:
    """A name in any arm wins over an expression in an earlier one."""
    path = list(map(table_key, key.get("column_names", ())))
    names = _names(drafter, query) if len(path) == 1 else []
    return names.index(path[0]) if names and path[0] in names else None


def _as_written(drafter: Drafter, select: Node, key: Node) -> int | None:
    """`t.x` and `x` are alike, if both mean something there."""
    items = placed(select)
    if shape(key) in (shapes := list(map(shape, items))):
        return shapes.index(shape(key))
    at = next((i for i, item in enumerate(items) if is_same(select, item, key)), None)
    with_key = select | {"select_list": [*select["select_list"], key]}
    return at if at is not None and drafter.binds(with_key) else None


def _as_column(drafter: Drafter, select: Node, key: Node) -> int | None:
    """The place of `t.x`, which may also be shown as `x`, or by a star."""
    source, (table, name) = select["from_table"], map(table_key, key["column_names"])
    tables = [table_key(leaf["alias"] or leaf.get("table_name", "")) for leaf in leaves(source)]
    if table not in tables:
        return None
    alone = drafter.query("SELECT _0 FROM _1", key, source)
    if not drafter.binds(alone) and (tables[1:] or drafter.binds(drafter.query("FROM _0", source))):
        return None
    at = 0
    for item in select["select_list"]:
        if list(map(table_key, item.get("column_names", ()))) in ([name], [table, name]):
            return at
        names = [""]
        if not placed({"select_list": [item]}):
            shown = drafter.columns(drafter.query("SELECT _0 FROM _1", item, source))
            names = [table_key(column.name) for column in shown]
        if item["class"] == "STAR" and table_key(item["relation_name"]) in ("", table):
            is_replaced = any(table_key(each["key"]) == name for each in item["replace_list"])
            if names.count(name) == 1 and not (is_replaced or item["rename_list"]):
                return at + names.index(name)
        at += len(names)
    return None
