"""Compiled loops over the pages of a flat Parquet column. Each gives -1 for bytes it cannot read.

They trust nothing in the bytes: every length and code is checked before it is used. Buffers end in
`SLACK` spare bytes, so that a whole word can be loaded at any place in them.

A table of pages has a row of `FIELDS` numbers for each. Null is code 0, and the values of
dictionary pages and plain pages take the codes from 1 on, in the order in which they are stored.
"""

from typing import Any

import numpy as np

from foresum.native import Bytes, Codes, Int64s, compiled, helper, word

SLACK = 64
KIND, SIZE, STORED, START, COUNT, ENCODING, LEVELS, IS_COMPRESSED, VALUES_AT, VALUES = range(10)
FIELDS = 10
"""A page's kind; its bytes, uncompressed and as stored; where they start; its rows or entries and
their encoding; in version 2, the bytes of its levels and whether the rest is compressed; and last,
where its plain values start and how many they are."""
DATA, DICTIONARY, DATA_V2 = 0, 2, 3
PLAIN, PLAIN_DICTIONARY, RLE, RLE_DICTIONARY = 0, 2, 3, 8
SIGNED, UNSIGNED, BIG_ENDIAN = range(3)

_TRUE, _FALSE, _BYTE, _I16, _I64, _DOUBLE, _BINARY, _STRUCT = 1, 2, 3, 4, 6, 7, 8, 12
"""Types in Thrift's compact protocol."""


@helper
def _length(data: Bytes, at: int) -> Any:
    return np.int64(word(data, at) & np.uint64(0xFFFFFFFF))


@helper
def _varint(data: Bytes, at: int) -> tuple[Any, int]:
    """Its value, and where it ends. It reads ten bytes at most."""
    value = np.int64(0)
    for i in range(10):
        value |= np.int64(data[at + i] & 127) << 7 * i
        if data[at + i] < 128:
            return value, at + i + 1
    return value, len(data)


@helper
def _note(page: Int64s, outer: int, field: int, value: int) -> None:
    """Keep a header's field. `outer` is the field that holds its struct, or 0 at the top."""
    if outer == 0 and 1 <= field <= 3:
        page[KIND + field - 1] = value
    elif (outer == 5 or outer == 7 or outer == 8) and field == 1:
        page[COUNT] = value
    elif ((outer == 5 or outer == 7) and field == 2) or (outer == 8 and field == 4):
        page[ENCODING] = value
    elif outer == 8 and field == 5:
        page[LEVELS] = value
    elif outer == 8 and field == 7:
        page[IS_COMPRESSED] = value
    elif (outer == 8 and field == 6 and value) or (outer == 5 and field == 3 and value != RLE):
        page[VALUES] = -1  # levels of a kind that is not read here


@helper
def _read_header(data: Bytes, at: int, end: int, page: Int64s) -> int:
    depth = field = outer = middle = 0
    while 0 <= at < end:
        head = int(np.int64(data[at]))
        at, kind, value = at + 1, head & 15, 0
        if head == 0:
            if depth == 0:
                return at
            depth, field = depth - 1, outer if depth == 1 else middle
            continue
        field += head >> 4
        if head < 16 or (kind == _STRUCT and depth == 2):
            break
        if kind == _STRUCT:
            outer, middle = field if depth == 0 else outer, field
            depth, field = depth + 1, 0
        elif kind == _BINARY:
            value, at = _varint(data, at)
            at = at + value if 0 <= value < end else end
        elif kind in (_BYTE, _DOUBLE):
            at += 1 if kind == _BYTE else 8
        elif _TRUE <= kind <= _I64:
            if kind >= _I16:
                value, at = _varint(data, at)
            value = (value >> 1) ^ -(value & 1) if kind >= _I16 else _FALSE - kind
            if depth < 2:
                _note(page, outer * depth, field, value)
        else:
            break
    return -1


