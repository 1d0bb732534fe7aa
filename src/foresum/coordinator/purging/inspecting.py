"""Waits until workers hold nothing from before a purge that is no longer wanted.

A busy worker always has something that is about to go. So only what it had at the first look is
waited for: each of those things must go, or turn out to be a live table's or a running job's.
Packs are looked at after the builds, as a build may leave some as it ends. An old one may be on
its way to or from the synopsis store, so that is swept both before and after.

A worker that cannot change its disk is not waited for, or it would hold up every other's cleaning.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.replicas.strays import remove_strays, take_stock
from foresum.coordinator.synopses.pack_holders import Holdings, ask_all, mismatches
from foresum.coordinator.synopses.store import SynopsisStore
from foresum.model.catalog.purge import CheckDisk, DropDrafts, Inventory, TakeInventory
from foresum.model.job import STAGE_MARK
from foresum.model.messages.store import AwaitTransfers
from foresum.model.synopses.synopsis import Synopsis
from foresum.synopses.samples import calls

Strays = Callable[[Collection[str]], Awaitable[dict[str, set[str]]]]
"""Given workers, what each that answers has and should not."""
Tell = Callable[[str], None]
"""Is given what is being waited for."""

POLL_SECONDS = 1.0
WORKERS_AT_ONCE = 100


@dataclass
class Inspector:
    entries: Entries
    store: JobStore
    workers: Workers
    synopsis_store: SynopsisStore
    unable: dict[str, str] = field(default_factory=dict)
    """The workers that were last found unable to remove anything, and why."""

    async def await_clean(self, names: Collection[str], tell: Tell) -> set[str]:
        """Gives those that are clean. The others have left, do not answer, or are `unable`."""
        asked = set(names)
        names = await self._outlast(self._files, names, tell, "what its builds and tasks wrote")
        names = await self._outlast(self._replicas, names, tell, "its copies of removed files")
        await self.synopsis_store.sweep(self._wanted, within=0.0)
        names = await self._outlast_transfers(names)
        clean = await self._outlast(self._packs, names, tell, "its old packs")
        clean = set(await ask_all(self.workers, dict.fromkeys(clean, DropDrafts()), type(None)))
        clean = await self._outlast_transfers(clean)
        await self.synopsis_store.sweep(self._wanted, within=0.0)
        await self._able(asked - clean)
        self.unable = {name: why for name, why in self.unable.items() if name not in clean}
        return clean

    async def _outlast_transfers(self, names: set[str]) -> set[str]:
        if not self.synopsis_store.url:
            return names
        return set(await ask_all(self.workers, dict.fromkeys(names, AwaitTransfers()), type(None)))

    async def _able(self, names: set[str]) -> set[str]:
        faults = await ask_all(self.workers, dict.fromkeys(names, CheckDisk()), str)
        self.unable = {name: why for name, why in (self.unable | faults).items() if why}
        return {name for name in names if not faults.get(name)}

    async def _outlast(
        self, strays: Strays, names: Collection[str], tell: Tell, what: str
    ) -> set[str]:
        left, clean = await strays(names), set[str]()
        while True:
            clean |= {name for name, things in left.items() if not things}
            if not (busy := await self._able(left.keys() - clean)):
                return clean
            tell(f"{in_brief(busy)} has yet to remove {what}")
            await asyncio.sleep(POLL_SECONDS)
            left = {name: now & left[name] for name, now in (await strays(busy)).items()}

    async def _files(self, names: Collection[str]) -> dict[str, set[str]]:
        found = await ask_all(self.workers, dict.fromkeys(names, TakeInventory()), Inventory)
        live = tuple(entry.lineage for entry in await self.entries.all() if entry.lineage)
        return {
            name: held.scratch
            | {build for build in held.builds if not build.startswith(live)}
            | {job for job in held.jobs if _id_of(job) not in self.store.running}
            for name, held in found.items()
        }

    async def _replicas(self, names: Collection[str]) -> dict[str, set[str]]:
        stocks = await take_stock(self.workers, names)
        return await remove_strays(self.entries, self.store.mirror, self.workers, stocks)

    async def _packs(self, names: Collection[str]) -> dict[str, set[str]]:
        stocks, waiting = dict[str, calls.Stock](), list(names)
        while some := [waiting.pop() for _ in waiting[:WORKERS_AT_ONCE]]:
            asks = dict.fromkeys(some, calls.TakeStock())
            stocks |= await ask_all(self.workers, asks, calls.Stock)
        removals, _ = await asyncio.to_thread(mismatches, stocks, await self._wanted())
        return {name: removals[name].ids if name in removals else set() for name in stocks}

    async def _wanted(self) -> Holdings:
        blobs = {entry.synopsis for entry in await self.entries.all()}
        blobs |= {pin.synopsis for job, _ in self.store.running.values() for pin in job.pins}
        return Holdings.of([await self.entries.load(blob, Synopsis) for blob in blobs if blob])


def _id_of(job: str) -> str:
    """From its name on a worker, which has its stage and its epoch."""
    return job.partition("/")[0].partition(STAGE_MARK)[0]
