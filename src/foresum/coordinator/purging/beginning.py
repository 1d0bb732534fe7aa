"""The commit that begins a purge, and finding the jobs that read a table."""

import asyncio
import secrets
import time
from collections import Counter
from dataclasses import dataclass
from itertools import chain

from msgspec.structs import replace

from foresum.coordinator import reach
from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.receipts import mark_key
from foresum.coordinator.catalog.refreshing import Refresher
from foresum.coordinator.catalog.service import ROSTER
from foresum.coordinator.catalog.surveying import in_brief
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.workers import Workers
from foresum.model.codec import decode, encode
from foresum.model.entry import FENCE, Entry
from foresum.model.errors import NotFound, TableError
from foresum.model.job import Job
from foresum.model.purge import PURGE_BEGUN, Purge, Removed, purge_key
from foresum.model.synopsis import Synopsis
from foresum.synopses.census import kind_of
from foresum.tables import ambiguity


@dataclass
class Beginning:
    entries: Entries
    store: JobStore
    workers: Workers
    refresher: Refresher
    coordinators: frozenset[str]

    async def begin(self, attempt: Attempt, name: str, user: str) -> None:
        """The table may have been dropped, in which case only what it left behind goes."""
        refreshed: str | None = None

        async def step() -> None:
            nonlocal refreshed
            old, revision = await self.entries.read(name)
            if old and old.source and old.lineage != refreshed:
                await self.refresher.refresh(name)
                refreshed = old.lineage
                return
            jobs, view = await self.jobs_on(name), self.store.mirror.records
            mark = mark_key(name)
            if not (old or jobs or mark in view or purge_key(name) in view):
                raise NotFound(f"there is no table {name}, and no trace of one")
            seen = decode(view[ROSTER].value, set[str]) if ROSTER in view else set()
            nodes = self.coordinators, frozenset(seen | self.workers.live.keys())
            removed = await self._count(name, old, jobs)
            purge = Purge(name, user, time.time(), removed, *nodes, old.lineage if old else "")
            new = await self._afresh(old) if old and old.source else old
            beside = {purge_key(name): encode(purge), PURGE_BEGUN: b"", FENCE: b""}
            await attempt.commit(new, revision, beside=beside)

        await attempt.run(step)

    async def jobs_on(self, *tables: str) -> list[Job]:
        jobs, wanted = [job for job, _ in self.store.jobs.values()], set(map(str.lower, tables))
        await reach.learn(self.entries.blobs, jobs, must=True)
        return [job for job in jobs if wanted.intersection(map(str.lower, reach.names_of(job)))]

    async def _afresh(self, old: Entry) -> Entry:
        table, places = await self.refresher.table(old), await self.refresher.places(old)
        if untaken := table.by_path.keys() & chain(*places.pending.values()):
            raise TableError(
                f"cannot purge {old.name}, as it still has old versions of {in_brief(untaken)}: "
                f"{old.refresh_problem or 'they are changing. Try again'}"
            )
        notes = await asyncio.to_thread(
            ambiguity.notes, table.layout, table.chunks, table.summaries
        )
        table = replace(table, layout=replace(table.layout, notes=tuple(notes.items())))
        blank = replace(old, lineage=secrets.token_hex(8), table=None, delay=None, drift=(0, ""))
        blank = replace(blank, built=0, reviewed=None, settled_until=0.0)
        return await self.refresher.with_table(blank, table)

    async def _count(self, name: str, old: Entry | None, jobs: list[Job]) -> Removed:
        """The jobs are counted as they are deleted."""
        versions = {old.table} if old and old.table else set()
        for job in jobs:
            blobs = job.lookups | {table: pin.table for table, pin in job.others.items()}
            joined = (blob for table, blob in blobs.items() if table.lower() == name.lower())
            versions.add(next(joined, job.table))
        versions -= {"", old.lookup if old else None}
        if not (old and old.synopsis):
            return Removed(versions=len(versions))
        synopsis = await self.entries.load(old.synopsis, Synopsis)
        kinds = Counter(kind_of(synopsis, pack) for pack in synopsis.packs)
        size = sum(pack.size for pack in synopsis.packs)
        return Removed(versions=len(versions), packs=dict(kinds), pack_bytes=size)
