"""The order in which a seed takes the ranges of the hash. Thin shards keep the first ones.

A seed shuffles the hash's 256 parts, and the finer ranges go with their parts. So any two seeds'
choices are independent, and one seed's thinner choice lies within its thicker one. With no seed the
order is the hash's own. Stored shards depend on this, so it may not change.
"""

from functools import lru_cache
from hashlib import shake_128

import numpy as np
import numpy.typing as npt

PART_BITS = 8


@lru_cache(32)
def ranges_of(seed: int | None, bits: int) -> npt.NDArray[np.int64]:
    """Gives the `2**bits` ranges, in the seed's order."""
    if seed is None:
        return np.arange(1 << bits)
    draws = np.frombuffer(shake_128(b"%d" % seed).digest(8 << PART_BITS), "<u8")
    return np.arange(1 << bits).reshape(len(draws), -1)[draws.argsort(kind="stable")].ravel()


@lru_cache(32)
def places_of(seed: int | None, bits: int) -> npt.NDArray[np.int64]:
    """Gives each range's place in that order."""
    return ranges_of(seed, bits).argsort()
