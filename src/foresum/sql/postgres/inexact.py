"""Comparisons and remainders of a `numeric` that is held in a DOUBLE, such as a quotient.

Its last bits are noise: `2 / 10.0 + 0.1` is just over 0.3. They must not decide which rows count.
"""

from foresum.sql.postgres.binding import is_constant
from foresum.sql.postgres.digits import LARGE
from foresum.sql.postgres.kinds import AS_NUMERIC, Kind, is_marked, kind_of, may_be_inexact
from foresum.sql.postgres.numbers import LAST_BITS, is_bare
from foresum.sql.postgres.origins import Source, Stored, named
from foresum.sql.postgres.reading import (
    COMPARISONS,
    Reading,
    Rule,
    form_of,
    operands,
    refusing,
    with_operands,
)
from foresum.sql.syntax.parse import Node

_NOISE = f"least(abs(CAST(_0 AS DOUBLE)), {LARGE:e}) * {2 * LAST_BITS!r}"
_SETTLED = f"""CASE WHEN abs(CAST(_0 AS DOUBLE)) < {LARGE:e}
    THEN CAST(printf('%.14e', CAST(_0 AS DOUBLE)) AS DOUBLE) ELSE CAST(_0 AS DOUBLE) END"""
_FIFTEEN = "CAST(printf('%.14e', _0 + 0) AS DOUBLE)"
_MAGNIFYING = "sin", "cos", "tan", "cot", "sinh", "cosh", "asin", "acos", "acosh", "atanh"
_WAYS = {
    "COMPARE_LESSTHAN": "+-",
    "COMPARE_GREATERTHANOREQUALTO": "+-",
    "COMPARE_GREATERTHAN": "-+",
    "COMPARE_LESSTHANOREQUALTO": "-+",
}
"""Which way the left operand, or else the right one, is moved for a near tie to act as a tie."""


def _is_inexact(reading: Reading, parts: list[Node]) -> bool:
    if not any(may_be_inexact(reading, part) for part in parts):
        return False
    is_numeric = max(kind_of(reading, part) for part in parts) == Kind.NUMERIC
    return is_numeric and "DOUBLE" in map(reading.type_of, parts)


def _compare(reading: Reading, node: Node) -> Node | None:
    """An order moves a constant if it can, so that an estimate keeps its bounds."""
    if not _is_inexact(reading, parts := operands(node)):
        return None
    if node["class"] == "BETWEEN":
        moved = [(node["lower"], "-"), (node["upper"], "+")]
    elif ways := _WAYS.get(node["type"]):
        side = int(not is_constant(parts[0]))
        moved = [(parts[side], ways[side])]
    else:  # it stays an equality, which a join can hash
        return with_operands(node, {id(x): reading.write(_SETTLED, x) for x in parts})
    new = {id(x): reading.write(f"CAST(_0 AS DOUBLE) {way} {_NOISE}", x) for x, way in moved}
    return with_operands(node, new)


def as_cast(reading: Reading, number: Node) -> Node | None:
    """If it is a float that was cast to `numeric`, with only the 15 digits that Postgres keeps."""
    is_cast = _was_float(reading, number) and reading.type_of(number) == "DOUBLE"
    return reading.write(_FIFTEEN, number) if is_cast else None


def _was_float(reading: Reading, number: Source) -> bool:
    if isinstance(number, Stored):
        view = reading.view(number.table)
        sources = named(view.origins.columns(view.query), number.column) if view else None
        return bool(view and sources and all(_was_float(view, x) for x in sources))
    if sources := reading.origins.sources(number):
        return all(_was_float(reading, x) for x in sources)
    if form_of(number) != "CAST" or number["type_expr"]["children"]:
        return False
    inner = number["child"]
    if not is_bare(number["type_expr"]):  # as a view has it
        inner = inner["child"] if is_marked(reading, number) else None
    if inner is None or (form_of(inner) in ("/", "CASE") and inner is not number["child"]):
        return False
    return kind_of(reading, inner) == Kind.FLOAT


def _magnifying(reading: Reading, node: Node) -> Node | None:
    """Such a function can turn the last bits into leading ones."""
    new = {id(x): cut for x in operands(node) if (cut := as_cast(reading, x))}
    return with_operands(node, new) if new else None


def _remainder(reading: Reading, node: Node) -> Node | None:
    if len(parts := operands(node)) != 2 or not _is_inexact(reading, parts):
        return None
    rest = "CAST(_0 AS DOUBLE) % CAST(_1 AS DOUBLE)"
    is_whole = f"least(abs({rest}), abs(CAST(_1 AS DOUBLE)) - abs({rest})) <= {_NOISE}"
    size = "abs(CAST(_0 AS DOUBLE))"
    places = f"CAST(14 - floor(log10(greatest({size}, 1e-280))) AS INTEGER)"
    clean = f"round({rest}, {places} + CAST({size} >= {LARGE:e} AS INTEGER))"
    is_lost = f"{size} >= {2**53} OR ({size} >= {LARGE:e} AND CAST(_1 AS DOUBLE) * 1024 % 1 <> 0)"
    hint = "Write a cast of each operand to numeric(38, 10), or to bigint."
    refusal = refusing("_0", "A remainder that needs over 15 digits", hint, "DOUBLE")
    chosen = (
        f"CASE WHEN {size} < abs(CAST(_1 AS DOUBLE)) - {_NOISE} THEN _0 WHEN {rest} IS NOT NULL "
    )
    chosen += "THEN CASE WHEN _1 = 0 THEN 1 // _1 "
    chosen += f"WHEN {is_lost} THEN {refusal} WHEN {is_whole} THEN 0 ELSE {clean} END END"
    return reading.write(AS_NUMERIC.format(chosen), *parts)


RULES: dict[str, Rule] = dict.fromkeys(COMPARISONS, _compare)
RULES |= dict.fromkeys(("%", "mod"), _remainder) | dict.fromkeys(_MAGNIFYING, _magnifying)
