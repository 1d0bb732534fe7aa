"""Finds this worker's replicas of tables' files that have rotted, so that they are made again.

A replica is checked whenever a scan of it fails, and otherwise about once a day. A rotten one is
only reported: it may be the last copy, and most of it may still be readable.
"""

import asyncio
from contextlib import suppress

from foresum.model.table import Chunk
from foresum.system import Background
from foresum.worker.sources.shelf import Shelf

FIRST_PASS_SECONDS, PASS_SECONDS, BYTES_S = 600.0, 86_400.0, 4e6
EXPIRY_SECONDS = 60.0


class Scrubber:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf, self._background = shelf, Background()
        self._checking: set[str] = set()

    def suspect(self, chunk: Chunk) -> None:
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

    async def _check(self, id: str) -> None:
        with suppress(OSError):
            await asyncio.to_thread(self._shelf.check, id)
        self._checking.discard(id)