@compiled
def read_headers(data: Bytes, rows: int, pages: Int64s) -> int:
    """Fill a table with the pages of so many rows. Gives their number, or -2 if it is too short."""
    at, end, number = 0, len(data) - SLACK, 0
    while rows > 0:
        if (number + 1) * FIELDS > len(pages):
            return -2
        page = pages[number * FIELDS :]
        for field in range(FIELDS):
            page[field] = field == IS_COMPRESSED
        at = _read_header(data, at, end, page)
        if at < 0 or not 0 <= page[LEVELS] <= page[STORED] <= end - at:
            return -1
        if not (page[LEVELS] <= page[SIZE] < 1 << 31 and 0 <= page[COUNT] < 1 << 31):
            return -1
        if page[KIND] == DATA or page[KIND] == DATA_V2:
            rows -= page[COUNT]
        elif page[KIND] != DICTIONARY or number or page[COUNT] > page[SIZE]:
            return -1
        page[START] = at
        at += page[STORED]
        number += 1
    return -1 if rows else number


@helper
def _unpack(data: Bytes, at: int, width: int, base: int, out: Codes) -> None:
    mask, whole = np.uint64((1 << width) - 1), len(out) >> 3
    if width <= 8:
        for group in range(whole):
            bits = word(data, at + group * width)
            for i in range(8):
                out[8 * group + i] = np.uint32(bits >> np.uint64(i * width) & mask) + base
    else:
        for group in range(whole):
            for i in range(8):
                bits = word(data, at + group * width + (i * width >> 3))
                out[8 * group + i] = np.uint32(bits >> np.uint64(i * width & 7) & mask) + base
    for i in range(8 * whole, len(out)):
        bits = word(data, at + (i * width >> 3))
        out[i] = np.uint32(bits >> np.uint64(i * width & 7) & mask) + base


@helper
def _read_runs(data: Bytes, at: int, end: int, width: int, base: int, out: Codes) -> bool:
    """Fill `out` with `base` plus each number of a mix of repeated and bit-packed runs."""
    done = 0
    while done < len(out):
        if at >= end:
            return False
        head, at = _varint(data, at)
        if not 0 <= head < 1 << 33:
            return False
        if head & 1:
            run = out[done : done + 8 * (head >> 1)]
            if at + (len(run) * width + 7 >> 3) > end:
                return False
            _unpack(data, at, width, base, run)
            at += (head >> 1) * width
        else:
            run, size = out[done : done + (head >> 1)], width + 7 >> 3
            if at + size > end:
                return False
            value = _length(data, at) & (1 << 8 * size) - 1
            if value >> width:
                return False
            for i in range(len(run)):
                run[i] = value + base
            at += size
        done += len(run)
    return True


@helper
def _count_present(data: Bytes, at: int, end: int, levels: Codes) -> Any:
    """The rows that are not null. Unless that is all of them, `levels` is 1 for each."""
    head, after = _varint(data, at)
    if after < end and not head & 1 and head >> 1 >= len(levels) and data[after] == 1:
        return len(levels)
    if not _read_runs(data, at, end, 1, 0, levels):
        return -1
    present = np.uint32(0)
    for i in range(len(levels)):
        present = np.uint32(present + levels[i])
    return np.int64(present)


@helper
def _read_flags(data: Bytes, at: int, end: int, encoding: int, out: Codes) -> bool:
    """False is code 1, and true is 2."""
    if encoding == RLE:
        return _read_runs(data, at + 4, end, 1, 1, out)
    if encoding != PLAIN or at + (len(out) + 7 >> 3) > end:
        return False
    _unpack(data, at, 1, 1, out)
    return True


@helper
def _read_indices(data: Bytes, at: int, end: int, first: int, entries: int, out: Codes) -> bool:
    if len(out) == 0:
        return True
    width = int(np.int64(data[at]))
    if width > 31 or not _read_runs(data, at + 1, end, width, first, out):
        return False
    top = np.uint32(0)
    for i in range(len(out)):
        top = max(top, out[i])
    return bool(top < first + entries)


