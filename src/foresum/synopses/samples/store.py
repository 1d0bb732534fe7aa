"""A worker's packs: some on its disk, some in its memory, and their columns decoded for reading.

Memory has one limit. Packs' own bytes may take half of it and decoded columns take the rest, so
decoding never pushes out a pack's second copy. Of each kind, what was used longest ago goes first.
Both are in shared memory, and are read by way of a `PackLoan`. Any thread may call any method.
"""

import os
import threading
import zlib
from collections import OrderedDict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import chain
from pathlib import Path
from typing import Any
from weakref import WeakKeyDictionary

from foresum.engine import Engine
from foresum.executors import Shared
from foresum.model.errors import DiskFull, NotFound
from foresum.model.pieces import Piece, PiecesMissing
from foresum.model.rows import Rows
from foresum.model.synopses.shards import PREFIX
from foresum.model.synopses.synopsis import Pack
from foresum.pieces.extents import mapped
from foresum.pieces.serving import PlainPiece
from foresum.synopses.samples.loan import Decoded, Outline, PackLoan, UnreadablePack, load, with_own
from foresum.synopses.samples.packfile import PackFile, filed
from foresum.system import DRAFT, drafted

SUFFIX = ".pack"
END_BYTES = 16
"""A pack has its checksum within so many bytes of its start, and a segment of its end."""
MOST_COLUMNS = 8192
"""That are kept decoded. Each takes a file descriptor."""


class _Cache:
    def __init__(self) -> None:
        self.entries: OrderedDict[Hashable, tuple[Any, int]] = OrderedDict()
        self.size = 0

    def get(self, key: Hashable) -> Any:
        if key not in self.entries:
            return None
        self.entries.move_to_end(key)
        return self.entries[key][0]

    def put(self, key: Hashable, value: object, size: int) -> None:
        self.drop(key)
        self.entries[key] = value, size
        self.size += size

    def drop(self, key: Hashable) -> None:
        self.size -= self.entries.pop(key, (None, 0))[1]

    def trim(self, limit: int, reserved: Iterable[Hashable] = ()) -> None:
        """The `reserved` count as just used."""
        for key in reserved if self.size > limit else ():
            self.get(key)
        while len(self.entries) > (1 if self.size > limit else MOST_COLUMNS):
            self.drop(next(iter(self.entries)))


