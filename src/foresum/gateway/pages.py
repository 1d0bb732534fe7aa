"""The pages of answers that a gateway's clients are reading, within a budget.

A client may pause for as long as it likes, so none ever waits for another's memory. A few readers
hold whole pages. The others hold only a copy of their next rows, and their pages lie in a cache,
from which they may be pushed out and read again. With more readers each is also given smaller
pieces, as it formats several ahead.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from weakref import WeakSet

import pyarrow as pa

from foresum.model.caching import SizedCache
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.errors import Overloaded

FEW_READERS, MOST_READERS = 8, 1000
USERS_SHARE = 32
"""Once there are half as many readers as there may be, a user who has so many gets no more."""
CACHE_BYTES, LOADS = 256 << 20, 4
COPY_BYTES = 2 << 20
RENDERS, RENDERED_BYTES = 2, 256 << 20
"""Of large windows, which are made whole: how many at once, and how much may wait for clients."""
PIECE_BYTES, LEAST_PIECE_BYTES, LEAST_COLUMN_BYTES = 16 << 20, 128 << 10, 2 << 10
"""The first is divided by the square of the number of readers, so its sum over them is bounded."""


@dataclass(eq=False)
class Reader:
    """It counts for as long as anything refers to it."""

    user: str
    rendered: int = 0
    """The bytes that it holds whole."""


class Pages:
    def __init__(self, read: Callable[[str], Awaitable[bytes]]) -> None:
        self._read, self._loading = read, asyncio.Semaphore(LOADS)
        self._readers, self._rendering = WeakSet[Reader](), asyncio.Semaphore(RENDERS)
        self._cache = SizedCache[tuple[str, bool], pa.Table](CACHE_BYTES, _size_of)

    def open(self, user: str) -> Reader:
        """Raises `Overloaded` if there are too many."""
        if 2 * (count := len(self._readers)) >= MOST_READERS:
            own = sum(reader.user == user for reader in self._readers)
            if count >= MOST_READERS or own >= USERS_SHARE:
                raise Overloaded.of(f"{count} large answers are being read here", 2.0)
        self._readers.add(reader := Reader(user))
        return reader

    async def rendered(
        self, user: str, render: Callable[[], Awaitable[bytes]]
    ) -> tuple[int, AsyncIterator[memoryview]]:
        """As `stored`. Raises `Overloaded` while clients have yet to take too many others."""

        async def whole(_: Reader) -> AsyncIterator[memoryview]:
            yield memoryview(body)

        async with self._rendering:
            if sum(reader.rendered for reader in self._readers) >= RENDERED_BYTES:
                raise Overloaded.of("many large windows of rows are being read here", 2.0)
            reader, body = self.open(user), await render()
            reader.rendered = len(body)
        return len(body), whole(reader)

    async def rows(self, blob: str, start: int, end: int) -> AsyncIterator[pa.Table]:
        """Those of a page, which must have them."""
        async for rows in self._parts(blob, start, end, is_raw=False):
            if (readers := len(self._readers)) <= 1:
                yield rows
                continue
            least = max(LEAST_PIECE_BYTES, LEAST_COLUMN_BYTES * rows.num_columns)
            step = _rows_in(max(PIECE_BYTES // readers**2, least), rows)
            for at in range(0, len(rows), step):
                yield rows[at : at + step]

    async def stored(self, user: str, blob: str) -> tuple[int, AsyncIterator[memoryview]]:
        """A blob's size, and its bytes as they are."""

        async def parts(_: Reader) -> AsyncIterator[memoryview]:
            async for part in self._parts(blob, 0, size, is_raw=True):
                yield memoryview(part[0].chunk(0).to_numpy())

        reader, size = self.open(user), len(await self._load(blob, is_raw=True))
        return size, parts(reader)

    async def _parts(
        self, blob: str, start: int, end: int, is_raw: bool
    ) -> AsyncIterator[pa.Table]:
        try:
            while start < end and len(part := await self._next(blob, start, end, is_raw)):
                start += len(part)
                yield part
        finally:
            self._cache.pop((blob, is_raw), None)

    async def _next(self, blob: str, start: int, end: int, is_raw: bool) -> pa.Table:
        page = await self._load(blob, is_raw)
        if len(self._readers) <= FEW_READERS or _size_of(page) <= COPY_BYTES:
            return page[start:end]
        part = page[start : min(end, start + _rows_in(COPY_BYTES, page))]
        return table_from_bytes(table_to_bytes(part))

    async def _load(self, blob: str, is_raw: bool) -> pa.Table:
        """A raw one is a column of its bytes."""
        if (page := self._cache.get(key := (blob, is_raw))) is None:
            async with self._loading:
                if (page := self._cache.get(key)) is None:
                    data = await self._read(blob)
                    page = _raw(data) if is_raw else await asyncio.to_thread(table_from_bytes, data)
                    self._cache[key] = page
        return page


def _raw(data: bytes) -> pa.Table:
    return pa.table(
        [pa.Array.from_buffers(pa.uint8(), len(data), [None, pa.py_buffer(data)])], [""]
    )


def _size_of(page: pa.Table) -> int:
    return int(page.get_total_buffer_size())


def _rows_in(size: int, rows: pa.Table) -> int:
    return max(int(size * len(rows) // max(rows.nbytes, 1)), 1)
