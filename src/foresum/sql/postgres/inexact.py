"""Comparisons and remainders of a `numeric` that is held in a DOUBLE, such as a quotient.

Its last bits are noise: `2 / 10.0 + 0.1` is just over 0.3. They must not decide which rows count.
"""

from foresum.sql.postgres.binding import is_constant
from foresum.sql.postgres.kinds import AS_NUMERIC, Kind, kind_of, may_be_inexact
from foresum.sql.postgres.numbers import LAST_BITS
from foresum.sql.postgres.reading import (
    COMPARISONS,
    Reading,
    Rule,
    operands,
    refusing,
    with_operands,
)
from foresum.sql.syntax.parse import Node

LARGE = 1e7
"""From here on the last bits may mean something, as they do in an epoch's microseconds."""
_NOISE = f"least(abs(CAST(_0 AS DOUBLE)), {LARGE:e}) * {2 * LAST_BITS!r}"
_SETTLED = f"""CASE WHEN abs(CAST(_0 AS DOUBLE)) < {LARGE:e}
    THEN CAST(printf('%.14e', CAST(_0 AS DOUBLE)) AS DOUBLE) ELSE CAST(_0 AS DOUBLE) END"""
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
RULES |= dict.fromkeys(("%", "mod"), _remainder)
