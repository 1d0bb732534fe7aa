"""The instructions for each kind of formula.

Each whole number is bounded here, from the bounds of its columns, so the loop checks for no
overflow. What cannot be bounded, or has no instruction, is `Unsupported`.
"""

from collections.abc import Callable
from functools import partial, reduce
from operator import add, mul, sub

import numpy as np

from foresum.scan.decode import Unsupported
from foresum.scan.kernel.formulas import Formula, numbers_of
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.assembly import MOST_MEMBERS, Assembly, Value
from foresum.synopses.shards.segments.tabulating import Table, tabulate

_WHOLE = {"+": (m.PLUS, add), "-": (m.MINUS, sub), "*": (m.TIMES, mul)}
_FLOATING = {"+": m.FLOAT_PLUS, "-": m.FLOAT_MINUS, "*": m.FLOAT_TIMES, "/": m.FLOAT_OVER}
_UNARY = {"negative": m.NEGATIVE, "absolute": m.ABSOLUTE, "floor": m.FLOOR, "ceil": m.CEIL}


def lower(code: Assembly, formula: Formula) -> Value:
    """A text is given as its number in the shelf's `texts`."""
    if formula not in code.known:
        value = _lower(code, formula)
        code.known[formula] = value
    return code.known[formula]


def table_of(code: Assembly, formula: Formula) -> Table | None:
    """Gives the formula's table, if it needs one and can have one."""
    if len(formula.columns) != 1:
        return None
    column = code.source.columns[formula.columns[0]]
    if column.type != "VARCHAR" and not _needs_table(formula):
        return None
    if code.matches_key(formula):
        return None
    try:
        code.slot(column)
    except Unsupported:
        return None
    return tabulate(code.source.shelf, column, formula)


def _needs_table(formula: Formula) -> bool:
    return formula.kind in ("Lookup", "Among") or any(map(_needs_table, formula.args))


def _lower(code: Assembly, formula: Formula) -> Value:
    args, details = formula.args, formula.details
    if formula.kind == "IsNull" and args[0].kind == "Column":
        return is_null(code, [presence(code, args[0])])
    if (
        formula.kind in ("Compare", "Among")
        and args[0].kind == "Column"
        and code.matches_key(formula)
    ):
        return _match_key(code, formula)
    if table := table_of(code, formula):
        return code.look_up(code.source.columns[formula.columns[0]], table)
    if formula.kind == "Column":
        if (column := code.source.columns[details[0]]).type == "VARCHAR":
            raise Unsupported("too many texts to list")
        return code.load(column)
    if formula.kind == "Constant":
        return code.constant(_number(code, details[0]), details[1])
    if formula.kind == "Filtered":
        return only_if(code, lower(code, args[1]), partial(lower, code, args[0]))
    if formula.kind == "Case":
        result = lower(code, args[-1])
        for condition, branch in reversed(list(zip(args[:-1:2], args[1::2], strict=True))):
            holds = lower(code, condition)
            result = choose(code, holds, code.if_any(holds, partial(lower, code, branch)), result)
        return result
    if formula.kind not in _OPERATIONS:
        raise Unsupported("a function of too many values to list")
    return _OPERATIONS[formula.kind](code, [lower(code, arg) for arg in args], *details)


def presence(code: Assembly, formula: Formula) -> Value:
    """Gives a register that is null just where the formula is, and reads less if it can."""
    if formula in code.known or formula.kind not in ("Column", "Filtered"):
        return lower(code, formula)
    if formula.kind == "Column":
        return code.load(code.source.columns[formula.columns[0]], m.AS_PRESENCE)
    return only_if(code, lower(code, formula.args[1]), partial(presence, code, formula.args[0]))


def _match_key(code: Assembly, formula: Formula) -> Value:
    key = code.load(code.source.columns[formula.columns[0]], m.AS_NUMBER)
    if formula.kind == "Compare":
        return _compare(code, [key, code.key_number(formula.args[1].details[0])], *formula.details)
    matches = [_compare(code, [key, code.key_number(text)], "=") for text in formula.details]
    return _junction(code, matches, True)


def _number(code: Assembly, value: int | str | None) -> int | None:
    return (
        int(numbers_of((value,), code.source.shelf.texts)[0]) if isinstance(value, str) else value
    )


def only_if(code: Assembly, condition: Value, make: Callable[[], Value]) -> Value:
    value = code.if_any(condition, make)
    return value._replace(at=code.emit(m.ONLY_IF, condition, value), nulls=0.75)


