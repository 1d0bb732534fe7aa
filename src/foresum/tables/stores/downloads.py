"""Local copies of the wanted parts of S3 objects, fetched many requests at a time.

A request waits tens of milliseconds for its first byte, which is longer than a chunk takes to scan.
So neighbouring ranges are merged, all of an object's requests go out together, and a `Window`
fetches the chunks that come next while one is being read. A copy is a sparse temporary file, which
any reader can open. Only footers are kept after use.

Every range is of one version of its object: see `s3.read`. Its readers check a copy as they do a
file, so it also has whatever its `sums` need for that.
"""

import os
import shutil
import struct
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple, ParamSpec, Self, TypeVar

import pyarrow as pa
import pyarrow.parquet as pq
from cachetools import LRUCache
from zlib_ng.zlib_ng import crc32

from foresum.model.table import Chunk
from foresum.tables.parquet import footers
from foresum.tables.parquet.footers import Span, Wanted
from foresum.tables.stores import s3, sums
from foresum.tables.stores.checking import DAMAGED
from foresum.tables.stores.s3 import CHANGED, Version

P = ParamSpec("P")
T = TypeVar("T")

MAGIC = b"PAR1"
GAP_BYTES = 256 << 10
"""Fetching so much that is not wanted costs about as much CPU as one more request."""
REQUEST_BYTES = 2 << 20
"""Each thread holds at most this in memory."""
PIECES_AT_ONCE = 24
TAIL_BYTES = 64 << 10
"""Most footers fit in this. A longer one takes a second request."""
FOOTER_CACHE_BYTES = 32 << 20
AHEAD_BYTES = 256 << 20
"""About half a second of scanning. Twice this may wait on disk for slices that have not begun."""
AHEAD_SHARE = 1 / 32
"""Of the free disk, if that is less. So a worker's four executors keep at most a quarter of it."""
AHEAD_SECONDS = 30.0
"""What was fetched ahead is dropped after so long, as its job has ended or it was stolen."""
STACK_BYTES = 1 << 20
"""The default, times the threads, would take most of an executor's allowance."""


class Copy:
    """What has been asked for of one object. More columns may be, of the same row groups."""

    def __init__(self, url: str, pinned: Version | None = None, chunk: Chunk | None = None) -> None:
        """With no version pinned, it is of the one that its first fetch finds."""
        descriptor, self.path = tempfile.mkstemp(prefix="foresum-")
        os.close(descriptor)
        self._url, self._pinned = url, pinned
        self._columns: set[int] = set()
        self._summed = chunk if chunk and sums.has_sums(chunk) else None
        self._fetches: list[Future[str]] = []
        self._is_closed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def start(self, wanted: Wanted | None, is_ahead: bool = False) -> None:
        """Begin to fetch whatever of this it lacks. None is the whole object."""
        if self._summed and not sums.is_divided(self._summed):
            wanted = None
        if wanted is not None:
            wanted = wanted._replace(columns=set(wanted.columns) - self._columns)
            self._columns.update(wanted.columns)
        if not self._fetches or (wanted and wanted.columns):
            objects, ranges = _threads(is_ahead)
            self._fetches.append(objects.submit(self._fetch, wanted, ranges))

    def wait(self) -> str:
        """Gives the object's fingerprint."""
        return [fetch.result() for fetch in self._fetches].pop()

    @property
    def has_failed(self) -> bool:
        return any(fetch.done() and fetch.exception() for fetch in self._fetches)

    def close(self) -> None:
        self._is_closed = True
        Path(self.path).unlink(missing_ok=True)

    def _fetch(self, wanted: Wanted | None, threads: ThreadPoolExecutor) -> str:
        is_checked = self._pinned is None
        version = self._pinned = self._pinned or s3.current(self._url)
        with Path(self.path).open("r+b", 0) as file:

            def copy(span: Span) -> None:
                if not self._is_closed:
                    _write(file.fileno(), s3.read(version, *span), span[0])

            file.truncate(size := version.size)
            spans = [(0, size)]
            if wanted and size > GAP_BYTES:
                footer = _footers().get(version, self._summed) or _read_footer(
                    version, self._summed
                )
                _footers().put(version, footer)
                if self._summed and wanted.choose:
                    wanted = sums.Grid(footer.places, size - len(footer.tail)).covering(wanted)
                _write(file.fileno(), MAGIC, 0)
                _write(file.fileno(), footer.tail, size - len(footer.tail))
                spans = footer.places.spans(wanted, len(MAGIC), size - len(footer.tail))
            _run_all(threads, copy, ranges := requests(spans))
        if not (ranges or is_checked) and s3.current(self._url) != version:
            raise ValueError(CHANGED)
        return version.etag


