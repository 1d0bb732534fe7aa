"""Four Snappy decoders on a file's dictionary pages, in nanoseconds a row.

python -m experiments.sql.kernel_snappy FILE.parquet COLUMN ...
"""

import sys
import time

import cramjam
import numba
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.native import word as plain_word
from foresum.scan.decode import headers, inflate

word = numba.njit(inline="always", _nrt=False)(plain_word)


@numba.njit(inline="always", _nrt=False)
def put(data, at, bits):
    for i in range(8):
        data[np.uint64(at) + np.uint64(i)] = np.uint8(bits >> np.uint64(8 * i))


@numba.njit(inline="always", _nrt=False)
def any_tag(data, at, to):
    """Input and output lie in one buffer. Nothing is checked."""
    tag = np.int64(word(data, at))
    kind, size, back = tag & 3, (tag >> 2 & 63) + 1, 64
    if kind == 0:
        extra = max(size - 60, 0)
        size = (tag >> 8 & (1 << 8 * extra) - 1) + 1 if extra else size
        source = at + 1 + extra
        at = source + size
    else:
        if kind == 1:
            size, back = (tag >> 2 & 7) + 4, (tag >> 5 & 7) << 8 | tag >> 8 & 255
        else:
            back = tag >> 8 & (0xFFFF if kind == 2 else 0xFFFFFFFF)
        source, at = to - back, at + (5 if kind == 3 else 1 + kind)
    if size <= 8 and back >= size:
        put(data, to, word(data, source))
    elif back >= 8:
        for i in range(0, size, 8):
            put(data, to + i, word(data, source + i))
    else:
        for i in range(size):
            data[np.uint64(to + i)] = data[np.uint64(source + i)]
    return at, to + size


@numba.njit(_nrt=False)
def own(data, end, is_branch_free):
    at, to = 0, end + 64
    while data[at] > 127:
        at += 1
    at += 1
    while at < end:
        if is_branch_free:
            tag = np.int64(word(data, at))
            kind, size = tag & 3, (tag >> 2 & 63) + 1
            near, literal = -np.int64(kind == 1), -np.int64(kind == 0)
            size ^= (size ^ (tag >> 2 & 7) + 4) & near
            back = tag >> 8 & (0xFFFF ^ near & 0xFF00) | tag << 3 & 0x700 & near
            source = to - back ^ (to - back ^ at + 1) & literal
            if (size <= 8) & (kind != 3) & ((back >= size) | (kind == 0)):
                put(data, to, word(data, source))
                at, to = at + 1 + kind + (size & literal), to + size
                continue
        at, to = any_tag(data, at, to)


ARROW = pa.Codec("snappy")
WAYS = {
    "pyarrow": lambda data, end, size: ARROW.decompress(data[:end], size),
    "cramjam": lambda data, end, _: cramjam.snappy.decompress_raw_into(
        data[:end], data[end + 64 :]
    ),
    "own": lambda data, end, _: own(data, end, False),
    "own, branch-free": lambda data, end, _: own(data, end, True),
}

footer = pq.read_metadata(sys.argv[1])
with pa.OSFile(sys.argv[1]) as file:
    for name in sys.argv[2:]:
        found = []
        for group in map(footer.row_group, range(footer.num_row_groups)):
            part = group.column(footer.schema.names.index(name))
            stored, table = inflate._read(file.fileno(), part, group.num_rows, True)
            start, end, size = table[0, [headers.START, headers.STORED, headers.SIZE]].tolist()
            data = np.zeros(end + size + 128, np.uint8)
            data[:end] = stored[start : start + end]
            found.append((data, end, size))
        for way, decompress in WAYS.items():
            times = []
            for _ in range(7):
                began = time.process_time()
                for page in found:
                    decompress(*page)
                times.append(time.process_time() - began)
            print(f"{name}, {way}: {min(times) / footer.num_rows * 1e9:.1f}")
