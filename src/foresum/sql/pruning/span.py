"""Interval arithmetic, for all chunks at once, on a value and on that value over its row's weight.

An infinite end means that nothing is known on that side. NaN sorts above every number, so a span
that may hold one has no upper end, and arithmetic on any open span gives an open span.
"""

from collections.abc import Callable
from functools import reduce
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

Floats = npt.NDArray[np.float64]
Flags = npt.NDArray[np.bool_]

SLACK = 1e-6
"""A relative allowance for rounding, enough for single precision."""
_TINY, _HUGE = 1e-37, 3e38
"""Past these, single precision underflows and overflows."""


class Span(NamedTuple):
    """What is known of an expression over some rows of each chunk."""

    low: Floats
    high: Floats
    up: Floats
    """The most that max(value, 0) / weight can be."""
    down: Floats
    """The most that max(-value, 0) / weight can be."""
    weight: Floats
    """The least weight of a row where it is not null. Infinite where there is no such row."""
    nullable: Flags
    is_whole: bool = False

    @property
    def is_closed(self) -> Flags:
        return np.isfinite(self.low) & np.isfinite(self.high)


def between(
    low: Floats | float, high: Floats | float, weight: Floats, nullable: Flags | bool
) -> Span:
    zero = np.zeros(len(weight))
    unknown = zero + np.inf
    return tighten(Span(zero + low, zero + high, unknown, unknown, weight, (zero > 0) | nullable))


def unknown(weight: Floats) -> Span:
    return between(-np.inf, np.inf, weight, True)


def tighten(x: Span) -> Span:
    """No value over its weight is more than the largest value over the least weight."""
    return x._replace(
        up=np.fmin(x.up, np.maximum(x.high, 0) / x.weight),
        down=np.fmin(x.down, np.maximum(-x.low, 0) / x.weight),
    )


def loosen(x: Span) -> Span:
    """Allow for a cast or a rounding. Neither changes a sign."""
    return x._replace(
        low=-_above(-x.low), high=_above(x.high), up=x.up * (1 + SLACK), down=x.down * (1 + SLACK)
    )


def _above(end: Floats) -> Floats:
    wider = np.where(end > 0, end * (1 + SLACK) + _TINY, np.minimum(end * (1 - SLACK) + _TINY, 0))
    return np.where(wider > _HUGE, np.inf, wider)


def _derived(result: Span, is_known: Flags) -> Span:
    """`result` where `is_known`, and open elsewhere."""
    low, high, up, down = (
        np.where(is_known, end, sign * np.inf)
        for end, sign in zip(result[:4], (-1, 1, 1, 1), strict=True)
    )
    return loosen(tighten(result._replace(low=low, high=high, up=up, down=down)))


def hull(a: Span, b: Span) -> Span:
    """A value that is one or the other."""
    no_a, no_b = np.isinf(a.weight), np.isinf(b.weight)

    def pick(i: int, choose: np.ufunc) -> Floats:
        return np.where(no_a, b[i], np.where(no_b, a[i], choose(a[i], b[i])))

    ends = pick(0, np.minimum), pick(1, np.maximum), pick(2, np.maximum), pick(3, np.maximum)
    weight = np.minimum(a.weight, b.weight)
    either = Span(*ends, weight, a.nullable | b.nullable, a.is_whole and b.is_whole)
    return either if either.is_whole else loosen(either)


def extreme(spans: list[Span], is_least: bool) -> Span:
    """The least or greatest of those that are not null."""
    x = loosen(reduce(hull, spans))
    for each in map(loosen, spans):
        if is_least:
            x = x._replace(high=np.where(each.nullable, x.high, np.minimum(x.high, each.high)))
        else:
            x = x._replace(low=np.where(each.nullable, x.low, np.maximum(x.low, each.low)))
    return tighten(x)


def negate(x: Span) -> Span:
    flipped = x._replace(low=-x.high, high=-x.low, up=x.down, down=x.up)
    return _derived(flipped, x.is_closed)


def absolute(x: Span) -> Span:
    low, high = np.maximum(np.maximum(x.low, -x.high), 0), np.maximum(-x.low, x.high)
    return _derived(x._replace(low=low, high=high, up=np.maximum(x.up, x.down)), x.is_closed)


def _both(a: Span, b: Span, low: Floats, high: Floats, up: Floats, down: Floats) -> Span:
    weight, is_whole = np.maximum(a.weight, b.weight), a.is_whole and b.is_whole
    result = Span(low, high, up, down, weight, a.nullable | b.nullable, is_whole)
    return _derived(result, a.is_closed & b.is_closed)


def add(a: Span, b: Span) -> Span:
    a, b = loosen(a), loosen(b)
    return _both(a, b, a.low + b.low, a.high + b.high, a.up + b.up, a.down + b.down)


def subtract(a: Span, b: Span) -> Span:
    return add(a, negate(b))


def multiply(a: Span, b: Span) -> Span:
    """The weight can cancel either factor, but only one."""
    corners = np.array([a.low * b.low, a.low * b.high, a.high * b.low, a.high * b.high])
    sides = [[(x.up, np.maximum(x.high, 0)), (x.down, np.maximum(-x.low, 0))] for x in (a, b)]
    (same, mixed), (other_mixed, other_same) = (
        [np.minimum(a_share * b_size, a_size * b_share) for b_share, b_size in sides[1]]
        for a_share, a_size in sides[0]
    )
    up, down = np.maximum(same, other_same), np.maximum(mixed, other_mixed)
    return _both(a, b, corners.min(0), corners.max(0), up, down)


def divide(a: Span, b: Span) -> Span:
    has_sign = b.is_closed & ((b.low > 0) | (b.high < 0))
    low, high = np.where(has_sign, 1 / b.high, -np.inf), np.where(has_sign, 1 / b.low, np.inf)
    return multiply(a, between(low, high, b.weight, b.nullable | ~has_sign))


def floor_divide(a: Span, b: Span) -> Span:
    return rounded(divide(a, b), 1)


def remainder(a: Span, b: Span) -> Span:
    """It has the sign of `a`, and is no larger than either."""
    a, b = loosen(a), loosen(b)
    most = np.maximum(-b.low, b.high)
    low, high = np.clip(a.low, -most, 0), np.clip(a.high, 0, most)
    result = _both(a, b, low, high, a.up, a.down)
    has_sign = (b.low > 0) | (b.high < 0)
    return _derived(result._replace(nullable=result.nullable | ~has_sign), has_sign)


def square(x: Span) -> Span:
    return multiply(absolute(x), absolute(x))._replace(is_whole=False)


def rounded(x: Span, step: float) -> Span:
    """Moved by up to `step`, but not across zero."""
    if x.is_whole:
        return x
    low = np.where(x.low >= 0, np.maximum(x.low - step, 0), x.low - step)
    high = np.where(x.high <= 0, np.minimum(x.high + step, 0), x.high + step)
    moved = x._replace(low=low, high=high, up=x.up + step / x.weight, down=x.down + step / x.weight)
    return _derived(moved, x.is_closed)


def rising(x: Span, function: Callable[[Floats], Floats]) -> Span:
    x = loosen(x)
    result = between(function(x.low), function(x.high), x.weight, x.nullable)
    return _derived(result, x.is_closed & result.is_closed)