@compiled
def read_codes(
    data: Bytes, pages: Int64s, is_optional: int, is_flag: int, codes: Codes, spare: Codes
) -> int:
    """Fill `codes` from uncompressed pages, which lie end to end. Gives the number of nulls.

    `spare` must be longer than any page.
    """
    end = row = nulls = entries = 0
    first = unused = 1
    for number in range(len(pages) // FIELDS):
        page = pages[number * FIELDS :]
        at, end, count, encoding = end, end + page[SIZE], page[COUNT], page[ENCODING]
        if end > len(data) - SLACK or (page[VALUES] and is_optional):
            return -1
        page[VALUES_AT], page[VALUES] = at, 0
        if page[KIND] == DICTIONARY:
            if encoding > PLAIN_DICTIONARY or is_flag:
                return -1
            first, entries, unused, page[VALUES] = unused, count, unused + count, count
            continue
        if row + count > len(codes) or count >= len(spare):
            return -1
        rows, present, size = codes[row : row + count], count, page[LEVELS]
        row += count
        if is_optional:
            if page[KIND] == DATA:
                size, at = _length(data, at), at + 4
            present = _count_present(data, at, at + size, rows) if at + size <= end else -1
        if present < 0:
            return -1
        at += size
        out = rows if present == count else spare[:present]
        if is_flag:
            is_read = _read_flags(data, at, end, encoding, out)
        elif encoding == PLAIN:
            for i in range(len(out)):
                out[i] = unused + i
            is_read, unused, page[VALUES_AT], page[VALUES] = True, unused + present, at, present
        else:
            is_read = encoding in (PLAIN_DICTIONARY, RLE_DICTIONARY)
            is_read = is_read and _read_indices(data, at, end, first, entries, out)
        if not is_read:
            return -1
        if present < count:
            _spread(spare, rows)
            nulls += count - present
    return nulls if row == len(codes) else -1


@helper
def _spread(codes: Codes, levels: Codes) -> None:
    """Put the codes in the places of the ones."""
    taken = np.uint64(0)
    for i in range(len(levels)):
        level = levels[i]
        levels[i] = codes[taken] * level
        taken += np.uint64(level)


@helper
def _big_endian(data: Bytes, at: int, width: int, out: Int64s) -> bool:
    """False if some value needs more than 64 bits."""
    for i in range(len(out)):
        value = np.int64(np.int8(data[at + i * width]))
        for place in range(1, width):
            if value >> 55 != value >> 63:
                return False
            value = value << 8 | np.int64(data[at + i * width + place])
        out[i] = value
    return True


@compiled
def read_numbers(data: Bytes, pages: Int64s, width: int, form: int, values: Int64s) -> int:
    """After `read_codes`: widen the value of each code from 1 on. Floats are read as their bits."""
    end, code = 0, 1
    for number in range(len(pages) // FIELDS):
        page = pages[number * FIELDS :]
        at, end, out = page[VALUES_AT], end + page[SIZE], values[code : code + page[VALUES]]
        code += len(out)
        if at + len(out) * width > end:
            return -1
        if form == BIG_ENDIAN:
            if not _big_endian(data, at, width, out):
                return -1
        elif width == 8:
            for i in range(len(out)):
                out[i] = word(data, at + 8 * i)
        else:
            for i in range(len(out)):
                value = _length(data, at + 4 * i)
                out[i] = value if form == UNSIGNED else np.int32(value)
    return 0


@compiled
def find_texts(data: Bytes, pages: Int64s, starts: Int64s, ends: Int64s) -> int:
    """After `read_codes`: where the bytes of each code from 1 on lie."""
    end = found = 0
    for number in range(len(pages) // FIELDS):
        page = pages[number * FIELDS :]
        at, end = page[VALUES_AT], end + page[SIZE]
        for _ in range(page[VALUES]):
            starts[found] = at + 4
            ends[found] = at = at + 4 + _length(data, at)
            found += 1
            if at > end:
                return -1
    return 0
