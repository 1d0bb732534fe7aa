"""Group commit: in a crowd, one commit carries many changes, and the reads that wait for one.

A commit costs every member a sync and some CPU, whatever its size. While few calls are under way,
each leaves at once. Beyond that they gather for a moment, and changes with no key between them are
merged into one. If that is refused, each half is sent again, so only the stale ones fail.
The revision of a commit also answers everyone who asked for the revision before it left.

A slow ledger is sent fewer and larger commits. Otherwise each would need a new connection, whose
handshake costs more than the commit does.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from math import inf
from time import monotonic
from typing import NamedTuple

from foresum.ledger.base import MOST_OPERATIONS, Change, Ledger, require_committable
from foresum.model.errors import Unavailable
from foresum.system import Background

FEW = 3
"""Calls under way."""
GATHER_SECONDS, CROWD_SECONDS = 0.01, 0.04
"""Calls gather for longer when they are known to come from a crowd, which waits anyway."""
RUSH, RUSH_SECONDS = 16, 0.5
"""So many calls in so long, each of which met another, are a crowd too."""
STALLED_SECONDS = 0.25
"""Calls go on gathering while an earlier batch is under way, but no longer than this."""
MOST_KEYS, MOST_BYTES = MOST_OPERATIONS - 8, 1 << 19
"""To fill a commit with. The rest is for the keys that its callers add, such as the fence."""


class Call(NamedTuple):
    change: Change | None
    """None asks for the revision."""
    reply: "asyncio.Future[int | None]"


class Batch:
    def __init__(self) -> None:
        self.calls: list[Call] = []
        self.change = Change({}, {})
        self._bytes = 0

    def take(self, call: Call) -> bool:
        """False if it must go in another. Deletions go alone, as they may stand for many keys."""
        if (change := call.change) is not None:
            ours, size = self.change, sum(map(len, change.put.values()))
            if not self.calls:
                self.change = Change(dict(change.expect), dict(change.put), change.delete)
            elif (
                change.delete
                or ours.delete
                or max(len(ours.put) + len(change.put), len(ours.expect) + len(change.expect))
                > MOST_KEYS
                or self._bytes + size > MOST_BYTES
                or any(key in ours.put or key in ours.expect for key in change.put)
                or any(
                    k in ours.put or ours.expect.get(k, r) != r for k, r in change.expect.items()
                )
            ):
                return False
            else:
                ours.expect.update(change.expect)
                ours.put.update(change.put)
            self._bytes += size
        self.calls.append(call)
        return True


class Batcher:
    """It offers a ledger's `commit` and `revision`, with the same contract."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.is_crowded: Callable[[], bool] = bool
        self._under_way = 0
        self._meetings = deque([-inf], maxlen=RUSH)
        self._gathered: list[Call] = []
        self._background = Background()
        self._carrying: set[asyncio.Task[None]] = set()

    async def commit(self, change: Change) -> int | None:
        require_committable(*change)  # or it would fail the others in its batch
        return await self._call(change)

    async def revision(self) -> int:
        revision = await self._call(None)
        assert revision is not None
        return revision

    async def _call(self, change: Change | None) -> int | None:
        self._under_way += 1
        try:
            is_crowded = self._is_rushed() or self.is_crowded()
            if self._under_way <= FEW and not is_crowded:
                return await self._alone(change)
            loop = asyncio.get_running_loop()
            if not self._gathered:
                self._background.start(
                    self._gather(CROWD_SECONDS if is_crowded else GATHER_SECONDS)
                )
            self._gathered.append(call := Call(change, loop.create_future()))
            return await call.reply or await self._alone(change)
        finally:
            self._under_way -= 1

    def _is_rushed(self) -> bool:
        if self._under_way > 1:
            self._meetings.append(monotonic())
        return monotonic() - self._meetings[0] < RUSH_SECONDS

    def _alone(self, change: Change | None) -> Awaitable[int | None]:
        return self._ledger.revision() if change is None else self._ledger.commit(*change)

    async def _gather(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
        if self._carrying:
            await asyncio.wait(self._carrying, timeout=STALLED_SECONDS)
        gathered, self._gathered, self._carrying = self._gathered, [], set()
        self._send(gathered)

    def _send(self, calls: list[Call]) -> None:
        for batch in _batches([call for call in calls if not call.reply.done()]):
            self._carrying.add(carrying := self._background.start(self._carry(batch)))
            carrying.add_done_callback(self._carrying.discard)

    def _hear(self, batch: Batch, commit: "asyncio.Future[int | None]") -> None:
        is_refused = not (commit.cancelled() or commit.exception()) and commit.result() is None
        if is_refused and len(batch.calls) > FEW:
            self._send(batch.calls[::2])
            self._send(batch.calls[1::2])
        else:
            _answer(batch, commit)

    async def _carry(self, batch: Batch) -> None:
        """A reply of None has its call made alone. The commit is given up once no caller waits."""
        replies = [call.reply for call in batch.calls]
        has_writes = any(call.change is not None for call in batch.calls)
        commit = asyncio.ensure_future(self._alone(batch.change if has_writes else None))
        commit.add_done_callback(lambda _: self._hear(batch, commit))
        await asyncio.wait(replies)
        commit.cancel()


def _answer(batch: Batch, commit: "asyncio.Future[int | None]") -> None:
    error = Unavailable("the commit was given up") if commit.cancelled() else commit.exception()
    for change, reply in batch.calls:
        if reply.done():
            continue
        if error is None:
            reply.set_result(commit.result())
        elif change is None:  # a ledger that takes no writes can still be read
            reply.set_result(None)
        else:
            reply.set_exception(error)


def _batches(calls: list[Call]) -> Iterator[Batch]:
    batch = Batch()
    for call in sorted(calls, key=lambda call: call.change is None):
        if not batch.take(call):
            yield batch
            (batch := Batch()).take(call)
    if batch.calls:
        yield batch
