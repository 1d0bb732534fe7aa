"""Pins the tables of a recorded job again, by the same checks as a submit's.

A table that statements write keeps the rows that the job pinned, as its other tables do. Only if
it has no such others may it move on, to get away from a lost file.
"""

import asyncio
from collections.abc import Container, Mapping
from math import inf

from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.coordinator.access import job_tables
from foresum.coordinator.access.rules import is_given
from foresum.coordinator.catalog.entries import OWNER
from foresum.coordinator.jobs.pinning import excused, staleness
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.tables.service import Catalog
from foresum.coordinator.upgrade.old_rows import renewed
from foresum.model.catalog.access import Guard
from foresum.model.catalog.entry import Entry, is_name
from foresum.model.catalog.purge import origin_key
from foresum.model.catalog.withholding import STALE
from foresum.model.errors import Fenced, TableError
from foresum.model.job import ANSWERS_EDITION, ColumnsByTable, Job, Pin
from foresum.model.table import Chunk, Table
from foresum.tables import ON_WORKERS
from foresum.tables.replicas import relocated

READS_UPLOADS_RIGHTLY = 4
"""Jobs of this edition and later ones keep their uploads just as they pinned them."""
Told = Mapping[str, tuple[str, list[Chunk]]]
"""For some of a job's versions: a later one, and the job's own chunks with its holders."""


