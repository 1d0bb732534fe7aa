"""Turns for the queries of the catalog that list every table, as each takes memory and time."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from weakref import WeakValueDictionary

AT_ONCE, AT_ONCE_EACH = 6, 2


class ListingTurns:
    """Each user has only a few in line, so users take turns."""

    def __init__(self) -> None:
        self._all = asyncio.Semaphore(AT_ONCE)
        self._each = WeakValueDictionary[str, asyncio.Semaphore]()

    @asynccontextmanager
    async def of(self, user: str) -> AsyncIterator[None]:
        async with self._each.setdefault(user, asyncio.Semaphore(AT_ONCE_EACH)), self._all:
            yield