class PackStore:
    def __init__(self, folder: Path, memory_mb: int = 768) -> None:
        self.folder, self._limit = folder, memory_mb << 20
        folder.mkdir(parents=True, exist_ok=True)
        for unfinished in folder.glob(f"*{DRAFT}"):
            unfinished.unlink()
        self._lock = threading.Lock()
        self._on_disk = self._list()
        self._outlines: dict[str, Outline] = {}
        self._kept, self._decoded = _Cache(), _Cache()
        self._warm: set[str] = set()
        self._reserved = WeakKeyDictionary[object, list[str]]()
        self.changes = 0
        """Rises whenever a pack comes or goes."""

    @property
    def size(self) -> int:
        """The bytes that it has in memory."""
        return self._kept.size + self._decoded.size

    def resize(self, memory_mb: int) -> None:
        with self._lock:
            self._limit = memory_mb << 20
            self._trim()

    def has(self, pack_id: str) -> bool:
        return pack_id in self._on_disk or pack_id in self._kept.entries

    def is_warm(self, pack_id: str) -> bool:
        """Whether it is here, and has been checked and decoded as far as there was room."""
        return pack_id in self._warm and self.has(pack_id)

    def note_warm(self, pack_id: str) -> None:
        if self.has(pack_id):
            self._warm.add(pack_id)
            self.changes += 1

    def on_disk(self) -> set[str]:
        """Looks at the disk, so a file that has vanished is noticed."""
        with self._lock:
            self._on_disk = self._list()
            return set(self._on_disk)

    def met(self) -> set[str]:
        """The packs that this process has read or written, and may still have something of."""
        with self._lock:
            return set(self._outlines)

    def fetch_bytes(self, pack_id: str) -> memoryview:
        """Raises `NotFound` if the pack is absent or damaged."""
        with self._removing_if_unreadable():
            return load(pack_id, self._source(pack_id))[0]

    def piece(self, pack_id: str) -> PlainPiece:
        """A pack or a segment as it lies here, to serve. A damaged pack is removed instead."""

        def read(start: int, end: int) -> memoryview:
            try:
                if not (start or pack_id.startswith(PREFIX)):
                    self.fetch_bytes(pack_id)
            except NotFound as error:
                raise PiecesMissing(str(error), [pack_id]) from error
            return data[start:end]

        source = self._source(pack_id)
        data = source.data if isinstance(source, Shared) else mapped(source, pack_id)
        ends = zlib.crc32(data[:END_BYTES], zlib.crc32(data[-END_BYTES:]))
        return PlainPiece(Piece(pack_id, len(data), ends), read)

    @contextmanager
    def receiving(self, pack_id: str) -> Iterator[Path]:
        """A path at which to write another worker's pack or segment. Raises `DiskFull`."""
        try:
            self.folder.mkdir(exist_ok=True)
            with drafted(self.path(pack_id)) as draft:
                yield draft
        except OSError as error:
            raise DiskFull(f"a worker cannot store a pack: {error}") from error
        self.register(pack_id)

    def keep(self, pack_id: str, data: bytes | memoryview) -> None:
        """Hold a pack in memory. Raises `NotFound` if the bytes are damaged."""
        file, kept = PackFile(data), Shared.of(data)
        with self._lock:
            self._outlines.setdefault(pack_id, Outline(file.types, file.sizes()))
            self._kept.put(pack_id, kept, kept.size)
            self.changes += 1
            self._trim()

    def save(self, pack_id: str, data: bytes | memoryview) -> None:
        """Hold a pack on disk. It is not synced: a torn one fails its checksum and is rebuilt."""
        self.folder.mkdir(exist_ok=True)
        with drafted(self.path(pack_id)) as draft:
            draft.write_bytes(filed(pack_id, data))
        self.register(pack_id)

    def register(self, pack_id: str) -> None:
        """Note a pack that has been written at its `path`."""
        with self._lock:
            self.changes += 1
            self._on_disk.add(pack_id)
            self._kept.drop(pack_id)

    def remove(self, pack_id: str) -> None:
        self.path(pack_id).unlink(missing_ok=True)
        with self._lock:
            self.changes += 1
            self._warm.discard(pack_id)
            self._on_disk.discard(pack_id)
            self._kept.drop(pack_id)
            for name in self._outlines.pop(pack_id, Outline({}, {})).types:
                self._decoded.drop((pack_id, name))

    def reserve(self, user: object, packs: Iterable[Pack]) -> None:
        """Until `user` is collected, these are the last to make way. A task may wait its turn for
        longer than a pack that nothing reads would stay."""
        with self._lock:
            self._reserved[user] = [pack.id for pack in packs]

    def can_keep(self, pack: Pack) -> bool:
        """Whether it is here, or fits without pushing another out."""
        return self.has(pack.id) or self._kept.size + pack.size <= self._limit // 2

    @property
    def room(self) -> int:
        """The bytes that can be decoded before anything has to make way."""
        return self._limit - self._kept.size - self._decoded.size

    def lend(self, packs: Sequence[Pack], columns: Iterable[str]) -> PackLoan:
        """For reading these columns. Hand what the loan then has `fresh` to `take_back`."""
        loan, names = PackLoan(), with_own(columns)
        for pack in packs:
            source = self._source(pack.id)
            with self._lock:
                if outline := self._outlines.get(pack.id):
                    loan.lent.outlines[pack.id] = outline
                held = outline.names(names) if outline else []
                found = {(pack.id, name): self._decoded.get((pack.id, name)) for name in held}
            loan.lent.columns.update((key, each) for key, each in found.items() if each)
            if not (outline and all(found.values())):
                loan.sources[pack.id] = source
        return loan

    def lend_whole(self, pack: Pack) -> PackLoan:
        """For checking a pack, and decoding it afresh."""
        return PackLoan({pack.id: self._source(pack.id)})

    def take_back(self, fresh: Decoded) -> None:
        with self._lock:
            for pack_id, outline in fresh.outlines.items():
                if self.has(pack_id):
                    self._outlines.setdefault(pack_id, outline)
            for key, column in fresh.columns.items():
                if self.has(key[0]):
                    self._decoded.put(key, column, column.size)
            self._trim()

    @contextmanager
    def open(
        self,
        engine: Engine,
        packs: Sequence[Pack],
        columns: Sequence[str],
        numbers_packs: bool = False,
    ) -> Iterator[Rows]:
        """As `PackLoan.open`, in this process."""
        loan = self.lend(packs, columns)
        opened = loan.open(engine, packs, columns, numbers_packs=numbers_packs)
        with self._removing_if_unreadable(), opened as rows:
            self.take_back(loan.fresh)
            yield rows

    def _list(self) -> set[str]:
        names = [entry.name for entry in os.scandir(self.folder)] if self.folder.is_dir() else []
        return {name.removesuffix(SUFFIX) for name in names if name.endswith(SUFFIX)}

    def _source(self, pack_id: str) -> Path | Shared:
        with self._lock:
            kept: Shared | None = self._kept.get(pack_id)  # which counts as a use
        return kept or self.path(pack_id)

    @contextmanager
    def _removing_if_unreadable(self) -> Iterator[None]:
        try:
            yield
        except UnreadablePack as error:
            self.remove(error.pack_id)
            raise NotFound(str(error)) from error

    def _trim(self) -> None:
        self._kept.trim(self._limit // 2, chain.from_iterable(self._reserved.values()))
        self._decoded.trim(self._limit - self._kept.size)

    def path(self, pack_id: str) -> Path:
        if not pack_id.isalnum():
            raise NotFound(f"{pack_id!r} is no pack's id")
        return self.folder / f"{pack_id}{SUFFIX}"
