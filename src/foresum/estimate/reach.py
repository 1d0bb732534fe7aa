"""τ: the most that one sampling unit of a chunk could add to the estimate of each term.

It comes from the summaries alone, never from the values that a sample happened to hold. So does
the most that a whole chunk could add, its rows times their largest value, which holds for certain.

A row that is heavy enough is in the sample for sure, so τ need hold only for the others. For a
plain sum that gains nothing, as the weight cancels the value. For a square or a product it cancels
just one factor, and the other is limited by how heavy an uncertain row can be.
"""

import re
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.estimate.gamma import Flags, Floats
from foresum.estimate.terms import COUNT, ROWS, SQUARES, SUM, Terms
from foresum.model.plan import Plan
from foresum.sql import Limits

ROUNDING = 1 + 1e-12
"""A sum of floats may come out a little above the product that limits it."""
_CURVED = re.compile(r't\.".*\*.*t\."|\*\*|\^|\b(pow|power|exp)\(', re.DOTALL)
"""A product of the table's columns, or a power."""


class Design(NamedTuple):
    """How each chunk is counted."""

    live: Flags
    """It is neither scanned nor pruned."""
    rate: Floats
    """Of its stored sample, or 0."""
    stride: Floats
    """Of its probe, or 0."""

    def may_miss(self, weight: Floats) -> Flags:
        """Where a row of at least this weight could go unseen."""
        return self.live & ~(self.rate * weight >= 1)


class Room(NamedTuple):
    """What the unscanned chunks could add to each term. Arrays are term × side, or as stated."""

    taus: Floats
    """And × chunk."""
    counted_tau: Floats
    """The largest τ among the chunks that are sampled or probed."""
    unread: Floats
    """The most that the others can add."""
    most: Floats
    """The most that all can add."""
    least: Floats
    """By term, the least that all must add upwards."""
    stretch: float
    """All rows, over those of the chunks that are scanned, sampled or probed."""
    live: Flags
    """By chunk."""


class _Side(NamedTuple):
    """By chunk, what one row can add on one side of zero; 0 where no row can count."""

    weighted: Floats
    plain: Floats


class Reach:
    def __init__(
        self,
        plan: Plan,
        terms: Terms,
        limits: Limits,
        summaries: pa.Table,
        light_limits: Callable[[Floats], Limits],
    ) -> None:
        """`light_limits` gives those of the rows that a sample at some rate may miss."""
        self._light_limits = light_limits
        self._light: tuple[Floats, Limits] | None = None
        self._curved = {
            t: (i, term.power)
            for t, (term, i) in enumerate(zip(terms.totals, terms.owners, strict=True))
            if i is not None and term.power != COUNT
            if term.power == SQUARES or _CURVED.search(term.argument)
        }
        """The terms that may grow faster than their rows' weights."""
        self.block_rows = summary(summaries, "block_rows") * plan.fanout
        self._rows = np.where(limits.pruned, 0, summary(summaries, "rows") * plan.fanout)
        self._counts_all = not (plan.filter or plan.joins or plan.keys)
        self._weights: list[Floats] = []
        self._sides: list[list[_Side]] = []
        for term, i in zip(terms.totals, terms.owners, strict=True):
            weight = limits.row_weight if i is None else limits.weight[i]
            possible = ~limits.pruned if i is None else limits.possible[i]
            if i is None or term.power == COUNT:
                sides = [_Side(plan.fanout / weight, np.ones_like(weight))]
            else:
                sides = _value_sides(limits, i, term.power)
            self._weights.append(weight)
            self._sides.append([_Side(*(np.where(possible, x, 0) for x in s)) for s in sides])

        self.unsigned = tuple(
            t for t, sides in enumerate(self._sides) if not any(s.plain.any() for s in sides[1:])
        )
        """The terms that are never negative."""

    def room(self, design: Design) -> Room:
        taus = self.by_chunk(design)
        is_unread = design.live & (design.rate == 0) & (design.stride == 0)
        unread, most = np.zeros((2, len(self._sides), 2))
        for t, sides in enumerate(self._sides):
            for s, side in enumerate(sides):
                whole = np.where((self._rows > 0) & (side.plain > 0), side.plain * self._rows, 0)
                whole *= ROUNDING if len(sides) > 1 else 1
                unread[t, s], most[t, s] = whole[is_unread].sum(), whole[design.live].sum()
        least, rows = np.zeros(len(self._sides)), np.nan_to_num(self._rows, posinf=0)
        least[ROWS] = rows[design.live].sum() if self._counts_all else 0
        stretch = 1 + rows[is_unread].sum() / max(rows[~is_unread].sum(), 1)
        counted_tau = taus[:, :, ~is_unread].max(axis=2, initial=0)
        return Room(taus, counted_tau, unread, most, least, stretch, design.live)

    def by_chunk(self, design: Design) -> Floats:
        """Term × side (up, down) × chunk."""
        taus = np.zeros((len(self._sides), 2, len(design.live)))
        is_probed = design.stride > 0
        for t, (weight, sides) in enumerate(zip(self._weights, self._sides, strict=True)):
            is_uncertain = design.may_miss(weight)
            for s, side in enumerate(sides):
                tau = side.weighted / design.rate
                if t in self._curved and design.rate.any():
                    light = _value_sides(self.limits_at(design.rate), *self._curved[t])[s]
                    tau = np.where(design.rate > 0, np.fmin(tau, light.weighted / design.rate), tau)
                if is_probed.any():
                    tau = np.where(is_probed, side.plain * self.block_rows * design.stride, tau)
                taus[t, s] = np.where(is_uncertain & (side.plain > 0), tau, 0)
        return np.nan_to_num(taus, nan=np.inf, posinf=np.inf)

    def limits_at(self, rate: Floats) -> Limits:
        """Of the rows that a sample may miss.

        Those of the last rate serve while no chunk's has changed, but for being scanned.
        """
        if self._light is None or ((rate > 0) & (rate != self._light[0])).any():
            self._light = rate, self._light_limits(rate)
        return self._light[1]


def summary(summaries: pa.Table, name: str) -> Floats:
    """A column of counts, infinite where it is not known."""
    if name not in summaries.column_names:
        return np.full(len(summaries), np.inf)
    counts: Floats = summaries[name].cast(pa.float64()).fill_null(np.inf).to_numpy()
    return counts


def _value_sides(limits: Limits, i: int, power: int) -> list[_Side]:
    up = _Side(limits.up[i], np.maximum(limits.high[i], 0))
    down = _Side(limits.down[i], np.maximum(-limits.low[i], 0))
    if power == SUM:
        return [up, down]
    weighted = np.fmax(up.weighted * up.plain, down.weighted * down.plain)
    return [_Side(weighted, np.maximum(up.plain, down.plain) ** 2)]
