"""Taking from other tables what they have learnt from purged jobs.

Nothing records which jobs taught a rollup, and they may have expired. So a purge takes each rollup
with SQL that no job which is kept has asked for. Any coordinator may do this, any number of times.
It likewise takes the large keys that a table has learnt from another, if no table still has them.
A build that is under way checks its own commits: see `catalog.upkeep`.
"""

from collections.abc import Set
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial

from msgspec.structs import replace

from foresum.blobs import owner_of
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.ownership import Ownership
from foresum.coordinator.jobs.purged_jobs import purge_of
from foresum.coordinator.jobs.rules import AT_ONCE
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.coordinator.purging.clearing import MOST_BYTES
from foresum.coordinator.synopses.traffic import Traffic
from foresum.coordinator.synopses.upkeep import CLAIMS
from foresum.ledger import Change, View, revision_of
from foresum.model.catalog.entry import FENCE, Entry
from foresum.model.catalog.purge import PURGE_BEGUN, PURGES
from foresum.model.catalog.versions import is_root, pack
from foresum.model.codec import encode
from foresum.model.errors import Fenced, NotFound, Unavailable
from foresum.model.job import Job
from foresum.model.synopses.rollup import Rollup
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.synopses.rollups.forgetting import quoting, trimmed, without
from foresum.synopses.shards import forgetting as keys

"""In the message of a job, or of its stage, that can do nothing for now."""


