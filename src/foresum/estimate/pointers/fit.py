"""The arithmetic: groups' totals, covariances and τ, from the blocks that were read.

Each guess is scaled by least squares on those blocks, so only its shape matters. The variance is
the jackknife's, which allows for that fit. A block is missed with the chance `exp(-hazard)`, and
then moves a total by at most its hazard times τ, on either side, as a Poisson count of rows would.
"""

from typing import NamedTuple

import numpy as np

from foresum.estimate.gamma import Flags, Floats

MOST_LEVERAGE = 0.9


class Blocks(NamedTuple):
    """Those that were read at one effort. The first two arrays are term × group × block."""

    totals: Floats
    guesses: Floats
    pulls: Floats
    """Group × block."""
    tickets: Floats


class Aims(NamedTuple):
    """What does not depend on which blocks were read. Arrays are term × group, or as stated."""

    is_signed: Flags
    """By term."""
    pulls: Floats
    caps: Floats
    """By group."""
    guessed: Floats
    """The guesses of all the live blocks together."""
    most_guessed: Floats
    """The greatest ratio of a live block's guess to its ticket."""


class Totals(NamedTuple):
    """Each array ends with the group."""

    values: Floats
    """By term."""
    covariances: Floats
    """Term × term."""
    tau: Floats
    """Term × side (up, down)."""


class Fit:
    def __init__(self, aims: Aims, blocks: Blocks, effort: float) -> None:
        self._aims, self._blocks, self._effort = aims, blocks, effort
        self._chance = chance = self._chances(effort)
        y, g, odds = blocks.totals, blocks.guesses, (1 - chance) / chance
        squares = np.maximum((g * g * odds / chance).sum(axis=2, keepdims=True), 1e-300)
        scale = (y * g * odds / chance).sum(axis=2, keepdims=True) / squares
        self._scale, self._errors = scale[..., 0], y - scale * g
        self._values = self._scale * aims.guessed + (self._errors / chance).sum(axis=2)
        missed = aims.guessed - (g / chance).sum(axis=2)
        weights = 1 + missed[..., None] * g * odds / squares
        leverage = np.minimum(g * g * odds / chance / squares, MOST_LEVERAGE)
        self._jackknifed = self._errors * weights / (1 - leverage)

    def totals(self, foreseen: float | None = None) -> Totals:
        """Or those that a greater effort should give, which bound nothing."""
        aims, effort = self._aims, foreseen or self._effort
        chance, errors = self._chances(effort), self._errors if foreseen else self._jackknifed
        spreads = np.einsum("sgb,tgb->stg", errors * (1 - chance) / chance / self._chance, errors)
        most = 1 / (aims.pulls * np.minimum(effort, aims.caps))
        hidden = np.stack([most, most * aims.is_signed[:, None]], 1)
        empty = np.stack([-self._scale, self._scale], 1) * aims.most_guessed[:, None] / effort
        return Totals(self._values, spreads, np.maximum(hidden, empty))

    def _chances(self, effort: float) -> Floats:
        blocks = self._blocks
        hazard = effort * blocks.tickets + np.minimum(effort, self._aims.caps) @ blocks.pulls
        chances: Floats = -np.expm1(-hazard)
        return chances
