"""Compiled hash tables that number integers and texts from 1, in the order they are met.

Both use open addressing. A slot holds a number, or 0 if it is free, and the value is kept by
number, so a table is four bytes a slot and is rebuilt from its values when it grows. There are
2^(64 - shift) slots.
"""

from typing import Any

import numpy as np

from foresum.native import Bytes, Codes, Int64s, compiled, helper, word
from foresum.native.memory import prefetch

_GOLDEN = np.uint64(0x9E3779B97F4A7C15)
_HALF, _ONE = np.uint64(32), np.uint64(1)
_BLOCK, _AHEAD, _CACHED_SLOTS = 256, 16, 2**17


@helper
def _home(value: Any, shift: int) -> Any:
    bits = np.uint64(value)
    return (bits ^ bits >> _HALF) * _GOLDEN >> np.uint64(shift)


@helper
def _ask_for(array: Any, place: Any) -> None:
    prefetch(np.int64(array.ctypes.data) + np.int64(place) * array.itemsize)


@compiled
def place_all(values: Int64s, slots: Codes, shift: int) -> None:
    """Enter the values from 1 on in empty slots."""
    mask = np.uint64(len(slots) - 1)
    for number in range(1, len(values)):
        _ask_for(slots, _home(values[min(number + _AHEAD, len(values) - 1)], shift))
        slot = _home(values[number], shift)
        while slots[slot]:
            slot = slot + _ONE & mask
        slots[slot] = number


@compiled
def number_integers(
    items: Int64s, done: int, out: Codes, slots: Codes, shift: int, values: Int64s, count: Int64s
) -> int:
    """Go on from `done` until `values` is full. Gives how many items are then done."""
    mask = np.uint64(len(slots) - 1)
    while done < len(items):
        block, numbers, misses = items[done : done + _BLOCK], out[done:], 0
        # With no branch to wait for, these passes have many cache misses under way at once.
        for i in range(len(block) if len(slots) > _CACHED_SLOTS else 0):
            _ask_for(slots, _home(block[i], shift))
        for i in range(len(block) if len(slots) > _CACHED_SLOTS else 0):
            _ask_for(values, slots[_home(block[i], shift)])
        for i in range(len(block)):
            number = slots[_home(block[i], shift)]
            numbers[i] = number = np.uint32(number * (values[number] == block[i]))
            misses += number == 0
        for i in range(len(block) if misses and len(slots) > _CACHED_SLOTS else 0):
            _ask_for(values, slots[_home(block[i], shift) + _ONE & mask] * (numbers[i] == 0))
        for i in range(len(block) if misses else 0):
            if numbers[i]:
                continue
            slot = _home(block[i], shift)
            while slots[slot] and values[slots[slot]] != block[i]:
                slot = slot + _ONE & mask
            if not slots[slot]:
                if count[0] == len(values):
                    return done + i
                slots[slot], values[count[0]] = count[0], block[i]
                count[0] += 1
            numbers[i] = slots[slot]
        done += len(block)
    return done


@helper
def _part(data: Bytes, at: int, left: int) -> Any:
    """The next eight bytes, or fewer if fewer are left."""
    return word(data, at) & ~np.uint64(0) >> np.uint64(64 - 8 * min(left, 8))


@helper
def _hash(data: Bytes, at: int, end: int) -> Any:
    mixed = np.uint64(end - at)
    while at < end:
        mixed = (mixed ^ mixed >> _HALF ^ _part(data, at, end - at)) * _GOLDEN
        at += 8
    return np.int64(mixed)


@helper
def _is_kept(data: Bytes, at: int, end: int, heap: Bytes, kept: int) -> bool:
    while at < end and _part(data, at, end - at) == _part(heap, kept, end - at):
        at, kept = at + 8, kept + 8
    return at >= end


@compiled
def number_texts(
    data: Bytes,
    starts: Int64s,
    ends: Int64s,
    done: int,
    out: Int64s,
    slots: Codes,
    shift: int,
    hashes: Int64s,
    count: Int64s,
    heap: Bytes,
    offsets: Int64s,
) -> int:
    """Likewise. `data` ends in 8 spare bytes. Text n is kept in `heap` from `offsets[n]`, and
    there must be room there for all of `data`."""
    mask = np.uint64(len(slots) - 1)
    for i in range(done, len(starts)):
        at, end = starts[i], ends[i]
        mixed = _hash(data, at, end)
        slot = _home(mixed, shift)
        number = slots[slot]
        while number and not (
            hashes[number] == mixed
            and offsets[number + 1] - offsets[number] == end - at
            and _is_kept(data, at, end, heap, offsets[number])
        ):
            slot = slot + _ONE & mask
            number = slots[slot]
        if not number:
            if count[0] == len(hashes):
                return i
            slots[slot] = number = np.uint32(count[0])
            hashes[number], kept = mixed, heap[offsets[number] :]
            for place in range(end - at):
                kept[place] = data[at + place]
            offsets[number + 1] = offsets[number] + end - at
            count[0] += 1
        out[i] = number
    return len(starts)
