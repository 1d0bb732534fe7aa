"""A column's values as planes of small codes, in the forms that `file.Stored` lists.

A wide column is cut so that its first planes are of use alone. They have the day, hour and minute
of a time, or the sign, exponent and first eight bits of a float. Most filters and keys then need no
other.
"""

from math import gcd, log2
from typing import NamedTuple

import numpy as np
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.native import Bytes, Codes, Doubles, Int64s
from foresum.scan.decode import Numbering, Texts, Vector
from foresum.scan.decode.vector import take
from foresum.synopses.shards.segments import coding
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.file import Stored

MOST_CODES, MOST_DECIMALS = 2**31, 6
GLANCE = 4096
"""So many rows say whether a dictionary or a scale is worth trying."""
SPARE_BITS = 3
"""A dictionary must save so many bits a row, as every read of the column pays for it."""
PERIODS = (1440, 60, 1)
"""A time has a plane for each of these numbers of minutes, of which it spans more than half."""
_UNITS = {m.SINGLE: (2**15, 1), m.DOUBLE: (2**44, 2**22, 1)}
_MINUTES = {"TIMESTAMP_S": 60, "TIMESTAMP_MS": 60 * 10**3, "TIMESTAMP_NS": 60 * 10**9}


class Encoded(NamedTuple):
    stored: Stored
    units: tuple[int, ...]
    planes: list[Codes]
    rising: Int64s = np.zeros(0, np.int64)
    """A dictionary has these entries, or its texts end at these bytes."""
    text: Bytes = np.zeros(0, np.uint8)
    classes: Codes = np.zeros(0, np.uint32)


def minute_of(kind: str) -> int:
    """Gives a minute in the ticks of this type, or 0 if it is not a time."""
    return _MINUTES.get(kind, 60 * 10**6) if kind.startswith("TIMESTAMP") else 0


def ranks_of(bits: Int64s) -> Int64s:
    """Turns the bits of doubles into integers in their order, and back. Both zeros give 0."""
    return np.where(bits < 0, m.BOTTOM - bits, bits)


def encode_texts(vector: Vector, texts: Texts) -> Encoded:
    counts, is_used = coding.tally(vector.codes, len(vector.values) - 1), np.zeros(len(texts), bool)
    is_used[vector.values[counts > 0]] = True
    used = np.flatnonzero(is_used[1:]) + 1
    entries = texts.array().take(used)
    order, codes = pc.sort_indices(entries), np.zeros(len(texts), np.uint32)
    codes[used[order.to_numpy()]] = np.arange(1, len(used) + 1)
    _, ends, data = entries.take(order).buffers()
    offsets = np.frombuffer(ends, np.int64, len(used) + 1)
    stored = Stored(m.LISTED, codes=len(used), nulls=int(counts[0]))
    heap = np.frombuffer(data or b"", np.uint8)[: offsets[-1]]
    return Encoded(stored, (1,), [take(codes[vector.values], vector.codes)], offsets[1:], heap)


