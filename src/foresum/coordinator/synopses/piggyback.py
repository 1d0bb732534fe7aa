"""Deriving views in the reading that deals chunks to shards, so that they need none of their own.

Views and shards are built by two threads, which meet here. It is only a short cut: a chunk that is
not dealt, or whose views fail, is then read for its views as usual.
"""

import asyncio
from collections.abc import Collection, Iterable

from foresum.coordinator.pool.workers import Worker
from foresum.model.synopses.synopsis import View
from foresum.model.table import Chunk
from foresum.synopses.samples.calls import Findings


class Piggyback:
    def __init__(self) -> None:
        self._views: dict[str, View] = {}
        self._awaited: set[int] = set()
        self._staged: dict[int, tuple[Worker, Findings]] = {}
        self._changed = asyncio.Event()

    def offer(self, chunks: Iterable[int], views: dict[str, View]) -> None:
        """These chunks lack these views. An offer replaces the last one."""
        self._awaited, self._views = set(chunks), views
        self._changed.set()

    def views_for(self, chunks: list[Chunk]) -> dict[str, View]:
        return self._views if all(chunk.id in self._awaited for chunk in chunks) else {}

    def note(self, worker: Worker, counts: dict[int, dict[str, list[int]]]) -> None:
        """That worker has staged these chunks' views, with so many rows in each layer."""
        self._staged |= {id: (worker, Findings(None, own, False)) for id, own in counts.items()}

    def finish(self, chunks: list[Chunk]) -> None:
        """These chunks have had their chance."""
        self.offer(self._awaited.difference(chunk.id for chunk in chunks), self._views)

    async def take(self, chunks: Collection[int]) -> dict[int, tuple[Worker, Findings]]:
        """Waits for those of the chunks that are on offer. Gives each staged chunk only once."""
        while not self._awaited.isdisjoint(chunks):
            self._changed.clear()
            await self._changed.wait()
        return {id: self._staged.pop(id) for id in chunks if id in self._staged}
