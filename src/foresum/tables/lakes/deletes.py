"""The rows of a data file that its table's log has deleted.

A chunk names the files that mark them, so a new delete makes it a new chunk, of which nothing is
yet derived. Those files never change, and each process keeps what it has lately read of them.
"""

import struct
import threading
import zlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from cachetools import LRUCache, cached
from msgspec import Struct
from pyroaring import BitMap, BitMap64

from foresum.model.table import Chunk, Deletes
from foresum.tables.lakes.commit import contents
from foresum.tables.stores import s3, storage, sums

MAGIC = struct.pack("<i", 1681511377)
"""Delta Lake and Iceberg both begin a vector so, before a 64-bit Roaring bitmap."""
NATIVE = {struct.pack(f"{order}I", 1681511376): order for order in "<>"}
"""Delta Lake's older vectors begin with one of these, which gives their byte order."""
KEPT_BYTES = 32 << 20
MOST_ROWS, STRETCH_ROWS = 2**31 - 2, 2**20


def positions(deletes: tuple[Deletes, ...], pinned: Chunk | None = None) -> BitMap:
    """Raises `ValueError` or `OSError` unless all can be read, and are as that chunk had them."""
    return BitMap().union(*_each_checked(deletes, pinned))


def checksums(deletes: tuple[Deletes, ...], before: Chunk | None) -> list[int]:
    """As `sums.of_deletes`, for a position delete file has none of its own. Raises as above."""
    return list(map(_checksum, _each_checked(deletes, before)))


def _each_checked(deletes: tuple[Deletes, ...], chunk: Chunk | None) -> Iterator[BitMap]:
    had = chunk.logged.deletes if chunk and chunk.logged else ()
    expected = dict(zip(had, sums.of_deletes(chunk) if chunk else (), strict=False))
    for each in deletes:
        try:
            if each.target:
                rows = listed_in(each.path, each.size).get(each.target, BitMap())
            else:
                rows = _vector(each)
        except FileNotFoundError:
            raise ValueError(f"its deleted rows are in {each.path}, which is missing") from None
        if each in expected and expected[each] != _checksum(rows):
            listed_in.cache_clear()  # as the file may be put right
            raise ValueError(f"its deleted rows are in {each.path}, which is damaged")
        yield rows


def _checksum(rows: BitMap) -> int:
    return zlib.crc32(rows.to_array())


class ReadDeletes(Struct, frozen=True):
    """Asks a worker for the `positions` of each. The reply is a list of serialized bitmaps."""

    files: list[tuple[Deletes, ...]]


def read_deletes(order: ReadDeletes) -> list[bytes]:
    with storage.blame("a lake's deleted rows"):
        return [positions(deletes).serialize() for deletes in order.files]


def is_live(row: str, deleted: BitMap) -> str:
    """SQL for whether a row's number is not among these. Unlike a join, it keeps rows in order.

    DuckDB copies a constant for each batch of rows, so each stretch of rows has one of its own.
    """
    cases = []
    for end in range(STRETCH_ROWS, deleted.max() + STRETCH_ROWS + 1, STRETCH_ROWS):
        if own := deleted & BitMap(range(end - STRETCH_ROWS, end)):
            cases.append(f"WHEN {row} <= {own.max()} THEN {_is_not_among(row, own)}")
    return f"CASE {' '.join(cases)} ELSE true END"


def _is_not_among(row: str, deleted: BitMap) -> str:
    before, after = deleted.min() - 1, deleted.max() + 1
    bits = np.zeros(after - before + 1, np.bool_)
    bits[np.array(deleted.to_array(), np.int64) - before] = True
    place = f"(least(greatest({row}, {before}), {after}) - ({before}))::INTEGER"
    return f"get_bit(unhex('{np.packbits(bits).tobytes().hex()}')::BIT, {place}) = 0"


def _bytes(rows: BitMap) -> int:
    return rows.__sizeof__() + 512


@cached(LRUCache(KEPT_BYTES, lambda by: sum(map(_bytes, by.values())) + 512), lock=threading.Lock())
def listed_in(path: str, _size: int) -> dict[str, BitMap]:
    """The rows that one of Iceberg's position delete files lists, by their data file's URL."""
    try:
        file = pq.ParquetFile(pa.BufferReader(contents(path)), read_dictionary=["file_path", "pos"])
    except (KeyError, pa.ArrowInvalid) as error:
        raise ValueError(f"{path} is damaged, or is not a position delete file: {error}") from error
    found: dict[str, BitMap] = {}
    for batch in file.iter_batches(columns=["file_path", "pos"], use_threads=False):
        codes, rows = batch["file_path"].indices.to_numpy(), batch["pos"].to_numpy()
        for code in np.unique(codes):
            target = batch["file_path"].dictionary[code].as_py()
            found.setdefault(target, BitMap()).update(_checked(rows[codes == code], path))
    return found


@cached(LRUCache(KEPT_BYTES, _bytes), lock=threading.Lock())
def _vector(vector: Deletes) -> BitMap:
    data, name = vector.inline, vector.path or "the log"
    damaged = ValueError(f"its deletion vector in {name} is damaged, or is of an unknown format")
    if vector.path:
        framed = _span(vector.path, vector.offset, vector.size)
        data = framed[4:-4]
        if framed != struct.pack(">I", len(data)) + data + struct.pack(">I", zlib.crc32(data)):
            raise damaged
    rows: BitMap | BitMap64
    if data.startswith(MAGIC):
        rows = BitMap64.deserialize(data[4:])
    elif (order := NATIVE.get(data[:4])) and data[4:8] == struct.pack(f"{order}I", 1):
        rows = BitMap.deserialize(data[12:])  # after the number of bitmaps, and the first's length
    else:
        raise damaged
    if len(rows) != vector.count:
        raise damaged
    return _checked(np.array(rows.to_array(), np.uint64), name)


def _checked(rows: np.ndarray, name: str) -> BitMap:
    if len(rows) and not 0 <= rows.min() <= rows.max() < MOST_ROWS:
        raise ValueError(f"{name} deletes a row whose number is out of range")
    return BitMap(rows.tolist())


def _span(path: str, offset: int, size: int) -> bytes:
    if s3.is_url(path):
        version = s3.current(path)
        return s3.read(version, offset, offset + size) if offset + size <= version.size else b""
    with Path(path).open("rb") as file:
        file.seek(offset)
        return file.read(size)
