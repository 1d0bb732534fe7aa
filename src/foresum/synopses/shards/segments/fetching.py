"""The part of the loop that reads the chosen rows of a leaf's pages into registers.

A page is checked and charged for when a read first meets it. Jobs that share a stamp share that.
"""

from typing import Any

import numpy as np

from foresum.native import helper, routine
from foresum.native.memory import bytes_at, codes_at, doubles_at, int64s_at, prefetch
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.pages import checksum, size_of, unpack, unpack_some

SPARSE = 16
"""If fewer than one row in so many are chosen, each is unpacked alone."""


@helper
def padded(count: Any) -> Any:
    """A loop that may run past its last row does so, and then ends with whole vectors."""
    return count + 15 & -16


@helper
def column_at(at: Any, slot: Any) -> Any:
    state = int64s_at(at)
    return int64s_at(int64s_at(state[m.COLUMNS])[slot] + 8 * m.COLUMN_SIZE * state[m.SEGMENT])


@helper
def head_of(column: Any, plane: Any, leaf: Any) -> Any:
    return codes_at(column[m.FIRST_PLANE + plane * m.PLANE_SIZE + m.HEADS] + 4 * m.HEAD_SIZE * leaf)


@helper
def value_of(form: Any, scale: Any, number: Any) -> Any:
    """Gives a float as its bits."""
    if form == m.SCALED:
        return np.float64(number / scale).view(np.int64)
    if form == m.SINGLE:
        narrow = np.int32(number if number >= 0 else -(2**31) - number)
        return np.float64(narrow.view(np.float32)).view(np.int64)
    return m.BOTTOM - number if form == m.DOUBLE and number < 0 else number


@helper
def rank_of(bits: Any) -> Any:
    """Orders doubles as DuckDB does: the zeros are equal, and so are NaNs, which come last."""
    size = bits & m.TOP
    return 0x7FF8 << 48 if size > 0x7FF0 << 48 else -size if bits < 0 else size


@helper
def end_of(column: Any, code: Any, is_high: Any) -> Any:
    """Gives the least or greatest number that a row with this code of the first plane may have."""
    unit = column[m.FIRST_PLANE + m.UNIT]
    low = column[m.ORIGIN] + (code - 1) * unit
    rest = np.int64(min(np.uint64(unit - 1), np.uint64(column[m.MOST] - low)))
    return low + rest if is_high and column[m.PLANES] > 1 else max(low, column[m.LEAST])


