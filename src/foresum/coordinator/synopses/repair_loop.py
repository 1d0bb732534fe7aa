"""The loop that the repairs of packs and of shards share.

One coordinator runs it for the cluster, beside any build. Each round makes one batch of moves for
each table that needs any. A worker that drains is kept waiting until no move needs it.
"""

import asyncio
import logging
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import NamedTuple

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.blobs import owns_drafts
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.restoring import CLOSED
from foresum.coordinator.synopses import upkeep
from foresum.coordinator.synopses.build_tasks import speeds
from foresum.coordinator.synopses.pack_holders import (
    known_stocks,
)
from foresum.ledger import Mirror, decoded, keys_under
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.errors import Error, NotFound, Unavailable
from foresum.model.synopses.placement import Site, site_of
from foresum.model.synopses.shards import Shards
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.system import wait_for

ROUND_SECONDS, LOOK_SECONDS = 0.5, 30.0
"""A table is looked at whenever it or the pool has changed, and otherwise once in so long."""
PROOF_SECONDS = 600.0
"""But all its moves are not worked out again from the very same facts for so long."""
GONE_SECONDS, START_SECONDS = 3.0, 15.0
"""A worker may be restarting for so long, and a coordinator waits so long for all to find it."""
TRIES = 8
log = logging.getLogger(__name__)


class Facts(NamedTuple):
    synopsis: str | None
    sites: dict[str, Site]
    disks: dict[str, set[str]]
    """The packs and segments on each worker's disk."""
    copies: int | None


class Rounds(ABC):
    def __init__(
        self, entries: Entries, mirror: Mirror, workers: Workers, is_in_charge: Callable[[], bool]
    ) -> None:
        self._entries, self._mirror = entries, mirror
        self._workers, self._is_in_charge = workers, is_in_charge
        self._leaving: dict[str, asyncio.Event] = {}
        """Each event is set once its worker may go."""
        self._settled: TTLCache[str, Facts] = TTLCache(1 << 16, LOOK_SECONDS, time.monotonic)
        """By lineage, the facts from which it followed that there was nothing to do."""
        self._proved: TTLCache[str, Facts] = TTLCache(1 << 16, PROOF_SECONDS, time.monotonic)
        """The same, if that took no shortcut and rests on nothing else."""
        self._full: TTLCache[str, None] = TTLCache(1 << 16, LOOK_SECONDS, time.monotonic)
        self._began, self._wake = time.monotonic(), asyncio.Event()

    @abstractmethod
    async def repair(self, entry: Entry) -> set[str]:
        """Make one batch of the table's moves. Returns the old holders of all that were due."""

    async def hand_over(self, name: str) -> None:
        """Returns once other workers have all of this one's copies that they can take."""
        if not self._is_in_charge():
            raise Unavailable("another coordinator repairs the tables' synopses")
        if worker := self._workers.live.get(name):
            (may_go := self._leaving.setdefault(name, asyncio.Event())).clear()
            worker.link.closed.add_done_callback(lambda _: self._leaving.pop(name, may_go).set())
            self._wake.set()
            await may_go.wait()

    async def run(self) -> None:
        while True:
            self._wake.clear()
            leaving, busy, began = dict(self._leaving), set[str](), time.process_time()
            has_failed = False
            for entry in self._tables() if self._is_in_charge() else ():
                await asyncio.sleep(0)  # a table with no news takes time, and awaits nothing
                try:
                    busy |= await self.repair(entry)
                except Exception as error:  # one table must not stop the others' repair
                    name, is_bug = entry.name, not isinstance(error, Error)
                    has_failed |= not (is_bug or isinstance(error, NotFound))  # it may pass
                    log.warning(
                        "cannot repair the synopses of %s: %s", name, error, exc_info=is_bug
                    )
            for name in () if has_failed else leaving.keys() - busy:
                leaving[name].set()
            with suppress(TimeoutError):
                pause = min(ROUND_SECONDS + 9 * (time.process_time() - began), GONE_SECONDS)
                await wait_for(self._wake.wait(), ROUND_SECONDS / 10 if busy else pause)

    def _tables(self) -> list[Entry]:
        records = self._mirror.records
        keys = [] if CLOSED in records else keys_under(records, TABLES)
        return [decoded(records, key, Entry) for key in keys]

    def _sites(self) -> dict[str, Site]:
        sites = {}
        for name, speed in speeds(self._workers.live).items():
            worker = self._workers.live[name]
            is_able = worker.stock is not None and worker.is_answering and name not in self._full
            sites[name] = site_of(worker.hello, name in self._leaving, speed * is_able)
        return sites

    def _is_gone(self, name: str, seconds: float) -> bool:
        """Whether that worker has been absent for so long."""
        left = self._workers.left.get(name)
        due = self._began + START_SECONDS if left is None else left + max(seconds, GONE_SECONDS)
        return name not in self._workers.live and time.monotonic() >= due

    def _awaited(self, absent: Collection[str], seconds: float = 0.0) -> dict[str, Site]:
        """Sites for those of the workers that may only be restarting."""
        return {name: Site(name, weight=0) for name in absent if not self._is_gone(name, seconds)}

    def _awaited_holders(self, shards: Shards, sites: Collection[str]) -> dict[str, Site]:
        absent = shards.held.keys() - set(sites)
        is_outage = 2 * len(absent) > len(shards.held)  # the few that are back would get all
        return self._awaited(absent, is_outage * upkeep.GRACE_SECONDS)

    def _news(self, entry: Entry) -> Facts | None:
        """Gives None if the table need not be looked at. Unchanged disks are the same objects."""
        if not entry.wants_synopses:
            return None
        disks = {name: stock.on_disk for name, stock in known_stocks(self._workers).items()}
        facts = Facts(entry.synopsis, self._sites(), disks, entry.copies)
        known = self._settled.get(entry.lineage), self._proved.get(entry.lineage)
        return facts if disks and facts not in known else None

    @owns_drafts
    async def _amend(
        self, due: Entry, change: Callable[[Synopsis], Synopsis], is_lacking: bool = False
    ) -> None:
        """Commit a change of the newest synopsis. A table that `is_lacking` is to be built."""
        for _ in range(TRIES):
            entry, revision = await self._entries.read(due.name)
            if entry is None or entry.lineage != due.lineage or entry.synopsis is None:
                raise NotFound("the table was dropped or replaced")
            new, synopsis = entry, await self._entries.load(entry.synopsis, Synopsis)
            if is_lacking and entry.synopsis == due.synopsis:
                new = replace(new, sampled=False)
            if (after := change(synopsis)) is not synopsis:
                table = await self._entries.load(entry.table, Table)
                blob = await self._entries.store_synopsis(after, table, entry.synopsis)
                new = replace(new, synopsis=blob)
            if new == entry or await self._entries.write(new, revision):
                return
        raise Unavailable("the table kept changing")
