"""Where fetched bytes go: to a task's own file, to a copy in the store, or to memory."""

import asyncio
import weakref
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from zlib_ng.zlib_ng import crc32

from foresum.model.pieces import Fetched, Piece, PiecesMissing, Section
from foresum.pieces.extents import EXTENT, Extents, LocalPiece
from foresum.pieces.room import Room, require_room
from foresum.pieces.store import Draft

SPOOLED_BYTES = 2 << 20


class Spool:
    """The file that a task's fetches share. Small replies are written together.

    The holders' checksums are kept, so the executor that reads the file checks the whole way.
    """

    def __init__(self, room: Room, user: object) -> None:
        """The file is deleted once `user` is collected."""
        self._room, self._lock = room, asyncio.Lock()
        self._waiting: list[memoryview] = []
        self._size = self._written = 0
        self._found: dict[str, tuple[Piece, list[Extents]]] = {}
        self.path: Path = room.create()
        weakref.finalize(user, self.path.unlink, missing_ok=True)

    async def take(self, reply: Fetched) -> None:
        offset = self._size
        for section, data in zip(reply.sections, reply.data, strict=False):
            extents = np.frombuffer(section.extents, EXTENT).copy()
            extents["offset"] = offset + np.cumsum(extents["size"]) - extents["size"]
            if section.is_first:
                self._found[section.piece.id] = section.piece, []
            self._found[section.piece.id][1].append(extents)
            offset += len(data)
        self._waiting += reply.data
        self._size += sum(map(len, reply.data))
        if self._size - self._written >= SPOOLED_BYTES:
            await self._flush()

    async def finish(self) -> dict[str, LocalPiece]:
        """Write what still waits. Returns the parts that were fetched, by their pieces' ids."""
        await self._flush()
        return {
            id: LocalPiece(piece, self.path, np.concatenate(extents), is_stored=False)
            for id, (piece, extents) in self._found.items()
        }

    async def _flush(self) -> None:
        parts, self._waiting, self._written = self._waiting, [], self._size
        async with self._lock:
            if parts:
                await asyncio.to_thread(self._room.append, self.path, parts)


class Buffer:
    """Collects one whole piece in memory. The caller must check it."""

    def __init__(self) -> None:
        self._data: list[memoryview] = []

    async def take(self, reply: Fetched) -> None:
        if any(section.is_first for section in reply.sections):
            self._data = []
        self._data += reply.data

    def finish(self) -> bytes:
        data, self._data = self._data, []
        return b"".join(data)


class File:
    """Writes one whole piece to a plain file, outside the store's folders. Raises `DiskFull`."""

    def __init__(self, path: Path) -> None:
        self._path = path

    async def take(self, reply: Fetched) -> None:
        for section, data in zip(reply.sections, reply.data, strict=True):
            if section.is_first:
                self._path.unlink(missing_ok=True)
            await self.append(data)

    async def append(self, data: bytes | memoryview) -> None:
        def write() -> None:
            require_room(self._path.parent, len(data))
            with self._path.open("ab") as file:
                file.write(data)

        await asyncio.to_thread(write)


class Copy:
    """Writes one whole piece into a draft, and rejects it if it came damaged."""

    def __init__(self, draft: Draft) -> None:
        self._draft, self.label = draft, b""

    async def take(self, reply: Fetched) -> None:
        for section, data in zip(reply.sections, reply.data, strict=True):
            if section.is_first:
                self.label = section.piece.label
                await asyncio.to_thread(self._draft.restart)
            await asyncio.to_thread(self._draft.extend, _checked(section, data))
            if reply.rest is None and self._draft.size != section.piece.size:
                raise PiecesMissing(f"piece {section.piece.id} came cut short")


def _checked(section: Section, data: memoryview) -> Iterator[tuple[int, memoryview]]:
    if not section.extents:
        yield 0, data
    for part, size, checksum, _ in np.frombuffer(section.extents, EXTENT).tolist():
        if crc32(data[:size]) != checksum:
            raise PiecesMissing(f"piece {section.piece.id} fails its checksum")
        yield part, data[:size]
        data = data[size:]
