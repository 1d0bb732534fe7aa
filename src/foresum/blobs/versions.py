"""Loads the versions of tables and synopses, fetching and holding each shared part only once.

The version of each family that was loaded last is kept, within a budget. Any other version, and
any piece, is found again for as long as something uses it.
"""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable
from typing import Any, cast
from weakref import WeakValueDictionary

import pyarrow as pa
from async_lru import alru_cache
from cachetools import LRUCache

from foresum.model.catalog import versions
from foresum.model.catalog.versions import Piece, Root, V
from foresum.model.codec import decode
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import NO_TABLE, Table

KEPT_BYTES = 512 << 20
LEAST_BYTES = 1 << 20
LOADING = 256


def size_of(value: Table | Synopsis) -> int:
    """What a version counts for, in a cache of `KEPT_BYTES`."""
    size = sum(piece.size for piece in versions.pieces_of(value))
    return min(max(size or value.summaries.get_total_buffer_size(), LEAST_BYTES), KEPT_BYTES // 2)


class Versions:
    def __init__(self, get: Callable[[str], Awaitable[bytes | memoryview]]) -> None:
        self._get = get
        self._alive: WeakValueDictionary[str, Any] = WeakValueDictionary()
        self._kept: LRUCache[str, tuple[object, int]] = LRUCache(KEPT_BYTES, lambda kept: kept[1])
        self._once = alru_cache(LOADING)(self._make)
        self.root = alru_cache(64)(self._load_root)

    async def load(self, blob: str, kind: type[V]) -> V:
        if not blob:
            return cast(Any, NO_TABLE)  # type: ignore[no-any-return]
        value: V = await self._shared(blob, self._load_version, blob, kind)
        pieces = versions.pieces_of(value)
        family = (await self.root(blob)).family if pieces else blob
        self._kept[family] = value, size_of(value)
        return value

    async def head(self, blob: str, kind: type[V]) -> V:
        """It may lack its chunks or packs, and its summaries."""
        if not versions.is_root(blob):
            return await self.load(blob, kind)
        head = (await self.root(blob)).head
        value: V = await self._shared(head, self._load_head, head, kind)
        return value

    async def _shared(self, key: str, *recipe: Any) -> Any:
        """Callers who come while it is made wait for the same one."""
        if (value := self._alive.get(key)) is None:
            value = self._alive[key] = await self._once(*recipe)
            self._once.cache_invalidate(*recipe)
        return value

    async def _make(self, make: Callable[..., Awaitable[object]], *arguments: object) -> object:
        return await make(*arguments)

    async def _load_root(self, blob: str) -> Root:
        return decode(await self._get(blob), Root)

    async def _load_version(self, blob: str, kind: type[V]) -> V:
        if not versions.is_root(blob):
            return await asyncio.to_thread(decode, await self._get(blob), kind)
        root = await self.root(blob)
        loads = [self._shared(root.head, self._load_head, root.head, kind)]
        for segments in root.pieces():
            key = hashlib.sha256("".join(segments).encode()).hexdigest()[:24]
            loads.append(self._shared(key, self._load_piece, key, segments, kind))
        head, *pieces = await asyncio.gather(*loads)
        value: V = versions.join(head, pieces)
        return value

    async def _load_head(self, blob: str, kind: type[V]) -> Table | Synopsis:
        return versions.unpack(await self._get(blob), kind)

    async def _load_piece(self, key: str, segments: tuple[str, ...], kind: type[V]) -> Piece:
        blobs = await asyncio.gather(*map(self._get, segments))
        if len(blobs) == 1:
            return versions.piece_of(key, blobs, kind)

        def join() -> Piece:
            piece = versions.piece_of(key, blobs, kind)
            pa.default_memory_pool().release_unused()  # the segments took as much again
            return piece

        return await asyncio.to_thread(join)
