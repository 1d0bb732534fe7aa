"""Comparisons of rows that hold a null, and operands that Postgres widens where DuckDB narrows."""

from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.binding import is_constant
from foresum.sql.postgres.kinds import Kind, kind_of
from foresum.sql.postgres.origins import Stored
from foresum.sql.postgres.reading import (
    COMPARISONS,
    Reading,
    Rule,
    form_of,
    operands,
    with_operands,
)
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, unnested

MOST_WRITTEN_OUT = 500
"""Of the rows in an IN. Only a list that is written out field by field prunes chunks."""
_SIGNS = {
    "COMPARE_LESSTHAN": "<",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
}
_EQUALITIES = "COMPARE_EQUAL", "COMPARE_NOTEQUAL", "COMPARE_IN", "COMPARE_NOT_IN"
_NULL_TESTS = {"OPERATOR_IS_NULL": "IS NULL", "OPERATOR_IS_NOT_NULL": "IS NOT NULL"}


def _compare(reading: Reading, node: Node) -> Node | None:
    return _rows(reading, node) or (_listed if node["class"] == "OPERATOR" else _widen)(
        reading, node
    )


def _rows(reading: Reading, node: Node) -> Node | None:
    """Postgres compares rows field by field. To DuckDB a null in a row is the greatest value."""
    if not all(form_of(row) == "row" for row in operands(node)):
        return None
    rows, kind = list(map(operands, operands(node))), node["type"]
    if not (width := len(rows[0])) or any(len(row) != width for row in rows):
        return None
    if kind in _NULL_TESTS:
        test = " AND ".join(f"_{n} {_NULL_TESTS[kind]}" for n in range(width))
    elif kind == "COMPARE_IN" and _is_long_list(reading, *rows) and _is_filter(reading, node):
        return None
    elif kind in _EQUALITIES:
        starts = range(width, width * len(rows), width)
        each = (" AND ".join(f"_{n} = _{at + n}" for n in range(width)) for at in starts)
        test = f"{'NOT' * ('NOT' in kind)} ({' OR '.join(each)})"
    elif sign := _SIGNS.get(kind):
        test = f"_{width - 1} {sign} _{2 * width - 1}"
        for n in reversed(range(width - 1)):
            test = f"CASE WHEN _{n} = _{width + n} THEN {test} ELSE _{n} {sign} _{width + n} END"
    else:
        return None
    return reading.write(test, *(field for row in rows for field in row))


def _is_long_list(reading: Reading, sought: list[Node], *listed: list[Node]) -> bool:
    """Whether it is too long to write out, and each field has its column's type and is not null.

    Within a row, DuckDB does not give a quoted value its column's type. It compares both as text.
    """

    def fits(column: Node, *fields: Node) -> bool:
        match reading.origins.sources(reading.origin(column)):
            case [Stored() as stored] if reading.type_of(stored) == "VARCHAR":
                return None not in map(reading.text, fields)
            case [Stored() as stored] if reading.type_of(stored) in INTEGERS:
                return not any(reading.whole(x) is None or reading.is_quoted(x) for x in fields)
        return False

    return len(listed) > MOST_WRITTEN_OUT and all(map(fits, sought, *listed))


def _is_filter(reading: Reading, node: Node) -> bool:
    """Whether a null counts as false."""
    for outer in reading.above(node):
        if outer.get("class") != "CONJUNCTION":
            return outer.get("where_clause") is node
        node = outer
    return False


def _widen(reading: Reading, node: Node) -> Node | None:
    """Beside an exact number, Postgres makes a `real` a double. DuckDB makes both `real`."""
    parts = operands(node)
    if not reading.may_have_reals:
        return None
    reals = [part for part in parts if reading.type_of(part) == "FLOAT"]
    if not reals or not any(Kind.UNTYPED < kind_of(reading, part) < Kind.FLOAT for part in parts):
        return None
    return with_operands(node, {id(x): reading.write("CAST(_0 AS DOUBLE)", x) for x in reals})


def _listed(reading: Reading, node: Node) -> Node | None:
    """Postgres gives two or more constants in an IN one type, and compares the rest one by one."""
    sought, *items = operands(node)
    if not (widened := _widen(reading, node)) or (constants := sum(map(is_constant, items))) < 2:
        return widened
    if constants < len(items):
        what = "Over Postgres, an IN that has a real, constants and columns"
        raise unsupported(what, place(sought), "Write a cast of the real to float8.")
    return None


def widen_sought(reading: Reading, node: Node) -> Node | None:
    """The same for IN, ANY and ALL. Widening a `real` that is sought among reals does no harm."""
    if node["subquery_type"] != "ANY" or not reading.may_have_reals:
        return None
    value, call = node["child"], unnested(node)
    if call and any(map(reading.is_quoted, operands(call))):
        return None
    if reading.type_of(value) != "FLOAT":
        if not Kind.UNTYPED < kind_of(reading, value) < Kind.FLOAT:
            return None
        among = operands(call) if call else reading.origins.among(node)
        if {"FLOAT", "FLOAT[]"}.isdisjoint(map(reading.full_type_of, among)):
            return None
    return node | {"child": reading.write("CAST(_0 AS DOUBLE)", value)}


def _nullif(reading: Reading, node: Node) -> Node | None:
    """A `real` is widened only to be compared."""
    if (widened := _widen(reading, node)) and reading.type_of(operands(node)[0]) == "FLOAT":
        kept = "CASE WHEN CAST(_0 AS DOUBLE) = _1 THEN NULL ELSE _0 END"
        return reading.write(kept, *operands(node))
    return widened


RULES: dict[str, Rule] = dict.fromkeys(COMPARISONS, _compare) | dict.fromkeys("+-*/", _widen)
RULES |= dict.fromkeys(_NULL_TESTS, _rows) | {"nullif": _nullif}