@dataclass
class Unlearning:
    entries: Entries
    store: JobStore
    traffic: Traffic
    ownership: Ownership

    async def run(self) -> list[str]:
        """Gives the running jobs that still use such a rollup. It is done once there are none."""
        live = keys.live_keys(entries := await self.entries.all())
        for entry in entries:
            while not await self._mend(entry, live):
                now, _ = await self.entries.read(entry.name)
                entry = now or Entry(name=entry.name)
        await self.store.mirror.sync()
        return await self._mend_jobs(live)

    async def _mend(self, old: Entry, live: Set[int]) -> bool:
        """False if the entry has changed since it was read."""
        new = keys.entry_within(old, live)
        with suppress(NotFound):  # it has been replaced, or is lost
            head = (
                await self.entries.versions.head(old.synopsis, Synopsis) if old.synopsis else None
            )
            rollups = quoting(head, self.traffic.asked(old.name)) if head else {}
            if (dead := keys.dead_keys(head, live) if head else set()) or rollups:
                synopsis = without(await self.entries.load(old.synopsis, Synopsis), rollups.keys())
                synopsis = keys.without_rows_of(synopsis, dead)
                table = await self.entries.load(old.table, Table)
                blob = await self.entries.store_synopsis(synopsis, table, old.synopsis)
                new = replace(new, synopsis=blob, sampled=False, reviewed=None)
            elif new == old:
                return True
        now, revision = await self.entries.read(old.name)
        fences = {CLAIMS + old.lineage: b"", FENCE: b""}  # of its build, and of submits
        return now == old and (new == old or await self.entries.write(new, revision, put=fences))

    async def _mend_jobs(self, live: Set[int]) -> list[str]:
        """An ended job reads no rollup again, so its own synopsis loses only those measures."""
        versions, asked, running = self.entries.versions, cache(self.traffic.asked), list[str]()
        jobs = [job for job, _ in self.store.jobs.values()]
        found: dict[str, dict[str, Rollup]] = {}
        for blob, table in {p.synopsis: p.table for job in jobs for p in job.pins}.items():
            with suppress(NotFound):
                if blob and (
                    (head := await versions.head(blob, Synopsis)).has_rollups or head.generations
                ):
                    rollups = quoting(head, asked((await versions.head(table, Table)).name))
                    found |= {blob: rollups} if rollups or keys.dead_keys(head, live) else {}
        ended = []
        for job in jobs:
            if any(pin.synopsis in found for pin in job.pins):
                running += [job.id] * (job.id in self.store.running)
                ended += [job.id] * (job.id not in self.store.running)
        while ids := [ended.pop() for _ in ended[:AT_ONCE]]:
            fence, kept = revision_of(self.store.mirror.records, FENCE), self.store.jobs
            some = [kept[id].job for id in ids if id in kept]
            blobs = {pin.synopsis or "" for job in some for pin in job.pins} & found.keys()
            copies = {blob: await self._copy(blob, found[blob], live) for blob in blobs}
            pinned = [_pinning(job, copies) for job in some]
            while _rewrite(self.store.mirror.records, pinned, fence):
                await self.store.settle(partial(_rewrite, jobs=pinned, fence=fence))
        for id in running:
            status, owned = self.store.running.get(id), self.ownership.owned_jobs.get(id)
            awaits = status.progress.awaits if status else ""
            if status and (awaits == "turn" or (owned and awaits not in ("", "retry"))):
                await self._restart(status, found, live)
        return running

    async def _restart(
        self, status: Status, found: dict[str, dict[str, Rollup]], live: Set[int]
    ) -> None:
        """It may wait for ever, so it is to start again without those rollups.

        Its owner sees to that, or any coordinator while it is in line.
        """
        (job, progress), view, copies = status, self.store.mirror.records, {}
        fence = revision_of(view, FENCE)
        for pin in job.pins:
            if (blob := pin.synopsis or "") in found:
                synopsis = without(await self.entries.load(blob, Synopsis), found[blob].keys())
                synopsis = keys.without_rows_of(synopsis, keys.dead_keys(synopsis, live))
                table = await self.entries.load(pin.table, Table)
                copies[blob] = await self.entries.store_synopsis(synopsis, table, blob)
                await self.entries.write_out(copies[blob])
        is_due = copies and revision_of(view, FENCE) == fence and _are_cleared(view)
        now, owned = self.store.running.get(job.id), self.ownership.owned_jobs.get(job.id)
        if is_due and now and now.job == job and (moves := self.ownership.moves):
            move = partial(moves.to_synopses, _pinning(job, copies), progress.epoch, fence)
            with suppress(Fenced):
                if progress.awaits == "turn":
                    await move()
                elif owned and not owned.turn.locked():
                    await self.ownership.move(owned, move)

    async def _copy(self, blob: str, rollups: dict[str, Rollup], live: Set[int]) -> str:
        versions, put = self.entries.versions, self.entries.blobs.put
        head = await versions.head(blob, Synopsis)
        head = trimmed(head, rollups)
        head = keys.without_marks(head, keys.dead_keys(head, live))
        if not is_root(blob):
            return await put(encode(head), owner_of(blob))
        root = await versions.root(blob)
        root = replace(root, head=await put(pack(head), owner_of(root.head)))
        return await put(encode(root), owner_of(blob))


def _pinning(job: Job, copies: dict[str, str]) -> Job:
    def copy(blob: str | None) -> str | None:
        return copies.get(blob or "", blob)

    others = {name: replace(pin, synopsis=copy(pin.synopsis)) for name, pin in job.others.items()}
    return replace(job, synopsis=copy(job.synopsis), others=others)


def _are_cleared(view: View) -> bool:
    return all(purge_of(view, key).is_cleared for key in view if key.startswith(PURGES))


def _rewrite(view: View, jobs: list[Job], fence: int) -> Change | None:
    """Not while a purge deletes jobs, as these would then look like later ones."""
    put = dict[str, bytes]()
    for job in jobs:
        key, value = rules.JOB + job.id, encode(job)
        fits = not put or sum(map(len, put.values())) + len(value) <= MOST_BYTES
        if fits and key in view and view[key].value != value:
            put[key] = value
    if not put:
        return None
    if revision_of(view, FENCE) != fence:
        raise Unavailable("a sweep came between other jobs' synopses and their commit")
    if not _are_cleared(view):
        raise Unavailable("another purge is deleting its jobs")
    return Change({key: revision_of(view, key) for key in (*put, FENCE, PURGE_BEGUN)}, put)
