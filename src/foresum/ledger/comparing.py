"""Compares a member's records with the others', for the damage that checksums cannot show.

That is a record which is missing, has another revision, or is from before there were checksums.
Each page is compared at one revision. A member that a majority contradicts is damaged, and one that
is contradicted with no majority either way serves nothing until there is one.

etcd's own checks would not do. The first skips members that have compacted to another revision, and
the periodic one answers one damaged member by stopping them all.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Collection
from contextlib import suppress

from foresum.ledger.etcd import COMPACTED, PAST_ALL, EtcdLedger, Page
from foresum.ledger.sealing import Damaged
from foresum.model.errors import Unavailable

PATROL_SECONDS, RETRY_SECONDS = 1.0, 0.1
KEYS_AT_START, KEYS_ON_PATROL = 1000, 100
BEATS = b"cluster/beat/"
"""These are always being written, so they show at once if a member's revisions have parted."""
BEAT_KEYS = 5
log = logging.getLogger(__name__)


class Comparer:
    def __init__(self, own: EtcdLedger, others: Collection[EtcdLedger], served: EtcdLedger) -> None:
        """`served` is the coordinator's way to the same member as `own`."""
        self._own, self._others, self._served = own, list(others), served
        self._majority = (len(others) + 1) // 2 + 1

    async def vet(self) -> None:
        """Open `served` once a majority has all the same records. Raises `Damaged`."""
        start, limit = b"\0", KEYS_AT_START
        while start:
            if (page := await self._agreed(start, limit)) is None:
                limit = max(1, limit // 4)  # large records may take too long to read together
                await asyncio.sleep(RETRY_SECONDS)
            else:
                start, limit = page.following, KEYS_AT_START
        self._served.doubt = ""

    async def patrol(self) -> None:
        """Go round the records for ever, a page at a time. Raises `Damaged`."""
        start = b"\0"
        while True:
            await asyncio.sleep(PATROL_SECONDS)
            await self._agreed(BEATS, BEAT_KEYS, BEATS + PAST_ALL)
            if page := await self._agreed(start, KEYS_ON_PATROL):
                start = page.following or b"\0"
            if self._served.doubt:
                await self.vet()

    async def _agreed(self, start: bytes, limit: int, end: bytes = PAST_ALL) -> Page | None:
        """None if there is no majority. A member that lags is outvoted, so it then catches up."""
        for is_outvoted in False, True:
            try:
                if is_outvoted:
                    await self._own.revision()
                revision, own = await self._own.page(start, limit, end)
                self._own.check(own)
            except Damaged:
                raise
            except Unavailable:
                return None
            whole = Page(own.pairs, b"")  # the others are asked only for the span that it covers
            votes = await self._poll(whole, start, limit, revision, own.following or end)
            if votes[whole] >= self._majority:
                return own
            if len(votes) > 1 and not self._served.doubt:
                self._served.doubt = "its records differ from another coordinator's"
                log.warning("the ledger is not served, as %s", self._served.doubt)
            if max(votes.values()) < self._majority:
                return None
        raise Damaged("its records differ from those of a majority")

    async def _poll(
        self, own: Page, start: bytes, limit: int, revision: int, end: bytes
    ) -> Counter[Page]:
        """It hardly waits for any member once a majority agrees.

        Every sound member compacts at the same place in the log. So a revision that is gone tells
        against this one only if it still has that revision when it has caught up.
        """

        async def vote(other: EtcdLedger) -> Page | None:
            with suppress(Unavailable):
                if (page := await other.page_at(start, limit, revision, end)) != COMPACTED:
                    return page
                await self._own.revision()
                if await self._own.page_at(start, limit, revision, end) != COMPACTED:
                    return page
            return None

        votes, asks = Counter([own]), [asyncio.create_task(vote(other)) for other in self._others]
        try:
            for ask in asyncio.as_completed(asks):
                if page := await ask:
                    votes[page] += 1
                if max(votes.values()) >= self._majority:
                    break
            if len(votes) == 1 and not self._served.doubt:  # to cancel would close a connection
                await asyncio.wait(asks, timeout=RETRY_SECONDS)
        finally:
            for task in asks:
                task.cancel()
        return votes
