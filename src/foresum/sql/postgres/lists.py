"""Arrays, where they are null or empty, or are counted from their end."""

import re

from foresum.sql.postgres.mixed import widen_sought
from foresum.sql.postgres.numbers import made_whole
from foresum.sql.postgres.reading import Reading, Rule, form_of, operands, with_operands
from foresum.sql.postgres.texts import spelled_items
from foresum.sql.postgres.times import checked_series, of_instants, stepped
from foresum.sql.syntax.drafting import become
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, unnested, walk

_OF_TWO = {
    "@>": "_0 @> _1 AND (_0 IS NULL OR list_count(_1) = len(_1))",
    "<@": "_0 <@ _1 AND (_1 IS NULL OR list_count(_0) = len(_0))",
    "array_cat": "CASE WHEN _0 IS NOT NULL OR _1 IS NOT NULL THEN array_cat(_0, _1) END",
    "array_length": "nullif(array_length(_0, _1), 0)",
    "array_to_string": "CASE WHEN _1 IS NULL THEN NULL WHEN list_count(_0) = 0 THEN '' "
    "ELSE array_to_string(_0, _1) END",
    "string_to_array": "CASE WHEN _0 = '' THEN [] WHEN _1 = '' AND _0 IS NOT NULL THEN [_0] "
    "ELSE string_to_array(_0, coalesce(_1, '')) END",
}


def _call(reading: Reading, node: Node) -> Node | None:
    parts = operands(node)
    if form_of(node) in ("@>", "<@") and any(map(reading.is_quoted, parts)):
        return None  # it is DuckDB's spelling of a list
    if form_of(node) == "array_to_string" and parts:
        parts[0] = spelled_items(reading, parts[0]) or parts[0]
    return reading.write(_OF_TWO[form_of(node)], *parts) if len(parts) == 2 else None


def _subscript(reading: Reading, node: Node) -> Node | None:
    """To Postgres, a place below zero lies before the array. DuckDB counts it from the end."""
    items, *places = operands(node)
    unsure = [at for at in places[:2] if (reading.whole(at) or 0) < 0 or _is_computed(reading, at)]
    if not unsure or reading.type_of(items) != "LIST":
        return None
    if any(map(reading.whole, unsure)):
        hint = "To count from the end, write list_extract(x, -1) or list_slice."
        raise unsupported("Over Postgres, a negative subscript", place(node), hint)
    before = "CASE WHEN _0 < 0 THEN 0 ELSE _0 END"
    new = {id(at): reading.write(before, made_whole(reading, at) or at) for at in unsure}
    return with_operands(node, new)


def _is_computed(reading: Reading, at: Node) -> bool:
    return reading.whole(at) is None and bool(reading.type_of(at))


def _concatenate(reading: Reading, node: Node) -> Node | None:
    """Postgres passes over a null array."""
    if "LIST" not in map(reading.type_of, parts := operands(node)):
        return None
    return reading.write("coalesce(_0 || _1, _0, _1)", *parts)


def _any(reading: Reading, node: Node) -> Node | None:
    """DuckDB takes a null array for an empty one."""
    widened = widen_sought(reading, node)
    if not (call := unnested(node)) or reading.written(call).startswith("unnest"):
        return widened  # to Postgres too, a null array has no rows
    (items,) = operands(call)
    while form_of(items) == "CAST":
        items = items["child"]
    if form_of(items) in ("list_value", "ARRAY_CONSTRUCTOR") or reading.value(items) is not None:
        return widened
    sought = (widened or node) | {"alias": ""}
    return reading.write("CASE WHEN _0 IS NOT NULL THEN _1 END", *operands(call), sought)


def _unnest(reading: Reading, node: Node) -> Node | None:
    """Of an array of arrays, Postgres gives the innermost items."""
    if (
        len(parts := operands(node)) != 1
        or form_of(reading.origin(parts[0])) != "ARRAY_CONSTRUCTOR"
    ):
        return None
    if (depth := reading.full_type_of(parts[0]).count("[]") - 1) < 1:
        return None
    flat = reading.write(f"{'flatten(' * depth}_0{')' * depth}", *parts)
    return with_operands(node, {id(parts[0]): flat})


def _series(reading: Reading, node: Node) -> Node | None:
    """In a select list it gives rows in Postgres, and one list in DuckDB."""
    outer = next(reading.above(node))
    is_item = any(node is item for item in outer.get("select_list", ()))
    is_number = is_item or form_of(outer) in ("CAST", *"+-*/")
    may_be_rows = is_number or (reading.is_table_function(node) and not _is_named(reading))
    if may_be_rows and (items := stepped(reading, node)):
        return reading.write("unnest(_0)", items)
    zoned = (may_be_rows and checked_series(reading, node)) or of_instants(reading, node)
    return reading.write("unnest(_0)", (zoned or node) | {"alias": ""}) if is_number else zoned


def type_steps(reading: Reading) -> bool:
    """DuckDB finds no series of dates for a quoted step, so it is cast before any type is asked."""
    calls = (x for x in walk(reading.query) if form_of(x) == "generate_series")
    steps = [step for call in calls for step in operands(call)[2:3] if reading.is_quoted(step)]
    steps = [step for step in steps if re.search("[a-zA-Z:]", reading.text(step) or "")]
    for step in steps:
        become(step, reading.write("CAST(_0 AS INTERVAL)", dict(step)))
    if steps:
        reading.note_new_items()
    return bool(steps)


def _is_named(reading: Reading) -> bool:
    """Whether a series that has an alias may be read by its function's name, as in DuckDB."""
    nodes = list(walk(reading.query))
    is_read = any(x.get("column_names", [""])[-1].lower() == "generate_series" for x in nodes)
    return is_read and all(x.get("alias") != "generate_series" for x in nodes)


def _count(reading: Reading, node: Node) -> Node | None:
    """DuckDB's has no sign."""
    if len(operands(node)) != 1:
        return None
    return reading.write("CAST(_0 AS INTEGER)", node | {"alias": ""})


RULES: dict[str, Rule] = dict.fromkeys(_OF_TWO, _call)
RULES |= {"ARRAY_EXTRACT": _subscript, "ARRAY_SLICE": _subscript}
RULES |= {"unnest": _unnest, "cardinality": _count, "json_array_length": _count}
RULES |= {"SUBQUERY": _any, "||": _concatenate, "generate_series": _series}
