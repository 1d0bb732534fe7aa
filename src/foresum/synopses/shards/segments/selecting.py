"""The part of the loop that applies tests: to a segment, then to a leaf's bounds, then to rows."""

from typing import Any

import numpy as np

from foresum.native import helper, routine
from foresum.native.memory import (
    bits_at,
    bytes_at,
    codes_at,
    count_bits,
    int64s_at,
    lowest_bit,
    unpack_lanes,
)
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.fetching import (
    column_at,
    end_of,
    fetch,
    fetch_steps,
    head_of,
    load,
    pay_for_entries,
    places_in,
    rank_of,
    unit_of,
    value_of,
)

FEW_CODES = 32
"""A leaf with no more codes than this tests its rows by a mask of bits."""
THIN = 8
"""Once tests have left under one row in so many, the next ones read only those."""


@routine
def enter_segment(at: Any) -> bool:
    """Puts each test in terms of the segment's own codes. Says whether any row could pass."""
    state = int64s_at(at)
    for number in range(state[m.TEST_COUNT]):
        test = int64s_at(state[m.TESTS] + 8 * m.TEST_SIZE * number)
        column = column_at(at, test[m.SLOT])
        test[m.LOW_EDGE] = test[m.HIGH_EDGE] = test[m.HAS_GAPS] = test[m.IS_SETTLED] = 0
        test[m.FIRST], test[m.LAST] = 1, column[m.CODES]
        if column[m.FORM] != m.BITS:
            _find_codes(state, test, column)
        if test[m.FIRST] > test[m.LAST] and not (test[m.NULL_PASSES] and column[m.HAS_NULLS]):
            return False
    return True


@helper
def _find_codes(state: Any, test: Any, column: Any) -> None:
    """A code is an *edge* if it takes the other planes to tell whether its rows pass."""
    first, last = _count_codes(test, column, True) + 1, _count_codes(test, column, False)
    if first <= last and column[m.PLANES] > 1:
        test[m.LOW_EDGE] = first * (_rank(test, column, first, False) < test[m.LOW])
        test[m.HIGH_EDGE] = last * (_rank(test, column, last, True) > test[m.HIGH])
    is_listed = test[m.TABLE] or (column[m.ORDER] and last - first + 1 < column[m.CODES])
    if column[m.FORM] == m.LISTED:
        pay_for_entries(state, column, 32 + (max(last - first, 0) if is_listed else 0))
    if is_listed:
        first, last = _list_codes(test, column, first, last)
    is_plain = not (test[m.LOW_EDGE] or test[m.HIGH_EDGE] or test[m.HAS_GAPS])
    is_whole = first == 1 and last == column[m.CODES] and test[m.NULL_PASSES] >= column[m.HAS_NULLS]
    test[m.FIRST], test[m.LAST], test[m.IS_SETTLED] = first, last, is_plain and is_whole


@routine
def _list_codes(test: Any, column: Any, first: Any, last: Any) -> Any:
    """Gives the least and greatest codes that pass, of those at these places in order."""
    passed, count, low, high = codes_at(test[m.PASSED]), 0, column[m.CODES] + 1, 0
    for place in range(first, last + 1):
        code = _code_at(column, place)
        if not test[m.TABLE] or _passes(test, column, code):
            count, low, high = count + 1, min(low, code), max(high, code)
    test[m.HAS_GAPS] = 0 < count <= high - low
    if test[m.HAS_GAPS]:
        for i in range(high - low + 3):
            passed[i] = 0
        for place in range(first, last + 1):
            code = _code_at(column, place)
            if not test[m.TABLE] or _passes(test, column, code):
                passed[code - low + 1] = 1
        for i in range(1, high - low + 3):
            passed[i] += passed[i - 1]
    return low, high


@helper
def _code_at(column: Any, place: Any) -> Any:
    return np.int64(codes_at(column[m.ORDER])[place]) if column[m.ORDER] else place


@routine
def _count_codes(test: Any, column: Any, is_below: Any) -> Any:
    """Counts the codes that are wholly below the test's range, or else not wholly above it."""
    low, high = 0, column[m.CODES]
    code = high
    while low < high:
        rank = _rank(test, column, code, is_below)
        if rank < test[m.LOW] if is_below else rank <= test[m.HIGH]:
            low = code
        else:
            high = code - 1
        code = (low + high + 1) >> 1 if low else 1  # most segments are settled by their ends
    return low


