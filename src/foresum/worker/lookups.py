"""A worker's lookups: each is fetched once, from a peer if it is large, and passed on to others."""

import asyncio
from contextlib import suppress

from foresum.blobs.local import blob_id, owner_of
from foresum.executors import Shared
from foresum.executors.lookups import LookupCache
from foresum.model.control import GetBlob
from foresum.model.errors import NotFound, Unavailable
from foresum.model.lookups import FetchLookup, GetLookup, Located
from foresum.wire import Link
from foresum.worker.host import WorkerHost

PATIENCE, TRIES = 30.0, 5


class WorkerLookups(LookupCache):
    def __init__(self, host: WorkerHost, lookup_mb: int) -> None:
        super().__init__(lookup_mb, self._fetch_blob)
        self._host = host

    async def serve(self, _: Link, request: FetchLookup) -> memoryview:
        if not self.has(request.blob):
            raise NotFound(f"{self._host.name} does not have {request.blob}")
        return Shared.behind(await self.get(request.blob)).data

    async def _fetch_blob(self, blob: str) -> bytes:
        """A slow peer may be waiting for its own copy, so it is asked again. Were all its children
        to turn to a coordinator at once, that would be slower still."""
        ask = GetLookup(blob, self._host.name)
        for _ in range(TRIES):
            found = await self._host.ask_coordinator(ask, Located, PATIENCE)
            if found.data is not None:
                return found.data
            with suppress(Unavailable, NotFound):
                peer = await self._host.peer(found.peer)
                data = await peer.call_while_alive(FetchLookup(blob), bytes, PATIENCE)
                if await asyncio.to_thread(blob_id, data, owner_of(blob)) == blob:
                    return data
        return await self._host.ask_coordinator(GetBlob(blob), bytes, PATIENCE)
