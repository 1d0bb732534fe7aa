"""Tells each worker where to get a lookup: see `model.messages.lookups`."""

from cachetools import TTLCache

from foresum.blobs import Blobs
from foresum.coordinator.pool.workers import Workers
from foresum.model.messages.lookups import GetLookup, Located

CHILDREN = 3
"""Of the coordinator, and of each worker."""
SMALL_BYTES = 256 << 10
"""So little is given to all, which takes no longer than to send them elsewhere."""
TREES = 1024, 300.0
"""How many are remembered, and for how many seconds. Workers keep a lookup for longer."""


class Spreading:
    def __init__(self, blobs: Blobs, workers: Workers) -> None:
        self._blobs, self._workers = blobs, workers
        self._askers: TTLCache[str, dict[str, None]] = TTLCache(*TREES)
        """By blob, in the order in which they first asked."""

    async def locate(self, ask: GetLookup) -> Located:
        askers = self._askers.setdefault(ask.blob, {})
        askers[ask.worker] = None
        names = list(askers)
        place = names.index(ask.worker)
        while (place := place // CHILDREN - 1) >= 0:
            if (parent := self._workers.live.get(names[place])) and parent.is_answering:
                return Located(peer=parent.hello.address)
        data = await self._blobs.get(ask.blob)
        if len(data) <= SMALL_BYTES:
            self._askers.pop(ask.blob, None)
        return Located(data)
