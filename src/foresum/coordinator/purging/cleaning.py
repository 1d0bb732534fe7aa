"""One coordinator's share of every purge that the ledger records.

Its folder has a mark of the last purge that its disk was cleaned after, and of that purge's
ledger. So a disk that was away, has been rolled back or has had another ledger is cleaned, whatever
the record says of it.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from foresum.coordinator.jobs.doomed import QUOTING, is_earlier, purge_of
from foresum.coordinator.purging import clearing
from foresum.coordinator.purging.beginning import Beginning
from foresum.coordinator.purging.inspecting import Inspector
from foresum.coordinator.restoring import LEDGER_ID
from foresum.ledger import revision_of
from foresum.model.errors import Error
from foresum.model.purge import PURGE_CLEARED, PURGES, Purge
from foresum.system import drafted, files_under

TICK = 0.5
MARK = "purged"
log = logging.getLogger(__name__)


@dataclass
class Cleaner:
    name: str
    folder: Path
    beginning: Beginning
    inspector: Inspector
    sweep: Callable[[], Awaitable[None]]
    """Removes from this coordinator all blobs that the ledger does not name, and kept results."""
    scrub: Callable[[], Awaitable[None]]
    """Removes from its ledger's files all that the ledger no longer holds."""
    purges: dict[str, Purge] = field(default_factory=dict)
    """By key."""

    def __post_init__(self) -> None:
        self._store = self.beginning.store
        self._view = self._store.mirror.records
        self._store.mirror.listeners.append(self._follow)
        self._cleaned = ""
        with suppress(OSError, ValueError):
            self._cleaned = (self.folder / MARK).read_text()

    async def run(self) -> None:
        if any(purge.coordinators for purge in self.purges.values()):
            await _trying(self.sweep)  # it may have copied old blobs from a peer as it started

        async def repeat(step: Callable[[], Awaitable[None]]) -> None:
            while True:
                await asyncio.sleep(TICK)
                await _trying(step)

        async with asyncio.TaskGroup() as steps:
            for step in self._clear_ledger, self._clean_workers, self._clean_self:
                steps.create_task(repeat(step))

    async def _clear_ledger(self) -> None:
        for key, purge in list(self.purges.items()):
            if purge.is_cleared:
                continue
            jobs = await self.beginning.jobs_on(purge.table, *QUOTING)
            jobs = [job for job in jobs if job.id in self._store.jobs]
            ids = [job.id for job in jobs if is_earlier(self._view, purge, job)]
            for rule in partial(clearing.delete_jobs, ids=ids), clearing.blank_receipts:
                while rule(self._view, key):
                    await self._store.settle(partial(rule, key=key))
            await self._store.settle(
                partial(clearing.mark_cleared, key=key, revision=purge.revision)
            )

    async def _clean_workers(self) -> None:
        purges, live = self._cleared(), self.inspector.workers.live.keys()
        if names := {name for purge in purges.values() for name in purge.workers & live}:
            await self._strike_off(purges, set(), await self.inspector.await_clean(names))

    async def _clean_self(self) -> None:
        purges, cleared = self._cleared(), revision_of(self._view, PURGE_CLEARED)
        mark = f"{self._view[LEDGER_ID].value.decode()} {cleared}"
        if cleared and self._cleaned != mark:
            await self.sweep()
            await self.scrub()
            await self._outlast_spills()
            await self.inspector.await_clean(list(self.inspector.workers.live))  # of its own builds
            await self.sweep()  # of copies that were on their way
            with drafted(self.folder / MARK) as draft:
                draft.write_text(mark)
            self._cleaned = mark
            log.info("this coordinator's disk is clean of all that has been purged")
        await self._strike_off(purges, {self.name}, set())

    async def _outlast_spills(self) -> None:
        folders = list(self.folder.glob("spill-*"))
        left = await asyncio.to_thread(files_under, *folders)
        while left := left & await asyncio.to_thread(files_under, *folders):
            await asyncio.sleep(TICK)

    async def _strike_off(
        self, purges: Mapping[str, Purge], coordinators: Set[str], workers: Set[str]
    ) -> None:
        rule = partial(clearing.strike_off, coordinators=coordinators, workers=workers)
        for key, purge in purges.items():
            if purge.coordinators & coordinators or purge.workers & workers:
                await self._store.settle(partial(rule, key=key, revision=purge.revision))

    def _cleared(self) -> dict[str, Purge]:
        return {key: purge for key, purge in self.purges.items() if purge.is_cleared}

    def _follow(self, changes: Mapping[str, object]) -> None:
        for key in changes:
            if key.startswith(PURGES):
                self.purges[key] = purge_of(self._view, key)


async def _trying(step: Callable[[], Awaitable[None]]) -> None:
    try:
        await step()
    except (Error, OSError) as error:
        log.warning("a step of a purge will be tried again: %s", error)
