"""The part of the loop that finds each row's group, and adds the row to that group's totals.

A group is the place of its first total. Rows that add to one place wait for each other, so a small
table has a few *lanes* for each group, which rows take in turn. Sorted rows come in runs of one
group, so rows are also taken from the quarters of a leaf in turn.
"""

from typing import Any

import numpy as np

from foresum.native import helper, routine
from foresum.native.memory import as_array, codes_at, int64s_at, narrow_product, prefetch
from foresum.scan.decode.hashing import number_integers
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.computing import stop, valid_of, values_of
from foresum.synopses.shards.segments.fetching import padded

LANES = 4
PADDING, BUCKET_BITS = 13, 4
"""A double with the biased exponent e counts units of 2^(32 × -34 + 13 + e). The totals of a sum
of doubles are 2^4 bits apart, so each double adds to just two of them."""


@routine
def add_key(at: Any, code: Any) -> None:
    state, groups, key = int64s_at(at), codes_at(at + m.GROUPS_AT), int64s_at(code[m.A])
    values, base, stride = int64s_at(code[m.A] + m.VALUES_AT), code[m.X], np.uint32(code[m.Y])
    count, lane = padded(state[m.CHOSEN_COUNT]), np.uint32(state[m.LANE_STRIDE])
    if key[m.IS_CONSTANT] and state[m.IS_ONE_GROUP]:
        state[m.FIXED_GROUP] += (values[0] - base) * stride
    elif key[m.IS_CONSTANT]:
        more = np.uint32((values[0] - base) * stride)
        for i in range(count):
            groups[i] += more
    elif state[m.IS_ONE_GROUP]:
        fixed, state[m.IS_ONE_GROUP] = np.uint32(state[m.FIXED_GROUP]), 0
        for i in range(count):
            own = narrow_product(values[i] - base, stride)
            groups[i] = fixed + narrow_product(i & LANES - 1, lane) + own
    else:
        for i in range(count):
            groups[i] += narrow_product(values[i] - base, stride)


@routine
def count_rows(at: Any) -> None:
    """Ends the keys, and counts each group's rows in its first total."""
    state, groups = int64s_at(at), codes_at(at + m.GROUPS_AT)
    totals, count, fixed = int64s_at(state[m.TOTALS]), state[m.CHOSEN_COUNT], state[m.FIXED_GROUP]
    if state[m.IS_ONE_GROUP]:
        totals[fixed] += count
    else:
        part = count >> 2
        for i in range(part):
            for quarter in range(4):
                totals[groups[i + quarter * part]] += 1
        for i in range(4 * part, count):
            totals[groups[i]] += 1


@routine
def groups_of(at: Any) -> Any:
    """Gives the group of each row, even if all have the same."""
    state, groups = int64s_at(at), codes_at(at + m.GROUPS_AT)
    fixed, lane = np.uint32(state[m.FIXED_GROUP]), np.uint32(state[m.LANE_STRIDE])
    for i in range(padded(state[m.CHOSEN_COUNT]) if state[m.IS_ONE_GROUP] else 0):
        groups[i] = fixed + narrow_product(i & LANES - 1, lane)
    return groups


@routine
def number(at: Any, code: Any) -> None:
    fields, lent = int64s_at(code[m.OUT]), int64s_at(code[m.X])
    is_constant = int64s_at(code[m.A])[m.IS_CONSTANT]
    count = 1 if is_constant else int64s_at(at)[m.CHOSEN_COUNT]
    found, out = codes_at(at + m.PLACES_AT), int64s_at(code[m.OUT] + m.VALUES_AT)
    items = as_array(int64s_at(code[m.A] + m.VALUES_AT), count)
    slots, keys = as_array(codes_at(lent[0]), lent[1]), as_array(int64s_at(lent[3]), lent[4])
    used = as_array(int64s_at(lent[5]), 1)
    if lent[2]:
        number_integers(items, 0, as_array(found, count), slots, lent[2], keys, used)
    else:
        used[0] = _number_directly(code[m.A] + m.VALUES_AT, count, lent, found)
    for i in range(count):
        out[i] = found[i]
    fields[m.NULLS], fields[m.IS_CONSTANT], fields[m.FILLED] = m.NONE, is_constant, 1
    if used[0] + m.LEAF_ROWS >= lent[4]:
        stop(at, m.FULL)


@routine
def _number_directly(values: Any, count: Any, lent: Any, out: Any) -> Any:
    """Numbers values that each have a slot of their own. Gives the next free number."""
    items, slots, keys = int64s_at(values), codes_at(lent[0]), int64s_at(lent[3])
    fresh = int64s_at(lent[5])[0]
    for i in range(count):  # with nothing to wait for, many cache misses are under way at once
        prefetch(lent[0] + 4 * items[i])
    for i in range(count):
        known = np.int64(slots[items[i]])
        out[i] = slots[items[i]] = known | fresh * (known == 0)
        keys[fresh] = items[i]
        fresh += known == 0
    return fresh


