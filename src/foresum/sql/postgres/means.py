"""A mean that only rows are compared with is Postgres's own, from the exact sum and the count.

As a DOUBLE it may lie on the wrong side of a row: the mean of equal times need not be that time.
Any other mean stays a DOUBLE, which can be estimated, and `precision` checks its uses.
"""

import re
from collections.abc import Iterator

from foresum.model.sql.types import INTEGERS, decimal_scale
from foresum.sql.postgres.binding import is_constant
from foresum.sql.postgres.origins import Columns, Source, Stored
from foresum.sql.postgres.reading import COMPARISONS, Reading, Rule, form_of, operands
from foresum.sql.postgres.statistics import called
from foresum.sql.syntax.parse import Node, table_key, walk

PLACES = 16
"""Postgres keeps so many digits of a quotient at least. They leave 22 for the whole part."""
UNGROUPED = "STANDARD_HANDLING"
_UNROOMY = "HUGEINT", "UHUGEINT", "DECIMAL(38,0)"
_TOTAL, _COUNT = "_m[1]", "_m[2]"
_TEN_TO = "CAST('1' || repeat('0', {}) AS HUGEINT)".format
_RANK = "(length(_t) - 1) // 4 * 10000 + CAST(left(_t, (length(_t) - 1) % 4 + 1) AS INTEGER)"
"""The place of a whole number's first digit in base 10,000, and then that digit."""


def is_exact(reading: Reading, mean: Node) -> bool:
    """Whether it has been rewritten so."""
    return form_of(reading.changes.get(id(mean), {})) == "*"


def _mean(reading: Reading, node: Node) -> Node | None:
    """It keeps the columns' places, and a 5 for any more, so that a scan compares small numbers."""
    if len(node["arguments"]) != 1 or not (columns := _columns_met(reading, node)):
        return None
    if reading.is_pivoted(node) or not _has_room(type := reading.type_of(operands(node)[0])):
        return None
    scale, kept = decimal_scale(type), max(decimal_scale(reading.type_of(x)) for x in columns)
    total = "CAST(_0 AS HUGEINT)"
    if scale:  # by its text, as a product would have no room
        total = "CAST(replace(CAST(_0 AS VARCHAR), '.', '') AS HUGEINT)"
    totals = f"[{total}, nullif(_1, 0)]"
    up, down = 10 ** max(kept - scale, 0), 10 ** max(scale - kept, 0)
    plain = _cut(f"({_TOTAL} * {up})", f"({_COUNT} * {down})")
    rounded = _let("_u", _in_units(scale), _cut("_u", 10 ** (PLACES - kept)))
    is_short = f"abs({_TOTAL}) < {10 ** (PLACES - 1) // up}"  # so no rounding can change its side
    chosen = f"CASE WHEN {is_short} THEN {plain} ELSE {rounded} END"
    mean = f"CAST({_let('_m', totals, chosen)} AS DECIMAL(38, 0)) * 0.{'0' * kept}1"
    return reading.write(mean, called(node, "sum"), called(node, "count"))


def _cut(dividend: str, divisor: str | int) -> str:
    return f"{dividend} // {divisor} * 10 + 5 * sign({dividend} % {divisor})"


def _let(name: str, value: str, body: str) -> str:
    return f"list_transform([{value}], lambda {name}: {body})[1]"


def _in_units(scale: int) -> str:
    """Of the last of `PLACES`. Postgres rounds at a place that it chooses by the leading digits."""
    texts = f"CAST([abs({_TOTAL}) // {10**scale}, {_COUNT}] AS VARCHAR[])"
    ranks = f"list_transform({texts}, lambda _t: {_RANK})"
    weight = _let("_r", ranks, "floor((_r[1] - _r[2] - 1) / 10000)")
    dropped = f"CAST(least(greatest(4 * {weight}, 0), {PLACES - scale}) AS INTEGER)"
    doubled = f"2 * abs({_TOTAL}) * {_TEN_TO(f'{PLACES - scale} - _d')}"
    rounded = f"({doubled} + {_COUNT}) // (2 * {_COUNT}) * {_TEN_TO('_d')}"
    return f"sign({_TOTAL}) * {_let('_d', dropped, rounded)}"


