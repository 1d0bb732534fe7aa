"""A column's pages, read from a file and decompressed into one buffer, end to end.

cramjam's Snappy is twice as quick as pyarrow's on dictionaries of ids and times. Nor does pyarrow's
`decompress` tell how many bytes it wrote: it gives as many as were asked for, whatever they hold.
"""

import os
from collections.abc import Callable, Sequence

import cramjam
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.native import Bytes, Int64s
from foresum.scan.decode import headers
from foresum.scan.decode.headers import IS_COMPRESSED, LEVELS, SIZE, SLACK, START, STORED
from foresum.scan.decode.vector import require

MOST_BYTES = 2**28
"""Of a column in a batch, as it is decoded whole."""
Note = Callable[[int, memoryview], None]
"""Is shown where each part starts, and its stored bytes, before they are used."""
_PLACES = np.array([SIZE, STORED, START, LEVELS, IS_COMPRESSED])


def _copy(stored: memoryview, out: memoryview) -> int:
    require(len(stored) == len(out))
    out[:] = stored
    return len(out)


def _lz4(stored: memoryview, out: memoryview) -> int:
    if int.from_bytes(stored[:4], "little") <= len(out):  # cramjam may take that for a length
        pa.decompress(stored, len(out), "lz4_raw")
    return int(cramjam.lz4.decompress_block_into(stored, out, len(out)))


def _brotli(stored: memoryview, out: memoryview) -> int:
    with pa.CompressedInputStream(pa.BufferReader(stored), "brotli") as stream:
        return int(stream.readinto(out)) + len(stream.read(1))


CODECS: dict[str, Callable[[memoryview, memoryview], int]] = {
    "UNCOMPRESSED": _copy,
    "SNAPPY": cramjam.snappy.decompress_raw_into,
    "ZSTD": cramjam.zstd.decompress_into,
    "GZIP": cramjam.gzip.decompress_into,
    "LZ4": _lz4,
    "BROTLI": _brotli,
}
"""Each gives the number of bytes that the page holds."""


def inflate(
    file: int,
    parts: Sequence[pq.ColumnChunkMetaData],
    sizes: Sequence[int],
    is_optional: bool,
    note: Note = lambda *_: None,
) -> tuple[Bytes, Int64s]:
    """The bytes of these parts, which have so many rows, and the table of their pages."""
    room = sum(part.total_uncompressed_size for part in parts)
    require(0 <= room <= MOST_BYTES)
    data = np.empty(room + SLACK, np.uint8)
    out, tables = data.data[:room], []
    for part, rows in zip(parts, sizes, strict=True):
        require(part.num_values == rows and (codec := part.compression) in CODECS)
        stored, table = _read(file, part, rows, is_optional, note)
        for length, size, start, levels, is_compressed in table.take(_PLACES, 1).tolist():
            require(length <= len(out))
            if levels:
                _copy(stored[start : start + levels], out[:levels])
            if max(length, size) > levels:
                rest = stored[start + levels : start + size], out[levels:length]
                require((CODECS[codec] if is_compressed else _copy)(*rest) == length - levels)
            out = out[length:]
        tables.append(table)
    return data, np.concatenate(tables).ravel()


def _read(
    file: int, part: pq.ColumnChunkMetaData, rows: int, is_optional: bool, note: Note
) -> tuple[memoryview, Int64s]:
    first, size = part.data_page_offset, part.total_compressed_size
    start = part.dictionary_page_offset or first
    require(4 <= start <= first < start + size and size <= MOST_BYTES and not part.file_path)
    stored = np.empty(size + SLACK, np.uint8)
    require(start < 2**62 and os.preadv(file, [stored.data[:size]], start) == size)
    note(start, stored.data[:size])
    table = np.empty((32, headers.FIELDS), np.int64)
    while (count := headers.read_headers(stored, rows, is_optional, table)) == -2:
        require(len(table) < size)
        table = np.empty((8 * len(table), headers.FIELDS), np.int64)
    require(count > 0)
    return stored.data, table[:count]
