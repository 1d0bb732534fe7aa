"""The store as the worker's own process uses it: answering fetches, and deleting.

A reply has a bounded size, and says what to ask next. No method keeps the event loop waiting.
"""

import asyncio
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any
from uuid import uuid4

import numpy as np

from foresum.model.pieces import (
    REPLY_BYTES,
    Fetch,
    Fetched,
    Lease,
    LeaseKind,
    Parts,
    Piece,
    PiecesMissing,
    Section,
)
from foresum.pieces.extents import LocalPiece
from foresum.pieces.store import PieceStore


@dataclass(frozen=True)
class PlainPiece:
    """A piece of one part that has no index, such as one in memory. Its receiver must check it."""

    piece: Piece
    read: Callable[[int, int], bytes | memoryview]
    """Gives the bytes from one offset up to another. It may raise `PiecesMissing`."""


Opener = Callable[[Lease, str], LocalPiece | PlainPiece]
"""Finds the piece with that id, or raises `PiecesMissing`."""


class PieceServer:
    def __init__(self, store: PieceStore) -> None:
        """This deletes the jobs' pieces that an earlier process left, and its other drafts."""
        self._store, self._deleter = store, ThreadPoolExecutor(1)
        for each in store.root("job"), store.trash:
            shutil.rmtree(each, ignore_errors=True)
            each.mkdir(parents=True, exist_ok=True)
        for owner in store.owners("table"):
            store.of(Lease("table", owner)).drop_drafts()
        self.openers: dict[LeaseKind, Opener] = {}
        """For the kinds of lease whose pieces may lie outside the store's folders."""
        self.readers: dict[type, Callable[[Fetch, Any], Fetched]] = {Parts: self._read_parts}
        """For each class of selection. A reader is given the request and its selection."""

    async def serve(self, request: Fetch) -> Fetched:
        return await asyncio.to_thread(self.readers[type(request.select)], request, request.select)

    async def pieces_of(self, lease: Lease) -> list[Piece]:
        return await asyncio.to_thread(self._store.of(lease).list)

    async def remove(self, lease: Lease, ids: list[str]) -> None:
        await asyncio.to_thread(self._store.of(lease).remove, ids)

    def release(self, lease: Lease) -> None:
        if (pieces := self._store.of(lease)).is_unused:
            return
        pieces.discard(trash := self._store.trash / uuid4().hex)
        if trash.exists():
            self._deleter.submit(shutil.rmtree, trash, ignore_errors=True)

    def has_jobs(self) -> bool:
        return bool(self._store.owners("job"))

    def _read_parts(self, request: Fetch, parts: Parts) -> Fetched:
        lease, room = request.lease, min(request.limit, REPLY_BYTES)
        data, sections, missing, rest = list[memoryview](), list[Section](), list[str](), None
        opener = self.openers.get(lease.kind, self._open_stored)
        for number, id in enumerate(request.ids):
            if room <= 0 and sections:
                rest = Fetch(lease, request.ids[number:], parts)
                break
            skip = 0 if number else request.skip
            try:
                found = opener(lease, id)
                if skip and found.piece.checksum != request.checksum:
                    skip = 0  # the piece has been written again since the last reply
                extents, taken, reached = _read(found, parts, skip, max(room, 1))
            except PiecesMissing:
                missing.append(id)
                continue
            sections.append(Section(found.piece, not skip, extents))
            data.append(memoryview(taken))
            room -= len(taken) + len(extents)
            if reached is not None:
                checksum = found.piece.checksum
                rest = Fetch(lease, request.ids[number:], parts, skip=reached, checksum=checksum)
                break
        return Fetched(data, sections, rest, missing)

    def _open_stored(self, lease: Lease, id: str) -> LocalPiece:
        return self._store.of(lease).open(id)


def _read(
    found: LocalPiece | PlainPiece, parts: Parts, skip: int, room: int
) -> tuple[bytes, bytes | memoryview, int | None]:
    """The extents, their bytes, and where to go on from, unless that was all."""
    if isinstance(found, PlainPiece):
        end = min(skip + room, found.piece.size)
        return b"", found.read(skip, end), end if end < found.piece.size else None
    if found.is_self_checking:
        return _read(PlainPiece(found.piece, found.unchecked), parts, skip, room)
    left = found.select(parts).extents[skip:]
    count = int(np.searchsorted(np.cumsum(left["size"]), room)) + 1
    views = [view for _, view in replace(found, extents=left[:count]).stretches()]
    data = views[0] if len(views) == 1 else b"".join(views)
    return left[:count].tobytes(), data, skip + count if count < len(left) else None
