"""A quotient of exact numbers fails if a DOUBLE, in which it is computed, cannot hold them.

Past 2^53 a DOUBLE skips whole numbers. So `ns / 1e9` would show other digits than Postgres's, and
`floor` could put it in the next second. The check is left out where it could only cost: where the
types rule that out, and where the result is a float or a total, whose uses `precision` checks. A
share of totals, such as a percentage, passes too. Neither may be *cut*, which shows what is lost.
"""

import math
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import pairwise

from foresum.engine import literal
from foresum.model.sql.digits import WHOLE
from foresum.model.sql.types import INTEGERS, decimal_scale
from foresum.sql.postgres.binding import loose_shape
from foresum.sql.postgres.kinds import Kind, kind_of
from foresum.sql.postgres.reading import COMPARISONS, Reading, form_of, operands
from foresum.sql.syntax.parse import Node, walk

LARGE = 1e7
"""From here on the last bits may mean something, as they do in an epoch's microseconds."""
MOST_ROWS, LEAST_UNIT = 1e13, 100
REFUSAL = (
    "A quotient of over 15 digits is not supported over Postgres. "
    "Write a::float8 / b to round it, or a // b to drop the fraction."
)
_NEAR_A_TIE = 2.0**-49
"""More than a cast, a division and the nudge of `numbers` can move a quotient by."""
_COUNTS = "count", "count_star", "row_number", "rank", "dense_rank"
_CUTS = "floor", "ceil", "ceiling", "trunc", "-", "+", "%", "mod", "//"
_SIZES: dict[str, Callable[[list[float]], float]] = {"*": math.prod, "least": min}
_SIZES |= dict.fromkeys(("+", "-", "abs", "CAST"), sum)


def checked_dividend(reading: Reading, quotient: Node) -> Node | None:
    """What is to stand for its dividend, if that needs the check."""
    dividend, divisor = operands(quotient)
    if _is_spared(reading, quotient) or not _is_exact(reading.type_of(dividend), dividend):
        return None
    if max(kind_of(reading, dividend), kind_of(reading, divisor)) > Kind.NUMERIC:
        return None
    constant = _number(reading, divisor)
    least = constant or 10.0 ** -decimal_scale(reading.type_of(divisor))
    if _most(reading, dividend) < (limit := WHOLE * min(least, 1)):
        return None
    test = f"abs(CAST(_0 AS DOUBLE)) >= {limit:.16e}"
    if not constant and least < 1:
        size = "least(abs(CAST(_1 AS DOUBLE)), 1)"
        test = f"abs(CAST(_0 AS DOUBLE)) >= {WHOLE:.16e} * {size} AND _1 <> 0"
    if _has_total(reading, dividend) and not is_cut(reading, quotient):
        test += f" AND {LARGE:.0e} * abs(CAST(_1 AS DOUBLE)) <= abs(CAST(_0 AS DOUBLE))"
    elif is_unit_of_total(reading, dividend, divisor) and _is_only_rounded(reading, quotient):
        size = "abs(CAST(_0 AS DOUBLE) / CAST(_1 AS DOUBLE))"
        test += f" AND abs({size} - floor({size}) - 0.5) <= {size} * {_NEAR_A_TIE!r}"
    # Unlike `refusing`, it has only what a rollup may have, and is harmless if worked out early.
    failure = f"CAST(CASE WHEN {test} THEN {literal(REFUSAL)} ELSE '0' END AS TINYINT)"
    return reading.write(f"CASE WHEN {test} THEN {failure} ELSE _0 END", dividend, divisor)


def is_check(node: Node) -> bool:
    failures = (check["then_expr"].get("child", {}) for check in node.get("case_checks", ()))
    texts = (check["then_expr"] for x in failures for check in x.get("case_checks", ()))
    return any(x.get("literal", {}).get("text") == REFUSAL for x in texts)


def without_allowance(check: Node) -> None:
    """Make a check fail on a small quotient too, now that a view's reader is seen to cut it."""
    (outer,) = check["case_checks"]
    for case in outer, *outer["then_expr"]["child"]["case_checks"]:
        terms = case["when_expr"].get("children")
        if terms and terms[-1]["type"] == "COMPARE_LESSTHANOREQUALTO":
            terms[-1] = terms[0]


def is_unit_of_total(reading: Reading, dividend: Node, divisor: Node) -> bool:
    return form_of(dividend) == "sum" and (_number(reading, divisor) or 0) >= LEAST_UNIT