def _has_room(type: str) -> bool:
    is_exact = type in INTEGERS or re.fullmatch(r"DECIMAL\(\d+,\d\)", type)
    return bool(is_exact) and type not in _UNROOMY


def _columns_met(reading: Reading, mean: Node) -> list[Node]:
    """Empty unless all that reads it compares it with exact columns. It binds nothing."""
    uses = list(_compared_with(reading, mean, set()))
    columns = [x for x in uses if x and _is_exact_column(reading, x)]
    return columns if len(columns) == len(uses) else []


def _compared_with(reading: Reading, value: Node, seen: set[int]) -> Iterator[Node | None]:
    """A None stands for any other use."""
    if id(value) in seen:
        return
    seen.add(id(value))
    outer = next(reading.above(value))
    is_item = any(value is item for item in outer.get("select_list", ()))
    if form_of(outer) in COMPARISONS:
        first, *rest = operands(outer)
        yield from rest if first is value else [first]
    elif not (is_item and _is_read_by_name(reading, value)):
        yield None
    elif (around := next(reading.above(outer), {})).get("subquery_type") == "SCALAR":
        yield from _compared_with(reading, around, seen)
    elif _is_handed_on(reading, value):
        yield None
    else:
        for column in reading.columns_from.get(id(value), ()):
            yield from _compared_with(reading, column, seen)


def _is_read_by_name(reading: Reading, item: Node) -> bool:
    """Whether only columns that name it can read it, as `ORDER BY 2` or a whole row would not."""
    origins, nodes = reading.origins, list(walk(reading.query))
    items = {id(each) for node in nodes for each in node.get("select_list", ())}

    def has_item(columns: Columns) -> bool:
        return any(source is item for _, sources in columns for source in sources)

    def is_plain(node: Node) -> bool:
        if "select_list" in node and has_item(origins.columns(node)):
            is_own = any(each is item for each in node["select_list"])
            is_grouped = node["group_expressions"] or node["aggregate_handling"] != UNGROUPED
            is_cut = all(each["type"] == "LIMIT_MODIFIER" for each in node["modifiers"])
            return is_cut and (is_own or not is_grouped)
        if node.get("class") == "STAR":
            return id(node) in items and not node["columns"]
        if "using_columns" in node:
            keys = set(map(table_key, node["using_columns"]))
            sides = origins.joined(node["left"]) + origins.joined(node["right"])
            return not has_item([x for x in sides if x[0] in keys or node["ref_type"] == "NATURAL"])
        return "column_names" not in node or not origins.is_row(node)

    return all(map(is_plain, nodes))


def _is_handed_on(reading: Reading, item: Node) -> bool:
    """Whether it reaches the answer, a union or a subquery's value, perhaps through stars."""
    nodes = list(walk(reading.query))
    queries = [reading.query, *(x for x in nodes if "setop_type" in x)]
    queries += (x["subquery"]["node"] for x in nodes if "subquery_type" in x)
    columns = (sources for query in queries for _, sources in reading.origins.columns(query))
    return any(source is item for sources in columns for source in sources)


def _is_exact_column(reading: Reading, value: Source) -> bool:
    if isinstance(value, Stored):
        return _has_room(reading.type_of(value))
    if form_of(value) == "COLUMN_REF":
        sources = reading.origins.sources(value)
        return bool(sources) and all(_is_exact_column(reading, x) for x in sources)
    parts = operands(value) if form_of(value) in ("+", "-", "abs") else []
    parts = [x for x in parts if not (is_constant(x) and reading.whole(x) is not None)]
    return bool(parts) and all(_is_exact_column(reading, x) for x in parts)


RULES: dict[str, Rule] = {"avg": _mean}
