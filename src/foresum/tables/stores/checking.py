"""Holds the bytes that a read uses to the file's `sums`. No outcome is kept for a later read.

An original, a replica, a held copy and an object's download are all checked alike. A process does
remember what each part's sum should be, once a column or a band has proved that. Its next read then
checks that part alone.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from cachetools import LRUCache, cached
from zlib_ng.zlib_ng import crc32

from foresum.model.table import Chunk
from foresum.pieces.extents import MOST_EXTENT_BYTES, checksum_of
from foresum.tables.parquet.checksums import verify_pages
from foresum.tables.parquet.footers import Wanted
from foresum.tables.stores import s3, sums
from foresum.tables.stores.sums import FOOTER, GAPS, Grid, Numbers

DAMAGED = f"it is damaged, or {s3.CHANGED}"
KEPT_BYTES = 16 << 20
UNKNOWN = -1

Found = dict[int, int]
"""By part, the sum of the bytes that a decoder took. Those need not be read again."""


class _Parts:
    """What follows from a Parquet file's sums, whichever copy is read."""

    def __init__(self, grid: Grid, stored: list[int]) -> None:
        self.grid, self._stored = grid, stored
        self.expected = np.full(len(grid.starts), UNKNOWN)
        """The sum of each part and gap, once that has been proved."""

    def check(self, file: int, parts: Numbers, found: Found, may_use_bands: bool) -> None:
        if ((expected := self.expected[parts]) == UNKNOWN).any():
            self.prove(file, self.grid.proofs(parts, may_use_bands), found)
        else:
            _require(self._read(file, parts, found) == expected.tolist())

    def prove(self, file: int, places: list[int], found: Found) -> None:
        """Checks all that the stored sums at these places are made of."""
        for place in places:
            own = np.array(self._read(file, parts := self.grid.members(place), found), np.uint32)
            _require(sums.fold(own) == self._stored[place])
            self.expected[parts] = own

    def _read(self, file: int, parts: Numbers, found: Found) -> list[int]:
        starts, ends = self.grid.starts[parts].tolist(), self.grid.ends[parts].tolist()
        return [
            found[part] if part in found else checksum_of(file, start, end)
            for part, start, end in zip(parts.tolist(), starts, ends, strict=True)
        ]


@dataclass
class _Known:
    parts: _Parts | None = None
    """None if the file has only one sum."""
    plain_columns: set[int] = field(default_factory=set)
    """Those whose writer gave their pages no checksums."""

    @property
    def nbytes(self) -> int:
        return min(1024 + (self.parts.grid.nbytes if self.parts else 0), KEPT_BYTES)


@cached(
    LRUCache(KEPT_BYTES, lambda known: known.nbytes),
    key=lambda _, chunk, stored: (chunk.fingerprint, chunk.sums),
    lock=threading.Lock(),
)
def _known(path: str, chunk: Chunk, stored: list[int]) -> _Known:
    return _Known(_Parts(sums.grid_of(path), stored) if stored[1:] else None)


class Check:
    """One read of one copy. Each method raises `ValueError` at damage.

    If the chunk has no sums, only its writer's page checksums are verified.
    """

    def __init__(self, path: str, chunk: Chunk, is_sparse: bool = False) -> None:
        """It checks a Parquet file's footer, by which all else is found.

        A sparse copy has only the columns that are read or, if some row groups were chosen, their
        `Grid.covering`.
        """
        self.path, self._size, self._is_sparse = path, chunk.size, is_sparse
        self._sums = sums.sums_in(chunk).tolist() if sums.has_sums(chunk) else []
        self._used: Found = {}
        self._is_settled = True
        if self._sums[1:]:
            with self._opened() as file:
                span = sums.footer_span(chunk.size, os.pread(file, 8, chunk.size - 8))
                _require(checksum_of(file, *span) == self._sums[FOOTER])
        self._known = _known(path, chunk, self._sums) if self._sums else _Known()
        if chunk.size <= MOST_EXTENT_BYTES:  # its one sum is also its footer's
            self.require(None)

    def require(self, wanted: Wanted | None) -> None:
        """Reads and checks all that a reader of `wanted` may use. None is the whole file."""
        if not self._sums:
            return
        with self._opened() as file:
            if parts := self._known.parts:
                parts.prove(file, [GAPS], {})  # which may hold Bloom filters
                may_use_bands = bool(wanted and wanted.choose)
                parts.check(file, parts.grid.parts_of(wanted), {}, may_use_bands)
            else:
                _require(checksum_of(file, 0, self._size) == self._sums[0])

    def note(self, start: int, data: memoryview) -> None:
        """A decoder has read this part. If its sum is not yet known, `settle` checks it."""
        if not (parts := self._known.parts):
            self._is_settled = False
            return
        part, found = int(parts.grid.starts.searchsorted(start)), crc32(data)
        _require(self._used.setdefault(part, found) == found)
        _require((expected := parts.expected[part]) in (found, UNKNOWN))
        self._is_settled &= bool(expected == found)

    def settle(self) -> None:
        """Checks all that has been noted."""
        if self._is_settled:
            return
        if parts := self._known.parts:
            with self._opened() as file:
                parts.check(file, np.array([*self._used]), self._used, not self._is_sparse)
        else:
            self.require(None)

    def verify_pages(self, wanted: Wanted) -> None:
        """By their writer's checksums, which also tell of damage from before the first read."""
        if fresh := set(wanted.columns) - self._known.plain_columns:
            summed = verify_pages(Path(self.path), wanted._replace(columns=fresh), self._is_sparse)
            if wanted.choose is None:
                self._known.plain_columns |= fresh - summed

    @contextmanager
    def _opened(self) -> Iterator[int]:
        file = os.open(self.path, os.O_RDONLY)
        try:
            yield file
        finally:
            os.close(file)


def _require(is_sound: object) -> None:
    if not is_sound:
        raise ValueError(DAMAGED)
