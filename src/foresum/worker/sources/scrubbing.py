"""Finds this worker's replicas of tables' files that have rotted, so that they are made again.

A replica is checked whenever a scan of it fails, and otherwise about once a day. A rotten one is
only reported: it may be the last copy, and most of it may still be readable. An original whose
scan fails is checked too, and a coordinator is told: see `coordinator.replicas.originals`.
"""

import asyncio
from contextlib import suppress

from foresum.model.errors import Error
from foresum.model.table import Chunk
from foresum.system import Background
from foresum.tables.replicas import CALL_SECONDS, FoundDamaged
from foresum.worker.host import WorkerHost
from foresum.worker.sources.replicas import has_rotted
from foresum.worker.sources.shelf import Shelf

FIRST_PASS_SECONDS, PASS_SECONDS, BYTES_S = 600.0, 86_400.0, 4e6
EXPIRY_SECONDS = 60.0


class Scrubber:
    def __init__(self, host: WorkerHost, shelf: Shelf) -> None:
        self._host, self._shelf, self._background = host, shelf, Background()
        self._checking: set[str] = set()

    def suspect(self, chunk: Chunk) -> None:
        is_own = self._host.name in chunk.holders[: len(chunk.stamps)]
        if is_own and len(chunk.holders) > 1 and chunk.path not in self._checking:
            self._checking.add(chunk.path)
            self._background.start(self._check_original(chunk))
        if chunk.replicas and chunk.piece not in self._checking | self._shelf.rotten:
            self._checking.add(chunk.piece)
            self._background.start(self._check(chunk.piece))

    async def run(self) -> None:
        self._background.start(self._expire())
        await asyncio.sleep(FIRST_PASS_SECONDS)
        while True:
            with suppress(OSError):
                for replica in await asyncio.to_thread(self._shelf.stock):
                    await self._check(replica.id)
                    with suppress(OSError):
                        size = self._shelf.pieces.path(replica.id).stat().st_size
                        await asyncio.sleep(size / BYTES_S)
            await asyncio.sleep(PASS_SECONDS)

    async def _expire(self) -> None:
        while True:
            await asyncio.sleep(EXPIRY_SECONDS)
            with suppress(OSError):
                await asyncio.to_thread(self._shelf.expire)

    async def _check_original(self, chunk: Chunk) -> None:
        """Jobs go on trying it, so it is not read whole again for a while."""
        host, rest = self._host, 0.0
        with suppress(Error):
            if await asyncio.to_thread(has_rotted, host.data / chunk.path, chunk):
                news = FoundDamaged(host.name, chunk.path)
                await host.ask_coordinator(news, type(None), CALL_SECONDS)
                rest = FIRST_PASS_SECONDS
        await asyncio.sleep(rest)
        self._checking.discard(chunk.path)

    async def _check(self, id: str) -> None:
        with suppress(OSError):
            await asyncio.to_thread(self._shelf.check, id)
        self._checking.discard(id)
