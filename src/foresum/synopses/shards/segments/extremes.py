"""The part of the loop that keeps each group's least or greatest value, in its total at X.

That total has the greatest XOR of a value's rank with Y, as unsigned, so that a new one has none.
"""

from typing import Any

import numpy as np

from foresum.native import helper, routine
from foresum.native.memory import bits_at, bytes_at, codes_at, int64s_at, lowest_bit, narrow_product
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.adding import LANES, groups_of
from foresum.synopses.shards.segments.computing import valid_of, values_of
from foresum.synopses.shards.segments.fetching import (
    column_at,
    fetch_rows,
    head_of,
    pay_for_entries,
    rank_of,
    unit_of,
    value_of,
)
from foresum.synopses.shards.segments.pages import rest_unit
from foresum.synopses.shards.segments.selecting import count_set


@routine
def keep_best(at: Any, code: Any) -> None:
    """Takes the ranks from a register."""
    state, flip, nulls = int64s_at(at), code[m.Y], int64s_at(code[m.A])[m.NULLS]
    totals, ranks = int64s_at(state[m.TOTALS] + 8 * code[m.X]), int64s_at(at + m.LOWS_AT)
    count, groups = state[m.CHOSEN_COUNT] * (nulls != m.ALL), codes_at(at + m.GROUPS_AT)
    values, valid = int64s_at(values_of(code[m.A], count)), valid_of(at, code[m.A])
    best = np.uint64(0)
    for i in range(count):
        ranks[i] = (values[i] ^ flip) & -np.int64(valid[i])
        best = max(best, np.uint64(ranks[i]))
    if count and state[m.IS_ONE_GROUP]:
        count, ranks[0], groups[0] = 1, best, state[m.FIXED_GROUP]
    for i in range(count):
        if np.uint64(ranks[i]) > np.uint64(totals[groups[i]]):
            totals[groups[i]] = ranks[i]


@routine
def keep_best_of(at: Any, code: Any) -> None:
    """Takes the ranks from the column in slot Z, whose codes must be in the order of their values.

    A row is a *rival* while what has been read of it might beat its group. So the page's head
    rules out most leaves, and each plane is read only for the rivals that the one before has left.
    """
    state, flip, column = int64s_at(at), code[m.Y], column_at(at, code[m.Z])
    totals, head = int64s_at(state[m.TOTALS] + 8 * code[m.X]), head_of(column, 0, state[m.LEAF])
    if not head[m.MOST_CODE]:
        return
    unit, count = unit_of(column, 0), state[m.CHOSEN_COUNT]
    base = 0 if column[m.FORM] == m.LISTED else column[m.ORIGIN] - unit
    hope = base + unit * head[m.MOST_CODE if flip < 0 else m.LEAST_CODE]
    if _bound(column, hope, _rest(at, column, 0, flip), flip) <= _weakest(at, code[m.X]):
        return
    starts = int64s_at(at + m.LOWS_AT)
    rows, chosen = codes_at(at + m.RIVALS_AT), codes_at(at + m.CHOSEN_AT)
    owners, groups, lane = codes_at(at + m.RIVAL_GROUPS_AT), groups_of(at), state[m.LANE_STRIDE]
    is_whole = count == state[m.ROWS]
    for i in range(count):
        rows[i], starts[i] = np.uint32(i) if is_whole else chosen[i], base
        owners[i] = groups[i] - narrow_product(i & LANES - 1, lane)
    if column[m.FORM] == m.LISTED:
        pay_for_entries(state, column, count)
    for plane in range(column[m.PLANES]):
        fetch_rows(at, column, plane, at + m.RIVALS_AT, count)
        _mark_rivals(at, code, plane, count)
        count = _keep_rivals(at, count)
        if not count:
            return
    for i in range(count):
        totals[owners[i]] = max(np.uint64(totals[owners[i]]), _bound(column, starts[i], 0, flip))


