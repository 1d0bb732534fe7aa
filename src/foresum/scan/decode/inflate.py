"""A column's pages, read from a file and decompressed into one buffer, end to end.

cramjam's Snappy is twice as quick as pyarrow's on dictionaries of ids and times. The rarer codecs
are left to pyarrow's own reader.
"""

import os
from collections.abc import Callable, Sequence

import cramjam
import numpy as np
import pyarrow.parquet as pq

from foresum.native import Bytes, Int64s
from foresum.scan.decode import pages
from foresum.scan.decode.vector import require

MOST_BYTES = 2**28
"""Of a column in a batch, as it is decoded whole."""


def _copy(stored: memoryview, out: memoryview) -> int:
    require(len(stored) == len(out))
    out[:] = stored
    return len(out)


CODECS: dict[str, Callable[[memoryview, memoryview], int]] = {
    "UNCOMPRESSED": _copy,
    "SNAPPY": cramjam.snappy.decompress_raw_into,
    "ZSTD": cramjam.zstd.decompress_into,
}
"""Each gives the number of bytes that it wrote."""


def inflate(
    file: int, parts: Sequence[pq.ColumnChunkMetaData], sizes: Sequence[int]
) -> tuple[Bytes, Int64s]:
    """The bytes of these parts, which have so many rows, and the table of their pages."""
    data = np.empty(sum(part.total_uncompressed_size for part in parts) + pages.SLACK, np.uint8)
    out, tables = data.data[: -pages.SLACK], []
    for part, rows in zip(parts, sizes, strict=True):
        stored, table = _read(file, part, rows)
        decompress = CODECS[part.compression]
        for _, length, size, start, _, _, levels, is_compressed, *_ in table.tolist():
            require(length <= len(out))
            if levels:
                _copy(stored[start : start + levels], out[:levels])
            if length > levels:
                rest = stored[start + levels : start + size], out[levels:length]
                require((decompress if is_compressed else _copy)(*rest) == length - levels)
            out = out[length:]
        tables.append(table)
    return data, np.concatenate(tables).ravel()


def _read(file: int, part: pq.ColumnChunkMetaData, rows: int) -> tuple[memoryview, Int64s]:
    start, size = part.dictionary_page_offset or part.data_page_offset, part.total_compressed_size
    require(start > 0 and 0 < size <= MOST_BYTES and not part.file_path)
    stored = np.empty(size + pages.SLACK, np.uint8)
    require(os.preadv(file, [stored.data[:size]], start) == size)
    table = np.empty((32, pages.FIELDS), np.int64)
    while (count := pages.read_headers(stored, rows, table)) == -2:
        require(len(table) < size)
        table = np.empty((8 * len(table), pages.FIELDS), np.int64)
    require(count > 0)
    return stored.data, table[:count]
