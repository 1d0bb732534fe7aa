"""One plane of a column, as a bit-packed page for each leaf.

A page has the leaf's codes less their least. If the leaf has nulls, the least is taken to be one
lower, and stands for null.

These numbers are dealt in turn to the lanes of 32-bit words, so one shift and mask unpacks a row of
lanes. The last line of words is seldom full, so it is stored as *slices*, each of which has one bit
of every lane. A few large numbers need not widen the rest: each has a *patch* after the slices,
with its row and its further bits.

If the codes never fall, the page has the *steps* between them instead. Each `STEP_ROWS` of those
are a byte with their width, and then their slices. If few are not zero, the byte counts those, and
each is a patch.

The head has the checksum of the whole page. A page is also cut into *blocks*, and is followed by
the checksum of each, so that a few rows can be read without the rest.
"""

from typing import Any

import numpy as np

from foresum.native import Codes, Int64s, address_of, compiled, helper, include, routine
from foresum.native.memory import (
    LANES,
    add_up_lanes,
    bit_length,
    bytes_at,
    codes_at,
    int64s_at,
    join_slices,
    pack_lanes,
    slice_lanes,
    unpack_lanes,
)
from foresum.synopses.shards.segments import machine as m

include(__name__, m)

PATCH_BITS = 6
"""A patch counts as so many bits more than it takes, for the time that it costs to read."""
STEP_ROWS, FEW_STEPS_BIT = 2 * LANES, 64
LEAST_BLOCK_BITS, MOST_BLOCKS = 7, 16
_GOLDEN, _HALF, _LOW = np.uint64(0x9E3779B97F4A7C15), np.uint64(32), np.uint64(2**32 - 1)


