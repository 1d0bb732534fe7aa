"""A copy of the whole ledger in memory, kept current by one watch.

The copy is always the ledger as it stood at some revision, and never steps back. It may lag:
`sync` makes the reads that follow it linearizable, and callers that overlap share a round trip.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from math import inf

from foresum.ledger.base import SYNC_TRIES, Change, Ledger, Record, retried
from foresum.ledger.batcher import Batcher
from foresum.ledger.indexed import Records
from foresum.ledger.riders import Rider, Riders
from foresum.model.errors import Unavailable

BOARDING_SECONDS = 0.05
log = logging.getLogger(__name__)


class Mirror:
    def __init__(self, ledger: Ledger) -> None:
        self.records = Records()
        self.revision = -1
        self.listeners: list[Callable[[Mapping[str, Record | None]], None]] = []
        """Each is told of every change, after `records` has it."""
        self.reached = float("-inf")
        """When one of this coordinator's own reads or commits was last seen to succeed."""
        self._ledger, self.batcher = ledger, Batcher(ledger)
        self.riders = Riders()
        self._synced = float("-inf")
        self._committing: dict[asyncio.Event, float] = {}
        self._moved = asyncio.Event()
        self._one_round = asyncio.Lock()
        self._next_round: asyncio.Task[bool] | None = None

    async def run(self) -> None:
        while True:
            try:
                whole = True
                async for revision, records in self._ledger.watch():
                    self._apply(revision, self._differences(records) if whole else records)
                    whole = False
            except Unavailable as error:
                log.debug("the ledger's watch broke: %s", error)
                await asyncio.sleep(0.1)

    async def reach(self, revision: int) -> None:
        while self.revision < revision:
            await self._moved.wait()
        self.reached = time.monotonic()

    async def commit(self, change: Change) -> bool:
        """False if an expectation fails. Otherwise it returns once the copy shows the change."""
        ended = asyncio.Event()
        began = self._committing[ended] = time.monotonic()
        try:
            if (revision := await self._commit_with_riders(change)) is not None:
                await self.reach(revision)
                self._synced = max(self._synced, began)
        finally:
            del self._committing[ended]
            ended.set()
        return revision is not None

    async def sync(self, within: float = 0.0, since: float = inf) -> None:
        """Catch up with every commit acknowledged before this call, or `within` seconds of it.

        Or with those before the time `since`, which any commit of our own that began later does.
        """
        if self._synced < since < inf:
            for ended in [ended for ended, began in self._committing.items() if began >= since][:1]:
                with suppress(TimeoutError):
                    await asyncio.wait_for(ended.wait(), SYNC_TRIES[0])
        if self._synced >= since or time.monotonic() - self._synced < within:
            return
        if self._next_round is None:
            self._next_round = asyncio.create_task(self._round())
        if not await asyncio.shield(self._next_round):
            raise Unavailable("this coordinator cannot reach a majority of the others")

    async def deliver(self, rider: Rider) -> None:
        """Wait until it is stored. If nothing else is about to take it, catching up does."""
        deadline = time.monotonic() + sum(SYNC_TRIES)
        while not rider.stored.done():
            if time.monotonic() > deadline:
                raise Unavailable("the ledger is not taking writes")
            if rider.key in self.riders.waiting:
                await self.sync()
            if not rider.stored.done():
                await asyncio.wait([rider.stored], timeout=BOARDING_SECONDS)

    async def _commit_with_riders(self, change: Change) -> int | None:
        with self.riders.boarding(change) as (loaded, aboard):
            revision = await self.batcher.commit(loaded)
            for rider in aboard if revision is not None else ():
                if not rider.stored.done():
                    rider.stored.set_result(None)
        return revision

    async def _round(self) -> bool:
        async with self._one_round:
            self._next_round = None  # whoever comes after the read has left needs another
            began = time.monotonic()
            try:
                await retried(self._catch_up, SYNC_TRIES)
            except TimeoutError:
                return False
            self._synced = max(self._synced, began)
            return True

    async def _catch_up(self) -> None:
        while True:
            with suppress(Unavailable):  # a ledger that takes no writes can still be read
                if self.riders.waiting and (at := await self._commit_with_riders(Change({}, {}))):
                    return await self.reach(at)
            with suppress(Unavailable):
                return await self.reach(await self.batcher.revision())
            await asyncio.sleep(0.05)

    def _differences(self, whole: Mapping[str, Record | None]) -> dict[str, Record | None]:
        changed = {key: record for key, record in whole.items() if self.records.get(key) != record}
        return changed | dict.fromkeys(self.records.keys() - whole.keys())

    def _apply(self, revision: int, changes: Mapping[str, Record | None]) -> None:
        self.records.apply(changes)
        self.revision = revision
        for listener in self.listeners:
            listener(changes)
        self._moved.set()
        self._moved.clear()