class Window:
    """Chunks that are being read, and those that this process will probably be given next.

    The first stay on disk until it is closed, so that several queries share a fetch.
    """

    def __init__(self, chunks: Sequence[Chunk], ahead: Sequence[Chunk] = ()) -> None:
        self._chunks, self._ahead = chunks, ahead
        self._copies: dict[Version, Copy] = {}
        self.columns: frozenset[str] | None = None
        """Those that its user has started on."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for copy in self._copies.values():
            copy.close()

    def start(self, wanted: Callable[[Chunk], Wanted | None], share: float) -> None:
        """Begin on every chunk. What is wanted is about `share` of their bytes."""
        for chunk in self._chunks:
            self._started(chunk, wanted(chunk))
        most = shutil.disk_usage(tempfile.gettempdir()).free * AHEAD_SHARE if self._ahead else 0
        room, taken = min(AHEAD_BYTES, most), 0.0
        for chunk in self._ahead:
            size = chunk.size * share + GAP_BYTES
            if taken >= room or (taken := taken + size) > most:
                break
            _fetched_ahead().start(chunk, wanted(chunk), size, 2 * room)

    def path(self, chunk: Chunk, wanted: Wanted | None) -> str:
        copy = self._started(chunk, wanted)
        copy.wait()
        return copy.path

    def _started(self, chunk: Chunk, wanted: Wanted | None) -> Copy:
        """A copy that was fetched ahead has whole columns, and lacks the bands by which chosen row
        groups may be checked."""
        if (key := _version(chunk)) not in self._copies:
            ahead = None if wanted and wanted.choose else _fetched_ahead().take(chunk)
            self._copies[key] = ahead or Copy(key.url, key, chunk)
        self._copies[key].start(wanted)
        return self._copies[key]


def pieces(version: Version) -> Iterator[bytes]:
    """All of an object, in order, with no copy on disk."""
    threads, asked = _threads(False)[1], deque[Future[bytes]]()
    try:
        for span in requests([(0, version.size)]):
            asked.append(threads.submit(s3.read, version, *span))
            if len(asked) == PIECES_AT_ONCE:
                yield asked.popleft().result()
        while asked:
            yield asked.popleft().result()
    finally:
        wait([piece for piece in asked if not piece.cancel()])


def requests(spans: Iterable[Span]) -> list[Span]:
    """The ranges to ask for, to get these. They must be in order."""
    merged: list[Span] = []
    for start, end in spans:
        if merged and start - merged[-1][1] <= GAP_BYTES:
            start = merged.pop()[0]
        merged.append((start, end))
    pieces: list[Span] = []
    for start, end in merged:
        count = -((start - end) // REQUEST_BYTES)
        cuts = [start + (end - start) * n // count for n in range(count)]
        pieces += zip(cuts, [*cuts[1:], end], strict=False)
    return pieces


def _version(chunk: Chunk) -> Version:
    return Version(chunk.path, chunk.fingerprint, chunk.size)


def _write(file: int, data: bytes, offset: int) -> None:
    view = memoryview(data)
    while view:
        written = os.pwrite(file, view, offset)
        view, offset = view[written:], offset + written


def _run_all(threads: ThreadPoolExecutor, run: Callable[[Span], T], spans: list[Span]) -> list[T]:
    """None is still running when it returns or raises. The caller's thread takes the first."""
    others = [threads.submit(run, span) for span in spans[1:]]
    try:
        return [*map(run, spans[:1]), *(other.result() for other in others)]
    finally:
        wait([other for other in others if not other.cancel()])


