"""The expressions that NumPy evaluates. Their operands already have one type.

An operation on one column is done on its dictionary, with null as one more entry. Otherwise it is
done for each row. Where DuckDB might raise, or give an infinity, this raises `Unsupported`.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import reduce
from operator import eq, ge, gt, le, lt, ne
from typing import Any, NamedTuple

import numpy as np

from foresum.model.sql.macros import SPLITTER
from foresum.native import Doubles, Flags, compiled, helper
from foresum.scan.decode import Unsupported, Vector
from foresum.scan.decode.vector import Values, constant, counting, own_codes, take
from foresum.scan.kernel.rows import Batch, Node, Rows

MIRRORS = {"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
_ARITHMETIC: dict[str, Callable[..., Any]] = {
    "+": np.add,
    "-": np.subtract,
    "*": np.multiply,
    "/": np.divide,
}
_COMPARISONS: dict[str, Callable[..., Any]] = {
    "=": eq,
    "<>": ne,
    "<": lt,
    "<=": le,
    ">": gt,
    ">=": ge,
}


class Operand(NamedTuple):
    """Each is an array, or one NumPy scalar that holds throughout."""

    values: Any
    is_valid: Any


@dataclass(eq=False)
class Column(Node):
    name: str

    def evaluate(self, rows: Rows) -> Vector:
        return rows.column(self.name)


@dataclass(eq=False)
class Constant(Node):
    value: float | None
    dtype: type
    is_text: bool = False

    def evaluate(self, rows: Rows) -> Vector:
        return constant(self.value, rows.count, self.dtype)


@dataclass(eq=False)
class Filtered(Node):
    """An aggregate's argument, as null where its FILTER does not hold."""

    argument: Node
    condition: Node

    def evaluate(self, rows: Rows) -> Vector:
        argument, condition = rows.value(self.argument), rows.value(self.condition)
        codes = take(condition.values.astype(np.uint32), condition.codes)
        return Vector(
            codes if argument.is_constant else codes * argument.codes, argument.values, True
        )


@dataclass(eq=False)
class Operation(Node):
    args: tuple[Node, ...]

    def apply(self, *operands: Operand) -> Operand:
        """Its values must be new ones."""
        raise NotImplementedError

    def evaluate(self, rows: Rows) -> Vector:
        vectors = [rows.value(arg) for arg in self.args]
        varying = [v for v in vectors if len(v.values) > 1 and not v.is_constant] or vectors[:1]
        codes, length = varying[0].codes, len(varying[0].values)
        is_shared = all(v.codes is codes and len(v.values) == length for v in varying)
        if not is_shared:
            codes, length = own_codes(rows.count), rows.count + 1
        usual = _all_but_first(length)

        def operand(vector: Vector) -> Operand:
            if not any(vector is each for each in varying):
                return Operand(vector.values[-1], np.bool_(vector.is_constant))
            if vector.codes is codes and len(vector.values) == length:
                return Operand(vector.values, usual)
            is_valid = np.append(False, vector.codes != 0) if vector.has_nulls else usual
            return Operand(vector.by_row(), is_valid)

        with np.errstate(all="ignore"):
            values, is_valid = self.apply(*map(operand, vectors))
        has_nulls = is_shared and varying[0].has_nulls
        values = values if values.ndim else np.full(length, values)
        is_valid = is_valid if is_valid.ndim else np.full(length, is_valid)
        if is_valid is usual or (not (has_nulls and is_valid[0]) and is_valid[1:].all()):
            values[0] = 0
            return Vector(codes, values, has_nulls)
        if not is_shared and values.dtype.kind == "i":  # a null row's value then belongs to no row
            values[0] = 0
            return Vector(codes * is_valid[1:], values, True)
        entries = np.zeros(length + 1, values.dtype)
        np.copyto(entries[1:], values, where=is_valid)
        recoded = take(counting(length + 1)[1:] * is_valid, codes)
        return Vector(recoded, entries, not is_valid[0 if has_nulls else 1 :].all())


