"""One plane of a column, as a bit-packed page for each leaf.

A page has the leaf's codes less their least, in as many bits as they need. If the leaf has nulls,
the least is taken to be one lower, and stands for null. Rows are dealt in turn to the lanes of
32-bit words, so one shift and mask unpacks a row of lanes, and any one code can be read alone.
"""

from typing import Any

import numpy as np

from foresum.native import Codes, address_of, compiled, helper, include, routine
from foresum.native.memory import LANES, codes_at, int64s_at
from foresum.synopses.shards.segments import machine as m

include(__name__, m)

_GOLDEN, _HALF, _LOW = np.uint64(0x9E3779B97F4A7C15), np.uint64(32), np.uint64(2**32 - 1)


def pack(codes: Codes, order: Codes, starts: Codes, has_nulls: bool) -> tuple[Codes, Codes]:
    """Gives the heads and the pages of `codes[order]`. If the plane `has_nulls`, they are 0."""
    leaves = len(starts) - 1
    heads = np.empty(leaves * m.HEAD_SIZE, np.uint32)
    words = np.empty(len(order) + (leaves + 2) * 2 * LANES, np.uint32)
    held = np.empty(m.ROOM, np.uint32)
    lines = _pack(codes, order, starts, has_nulls, heads, address_of(held), address_of(words))
    return heads, words[: lines * LANES]


@helper
def lines_of(rows: Any, width: Any) -> Any:
    return ((rows + LANES - 1) // LANES * width + 31) >> 5


@routine
def checksum(address: Any, lines: Any) -> Any:
    words, total, salt = int64s_at(address), np.uint64(0), _GOLDEN
    for i in range(lines * (m.LINE // 8)):
        mixed = np.uint64(words[i]) + salt
        total += (mixed & _LOW) * (mixed >> _HALF) + (mixed << _HALF | mixed >> _HALF)
        salt += _GOLDEN
    return np.int64((total ^ total >> _HALF) * _GOLDEN >> _HALF)


@compiled
def are_sound(heads: Codes, starts: Codes, pages: int) -> int:
    for leaf in range(len(starts) - 1):
        place = np.int64(heads[leaf * m.HEAD_SIZE + m.PLACE])
        lines = lines_of(np.int64(starts[leaf + 1] - starts[leaf]), place & m.WIDTH_MASK)
        found = checksum(pages + (place >> m.LINE_SHIFT) * m.LINE, lines)
        if found != heads[leaf * m.HEAD_SIZE + m.CHECKSUM]:
            return 0
    return 1


@compiled
def _pack(
    codes: Codes, order: Codes, starts: Codes, has_nulls: int, heads: Codes, scratch: int, out: int
) -> int:
    held, line = codes_at(scratch), 0
    for leaf in range(len(starts) - 1):
        rows = order[starts[leaf] : starts[leaf + 1]]
        for i in range(len(rows)):
            held[i] = codes[rows[i]]
        lowest, below, most = np.uint32(2**32 - 1), np.uint32(2**32 - 1), np.uint32(0)
        for i in range(len(rows)):
            lowest, most = min(lowest, held[i]), max(most, held[i])
            below = min(below, np.uint32(held[i] - 1))
        is_null = has_nulls != 0 and lowest == 0
        base = below if is_null and most else lowest
        width = 0
        while np.int64(most - base) >> width:
            width += 1
        for i in range(len(rows)):
            held[i] = max(held[i], base) - base
        for i in range(LANES):
            held[len(rows) + i] = 0
        _put(scratch, len(rows), width, out + line * m.LINE)
        head, lines = heads[leaf * m.HEAD_SIZE :], lines_of(len(rows), width)
        head[m.LEAST_CODE], head[m.MOST_CODE] = min(np.int64(base) + is_null, np.int64(most)), most
        head[m.PLACE] = line << m.LINE_SHIFT | is_null * m.NULLS_BIT | width
        head[m.CHECKSUM] = checksum(out + line * m.LINE, lines)
        line += lines
    return line


@routine
def _put(source: Any, rows: Any, width: Any, page: Any) -> None:
    for lane in range(LANES):
        codes_at(page)[lane] = 0
    for step in range((rows + LANES - 1) // LANES if width else 0):
        bit, values = step * width, codes_at(source + step * m.LINE)
        words, shift = codes_at(page + (bit >> 5) * m.LINE), bit & 31
        for lane in range(LANES):
            words[lane] |= values[lane] << shift
        for lane in range(LANES if shift + width >= 32 else 0):
            words[LANES + lane] = np.int64(values[lane]) >> 32 - shift