def encode_numbers(values: np.ndarray, minute: int, is_id: bool) -> Encoded:
    """None of the values is null. An id always gets a dictionary."""
    is_float = values.dtype.kind == "f"
    values = values.astype(np.float64 if is_float else np.int64, "C", copy=False)
    form, scale, numbers = _whole_floats(values) if is_float else (m.WHOLE, 1, values)
    least, most = coding.ends(numbers)
    stored = Stored(form, is_float, least=least, most=most, scale=scale)
    origin, units = _cuts(stored, numbers[:: len(numbers) // 64 + 1], minute)
    may_list = not minute and form not in (m.BITS, m.SCALED)
    if is_id or (may_list and _repeats(numbers, (most - least) // units[-1] + 1)):
        return _listed_numbers(stored, ranks_of(values.view(np.int64)) if is_float else values)
    while True:
        planes, scratch = (
            np.empty((len(units), len(numbers)), np.uint32),
            np.empty(coding.BLOCK, np.int64),
        )
        if not coding.cut(numbers, origin, np.array(units, np.int64), scratch, planes):
            count = (most - origin) // units[0] + 1 if len(numbers) else 0
            return Encoded(replace(stored, origin=origin, codes=count), units, list(planes))
        origin, units = _cuts(stored, numbers, minute)


def with_nulls(column: Encoded, places: Codes, rows: int) -> Encoded:
    """Puts the column's codes at these places among so many rows."""
    planes = [np.zeros(rows, np.uint32) for _ in column.planes]
    for codes, out in zip(column.planes, planes, strict=True):
        coding.scatter(codes, places, out)
    return column._replace(stored=replace(column.stored, nulls=rows - len(places)), planes=planes)


def _cuts(stored: Stored, numbers: Int64s, minute: int) -> tuple[int, tuple[int, ...]]:
    """Gives the origin, and the unit of each plane, that would hold these of its numbers."""
    origin, span = stored.least, stored.most - stored.least
    if units := _UNITS.get(stored.form):  # a code ends at a round number, for the sake of `>`
        return (origin - 1) // units[0] * units[0] + 1, units
    margin = PERIODS[0] * minute
    by_minute = minute and span // minute < MOST_CODES - 2 * PERIODS[0]
    by_minute = by_minute and m.BOTTOM + margin < origin and stored.most < m.TOP - margin
    periods = [n * minute for n in PERIODS if by_minute and (n == 1 or 2 * span > n * minute)]
    origin -= origin % periods[0] if periods else 0
    common = int(np.gcd.reduce((numbers - origin).view(np.uint64)))
    step = gcd(stored.most - origin, common, minute if by_minute else 0)
    step = step if 1 < step < 2**40 else 1
    count = (minute if by_minute else span) // step
    shifts = [44] * (count >= 2**52) + [22] * (count >= MOST_CODES - 2) + [0]
    coarse = [period for period in periods if step < period]
    return origin, (*coarse, *(step << shift for shift in shifts))


@np.errstate(all="ignore")
def _whole_floats(values: Doubles) -> tuple[int, int, Int64s]:
    def is_same(a: Doubles, b: Doubles) -> bool:
        return np.array_equal(a.view(np.int64), b.view(np.int64))

    def scaled(some: Doubles, scale: int) -> Int64s:
        return np.asarray(np.rint(some * scale), np.int64)

    few, bits = values[:: len(values) // 64 + 1].copy(), values.view(np.int64)
    for scale in (10**decimals for decimals in range(MOST_DECIMALS + 1)):
        if all(is_same(scaled(some, scale) / scale, some) for some in (few, values)):
            return m.SCALED, scale, scaled(values, scale)
    is_signed = bits.min() < 0
    if is_signed and ((bits < 0) & ~(values < 0)).any():  # a zero or a NaN has a sign
        return m.BITS, 1, bits
    if all(is_same(some.astype(np.float32).astype(np.float64), some) for some in (few, values)):
        narrow = values.astype(np.float32).view(np.int32).astype(np.int64)
        return m.SINGLE, 1, np.where(narrow < 0, -(2**31) - narrow, narrow) if is_signed else narrow
    return m.DOUBLE, 1, ranks_of(bits) if is_signed else bits


def _repeats(numbers: Int64s, span: int) -> bool:
    """Says whether a dictionary should be much the smaller."""
    if span < 2**16:
        return False
    few = np.sort(numbers[:: len(numbers) // GLANCE + 1])
    is_same = np.concatenate([[False], few[1:] == few[:-1], [False]])
    unseen = np.count_nonzero(~is_same[1:] & ~is_same[:-1]) / len(few)
    entries = len(few) - np.count_nonzero(is_same) + unseen * (len(numbers) - len(few))
    saved = log2(span / entries) * (1 - entries / len(numbers))
    return bool(unseen < 0.1 and saved > SPARE_BITS)


def _listed_numbers(stored: Stored, values: Int64s) -> Encoded:
    numbering = Numbering()
    numbers = numbering.number(values)
    order, codes = np.argsort(numbering.values[1:]) + 1, np.zeros(len(numbering), np.uint32)
    codes[order] = np.arange(1, len(numbering))
    stored = replace(stored, form=m.LISTED, codes=len(order))
    return Encoded(stored, (1,), [take(codes, numbers)], numbering.values[order])
