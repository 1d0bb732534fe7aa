"""The pieces in a worker's folder. The store keeps nothing in memory, so any process may use it.

    held/JOB/ID/ID        a piece's bytes, with nothing added, so a table's file stays readable
    held/JOB/ID/.index    its size, checksum, label and extents, under a checksum of their own

A piece is committed by renaming its folder into place. That is atomic, needs no lock that a paused
executor could hold, and fails if the piece exists. So the first commit stands, and a piece never
changes under a reader.
"""

import errno
import re
import shutil
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import unquote

import numpy as np
from zlib_ng.zlib_ng import crc32

from foresum.model.codec import decode, encode
from foresum.model.errors import NotFound
from foresum.model.pieces import Lease, LeaseKind, Piece, PiecesMissing
from foresum.model.sealing import read_sealed, seal
from foresum.pieces.extents import EXTENT, MOST_EXTENT_BYTES, SELF_CHECKING, Extents, LocalPiece
from foresum.pieces.room import Room
from foresum.system import DRAFT, sync

FOLDERS: dict[LeaseKind, str] = {"job": "held", "build": "staging", "table": "file-copies"}
INDEX = ".index"
_ID = re.compile(r"\w[\w.-]{0,200}", re.ASCII)


@dataclass(frozen=True)
class PieceStore:
    folder: Path
    """The worker's own."""

    def of(self, lease: Lease) -> "LeasedPieces":
        if lease.kind not in FOLDERS or not lease.owner:
            raise NotFound(f"{lease} has no folder of pieces")
        root, kind = self.root(lease.kind), lease.kind
        return LeasedPieces(root, lease.owner, evicts=kind == "job", is_durable=kind == "table")

    @property
    def trash(self) -> Path:
        """Where the folders of released leases wait to be deleted."""
        return self.root("job").with_suffix(".trash")

    def root(self, kind: LeaseKind) -> Path:
        return self.folder / FOLDERS[kind]

    def owners(self, kind: LeaseKind) -> set[str]:
        """Those of the leases that have any file here. Raises if the folder cannot be read."""
        return {unquote(path.name) for path in _folders(self.root(kind))}


@dataclass(frozen=True)
class LeasedPieces(Room):
    """The pieces of one lease. An id is made of letters, digits, and `_`, `.` or `-`."""

    is_durable: bool = field(default=False, kw_only=True)
    """Whether a commit must survive a power cut, and a damaged piece must be kept."""

    @contextmanager
    def draft(self) -> Iterator["Draft"]:
        """A new piece. Nothing is left of it unless the block commits it."""
        draft = Draft(self)
        try:
            yield draft
        finally:
            draft.path.unlink(missing_ok=True)

    def path(self, id: str) -> Path:
        """Where the piece's bytes are, if it is here. Whoever reads them so must check them."""
        if not _ID.fullmatch(id):
            raise PiecesMissing(f"{id!r} is no piece's id", [id])
        return self.folder / id / id

    def open(self, id: str) -> LocalPiece:
        """Raises `PiecesMissing` if the piece is absent, or is damaged, which may delete it."""
        path = self.path(id)
        if not path.parent.exists():
            raise PiecesMissing(f"piece {id} is not here", [id])
        try:
            piece, extents = decode(read_sealed(path.with_name(INDEX)), tuple[Piece, bytes])
            if (piece.id, piece.size) == (id, path.stat().st_size):
                return LocalPiece(piece, path, np.frombuffer(extents, EXTENT), not self.is_durable)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EIO):
                raise
        self.remove([] if self.is_durable else [id])
        raise PiecesMissing(f"piece {id} is damaged", [id])

    def list(self) -> list[Piece]:
        found = []
        for folder in sorted(_folders(self.folder)):
            with suppress(PiecesMissing):
                found.append(self.open(folder.name).piece)
        return found

    def remove(self, ids: Iterable[str]) -> None:
        for id in ids:
            shutil.rmtree(self.path(id).parent, ignore_errors=True)

    def drop_drafts(self) -> None:
        """Delete what killed writers have left. No writer may be at work."""
        for path in self.folder.iterdir():
            if not path.is_dir():
                path.unlink()
            elif path.name.startswith("."):
                shutil.rmtree(path)

    def adopt(self, file: Path, label: bytes = b"") -> Piece:
        """Commit a working file whose format has checksums of its own. Its name becomes its id."""
        piece = Piece(file.name, file.stat().st_size, SELF_CHECKING, label)
        return self.install(file, piece, np.empty(0, EXTENT))

    def install(self, file: Path, piece: Piece, extents: Extents) -> Piece:
        """Make a working file a piece, as `Draft.commit` does."""
        index, place = encode((piece, extents.tobytes())), self.path(piece.id).parent
        folder = file.with_name(f".{file.name}{DRAFT}")

        def write() -> None:
            folder.mkdir(exist_ok=True)
            (folder / INDEX).write_bytes(index + seal(index))
            if not (folder / piece.id).exists():  # an earlier try may have moved it
                file.rename(folder / piece.id)
            self._sync(folder / piece.id, folder / INDEX, folder)
            folder.rename(place)
            self._sync(self.folder, self.root, self.root.parent)

        try:
            try:
                self._with_room(len(index), write)
            except OSError as error:
                if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
                    raise
                with suppress(PiecesMissing):
                    return self.open(piece.id).piece
                self._with_room(len(index), write)  # the copy in its way was damaged
            return piece
        finally:
            shutil.rmtree(folder, ignore_errors=True)

    def _sync(self, *paths: Path) -> None:
        for path in paths if self.is_durable else ():
            sync(path)