class _Footer(NamedTuple):
    tail: bytes
    places: footers.Places

    @property
    def size(self) -> int:
        return len(self.tail) + self.places.nbytes + 1024


def _read_footer(version: Version, summed: Chunk | None) -> _Footer:
    size = version.size
    tail = s3.read(version, size - TAIL_BYTES, size)
    length, magic = struct.unpack("<I4s", tail[-8:])
    length = length + 8 if magic == MAGIC and length + 8 <= size else len(tail)
    if length > len(tail):
        tail = s3.read(version, size - length, size - len(tail)) + tail
    tail = tail[-length:]
    if not _is_sound(tail, summed):
        raise ValueError(DAMAGED)
    return _Footer(tail, footers.Places(pq.read_metadata(pa.BufferReader(tail))))


def _is_sound(tail: bytes, summed: Chunk | None) -> bool:
    return summed is None or bool(crc32(tail) == sums.sums_in(summed)[sums.FOOTER])


class _Footers:
    """The most recently used."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._footers = LRUCache[Version, _Footer](FOOTER_CACHE_BYTES, lambda each: each.size)

    def get(self, version: Version, summed: Chunk | None) -> _Footer | None:
        """Not one that was damaged on its way, before the object had sums."""
        with self._lock:
            footer = self._footers.get(version)
        return footer if footer and _is_sound(footer.tail, summed) else None

    def put(self, version: Version, footer: _Footer) -> None:
        with self._lock, suppress(ValueError):  # it is larger than the cache
            self._footers[version] = footer


class _Waiting(NamedTuple):
    copy: Copy
    size: float
    since: float


class _FetchedAhead:
    """Copies that wait for their window, oldest first."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._waiting: dict[Version, _Waiting] = {}
        threading.Thread(target=self._expire, daemon=True).start()

    def start(self, chunk: Chunk, wanted: Wanted | None, size: float, most: float) -> None:
        with self._lock:
            older = self._waiting.pop(key := _version(chunk), None)
            while self._waiting and self._size() + size > most:
                self._waiting.pop(next(iter(self._waiting))).copy.close()
            copy = older.copy if older else Copy(key.url, key, chunk)
            self._waiting[key] = _Waiting(copy, max(size, older.size if older else 0), time.time())
            copy.start(wanted, is_ahead=True)

    def take(self, chunk: Chunk) -> Copy | None:
        """One that has failed is not given, for the trouble may have passed."""
        with self._lock:
            found = self._waiting.pop(_version(chunk), None)
        if found and found.copy.has_failed:
            found.copy.close()
            return None
        return found.copy if found else None

    def _size(self) -> float:
        return sum(each.size for each in self._waiting.values())

    def _expire(self) -> None:
        while True:
            time.sleep(AHEAD_SECONDS / 4)
            with self._lock:
                for key, each in list(self._waiting.items()):
                    if time.time() - each.since > AHEAD_SECONDS:
                        self._waiting.pop(key).copy.close()


class SmallThreads(ThreadPoolExecutor):
    """For work that mostly waits on the store."""

    _starting = threading.Lock()

    def __init__(self) -> None:
        super().__init__(s3.CONNECTIONS // 4)

    def submit(self, function: Callable[P, T], /, *args: P.args, **named: P.kwargs) -> Future[T]:
        with self._starting:
            before = threading.stack_size(STACK_BYTES)
            try:
                return super().submit(function, *args, **named)
            finally:
                threading.stack_size(before)


@cache
def _threads(is_ahead: bool) -> tuple[SmallThreads, SmallThreads]:
    """For objects, and for their ranges. What is needed now never queues behind a guess."""
    return SmallThreads(), SmallThreads()


_footers, _fetched_ahead = cache(_Footers), cache(_FetchedAhead)
for _state in (_threads, _footers, _fetched_ahead):
    os.register_at_fork(after_in_child=_state.cache_clear)
