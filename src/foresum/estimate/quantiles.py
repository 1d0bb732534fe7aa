"""Bounds for a quantile, from the counts of values on either side of each candidate.

The quantile is at most x if the values up to x outnumber their share. That excess is a signed total
like any other, so x is an upper bound once the excess is more than sampling could explain, there
and at every greater value. The lower bound is the same, with all values negated.

Scanned chunks give each value's exact count. Samples give narrow bins, each with its least and
greatest value, of which a bound uses the one that errs to the wide side.
"""

from copy import copy
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.estimate import gamma
from foresum.estimate.gamma import Floats, Places
from foresum.estimate.measure import BIN_BITS
from foresum.fold.numbering import number_rows


class Bins(NamedTuple):
    group: Places
    least: Floats
    most: Floats
    mass: Floats
    """The estimated number of values in it."""
    variance: Floats

    def mirrored(self) -> "Bins":
        return self._replace(least=-self.most, most=-self.least)

    def merged(self) -> "Bins":
        """With one bin for all of a group that agree in their first bits."""
        if not len(self.group):
            return self
        fraction, power = np.frexp(self.least)  # rounded down, as `measure` does
        floors = np.ldexp(np.floor(fraction * (2 << BIN_BITS)), power - BIN_BITS - 1) + 0.0
        edges = floors.view(np.int64) >> (52 - BIN_BITS)
        chosen, numbers = number_rows([pa.chunked_array([(self.group << 32) + edges])])
        least, most = self.least[chosen], self.most[chosen]
        np.minimum.at(least, numbers, self.least)
        np.maximum.at(most, numbers, self.most)
        mass, variance = (np.bincount(numbers, x).astype(np.float64) for x in self[3:])
        return Bins(self.group[chosen], least, most, mass, variance)

    def sorted(self) -> "Bins":
        order = np.lexsort((self.most, self.group))
        return Bins(self.group[order], *(column[order] for column in self[1:]))


class Distribution:
    """The values of one aggregate's argument, in each of `size` groups."""

    def __init__(self, bins: Bins, size: int) -> None:
        """A bin of infinite variance leaves its group with no bounds."""
        is_open = np.isinf(bins.variance)
        self._factors = np.where(np.bincount(bins.group[is_open], minlength=size), np.nan, 1.0)
        bins = Bins._make(column[~is_open] for column in bins)
        self._rising, self._falling, self._size = bins.sorted(), bins.mirrored().sorted(), size

    def scaled(self, factors: Floats) -> "Distribution":
        """With each group's variances multiplied by its factor."""
        other = copy(self)
        other._factors = self._factors * factors
        return other

    def value(self, q: float) -> Floats:
        bins = self._rising
        below, whole = self._running(bins, bins.mass)
        return self._first_after(bins, below < q * whole, (bins.least + bins.most) / 2)

    def bounds(self, q: float, tau: Floats, z: Floats) -> tuple[Floats, Floats]:
        """NaN where there is none. By group, `tau` is the most that one unit can add to a count."""
        return -self._upper(self._falling, 1 - q, tau, z), self._upper(self._rising, q, tau, z)

    def _upper(self, bins: Bins, q: float, tau: Floats, z: Floats) -> Floats:
        below, whole = self._running(bins, bins.mass)
        spread_below, spread = self._running(bins, bins.variance)
        variance = (1 - q) ** 2 * spread_below + q**2 * np.maximum(spread - spread_below, 0)
        variance *= self._factors[bins.group]
        doubt = gamma.allowance(variance, q * tau[bins.group], z[bins.group])
        # One more value covers the neighbour that a continuous quantile is drawn towards.
        return self._first_after(bins, ~(below - q * whole - doubt >= 1), bins.most)

    def _running(self, bins: Bins, amount: Floats) -> tuple[Floats, Floats]:
        """For each bin, its group's total up to it, and in all."""
        totals = np.bincount(bins.group, amount, self._size).astype(np.float64)
        before = np.cumsum(totals) - totals
        return np.maximum(np.cumsum(amount) - before[bins.group], 0), totals[bins.group]

    def _first_after(self, bins: Bins, fails: gamma.Flags, values: Floats) -> Floats:
        """By group, the value of the bin that follows the last one that fails."""
        edges = np.searchsorted(bins.group, np.arange(self._size + 1))
        first = edges[:-1].copy()
        np.maximum.at(first, bins.group[fails], np.flatnonzero(fails) + 1)
        return np.where(first < edges[1:], np.append(values, np.nan)[first], np.nan)
