"""Arithmetic on uncertain numbers, for all groups at once.

A range carries two descriptions of the same number. Its limits follow by interval arithmetic from
those of its parts, which is sound however few rows were sampled. Its slopes give it as a linear
function of the terms' errors, plus a bounded remainder; with the covariances that is much tighter
where rows are many and errors cancel, as in an average. Each operation keeps the tighter limits.
The linear limits allow for τ too, so they never shrink to nothing on a handful of alike rows.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.estimate import gamma
from foresum.estimate.gamma import Flags, Floats
from foresum.estimate.tally import Tally, floats, is_number

Slopes = dict[int, Floats]
"""By the number of a term, or by a negative one for an `Outside` error."""

WHOLE = 2.0**53
"""Doubles hold every whole number below this."""
ROUNDING, SINGLE_ROUNDING = 2.0**-49, 2.0**-21
"""The relative error of a few operations on doubles, and on singles."""


@dataclass(frozen=True)
class Range:
    value: Floats
    """NaN where there is no number to give: it is null so far, of another type, or not known."""
    low: Floats
    high: Floats
    """The limits hold if it turns out not to be null. A true NaN is above all numbers."""
    is_settled: Flags
    """No unscanned row can change it."""
    slopes: Slopes | None = None
    remainder: Floats | float = 0.0
    is_null: Flags | np.bool_ = np.False_
    """For good."""
    may_vanish: Flags | np.bool_ = np.False_
    """It may turn out to be null, even if it has a value now."""
    is_wild: Flags | np.bool_ = np.False_
    """It may turn out to be NaN or infinite, and so may anything that is computed from it."""

    @property
    def radius(self) -> Floats:
        return np.maximum(self.value - self.low, self.high - self.value)

    @property
    def may_be_null(self) -> Flags:
        return np.isnan(self.value) | self.may_vanish

    @property
    def by_group(self) -> dict[str, np.ndarray]:
        """The fields that can be moved from one group to another."""
        names = "value", "low", "high", "is_settled", "is_null", "may_vanish", "is_wild"
        return {name: np.broadcast_to(getattr(self, name), len(self.value)) for name in names}

    def within(self, low: Floats | float, high: Floats | float) -> "Range":
        """The same number, known also to lie between these limits."""
        return replace(self, low=np.fmax(self.low, low), high=np.fmin(self.high, high))


def exactly(value: Floats) -> Range:
    low, high = np.fmax(value, -np.inf), np.fmin(value, np.inf)
    return Range(value, low, high, np.ones(len(value), np.bool_), {})


def known(column: pa.ChunkedArray) -> Range:
    """Of values that are final, of any type."""
    is_null = column.is_null().to_numpy()
    if not (is_number(column.type) or pa.types.is_boolean(column.type)):
        return replace(unknown(np.ones(len(column), np.bool_)), is_null=is_null)
    exact = outward(exactly(floats(column, np.nan)[:-1]), blurred_from(column.type))
    return replace(exact, is_null=is_null, is_wild=~(is_null | np.isfinite(exact.value)))


def outward(x: Range, least: Floats | float = 0.0, error: float = ROUNDING) -> Range:
    """With room for a relative error in each of its limits that is at least this large."""

    def slack(end: Floats) -> Floats:
        return np.where(np.isfinite(end) & (np.abs(end) >= least), error * np.abs(end), 0)

    low, high = x.low - slack(x.low), x.high + slack(x.high)
    return replace(x, low=low, high=high, remainder=x.remainder + slack(x.value))


def blurred_from(kind: pa.DataType) -> float:
    """The size from which one double stands for several numbers of this type."""
    if pa.types.is_decimal(kind) and kind.scale:
        return float(10.0 ** (15 - kind.scale))
    return WHOLE if pa.types.is_integer(kind) or pa.types.is_decimal(kind) else np.inf


def unknown(is_settled: Flags) -> Range:
    infinite = np.full(len(is_settled), np.inf)
    return Range(infinite * np.nan, -infinite, infinite, is_settled)


def opaque(is_settled: Flags) -> Range:
    """What a function gives of which nothing is known."""
    return replace(unknown(is_settled), may_vanish=np.True_, is_wild=np.True_)


def opened(x: Range, is_open: Flags) -> Range:
    """With nothing known of these groups but a guess at their values."""
    low, high = np.where(is_open, -np.inf, x.low), np.where(is_open, np.inf, x.high)
    flags = x.is_null & ~is_open, x.may_vanish | is_open, x.is_wild | is_open
    return Range(x.value, low, high, x.is_settled & ~is_open, None, 0.0, *flags)


def rising(x: Range, function: Callable[[Floats], Floats]) -> Range:
    """A function that never falls. A limit outside its domain is open."""
    low, high = np.fmax(function(x.low), -np.inf), np.fmin(function(x.high), np.inf)
    return Range(function(x.value), low, high, x.is_settled)


def negative(x: Range) -> Range:
    slopes = None if x.slopes is None else {t: -slope for t, slope in x.slopes.items()}
    return replace(x, value=-x.value, low=-x.high, high=-x.low, slopes=slopes)


def absolute(x: Range) -> Range:
    low = np.maximum(np.maximum(x.low, -x.high), 0)
    plain = Range(np.abs(x.value), low, np.maximum(x.high, -x.low), x.is_settled)
    return following(plain, [(x.low >= 0, x), (x.high <= 0, negative(x))])


def following(plain: Range, branches: list[tuple[Flags, Range]]) -> Range:
    """`plain`, with the slopes of each branch in the groups where it is sure to equal that one."""
    slopes: Slopes = {}
    remainder = np.full(len(plain.value), np.inf)
    for is_taken, branch in branches:
        if branch.slopes is not None and is_taken.any():
            slopes = {
                t: np.where(is_taken, branch.slopes.get(t, 0), slopes.get(t, 0))
                for t in slopes.keys() | branch.slopes.keys()
            }
            remainder = np.where(is_taken, branch.remainder, remainder)
    return replace(plain, slopes=slopes, remainder=remainder) if slopes else plain


def bound_total(
    known: Floats, moments: dict[str, Floats], t: int, tau: Floats, z: Floats, was_found: bool
) -> Range:
    """Term t. A signed one is the difference of two independent totals."""
    value, below, above = known, np.zeros_like(known), np.zeros_like(known)
    is_settled = np.isfinite(known) & ~tau.any(axis=0)
    for side, most in zip(("up", "down"), tau, strict=True):
        total, variance = moments.get(f"{side}{t}"), moments.get(f"{side}var{t}")
        if total is None or variance is None or not (most.any() or total.any()):
            continue
        less = total - gamma.lower(total, variance, z, was_found)
        more = gamma.upper(total, variance, most, z) - total
        if side == "up":
            value, below, above = value + total, less, more
        else:
            value, below, above = value - total, np.hypot(below, more), np.hypot(above, less)
        is_settled &= variance == 0
    low, high = np.fmax(value - below, -np.inf), np.fmin(value + above, np.inf)
    return Range(value, low, high, is_settled)


class Outside(NamedTuple):
    """An error that comes from other groups' rows, and so is independent of a group's own."""

    variance: Floats
    tau: Floats
    """Side (up, down) × group."""


class Arithmetic:
    """Operations at one level of confidence, which may differ from group to group."""

    def __init__(self, tally: Tally, z: Floats) -> None:
        self.tally, self.z = tally, z
        self._totals: dict[int, Range] = {}
        self._outside: dict[int, Outside] = {}

    def outside(self, error: Outside) -> Slopes:
        """The slopes of a number that has just this error."""
        self._outside[key := -1 - len(self._outside)] = error
        return {key: np.ones(self.tally.size)}

    def spread(self, slopes: Slopes) -> Outside:
        """The variance and τ of this combination. Outside errors may all go one way."""
        variance, deviation, down, up = np.zeros((4, self.tally.size))
        for s, slope in slopes.items():
            if s < 0:
                deviation = deviation + _times(abs(slope), np.sqrt(self._outside[s].variance))
                most, least = self._outside[s].tau
            else:
                for t in (t for t in slopes if t >= 0):
                    variance = variance + slope * slopes[t] * self.tally.covariance(s, t)
                most, least = np.where(self.tally.domain.is_open, self.tally.group_tau(s), 0)
            rise, fall = _times(slope, most), _times(slope, -least)
            up, down = up + np.maximum(rise, fall), down - np.minimum(rise, fall)
        return Outside(np.maximum(variance, 0) + deviation**2, np.array([up, down]))

    def total(self, t: int) -> Range:
        if t not in self._totals:
            self._totals[t] = self._total(t)
        return self._totals[t]

    def _total(self, t: int) -> Range:
        """The sample's bounds, widened by all that unread chunks can hold, and cut to what can be.

        A term that meets another is cut only if τ is open. Keeping the tighter of two limits is
        sound because interval arithmetic has slack; with one operand cut to a point it has none,
        and the misses of the two would add up.
        """
        tally, room = self.tally, self.tally.room
        was_found = bool(tally.plan.keys)
        tau, slack = np.fmin(room.counted_tau[t, :, None], tally.group_tau(t)), tally.slack(t)
        x = bound_total(tally.known[t], tally.moments, t, tau, self.z, was_found)
        if t in tally.rests:
            x = self._with_rest(t, x, was_found)
        if t in tally.pointed:
            x = self._with_pointed(t, x)
        value, low, high = x.value, x.low - room.unread[t, 1], x.high + room.unread[t, 0]
        low, high = low - slack, high + slack
        is_alone = tally.terms.is_alone(t)
        if is_alone or np.isinf(tally.tau[t]).any():
            floor = np.fmax(tally.subtotals[t] + room.least[t] - room.most[t, 1], -np.inf)
            ceiling = np.fmin(tally.subtotals[t] + room.most[t, 0], np.inf)
            low, high = np.clip([low, high], floor, ceiling)
            value = np.clip(value, floor, ceiling) if is_alone else value
        is_open = tally.domain.is_open
        low, high = np.where(is_open, [low, high], value)
        is_sure = x.is_settled & ~tally.tau[t].any() & (slack == 0)
        is_settled = np.where(is_open, is_sure, np.isfinite(value))
        return Range(value, low, high, is_settled, {t: np.ones(tally.size)}, slack)

    def _with_rest(self, t: int, plain: Range, was_found: bool) -> Range:
        """Mixed with the known whole less the rest, which makes it a signed total."""
        tally, rest = self.tally, self.tally.rests[t]
        own, total, variance = 1 - rest.trust, tally.moments[f"up{t}"], tally.moments[f"upvar{t}"]
        less = total - gamma.lower(total, variance, self.z, was_found)
        more = gamma.upper(total, variance, tally.room.counted_tau[t, 0], self.z) - total
        rest_less = rest.total - gamma.lower(rest.total, rest.variance, self.z, False)
        rest_more = gamma.upper(rest.total, rest.variance, rest.tau, self.z) - rest.total
        value = tally.known[t] + own * total + rest.trust * (rest.whole - rest.total)
        low = value - np.hypot(own * less, rest.trust * rest_more)
        high = value + np.hypot(own * more, rest.trust * rest_less)
        mixed = np.where(rest.trust > 0, [value, low, high], [plain.value, plain.low, plain.high])
        return Range(mixed[0], mixed[1], mixed[2], plain.is_settled)

    def _with_pointed(self, t: int, plain: Range) -> Range:
        """The blocks' errors are signed, as each is its total less a guess."""
        own = self.tally.pointed[t]
        above, below = gamma.allowance(own.covariances[t], own.tau, self.z)
        found = [own.total, own.total - below, own.total + above]
        mixed = np.where(own.is_pointed, found, [plain.value, plain.low, plain.high])
        return Range(mixed[0], mixed[1], mixed[2], plain.is_settled & ~own.is_pointed)

    def add(self, x: Range, y: Range) -> Range:
        low, high = np.fmax(x.low + y.low, -np.inf), np.fmin(x.high + y.high, np.inf)
        plain = Range(x.value + y.value, low, high, _both_settled(x, y))
        return self._tighten(plain, _mix(x, 1.0, y, 1.0), x.remainder + y.remainder)

    def subtract(self, x: Range, y: Range) -> Range:
        return self.add(x, negative(y))

    def multiply(self, x: Range, y: Range) -> Range:
        plain = _product(x, y.low, y.high, x.value * y.value, _both_settled(x, y))
        remainder = abs(y.value) * x.remainder + abs(x.value) * y.remainder
        remainder += _times(x.radius, y.radius)
        return self._tighten(plain, _mix(x, y.value, y, x.value), remainder)

    def divide(self, x: Range, y: Range) -> Range:
        is_signed = (y.low < 0) & (y.high > 0) | (y.low == y.high) & (y.low == 0)
        low = np.where(is_signed | (y.high == 0), -np.inf, 1 / y.high)
        high = np.where(is_signed | (y.low == 0), np.inf, 1 / y.low)
        ratio = x.value / y.value
        plain = _product(x, low, high, ratio, _both_settled(x, y))
        slopes = _mix(x, 1 / y.value, y, -ratio / y.value)
        if slopes is None:
            return plain
        # The error is its linear part times y's estimate over y's true value.
        remainder = (x.remainder + abs(ratio) * y.remainder) / abs(y.value)
        stretch = np.maximum(abs(y.value * low - 1), abs(y.value * high - 1))
        if stretch.any():
            remainder += (np.maximum(*self._linear_errors(slopes)) + remainder) * stretch
        return self._tighten(plain, slopes, remainder)

    def _tighten(self, plain: Range, slopes: Slopes | None, remainder: Floats | float) -> Range:
        linear = replace(plain, slopes=slopes, remainder=remainder)
        if slopes is None or len(slopes) < 2:
            return linear
        below, above = self._linear_errors(slopes)
        return linear.within(plain.value - below - remainder, plain.value + above + remainder)

    def _linear_errors(self, slopes: Slopes) -> tuple[Floats, Floats]:
        """How far below and above its estimate this combination of terms may lie."""
        variance, (up, down) = self.spread(slopes)
        return gamma.allowance(variance, down, self.z), gamma.allowance(variance, up, self.z)


def _both_settled(x: Range, y: Range) -> Flags:
    return x.is_settled & y.is_settled


def _mix(x: Range, a: Floats | float, y: Range, b: Floats | float) -> Slopes | None:
    if x.slopes is None or y.slopes is None:
        return None
    terms = x.slopes.keys() | y.slopes.keys()
    return {t: np.add(a * x.slopes.get(t, 0), b * y.slopes.get(t, 0)) for t in terms}


def _times(a: Floats, b: Floats) -> Floats:
    """Zero times an open limit is zero."""
    return np.where((a == 0) | (b == 0), 0, a * b)


def _product(x: Range, low: Floats, high: Floats, value: Floats, is_settled: Flags) -> Range:
    corners = np.array([_times(a, b) for a in (x.low, x.high) for b in (low, high)])
    return Range(value, corners.min(axis=0), corners.max(axis=0), is_settled)
