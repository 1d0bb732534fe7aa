"""A worker's part in the repair of tables' files. See `tables.replicas`.

An original is served through the one fetch, as if it were a piece, once a coordinator has had it
offered. A worker that drains stays until each of its files has a copy elsewhere.
"""

import asyncio
import os
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from foresum.model.errors import Error, Unavailable
from foresum.model.pieces import Lease, Piece, PiecesMissing, Replicate
from foresum.model.table import Chunk
from foresum.pieces import LocalPiece
from foresum.pieces.serving import PlainPiece
from foresum.tables.replicas import LEASE, HandOver, IsHolder, ListRotten, MakeReplica, Offer
from foresum.tables.stores import storage
from foresum.wire import Handlers, Link
from foresum.worker.host import WorkerHost
from foresum.worker.sources.scrubbing import Scrubber

OFFER_SECONDS, RETRY_SECONDS = 3600.0, 0.25


def handlers(host: WorkerHost, scrubber: Scrubber) -> Handlers:
    offers: dict[str, tuple[PlainPiece, asyncio.TimerHandle]] = {}

    def find(lease: Lease, id: str) -> LocalPiece | PlainPiece:
        try:
            return host.pieces.store.of(lease).open(id)
        except PiecesMissing:
            if offered := offers.get(id):
                return offered[0]
            raise

    async def offer(_: Link, order: Offer) -> None:
        chunk, path = order.chunk, host.data / order.chunk.path
        stamp = await asyncio.to_thread(_prove, path, chunk)
        if chunk.piece in offers:
            offers[chunk.piece][1].cancel()
        expiry = asyncio.get_running_loop().call_later(OFFER_SECONDS, offers.pop, chunk.piece)
        read = partial(_read, path, stamp)
        offers[chunk.piece] = PlainPiece(Piece(chunk.piece, chunk.size, 0), read), expiry

    async def make(_: Link, order: MakeReplica) -> None:
        call = Replicate(LEASE, order.chunk.piece, order.sources)
        is_sound, is_rotten = partial(_is_sound, order.chunk), call.id in scrubber.rotten
        await host.pieces.replicate(call, is_sound, replaces=is_rotten)
        scrubber.rotten.discard(call.id)

    host.pieces.server.openers["table"] = find
    return {Offer: offer, MakeReplica: make, ListRotten: lambda *_: sorted(scrubber.rotten)}


async def hand_over(host: WorkerHost, seconds: float) -> None:
    """It outlasts a change of coordinators, but not the loss of all, as when the cluster stops."""
    with suppress(Error):
        while True:
            with suppress(Unavailable):
                return await host.ask_coordinator(HandOver(host.name), type(None), seconds)
            if not await host.ask_coordinator(IsHolder(host.name), bool, seconds):
                break
            await asyncio.sleep(RETRY_SECONDS)
    return None


def _prove(path: Path, chunk: Chunk) -> int:
    with storage.blame(chunk.path, chunk.id):
        return storage.check(str(path), chunk, None)


def _read(path: Path, stamp: int, start: int, end: int) -> bytes:
    with suppress(OSError), path.open("rb") as file:
        data = os.pread(file.fileno(), end - start, start)
        if len(data) == end - start and os.fstat(file.fileno()).st_ctime_ns == stamp:
            return data
    raise PiecesMissing("the file has changed or gone since it was offered")


def _is_sound(chunk: Chunk, path: Path) -> bool:
    with suppress(ValueError):
        storage.check(str(path), replace(chunk, stamps=(path.stat().st_ctime_ns,)), None)
        return True
    return False