@helper
def pay_for_entries(state: Any, column: Any, count: Any) -> None:
    """Charges so many entries of a dictionary, although the process keeps it decoded."""
    if column[m.PAID_AT] != state[m.STAMP]:
        column[m.PAID_AT], column[m.UNPAID] = state[m.STAMP], column[m.DICTIONARY_BYTES]
    due = min(column[m.UNPAID], count * column[m.DICTIONARY_BYTES] // max(column[m.CODES], 1) + 1)
    column[m.UNPAID] -= due
    state[m.BYTES_READ] += due


@helper
def make_constant(register: Any, value: Any, is_valid: Any) -> None:
    fields = int64s_at(register)
    fields[m.NULLS], fields[m.IS_CONSTANT], fields[m.FILLED] = m.NONE if is_valid else m.ALL, 1, 1
    int64s_at(register + m.VALUES_AT)[0] = value


@routine
def settle(register: Any, count: Any) -> None:
    """Notes which rows are null, once the register's flags have been written."""
    valid, found = bytes_at(register + m.VALID_AT), np.uint16(0)
    for i in range(count):
        found = np.uint16(found + valid[i])
    int64s_at(register)[m.NULLS] = m.NONE if found == count else m.SOME
    if not found:
        make_constant(register, 0, False)


@routine
def fetch(at: Any, column: Any, plane: Any) -> None:
    """Puts the codes of the chosen rows in `CODES_AT`."""
    state, out, chosen = int64s_at(at), codes_at(at + m.CODES_AT), codes_at(at + m.CHOSEN_AT)
    head, rows, count = head_of(column, plane, state[m.LEAF]), state[m.ROWS], state[m.CHOSEN_COUNT]
    page = 0 if is_constant(head) else _opened(state, column, plane)
    if not page:
        code = head[m.MOST_CODE]
        for i in range(count):
            out[i] = code
    elif count == rows:
        unpack(page, head, rows, at + m.CODES_AT)
    elif count * SPARSE < rows and not head[m.SHAPE] & m.STEPS_BIT:
        unpack_some(page, head, rows, chosen, count, out)
    else:
        unpack(page, head, rows, at + m.PLACES_AT)
        for i in range(count):
            out[i] = codes_at(at + m.PLACES_AT)[chosen[i]]


@helper
def is_constant(head: Any) -> Any:
    is_one = head[m.LEAST_CODE] == head[m.MOST_CODE]
    return not head[m.MOST_CODE] or (is_one and not head[m.SHAPE] & m.NULLS_BIT)


@helper
def _opened(state: Any, column: Any, plane: Any) -> Any:
    """Gives the address of the leaf's page, or 0 if that is damaged."""
    own, head = m.FIRST_PLANE + plane * m.PLANE_SIZE, head_of(column, plane, state[m.LEAF])
    note = codes_at(column[own + m.NOTES] + 4 * m.NOTE_SIZE * state[m.LEAF])
    page = column[own + m.PAGES] + 8 * note[m.START]
    if note[m.READ_AT] != state[m.STAMP]:
        size = size_of(state[m.ROWS], np.int64(head[m.SHAPE]))
        coming = 8 * codes_at(column[own + m.NOTES])[m.NOTE_SIZE * state[m.NEXT_LEAF] + m.START]
        for at in range(coming, coming + size, 64):  # the processor cannot foresee so short a read
            prefetch(column[own + m.PAGES] + at)
        if checksum(page, size) != head[m.CHECKSUM]:
            state[m.STATUS] = m.DAMAGED
            return 0
        note[m.READ_AT] = state[m.STAMP]
        state[m.BYTES_READ] += size + 4 * m.HEAD_SIZE
    return page


@routine
def load(at: Any, column: Any, mode: Any, register: Any) -> None:
    state, fields, codes = int64s_at(at), int64s_at(register), codes_at(at + m.CODES_AT)
    head, count = head_of(column, 0, state[m.LEAF]), state[m.CHOSEN_COUNT]
    has_nulls = head[m.SHAPE] & m.NULLS_BIT != 0
    planes = column[m.PLANES] if mode == m.AS_VALUE else 1
    if not head[m.MOST_CODE] or (mode == m.AS_PRESENCE and not has_nulls):
        make_constant(register, 0, not has_nulls)
        return
    if mode >= m.AS_FLOOR or (planes == 1 and is_constant(head)):
        make_constant(register, 0, True)
        codes[0] = head[m.LEAST_CODE if mode == m.AS_FLOOR else m.MOST_CODE]
        count, has_nulls = 1, False
    else:
        fetch(at, column, 0)
        fields[m.NULLS], fields[m.IS_CONSTANT] = m.NONE, 0
    valid = bytes_at(register + m.VALID_AT)
    for i in range(count if has_nulls else 0):
        valid[i] = codes[i] != 0
    if column[m.FORM] == m.LISTED:
        _look_up(at, column, mode, register + m.VALUES_AT, count)
    else:
        _add_planes(at, column, mode, register + m.VALUES_AT, padded(count))
        _make_floats(column, register + m.VALUES_AT, padded(count))
    if has_nulls:
        settle(register, count)


@helper
def _look_up(at: Any, column: Any, mode: Any, values: Any, count: Any) -> None:
    codes, out = codes_at(at + m.CODES_AT), int64s_at(values)
    entries, numbers = int64s_at(column[m.ENTRIES]), codes_at(column[m.NUMBERS])
    is_own = mode == m.AS_PRESENCE or (mode == m.AS_NUMBER and not column[m.NUMBERS])
    if mode == m.AS_CODE or is_own:
        for i in range(padded(count)):
            out[i] = codes[i]
    elif mode == m.AS_NUMBER:
        for i in range(count):
            out[i] = numbers[codes[i]]
    else:
        for i in range(count):
            out[i] = entries[codes[i]]
    if not is_own:
        pay_for_entries(int64s_at(at), column, column[m.CODES] if mode == m.AS_CODE else count)


@helper
def _add_planes(at: Any, column: Any, mode: Any, values: Any, count: Any) -> None:
    codes, out = codes_at(at + m.CODES_AT), int64s_at(values)
    unit, least, most = column[m.FIRST_PLANE + m.UNIT], column[m.LEAST], column[m.MOST]
    base = column[m.ORIGIN] - unit
    if unit == 1:
        for i in range(count):
            out[i] = base + codes[i]
    else:
        for i in range(count):
            out[i] = base + codes[i] * unit
    if mode != m.AS_VALUE:
        rest = np.uint64(unit - 1 if mode in (m.AS_MOST, m.AS_CEILING) else 0)
        for i in range(count):
            out[i] = max(out[i] + np.int64(min(rest, np.uint64(most - out[i]))), least)
    for plane in range(1, column[m.PLANES] if mode == m.AS_VALUE else 1):
        fetch(at, column, plane)
        unit = column[m.FIRST_PLANE + plane * m.PLANE_SIZE + m.UNIT]
        for i in range(count):
            out[i] += codes[i] * unit


@helper
def _make_floats(column: Any, values: Any, count: Any) -> None:
    out, scale = int64s_at(values), np.float64(column[m.SCALE])
    for i in range(count if column[m.FORM] == m.SCALED else 0):
        doubles_at(values)[i] = out[i] / scale
    for i in range(count if column[m.FORM] == m.SINGLE else 0):
        out[i] = value_of(m.SINGLE, 1, out[i])
    for i in range(count if column[m.FORM] == m.DOUBLE and column[m.LEAST] < 0 else 0):
        out[i] = value_of(m.DOUBLE, 1, out[i])


@helper
def places_in(table: Any, column: Any) -> Any:
    """Gives a and b such that a table has the result for x at `a + b * x`.

    That x is the entry of a code that is not null, or the code itself if there is no dictionary.
    """
    unit, origin, step = column[m.FIRST_PLANE + m.UNIT], column[m.ORIGIN], table[m.STEP]
    if column[m.FORM] == m.LISTED:
        return 1 - table[m.BASE], unit
    if step > 1:
        unit, origin = unit // step, origin // step
    return origin - unit + 1 - table[m.BASE], unit


@helper
def _find_places(at: Any, column: Any, table: Any) -> None:
    """Replaces the codes that were fetched by the places of their results in a table."""
    state, codes, entries = int64s_at(at), codes_at(at + m.CODES_AT), int64s_at(column[m.ENTRIES])
    (start, unit), count = places_in(table, column), state[m.CHOSEN_COUNT]
    if column[m.FORM] == m.LISTED:
        pay_for_entries(state, column, count)
        for i in range(count):
            codes[i] = (start + entries[codes[i]]) & -np.int64(codes[i] != 0)
    else:
        for i in range(count):
            codes[i] = np.uint32(start + unit * codes[i]) if codes[i] else np.uint32(0)


@routine
def map_column(at: Any, column: Any, table: Any, register: Any) -> None:
    """Looks up each row's result. No page is read if the leaf's bounds allow only one result."""
    state, fields, places = int64s_at(at), int64s_at(register), codes_at(at + m.CODES_AT)
    head, count = head_of(column, 0, state[m.LEAF]), state[m.CHOSEN_COUNT]
    results, known = int64s_at(table[m.RESULTS]), bytes_at(table[m.KNOWN])
    (start, unit), runs = places_in(table, column), codes_at(table[m.RUNS])
    has_nulls, place = head[m.SHAPE] & m.NULLS_BIT != 0, start + unit * head[m.MOST_CODE]
    if not head[m.MOST_CODE]:
        is_same, place = True, 0
    elif column[m.FORM] == m.LISTED:
        is_same = is_constant(head)
        place = start + int64s_at(column[m.ENTRIES])[head[m.MOST_CODE]]
    else:
        is_same = not has_nulls and runs[start + unit * head[m.LEAST_CODE]] == runs[place]
    if is_same:
        make_constant(register, results[place], known[place] != 0 if table[m.KNOWN] else place != 0)
        return
    fetch(at, column, 0)
    _find_places(at, column, table)
    out, valid = int64s_at(register + m.VALUES_AT), bytes_at(register + m.VALID_AT)
    for i in range(count):
        out[i] = results[places[i]]
    fields[m.NULLS], fields[m.IS_CONSTANT] = m.NONE, 0
    if table[m.KNOWN]:
        for i in range(count):
            valid[i] = known[places[i]]
    elif has_nulls:
        for i in range(count):
            valid[i] = places[i] != 0
    if has_nulls or table[m.KNOWN]:
        settle(register, count)
