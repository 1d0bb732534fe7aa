"""Compiled hash tables that number integers and texts from 1, in the order they are met.

Both use open addressing. A slot holds a number, or 0 if it is free, and the value is kept by
number, so a table is four bytes a slot and is rebuilt from its values when it grows.
"""

from typing import Any

import numpy as np

from foresum.native import Bytes, Codes, Int64s, compiled, helper

_GOLDEN = np.uint64(0x9E3779B97F4A7C15)
_HALF = np.uint64(32)


@helper
def _mix(value: Any) -> Any:
    mixed = np.uint64(value) * _GOLDEN
    return (mixed ^ mixed >> _HALF) * _GOLDEN >> _HALF


@compiled
def place_all(values: Int64s, slots: Codes) -> None:
    """Enter the values from 1 on in empty slots, whose count is a power of two."""
    mask = np.uint64(len(slots) - 1)
    for number in range(1, len(values)):
        slot = _mix(values[number]) & mask
        while slots[slot]:
            slot = slot + np.uint64(1) & mask
        slots[slot] = number


@compiled
def number_integers(
    items: Int64s, done: int, out: Codes, slots: Codes, values: Int64s, count: Int64s
) -> int:
    """Go on from `done` until `values` is full. Gives how many items are then done."""
    mask, items, out = np.uint64(len(slots) - 1), items[done:], out[done:]
    for i in range(len(items)):
        item = items[i]
        slot = _mix(item) & mask
        number = slots[slot]
        while number and values[number] != item:
            slot = slot + np.uint64(1) & mask
            number = slots[slot]
        if not number:
            if count[0] == len(values):
                return done + i
            slots[slot] = number = np.uint32(count[0])
            values[number] = item
            count[0] += 1
        out[i] = number
    return done + len(items)


@helper
def _hash(text: Bytes) -> Any:
    mixed = np.uint64(len(text))
    for start in range(0, len(text), 8):
        word = np.uint64(0)
        for i in range(min(8, len(text) - start)):
            word |= np.uint64(text[np.uint64(start + i)]) << np.uint64(8 * i)
        mixed = (mixed ^ word) * _GOLDEN
        mixed ^= mixed >> _HALF
    return np.int64(mixed)


@helper
def _are_equal(first: Bytes, second: Bytes) -> bool:
    if len(first) != len(second):
        return False
    difference = 0
    for i in range(len(first)):
        difference |= first[i] ^ second[i]
    return difference == 0


@compiled
def number_texts(
    data: Bytes,
    starts: Int64s,
    ends: Int64s,
    done: int,
    out: Int64s,
    slots: Codes,
    hashes: Int64s,
    count: Int64s,
    heap: Bytes,
    offsets: Int64s,
) -> int:
    """Likewise. Text n is kept in `heap` from `offsets[n]`, where all of `data` must fit."""
    mask = np.uint64(len(slots) - 1)
    for i in range(done, len(starts)):
        text = data[starts[i] : ends[i]]
        mixed = _hash(text)
        slot = _mix(mixed) & mask
        number = slots[slot]
        while number and not (
            hashes[number] == mixed
            and _are_equal(text, heap[offsets[number] : offsets[number + 1]])
        ):
            slot = slot + np.uint64(1) & mask
            number = slots[slot]
        if not number:
            if count[0] == len(hashes):
                return i
            slots[slot] = number = np.uint32(count[0])
            hashes[number], kept = mixed, heap[offsets[number] :]
            for place in range(len(text)):
                kept[place] = text[place]
            offsets[number + 1] = offsets[number] + len(text)
            count[0] += 1
        out[i] = number
    return len(starts)
