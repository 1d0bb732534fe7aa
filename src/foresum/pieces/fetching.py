"""The one fetch, by which every piece passes from one worker to another.

Pieces are pulled, a bounded reply at a time, and a reply goes to its sink before its room is given
to another. So what either end has in memory depends on neither the pieces' size nor the number of
holders. Many may call on one worker at once and have to wait their turn, which does not count
against a call's time. Each class of fetch has its own room at both ends.
"""

import asyncio
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import astuple

from foresum.model.pieces import (
    FETCHES,
    REPLY_BYTES,
    Fetch,
    Fetched,
    Lease,
    PiecesMissing,
    RunRows,
    Selection,
)
from foresum.pieces.retrying import insist
from foresum.pieces.semaphore import RankedSemaphore
from foresum.wire import Link

DIALS = 32
"""The holders that are called on at once."""
FETCHED_BYTES, LEAST_REPLY_BYTES = 4 * REPLY_BYTES, 64 << 10
"""The most that the replies which are awaited may come to, and the least that one counts for."""

Sink = Callable[[Fetched], Awaitable[None]]
"""Takes a reply out of memory. It raises `PiecesMissing` to reject a damaged copy."""


class Wanted(NamedTuple):
    id: str
    holders: Sequence[str]
    """The names of the workers that may have the piece, in the order in which to ask."""
    size: int = REPLY_BYTES
    """About the most bytes that are selected. A close guess lets more fetches run at once."""


@dataclass(frozen=True)
class Caller:
    """Whom a fetch is for, and so how it competes with others."""

    peers: Mapping[str, str]
    """Addresses by name. A holder that has none counts as unreached."""
    kind: type[Fetch] = Fetch
    rank: Callable[[], tuple[float, ...]] = tuple
    """Among fetches of one kind, the least goes first."""
    is_waiting: Callable[[], bool] = lambda: True
    """Once this is false, nothing more is asked for."""
    tries: int = 3
    patience: float = 15.0
    """The seconds after which a call fails if its holder shows no sign of life."""
    retry_for: float = 15.0
    """A call is not tried again once so many seconds have gone by."""


class _Room:
    def __init__(self) -> None:
        self.dials, self.bytes = RankedSemaphore(DIALS), RankedSemaphore(FETCHED_BYTES)


class Fetcher:
    def __init__(
        self,
        dial: Callable[[str], Awaitable[Link]],
        give_way: Callable[[type[Fetch]], Awaitable[None]],
    ) -> None:
        """`give_way` is awaited before each call, and delays it while other work comes first."""
        self._dial, self._give_way = dial, give_way
        self._rooms = {kind: _Room() for kind in FETCHES}

    async def fetch(
        self, caller: Caller, lease: Lease, wanted: Iterable[Wanted], select: Selection, sink: Sink
    ) -> None:
        """Give `sink` that selection of each piece, from the first of its holders that has it.

        One request asks a holder for all its pieces. If a holder fails partway through a piece,
        the next one begins it again, unless `RunRows` were selected: those cannot be taken back.
        Once all have been tried, this raises `PiecesMissing` for the pieces that none gave. Any
        other error of the sink ends the whole fetch.
        """
        left = {each.id: each for each in wanted}
        unreached, begun = set[str](), set[str]()

        async def take(reply: Fetched) -> None:
            if isinstance(select, RunRows) and reply.rest:
                begun.add(reply.rest.ids[0])
            await sink(reply)

        async def ask(name: str, pieces: list[Wanted]) -> None:
            limit = min(max(sum(each.size for each in pieces), LEAST_REPLY_BYTES), REPLY_BYTES)
            request = caller.kind(lease, [each.id for each in pieces], select, limit)
            if name in unreached or not await self._pull(caller, name, request, take, left.pop):
                unreached.add(name)

        for turn in range(max((len(each.holders) for each in left.values()), default=0)):
            asked = defaultdict[str, list[Wanted]](list)
            for each in left.values():
                if turn < len(each.holders) and each.id not in begun:
                    asked[each.holders[turn]].append(each)
            # In one order, every worker would call on the same holder at the same time.
            order = random.sample(list(asked.items()), len(asked))
            tasks = [asyncio.create_task(ask(*each)) for each in order]
            try:
                await asyncio.gather(*tasks)
            finally:
                for task in tasks:
                    task.cancel()
        if left:
            holders = {name for each in left.values() for name in each.holders}
            why = (
                f"cannot fetch the state held on {', '.join(sorted(holders)[:3]) or 'this worker'}"
            )
            raise PiecesMissing(why, list(left), sorted(unreached & holders))

    async def _pull(
        self, caller: Caller, name: str, request: Fetch, sink: Sink, done: Callable[[str], object]
    ) -> bool:
        """Returns whether the holder was reached. `done` is told of each piece that came whole."""

        async def ask() -> Fetched:
            await self._dial(caller.peers[name])  # a slow dial holds up no other fetch
            await self._give_way(caller.kind)
            await room.bytes.acquire(caller.rank(), request.limit)
            try:
                if not caller.is_waiting():
                    return Fetched([], missing=request.ids)
                link = await self._dial(caller.peers[name])
                return await link.call_while_alive(request, Fetched, caller.patience)
            except BaseException:
                room.bytes.release(request.limit)
                raise

        room = self._rooms[caller.kind]
        async with room.dials.held(caller.rank()):
            while name in caller.peers:
                reply = await insist(ask, f"fetch from {name}", caller.tries, caller.retry_for)
                if reply is None:
                    break
                try:
                    await sink(reply)
                except PiecesMissing:
                    return True
                finally:
                    reply.data.clear()
                    room.bytes.release(request.limit)
                later = reply.rest.ids if reply.rest else ()
                for id in set(request.ids).difference(reply.missing, later):
                    done(id)
                if reply.rest is None:
                    return True
                request = caller.kind(*astuple(reply.rest))
        return False
