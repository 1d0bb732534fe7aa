"""One plane of a column, as a bit-packed page for each leaf.

A page has the leaf's codes less their least. If the leaf has nulls, the least is taken to be one
lower, and stands for null. If the codes never fall, it has the steps between them instead.

These numbers are dealt in turn to the lanes of 32-bit words, so one shift and mask unpacks a row of
lanes. A few large ones need not widen the rest: each has a *patch* after the lines of lanes, with
its row and its further bits.
"""

from typing import Any

import numpy as np

from foresum.native import Codes, address_of, compiled, helper, include, routine
from foresum.native.memory import (
    LANES,
    add_up_lanes,
    bytes_at,
    codes_at,
    int64s_at,
    pack_lanes,
    unpack_lanes,
)
from foresum.synopses.shards.segments import machine as m

include(__name__, m)

PATCH_BITS = 6
"""A patch counts as so many bits more than it takes, for the time that it costs to read."""
_GOLDEN, _HALF, _LOW = np.uint64(0x9E3779B97F4A7C15), np.uint64(32), np.uint64(2**32 - 1)


def pack(codes: Codes, order: Codes, starts: Codes, has_nulls: bool) -> tuple[Codes, Codes]:
    """Gives the heads and the pages of `codes[order]`. If the plane `has_nulls`, they are 0."""
    leaves = len(starts) - 1
    heads = np.empty(leaves * m.HEAD_SIZE, np.uint32)
    words = np.empty(len(order) + (leaves + 2) * 2 * LANES, np.uint32)
    held = np.empty(2 * m.ROOM, np.uint32)
    size = _pack(codes, order, starts, has_nulls, heads, address_of(held), address_of(words))
    return heads, words[: size // 4]


@helper
def _lanes_size(rows: Any, width: Any) -> Any:
    return (((rows + LANES - 1) // LANES * width + 31) >> 5) * m.LINE


@helper
def size_of(rows: Any, shape: Any) -> Any:
    patches = (shape >> m.PATCHES_SHIFT) * (4 if shape & m.WIDE_PATCHES_BIT else 2)
    return _lanes_size(rows, shape & m.WIDTH_MASK) + (patches + 7 & -8)


@routine
def checksum(address: Any, size: Any) -> Any:
    words, total, salt = int64s_at(address), np.uint64(0), _GOLDEN
    for i in range(size >> 3):
        mixed = np.uint64(words[i]) + salt
        total += (mixed & _LOW) * (mixed >> _HALF) + (mixed << _HALF | mixed >> _HALF)
        salt += _GOLDEN
    return np.int64((total ^ total >> _HALF) * _GOLDEN >> _HALF)


@routine
def unpack(page: Any, head: Any, rows: Any, target: Any) -> None:
    shape, out, lines = np.int64(head[m.SHAPE]), codes_at(target), (rows + LANES - 1) // LANES
    width, has_nulls = shape & m.WIDTH_MASK, shape & m.NULLS_BIT != 0
    base = np.int64(head[m.LEAST_CODE]) - has_nulls
    mask, added = (1 << width) - 1, 0 if shape & m.STEPS_BIT else base
    for line in range(lines):
        bit = line * width
        unpack_lanes(page + (bit >> 5) * m.LINE, bit & 31, mask, added, target + line * m.LINE)
    at, size = page + _lanes_size(rows, width), 4 if shape & m.WIDE_PATCHES_BIT else 2
    for i in range(shape >> m.PATCHES_SHIFT):
        patch = codes_at(at + i * size)[0] & (1 << 8 * size) - 1
        out[patch & m.LEAF_ROWS - 1] += patch >> m.ROW_BITS << width
    if shape & m.STEPS_BIT:
        add_up_lanes(target, lines, base)
    for i in range(rows if has_nulls else 0):
        out[i] = np.uint32(0) if out[i] == np.uint32(base) else out[i]


@routine
def unpack_some(page: Any, head: Any, rows: Any, chosen: Any, count: Any, out: Any) -> None:
    """Unpacks only the chosen rows, which rise. The page must not be one of steps."""
    shape, words = np.int64(head[m.SHAPE]), codes_at(page)
    width, has_nulls = shape & m.WIDTH_MASK, shape & m.NULLS_BIT != 0
    base, mask = np.int64(head[m.LEAST_CODE]) - has_nulls, (1 << width) - 1
    at, size = page + _lanes_size(rows, width), 4 if shape & m.WIDE_PATCHES_BIT else 2
    end = at + size * (shape >> m.PATCHES_SHIFT)
    for i in range(count):
        bit = np.int64(chosen[i]) // LANES * width
        word = (bit >> 5) * LANES + (chosen[i] & LANES - 1)
        number = (np.int64(words[word]) | np.int64(words[word + LANES]) << 32) >> (bit & 31) & mask
        while at < end and codes_at(at)[0] & m.LEAF_ROWS - 1 < chosen[i]:
            at += size
        if at < end and codes_at(at)[0] & m.LEAF_ROWS - 1 == chosen[i]:
            number += (codes_at(at)[0] & (1 << 8 * size) - 1) >> m.ROW_BITS << width
        out[i] = base + number if number or not has_nulls else 0


@compiled
def locate(heads: Codes, starts: Codes, notes: Codes, pages: int) -> int:
    """Notes where each page starts. Given the address of the pages, it counts the damaged ones."""
    at = damaged = 0
    for leaf in range(len(starts) - 1):
        head, notes[leaf * m.NOTE_SIZE + m.START] = heads[leaf * m.HEAD_SIZE :], at >> 3
        size = size_of(np.int64(starts[leaf + 1] - starts[leaf]), np.int64(head[m.SHAPE]))
        damaged += pages != 0 and checksum(pages + at, size) != head[m.CHECKSUM]
        at += size
    return damaged


@compiled
def _pack(
    codes: Codes, order: Codes, starts: Codes, has_nulls: int, heads: Codes, scratch: int, out: int
) -> int:
    held, size = codes_at(scratch), 0
    for leaf in range(len(starts) - 1):
        rows, head = order[starts[leaf] : starts[leaf + 1]], heads[leaf * m.HEAD_SIZE :]
        for i in range(len(rows)):
            held[i] = codes[rows[i]]
        lowest, below, most = np.uint32(2**32 - 1), np.uint32(2**32 - 1), np.uint32(0)
        for i in range(len(rows)):
            lowest, most = min(lowest, held[i]), max(most, held[i])
            below = min(below, np.uint32(held[i] - 1))
        is_null = has_nulls != 0 and lowest == 0
        base, shape = below if is_null and most else lowest, is_null * m.NULLS_BIT
        if base < most:
            for i in range(len(rows)):
                held[i] = max(held[i], base) - base
            shape |= _put(scratch, len(rows), out + size)
        head[m.LEAST_CODE], head[m.MOST_CODE] = min(np.int64(base) + is_null, np.int64(most)), most
        head[m.SHAPE], head[m.CHECKSUM] = shape, checksum(out + size, size_of(len(rows), shape))
        size += size_of(len(rows), shape)
    return size


@routine
def _put(source: Any, rows: Any, page: Any) -> Any:
    """Gives the page's shape."""
    held, steps, falls = codes_at(source), codes_at(source + 4 * m.ROOM), False
    steps[0] = held[0]
    for i in range(1, rows):
        steps[i], falls = held[i] - held[i - 1], falls | (held[i] < held[i - 1])
    source += 0 if falls else 4 * m.ROOM
    numbers, shape = codes_at(source), _best_shape(source, rows)
    width, patches = shape & m.WIDTH_MASK, 0
    at, size = page + _lanes_size(rows, width), 4 if shape & m.WIDE_PATCHES_BIT else 2
    _deal(source, rows, width, page)
    for i in range(rows if shape >> m.PATCHES_SHIFT else 0):
        codes_at(at + patches)[0] = np.int64(numbers[i]) >> width << m.ROW_BITS | i
        patches += size if np.int64(numbers[i]) >> width else 0
    for i in range(8):
        bytes_at(at + patches)[i] = 0
    return shape | (not falls) * m.STEPS_BIT


@helper
def _best_shape(source: Any, rows: Any) -> Any:
    numbers, most, full = codes_at(source), np.uint32(0), 0
    for i in range(rows):
        most = max(most, numbers[i])
    while np.int64(most) >> full:
        full += 1
    best, least = full, 8 * _lanes_size(rows, full)
    for width in range(full - 1, max(full - (32 - m.ROW_BITS), 0) - 1, -1):
        count, limit, is_wide = np.uint32(0), np.uint32(1 << width), full - width > 16 - m.ROW_BITS
        for i in range(rows):
            count = np.uint32(count + (numbers[i] >= limit))
        cost = 8 * _lanes_size(rows, width) + count * (PATCH_BITS + (32 if is_wide else 16))
        if cost < least:
            best, least = width | is_wide * m.WIDE_PATCHES_BIT | int(count) << m.PATCHES_SHIFT, cost
        if 4 * count > rows:
            break
    return best


@routine
def _deal(source: Any, rows: Any, width: Any, page: Any) -> None:
    mask = (1 << width) - 1
    for lane in range(LANES):
        codes_at(page)[lane] = codes_at(source)[rows + lane] = 0
    for line in range((rows + LANES - 1) // LANES if width else 0):
        bit = line * width
        pack_lanes(source + line * m.LINE, bit & 31, mask, page + (bit >> 5) * m.LINE)
