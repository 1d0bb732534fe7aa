"""Records what has no commit of its own: reads, refusals, and the ends of jobs.

A record is handed to the mirror as its call begins, and the reply waits until it is stored. A
client that follows a job asks every second, so the same record is made only once a minute.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from hashlib import sha256

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.audit import records
from foresum.ledger import Mirror
from foresum.model.catalog.audit import AuditRecord
from foresum.model.codec import encode

REPEAT_SECONDS = 60.0
REMEMBERED = 1 << 14


class Recorder:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._stored: TTLCache[bytes, None] = TTLCache(REMEMBERED, REPEAT_SECONDS)

    @asynccontextmanager
    async def recording(self, record: AuditRecord) -> AsyncIterator[None]:
        """Unless the block raises, it ends with the record stored, or else in `Unavailable`."""
        if (gist := _gist(record)) in self._stored:
            yield
            return
        ((key, value),) = records.as_put(record).items()
        rider = self._mirror.riders.add(key, value)
        try:
            yield
            await self._mirror.deliver(rider)
            self._stored[gist] = None
        finally:
            rider.stored.cancel()

    async def record(self, record: AuditRecord) -> None:
        async with self.recording(record):
            pass

    def note(self, record: AuditRecord) -> None:
        """Of one that another commit may have carried. If it did, that will do for a minute."""
        if records.OPEN + record.id in self._mirror.records:
            self._stored[_gist(record)] = None


def _gist(record: AuditRecord) -> bytes:
    return sha256(encode(replace(record, id="", time=0.0))).digest()  # it may hold a long query
