"""Bounds on a value in the rows of one key. Whatever no rule here knows is unbounded."""

import re
from collections.abc import Iterable, Mapping, Sequence
from math import inf
from typing import NamedTuple, TypeVar

from foresum.compiler.expressions import Call, Expr
from foresum.model.sql.types import FLOATS, INTEGERS, is_numeric

T = TypeVar("T")

_NUMBER = re.compile(r"(?:CAST\(|\()?'?(-?\d+(?:\.\d+)?(?:e[-+]?\d+)?)'?(?: AS [\w(), ]+)?\)?")
_COUNTS = {"count", "count_star", "count_if", "row_number", "rank", "dense_rank"}
_PICKS = {"min", "max", "avg", "median", "first", "last", "any_value", "arg_min", "arg_max"}
_PICKS |= {"first_value", "last_value", "nth_value", "quantile_cont", "quantile_disc"}


class Amount(NamedTuple):
    low: float = -inf
    high: float = inf
    mass: float = inf
    """The most that the magnitudes of one key's values add up to."""

    @property
    def size(self) -> float:
        return max(-self.low, self.high, 0.0)

    def in_rows(self, rows: float) -> "Amount":
        """Tightens each bound by the others, given the most rows that one key has."""
        mass = min(self.mass, times(self.size, rows))
        return Amount(max(self.low, -mass), min(self.high, mass), mass)

    def repeated(self, copies: float) -> "Amount":
        return self._replace(mass=times(self.mass, copies))


def times(a: float, b: float) -> float:
    return a * b if a and b else 0.0


def is_null(x: Expr) -> bool:
    return x.name == "constant" and x.sql.startswith(("NULL", "CAST(NULL "))


def _is_fixed(x: Expr) -> bool:
    return x.name == "constant" and not is_null(x)


def branches(args: Sequence[T]) -> list[T]:
    """Gives the results among the arguments of a CASE."""
    return [*args[1::2], *args[len(args) // 2 * 2 :]]


def either(amounts: Iterable[Amount]) -> Amount:
    """Bounds a value that is, in each row, one of these or null."""
    lows, highs, masses = zip(*amounts, strict=True)
    return Amount(min(lows), max(highs), sum(masses))


def amount_of(x: Expr, columns: Mapping[Expr, Amount], rows: float) -> Amount:
    if x.type == "BOOLEAN":
        return columns.get(x, Amount())._replace(low=0.0, high=1.0).in_rows(rows)
    if not is_numeric(x.type.removesuffix("[]") if x.is_column else x.type):
        return Amount()
    if x.name in ("array_extract", "list_extract"):  # as of `max(x, 2)`
        return columns.get(x.args[0], Amount()).in_rows(rows)
    if x.is_column:
        return columns.get(x, Amount()).in_rows(rows)
    return _computed(x, [amount_of(arg, columns, rows) for arg in x.args]).in_rows(rows)


def amount_of_call(call: Call, columns: Mapping[Expr, Amount], rows: float) -> Amount:
    """Bounds an aggregate over disjoint parts of one key's rows, or a window's call over them."""
    args, found = [amount_of(arg, columns, rows) for arg in call.args], Amount()
    if call.name in _COUNTS:
        has_a_row = call.name == "count_star" and not (call.filter or call.frame)
        found = Amount(float(has_a_row), rows, rows)
    elif call.name == "sum":
        low, high, mass = args[0]
        found = Amount(0.0 if low >= 0 else -mass, 0.0 if high <= 0 else mass, mass)
    elif call.name in _PICKS:
        found = args[0]
    elif call.name in ("lag", "lead"):
        found = either(args[::2])
    return found._replace(mass=inf) if call.frame else found


def _computed(x: Expr, args: list[Amount]) -> Amount:
    match x.name.lower(), args:
        case "constant", _ if is_null(x):
            return Amount(inf, -inf, 0.0)
        case "constant", _ if number := _NUMBER.fullmatch(x.sql):
            return Amount(float(number[1]), float(number[1]))
        case "cast", [a] if x.type in FLOATS or x.args[0].type in (*INTEGERS, "BOOLEAN"):
            return a
        case "cast", [a]:  # rounding keeps the sign, and at most doubles a value
            return Amount(min(2 * a.low, 0), max(2 * a.high, 0), 2 * a.mass)
        case "+", [a, b]:
            return Amount(a.low + b.low, a.high + b.high, a.mass + b.mass)
        case "-", [a, b]:
            return Amount(a.low - b.high, a.high - b.low, a.mass + b.mass)
        case "*", [a, b]:
            corners = [times(p, q) for p in a[:2] for q in b[:2]]
            mass = min(times(a.mass, b.size), times(a.size, b.mass))
            return Amount(min(corners), max(corners), mass)
        case "/", [a, b] if b.low > 0 and b.high < inf:
            return _computed(Expr("", "", name="*"), [a, Amount(1 / b.high, 1 / b.low)])
        case "least" | "greatest" as name, [_, *_]:  # any other argument may be null
            ends = [either(args), *(a for a, y in zip(args, x.args, strict=True) if _is_fixed(y))]
            if name == "least":
                return ends[0]._replace(high=min(each.high for each in ends))
            return ends[0]._replace(low=max(each.low for each in ends))
        case "coalesce", [_, *_]:
            return either(args)
        case "case", [_, *_]:
            return either(branches(args))
    return Amount()
