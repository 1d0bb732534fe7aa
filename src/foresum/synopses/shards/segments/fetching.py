"""The part of the loop that reads the chosen rows of a leaf's pages into registers.

A block of a page is checked and charged for when a read first needs it. Jobs that share a stamp
share that.
"""

from typing import Any

import numpy as np

from foresum.native import helper, routine
from foresum.native.memory import (
    bytes_at,
    codes_at,
    doubles_at,
    int64s_at,
    lowest_bit,
    narrow_product,
    prefetch,
)
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments import pages

SPARSE = 16
"""If the chosen rows are on average more than so far apart, each is unpacked alone."""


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


@helper
def fetch(at: Any, column: Any, plane: Any) -> None:
    """Puts the codes of the chosen rows in `CODES_AT`."""
    fetch_rows(at, column, np.int64(plane), at + m.CHOSEN_AT, int64s_at(at)[m.CHOSEN_COUNT])


@routine
def fetch_rows(at: Any, column: Any, plane: Any, listed: Any, count: Any) -> None:
    """Does the same for any list of at least one row. A list of all the rows is not looked at.

    A trial for idleness ends as soon as it needs a page.
    """
    state, out = int64s_at(at), codes_at(at + m.CODES_AT)
    head, is_trial = head_of(column, plane, state[m.LEAF]), state[m.IDLENESS] != 0
    if is_trial and not is_constant(head):
        state[m.IDLENESS] = m.BUSY
    if is_trial or is_constant(head) or not _unpack(at, column, plane, codes_at(listed), count):
        code = head[m.MOST_CODE]
        for i in range(count):
            out[i] = code


@helper
def _unpack(at: Any, column: Any, plane: Any, chosen: Any, count: Any) -> bool:
    """Says whether the page is sound."""
    leaf, rows, out = int64s_at(at)[m.LEAF], int64s_at(at)[m.ROWS], codes_at(at + m.CODES_AT)
    head, page = head_of(column, plane, leaf), _page_of(column, plane, leaf)
    first, last, target, shape = 0, rows - 1, at + m.CODES_AT, np.int64(head[m.SHAPE])
    if count < rows:
        first, last, target = chosen[0], chosen[count - 1], at + m.PLACES_AT
    if shape & m.STEPS_BIT:
        if not fetch_steps(at, column, plane, last + 1, np.int64(m.TOP), target):
            return False
    elif (count - 1) * SPARSE <= last - first and count < rows:
        blocks = 0
        for i in range(count):
            blocks |= pages.blocks_of_rows(rows, shape, np.int64(chosen[i]), np.int64(chosen[i]))
        if not _check(at, column, plane, blocks):
            return False
        pages.unpack_some(page, head, rows, chosen, count, at + m.SPARE_LINES_AT, out)
        return True
    else:
        if not _check(at, column, plane, pages.blocks_of_rows(rows, shape, first, last)):
            return False
        pages.unpack(page, head, rows, first, last + 1, at + m.SPARE_LINES_AT, target)
    for i in range(count if count < rows else 0):
        out[i] = codes_at(target)[chosen[i]]
    return True


@routine
def fetch_steps(at: Any, column: Any, plane: Any, end: Any, most: Any, target: Any) -> Any:
    """Gives the rows that `unpack_steps` has read, or 0 if they are damaged."""
    leaf = int64s_at(at)[m.LEAF]
    head = head_of(column, plane, leaf)
    done, used = pages.unpack_steps(_page_of(column, plane, leaf), head, end, most, target)
    coming = int64s_at(at)[m.NEXT_LEAF]
    for line in range(0, used + 2 * m.LINE, m.LINE):
        prefetch(_page_of(column, plane, coming) + line)
    prefetch(_page_of(column, plane, coming + 1) - 8)  # which has its blocks' checksums
    blocks = pages.blocks_between(np.int64(head[m.SHAPE]) >> m.PATCHES_SHIFT, 0, used)
    return done if _check(at, column, plane, blocks) else 0


@helper
def is_constant(head: Any) -> Any:
    is_one = head[m.LEAST_CODE] == head[m.MOST_CODE]
    return not head[m.MOST_CODE] or (is_one and not head[m.SHAPE] & m.NULLS_BIT)


@helper
def _note_of(column: Any, plane: Any, leaf: Any) -> Any:
    return codes_at(column[m.FIRST_PLANE + plane * m.PLANE_SIZE + m.NOTES] + 4 * m.NOTE_SIZE * leaf)


@helper
def _page_of(column: Any, plane: Any, leaf: Any) -> Any:
    start = column[m.FIRST_PLANE + plane * m.PLANE_SIZE + m.PAGES]
    return start + 8 * _note_of(column, plane, leaf)[m.START]


@helper
def unit_of(column: Any, plane: Any) -> Any:
    return column[m.FIRST_PLANE + plane * m.PLANE_SIZE + m.UNIT]


