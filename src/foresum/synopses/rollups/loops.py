"""The compiled loops of `cube`. A table has `LANES` words a row, which is one line of the cache."""

from typing import Any

import numpy as np

from foresum.native import Int64s, compiled, helper, on_demand
from foresum.native.memory import codes_at, int64s_at, prefetch

LANES, TILE, FILLED, AHEAD = 8, 4096, 256, 16
"""A tile stays in the second cache while each table takes it, and is filled in the first."""
BITS, FRACTION_BITS, EXPONENTS, LOWEST_PLACE, PADDING = 32, 52, 0x7FF, -34, 13
"""A double with the biased exponent e counts units of 2^(32 × -34 + 13 + e)."""

on_demand(__name__)


@compiled
def absorb(sources: Int64s, count: int, targets: Int64s, is_extreme: int, tile: Int64s) -> None:
    """Adds so many rows to some tables, or keeps each word that is greater as an unsigned one.

    `sources` has the addresses of each lane's codes and values, or zeros for a lane of zeros.
    `targets` has the address of the rows' slots in each table, and that of the table.
    """
    for start in range(0, count, TILE):
        size = min(TILE, count - start)
        for first in range(0, size, FILLED):
            _fill(sources, start + first, min(FILLED, size - first), tile[first * LANES :])
        for target in range(0, len(targets), 2):
            slots, table = codes_at(targets[target] + 4 * start), targets[target + 1]
            for i in range(size):
                prefetch(table + 8 * LANES * np.int64(slots[min(i + AHEAD, size - 1)]))
                out = int64s_at(table + 8 * LANES * np.int64(slots[i]))
                old, own = _line(out), _line(int64s_at(np.int64(tile.ctypes.data) + 8 * LANES * i))
                if is_extreme:
                    for lane in range(LANES):
                        out[lane] = max(np.uint64(old[lane]), np.uint64(own[lane]))
                else:
                    for lane in range(LANES):
                        out[lane] = old[lane] + own[lane]


@helper
def _fill(sources: Int64s, start: Any, count: Any, tile: Int64s) -> None:
    for lane in range(LANES):
        if sources[2 * lane]:
            codes, values = (
                codes_at(sources[2 * lane] + 4 * start),
                int64s_at(sources[2 * lane + 1]),
            )
            for i in range(count):
                tile[np.uint64(i * LANES + lane)] = values[codes[i]]
        else:
            for i in range(count):
                tile[np.uint64(i * LANES + lane)] = 0


@helper
def _line(x: Any) -> Any:
    """All words are loaded before any is stored, so that one instruction can take several."""
    return x[0], x[1], x[2], x[3], x[4], x[5], x[6], x[7]


@compiled
def cut_limbs(bits: Int64s, place: int, out: Int64s) -> None:
    """Gives each finite double's limb in that place, as the scan kernel would add it."""
    for i in range(len(bits)):
        exponent, sign = bits[i] >> FRACTION_BITS & EXPONENTS, bits[i] >> 63
        size = bits[i] & (1 << FRACTION_BITS) - 1 | min(exponent, 1) << FRACTION_BITS
        below = BITS * (place - LOWEST_PLACE) - PADDING - max(exponent, 1)
        limb = (size ^ sign) - sign << (max(-below, 0) & 63) >> min(max(below, 0), 63)
        is_met = (below > -BITS) & (below <= 2 * BITS)
        out[i] = (limb if below > BITS else limb & (1 << BITS) - 1) * is_met
