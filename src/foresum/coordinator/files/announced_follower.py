"""One coordinator's watch on the copies of an announced table's files. See `inventory`.

A worker is looked at when it connects, when a job misses a file, and otherwise now and then. The
table is never behind its files, as the ledger says which they are.
"""

import asyncio
import time
from collections.abc import Mapping
from contextlib import suppress
from math import inf

from foresum.coordinator.files import copy_records, inventory
from foresum.coordinator.files.follower import LEAST_REST, REST, Follower
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Error
from foresum.model.table import Table
from foresum.system import Background
from foresum.tables.sources.watching import Stirred
from foresum.wire import Link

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
        await self._note_aside({name: links[name] for name in found.files})
        self._as_of |= dict.fromkeys(found.files, self.began)
        self.doubts = {h: why for h, why in self.doubts.items() if h not in due} | found.failed
        self.unchecked, self.is_failing, self._gap = "", False, INVENTORY_SECONDS
        await self.note_workers()

    async def _note_aside(self, seen: Mapping[str, Link]) -> None:
        """Only a call takes back a replica that the table does not name, as after a restore."""
        new = {name for name, link in seen.items() if self._examined.get(name) is not link}
        if new or not self._keepers.isdisjoint(seen):
            _, found, _ = await self._refresher.reclaim(self.entry, new | self._keepers)
            wanted = [f"{aside.label.path} (to count it, announce it)" for aside in found.wanted]
            self.aside, self._keepers = wanted + found.others, found.keepers
        self._examined.update(seen)

    def learn(self, entry: Entry) -> None:
        if entry.surveys > self.entry.surveys and self.aside:
            self.stir(self._keepers)
        super().learn(entry)

    async def _correct(self, due: set[str]) -> inventory.Found:
        refresher, entry = self._refresher, self.entry
        table, places = await refresher.table(entry), await refresher.places(entry)
        found = await inventory.take(self._looker.workers, entry.source, table, due)
        if (facts := (entry.table, entry.places, found.files)) == self._agreed:
            return found
        self._read(table, others := await asyncio.to_thread(inventory.unnamed, table, found.files))
        after, now = await asyncio.to_thread(inventory.corrected, table, places, found.files)
        if after is table and now == places:
            self._agreed = None if others else facts
        elif entry.is_announced:
            ours = copy_records.State(after, now)
            new, is_whole = await copy_records.record(refresher, self._entries, entry, ours)
            self.learn(new)
            self.stir(() if is_whole else due)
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
