"""One coordinator's watch on the copies of an announced table's files. See `inventory`.

A worker is looked at when it connects, when a job misses a file, and otherwise now and then. The
table is never behind its files, as the ledger says which they are.
"""

import asyncio
import time
from contextlib import suppress
from math import inf

from foresum.coordinator.files import inventory
from foresum.coordinator.files.follower import LEAST_REST, REST, Follower
from foresum.model.errors import Error
from foresum.model.table import Table
from foresum.system import Background
from foresum.tables.sources.watching import Stirred

INVENTORY_SECONDS, LONGEST_REST = 30.0, 5.0


class AnnouncedFollower(Follower):
    def _begin(self) -> None:
        self.checked, self._gap = inf, INVENTORY_SECONDS
        self._readers, self._reading = Background(), set[str]()
        self._agreed: object = None
        """The last version and listings that were found to have just the same originals."""

    def stop(self) -> None:
        super().stop()
        self._readers.cancel()

    @property
    def firm_doubts(self) -> list[str]:
        """A disk that cannot be read puts only its copies in doubt."""
        return []

    def hear(self, notice: Stirred) -> None:
        """Nothing is watched for it. But another table may have the same source."""

    async def note_workers(self) -> None:
        with suppress(Error):
            table = await self._refresher.table(entry := self.entry)
            holders = await asyncio.to_thread(lambda: sorted(table.holders))
            drained = set((await self._refresher.places(entry)).drained)
            if entry.survey == self.entry.survey:
                self._listed, self._drained = holders, drained

    async def _round(self) -> None:
        workers, early = self._looker.workers, self.began - self._present_gap() / 2
        links = {name: worker.link for name, worker in workers.live.items()}
        due, self._stirred = self._stirred.union(self.newcomers()) & links.keys(), set()
        due |= {name for name in links if self._asked.get(name, (-inf,))[0] < early}
        try:
            found = await self._correct(due)
        finally:
            self._asked |= {name: (self.began, links[name]) for name in due}
            rest = max(REST * (time.monotonic() - self.began), LEAST_REST)
            self._rest_until = time.monotonic() + min(rest, LONGEST_REST)
        self._as_of |= dict.fromkeys(found.files, self.began)
        self.doubts = {h: why for h, why in self.doubts.items() if h not in due} | found.failed
        self.unchecked, self.is_failing, self._gap = "", False, INVENTORY_SECONDS
        await self.note_workers()

    async def _correct(self, due: set[str]) -> inventory.Found:
        refresher = self._refresher
        while True:
            table, places = (
                await refresher.table(entry := self.entry),
                await refresher.places(entry),
            )
            found = await inventory.take(self._looker.workers, entry.source, table, due)
            if (facts := (entry.table, entry.places, found.files)) == self._agreed:
                return found
            self._read(
                table, others := await asyncio.to_thread(inventory.unnamed, table, found.files)
            )
            after, now = await asyncio.to_thread(inventory.corrected, table, places, found.files)
            if after is table and now == places:
                self._agreed = None if others else facts
                return found
            if entry.is_announced and (new := await refresher.amend(entry, after, now)):
                self.learn(new)
                return found
            await self._is_newest(entry)
            if not self.entry.is_announced:
                return found

    def _read(self, table: Table, copies: list[inventory.Copy]) -> None:
        """A restored disk takes minutes to read, and other workers' losses must not wait."""

        async def read(holder: str) -> None:
            with suppress(Error):  # a later round tries again
                await inventory.read(self._looker.workers, table, unread[holder])
                self.stir([holder])
            self._reading.remove(holder)

        unread: dict[str, list[inventory.Copy]] = {}
        for copy in (copy for copy in copies if inventory.is_same(table, copy) is None):
            unread.setdefault(copy[0], []).append(copy)
        for holder in unread.keys() - self._reading:
            self._reading.add(holder)
            self._readers.start(read(holder))