@routine
def _mark_rivals(at: Any, code: Any, plane: Any, count: Any) -> None:
    """Adds to each rival's number the code that was just fetched."""
    column, flip = column_at(at, code[m.Z]), code[m.Y]
    totals, marks = int64s_at(int64s_at(at)[m.TOTALS] + 8 * code[m.X]), bytes_at(at + m.MARKS_AT)
    codes, owners = codes_at(at + m.CODES_AT), codes_at(at + m.RIVAL_GROUPS_AT)
    starts, bounds = int64s_at(at + m.LOWS_AT), int64s_at(at + m.HIGHS_AT)
    unit, rest = unit_of(column, plane), _rest(at, column, plane, flip)
    is_plain = column[m.FORM] == m.WHOLE and column[m.MOST] <= m.TOP - rest
    for i in range(count):
        starts[i] += codes[i] * unit
        bounds[i] = starts[i] + rest ^ flip
    for i in range(0 if is_plain else count):
        bounds[i] = _bound(column, starts[i], rest, flip)
    for i in range(count):
        is_better = np.uint64(bounds[i]) > np.uint64(totals[owners[i]])
        marks[i] = is_better & ((plane != 0) | (codes[i] != 0))


@routine
def _keep_rivals(at: Any, count: Any) -> Any:
    """Keeps only those that are marked, and counts them."""
    rows, owners = codes_at(at + m.RIVALS_AT), codes_at(at + m.RIVAL_GROUPS_AT)
    starts, kept = int64s_at(at + m.LOWS_AT), 0
    if count_set(at + m.MARKS_AT, count) == count:
        return count
    for i in range(64):
        bytes_at(at + m.MARKS_AT)[count + i] = 0
    for first in range(0, count, 64):
        found = bits_at(at + m.MARKS_AT + first)
        while found:
            i = first + lowest_bit(found)
            rows[kept], owners[kept], starts[kept] = rows[i], owners[i], starts[i]
            kept, found = kept + 1, found ^ 1 << lowest_bit(found)
    return kept


@helper
def _rest(at: Any, column: Any, plane: Any, flip: Any) -> Any:
    """Gives the best that the planes after this one may add to a number of the leaf."""
    most = unit_of(column, plane) - 1 if plane < column[m.PLANES] - 1 else 0
    if plane or not column[m.RESTS]:
        return most * (flip < 0)
    parts = codes_at(column[m.RESTS])[2 * int64s_at(at)[m.LEAF] + (flip < 0)]
    return min(parts * rest_unit(unit_of(column, 0)), most)


@helper
def _bound(column: Any, start: Any, rest: Any, flip: Any) -> Any:
    """Gives the total for the number that is `rest` above `start`, or for a listed code."""
    if column[m.FORM] == m.LISTED:
        value = int64s_at(column[m.ENTRIES])[start]
    else:
        more = min(np.uint64(rest), np.uint64(column[m.MOST]) - np.uint64(start))
        number = max(start + np.int64(more), column[m.LEAST])
        value = value_of(column[m.FORM], column[m.SCALE], number)
    return np.uint64((rank_of(value) if column[m.IS_FLOAT] else value) ^ flip)


@routine
def _weakest(at: Any, place: Any) -> Any:
    """Gives a total that the groups of all the chosen rows have reached, in their first lanes."""
    state, groups, least = int64s_at(at), codes_at(at + m.GROUPS_AT), ~np.uint64(0)
    counts, totals = int64s_at(state[m.TOTALS]), int64s_at(state[m.TOTALS] + 8 * place)
    count, lane = state[m.CHOSEN_COUNT], state[m.LANE_STRIDE]
    if state[m.IS_ONE_GROUP]:
        return np.uint64(totals[state[m.FIXED_GROUP]])
    first, last = np.uint32(2**32 - 1), np.uint32(0)
    for i in range(count if lane else 0):
        group = np.uint32(groups[i] - narrow_product(i & LANES - 1, lane))
        first, last = min(first, group), max(last, group)
    if np.int64(last) - np.int64(first) < count * lane and lane:  # the groups are the fewer
        for own in range(np.int64(first), np.int64(last) + 1, LANES * lane):
            rows = 0
            for each in range(LANES):
                rows |= counts[own + each * lane]
            least = min(least, np.uint64(totals[own] if rows else -1))
        return least
    for i in range(count):
        least = min(least, np.uint64(totals[groups[i] - narrow_product(i & LANES - 1, lane)]))
    return least