@routine
def _rank(test: Any, column: Any, code: Any, is_high: Any) -> Any:
    if column[m.FORM] == m.LISTED:
        value = int64s_at(column[m.ENTRIES])[_code_at(column, code)]
    else:
        value = value_of(column[m.FORM], column[m.SCALE], end_of(column, code, is_high))
    if test[m.RANKS]:
        return int64s_at(test[m.RANKS])[value]
    return rank_of(value) if column[m.IS_FLOAT] else value


@helper
def _passes(test: Any, column: Any, code: Any) -> Any:
    table = int64s_at(test[m.TABLE])
    start, unit = places_in(table, column)
    x = int64s_at(column[m.ENTRIES])[code] if column[m.FORM] == m.LISTED else code
    return int64s_at(table[m.RESULTS])[start + unit * x]


@helper
def _verdict(test: Any, column: Any, leaf: Any) -> Any:
    """Says whether `NONE` of the leaf's rows pass, or `ALL`, or perhaps `SOME`."""
    head = head_of(column, 0, leaf)
    least, most = np.int64(head[m.LEAST_CODE]), np.int64(head[m.MOST_CODE])
    of_nulls, verdict = m.ALL if test[m.NULL_PASSES] else m.NONE, m.SOME
    if not most:
        return of_nulls
    low, high = max(least, test[m.FIRST]), min(most, test[m.LAST])
    if low > high:
        verdict = m.NONE
    elif test[m.HAS_GAPS]:
        passed = codes_at(test[m.PASSED] - 4 * test[m.FIRST])
        passing = np.int64(passed[high + 1] - passed[low])
        verdict = m.ALL if passing > most - least else m.SOME if passing else m.NONE
    elif test[m.FIRST] <= least and most <= test[m.LAST] and column[m.FORM] != m.BITS:
        verdict = m.SOME if least == test[m.LOW_EDGE] or most == test[m.HIGH_EDGE] else m.ALL
        if verdict == m.SOME and least == most and column[m.FORM] == m.WHOLE:
            verdict = _finer_verdict(test, column, leaf, least)
    return m.SOME if head[m.SHAPE] & m.NULLS_BIT and verdict != of_nulls else verdict


@helper
def _offsets(test: Any, column: Any) -> Any:
    """Gives the range that passes in a column of whole numbers, as distances from its origin."""
    origin = np.uint64(column[m.ORIGIN])
    low = np.uint64(test[m.LOW]) - origin if test[m.LOW_EDGE] else np.uint64(0)
    return low, np.uint64(test[m.HIGH]) - origin if test[m.HIGH_EDGE] else ~np.uint64(0)


@routine
def _finer_verdict(test: Any, column: Any, leaf: Any, code: Any) -> Any:
    """Judges by its second plane a leaf that has only this code in its first."""
    (low, high), head = _offsets(test, column), head_of(column, 1, leaf)
    start, unit = np.uint64(code - 1) * np.uint64(unit_of(column, 0)), np.uint64(unit_of(column, 1))
    least, most = start + head[m.LEAST_CODE] * unit, start + head[m.MOST_CODE] * unit
    if least > high or (most < low and low - most >= unit):
        return m.NONE
    is_within = low <= least and most <= high and high - most >= unit - np.uint64(1)
    return m.ALL if is_within else m.SOME


@routine
def next_leaf(at: Any, first: Any, leaves: Any) -> Any:
    """Gives the first leaf from there on in which a row may pass, or else their count."""
    state, looked, leaf = int64s_at(at), 0, first
    while leaf < leaves:
        is_met = True
        for number in range(state[m.TEST_COUNT]):
            test = int64s_at(state[m.TESTS] + 8 * m.TEST_SIZE * number)
            if not test[m.IS_SETTLED]:
                looked += 1
                if _verdict(test, column_at(at, test[m.SLOT]), leaf) == m.NONE:
                    is_met = False
                    break
        if is_met:
            break
        leaf += 1
    state[m.BYTES_READ] += looked * 4 * m.HEAD_SIZE
    return leaf


