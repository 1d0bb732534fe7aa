"""Files that a worker keeps open, so that jobs can still read them once they are deleted.

That is asked for only while jobs keep losing files. Each takes room on its disk for as long as it
is held. An object, or a file on a network mount, goes though it is open, so a nameless copy is held
in its place. Executors reach both through the worker's process.
"""

import os
import resource
import shutil
import tempfile
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import cache
from math import inf
from pathlib import Path
from typing import IO, NamedTuple

from msgspec import Struct

from foresum.model.errors import Error
from foresum.model.table import Chunk
from foresum.tables.stores import s3, storage

UNUSED_SECONDS = 10.0
FEWEST_COPIED_BYTES, PIECE_BYTES = 512 << 20, 8 << 20


class Key(NamedTuple):
    path: str
    etag: str
    size: int
    stamps: tuple[int, ...]


def key_of(chunk: Chunk) -> Key:
    """A file's has only what a listing tells, so that it can be held before it is inspected."""
    return Key(chunk.path, chunk.fingerprint * s3.is_url(chunk.path), chunk.size, chunk.stamps)


class HoldFiles(Struct, frozen=True):
    """Asks a worker to hold these for a while longer. The reply is how many orders wait."""

    files: list[Key]
    may_copy: bool = False
    doublings: int = 0
    """Of the room for copies."""
    is_asked: bool = True
    """Whether a coordinator wants them. If not, the worker has only just listed them."""


class _Held(NamedTuple):
    descriptor: int
    facts: tuple[int, int, int]
    is_copy: bool


def _facts(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_ino, status.st_size, status.st_mtime_ns


class Loan(NamedTuple):
    """What a process held at one time. It may since have used a descriptor for another file."""

    process: int
    files: Mapping[Key, _Held]
    is_eager: bool = False
    """Whether it also stands in for files that are still there, as they may go during a read."""

    def stands_in(self, chunk: Chunk, folder: str) -> bool:
        """Whether it has a copy, or the file itself, which has left its path unwritten."""
        with suppress(OSError):
            if held := self.files.get(key_of(chunk)):
                status = self._link(held).stat()
                is_gone = not (status.st_nlink and Path(folder, chunk.path).exists())
                return (is_gone or self.is_eager) and _facts(status) == held.facts
        return False

    def lay_still(self, key: Key) -> float:
        """For how long a file had not changed when it was deleted. 0 unless it was, and is held."""
        with suppress(OSError):
            if (held := self.files.get(key)) and not held.is_copy:
                status = self._link(held).stat()
                if not status.st_nlink and _facts(status) == held.facts:
                    return (status.st_ctime_ns - max(key.stamps)) / 1e9
        return 0.0

    @contextmanager
    def copied(self, key: Key) -> Iterator[Path]:
        """Readers need a path."""
        held = self.files[key]
        with tempfile.NamedTemporaryFile(prefix="foresum-") as copy:
            with self._link(held).open("rb") as file:
                if _facts(os.fstat(file.fileno())) == held.facts:
                    shutil.copyfileobj(file, copy)
                if _facts(os.fstat(file.fileno())) != held.facts:
                    raise ValueError(storage.CHANGED)
            copy.flush()
            yield Path(copy.name)

    def _link(self, held: _Held) -> Path:
        return Path(f"/proc/{self.process}/fd/{held.descriptor}")


class Holdings:
    """`hold` blocks, and is for one thread at a time. The rest may be used meanwhile."""

    def __init__(self) -> None:
        self._held: dict[Key, _Held] = {}
        self._wanted_at: dict[Key, float] = {}
        self._asked_at = -inf
        self._asked = frozenset[Key]()

    @property
    def is_asked(self) -> bool:
        """Whether a coordinator has lately wanted files held."""
        return bool(self._held) and self._asked_at > time.monotonic() - UNUSED_SECONDS

    @property
    def loan(self) -> Loan | None:
        return Loan(os.getpid(), self._held.copy()) if self._held else None

    @property
    def loan_to_jobs(self) -> Loan | None:
        """Of those that a coordinator has wanted. The others may be a pinned table's."""
        files = {key: at for key, at in self._held.copy().items() if key in self._asked}
        return Loan(os.getpid(), files) if files else None

    def loan_with(self, other: "Holdings", keys: Iterable[Key]) -> Loan | None:
        """Of those of these files that either has."""
        files = {key: at for key in keys if (at := self._held.get(key) or other._held.get(key))}
        return Loan(os.getpid(), files) if files else None

    def hold(self, order: HoldFiles, base: Path, scratch: Path) -> int:
        """Those that are as they were inspected, while there is room. It lets unwanted ones go."""
        now = time.monotonic()
        self._asked_at = now if order.files and order.is_asked else self._asked_at
        recent = {key: at for key, at in self._wanted_at.items() if at > now - UNUSED_SECONDS}
        self._wanted_at = recent | dict.fromkeys(order.files, now)
        self._asked = frozenset(self._wanted_at.keys() & self._asked).union(
            order.files if order.is_asked else ()
        )
        self.let_go(but=self._wanted_at)
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4
        room = self._make_room(scratch, FEWEST_COPIED_BYTES << order.doublings)
        is_far = cache(lambda folder: s3.is_url(folder) or storage.is_remote(str(base / folder)))
        for key in order.files:
            if key in self._held or len(self._held) >= most:
                continue
            with suppress(OSError, ValueError, Error):  # which its reader will meet too
                if not is_far(key.path.rpartition("/")[0]):
                    with (base / key.path).open("rb") as file:
                        self._keep(key, file, is_copy=False)
                elif order.may_copy and key.size <= room and time.monotonic() < now + 1:
                    with tempfile.TemporaryFile(dir=scratch) as copy:
                        _copy(key, base, copy)
                        self._keep(key, copy, is_copy=True)
                    room -= key.size
        return len(self._held)

    def let_go(self, but: Iterable[Key] = ()) -> None:
        for key in set(self._held.copy()).difference(but):
            with suppress(OSError, KeyError):  # another thread may come first
                os.close(self._held.pop(key).descriptor)

    def _make_room(self, scratch: Path, most: int) -> int:
        """The bytes left for copies. Jobs need that disk too, even to read a copy.

        So copies take a quarter of what would be free, and all go if they come to be over half.
        """
        held, free = self._held.copy(), 0
        copied = sum(key.size for key in held if held[key].is_copy)
        with suppress(OSError):
            free = shutil.disk_usage(scratch).free
        if copied > free:
            self.let_go(but=(key for key in held if not held[key].is_copy))
        return min(most, (free + copied) // 4) - copied

    def _keep(self, key: Key, file: IO[bytes], is_copy: bool) -> None:
        status = os.fstat(file.fileno())
        if status.st_size == key.size and (is_copy or status.st_ctime_ns in key.stamps):
            self._held[key] = _Held(os.dup(file.fileno()), _facts(status), is_copy)


def _copy(key: Key, base: Path, copy: IO[bytes]) -> None:
    if s3.is_url(key.path):
        version = s3.Version(key.path, key.etag, key.size)
        for start in range(0, key.size, PIECE_BYTES):
            copy.write(s3.read(version, start, min(start + PIECE_BYTES, key.size)))
    else:
        with (base / key.path).open("rb") as file:
            shutil.copyfileobj(file, copy)
            if os.fstat(file.fileno()).st_ctime_ns not in key.stamps:
                raise ValueError(storage.CHANGED)
    copy.flush()


HOLDINGS = Holdings()
"""Descriptors are the whole process's."""
