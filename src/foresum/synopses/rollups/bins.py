"""Floats as keys, for the jobs that only compare them with round numbers.

A multiple of the step is a bin of its own. The values between two multiples share a bin, and are
all given the value at its middle. So are those beyond either end, with NaN as the greatest. Steps
are powers of two, so nothing is rounded.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from fractions import Fraction
from functools import reduce
from operator import or_

from msgspec.structs import replace

from foresum.engine import quote
from foresum.model.synopses.rollup import Bins, Demand
from foresum.model.table import Column
from foresum.sql import Expr
from foresum.sql.expressions.expression import BETWEEN

LEAST_STEP, MOST_END, MOST_DIGITS = 2**-6, 2**12, 10
"""Within these, a constant is the same as a decimal, a float and a double."""
_COMPARISONS = {"<", "<=", ">", ">=", "=", "<>", "IN", BETWEEN}


def key_sql(column: Column, binned: Iterable[Bins]) -> str:
    """Gives what a rollup with these bins keeps of a key."""
    x = f"t.{quote(column.name)}"
    if (bins := next((each for each in binned if each.column == column.name), None)) is None:
        return x
    half, per_unit = bins.step / 2, round(1 / bins.step)
    middle = f"(floor({x} * {per_unit}) + ceil({x} * {per_unit})) * {half:.7f}"
    ends = f"WHEN {x} > {bins.high:.7f} THEN {bins.high + half:.7f} "
    ends += f"WHEN {x} < {bins.low:.7f} THEN {bins.low - half:.7f}"
    return f"CAST(CASE {ends} ELSE {middle} END AS {column.type})"


def bins_of(trees: Iterable[Expr], name: str) -> Bins | None:
    """Gives the fewest bins by which the trees keep their values, if any will do."""
    found, stack = list[Bins | None](), list(trees)
    while stack:
        x = stack.pop()
        if x.kind == "operator" and x.text == "IS NULL" and _factor(x.args[0], name):
            found.append(_around(name, Fraction(0)))
        elif x.kind in ("operator", "form") and x.text in _COMPARISONS and _compares(x, name):
            factor = max(_factor(arg, name) for arg in x.args)
            found += [_around(name, each / factor) for each in _constants(x.args)]
        elif x.is_column() and x.text == name:
            return None
        else:
            stack += x.args
    return reduce(or_, filter(None, found)) if found and all(found) else None


def without_bins(demand: Demand, served: Collection[Bins] = ()) -> Demand | None:
    """Leaves out the ways that need other bins than these. None if the job cannot do without."""
    lacking = {own.column for own in demand.bins if not any(b.serves(own) for b in served)}
    ways = [tuple(w for w in each if lacking.isdisjoint(w.keys)) for each in demand.aggregates]
    is_able = lacking.isdisjoint(demand.keys) and all(ways)
    return replace(demand, aggregates=tuple(ways), bins=()) if is_able else None


def _compares(x: Expr, name: str) -> bool:
    has_others = len([*_constants(x.args)]) < len(x.args) - 1
    return not has_others and any(_factor(arg, name) for arg in x.args)


def _constants(args: Iterable[Expr]) -> Iterator[Fraction]:
    """Gives those that are short numbers."""
    for arg in args:
        is_short = arg.kind == "literal" and len(arg.text) <= MOST_DIGITS
        if is_short and arg.number is not None and arg.text.strip("-.0123456789") in ("", "e"):
            yield Fraction(arg.text)


def _factor(x: Expr, name: str) -> int:
    """Gives the whole power of two by which it multiplies the column, or 0 if it is no such."""
    if x.kind in ("operator", "call") and x.text == "*" and len(x.args) == 2:
        factor = next(_constants(x.args), Fraction(0))
        is_exact = factor.denominator == 1 and factor > 0 and factor.numerator.bit_count() == 1
        is_bare = any(arg.is_column() and arg.text == name for arg in x.args)
        return int(factor) if is_exact and is_bare and factor <= MOST_END else 0
    return int(x.is_column() and x.text == name)


def _around(name: str, value: Fraction) -> Bins | None:
    step, size = 1 / value.denominator, abs(value)
    if value.denominator.bit_count() > 1 or step < LEAST_STEP or size > MOST_END:
        return None
    inner = 2.0 ** math.floor(math.log2(size)) if size >= 1 else 0.0
    outer = inner if size == inner else max(2 * inner, 1.0)
    return Bins(name, step, inner, outer) if value >= 0 else Bins(name, step, -outer, 0.0 - inner)
