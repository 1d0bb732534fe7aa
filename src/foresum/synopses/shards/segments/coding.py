"""The compiled loops that turn a new segment's values into codes. No job waits for them."""

import numpy as np

from foresum.native import Codes, Doubles, Int64s, compiled, on_demand

on_demand(__name__)

BLOCK = 2048


def tally(codes: Codes, most: int) -> Codes:
    """Counts the rows that have each code, from 0 to `most`."""
    _tally(codes, counts := np.zeros((most + 1, 2), np.uint32))
    return counts[:, 0] + counts[:, 1]


@compiled
def _tally(codes: Codes, counts: Codes) -> None:
    for i in range(len(codes)):
        counts[np.uint64(2 * codes[i] + (i & 1))] += 1


def ends(numbers: Int64s) -> tuple[int, int]:
    """Gives the least and the greatest in one pass, or zeros if there are none."""
    _ends(numbers, found := np.full(2, numbers[0] if len(numbers) else 0))
    return int(found[0]), int(found[1])


@compiled
def _ends(numbers: Int64s, found: Int64s) -> None:
    least, most = found[0], found[1]
    for i in range(len(numbers)):
        least, most = min(least, numbers[i]), max(most, numbers[i])
    found[0], found[1] = least, most


@compiled
def scatter(values: Codes, places: Codes, out: Codes) -> None:
    for i in range(len(places)):
        out[places[i]] = values[i]


@compiled
def cut(numbers: Int64s, origin: int, units: Int64s, left: Int64s, planes: Codes) -> int:
    """Puts each number's code in each plane. Gives 0 if the last unit leaves no remainder."""
    lost = 0
    for first in range(0, len(numbers), BLOCK):
        own, seen = numbers[first : first + BLOCK], 0
        for i in range(len(own)):
            left[i] = np.uint64(own[i]) - np.uint64(origin)
            seen |= left[i]
        for plane in range(len(units)):
            out, unit, shift = planes[plane * len(numbers) + first :], np.uint64(units[plane]), 0
            one = np.uint64(plane == 0)
            while units[plane] >> shift > 1:
                shift += 1
            is_power = units[plane] == 1 << shift
            for i in range(len(own) if is_power else 0):
                out[i] = (np.uint64(left[i]) >> np.uint64(shift)) + one
                left[i] &= (1 << shift) - 1
            is_short = not is_power and seen >> 52 == 0  # doubles then divide exactly enough
            for i in range(len(own) if is_short else 0):
                whole = np.int64(np.float64(left[i]) / np.float64(unit))
                out[i], left[i] = np.uint64(whole) + one, left[i] - whole * np.int64(unit)
            for i in range(0 if is_power or is_short else len(own)):
                code = np.uint64(left[i]) // unit
                out[i], left[i] = code + one, np.uint64(left[i]) - code * unit
        for i in range(len(own)):
            lost |= left[i]
    return lost


@compiled
def add_sizes(values: Doubles, owners: Codes, totals: Doubles) -> None:
    """Owner 0 stands for the spread rows, and gets only the largest of them."""
    largest = 0
    for i in range(len(values)):
        largest = max(largest, np.float64(abs(values[i])).view(np.int64) * (owners[i] == 0))
    for i in range(len(values)):
        totals[owners[i]] += abs(values[i])
    totals[0] = np.int64(largest).view(np.float64)
