"""A checksum of each column of a large local file, as its fingerprint leaves out the middle.

Most writers give pages none. A column is read whole to be checked, so a process that has done that
trusts it for as long as it does a fingerprint.
"""

import os
import threading
from collections.abc import Collection, Iterator
from pathlib import Path

import pyarrow as pa
from cachetools import TTLCache, cached

from foresum.tables.parquet import footers
from foresum.tables.stores import storage

DIGITS, PIECE_BYTES = 8, 1 << 18


def sums_of(path: Path) -> str:
    """As `Chunk.sums`. Empty if it is not Parquet."""
    try:
        return "".join(_sums(path).values())
    except (pa.ArrowException, ValueError):
        return ""


def verify(path: str, stamp: int, sums: str, columns: Collection[int]) -> None:
    """Raises `ValueError` unless these columns are as they were."""
    sound = _sound(path, stamp, sums)
    if due := set(columns) - sound:
        for number, found in _sums(Path(path), due).items():
            if found != sums[number * DIGITS :][:DIGITS]:
                raise ValueError(f"its column {number + 1} is damaged, or {storage.CHANGED}")
        sound |= due


@cached(TTLCache(2**16, storage.TRUSTED_SECONDS), lock=threading.Lock())
def _sound(*_: object) -> set[int]:
    return set()


def _sums(path: Path, columns: Collection[int] | None = None) -> dict[int, str]:
    footer, piece = footers.read_footer(path), memoryview(bytearray(PIECE_BYTES))
    groups = [footer.row_group(number) for number in range(footer.num_row_groups)]

    def pieces(file: int, leaves: range) -> Iterator[memoryview]:
        for part in (group.column(leaf) for group in groups for leaf in leaves):
            at = part.dictionary_page_offset or part.data_page_offset
            end = at + part.total_compressed_size
            while 0 <= at < end and (size := os.preadv(file, [piece[: end - at]], at)):
                yield piece[:size]
                at += size

    with path.open("rb", buffering=0) as file:
        return {
            number: storage.digest_of(pieces(file.fileno(), leaves))[:DIGITS]
            for number, leaves in enumerate(footers.leaves(footer))
            if columns is None or number in columns
        }