@routine
def add_whole(at: Any, code: Any) -> None:
    """Adds each value, or counts the rows that have one, or else those that have none."""
    state, fields = int64s_at(at), int64s_at(code[m.A])
    totals, count = int64s_at(state[m.TOTALS] + 8 * code[m.X]), state[m.CHOSEN_COUNT]
    groups, valid, total = codes_at(at + m.GROUPS_AT), valid_of(at, code[m.A]), 0
    values, is_one, flip = int64s_at(code[m.A] + m.VALUES_AT), state[m.IS_ONE_GROUP], code[m.Y]
    if fields[m.NULLS] == (m.NONE if flip else m.ALL):
        return
    if code[m.OP] == m.COUNT:
        for i in range(count if is_one else 0):
            total += valid[i] ^ flip
        _add_each(totals, groups, valid, flip, 0 if is_one else count)
    elif values[0] or not fields[m.IS_CONSTANT]:
        values_of(code[m.A], count)
        for i in range(count if fields[m.NULLS] else 0):
            values[i] &= -np.int64(valid[i])
        for i in range(count if is_one else 0):
            total += values[i]
        _add_each(totals, groups, values, 0, 0 if is_one else count)
    totals[state[m.FIXED_GROUP]] += total


@helper
def _add_each(totals: Any, groups: Any, values: Any, flip: Any, count: Any) -> None:
    part = count >> 2
    for i in range(part):
        for quarter in range(4):
            totals[groups[i + quarter * part]] += values[i + quarter * part] ^ flip
    for i in range(4 * part, count):
        totals[groups[i]] += values[i] ^ flip


@routine
def add_floats(at: Any, code: Any) -> None:
    """Adds doubles exactly. Any that is outside the window of totals is noted in B and C."""
    state, nulls = int64s_at(at), int64s_at(code[m.A])[m.NULLS]
    totals, count = int64s_at(state[m.TOTALS] + 8 * code[m.X]), state[m.CHOSEN_COUNT]
    if nulls == m.ALL:
        return
    bits, valid = int64s_at(values_of(code[m.A], count)), valid_of(at, code[m.A])
    for i in range(count if nulls else 0):
        bits[i] &= -np.int64(valid[i])
    least, most, first = m.TOP, 0, code[m.Y]
    for i in range(count):
        size = bits[i] & m.TOP
        least, most = min(least, (size - 1) & m.TOP), max(most, size)
    if not most:
        return
    low, high = _position(least + 1) >> BUCKET_BITS, _position(most) >> BUCKET_BITS
    if low < first or high > code[m.Z] or most >> 52 == 0x7FF:
        code[m.B], code[m.C] = low, high
        stop(at, m.DECLINED if most >> 52 == 0x7FF else m.OUT_OF_WINDOW)
        return
    groups, places = groups_of(at), codes_at(at + m.PLACES_AT)
    lows, highs = int64s_at(at + m.LOWS_AT), int64s_at(at + m.HIGHS_AT)
    for i in range(count):
        size, sign = bits[i] & m.TOP, bits[i] >> 63
        position = _position(size)
        digits = ((size & 2**52 - 1 | min(size >> 52, 1) << 52) ^ sign) - sign
        shift = position & (1 << BUCKET_BITS) - 1
        places[i] = groups[i] + max((position >> BUCKET_BITS) - first, 0)
        lows[i], highs[i] = digits << shift & 2**32 - 1, digits >> 32 - shift
    for i in range(count):
        place = np.int64(places[i])
        totals[place] += lows[i]
        totals[place + (32 >> BUCKET_BITS)] += highs[i]


@helper
def _position(size: Any) -> Any:
    return max(size >> 52, 1) + PADDING


@routine
def add_pairs(at: Any, code: Any) -> None:
    """Notes each pair of a group and the number of a key. Number 0 stands for null."""
    pairs, nulls = int64s_at(code[m.X]), int64s_at(code[m.A])[m.NULLS]
    if nulls == m.ALL:
        return
    count, groups, shift = int64s_at(at)[m.CHOSEN_COUNT], groups_of(at), pairs[m.GROUP_SHIFT]
    numbers, valid = int64s_at(values_of(code[m.A], count)), valid_of(at, code[m.A])
    for i in range(count if nulls else 0):
        numbers[i] &= -np.int64(valid[i])
    if pairs[m.BITMAPS]:
        bitmaps, places = codes_at(pairs[m.BITMAPS]), codes_at(at + m.PLACES_AT)
        bits, halves = codes_at(at + m.LOWS_AT), np.uint32(2 * pairs[m.WORDS])
        for i in range(padded(count)):
            own = np.uint32(numbers[i])
            places[i] = narrow_product(groups[i] >> (shift & 31), halves) + np.uint32(own >> 5)
            bits[i] = 1 << (own & 31)
        for i in range(count):
            bitmaps[places[i]] |= bits[i]
        return
    out = int64s_at(pairs[m.PAIRS] + 8 * pairs[m.PAIR_COUNT])
    for i in range(count):
        out[i] = np.int64(groups[i]) >> shift << 32 | numbers[i]
    pairs[m.PAIR_COUNT] += count
    if pairs[m.PAIR_COUNT] + m.LEAF_ROWS > pairs[m.PAIR_ROOM]:
        stop(at, m.FULL)
