"""Comparisons, three-valued logic, and the choices that turn on them.

A truth is a range between 0 and 1: a low of 1 says that it must be true, and a high of 0 that it
cannot be. So a comparison whose operand may be null is never sure to be true, and a truth is sure
to be false only if it cannot be null either.
"""

from collections.abc import Iterable
from dataclasses import replace
from functools import reduce

import numpy as np

from foresum.estimate import ranges
from foresum.estimate.gamma import Flags, Floats
from foresum.estimate.ranges import Range


def any_of(flags: Iterable[Flags | np.bool_]) -> Flags:
    return np.asarray(reduce(np.logical_or, flags))


def all_of(flags: Iterable[Flags | np.bool_]) -> Flags:
    return np.asarray(reduce(np.logical_and, flags))


def _number(flags: Flags) -> Floats:
    return flags.astype(np.float64)


def truth_of(x: Range) -> Range:
    """Any number but zero is true."""
    return _truth(x.value != 0, (x.low > 0) | (x.high < 0), (x.low != 0) | (x.high != 0), x)


def _truth(value: Flags, must: Flags, may: Flags, *operands: Range) -> Range:
    is_null, may_be_null = (
        any_of(x.is_null for x in operands),
        any_of(x.may_be_null for x in operands),
    )
    return Range(
        np.where(any_of(np.isnan(x.value) for x in operands), np.nan, value),
        _number(must & ~may_be_null),
        _number(may & ~is_null),
        all_of(x.is_settled for x in operands) | is_null,
        is_null=is_null,
        may_vanish=may_be_null,
    )


def less(x: Range, y: Range) -> Range:
    """An open high end may stand for NaN, which is above infinity."""
    return _truth(x.value < y.value, x.high < y.low, (x.low < y.high) | y.is_wild, x, y)


def at_most(x: Range, y: Range) -> Range:
    return _truth(x.value <= y.value, (x.high <= y.low) & ~x.is_wild, x.low <= y.high, x, y)


def equal(x: Range, y: Range) -> Range:
    one, other = at_most(x, y), at_most(y, x)
    must, may = (one.low > 0) & (other.low > 0), (one.high > 0) & (other.high > 0)
    return _truth(x.value == y.value, must, may, x, y)


def negation(x: Range) -> Range:
    x = truth_of(x)
    return _truth(x.value == 0, x.high == 0, x.low == 0, x)


def either(*operands: Range) -> Range:
    """OR. One that is true makes up for any that are null."""
    truths = list(map(truth_of, operands))
    must = any_of(x.low > 0 for x in truths)
    value = reduce(np.maximum, (x.value for x in truths))
    return Range(
        np.where(any_of(x.value == 1 for x in truths), 1.0, value),
        _number(must),
        _number(any_of(x.high > 0 for x in truths)),
        all_of(x.is_settled for x in truths),
        may_vanish=any_of(x.may_be_null for x in truths) & ~must,
    )


def both(*operands: Range) -> Range:
    """AND. It cannot be true if one of them cannot, though that one may be null."""
    found = negation(either(*map(negation, operands)))
    return replace(found, high=reduce(np.minimum, (truth_of(x).high for x in operands)))


def is_null(x: Range) -> Range:
    must = np.broadcast_to(x.is_null, len(x.value))
    return Range(_number(np.isnan(x.value)), _number(must), _number(x.may_be_null), x.is_settled)


def case(condition: Range, x: Range, *rest: Range) -> Range:
    y, condition = case(*rest) if len(rest) > 1 else rest[0], truth_of(condition)
    must, cannot = condition.low > 0, condition.high == 0
    has_only_nulls = x.is_null & y.is_null
    found = Range(
        np.where(must | (condition.value > 0) & ~cannot, x.value, y.value),
        np.where(must, x.low, np.where(cannot, y.low, np.minimum(x.low, y.low))),
        np.where(must, x.high, np.where(cannot, y.high, np.maximum(x.high, y.high))),
        condition.is_settled & (cannot | x.is_settled) & (must | y.is_settled) | has_only_nulls,
        is_null=condition.is_settled & (cannot | x.is_null) & (must | y.is_null) | has_only_nulls,
        may_vanish=~cannot & x.may_be_null | ~must & y.may_be_null,
        is_wild=~cannot & x.is_wild | ~must & y.is_wild,
    )
    return ranges.following(found, [(must, x), (cannot, y)])


def coalesce(x: Range, *rest: Range) -> Range:
    if not rest:
        return x
    y = coalesce(*rest)
    return replace(case(is_null(x), y, x), may_vanish=x.may_be_null & y.may_be_null)


def null_if(x: Range, y: Range) -> Range:
    null = replace(ranges.unknown(np.ones_like(x.is_settled)), is_null=np.True_)
    return case(equal(x, y), null, x)


def greatest(*operands: Range) -> Range:
    """It skips nulls, so an operand that may be one cannot raise the low end."""
    lows = [np.where(x.may_be_null, -np.inf, x.low) for x in operands]
    plain = Range(
        reduce(np.fmax, (x.value for x in operands)),
        reduce(np.maximum, lows),
        reduce(np.fmax, (x.high for x in operands)),
        all_of(x.is_settled for x in operands),
        may_vanish=all_of(x.may_be_null for x in operands),
        is_wild=any_of(x.is_wild for x in operands),
    )
    second = np.sort([x.high for x in operands], axis=0)[-2:][0]
    return ranges.following(
        plain, [(low > second, x) for low, x in zip(lows, operands, strict=True)]
    )


def least(*operands: Range) -> Range:
    return ranges.negative(greatest(*map(ranges.negative, operands)))
