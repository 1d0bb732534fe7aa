"""Cutting the rows that a reducer wants out of held runs, which are too large for a planner.

Executors write the runs, as pieces in the format of `fold.blocks`. A reply has a bounded size,
however large a partition is, and the caller asks again for the rest.
"""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from threading import Lock, Timer

import pyarrow as pa
from msgspec.structs import astuple, replace

from foresum.fold import Block, Extent
from foresum.fold.blocks import StoredBlock, mapped_blocks
from foresum.fold.packing import pack
from foresum.fold.state import stack
from foresum.model.pieces import REPLY_BYTES, Fetch, Fetched, Lease, PiecesMissing, RunRows
from foresum.pieces import LeasedPieces, PieceStore

MAPPED_SECONDS = 2.0
"""Every reducer reads the same files, so they stay mapped. A deleted one keeps its room so long."""


def extents_of(pieces: LeasedPieces, ids: list[str], rows: RunRows) -> dict[str, Extent]:
    """Those rows of each of the runs that are here, by id."""
    found = {}
    for id in ids:
        with suppress(PiecesMissing):
            found[id] = Extent(str(pieces.open(id).path), *astuple(rows))
    return found


class HeldRuns:
    def __init__(self, store: PieceStore) -> None:
        self._store = store
        self._mapped: dict[str, list[StoredBlock]] = {}
        self._opened: dict[tuple[Lease, str], tuple[Path, int]] = {}
        self._unmapping = Lock()
        """Held while a timer is set."""

    def read(self, request: Fetch, select: RunRows) -> Fetched:
        extents, missing = self._find(request, select)
        if missing:
            others = [id for id in request.ids if id not in missing]
            return Fetched([], [], self._rest(request, others), missing)
        sections: dict[str, list[pa.Table]] = defaultdict(list)
        room, rest = min(request.limit, REPLY_BYTES), None
        try:
            for number, done, block in self._blocks(extents, request.skip):
                rows, size = block.rows, block.rows.nbytes
                rows = rows[: len(rows) * room // size + 1] if size > room else rows
                sections[block.section].append(rows)
                room -= size
                if room < 0:
                    rest = Fetch(request.lease, request.ids[number:], select, skip=done + len(rows))
                    break
        except OSError:
            self._mapped = {}
            if self._find(request, select)[1]:  # a damaged run has been deleted
                return self.read(request, select)
            return Fetched([], missing=request.ids)
        blocks = [
            Block(name, pack(stack(parts) if parts[1:] else parts[0]))
            for name, parts in sections.items()
        ]
        return Fetched([data for block in blocks for data in block.encode()], rest=rest)

    def _find(self, request: Fetch, select: RunRows) -> tuple[list[Extent], list[str]]:
        """The extents of the runs that are here, and the ids of the others."""
        paths = {id: self._path(request.lease, id) for id in request.ids}
        found = [Extent(path, *astuple(select)) for path in paths.values() if path]
        return found, [id for id, path in paths.items() if not path]

    def _path(self, lease: Lease, id: str) -> str | None:
        """A run's index is read once for many reducers, unless its file changes meanwhile."""
        with suppress(KeyError, OSError):
            path, size = self._opened[lease, id]
            if path.stat().st_size == size:
                return str(path)
        try:
            run = self._store.of(lease).open(id)
        except PiecesMissing:
            return None
        self._opened[lease, id] = run.path, run.piece.size
        return str(run.path)

    def _rest(self, request: Fetch, ids: list[str]) -> Fetch | None:
        skip = request.skip if ids[:1] == request.ids[:1] else 0
        return replace(request, ids=ids, skip=skip) if ids else None

    def _blocks(self, extents: list[Extent], skip: int) -> Iterator[tuple[int, int, Block]]:
        """Each block, after the number of its extent and the rows of that extent before it."""
        for number, part in enumerate(extents):
            done = 0
            for block in part.read(blocks=self._stored(part.path)):
                start = max(0, skip - done) if number == 0 else 0
                if start < len(block.rows):
                    yield number, done + start, replace(block, rows=block.rows[start:])
                done += len(block.rows)

    def _stored(self, path: str) -> list[StoredBlock]:
        if (blocks := self._mapped.get(path)) is None:
            self._mapped[path] = blocks = mapped_blocks(path)
            if self._unmapping.acquire(blocking=False):
                timer = Timer(MAPPED_SECONDS, self._unmap)
                timer.daemon = True
                timer.start()
        return blocks

    def _unmap(self) -> None:
        self._unmapping.release()
        self._mapped, self._opened = {}, {}