@routine
def choose_rows(at: Any) -> None:
    """Chooses the rows of the leaf that pass every test."""
    state, marks, is_marked = int64s_at(at), bytes_at(at + m.MARKS_AT), False
    state[m.CHOSEN_COUNT] = state[m.ROWS]
    sought = _seek(at)
    for number in range(state[m.TEST_COUNT]):
        test = int64s_at(state[m.TESTS] + 8 * m.TEST_SIZE * number)
        column, rows = column_at(at, test[m.SLOT]), state[m.CHOSEN_COUNT]
        if number == sought or test[m.IS_SETTLED] or not rows:
            continue
        if _verdict(test, column, state[m.LEAF]) == m.ALL:
            continue
        for i in range(0 if is_marked else rows + 63 & -64):
            marks[i] = 1
        fetch(at, column, 0)
        if test[m.HAS_GAPS]:
            _mark_by_list(at, test, column)
        else:
            _mark_by_range(at, test, column)
        is_marked = count_set(at + m.MARKS_AT, rows) * THIN >= rows
        if not is_marked:
            narrow(at)
    if is_marked:
        narrow(at)


@helper
def _seek(at: Any) -> Any:
    """Chooses the one run of rows that a test of a sorted page allows, if there is such a test.

    It gives the test's number if all those rows pass it, or else -1.
    """
    state, codes, chosen = int64s_at(at), codes_at(at + m.CODES_AT), codes_at(at + m.CHOSEN_AT)
    for number in range(state[m.TEST_COUNT]):
        test = int64s_at(state[m.TESTS] + 8 * m.TEST_SIZE * number)
        column = column_at(at, test[m.SLOT])
        if test[m.IS_SETTLED] or not head_of(column, 0, state[m.LEAF])[m.SHAPE] & m.STEPS_BIT:
            continue
        if test[m.NULL_PASSES] or _verdict(test, column, state[m.LEAF]) == m.ALL:
            continue
        rows = fetch_steps(at, column, np.int64(0), state[m.ROWS], test[m.LAST], at + m.CODES_AT)
        low, high = np.uint32(test[m.FIRST]), np.uint32(test[m.LAST])
        first = end = np.uint32(0)
        for i in range(rows):
            first, end = np.uint32(first + (codes[i] < low)), np.uint32(end + (codes[i] <= high))
        count = state[m.CHOSEN_COUNT] = np.int64(end) - np.int64(first)
        for i in range(count):
            chosen[i] = first + i
        is_open = test[m.HAS_GAPS] or test[m.LOW_EDGE] or test[m.HIGH_EDGE]
        return -1 if is_open or column[m.FORM] == m.BITS else number
    return -1


@routine
def _mark_by_planes(at: Any, test: Any, column: Any) -> None:
    """Goes on to the finer planes of whole numbers, for as long as some marked row is in doubt."""
    marks, codes = bytes_at(at + m.MARKS_AT), codes_at(at + m.CODES_AT)
    rows, starts = int64s_at(at)[m.CHOSEN_COUNT], int64s_at(at + m.LOWS_AT)
    (low, high), unit = _offsets(test, column), np.uint64(unit_of(column, 0))
    for i in range(rows):  # a null that is marked stays so
        starts[i] = np.uint64(codes[i] - 1) * unit if codes[i] else low
    for plane in range(1, column[m.PLANES]):
        fetch(at, column, plane)
        unit, is_doubtful = np.uint64(unit_of(column, plane)), np.uint8(0)
        rest = unit - np.uint64(1) if plane < column[m.PLANES] - 1 else np.uint64(0)
        for i in range(rows):
            starts[i] = start = np.uint64(starts[i]) + codes[i] * unit
            marks[i] &= (start <= high) & (max(low, start) - start <= rest)
            is_doubtful = np.uint8(is_doubtful | marks[i] & ((start < low) | (high - start < rest)))
        if not is_doubtful:
            break