class Repinning:
    def __init__(
        self, catalog: Catalog, blobs: Blobs, named: Container[str], planners: Planners
    ) -> None:
        """`named` has the blobs that the ledger names."""
        self._catalog, self._blobs, self._named = catalog, blobs, named
        self._planners = planners

    async def chunk(self, version: str | None, id: int) -> Chunk | None:
        return (await self._table(version)).by_id.get(id)

    async def known_chunk(self, pin: Pin, told: Told, id: int) -> Chunk | None:
        """With the holders that the job was told of."""
        return next((chunk for chunk in await self._known(pin, told) if chunk.id == id), None)

    async def newest(self, job: Job, pin: Pin, with_rows: bool = False) -> Job | None:
        """On that table's newest version. None if the table has been dropped or replaced."""
        if (stored := await self._entry(job, pin)) is None:
            return None
        if with_rows or self._has_other_written(job, stored):
            return await self._on(job, pin, await self._unedited(job, pin, stored, with_rows))
        return await self._on(job, pin, await self._for_job(stored, with_rows))

    def stale_tables(self, job: Job) -> list[Entry]:
        """Those that were stale when it pinned them, and have not been dropped since."""
        entries = (self._catalog.access.entry(line.partition(STALE)[0]) for line in job.stale)
        return [e for e in entries if e and e.source and e.guard.id == _guard(job, e.name).id]

    async def freshened(self, job: Job, asked: float) -> Job | None:
        """With no stale table, for a job that was submitted by then. None if some still is."""
        for stored in self.stale_tables(job):
            for pin in [pin for pin in job.pins if pin.lineage == stored.lineage]:
                has_rows = pin.table == job.table and job.whole is not None
                entry = await self._unedited(job, pin, stored, has_rows, asked)
                if not pin.follows and entry.table != pin.table:
                    return None
                job = await self._on(job, pin, entry)
            for name in [name for name in job.lookups if name.lower() == stored.name.lower()]:
                job = await self._with_lookup(job, name, asked)
                job = replace(job, reads={n: c for n, c in job.reads.items() if n != name.lower()})
        return None if job.stale else job

    def _has_other_written(self, job: Job, table: Entry) -> bool:
        """One that has been dropped may have been. A view counts, as a transaction can write it."""
        others = (n for n in job.guards if is_name(n) and n.lower() != table.name.lower())
        return any(not e or e.is_written for e in map(self._catalog.access.entry, others))

    async def _unedited(
        self, job: Job, pin: Pin, stored: Entry, with_rows: bool, asked: float = inf
    ) -> Entry:
        """The newest entry of the pin's table, but with no INSERT or DELETE that came after it."""
        entry = await self._for_job(stored, with_rows, asked)
        if not entry.folders:
            return entry
        own = await self._table(pin.table)
        if own.by_path.keys() == (await self._table(entry.table)).by_path.keys():
            return entry
        whole = job.whole if pin.table == job.table else None
        earlier = replace(entry, table=pin.table, synopsis=pin.synopsis, lookup=whole or None)
        earlier = replace(earlier, size=int(own.sizes.sum()))
        return await self._catalog.following.as_it_was(earlier, entry, with_rows)

    async def _on(self, job: Job, pin: Pin, entry: Entry) -> Job:
        new = Pin(entry.table or "", entry.synopsis, entry.lineage, not entry.pinned)
        if job.rests_on_types:
            before, after = await self._table(pin.table), await self._table(new.table)
            _require_same_types(entry, before.layout.columns, after.layout.columns)
        if pin.table == job.table:
            whole = None if job.others else entry.lookup
            job = replace(job, table=new.table, synopsis=new.synopsis, whole=whole)
            job = replace(job, lineage=new.lineage, follows=new.follows)
        else:
            job = replace(job, others={n: new if p == pin else p for n, p in job.others.items()})
        job = replace(
            _told_of(job, entry),
            reads=_reads_after(job, await self._table(pin.table), await self._table(new.table)),
            checked=job.checked if job.lookups or job.others else entry.checked,
        )
        return await excused(self._planners, job, entry)

    async def holders(self, job: Job) -> Told:
        """No version is loaded for a job whose files are all shared."""
        entries = filter(None, map(self._catalog.access.entry, job.guards))
        if job.guards and not any(entry.source.startswith(ON_WORKERS) for entry in entries):
            return {}
        later = {pin.table: await self._located(pin) for pin in job.pins}
        return {version: found for version, found in later.items() if found}

    async def may_reuse(self, job: Job) -> bool:
        """As `Following.may_reuse`, of all its tables. They must still be at its versions."""
        for pin in job.pins:
            entry = await self._entry(job, pin)
            is_current = entry and entry.table == pin.table
            if not (entry and is_current and await self._catalog.following.may_reuse(entry)):
                return False
        return True

    async def has_new_holders(self, pin: Pin, told: Told) -> bool:
        """Whether some file can now do without an absent holder that the job was told of."""
        are_absent = self._catalog.are_absent
        return any(
            are_absent(old.holders) or (are_absent((holder,)) and holder not in new.holders)
            for old, new in await self._relocations(pin, told)
            if not are_absent(new.holders)
            for holder in old.holders
        )

    async def is_elsewhere(self, pin: Pin, told: Told, chunk: int) -> bool:
        """Whether the table has the same file, in other copies than the job was told of."""
        return any(old.id == chunk for old, _ in await self._relocations(pin, told))

    async def has_given_up(self, job: Job, pin: Pin, told: Told) -> bool:
        """Whether a table that the job follows has lost a file which has an absent holder."""
        entry = await self._entry(job, pin)
        if entry is None or entry.table == pin.table:
            return False
        old, new = await self._table(pin.table), await self._table(entry.table)
        files = [{(c.path, c.fingerprint, c.logged) for c in table.chunks} for table in (old, new)]
        gone = [chunk for chunk in await self._known(pin, told) if chunk.id not in new.by_id]
        is_freed = any(self._catalog.are_absent((h,)) for chunk in gone for h in chunk.holders)
        return is_freed and (pin.follows or files[0] == files[1])

    async def _located(self, pin: Pin) -> tuple[str, list[Chunk]] | None:
        """By the latest version under its name, even that of a table which has replaced it."""
        name = (await self._blobs.versions.head(pin.table, Table)).name
        entry = self._catalog.access.entry(name)
        if (
            entry
            and entry.table
            and entry.table != pin.table
            and entry.source.startswith(ON_WORKERS)
        ):
            own, newest = await self._table(pin.table), await self._table(entry.table)
            return entry.table, await asyncio.to_thread(relocated, own.chunks, newest)
        return None

    async def _known(self, pin: Pin, told: Told) -> list[Chunk]:
        return told[pin.table][1] if pin.table in told else (await self._table(pin.table)).chunks

    async def _relocations(self, pin: Pin, told: Told) -> list[tuple[Chunk, Chunk]]:
        """The chunks whose copies have changed, each as the job knows it and as it now is."""
        if (located := await self._located(pin)) is None:
            return []
        pairs = zip(await self._known(pin, told), located[1], strict=True)
        return [(old, new) for old, new in pairs if old != new]

    async def have_same_rows(self, version: str, other: str) -> bool:
        """Whether two versions of one table differ only in where their chunks are kept."""
        old, new = await self._table(version), await self._table(other)
        is_alike = (old.everything, old.layout) == (new.everything, new.layout)
        return is_alike and bool(old.summaries.equals(new.summaries))

    async def renewed(self, job: Job) -> Job:
        """With every table as this edition reads it. Raises `TableError` if one cannot be had."""
        await job_tables.learn(self._blobs, [job], must=True)
        listed = dict(job_tables.tables_of(replace(job, makes=None)))
        job = replace(job, guards=listed | job.guards)
        entries = filter(None, map(self._catalog.access.entry, filter(is_name, job.guards)))
        if job.visible and any(entry.view for entry in entries):
            raise _outdated("it reads a view of columns that may be hidden from its user")
        for pin in job.pins:
            if (moved := await self.newest(job, pin)) is None:
                name = (await self._table(pin.table)).name
                raise _outdated(f"{name} has since been dropped or replaced")
            job = moved
        for name in job.lookups:
            job = await self._with_lookup(job, name)
        own = {name: blob for name, blob in job.lookups.items() if not is_given(name)}
        if own and job.edition < READS_UPLOADS_RIGHTLY:
            widened = self._catalog.columns.widened
            copies, loans = await widened(own, self._named, job.request.sql, bool(job.makes))
            originals = {name: own[name] for name in copies} | job.originals
            job = replace(job, lookups=job.lookups | copies, originals=originals, loans=loans)
        if job.makes and not job.origins:  # 0.3.0 kept none, and its rows predate any purge
            read = filter(None, map(self._catalog.access.entry, filter(is_name, job.guards)))
            inherited = (key for entry in read for key in entry.origins or ())
            keys = map(origin_key, filter(is_name, job.guards))
            job = replace(job, origins=dict.fromkeys((*keys, *inherited), 0.0))
        return replace(job, edition=ANSWERS_EDITION, reads={}, route=None)

    async def _with_lookup(self, job: Job, name: str, asked: float = inf) -> Job:
        """Files are read again. Of a written table, it keeps the rows that it pinned."""
        if is_given(name):
            return job
        stored = self._catalog.access.entry(name)
        if stored and stored.lookup and stored.is_lookup:
            if job.edition >= READS_UPLOADS_RIGHTLY:
                return job
            old = memoryview(await self._blobs.get(job.lookups[name]))
            if (data := await self._catalog.columns.errands.run(job.user, renewed, old)) is None:
                return job
            return replace(job, lookups=job.lookups | {name: await self._blobs.put(data, OWNER)})
        if stored is None or stored.guard.id != _guard(job, name).id:
            raise _outdated(f"{name} has since been dropped or replaced")
        entry = await self._for_job(stored, is_joined=not stored.folders, asked=asked)
        if entry.folders:
            return _told_of(job, entry)
        if (rows := entry.lookup) is None:
            raise _outdated(f"{name} has since become too large to be joined to in the same way")
        if (columns := job.visible.get(name.lower())) is not None:
            rows = await self._catalog.columns.narrowed(rows, frozenset(columns), self._named)
        if job.rests_on_types:
            schemas = await self._catalog.columns.schemas([job.lookups[name], rows])
            _require_same_types(entry, *schemas)
        return replace(_told_of(job, entry), lookups=job.lookups | {name: rows})

    async def _entry(self, job: Job, pin: Pin) -> Entry | None:
        """The first releases' jobs have no lineage. A file in common stands for one."""
        old = await self._table(pin.table)
        if (entry := self._catalog.access.entry(old.name)) is None or entry.table is None:
            return None
        if pin.lineage:
            return entry if entry.lineage == pin.lineage else None
        new = await self._table(entry.table)
        is_kin = entry.table == pin.table or not old.by_path.keys().isdisjoint(new.by_path)
        return entry if is_kin and entry.guard.id == _guard(job, old.name).id else None

    async def _for_job(self, stored: Entry, is_joined: bool, asked: float = inf) -> Entry:
        entry = await self._catalog.following.for_job(stored, is_joined, asked)
        if entry.lineage != stored.lineage:
            raise Fenced(f"{stored.name} has just been replaced")
        return entry

    async def _table(self, version: str | None) -> Table:
        return await self._blobs.versions.load(version or "", Table)


