"""Comparisons of rows that hold a null."""

from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.origins import Stored
from foresum.sql.postgres.reading import (
    COMPARISONS,
    Reading,
    Rule,
    form_of,
    operands,
)
from foresum.sql.syntax.parse import Node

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


RULES: dict[str, Rule] = dict.fromkeys((*COMPARISONS, *_NULL_TESTS), _rows)