def pack(codes: Codes, order: Codes, starts: Codes, has_nulls: bool) -> tuple[Codes, Codes]:
    """Gives the heads and the pages of `codes[order]`. If the plane `has_nulls`, they are 0."""
    leaves = len(starts) - 1
    heads = np.empty(leaves * m.HEAD_SIZE, np.uint32)
    words = np.empty(len(order) + (leaves + 2) * 6 * LANES, np.uint32)
    held = np.empty(2 * m.ROOM, np.uint32)
    size = _pack(codes, order, starts, has_nulls, heads, address_of(held), address_of(words))
    return heads, words[: size // 4]


def rests(planes: list[Codes], units: tuple[int, ...], order: Codes, starts: Codes) -> Codes:
    """Bounds for each leaf what all planes but the first add to a row, in `rest_unit`s."""
    out, addresses = np.empty(2 * len(starts), np.uint32), [address_of(each) for each in planes]
    _rests(np.array(addresses, np.int64), np.array(units, np.int64), order, starts, out)
    return out[:-2]


@helper
def rest_unit(first_unit: Any) -> Any:
    return first_unit // m.REST_PARTS + 1


@compiled
def _rests(planes: Int64s, units: Int64s, order: Codes, starts: Codes, out: Codes) -> None:
    """Only the rows at the ends of the second plane need the others."""
    seconds = codes_at(planes[1])
    for leaf in range(len(starts) - 1):
        least, most = m.TOP, 0
        for row in order[starts[leaf] : starts[leaf + 1]]:
            rest = seconds[row] * units[1]
            if rest < least or rest + units[1] > most:
                for plane in range(2, len(planes)):
                    rest += codes_at(planes[plane])[row] * units[plane]
                least, most = min(least, rest), max(most, rest)
        out[2 * leaf] = least // rest_unit(units[0])
        out[2 * leaf + 1] = most // rest_unit(units[0]) + 1


@helper
def _lanes_size(rows: Any, width: Any) -> Any:
    return (rows + LANES - 1) // LANES * width * (LANES // 8)


@helper
def size_of(rows: Any, shape: Any) -> Any:
    """Gives a page's bytes, without the checksums of its blocks."""
    if shape & m.STEPS_BIT:
        return shape >> m.PATCHES_SHIFT
    patches = (shape >> m.PATCHES_SHIFT) * (4 if shape & m.WIDE_PATCHES_BIT else 2)
    return _lanes_size(rows, shape & m.WIDTH_MASK) + patches + 7 & -8


@helper
def blocks_of(size: Any) -> Any:
    """Gives the count of a page's blocks, and the log of their size. The last has all the rest."""
    bits = max(bit_length(size // MOST_BLOCKS), LEAST_BLOCK_BITS)
    return max((size >> bits - 1) + 1 >> 1, 1), bits


@helper
def blocks_between(size: Any, start: Any, end: Any) -> Any:
    """Gives a bit for each block that has some of these bytes."""
    count, bits = blocks_of(size)
    first, last = min(start >> bits, count - 1), min(end - 1 >> bits, count - 1)
    return (2 << last) - (1 << first) if start < end else 0


@helper
def block_at(size: Any, block: Any) -> Any:
    """Gives where a block starts, and its bytes."""
    count, bits = blocks_of(size)
    return block << bits, 1 << bits if block < count - 1 else size - (block << bits)


@helper
def blocks_of_rows(rows: Any, shape: Any, first: Any, last: Any) -> Any:
    """Gives the blocks that the rows from first to last need. The page must not be one of steps."""
    size, width = size_of(rows, shape), shape & m.WIDTH_MASK
    lanes = _lanes_size(rows, width)
    start, end = first // LANES * width >> 5, (last // LANES + 1) * width + 31 >> 5
    patches = blocks_between(size, lanes, size) if shape >> m.PATCHES_SHIFT else 0
    return blocks_between(size, start * m.LINE, min(end * m.LINE, lanes)) | patches


@helper
def _stored_size(size: Any) -> Any:
    count = blocks_of(size)[0]
    return size + (4 * count + 7 & -8 if count > 1 else 0)


@routine
def checksum(address: Any, size: Any) -> Any:
    words, total, salt = int64s_at(address), np.uint64(0), _GOLDEN
    for i in range(size >> 3):
        mixed = np.uint64(words[i]) + salt
        total += (mixed & _LOW) * (mixed >> _HALF) + (mixed << _HALF | mixed >> _HALF)
        salt += _GOLDEN
    return np.int64((total ^ total >> _HALF) * _GOLDEN >> _HALF)


@helper
def _restore_nulls(head: Any, out: Any, first: Any, end: Any) -> None:
    null = np.uint32(head[m.LEAST_CODE] - 1)
    for i in range(first, end if head[m.SHAPE] & m.NULLS_BIT else first):
        out[i] = np.uint32(0) if out[i] == null else out[i]


@helper
def _base_of(head: Any) -> Any:
    return np.int64(head[m.LEAST_CODE]) - (head[m.SHAPE] & m.NULLS_BIT != 0)


@routine
def unpack(page: Any, head: Any, rows: Any, first: Any, end: Any, spare: Any, target: Any) -> None:
    """Unpacks the rows from first to end, to their own places. `spare` has room for three lines."""
    shape, out, base = np.int64(head[m.SHAPE]), codes_at(target), _base_of(head)
    width = shape & m.WIDTH_MASK
    mask, lanes = (1 << width) - 1, _lanes_size(rows, width)
    line, lines, last = first // LANES, (end + LANES - 1) // LANES, (lanes & -m.LINE) - m.LINE
    while line < lines and (line * width >> 5) * m.LINE < last:
        bit = line * width
        unpack_lanes(page + (bit >> 5) * m.LINE, bit & 31, mask, base, target + line * m.LINE)
        line += 1
    if line < lines:
        unpack_lanes(page + max(last, 0), 0, -1, 0, spare)
        join_slices(page + last + m.LINE, lanes % m.LINE >> 1, spare + m.LINE)
    for rest in range(line, lines):
        source = spare + (rest * width >> 5) * m.LINE - last
        unpack_lanes(source, rest * width & 31, mask, base, target + rest * m.LINE)
    size = 4 if shape & m.WIDE_PATCHES_BIT else 2
    for i in range(shape >> m.PATCHES_SHIFT):
        patch = codes_at(page + lanes + i * size)[0] & (1 << 8 * size) - 1
        out[patch & m.LEAF_ROWS - 1] += patch >> m.ROW_BITS << width
    _restore_nulls(head, out, first, end)


@routine
def unpack_some(
    page: Any, head: Any, rows: Any, chosen: Any, count: Any, spare: Any, out: Any
) -> None:
    """Unpacks only the chosen rows, which rise."""
    shape, base = np.int64(head[m.SHAPE]), _base_of(head)
    width, has_nulls = shape & m.WIDTH_MASK, shape & m.NULLS_BIT != 0
    mask, lanes = (1 << width) - 1, _lanes_size(rows, width)
    at, size, whole = page + lanes, 4 if shape & m.WIDE_PATCHES_BIT else 2, lanes & -m.LINE
    end = at + size * (shape >> m.PATCHES_SHIFT)
    if _lanes_size(np.int64(chosen[count - 1]) + 1, width) > whole:
        join_slices(page + whole, lanes - whole >> 1, spare)
    for i in range(count):
        bit = np.int64(chosen[i]) // LANES * width
        low = (bit >> 5) * m.LINE + 4 * (chosen[i] & LANES - 1)
        high = low + m.LINE * ((bit & 31) + width > 32)
        words = np.int64(codes_at(high + (page if high < whole else spare - whole))[0]) << 32
        words |= np.int64(codes_at(low + (page if low < whole else spare - whole))[0])
        number = words >> (bit & 31) & mask
        while at < end and codes_at(at)[0] & m.LEAF_ROWS - 1 < chosen[i]:
            at += size
        if at < end and codes_at(at)[0] & m.LEAF_ROWS - 1 == chosen[i]:
            number += (codes_at(at)[0] & (1 << 8 * size) - 1) >> m.ROW_BITS << width
        out[i] = base + number if number or not has_nulls else 0


@routine
def unpack_steps(page: Any, head: Any, end: Any, most: Any, target: Any) -> Any:
    """Unpacks the rows before `end`, or stops past code `most`. Gives the rows and bytes read.

    Only then is it known which blocks to check, so a damaged page must do no harm here.
    """
    out, code, size = codes_at(target), _base_of(head), np.int64(head[m.SHAPE]) >> m.PATCHES_SHIFT
    done = at = 0
    while done < end and code <= most and at < size:
        width, row = bytes_at(page)[at] & m.WIDTH_MASK, target + 4 * done
        patches = width if bytes_at(page)[at] & FEW_STEPS_BIT else 0
        width -= patches
        join_slices(page + at + 1, width, row)
        join_slices(page + at + 1 + 2 * width, width, row + m.LINE)
        for i in range(patches):
            patch = codes_at(page + at + 1 + 2 * i)[0] & 0xFFFF
            out[done + patch % STEP_ROWS] = patch // STEP_ROWS
        add_up_lanes(row, STEP_ROWS // LANES, code)
        done, at = done + STEP_ROWS, at + 1 + 4 * width + 2 * patches
        code = np.int64(out[done - 1])
    _restore_nulls(head, out, 0, done)
    return min(done, end), at


@compiled
def locate(heads: Codes, starts: Codes, notes: Codes, pages: int) -> int:
    """Notes where each page starts. Given the address of the pages, it counts what is damaged."""
    at = damaged = 0
    for leaf in range(len(starts) - 1):
        head, notes[leaf * m.NOTE_SIZE + m.START] = heads[leaf * m.HEAD_SIZE :], at >> 3
        size = size_of(np.int64(starts[leaf + 1] - starts[leaf]), np.int64(head[m.SHAPE]))
        damaged += pages != 0 and checksum(pages + at, size) != head[m.CHECKSUM]
        for block in range(blocks_of(size)[0] if pages and _stored_size(size) > size else 0):
            start, length = block_at(size, block)
            damaged += checksum(pages + at + start, length) != codes_at(pages + at + size)[block]
        at += _stored_size(size)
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
        page, own = out + size, size_of(len(rows), shape)
        head[m.SHAPE], head[m.CHECKSUM] = shape, checksum(page, own)
        for block in range(blocks_of(own)[0]):
            start, length = block_at(own, block)
            codes_at(page + own)[block] = checksum(page + start, length)
            codes_at(page + own)[block + 1] = 0
        size += _stored_size(own)
    return size


@routine
def _put(source: Any, rows: Any, page: Any) -> Any:
    """Gives the page's shape."""
    numbers, steps, falls = codes_at(source), codes_at(source + 4 * m.ROOM), False
    steps[0] = numbers[0]
    for i in range(1, rows):
        steps[i], falls = numbers[i] - numbers[i - 1], falls | (numbers[i] < numbers[i - 1])
    if not falls:
        return _put_steps(source + 4 * m.ROOM, rows, page) << m.PATCHES_SHIFT | m.STEPS_BIT
    shape = _best_shape(source, rows)
    width, patches = shape & m.WIDTH_MASK, 0
    at, size = page + _lanes_size(rows, width), 4 if shape & m.WIDE_PATCHES_BIT else 2
    _deal(source, rows, width, page)
    for i in range(rows if shape >> m.PATCHES_SHIFT else 0):
        codes_at(at + patches)[0] = np.int64(numbers[i]) >> width << m.ROW_BITS | i
        patches += size if np.int64(numbers[i]) >> width else 0
    for i in range(8):
        bytes_at(at + patches)[i] = 0
    return shape


@routine
def _put_steps(source: Any, rows: Any, page: Any) -> Any:
    """Gives the page's size."""
    at = 0
    for i in range(STEP_ROWS):
        codes_at(source)[rows + i] = 0
    for row in range(source, source + 4 * rows, 4 * STEP_ROWS):
        steps, bits, count = codes_at(row), np.uint32(0), 0
        for i in range(STEP_ROWS):
            bits, count = np.uint32(bits | steps[i]), count + (steps[i] != 0)
        bytes_at(page)[at] = width = bit_length(bits)
        if count < 2 * width and bits < 2**16 // STEP_ROWS:
            bytes_at(page)[at], at = FEW_STEPS_BIT | count, at + 1
            for i in range(STEP_ROWS):
                codes_at(page + at)[0] = steps[i] * STEP_ROWS + i
                at += 2 * (steps[i] != 0)
        else:
            slice_lanes(row, width, page + at + 1)
            slice_lanes(row + m.LINE, width, page + at + 1 + 2 * width)
            at += 1 + 4 * width
    for i in range(8):
        bytes_at(page + at)[i] = 0
    return at + 7 & -8


@helper
def _best_shape(source: Any, rows: Any) -> Any:
    numbers, most = codes_at(source), np.uint32(0)
    for i in range(rows):
        most = max(most, numbers[i])
    full = bit_length(most)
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
    lanes = _lanes_size(rows, width)
    slice_lanes(page + (lanes & -m.LINE), lanes % m.LINE >> 1, page + (lanes & -m.LINE))
