"""How each SQL operator and function acts on ranges. One that is not listed gives open bounds.

Those of arithmetic are written for finite numbers, and `_strict` adds what nulls and NaN do.
"""

import re
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from foresum.estimate import logic, ranges
from foresum.estimate.gamma import Floats
from foresum.estimate.ranges import Arithmetic, Range
from foresum.sql import Expr

Rule = Callable[..., Range]
"""It takes the arithmetic, then a range for each argument."""

COMPARISONS = ("<", "<=", ">", ">=", "=", "<>", "({} BETWEEN {} AND {})", "sign")
"""What they give turns on whether a limit crosses a line."""

_BITS = {"TINYINT": 8, "SMALLINT": 16, "INT": 32, "INTEGER": 32, "BIGINT": 64, "HUGEINT": 128}
_RISING: dict[str, Callable[[Floats], Floats]] = {
    "sqrt": lambda x: np.sqrt(np.maximum(x, 0)),
    "cbrt": np.cbrt,
    "exp": np.exp,
    "ln": np.log,
    "log": np.log10,
    "log10": np.log10,
    "log2": np.log2,
    "floor": np.floor,
    "ceil": np.ceil,
    "ceiling": np.ceil,
    "trunc": np.trunc,
}


def rule_for(node: Expr) -> Rule | None:
    if node.kind not in ("operator", "call", "form", "cast", "try_cast"):
        return None
    if choose := _LOGIC.get((node.text, len(node.args))) or _LOGIC.get((node.text, None)):
        compares = node.text in (*COMPARISONS, "nullif")
        return lambda _, *operands: choose(*(map(_blurred, operands) if compares else operands))
    rule = _arithmetic_rule(node)
    return rule and partial(_strict, rule)


def _strict(rule: Rule, math: Arithmetic, *operands: Range) -> Range:
    """It is null if any operand is."""
    found, is_null = rule(math, *map(_blurred, operands)), logic.any_of(x.is_null for x in operands)
    is_wild = logic.any_of(x.is_wild for x in (found, *operands))
    return replace(
        found,
        high=np.where(is_wild, np.inf, found.high),
        is_settled=found.is_settled | is_null,
        is_null=is_null,
        may_vanish=logic.any_of(x.may_be_null for x in (found, *operands)),
        is_wild=is_wild,
    )


def _blurred(x: Range) -> Range:
    """A fraction may stand for a decimal, which differs from it in the last bits."""
    is_whole = (x.low == np.floor(x.low)) & (x.high == np.floor(x.high))
    return x if is_whole.all() else ranges.outward(x, np.where(is_whole, np.inf, 0))


def _arithmetic_rule(node: Expr) -> Rule | None:
    name, count = node.text, len(node.args)
    constant = node.args[-1].number if count > 1 else 0.0
    if node.kind in ("cast", "try_cast"):
        cast, low, high = _cast_rule(name)
        return partial(_tried, cast, low, high) if cast and node.kind == "try_cast" else cast
    if (name, count) == ("sign", 1):  # that of NaN is 0
        return lambda _, x: ranges.rising(replace(x, low=np.where(x.is_wild, -1, x.low)), np.sign)
    if count == 1 and name in _RISING:
        return lambda _, x: ranges.rising(x, _RISING[name])
    if name in ("round", "round_even") and constant is not None:
        return lambda _, x, *digits: _rounded(x, constant)
    if name in ("pow", "power", "**", "^") and constant is not None and constant > 0:
        return lambda _, x, exponent: _power(x, constant)
    return _ARITHMETIC.get((name, count))


def _cast_rule(kind: str) -> tuple[Rule | None, float, float]:
    """With two numbers between which all fit the type."""
    if kind == "DOUBLE":
        return lambda _, x: x, -np.inf, np.inf
    if kind in ("FLOAT", "REAL"):
        return lambda _, x: ranges.outward(x, error=ranges.SINGLE_ROUNDING), -3e38, 3e38
    if bits := _BITS.get(kind.removeprefix("U")):
        ends = (
            (0, 2.0**bits - 1) if kind[0] == "U" else (-(2.0 ** (bits - 1)), 2.0 ** (bits - 1) - 1)
        )
        return lambda _, x: _rounded(x, 0), ends[0], ends[1]
    if decimal := re.fullmatch(r"(?:DECIMAL|NUMERIC)(?:\((\d+)(?:, ?(\d+))?\))?", kind):
        width, scale = (int(decimal[1]), int(decimal[2] or 0)) if decimal[1] else (18, 3)
        most = 10.0 ** (width - scale) - 10.0**-scale
        return lambda _, x: _rounded(x, scale), -most, most
    return None, 0, 0


def _tried(cast: Rule, low: float, high: float, math: Arithmetic, x: Range) -> Range:
    found = cast(math, x)
    return replace(found, may_vanish=(found.low < low) | (found.high > high))


def _rounded(x: Range, digits: float) -> Range:
    """Whichever way ties go."""
    scale = 10.0**digits
    low, high = np.ceil(x.low * scale - 0.5) / scale, np.floor(x.high * scale + 0.5) / scale
    value = np.round(x.value * scale) / scale
    return Range(value, low, high, x.is_settled, x.slopes, x.remainder + 1 / scale)


def _power(x: Range, exponent: float) -> Range:
    if exponent % 2 == 1:
        return ranges.rising(x, lambda base: base**exponent)
    base = ranges.absolute(x) if exponent % 2 == 0 else x
    return replace(ranges.rising(base, lambda base: base**exponent), is_wild=base.low < 0)


def _division(math: Arithmetic, x: Range, y: Range) -> Range:
    return replace(math.divide(x, y), is_wild=(y.low <= 0) & (y.high >= 0))


def _whole_division(math: Arithmetic, x: Range, y: Range) -> Range:
    """It truncates integers, and leaves other numbers alone. By zero, it may give null."""
    ratio = _division(math, x, y)
    low = np.minimum(ratio.low, np.trunc(ratio.low))
    high = np.maximum(ratio.high, np.trunc(ratio.high))
    return replace(ratio, low=low, high=high, slopes=None, may_vanish=ratio.is_wild)


_ARITHMETIC: dict[tuple[str, int], Rule] = {
    ("+", 1): lambda _, x: x,
    ("-", 1): lambda _, x: ranges.negative(x),
    ("abs", 1): lambda _, x: ranges.absolute(x),
    ("+", 2): Arithmetic.add,
    ("-", 2): Arithmetic.subtract,
    ("*", 2): Arithmetic.multiply,
    ("/", 2): _division,
    ("//", 2): _whole_division,
}
_LOGIC: dict[tuple[str, int | None], Callable[..., Range]] = {
    ("<", 2): logic.less,
    ("<=", 2): logic.at_most,
    (">", 2): lambda x, y: logic.less(y, x),
    (">=", 2): lambda x, y: logic.at_most(y, x),
    ("=", 2): logic.equal,
    ("<>", 2): lambda x, y: logic.negation(logic.equal(x, y)),
    ("({} BETWEEN {} AND {})", 3): lambda x, low, high: logic.both(
        logic.at_most(low, x), logic.at_most(x, high)
    ),
    ("NOT", 1): logic.negation,
    ("IS NULL", 1): logic.is_null,
    ("AND", None): logic.both,
    ("OR", None): logic.either,
    ("CASE", None): logic.case,
    ("if", 3): logic.case,
    ("coalesce", None): logic.coalesce,
    ("ifnull", 2): logic.coalesce,
    ("nullif", 2): logic.null_if,
    ("greatest", None): logic.greatest,
    ("least", None): logic.least,
}
