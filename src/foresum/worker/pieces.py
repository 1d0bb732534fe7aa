"""A worker's pieces: the calls by which others fetch, list, copy and release them."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from foresum.model.errors import NotFound, Unavailable
from foresum.model.pieces import (
    FETCHES,
    Fetch,
    FetchBackground,
    Fetched,
    Lease,
    ListPieces,
    Parts,
    Piece,
    PiecesMissing,
    Release,
    Replicate,
    RunRows,
)
from foresum.pieces import PieceStore
from foresum.pieces.fetching import Caller, Fetcher, Wanted
from foresum.pieces.leases import JobLeases
from foresum.pieces.serving import PieceServer
from foresum.pieces.sinks import Copy
from foresum.wire import Handlers, Link, bulk
from foresum.worker.held import HeldRuns
from foresum.worker.yielding import RightOfWay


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
        self.leases = JobLeases(self._delete)
        self._on_release = on_release
        self.handlers: Handlers = {
            **dict.fromkeys(FETCHES, bulk(self._serve)),
            ListPieces: self._list,
            Release: self._release,
            Replicate: lambda _, call: self.replicate(call),
        }

    async def replicate(
        self, call: Replicate, is_sound: Callable[[Path], bool] = lambda _: True
    ) -> Piece:
        """Carry out that call. `is_sound` checks the new file, in a thread, before its commit."""
        pieces, unreached = self.store.of(call.lease), list[str]()
        with suppress(PiecesMissing):
            return pieces.open(call.id).piece
        caller = Caller(call.holders, FetchBackground)
        for name in call.holders:
            with pieces.draft() as draft:
                copy, wanted = Copy(draft), [Wanted(call.id, [name])]
                try:
                    await self.fetcher.fetch(caller, call.lease, wanted, Parts(), copy.take)
                except PiecesMissing as missing:
                    unreached += missing.unreached
                    continue
                if await asyncio.to_thread(is_sound, draft.path):
                    return await asyncio.to_thread(draft.commit, call.id, copy.label)
        if unreached:
            raise Unavailable(f"cannot reach {', '.join(unreached)} for piece {call.id}")
        raise NotFound(f"no holder has a sound copy of piece {call.id}")

    async def _serve(self, _: Link, request: Fetch) -> Fetched:
        await self.right_of_way.give_way(type(request))
        return await self.server.serve(request)

    async def _list(self, _: Link, call: ListPieces) -> list[Piece]:
        self.leases.renew(call.lease)
        return await self.server.pieces_of(call.lease)

    async def _release(self, _: Link, call: Release) -> None:
        if call.ids is None:
            self._delete(call.lease)
        else:
            await self.server.remove(call.lease, call.ids)

    def _delete(self, lease: Lease) -> None:
        self.server.release(lease)
        self._on_release()
