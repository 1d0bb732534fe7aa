"""The exchange's loops over every row, compiled. Each has a slower twin in NumPy."""

import numpy as np
import numpy.typing as npt

from foresum.native import Codes, Flags, compiled

Words = npt.NDArray[np.uint64]
Shorts = npt.NDArray[np.uint16]

MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
"""DuckDB's own tables use the top bits of the same hash, which must still vary in a partition."""
_HALF = np.uint64(32)


@compiled
def add_keys(words: Words, masks: Words, hashes: Words) -> None:
    size, last = np.uint64(len(words)), np.uint64(len(masks) - 1)
    for each in hashes:
        words[(each >> _HALF) * size >> _HALF] |= masks[each & last]


@compiled
def find_keys(words: Words, masks: Words, hashes: Words, found: Flags) -> None:
    size, last = np.uint64(len(words)), np.uint64(len(masks) - 1)
    for row in range(len(hashes)):
        mask = masks[hashes[row] & last]
        found[row] = words[(hashes[row] >> _HALF) * size >> _HALF] & mask == mask


@compiled
def place_rows(hashes: Words, count: int, positions: Codes, places: Shorts) -> None:
    """For a route that covers all positions."""
    for row in range(len(hashes)):
        position = hashes[row] * MULTIPLIER >> _HALF
        positions[row], places[row] = position, position * np.uint64(count) >> _HALF
