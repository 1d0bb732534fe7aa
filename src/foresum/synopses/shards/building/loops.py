"""The compiled loops that put rows into records and take them out. No query needs them."""

import numpy as np

from foresum.native import Bytes, Codes, Int64s, compiled, on_demand, word

FIELD_WORDS = 5
"""A field is described by its number, its word, its shift, its mask and its base."""
BLOCK = 256

on_demand(__name__)


@compiled
def put_field(codes: Codes, values: Int64s, base: int, shift: int, words: Int64s) -> None:
    for i in range(len(codes)):
        code = codes[i]
        words[i] |= (values[code] - base) * (code != 0) << shift


@compiled
def scatter(words: Int64s, stride: int, slots: Codes, cursors: Int64s, out: Int64s) -> None:
    """Appends each row's record to its slot. `words` has every row's first word, and so on."""
    count = len(slots)
    for i in range(count):
        at = cursors[slots[i]] * stride
        cursors[slots[i]] += 1
        for place in range(stride):
            out[np.uint64(at + place)] = words[np.uint64(place * count + i)]


@compiled
def take_fields(
    data: Bytes,
    count: int,
    stride: int,
    fields: Int64s,
    rows: Int64s,
    out: Int64s,
    length: int,
    start: int,
) -> None:
    """Each row of `out` has `length` values, and these records fill it from `start`.

    `rows` has the row for each field's number.
    """
    for first in range(0, count, BLOCK):
        for field in range(0, len(fields), FIELD_WORDS):
            at, place = rows[fields[field]] * length + start, fields[field + 1]
            shift, mask, base = np.uint64(fields[field + 2]), fields[field + 3], fields[field + 4]
            for i in range(first, min(first + BLOCK, count)):
                bits = np.int64(word(data, 8 * (i * stride + place)) >> shift)
                out[np.uint64(at + i)] = (bits & mask) + base
