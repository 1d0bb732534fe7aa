"""A worker's pieces: the calls by which others fetch, list, copy and release them."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from foresum.model.errors import Error, NotFound, Refused, Unavailable
from foresum.model.pieces import (
    FETCHES,
    Fetch,
    FetchBackground,
    Fetched,
    Lease,
    LeaseKind,
    ListPieces,
    Locate,
    Parts,
    Piece,
    PiecesMissing,
    Release,
    Replicate,
    RunRows,
)
from foresum.pieces import PieceStore
from foresum.pieces.fetching import Caller, Fetcher, Sink, Wanted
from foresum.pieces.leases import JobLeases
from foresum.pieces.serving import PieceServer
from foresum.pieces.sinks import Copy
from foresum.tables.replicas import LEASE as REPLICAS
from foresum.wire import Handlers, Link, Ping, bulk
from foresum.worker.network.neighbours import Neighbours, location_of
from foresum.worker.queueing.yielding import RightOfWay
from foresum.worker.storage.held import HeldRuns

T = TypeVar("T")

FIRST_REPLY_BYTES = 1 << 20
"""A holder that never answers keeps only so much room from the fetches of others."""
RELAY_SECONDS = 30.0
"""A parent has so long to get a piece. Two synopses may order the same holders differently, and so
make a circle of parents."""


class WorkerPieces:
    def __init__(
        self,
        folder: Path,
        dial: Callable[[str], Awaitable[Link]],
        on_release: Callable[[], object] = lambda: None,
    ) -> None:
        self.store = PieceStore(folder)
        self.server = PieceServer(self.store)
        self.server.readers[RunRows] = HeldRuns(self.store).read
        self.right_of_way = RightOfWay()
        self.fetcher = Fetcher(dial, self.right_of_way.give_way)
        self.neighbours = Neighbours(dial)
        self.leases = JobLeases(self._delete)
        self._dial, self._on_release = dial, on_release
        self.keepers: dict[LeaseKind, Callable[[Replicate], Awaitable[Piece]]] = {}
        """These carry out a `Replicate` of the pieces that lie outside the store's folders."""
        self.handlers: Handlers = {
            **dict.fromkeys(FETCHES, bulk(self._serve)),
            ListPieces: self._list,
            Locate: lambda _, __: location_of(folder),
            Release: self._release,
            Replicate: lambda _, call: self.keepers.get(call.lease.kind, self.replicate)(call),
        }

    async def replicate(
        self,
        call: Replicate,
        is_sound: Callable[[Path], bool] = lambda _: True,
        kind: type[Fetch] = FetchBackground,
        *,
        replaces: bool = False,
    ) -> Piece:
        """Carry out that call. `is_sound` checks the new file, in a thread, before its commit.

        If it `replaces` a damaged copy, that stays until the new one has been checked.
        """

        async def commit() -> Piece:
            if not await asyncio.to_thread(is_sound, draft.path):
                raise NotFound(f"a copy of piece {call.id} is damaged")
            if replaces:
                await asyncio.to_thread(pieces.remove, [call.id])
            return await asyncio.to_thread(draft.commit, call.id, copy.label)

        pieces, caller = self.store.of(call.lease), Caller(call.holders, kind)
        with suppress(PiecesMissing):
            if not replaces:
                return pieces.open(call.id).piece
        with pieces.draft() as draft:
            return await self.fetch_whole(caller, call, (copy := Copy(draft)).take, commit)

    async def fetch_whole(
        self, caller: Caller, call: Replicate, sink: Sink, finish: Callable[[], Awaitable[T]]
    ) -> T:
        """Give `sink` the piece from each holder in turn, until `finish` accepts it.

        `finish` raises `NotFound` for a damaged copy. This raises as that call does.
        """
        unreached = list[str]()
        for place, name in enumerate(call.holders):
            if place < call.relays and not await self._relay(caller, call, place):
                unreached.append(name)
                continue
            try:
                wanted = [Wanted(call.id, [name], FIRST_REPLY_BYTES)]
                await self.fetcher.fetch(caller, call.lease, wanted, Parts(), sink)
            except PiecesMissing as missing:
                unreached += missing.unreached
                continue
            with suppress(NotFound):
                return await finish()
        if unreached:
            raise Unavailable(f"cannot get piece {call.id} from {', '.join(unreached)}")
        raise NotFound(f"no holder has a sound copy of piece {call.id}")

    async def _relay(self, caller: Caller, call: Replicate, place: int) -> bool:
        """Have the holder at that place get the piece. Returns whether it did."""
        (_, address), *later = list(call.holders.items())[place:]
        ask = Replicate(call.lease, call.id, dict(later), call.relays - place - 1, to_disk=False)
        with suppress(Error):
            link = await self._dial(address)
            await link.call(Ping(), type(None), caller.patience)
            await link.call(ask, Piece, RELAY_SECONDS)
            return True
        return False

    async def _serve(self, _: Link, request: Fetch) -> Fetched:
        await self.right_of_way.give_way(type(request))
        return await self.server.serve(request)

    async def _list(self, _: Link, call: ListPieces) -> list[Piece]:
        self.leases.renew(call.lease)
        return await self.server.pieces_of(call.lease)

    async def _release(self, _: Link, call: Release) -> None:
        if call.lease == REPLICAS:
            raise Refused("a replica goes only for a stated reason")
        if call.ids is None:
            self._delete(call.lease)
        else:
            await self.server.remove(call.lease, call.ids)

    def _delete(self, lease: Lease) -> None:
        self.server.release(lease)
        self._on_release()