@dataclass(eq=False)
class Compare(Operation):
    symbol: str

    def apply(self, *operands: Operand) -> Operand:
        a, b = operands
        return Operand(_compare(self.symbol, a.values, b.values), _both(a, b))

    def verdict(self, batch: Batch) -> bool | None:
        subject, bound = self.args
        if not (isinstance(subject, Column) and isinstance(bound, Constant)):
            return None
        if bound.value is None or not (known := batch.bounds(subject.name)):
            return None
        nearest = min(max(bound.value, known.low), known.high)
        test = _COMPARISONS[self.symbol]
        outcomes = {bool(test(end, bound.value)) for end in (known.low, nearest, known.high)}
        return (
            None if len(outcomes) > 1 or (True in outcomes and known.has_nulls) else outcomes.pop()
        )


@dataclass(eq=False)
class Among(Operation):
    """IN, with whole numbers or texts that are not null."""

    members: Values
    is_text: bool

    def apply(self, *operands: Operand) -> Operand:
        (x,) = operands
        if len(self.members) > 8:
            return Operand(np.isin(x.values, self.members), x.is_valid)
        return Operand(reduce(np.logical_or, [x.values == m for m in self.members]), x.is_valid)

    def verdict(self, batch: Batch) -> bool | None:
        (subject,) = self.args
        known = isinstance(subject, Column) and batch.bounds(subject.name)
        if known and not ((self.members >= known.low) & (self.members <= known.high)).any():
            return False
        return None


@dataclass(eq=False)
class Junction(Operation):
    is_or: bool

    def apply(self, *operands: Operand) -> Operand:
        deciding = [(x.values.astype(np.bool_) == self.is_or) & x.is_valid for x in operands]
        is_decided = reduce(np.logical_or, deciding)
        is_known = reduce(np.logical_and, [x.is_valid for x in operands])
        return Operand(is_decided == self.is_or, is_decided | is_known)


@dataclass(eq=False)
class Not(Operation):
    def apply(self, *operands: Operand) -> Operand:
        return Operand(operands[0].values == 0, operands[0].is_valid)


@dataclass(eq=False)
class IsNull(Operation):
    def apply(self, *operands: Operand) -> Operand:
        return Operand(~operands[0].is_valid, np.True_)


@dataclass(eq=False)
class Case(Operation):
    """Its operands are a condition and a result for each branch, and then the ELSE."""

    def apply(self, *operands: Operand) -> Operand:
        result = operands[-1]
        for condition, branch in reversed(list(zip(operands[:-1:2], operands[1::2], strict=True))):
            result = _choose(condition.values.astype(np.bool_) & condition.is_valid, branch, result)
        return result


@dataclass(eq=False)
class Pick(Operation):
    """The least, the greatest or the first of the values that are not null."""

    symbol: str
    """`<`, `>` or nothing."""

    def apply(self, *operands: Operand) -> Operand:
        best = operands[0]
        for x in operands[1:]:
            is_better = _compare(self.symbol, x.values, best.values) if self.symbol else np.False_
            best = _choose(x.is_valid & (is_better | ~best.is_valid), x, best)
        return best


@dataclass(eq=False)
class Exact(Operation):
    """Arithmetic on whole numbers, whose result must lie in a range."""

    symbol: str
    low: int
    high: int

    def apply(self, *operands: Operand) -> Operand:
        a, b = (x.values.astype(np.int64, copy=False) for x in operands)
        sizes = [max(-int(x.min()), int(x.max())) for x in (a, b)]
        most = sizes[0] * sizes[1] if self.symbol == "*" else sum(sizes)
        values, is_valid = _ARITHMETIC[self.symbol](a, b), _both(*operands)
        is_safe = self.low <= -most and most <= self.high
        if not is_safe and (
            most >= 2**63 or (((values < self.low) | (values > self.high)) & is_valid).any()
        ):
            raise Unsupported("a number that may overflow")
        return Operand(values, is_valid)