@routine
def _check(at: Any, column: Any, plane: Any, blocks: Any) -> bool:
    """Says whether these blocks of the leaf's page are sound, and charges for them."""
    state = int64s_at(at)
    head, note = head_of(column, plane, state[m.LEAF]), _note_of(column, plane, state[m.LEAF])
    if note[m.READ_AT] != state[m.STAMP]:
        note[m.READ_AT], note[m.CHECKED] = state[m.STAMP], 0
        state[m.BYTES_READ] += 4 * m.HEAD_SIZE
    page, size = (
        _page_of(column, plane, state[m.LEAF]),
        pages.size_of(state[m.ROWS], np.int64(head[m.SHAPE])),
    )
    left, is_sound = blocks & ~np.int64(note[m.CHECKED]), True
    coming = _page_of(column, plane, state[m.NEXT_LEAF])  # the processor cannot foresee that read
    if left == pages.blocks_between(size, 0, size):
        for line in range(0, size + m.LINE, m.LINE):
            prefetch(coming + line)
        left, is_sound = 0, pages.checksum(page, size) == head[m.CHECKSUM]
        state[m.BYTES_READ] += size
    while left:
        block = lowest_bit(left)
        start, length = pages.block_at(size, block)
        is_sound &= pages.checksum(page + start, length) == codes_at(page + size)[block]
        state[m.BYTES_READ] += length + 4
        left ^= 1 << block
    if is_sound:
        note[m.CHECKED] |= blocks
    else:
        state[m.STATUS] = m.DAMAGED
    return is_sound


@routine
def load(at: Any, column: Any, mode: Any, register: Any) -> None:
    state, fields, codes = int64s_at(at), int64s_at(register), codes_at(at + m.CODES_AT)
    head, count = head_of(column, 0, state[m.LEAF]), state[m.CHOSEN_COUNT]
    has_nulls = head[m.SHAPE] & m.NULLS_BIT != 0
    planes = column[m.PLANES] if mode == m.AS_VALUE else 1
    if not head[m.MOST_CODE] or (mode == m.AS_PRESENCE and not has_nulls):
        make_constant(register, 0, not has_nulls)
        return
    if planes == 1 and is_constant(head):
        make_constant(register, 0, True)
        codes[0] = head[m.MOST_CODE]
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
    unit = unit_of(column, 0)
    base = column[m.ORIGIN] - unit
    if unit == 1:
        for i in range(count):
            out[i] = base + codes[i]
    else:
        for i in range(count):
            out[i] = base + codes[i] * unit
    for plane in range(1, column[m.PLANES] if mode == m.AS_VALUE else 1):
        fetch(at, column, plane)
        unit = unit_of(column, plane)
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
def _find_places(at: Any, column: Any, table: Any, planes: Any) -> None:
    """Puts in `RIVALS_AT` the places of the rows' results in a table, by so many planes."""
    state, codes, entries = int64s_at(at), codes_at(at + m.CODES_AT), int64s_at(column[m.ENTRIES])
    (start, unit), count = places_in(table, column), state[m.CHOSEN_COUNT]
    places = codes_at(at + m.RIVALS_AT)
    fetch(at, column, 0)
    if column[m.FORM] == m.LISTED:
        pay_for_entries(state, column, count)
        for i in range(count):
            places[i] = (start + entries[codes[i]]) & -np.int64(codes[i] != 0)
    else:
        for i in range(count):
            places[i] = np.uint32(start + unit * codes[i]) if codes[i] else np.uint32(0)
    for plane in range(1, planes):
        fetch(at, column, plane)
        unit = unit_of(column, plane) // table[m.STEP]
        for i in range(count):
            places[i] += narrow_product(unit, codes[i])


@routine
def map_column(at: Any, column: Any, table: Any, register: Any) -> None:
    """Looks up each row's result. No page is read if the leaf's bounds allow only one result."""
    state, fields, places = int64s_at(at), int64s_at(register), codes_at(at + m.RIVALS_AT)
    head, count = head_of(column, 0, state[m.LEAF]), state[m.CHOSEN_COUNT]
    results, known = int64s_at(table[m.RESULTS]), bytes_at(table[m.KNOWN])
    (start, unit), runs = places_in(table, column), codes_at(table[m.RUNS])
    has_nulls, planes = head[m.SHAPE] & m.NULLS_BIT != 0, 1
    least, place = start + unit * head[m.LEAST_CODE], start + unit * head[m.MOST_CODE]
    while planes < column[m.PLANES] and unit_of(column, planes - 1) > table[m.GRAIN]:
        finer, unit = head_of(column, planes, state[m.LEAF]), unit_of(column, planes)
        least += unit // table[m.STEP] * finer[m.LEAST_CODE]
        place += unit // table[m.STEP] * finer[m.MOST_CODE]
        planes += 1
    if not head[m.MOST_CODE]:
        is_same, place = True, 0
    elif column[m.FORM] == m.LISTED:
        is_same = is_constant(head)
        place = start + int64s_at(column[m.ENTRIES])[head[m.MOST_CODE]]
    else:
        is_same = not has_nulls and runs[least] == runs[place]
    if is_same:
        make_constant(register, results[place], known[place] != 0 if table[m.KNOWN] else place != 0)
        return
    _find_places(at, column, table, planes)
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