@helper
def _mark_by_range(at: Any, test: Any, column: Any) -> None:
    marks, codes = bytes_at(at + m.MARKS_AT), codes_at(at + m.CODES_AT)
    first, count = np.uint32(test[m.FIRST]), np.uint32(max(test[m.LAST] - test[m.FIRST] + 1, 0))
    null, rows = np.uint32(test[m.NULL_PASSES] - 1), int64s_at(at)[m.CHOSEN_COUNT]
    for i in range(rows + 63 & -64):
        marks[i] &= (np.uint32(codes[i] - first) < count) | (codes[i] == null)
    low, high = np.uint32(test[m.LOW_EDGE] or -1), np.uint32(test[m.HIGH_EDGE] or -1)
    is_doubtful = np.uint8(column[m.FORM] == m.BITS)
    for i in range(rows if test[m.LOW_EDGE] or test[m.HIGH_EDGE] else 0):
        is_doubtful = np.uint8(is_doubtful | marks[i] & ((codes[i] == low) | (codes[i] == high)))
    if is_doubtful and column[m.FORM] == m.WHOLE:
        _mark_by_planes(at, test, column)
    elif is_doubtful:
        load(at, column, m.AS_VALUE, at + m.SPARE_REGISTER_AT)
        values = int64s_at(at + m.SPARE_REGISTER_AT + m.VALUES_AT)
        step = not int64s_at(at + m.SPARE_REGISTER_AT)[m.IS_CONSTANT]
        least, most, is_float = test[m.LOW], test[m.HIGH], column[m.IS_FLOAT]
        for i in range(rows):
            rank = rank_of(values[i * step]) if is_float else values[i * step]
            marks[i] &= (least <= rank) & (rank <= most)


@helper
def _mark_by_list(at: Any, test: Any, column: Any) -> None:
    state, marks, codes = int64s_at(at), bytes_at(at + m.MARKS_AT), codes_at(at + m.CODES_AT)
    head, passed = head_of(column, 0, state[m.LEAF]), codes_at(test[m.PASSED])
    rows = state[m.CHOSEN_COUNT]
    least, most, first = np.int64(head[m.LEAST_CODE]), np.int64(head[m.MOST_CODE]), test[m.FIRST]
    if most - least < FEW_CODES and not head[m.SHAPE] & m.NULLS_BIT:
        bits = np.uint32(0)
        for code in range(max(least, first), min(most, test[m.LAST]) + 1):
            bits = np.uint32(
                bits | (passed[code - first + 1] > passed[code - first]) << code - least
            )
        for i in range(rows + 63 & -64):
            marks[i] &= np.uint8(bits >> np.uint32((codes[i] - least) & 31))
    else:
        past, null = np.uint32(test[m.LAST] - first + 1), np.uint32(test[m.NULL_PASSES] - 1)
        for i in range(rows):
            place = min(np.uint32(codes[i] - first), past)
            marks[i] &= (passed[place + 1] > passed[place]) | (codes[i] == null)


@routine
def count_set(flags: Any, count: Any) -> Any:
    found = count_bits(bits_at(flags + (count & -64)) & ~(-1 << (count & 63)))
    for first in range(0, count & -64, 64):
        found += count_bits(bits_at(flags + first))
    return found


@routine
def narrow(at: Any) -> None:
    """Keeps only those of the chosen rows that are marked."""
    state, marks, chosen = int64s_at(at), bytes_at(at + m.MARKS_AT), codes_at(at + m.CHOSEN_AT)
    count, kept = state[m.CHOSEN_COUNT], 0
    if count < state[m.ROWS]:
        for i in range(count):
            chosen[kept] = chosen[i]
            kept += marks[i]
    else:
        for i in range(64):
            marks[count + i] = 0
        for first in range(0, count, 64):
            found = bits_at(at + m.MARKS_AT + first)
            if count_bits(found) < 6:
                while found:
                    chosen[kept], kept = first + lowest_bit(found), kept + 1
                    found ^= 1 << lowest_bit(found)
            for i in range(8 if found else 0):  # eight rows are taken at a time, with no branch
                byte = found >> 8 * i & 255
                target = at + m.CHOSEN_AT + 4 * kept
                unpack_lanes(at + m.SET_BITS_AT + 32 * byte, 0, 7, first + 8 * i, target)
                kept += count_bits(byte)
    state[m.CHOSEN_COUNT] = kept
