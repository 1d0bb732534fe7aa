"""Serving the runs that are too large to send to a planner, to the reducers that fetch them.

Executors write them, as the files of `fold.blocks`. This side only reads and deletes those.
A reply has a bounded size, however large a partition is, and the caller asks again for the rest.
"""

import shutil
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Lock, Timer
from uuid import uuid4

import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from foresum.fold import Block, Extent
from foresum.fold.blocks import StoredBlock, find_run, mapped_blocks
from foresum.fold.packing import pack
from foresum.fold.spill import discard, job_folder
from foresum.fold.state import stack

FOLDER = "held"
"""In the worker's own."""
REPLY_BYTES = 4 << 20
MAPPED_SECONDS = 2.0
"""Every reducer reads the same files, so they stay mapped. A deleted one keeps its room so long."""


class FetchRuns(Struct, frozen=True):
    """A call to a peer, for the same extent of each of these runs."""

    job: str
    ids: list[str]
    wanted: Extent
    """Its path is not used."""
    skip: int = 0
    """The rows of the first run that the caller has already."""


class FetchHeavyRuns(FetchRuns, frozen=True):
    """For an urgent job with much to fold."""


class FetchExactRuns(FetchRuns, frozen=True):
    """For a job that is ready."""


FETCHES = FetchRuns, FetchHeavyRuns, FetchExactRuns
"""As classes of call, each has room of its own, so none waits behind one that is giving way."""


class Fetched(Struct, frozen=True):
    blocks: list[memoryview]
    """Encoded, to be appended to a file."""
    rest: FetchRuns | None = None
    """What to ask next."""
    missing: list[str] = []


class HeldRuns:
    def __init__(self, folder: Path) -> None:
        self.folder, self._trash = folder, folder.with_suffix(".trash")
        self._deleter = ThreadPoolExecutor(1)
        self._mapped: dict[str, list[StoredBlock]] = {}
        self._unmapping = Lock()
        """Held while a timer is set."""
        for each in self.folder, self._trash:
            shutil.rmtree(each, ignore_errors=True)
            each.mkdir(parents=True, exist_ok=True)

    def __len__(self) -> int:
        """The number of jobs that have any."""
        return sum(path.is_dir() for path in self.folder.glob("*"))

    def extents(self, request: FetchRuns) -> tuple[list[Extent], list[str]]:
        """Those of the runs that are here, and the ids of the others."""
        folder = job_folder(self.folder, request.job)
        paths = {id: find_run(folder, id) for id in request.ids}
        found = [replace(request.wanted, path=str(path)) for path in paths.values() if path]
        return found, [id for id, path in paths.items() if path is None]

    def fetch(self, request: FetchRuns) -> Fetched:
        extents, missing = self.extents(request)
        if missing:
            return Fetched([], missing=missing)
        sections: dict[str, list[pa.Table]] = defaultdict(list)
        room, rest = REPLY_BYTES, None
        try:
            for number, done, block in self._blocks(extents, request.skip):
                rows, size = block.rows, block.rows.nbytes
                rows = rows[: len(rows) * room // size + 1] if size > room else rows
                sections[block.section].append(rows)
                room -= size
                if room < 0:
                    rest = replace(request, ids=request.ids[number:], skip=done + len(rows))
                    break
        except OSError:
            return Fetched([], missing=self.extents(request)[1] or request.ids)
        blocks = [
            Block(name, pack(stack(parts) if parts[1:] else parts[0]))
            for name, parts in sections.items()
        ]
        return Fetched([data for block in blocks for data in block.encode()], rest)

    def discard(self, job: str) -> None:
        """The files are deleted in the background, so that no heartbeat waits for that."""
        discard(self.folder, job, trash := self._trash / uuid4().hex)
        if trash.exists():
            self._deleter.submit(shutil.rmtree, trash, ignore_errors=True)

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
        self._mapped = {}