@dataclass(eq=False)
class Inexact(Operation):
    """Arithmetic on floats."""

    symbol: str
    is_single: bool

    def apply(self, *operands: Operand) -> Operand:
        a, b = operands
        values, is_valid = _ARITHMETIC[self.symbol](a.values, b.values), _both(a, b)
        if self.is_single:  # rounding twice is harmless, with so many more bits the first time
            values = values.astype(np.float32).astype(np.float64)
        if (is_valid & ~np.isfinite(values)).any():
            raise Unsupported("a result that is not finite")
        return Operand(values, is_valid)


@dataclass(eq=False)
class ProductError(Operation):
    """As the macro of that name."""

    def apply(self, *operands: Operand) -> Operand:
        a, b = map(np.ascontiguousarray, np.broadcast_arrays(*(each.values for each in operands)))
        _product_errors(a, b, errors := np.empty(len(a)), len(a))
        if ((is_valid := _both(*operands)) & ~np.isfinite(errors)).any():
            raise Unsupported("a result that is not finite")
        return Operand(errors, is_valid)


@compiled
def _product_errors(a: Doubles, b: Doubles, errors: Doubles, count: int) -> None:
    for i in range(count):
        errors[i] = product_error(a[i], b[i])


@helper
def product_error(x: Any, y: Any) -> Any:
    x_high, y_high = x * SPLITTER - (x * SPLITTER - x), y * SPLITTER - (y * SPLITTER - y)
    x_low, y_low = x - x_high, y - y_high
    return x_high * y_high - x * y + x_high * y_low + x_low * y_high + x_low * y_low


@dataclass(eq=False)
class Unary(Operation):
    """One that can neither fail nor round."""

    function: Callable[[Any], Any]

    def apply(self, *operands: Operand) -> Operand:
        return Operand(self.function(operands[0].values), operands[0].is_valid)


@dataclass(eq=False)
class Divide(Operation):
    """Of whole numbers, by a positive constant, towards zero."""

    divisor: int
    gives_remainder: bool

    def apply(self, *operands: Operand) -> Operand:
        values = operands[0].values.astype(np.int64, copy=False)
        quotient = (values + (values >> 63 & self.divisor - 1)) // self.divisor
        result = values - quotient * self.divisor if self.gives_remainder else quotient
        return Operand(result, operands[0].is_valid)


@dataclass(eq=False)
class ToFloat(Operation):
    scale: int
    is_single: bool

    def apply(self, *operands: Operand) -> Operand:
        (x,) = operands
        if self.scale and max(-int(x.values.min()), int(x.values.max())) >= 2**53:
            raise Unsupported("a decimal that DuckDB converts in two parts")
        values = x.values.astype(np.float32) if self.is_single else x.values
        values = values.astype(np.float64)
        return Operand(values / 10.0**self.scale if self.scale else values, x.is_valid)


def _compare(symbol: str, a: Any, b: Any) -> Any:
    """NaN equals itself, and is greater than all else."""
    test = _COMPARISONS[symbol]
    if a.dtype.kind != "f" or not (np.isnan(a).any() or np.isnan(b).any()):
        return test(a, b)
    return np.where(np.isnan(a) | np.isnan(b), test(np.isnan(a), np.isnan(b)), test(a, b))


def _both(a: Operand, b: Operand) -> Any:
    return a.is_valid if b.is_valid is np.True_ else a.is_valid & b.is_valid


def _choose(is_first: Any, first: Operand, second: Operand) -> Operand:
    is_valid = (is_first & first.is_valid) | (~is_first & second.is_valid)
    return Operand(np.where(is_first, first.values, second.values), is_valid)


def _all_but_first(length: int) -> Flags:
    flags = np.ones(length, np.bool_)
    flags[0] = False
    return flags
