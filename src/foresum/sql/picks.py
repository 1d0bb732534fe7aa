"""The row that `first(x ORDER BY y)`, `arg_max(x, y)` and their like take, where several tie.

Those that see the same rows in the same order take one row: the least by all their values.
"""

from functools import partial

from foresum.sql.alike import alike, sort_by, sorts_of, tie_keys, values_of
from foresum.sql.drafting import Drafter, become
from foresum.sql.parse import Node
from foresum.sql.reduce import ENDS, EXTREMES


def settle_picks(drafter: Drafter, select: Node, calls: list[Node]) -> None:
    """`calls` are a SELECT's aggregates and windows."""
    is_large = bool(drafter.rows_in(select["from_table"]))
    may_fold = drafter.reads_large(select["from_table"])  # an aggregation of groups is folded too
    for end in ("min", "max"):
        picks = [call for call in calls if _end_of(call) == end]
        for each in alike(select, picks, partial(_order, drafter)):
            values = values_of(each)
            if is_large and each[0]["class"] != "WINDOW" and not values[1:]:
                continue  # the fold settles it
            if not any(map(sorts_of, each)) and not (may_fold and values[1:]):
                continue  # it stands alone, or DuckDB takes the first row that it meets
            for call, keys in zip(each, tie_keys(drafter, each), strict=True):
                if not sorts_of(call):
                    become(call, _as_first(drafter, call) | {"alias": call["alias"]})
                sort_by(drafter, call, keys)


def _end_of(call: Node) -> str | None:
    """Of the rows in its order, the end from which it picks."""
    name, count = call["function_name"].lower(), len(call["arguments"])
    if sorts_of(call):
        return ENDS.get(name) if count else None
    is_plain = call["class"] != "WINDOW" and count == 2 and not call["distinct"]
    return "min" if name in EXTREMES and is_plain else None


def _order(drafter: Drafter, call: Node) -> list[Node]:
    return sorts_of(call) or sorts_of(_as_first(drafter, call))


def _as_first(drafter: Drafter, call: Node) -> Node:
    name, (x, by) = call["function_name"].lower(), (a["expression"] for a in call["arguments"])
    way = "DESC" if EXTREMES[name] == "max" else "ASC"
    needed = ["_2 IS NOT NULL", *["_3 IS NOT NULL"] * (not name.endswith("_null"))]
    only = " AND ".join(["_4"] * bool(call["filter"]) + needed)
    parts = [drafter.copy(part) for part in (x, by, by, x, call["filter"]) if part]
    key = "coalesce(_1)" if by["class"] == "CONSTANT" else "_1"  # DuckDB sorts by no literal
    return drafter.value(f"first(_0 ORDER BY {key} {way}) FILTER ({only})", *parts)