class Draft:
    """A piece that is being written. Parts may be added to in any order, and many times.

    Each method raises `DiskFull` if there is no room, or `OutOfDisk` if this job keeps the disk so.
    """

    def __init__(self, pieces: LeasedPieces) -> None:
        self._pieces, self.path, self.size = pieces, pieces.create(), 0
        self._extents = [np.empty(0, EXTENT)]

    def append(self, part: int, *buffers: bytes | memoryview) -> None:
        self.extend((part, data) for data in buffers)

    def extend(self, parts: Iterable[tuple[int, bytes | memoryview]]) -> None:
        """Add each buffer to the end of the part with that number, all in one write."""
        views, extents, offset = [], [], self.size
        for part, data in parts:
            if not (view := memoryview(data)).nbytes:
                continue
            views.append(view := view.cast("B"))
            for start in range(0, len(view), MOST_EXTENT_BYTES):
                extent = view[start : start + MOST_EXTENT_BYTES]
                extents.append((part, len(extent), crc32(extent), offset + start))
            offset += len(view)
        self._pieces.append(self.path, views)
        self._extents.append(np.array(extents, EXTENT))
        self.size = offset

    def restart(self) -> None:
        """Drop all that has been written."""
        self.path.write_bytes(b"")
        self.size, self._extents = 0, self._extents[:1]

    def commit(self, id: str, label: bytes = b"") -> Piece:
        """If the piece is here already, the copy that is here stays, and is returned."""
        extents = np.concatenate(self._extents)
        extents = extents[np.argsort(extents["part"], kind="stable")]
        piece = Piece(id, self.size, _checksum(extents), label)
        return self._pieces.install(self.path, piece, extents)


def index_of(path: Path) -> bytes:
    """A new index, unsealed, for a piece that is a plain file and is known to be sound."""
    found, size = [], 0
    with path.open("rb") as file:
        while data := file.read(MOST_EXTENT_BYTES):
            found.append((0, len(data), crc32(data), size))
            size += len(data)
    extents = np.array(found, EXTENT)
    return encode((Piece(path.name, size, _checksum(extents)), extents.tobytes()))


def _checksum(extents: Extents) -> int:
    return crc32(extents["part"].tobytes() + extents["checksum"].tobytes())


def _folders(parent: Path) -> list[Path]:
    try:
        return [path for path in parent.iterdir() if path.is_dir()]
    except FileNotFoundError:
        return []