def choose(code: Assembly, condition: Value, a: Value, b: Value) -> Value:
    at, low, high = code.emit(m.CHOOSE, condition, a, b), min(a.low, b.low), max(a.high, b.high)
    return Value(at, low, high, a.is_float or b.is_float, max(a.nulls, b.nulls))


def ranked(code: Assembly, value: Value, is_shown: bool = False) -> Value:
    """Gives whole numbers in the values' order. One that `is_shown` must not be a signed zero."""
    if not value.is_float:
        return value
    return Value(code.emit(m.RANK, value, x=is_shown), 1 - m.TOP, m.TOP - 1, False, value.nulls)


def is_null(code: Assembly, args: list[Value]) -> Value:
    return Value(code.emit(m.IS_NULL, *args), 0, 1)


def negated(code: Assembly, args: list[Value]) -> Value:
    return _compare(code, [*args, code.constant(0)], "=")


def exact(
    code: Assembly, args: list[Value], symbol: str, low: int = m.BOTTOM, high: int = m.TOP
) -> Value:
    (a, b), (op, function) = args, _WHOLE[symbol]
    ends = [function(x, y) for x in (a.low, a.high) for y in (b.low, b.high)]
    if min(ends) < low or max(ends) > high:
        raise Unsupported("a number that may overflow")
    if symbol == "*" and b.low == b.high == 1 and not b.nulls:
        return a
    return Value(code.emit(op, a, b), min(ends), max(ends), False, max(a.nulls, b.nulls))


def floating(op: int, code: Assembly, args: list[Value], x: int = 0, y: int = 0) -> Value:
    return Value(code.emit(op, *args, x=x, y=y), is_float=True, nulls=max(a.nulls for a in args))


def _compare(code: Assembly, args: list[Value], symbol: str) -> Value:
    a, b = (ranked(code, arg) for arg in args)
    at = code.emit(m.COMPARE, a, b, x="<" in symbol, y="=" in symbol, z=">" in symbol)
    return Value(at, 0, 1, False, max(a.nulls, b.nulls))


def _junction(code: Assembly, args: list[Value], is_or: bool) -> Value:
    def join(a: Value, b: Value) -> Value:
        return Value(code.emit(m.JUNCTION, a, b, x=is_or), 0, 1, False, max(a.nulls, b.nulls))

    return reduce(join, args)


def _among(code: Assembly, args: list[Value], *members: int | str) -> Value:
    if len(members) > MOST_MEMBERS:
        raise Unsupported("a long list")
    constants = [code.constant(_number(code, member)) for member in members]
    return _junction(code, [_compare(code, [*args, each], "=") for each in constants], True)


def _pick(code: Assembly, args: list[Value], symbol: str) -> Value:
    best = args[0]
    for other in args[1:]:
        reasons = [_compare(code, [other, best], symbol)] if symbol else []
        reasons += [is_null(code, [best])] if best.nulls or not symbol else []
        nulls = min(best.nulls, other.nulls)
        best = choose(code, _junction(code, reasons, True), other, best)._replace(nulls=nulls)
    return best


def _divide(code: Assembly, args: list[Value], divisor: int, gives_remainder: bool) -> Value:
    (a,) = args
    low, high = -(-min(a.low, 0) // divisor), max(a.high, 0) // divisor
    if gives_remainder:
        low, high = max(min(a.low, 0), 1 - divisor), min(max(a.high, 0), divisor - 1)
    return Value(code.emit(m.DIVIDE, a, x=divisor, y=gives_remainder), low, high, False, a.nulls)


def _to_float(code: Assembly, args: list[Value], scale: int, is_single: bool) -> Value:
    if scale and max(-args[0].low, args[0].high) >= 2**53:
        raise Unsupported("a decimal that DuckDB converts in two parts")
    return floating(m.TO_FLOAT, code, args, int(np.float64(10.0**scale).view(np.int64)), is_single)


_OPERATIONS: dict[str, Callable[..., Value]] = {
    "Compare": _compare,
    "Among": _among,
    "Junction": _junction,
    "Not": negated,
    "IsNull": is_null,
    "Pick": _pick,
    "Exact": exact,
    "Divide": _divide,
    "ToFloat": _to_float,
    "Inexact": lambda code, args, symbol, single: floating(_FLOATING[symbol], code, args, single),
    "ProductError": partial(floating, m.PRODUCT_ERROR),
    "Unary": lambda code, args, name: floating(_UNARY[name], code, args),
}
