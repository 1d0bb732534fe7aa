"""Comparisons of rows that hold a null."""

import math

from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.mixed import widened_fields
from foresum.sql.postgres.origins import Stored
from foresum.sql.postgres.reading import (
    COMPARISONS,
    Reading,
    Rule,
    form_of,
    operands,
)
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, walk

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
        test = _in_order(sign, [f"_{width + n}" for n in range(width)])
    elif node["class"] == "BETWEEN":
        low, high = ([f"_{at * width + n}" for n in range(width)] for at in (1, 2))
        test = f"{_in_order('>=', low)} AND {_in_order('<=', high)}"
    else:
        return None
    wide = _widened(reading, rows) if len(rows) > 1 and reading.may_have_reals else {}
    return reading.write(test, *(wide.get(id(field), field) for row in rows for field in row))


def _widened(reading: Reading, rows: list[list[Node]]) -> dict[int, Node]:
    """A `real` is compared as a double, unless that gives its type to a quoted text."""
    places = (x for x in zip(*rows, strict=True) if not any(map(reading.is_quoted, x)))
    fields = [field for each in places for field in each if not reading.is_plain_number(field)]
    reals = (
        x for x, type in zip(fields, reading.types_apart(fields), strict=True) if type == "FLOAT"
    )
    return {id(x): reading.write("CAST(_0 AS DOUBLE)", x) for x in reals}


def _in_order(sign: str, others: list[str]) -> str:
    """SQL that compares the first slots with these."""
    test = f"_{len(others) - 1} {sign} {others[-1]}"
    for n, other in reversed(list(enumerate(others[:-1]))):
        test = f"CASE WHEN _{n} = {other} THEN {test} ELSE _{n} {sign} {other} END"
    return test


def _among_rows(reading: Reading, node: Node) -> Node | None:
    """For ANY and ALL. Of the rows whose nulls lie alike, the least or the greatest decides."""
    if node["subquery_type"] != "ANY" or form_of(node["child"]) != "row":
        return None
    fields, query = operands(node["child"]), node["subquery"]["node"]
    if len(fields) < 2 or len(reading.origins.columns(query)) != len(fields):
        return None
    if node["comparison_type"] == "COMPARE_NOTEQUAL":
        raise unsupported("Over Postgres, = ALL or <> ANY of a row", place(node), "Write EXISTS.")
    if not (sign := _SIGNS.get(node["comparison_type"])):
        return None
    names = [f"c{n}" for n in range(len(fields))]
    listed, nulls = ", ".join(names), ", ".join(f"{name} IS NULL" for name in names)
    ends = reading.write(
        f"""(SELECT list(r) FROM (SELECT {"min" if ">" in sign else "max"}(struct_pack({listed}))
        FROM (SELECT 1) _rows({listed}) GROUP BY {nulls}) _ends(r))"""
    )
    next(x for x in walk(ends) if x.get("alias") == "_rows")["subquery"]["node"] = query
    test = _in_order(sign, [f"struct_extract(_row, '{name}')" for name in names])
    tests = f"list_transform(coalesce(_{len(fields)}, []), lambda _row: {test})"
    either = f"list_reduce({tests}, lambda _any, _next: _any OR _next, false)"
    wide = widened_fields(reading, node)
    return reading.write(either, *(wide.get(id(x), x) for x in fields), ends, most=math.inf)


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
RULES |= {"SUBQUERY": _among_rows}
