"""A semaphore whose waiters go by rank, where asyncio's go by arrival."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from heapq import heappop, heappush
from itertools import count


class RankedSemaphore:
    def __init__(self, room: int) -> None:
        self._room, self._arrivals = room, count()
        self._waiting: list[tuple[tuple[float, ...], int, int, asyncio.Future[None]]] = []

    async def acquire(self, rank: tuple[float, ...], size: int = 1) -> None:
        """The least goes first, once its `size` fits."""
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        heappush(self._waiting, (rank, next(self._arrivals), size, turn))
        self._admit()
        try:
            await turn
        except asyncio.CancelledError:
            self.release(0 if turn.cancelled() else size)  # it may have just been let in
            raise

    def release(self, size: int = 1) -> None:
        self._room += size
        self._admit()

    @asynccontextmanager
    async def held(self, rank: tuple[float, ...]) -> AsyncIterator[None]:
        await self.acquire(rank)
        try:
            yield
        finally:
            self.release()

    def _admit(self) -> None:
        while self._waiting:
            *_, size, turn = self._waiting[0]
            if not turn.cancelled():
                if size > self._room:
                    return
                turn.set_result(None)
                self._room -= size
            heappop(self._waiting)