def _guard(job: Job, name: str) -> Guard:
    return next((g for n, g in job.guards.items() if n.lower() == name.lower()), Guard())


def _reads_after(job: Job, old: Table, new: Table) -> ColumnsByTable:
    """It may read any column that the table has gained, and any at all if they have shifted."""
    before, after = ([c.name for c in job.narrow(t.name, t.layout).columns] for t in (old, new))
    reads, name = dict(job.reads), old.name.lower()
    if (read := reads.pop(name, None)) is not None and after[: len(before)] == before:
        reads[name] = tuple(sorted({*read, *after[len(before) :]}))
    return reads


def _told_of(job: Job, entry: Entry) -> Job:
    """With what is known now of whether that table is stale."""
    others = tuple(line for line in job.stale if not line.startswith(f"{entry.name} may "))
    aside = job.aside | {entry.name: entry.aside[0]}
    return replace(
        job,
        aside={name: count for name, count in aside.items() if count},
        stale=staleness(entry, job.visible) + others,
        absent=tuple(sorted({*job.absent, *entry.absent})),
    )


def _require_same_types(entry: Entry, before: object, after: object) -> None:
    if before != after:
        raise TableError(f"the columns of {entry.name} changed beneath a view. Submit it again")


def _outdated(why: str) -> TableError:
    return TableError(f"an earlier release began it, and {why}. Submit it again")
