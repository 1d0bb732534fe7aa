"""A worker's lookups: each is fetched once, from a peer if it is large, and passed on to others."""

import asyncio
from contextlib import suppress

from foresum.blobs.local import blob_id, owner_of
from foresum.executors import Shared
from foresum.executors.lookups import LookupCache
from foresum.model.errors import NotFound, Unavailable
from foresum.model.messages.control import GetBlob
from foresum.model.messages.lookups import GetLookup, Located
from foresum.model.pieces import LOOKUPS, FetchShared, Piece, PiecesMissing, Replicate
from foresum.pieces.fetching import Caller
from foresum.pieces.serving import PlainPiece
from foresum.pieces.sinks import Buffer
from foresum.worker.host import WorkerHost

PATIENCE, TRIES = 30.0, 5


class WorkerLookups(LookupCache):
    def __init__(self, host: WorkerHost, lookup_mb: int) -> None:
        super().__init__(lookup_mb, self._fetch_blob)
        self._host = host
        host.pieces.server.openers["lookups"] = lambda _, blob: self._piece(blob)
        host.pieces.keepers["lookups"] = self._await_own

    def _piece(self, blob: str) -> PlainPiece:
        if (rows := self._alive.get(blob)) is None:
            raise PiecesMissing(f"{self._host.name} does not have {blob}", [blob])
        data = Shared.behind(rows).data
        return PlainPiece(Piece(blob, len(data), 0), lambda start, end: data[start:end])

    async def _await_own(self, call: Replicate) -> Piece:
        """A peer waits for this worker's own fetch, but makes it begin none."""
        if not self.has(call.id):
            raise NotFound(f"{self._host.name} does not have {call.id}")
        return Piece(call.id, Shared.behind(await self.get(call.id)).size, 0)

    async def _fetch_from(self, peer: str, blob: str) -> bytes:
        async def check() -> bytes:
            data = await asyncio.to_thread(buffer.finish)
            if await asyncio.to_thread(blob_id, data, owner_of(blob)) != blob:
                raise NotFound(f"{peer} has damaged {blob}")
            return data

        call, buffer = Replicate(LOOKUPS, blob, {peer: peer}, relays=1, to_disk=False), Buffer()
        caller = Caller(call.holders, FetchShared, tries=1, patience=PATIENCE)
        return await self._host.pieces.fetch_whole(caller, call, buffer.take, check)

    async def _fetch_blob(self, blob: str) -> bytes:
        """A slow peer may be waiting for its own copy, so it is asked again. Were all its children
        to turn to a coordinator at once, that would be slower still."""
        ask = GetLookup(blob, self._host.name)
        for _ in range(TRIES):
            found = await self._host.ask_coordinator(ask, Located, PATIENCE)
            if found.data is not None:
                return found.data
            with suppress(Unavailable, NotFound):
                return await self._fetch_from(found.peer, blob)
        return await self._host.ask_coordinator(GetBlob(blob), bytes, PATIENCE)