def is_cut(reading: Reading, quotient: Node) -> bool:
    """Whether any use of it or of a copy makes a whole number, or takes leading digits away."""
    return any(_cutting_uses(reading, quotient))


def _is_only_rounded(reading: Reading, quotient: Node) -> bool:
    """Whether each use that cuts it takes its nearest whole number, which only a tie can change."""
    return not reading.is_view and all(
        form_of(use) in ("CAST", "round")
        and loose_shape(reading.origin(operands(use)[0])) == loose_shape(quotient)
        for use in _cutting_uses(reading, quotient)
    )


def _cutting_uses(reading: Reading, quotient: Node) -> Iterator[Node]:
    shape, select = loose_shape(quotient), reading.select_of(quotient)
    due = [x for x in walk(select) if form_of(x) == "/" and loose_shape(x) == shape]
    seen = set[int]()
    for node in due:
        for part in (node, *reading.above(node)):
            if id(part) not in seen and "class" in part:
                seen.add(id(part))
                if _cuts(part):
                    yield part
                due += reading.columns_from.get(id(part), ())


def is_rounded_anyway(reading: Reading, value: Node) -> bool:
    """Whether it only goes, perhaps scaled, into a sum, a mean or what takes a float.

    Or else it is compared with small constants, which `inexact` does by 15 digits.
    """
    for inner, outer in pairwise((value, *reading.above(value))):
        if (form := form_of(outer)) in COMPARISONS and inner is value:
            return all(size_of(reading, x) < LARGE for x in operands(outer) if x is not inner)
        if form not in ("*", "/"):
            target = outer.get("type_expr", {}).get("type_name", "").upper()
            is_total = form in ("sum", "avg") and not outer["distinct"]
            return is_total or form == "to_timestamp" or target.startswith(("FLOAT", "DOUBLE"))
    return False


def _is_spared(reading: Reading, quotient: Node) -> bool:
    """Copies of a group's key must stay alike."""
    if is_unit_of_total(reading, *operands(quotient)):  # a top N by it then goes by the sum
        return not (reading.is_view or is_cut(reading, quotient))  # a view's readers decide
    if not is_rounded_anyway(reading, quotient):
        return False
    select, shape = reading.select_of(quotient), loose_shape(quotient)
    others = (x for x in walk(select) if form_of(x) == "/") if select.get("group_sets") else ()
    return all(is_rounded_anyway(reading, x) for x in others if loose_shape(x) == shape)


def _cuts(node: Node) -> bool:
    if (form := form_of(node)) == "+" and form_of(operands(node)[-1]) == "greatest":
        return False  # `numbers` has added the last bits, to round a tie
    is_whole = "INT" in node.get("type_expr", {}).get("type_name", "").upper()
    return is_whole or form in _CUTS or (form == "round" and len(operands(node)) == 1)


def _has_total(reading: Reading, value: Node) -> bool:
    return any(form_of(y) == "sum" for x in walk(value) for y in walk(reading.origin(x)))


def _is_exact(type: str, node: Node) -> bool:
    return type in INTEGERS or type.startswith("DECIMAL") or (not type and "literal" in node)


def _number(reading: Reading, node: Node) -> float | None:
    """The size of a constant."""
    if form_of(node) == "CAST" and not node["type_expr"]["children"]:
        return _number(reading, node["child"])
    with suppress(ValueError):
        return abs(float(str(reading.value(node))))
    return None


def size_of(reading: Reading, node: Node) -> float:
    """At most the size of arithmetic on constants. Infinite for anything else."""
    if (number := _number(reading, node)) is not None:
        return number
    combine = _SIZES.get(form_of(node))
    return combine([size_of(reading, x) for x in operands(node)]) if combine else math.inf


def _most(reading: Reading, value: Node) -> float:
    """No size of it is greater."""
    node = reading.origin(value)
    if (constant := _number(reading, node)) is not None:
        return constant
    form, type = form_of(node), reading.type_of(value)
    if form in _COUNTS:
        return MOST_ROWS
    if form == "date_part" or kind_of(reading, value) == Kind.INTEGER:
        return 2.0**32
    if form == "*":
        return math.prod(_most(reading, x) for x in operands(node))
    if form == "CAST":
        return _most(reading, node["child"])
    found = re.fullmatch(r"DECIMAL\((\d+),(\d+)\)", type)
    return 10.0 ** (int(found[1]) - int(found[2])) if found else math.inf
