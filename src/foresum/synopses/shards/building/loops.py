"""The compiled loops that put rows into blocks and take them out. No query needs them.

`records` describes the format. Loops load and store whole words, so eight bytes follow all data.
"""

from typing import Any

import numpy as np

from foresum.native import Bytes, Codes, Int64s, compiled, helper, on_demand
from foresum.native.memory import bytes_at, codes_at, int64s_at

WORD, MOST_PACKED = 8, 56
"""Wider numbers take whole words, so that each lies within one load."""

on_demand(__name__)


@compiled
def sort_by_slot(slots: Codes, cursors: Int64s, order: Codes) -> None:
    for i in range(len(slots)):
        order[np.uint64(cursors[slots[i]])] = i
        cursors[slots[i]] += 1


@compiled
def spell_out(codes: Codes, values: Int64s, base: int, out: Int64s) -> None:
    """Gives each row its value less the base, or -1 for a null. That also warms the cache."""
    for i in range(len(codes)):
        out[i] = values[codes[i]] - base | -np.int64(codes[i] == 0)


@compiled
def put_bits(numbers: Int64s, width: int, order: Codes, edges: Int64s, bits: Int64s) -> None:
    """Appends each slot's numbers that are not negative. `bits` has the address of its next bit."""
    for slot in range(len(bits)):
        at, used, rows = bits[slot] >> 3, bits[slot] & 7, order[edges[slot] : edges[slot + 1]]
        held, together = np.int64(bytes_at(at)[0]) & (1 << used) - 1, MOST_PACKED // width >= 4
        for i in range(0, len(rows) - 3 if together else 0, 4):
            for j in range(4):
                number = numbers[rows[np.uint64(i + j)]]
                held, used = held | max(number, 0) << used, used + (width & ~number >> 63)
            int64s_at(at)[0] = held
            at, held, used = at + (used >> 3), held >> (used & -8), used & 7
        for i in range(len(rows) & -4 if together else 0, len(rows)):
            number = numbers[rows[np.uint64(i)]]
            held, used = held | max(number, 0) << used, used + (width & ~number >> 63)
            int64s_at(at)[0] = held
            at, held, used = at + (used >> 3), held >> (used & -8), used & 7
        bits[slot] = at << 3 | used


@compiled
def put_words(codes: Codes, numbers: Int64s, order: Codes, edges: Int64s, bits: Int64s) -> None:
    """As `put_bits`, for numbers that take a whole word."""
    for slot in range(len(bits)):
        for row in order[edges[slot] : edges[slot + 1]]:
            int64s_at(bits[slot] >> 3)[0] = numbers[row]
            bits[slot] += 8 * WORD * (codes[row] != 0)


@compiled
def put_stream(head: Bytes, starts: Int64s, sizes: Int64s, cursors: Int64s) -> None:
    """Appends to each block its stream's size, the head, and the bytes at its own address."""
    for block in range(len(cursors)):
        out, size = bytes_at(cursors[block]), len(head) + sizes[block]
        if size < 255:
            out[0], first = size, 1
        else:
            out[0], codes_at(cursors[block] + 1)[0], first = 255, size, 5
        for i in range(len(head)):
            out[first + i] = head[i]
        source, out = bytes_at(starts[block]), bytes_at(cursors[block] + first + len(head))
        for i in range(sizes[block]):
            out[i] = source[i]
        cursors[block] += first + size


@compiled
def find_blocks(parts: Int64s, cursors: Int64s, counts: Int64s) -> int:
    """Counts the blocks in the parts, each of which is an address and a size.

    For as many as there is room for, it notes their rows and where their streams begin.
    """
    found = 0
    for part in range(0, len(parts), 2):
        at = parts[part]
        while at < parts[part] + parts[part + 1]:
            if found < len(cursors):
                cursors[found], counts[found] = at + WORD, codes_at(at)[1]
            at, found = at + np.int64(codes_at(at)[0]), found + 1
    return found


@compiled
def pass_stream(cursors: Int64s, starts: Int64s) -> None:
    """Moves each block's cursor past its next stream, and notes where that one's bytes start."""
    for block in range(len(cursors)):
        at, size = cursors[block] + 1, np.int64(bytes_at(cursors[block])[0])
        if size == 255:
            at, size = at + 4, np.int64(codes_at(at)[0])
        starts[block], cursors[block] = at, at + size


@compiled
def take_numbers(starts: Int64s, ends: Int64s, counts: Int64s, step: int, out: Int64s) -> None:
    """Takes so many from each stream. An empty one stands for 1, 1 + step, and so on."""
    first = 0
    for block in range(len(starts)):
        own, first = out[first : first + counts[block]], first + counts[block]
        if starts[block] < ends[block]:
            _take_packed(starts[block], own)
        else:
            for i in range(len(own)):
                own[i] = 1 + step * i


@helper
def _take_packed(at: Any, out: Int64s) -> None:
    width, size = np.int64(bytes_at(at)[0]), np.int64(bytes_at(at)[1])
    unused = 8 * (WORD - size)
    base, data = int64s_at(at + 2)[0] << unused >> unused, at + 2 + size
    mask = (1 << width) - 1 if width <= MOST_PACKED else -1
    for i in range(len(out)):
        out[i] = (int64s_at(data + (i * width >> 3))[0] >> (i * width & 7) & mask) + base


@compiled
def take_bytes(starts: Int64s, ends: Int64s, out: Bytes) -> None:
    first = 0
    for block in range(len(starts)):
        own, source = out[first : first + ends[block] - starts[block]], bytes_at(starts[block])
        for i in range(len(own)):
            own[i] = source[i]
        first += len(own)


@compiled
def look_up(places: Int64s, counts: Int64s, entries: Int64s, numbers: Int64s, out: Codes) -> None:
    """Each block has so many rows and entries. A row's place among its own entries is from 1."""
    row = entry = 0
    for block in range(len(counts)):
        for i in range(row, row + counts[block]):
            out[np.uint64(i)] = numbers[np.uint64(entry + places[np.uint64(i)])]
        row, entry = row + counts[block], entry + entries[block]
