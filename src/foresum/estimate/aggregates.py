"""The range of each aggregate, from the totals of its terms, the values seen and the summaries."""

from dataclasses import replace

import numpy as np
import pyarrow as pa

from foresum.estimate import binomial, gamma, ranges
from foresum.estimate.gamma import Flags, Floats
from foresum.estimate.ranges import Arithmetic, Range
from foresum.estimate.reach import Design
from foresum.estimate.tally import floats, is_number
from foresum.estimate.terms import COUNT, SQUARES, SUM
from foresum.sql import Limits

CANCELLATION = 1e-13
"""The relative rounding error that a long sum of doubles is taken to have."""


class Aggregates:
    def __init__(self, math: Arithmetic, limits: Limits, design: Design) -> None:
        self._math, self._tally, self._limits, self._design = math, math.tally, limits, design
        self._known: dict[int, Range] = {}

    def range(self, i: int) -> Range:
        if i not in self._known:
            self._known[i] = self._flagged(
                i, self._with_rounding(i, self._with_closed(i, self._bound(i)))
            )
        return self._known[i]

    def column(self, i: int) -> pa.Array | pa.ChunkedArray:
        """Its values by group, fit to be cast to the aggregate's own type."""
        tally = self._tally
        if not (tally.terms.of[i] or i in tally.drawn):
            return tally.seen(i)
        value = self.range(i).value[:-1]
        if tally.plan.aggregates[i].type not in ("DOUBLE", "FLOAT"):
            return pa.array(value, mask=~np.isfinite(value))
        t = tally.terms.of[i].get(SUM)
        has_met_nan = np.False_ if t is None else np.isnan(tally.total(t)[:-1])
        return pa.array(value, mask=np.isnan(value) & ~has_met_nan)

    def _bound(self, i: int) -> Range:
        function, terms = self._tally.plan.aggregates[i].function, self._tally.terms.of[i]
        if i in self._tally.distributions:
            return self._quantile(i)
        if i in self._tally.drawn:
            return self._distinct(i)
        if i in self._tally.contests:
            return self._extreme(i)
        if not terms:
            return self._from_values_seen(i)
        if function == "count":
            return self._stretched(self._math.total(terms[COUNT]))
        if function == "sum":
            return self._stretched(self._sum(i))
        if centre := self._tally.plan.aggregates[i].centre:
            return self._covariance(i, *centre[:2])
        return self._mean(i) if function == "avg" else self._variance(i, self._mean(i))

    def _flagged(self, i: int, x: Range) -> Range:
        seen = self._tally.seen(i)
        x = replace(x, low=np.fmax(x.low, -np.inf), high=np.fmin(x.high, np.inf))
        is_null = x.is_settled & np.isnan(x.value) & np.append(seen.is_null().to_numpy(), True)
        is_wild = (x.high == np.inf) & pa.types.is_floating(seen.type)
        return replace(x, is_null=is_null, is_wild=is_wild & ~is_null)

    def _with_closed(self, i: int, x: Range) -> Range:
        """A group that no unscanned chunk can hold has its exact value."""
        is_closed, column = ~self._tally.domain.is_open, self._tally.exact[f"a{i}"]
        if not is_closed.any():
            return x
        if not is_number(column.type):
            return replace(x, is_settled=x.is_settled | is_closed)
        is_closed &= np.isfinite(floats(column, 0))
        exact = floats(column, np.nan)
        low, high = np.where(is_closed & ~np.isnan(exact), exact, [x.low, x.high])
        value = np.where(is_closed, exact, x.value)
        return replace(x, value=value, low=low, high=high, is_settled=x.is_settled | is_closed)

    def _with_rounding(self, i: int, x: Range) -> Range:
        """Allow for what doubles lose. An estimate is shown as its double, so it is not settled."""
        tally, column = self._tally, self._tally.exact[f"a{i}"]
        least: Floats | float = ranges.blurred_from(column.type)
        if not (tally.terms.of[i] or i in tally.drawn):
            return ranges.outward(x, least)
        if pa.types.is_floating(column.type) and i not in tally.distributions:
            may_differ = tally.domain.is_open | tally.is_rounded  # as if added in any order
            least = np.where(x.is_settled & may_differ, 0, least)
        wider = ranges.outward(x, least, CANCELLATION)
        is_same = ~((wider.low < x.low) | (wider.high > x.high))
        return replace(wider, is_settled=x.is_settled & is_same)

    def _stretched(self, total: Range) -> Range:
        """Guess that unread chunks are like the others. No bound rests on the guess."""
        if (stretch := self._tally.room.stretch) == 1:
            return total
        return replace(
            total, value=np.clip(total.value * stretch, total.low, total.high), slopes=None
        )

    def _sum(self, i: int) -> Range:
        t = self._tally.terms.of[i][SUM]
        total, has_rows = self._math.total(t), self._tally.moments[f"hits{t}"] > 0
        has_rows[:-1] |= self._tally.exact[f"a{i}"].is_valid().to_numpy()
        is_settled = total.is_settled & (has_rows | ~self._may_hide(i).any())
        return replace(total, value=np.where(has_rows, total.value, np.nan), is_settled=is_settled)

    def _variance(self, i: int, mean: Range) -> Range:
        math, terms = self._math, self._tally.terms.of[i]
        count, (low, high) = math.total(terms[COUNT]), self._extent(i)
        squares = math.divide(math.total(terms[SQUARES]), count)
        variance = math.subtract(squares, math.multiply(mean, mean))
        farthest = np.maximum(high - mean.value, mean.value - low) ** 2
        below, above = self._errors(variance, terms[COUNT], farthest, variance.value, squares.value)
        variance = variance.within(variance.value - below - mean.radius**2, variance.value + above)
        variance = variance.within(0, (high - low) ** 2 / 4)
        if self._tally.plan.aggregates[i].function == "var_samp":
            most, least = (1 + 1 / np.maximum(n - 1, 1) for n in (count.low, count.high))
            factor = np.where(count.low > 1, 1 + 1 / np.maximum(count.value - 1, 1), np.nan)
            variance = math.multiply(variance, Range(factor, least, most, count.is_settled))
        return replace(variance, value=np.maximum(variance.value, 0))

    def _covariance(self, i: int, *factors: int) -> Range:
        math, terms = self._math, self._tally.terms.of[i]
        products = math.divide(math.total(terms[SUM]), math.total(terms[COUNT]))
        x, y = means = [self._mean(j) for j in factors]
        found, farthest = math.subtract(products, math.multiply(x, y)), np.ones(self._tally.size)
        for mean, (low, high) in zip(means, map(self._extent, factors), strict=True):
            farthest *= np.maximum(high - mean.value, mean.value - low)
        farthest += abs(found.value)
        errors = self._errors(found, terms[COUNT], farthest, farthest, abs(products.value))
        below, above = errors + x.radius * y.radius
        return found.within(found.value - below, found.value + above)

    def _mean(self, i: int) -> Range:
        terms, (low, high) = self._tally.terms.of[i], self._extent(i)
        mean = self._math.divide(self._math.total(terms[SUM]), self._math.total(terms[COUNT]))
        below, above = self._errors(
            mean, terms[COUNT], high - mean.value, mean.value - low, mean.value
        )
        return mean.within(mean.value - below, mean.value + above).within(low, high)

    def _errors(self, x: Range, t: int, rise: Floats, fall: Floats, size: Floats) -> Floats:
        """How far below and above its estimate a mean over the rows of term t may lie.

        One row moves it by its distance from that mean: `rise` or `fall` at most. The terms' own τ
        add up to far more where values of about `size` lie close together.
        """
        if x.slopes is None:
            return np.full((2, self._tally.size), np.inf)
        count, (variance, tau) = self._math.total(t), self._math.spread(x.slopes)
        most = self._tally.group_tau(t)[0] / count.value
        up, down = np.fmin(tau, most * np.abs([rise, fall]))
        # Both the value and its variance are then small differences of large sums.
        variance += CANCELLATION * size**2 * self._tally.covariance(t, t) / count.value**2
        errors = gamma.allowance(variance, np.array([down, up]), self._math.z)
        errors += sum(abs(slope) * self._tally.slack(s) for s, slope in x.slopes.items())
        fewest = np.where(count.low > 0, count.low, 0)  # slack may take the limit below zero
        stretched: Floats = errors * count.value / fewest + CANCELLATION * abs(size)
        return stretched

    def _quantile(self, i: int) -> Range:
        tally, q = self._tally, self._tally.plan.aggregates[i].quantile or 0.0
        if not self._is_unscanned(i).any():
            return ranges.exactly(floats(tally.exact[f"a{i}"], np.nan))
        tau = tally.group_tau(t := tally.terms.of[i][COUNT])[0] + tally.slack(t)
        bounds = ranges.unknown(np.zeros(tally.size, np.bool_)).within(*self._extent(i))
        bounds = bounds.within(*tally.distributions[i].bounds(q, tau, self._math.z))
        return replace(bounds, value=tally.distributions[i].value(q))

    def _distinct(self, i: int) -> Range:
        """A group that is shown for one drawn id has that id set aside, as in `gamma.lower`."""
        (ids, chance, bots), z, seen = self._tally.drawn[i], self._math.z, self._from_values_seen(i)
        is_lucky = bool(self._tally.plan.keys) & (chance < 1)
        low = np.fmax(binomial.lower(ids - is_lucky, chance, z), np.maximum(ids, seen.value))
        high = np.maximum(binomial.upper(ids + bots, chance, z), low)
        low, high = np.where(seen.is_settled, seen.value, [low, high])
        return Range(np.clip(np.round(ids / chance), low, high), low, high, seen.is_settled)

    def _extreme(self, i: int) -> Range:
        """The best value seen bounds it on one side, and the chunks' limits on the other."""
        best, limits = self._tally.contests[i]
        limit = self._tally.domain.greatest(limits)
        bounds = ranges.unknown((best >= limit) & (limit < np.inf) | (limit == -np.inf))
        if not is_number(self.column(i).type):
            return bounds
        bounds = replace(bounds, value=best).within(best, np.fmax(best, limit))
        return (
            bounds if self._tally.plan.aggregates[i].function == "max" else ranges.negative(bounds)
        )

    def _from_values_seen(self, i: int) -> Range:
        """The distinct values that were seen are the fewest that there can be."""
        tally = self._tally
        bounds = ranges.unknown(np.full(tally.size, not self._is_unscanned(i).any()))
        column = tally.seen(i)
        if not is_number(column.type):
            return bounds
        if tally.plan.aggregates[i].function != "count_distinct":
            return replace(bounds, value=floats(column, np.nan))
        return replace(bounds, value=floats(column, 0)).within(floats(column, 0), np.inf)

    def _is_unscanned(self, i: int) -> Flags:
        return self._limits.possible[i] & self._design.live

    def _may_hide(self, i: int) -> Flags:
        """The chunks that may hold a row that counts for aggregate i and was not seen."""
        return self._limits.possible[i] & self._design.may_miss(self._limits.weight[i])

    def _extent(self, i: int) -> tuple[float, float]:
        """The least and greatest that its argument can be."""
        chunks = self._limits.possible[i]
        low, high = self._limits.low[i][chunks], self._limits.high[i][chunks]
        return low.min(initial=np.inf), high.max(initial=-np.inf)
