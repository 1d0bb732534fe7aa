"""Where a piece's parts lie in a file, and reading them with every byte checked.

An extent is a stretch of one part, with its own checksum. A part is its extents in the order in
which they were written. A piece's extents are listed by part, so a range of parts is one slice.
"""

import errno
import mmap
import os
import shutil
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import numpy as np
import numpy.typing as npt
from zlib_ng.zlib_ng import crc32

from foresum.model.pieces import Parts, Piece, PiecesMissing

EXTENT = np.dtype([("part", "<u4"), ("size", "<u4"), ("checksum", "<u4"), ("offset", "<u8")])
Extents = npt.NDArray[np.void]
MOST_EXTENT_BYTES = 256 << 10
"""A reply is made of whole extents, and so passes its limit by less than this."""

SELF_CHECKING = -1


@dataclass(frozen=True, eq=False)
class LocalPiece:
    """Some or all parts of a piece, in a file on this machine. It may be sent to an executor."""

    piece: Piece
    path: Path
    extents: Extents
    is_stored: bool = True
    """Whether the file goes if it is found damaged. A task's file of fetched parts does not, nor
    does a replica."""

    @property
    def size(self) -> int:
        return int(self.extents["size"].sum())

    @property
    def is_self_checking(self) -> bool:
        """Whether the piece's format has its own checksums. Such a piece has no parts."""
        return self.piece.checksum == SELF_CHECKING

    def unchecked(self, start: int, end: int) -> memoryview:
        return mapped(self.path, self.piece.id)[start:end]

    def select(self, parts: Parts) -> "LocalPiece":
        first, end = np.searchsorted(self.extents["part"], (parts.first, parts.end))
        return replace(self, extents=self.extents[first:end])

    def is_sound(self) -> bool:
        """Checks every byte, and deletes nothing. A bad sector would be fatal to a mapped file."""
        try:
            with self.path.open("rb", buffering=0) as file:
                return all(
                    checksum_of(file.fileno(), offset, offset + size) == checksum
                    for _, size, checksum, offset in self.extents.tolist()
                )
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return False

    def parts(self) -> Iterator[tuple[int, memoryview]]:
        """The number and bytes of each part that has any, in order. Raises as `stretches` does.

        A part that does not lie in one stretch of the file is copied into memory.
        """
        for part, group in groupby(self.stretches(), itemgetter(0)):
            views = [data for _, data in group]
            yield part, memoryview(b"".join(views)) if views[1:] else views[0]

    def stretches(self) -> Iterator[tuple[int, memoryview]]:
        """As `parts`, but with no copy, so a part may come as several views of the mapped file.

        Raises `PiecesMissing` if the file is gone or damaged. A damaged piece is deleted, so that
        whoever looks for it next finds it lost.
        """
        file = mapped(self.path, self.piece.id)
        current = start = end = 0
        for part, size, checksum, offset in self.extents.tolist():
            if (part, offset) != (current, end):
                if end > start:
                    yield current, file[start:end]
                current, start = part, offset
            end = offset + size
            if end > len(file) or crc32(file[offset:end]) != checksum:
                if self.is_stored:
                    shutil.rmtree(self.path.parent, ignore_errors=True)
                raise PiecesMissing(f"piece {self.piece.id} fails its checksum", [self.piece.id])
        if end > start:
            yield current, file[start:end]


def checksum_of(file: int, start: int, end: int) -> int:
    """Of those bytes of an open file, or as many as it has. An extent stays in the core's cache."""
    checksum, extent = 0, np.empty(min(end - start, MOST_EXTENT_BYTES), np.uint8).data
    while start < end and (size := os.preadv(file, [extent[: end - start]], start)):
        checksum, start = crc32(extent[:size], checksum), start + size
    return checksum


def mapped(path: Path, id: str) -> memoryview:
    """The bytes of that piece's file. Raises `PiecesMissing` if it is gone."""
    try:
        with path.open("rb", buffering=0) as file:
            return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    except ValueError:  # an empty file cannot be mapped
        return memoryview(b"")
    except FileNotFoundError as error:
        raise PiecesMissing(f"piece {id} is gone", [id]) from error
