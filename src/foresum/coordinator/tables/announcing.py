"""Carries out a writer's call on an announced table, and waits until its files have their copies.

Calls read and copy their files side by side, and then commit in turn.
"""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Set
from functools import partial
from weakref import WeakValueDictionary

from cachetools import TTLCache

from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files import announcements
from foresum.coordinator.files.add_notices import noticing
from foresum.coordinator.files.announcements import Work
from foresum.coordinator.files.first_copies import RESTART_SECONDS, FirstCopies
from foresum.coordinator.files.reconcile import Surveyed
from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.files.remedies import in_brief
from foresum.ledger import View
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Fenced, NotFound, TableError
from foresum.model.messages.api import NO_WAIVER, Announcement, Waiver
from foresum.model.table import Chunk
from foresum.tables.replicas import copying_seconds, wanted
from foresum.tables.safety import Safety

Kept = tuple[Work, FirstCopies]
KEPT_WORK = 256, 60.0
"""How many, and for how many seconds."""
LOOK_SECONDS, REPAIR_SECONDS = 0.1, 120.0
"""A call ends once no file has got its copies for the latter time, and that of copying one."""


class Announcer:
    def __init__(
        self,
        entries: Entries,
        view: View,
        refresher: Refresher,
        safety: Callable[[Entry], Awaitable[Safety]],
    ) -> None:
        self._entries, self._refresher, self._safety = entries, refresher, safety
        self._workers, self._view = refresher.looker.workers, view
        self._turns = WeakValueDictionary[str, asyncio.Lock]()
        self._fenced: TTLCache[tuple[str, str], Kept] = TTLCache(*KEPT_WORK)
        """By call and lineage, for the next attempt. Other writers' calls must not starve one."""

    async def announce(self, attempt: Attempt, name: str, asked: Announcement) -> Entry | None:
        entry = await attempt.run(partial(self._step, attempt, name, asked))
        if entry and asked.paths:
            paths = await asyncio.to_thread(announcements.paths_of, entry, asked)
            await self._await_copies(attempt, entry, paths)
        return entry

    async def _step(self, attempt: Attempt, name: str, asked: Announcement) -> None:
        entry, _ = await self._entries.require(name)
        if not entry.is_announced:
            raise TableError(f"{entry.name} is not announced. Alter it with follow='announced'")
        if not (asked.paths or asked.remove):
            raise TableError("name the files to announce, or to remove")
        kept = self._fenced.pop(key := (attempt.place[0], entry.lineage), None)
        try:
            work, copies = kept = kept or await self._begin(entry, asked)
            holders = [holder for holder, own in work.files.items() if own]
            with noticing(self._workers, secrets.token_hex(8), entry.source, holders) as tell:
                tell()
                await self._commit(attempt, entry, asked, work, copies)
        except Fenced:
            self._fenced.update({key: kept} if kept else {})
            raise
        except NotFound:  # a version's blobs are swept soon after another has taken its place
            if (await self._entries.require(name))[0].survey == entry.survey:
                raise

    async def _begin(self, entry: Entry, asked: Announcement) -> Kept:
        table = await self._refresher.table(entry)
        facts = entry, table, asked, await self._refresher.terms(entry, NO_WAIVER)
        work = await announcements.locate(self._workers, self._entries, *facts)
        return work, FirstCopies(self._workers, self._view)

    def turn(self, lineage: str) -> asyncio.Lock:
        """This coordinator's calls commit in it, one by one."""
        return self._turns.setdefault(lineage, asyncio.Lock())

    async def _commit(
        self, attempt: Attempt, first: Entry, asked: Announcement, work: Work, copies: FirstCopies
    ) -> None:
        """Returns only if the table has been replaced or converted."""
        refresher, entry = self._refresher, first

        async def survey() -> Surveyed:
            facts = entry, await refresher.table(entry), await refresher.places(entry), asked, work
            terms = await refresher.terms(entry, Waiver(accept_erased=asked.accept_erased))
            return await announcements.announced(self._workers, *facts, terms)

        found, first_new = await survey(), (await refresher.table(entry)).next_id
        new = [found.table.by_id[id] for id in range(first_new, found.table.next_id)]
        await copies.make(entry, found.table, [c for c in new if not c.piece], attempt.current)
        async with self.turn(first.lineage):
            while True:
                surveyed, (entry, _) = entry, await self._entries.require(first.name)
                if entry.lineage != first.lineage or not entry.is_announced:
                    return
                found = found if entry.survey == surveyed.survey else await survey()
                await refresher.commit(entry, found, attempt)

    async def _await_copies(self, attempt: Attempt, first: Entry, paths: Set[str]) -> None:
        """Until the table names them. A file that has since been removed needs none."""
        left, progressed, hoped = len(paths), time.monotonic(), time.monotonic()
        while (entry := await attempt.current()) and entry.guard.id == first.guard.id:
            began, table = time.monotonic(), await self._refresher.table(entry)
            safety = await self._safety(entry)

            def find_short() -> list[Chunk]:
                own = (table.by_path[path] for path in paths if path in table.by_path)  # noqa: B023
                return [c for c in own if safety.lack(c, safety.sound(c))]  # noqa: B023

            if not (short := await asyncio.to_thread(find_short)):
                return
            now = time.monotonic()
            left, progressed = (len(short), now) if len(short) < left else (left, progressed)
            hoped = now if any(map(safety.can_be_mended, short)) else hoped
            patience = REPAIR_SECONDS + max(map(copying_seconds, short))
            if now > hoped + RESTART_SECONDS or now > progressed + patience:
                self._workers.require_reach()
                raise TableError(
                    f"{in_brief([chunk.path for chunk in short])} counts, but could not be given "
                    f"its {wanted(short[0], entry.copies)} copies. Keep it, see that its worker "
                    "and enough others are up and have room, and announce it again"
                )
            await asyncio.sleep(LOOK_SECONDS + 4 * (now - began))
        raise TableError(f"{first.name} was dropped or replaced before the files had their copies")
