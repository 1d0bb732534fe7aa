"""Caches of things whose size a user chooses. They are bounded by bytes, and not by number."""

import hashlib
import sys
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, Generic, TypeVar

from async_lru import alru_cache
from cachetools import LRUCache
from msgspec import Struct
from msgspec.structs import astuple

K = TypeVar("K", bound=Hashable)
V = TypeVar("V")

ENTRY_BYTES = 512
"""For a short key, and the cache's own records."""


def digest_of(text: str) -> bytes:
    """A key that is short, however long the text is."""
    return hashlib.sha256(text.encode()).digest()


def bytes_of(value: object) -> int:
    """In memory, with all that it holds. What it holds twice counts twice."""
    size, due = 0, [value]
    while due:
        size += sys.getsizeof(each := due.pop())
        if isinstance(each, str | bytes):
            continue
        if isinstance(each, dict):
            due += (*each, *each.values())
        elif isinstance(each, list | tuple | set | frozenset):
            due += each
        elif isinstance(each, Struct):
            due += astuple(each)
    return size


class SizedCache(LRUCache[K, V]):
    """A value that is larger than the whole budget is kept alone, until the next one comes."""

    def __init__(self, most_bytes: int, size_of: Callable[[V], int] = bytes_of) -> None:
        super().__init__(most_bytes, lambda value: min(ENTRY_BYTES + size_of(value), most_bytes))


class Loader(Generic[V]):
    """Remembers what a coroutine gave. Callers who come while it runs wait for the same result."""

    def __init__(self, load: Callable[..., Awaitable[V]], most_bytes: int) -> None:
        self._load, self._kept = load, SizedCache[Hashable, V](most_bytes)
        self._once = alru_cache(None)(self._keep)

    async def __call__(self, *key: Any) -> V:
        return self._kept[key] if key in self._kept else await self._once(*key)

    async def _keep(self, *key: Any) -> V:
        try:
            value = self._kept[key] = await self._load(*key)
            return value
        finally:
            self._once.cache_invalidate(*key)
