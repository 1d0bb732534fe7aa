"""Aggregates of one SELECT that see the same rows in the same order.

DuckDB hands such calls their rows in step, so two lists pair up, and two picks are of one row.
Whatever settles their ties must therefore be the same for them all. Two FILTERs may keep the same
rows however they are written, so calls that have one go together, and each value is a sort key
only in the rows that its own calls see.
"""

from collections.abc import Callable
from copy import deepcopy

from foresum.sql.drafting import Drafter, leaves, outermost, shape, slots
from foresum.sql.parse import Node, place, table_key, walk
from foresum.sql.read import direction

_OF_ROWS = ("partitions", "start", "end", "start_expr", "end_expr")


def alike(select: Node, calls: list[Node], order: Callable[[Node], list[Node]]) -> list[list[Node]]:
    """In sets, each as it is written. `order` gives a call's sort keys.

    A set that has a `COLUMNS(...)` is left out, and keeps DuckDB's order.
    """
    calls = sorted(calls, key=lambda call: place(call) or 0)
    keys = [deepcopy(_rows_of(call, order(call))) for call in calls]
    _unqualify({"keys": keys}, select["from_table"])
    found: dict[object, list[Node]] = {}
    for call, key in zip(calls, keys, strict=True):
        is_alone = call["distinct"] or not _varies(value_of(call))
        found.setdefault(id(call) if is_alone else shape(key), []).append(call)
    return [each for each in found.values() if not any(map(_has_star, values_of(each)))]


def values_of(calls: list[Node]) -> list[Node]:
    return list({shape(value_of(call)): value_of(call) for call in calls}.values())


def tie_keys(drafter: Drafter, calls: list[Node]) -> list[list[Node]]:
    """For each call of a set, the values that put its tied rows in order."""
    seen: dict[bytes, dict[bytes, Node]] = {}
    for call in calls:
        only = _filter_of(call) or {}
        seen.setdefault(shape(value_of(call)), {})[shape(only)] = only

    def key(value: Node, filters: dict[bytes, Node], own: bytes) -> Node:
        if own in filters:
            return value
        either = " OR ".join(slots(parts := list(filters.values()), 1))
        return drafter.value(f"CASE WHEN {either} THEN _0 END", value, *parts)

    values = list(zip(values_of(calls), seen.values(), strict=True))
    owns = (shape(_filter_of(call) or {}) for call in calls)
    return [[key(value, filters, own) for value, filters in values] for own in owns]


def value_of(call: Node) -> Node:
    value: Node = call["arguments"][0]["expression"]
    return value


def sorts_of(call: Node) -> list[Node]:
    is_window = call["class"] == "WINDOW"
    sorts: list[Node] = call["arg_orders"] if is_window else call["order_bys"]["orders"]
    return sorts


def sort_by(drafter: Drafter, call: Node, values: list[Node]) -> None:
    for value in filter(_varies, values):
        sorts_of(call).extend(sorts_of(drafter.value("list(1 ORDER BY _0)", drafter.copy(value))))


def is_same(select: Node, one: Node, other: Node) -> bool:
    """Whether they are written alike, but for the names of this SELECT's tables."""
    if one["type"] != other["type"]:
        return False
    pair = deepcopy([one, other])
    _unqualify({"pair": pair}, select["from_table"])
    return shape(pair[0]) == shape(pair[1])


def _rows_of(call: Node, sorts: list[Node]) -> Node:
    ways = [
        [{"by": sort["expression"], "way": direction(sort)} for sort in each]
        for each in (sorts, call.get("orders", []))
    ]
    only = _filter_of(call)
    is_plain = only and not _has_star(only)
    return {"sorts": ways, "filter": is_plain or only} | {part: call.get(part) for part in _OF_ROWS}


def _filter_of(call: Node) -> Node | None:
    return call.get("filter") or call.get("filter_expr")


def _unqualify(keys: Node, source: Node) -> None:
    """`t.x` is `x`, if that stands alone too, and so is not ambiguous."""
    tables = {table_key(each["alias"] or each.get("table_name", "")) for each in leaves(source)}
    paths = [node["column_names"] for node in walk(keys) if "column_names" in node]
    bare = {table_key(path[0]) for path in paths} - tables
    for path in paths:
        if path[1:] and table_key(path[0]) in tables and table_key(path[1]) in bare:
            del path[0]


def _varies(value: Node) -> bool:
    return _has_star(value) or any("column_names" in node for node in walk(value))


def _has_star(value: Node) -> bool:
    return any(outermost(value, lambda node: node.get("class") == "STAR"))
