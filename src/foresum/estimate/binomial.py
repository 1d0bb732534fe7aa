"""Exact confidence limits for how many there are, given how many were drawn with a known chance."""

import numpy as np
from scipy.special import bdtrin, ndtr

from foresum.estimate.gamma import Floats

MARKS = 2**32
"""Drawn ids are told apart by so many values, and two that share one count as one."""


def lower(drawn: Floats, chance: Floats, z: Floats) -> Floats:
    """The fewest of which so many, or more, are drawn often enough."""
    return np.where(drawn > 0, np.ceil(_trials(drawn - 1, chance, ndtr(z)) - 1e-6), 0)


def upper(drawn: Floats, chance: Floats, z: Floats) -> Floats:
    """The most of which so few, or fewer, are."""
    shared = drawn**2 / (2 * MARKS)
    drawn = drawn + np.floor(shared + 4 * np.sqrt(shared) + 0.9)
    return np.where(chance < 1, np.floor(_trials(drawn, chance, ndtr(-z)) + 1e-6), drawn)


def _trials(most: Floats, chance: Floats, level: Floats) -> Floats:
    """With so many trials, no more than `most` succeed with probability `level`.

    Each is a search, and most groups are small and alike, so equal cases are solved once.
    """
    cases = np.array([np.maximum(most, 0), np.minimum(level, 1 - 1e-15), chance])
    order = np.lexsort(cases)
    is_new = np.append(True, (np.diff(cases[:, order]) != 0).any(axis=0))
    trials = np.empty(len(order))
    trials[order] = bdtrin(*cases[:, order[is_new]])[is_new.cumsum() - 1]
    return np.where(chance < 1, np.maximum(trials, most + 1e-3), most + 1)
