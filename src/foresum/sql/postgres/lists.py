"""Arrays, where they are null or empty, or are counted from their end."""

from foresum.sql.postgres.reading import Reading, Rule, form_of, operands
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, unnested, walk

_OF_TWO = {
    "array_length": "nullif(array_length(_0, _1), 0)",
    "string_to_array": "CASE WHEN _0 = '' THEN [] WHEN _1 = '' AND _0 IS NOT NULL THEN [_0] "
    "ELSE string_to_array(_0, coalesce(_1, '')) END",
}


def _call(reading: Reading, node: Node) -> Node | None:
    parts = operands(node)
    return reading.write(_OF_TWO[form_of(node)], *parts) if len(parts) == 2 else None


def _subscript(reading: Reading, node: Node) -> None:
    items, *places = operands(node)
    if any((reading.whole(at) or 0) < 0 for at in places) and reading.type_of(items) == "LIST":
        hint = "To count from the end, write list_extract(x, -1) or list_slice."
        raise unsupported("Over Postgres, a negative subscript", place(node), hint)


def _any(reading: Reading, node: Node) -> Node | None:
    """DuckDB takes a null array for an empty one."""
    if not (call := unnested(node)) or not any("column_names" in part for part in walk(call)):
        return None
    return reading.write(
        "CASE WHEN _0 IS NOT NULL THEN _1 END", *operands(call), node | {"alias": ""}
    )


def _series(reading: Reading, node: Node) -> Node | None:
    """In a select list it gives rows in Postgres, and one list in DuckDB."""
    outer = next(reading.above(node))
    is_item = any(node is item for item in outer.get("select_list", ()))
    is_number = is_item or form_of(outer) in ("CAST", *"+-*/")
    return reading.write("unnest(_0)", node | {"alias": ""}) if is_number else None


RULES: dict[str, Rule] = dict.fromkeys(_OF_TWO, _call)
RULES |= {"ARRAY_EXTRACT": _subscript, "ARRAY_SLICE": _subscript}
RULES |= {"SUBQUERY": _any, "generate_series": _series}
