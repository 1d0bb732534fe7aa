"""Finds this worker's replicas of tables' files that have rotted, so that they are made again.

A replica is checked whenever a scan of it fails, and otherwise about once a day. A rotten one is
only reported: it may be the last copy, and most of it may still be readable.
"""

import asyncio
from contextlib import suppress

from foresum.model.pieces import PiecesMissing
from foresum.model.table import Chunk
from foresum.pieces.store import LeasedPieces
from foresum.system import Background

FIRST_PASS_SECONDS, PASS_SECONDS, BYTES_S = 600.0, 86_400.0, 4e6


class Scrubber:
    def __init__(self, replicas: LeasedPieces) -> None:
        self._replicas, self._background = replicas, Background()
        self._checking: set[str] = set()
        self.rotten: set[str] = set()

    def suspect(self, chunk: Chunk) -> None:
        if chunk.replicas and chunk.piece not in self._checking | self.rotten:
            self._checking.add(chunk.piece)
            self._background.start(self._check(chunk.piece))

    async def run(self) -> None:
        await asyncio.sleep(FIRST_PASS_SECONDS)
        while True:
            with suppress(OSError):
                for piece in await asyncio.to_thread(self._replicas.list):
                    await self._check(piece.id)
                    await asyncio.sleep(piece.size / BYTES_S)
            await asyncio.sleep(PASS_SECONDS)

    async def _check(self, id: str) -> None:
        with suppress(PiecesMissing, OSError):
            if not await asyncio.to_thread(lambda: self._replicas.open(id).is_sound()):
                self.rotten.add(id)
        self._checking.discard(id)
