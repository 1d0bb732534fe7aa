"""The commit that begins a purge, and finding the jobs that read a table."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable, Set
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.access import job_tables
from foresum.coordinator.access.identity import Identity, marks_in
from foresum.coordinator.access.rules import Access
from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.receipts import mark_key
from foresum.coordinator.files import content_hashes
from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.source_state import expected
from foresum.coordinator.jobs.ddl import has_taken_effect
from foresum.coordinator.jobs.purged_jobs import purge_of
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import NAMES
from foresum.coordinator.purging import erasing, made, replicas
from foresum.coordinator.purging.outputs import Outputs
from foresum.coordinator.purging.rewriting import rewritten
from foresum.ledger import Change, revision_of
from foresum.model.catalog.entry import FENCE, Entry, SourceState
from foresum.model.catalog.purge import (
    MOST_NAMED,
    PURGE_BEGUN,
    Leftover,
    Purge,
    Removed,
    history_key,
    purge_key,
)
from foresum.model.codec import ChunkSet, encode
from foresum.model.errors import NotFound, TableError, Unavailable
from foresum.model.job import Job
from foresum.model.sql.lexing import statements
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Chunk, Table
from foresum.synopses.census import census
from foresum.tables import SHARED, ambiguity
from foresum.tables.erased import NONE, digests_in, without_deleted_values
from foresum.tables.sources.mounts import folder_of, with_parents

JUST_REMOVED = "(files that have just left the table)"


@dataclass
class Beginning:
    entries: Entries
    store: JobStore
    refresher: Refresher
    coordinators: frozenset[str]
    enrol: Callable[[], Awaitable[set[str]]]
    """Gives every worker that has been seen and not forgotten, once the ledger lists them."""
    archive: Archive | None = None
    outputs: tuple[str, ...] = ()
    folders_of: Callable[[str], dict[str, Leftover]] = lambda _: {}
    """Those of a name now. They are listed again once it is cleared, when it may be another's."""

    @property
    def written(self) -> Outputs | None:
        workers = self.refresher.looker.workers
        return Outputs(self.archive, self.store, workers, self.outputs) if self.archive else None

    async def begin(self, attempt: Attempt, name: str, user: str) -> None:
        """The table may have been dropped, in which case only what it left behind goes."""
        refreshed: str | None = None

        async def step() -> None:
            nonlocal refreshed
            old, revision = await self.entries.read(name)
            if old and old.source and old.lineage != refreshed:
                await self.refresher.refresh(name)
                await content_hashes.fill_in(self.entries, self.refresher, old)
                refreshed = old.lineage
                return
            jobs, view = await self.jobs_on(name), self.store.mirror.records
            if not (old or jobs or mark_key(name) in view or purge_key(name) in view):
                raise NotFound(f"there is no table {name}, and no trace of one")
            ranked = {PURGE_BEGUN: revision_of(view, PURGE_BEGUN)}  # or two could share a rank
            new, purge, left = await self._prepare(name, user, old, jobs)
            await self.note_made(purge)
            await attempt.commit(new, revision, rewriting=ranked, beside=_records(purge) | left)

        await attempt.run(step)

    async def note_made(self, purge: Purge) -> None:
        rule = partial(made.note, rank=purge.rank, unknown=await self._of_unknown_origin())
        while rule(self.store.mirror.records):
            await self.store.settle(rule)

    async def unseen_files(self, purge: Purge) -> tuple[str, ...]:
        """Those of absent workers are not named, as the workers are."""
        kept = await replicas.remaining(self.entries, self.refresher.looker.workers, purge)
        aside = tuple(sorted(kept.union(purge.aside))[:MOST_NAMED])
        if purge.unlisted or not purge.unseen:
            return aside
        entry, paths = (await self.entries.read(purge.table))[0], list[str]()
        if entry and entry.lineage == purge.successor:
            table = await self.refresher.table(entry)
            paths = [chunk.path for chunk in table.chunks if chunk.id in purge.unseen]
        return (*(paths or [JUST_REMOVED]), *aside)[:MOST_NAMED]

    async def catch_up(
        self, purge: Purge, has_returned: bool, forgotten: Set[str]
    ) -> tuple[Set[str], ChunkSet]:
        """Gives the holders that have now been listed, and the chunks that are still unseen.

        If the table has lost any of their files, all that has been built since is purged too. If it
        has been dropped or replaced, their files cannot be compared, so the jobs that pin it go.
        """
        name, key = purge.table, purge_key(purge.table)
        old, _ = await self.entries.read(name)
        if old and old.source and old.lineage == purge.successor and has_returned:
            await self.refresher.refresh(name)
        histories, looker = self.refresher.histories, self.refresher.looker
        read = {k: revision_of(self.store.mirror.records, k) for k in (history_key(name), FENCE)}
        ranked = {PURGE_BEGUN: revision_of(self.store.mirror.records, PURGE_BEGUN)}
        old, revision = await self.entries.read(name)
        if old and old.source and old.lineage == purge.successor:
            table, places = await self._taken(old)
            if purge.unseen <= table.everything:
                emptyhanded = forgotten - table.holders
                listed = purge.unlisted - (_absent(old, table, places) - emptyhanded)
                unseen = purge.unseen & _without_originals(table, places)
                if listed == purge.unlisted:
                    await self._erase_undecided(old, revision, table, unseen)
                return listed, unseen
            jobs = await self.jobs_on(name)
            new, again, left = await self._prepare(name, purge.user, old, jobs, is_repeat=True)
        elif purge.unseen or (await histories.read(name)).unseen:
            history = await erasing.after_drop(histories, looker, await histories.read(name))
            new, again = None, await self._of_successor(purge, forgotten)
            left = {history_key(name): encode(history)}
        else:
            return purge.unlisted, purge.unseen
        view = self.store.mirror.records
        if purge_of(view, key).revision == purge.revision:
            again = replace(again, removed=purge.removed, asked=purge.asked or purge.began)
            again = replace(again, knew_until=purge.knew_until)
            change = Change({key: view[key].revision} | ranked, _records(again) | left)
            if new is None:
                for blob in history.blobs:
                    await self.entries.write_out(blob)
                await self.entries.ledger.commit({**change.expect, **read}, change.put)
            else:
                await self.entries.write(new, revision, *change)
        return set(), purge.unseen

    async def jobs_on(self, *tables: str) -> list[Job]:
        """With those that may be, as the version that would name their table is lost for good."""
        jobs, view = [job for job, _ in self.store.jobs.values()], self.store.mirror.records
        for job in jobs:
            with suppress(NotFound):
                await job_tables.learn(self.entries.blobs, [job], must=True)
        wanted = [Identity(view, name) for name in (*tables, job_tables.UNKNOWN[0])]
        access = Access(view)

        def is_on(job: Job) -> bool:
            beneath = (entry.name for entry in access.beneath(job_tables.mentioned_in(job)))
            marks = marks_in(job).union(map(str.lower, chain(_names_in(job), beneath)))
            return any(identity.is_among(marks) for identity in wanted)

        return list(filter(is_on, jobs))

    async def _erase_undecided(
        self, entry: Entry, revision: int, table: Table, unseen: ChunkSet
    ) -> None:
        """Now that it has seen every disk to which they may have been moved."""
        histories, looker = self.refresher.histories, self.refresher.looker
        old = new = await histories.read(entry.name)
        if len(await erasing.undecided(histories, old)):
            new = await erasing.after_repeat(histories, looker, old, table)
        rest = await histories.store(await asyncio.to_thread(digests_in, table, unseen))
        if old.unseen and (new := replace(new, unseen=rest)) != old:
            put = {history_key(entry.name): encode(new)}
            entry = replace(entry, surveys=entry.surveys + 1)
            if not await self.entries.write(entry, revision, put=put):
                raise Unavailable(f"{entry.name} has changed meanwhile")

    async def _prepare(
        self, name: str, user: str, old: Entry | None, jobs: list[Job], is_repeat: bool = False
    ) -> tuple[Entry | None, Purge, dict[str, bytes]]:
        workers, removed = frozenset(await self.enrol()), await self._count(name, old, jobs)
        lineage = old.lineage if old else ""
        purge = Purge(name, user, time.time(), removed, self.coordinators, workers, lineage)
        view, everyones = self.store.mirror.records, (job for job, _ in self.store.jobs.values())
        purge = replace(purge, ordinal=made.next_rank(view, everyones, purge.began))
        last = purge_of(view, purge_key(name)) if purge_key(name) in view else None
        forgotten = {key.removeprefix(NAMES) for key in view if key.startswith(NAMES)} - workers
        if last and is_repeat:  # it has seen the others' disks
            forgotten &= last.workers
        histories, looker, table = self.refresher.histories, self.refresher.looker, None
        history, source = await histories.read(name), old.source if old else ""
        if old and source:
            table, places = await self._taken(old)
            history = history.with_notes(places)
        purge = erasing.with_bars(purge, last, source, forgotten, history.places)
        unknown = await self._of_unknown_origin()
        purge = replace(purge, made=made.at_first(view, purge, jobs, last, unknown))
        if outputs := self.written:
            purge, ids = await outputs.noted_in(purge, last, jobs)
            copies = await self.entries.put(encode(sorted(ids))) if ids else None
            history = replace(history, copies=copies)
        purge = _following(purge, last, self.folders_of(name))
        erase, unseen = erasing.after_repeat if is_repeat else erasing.after_purge, NONE
        if is_repeat and history.unseen and old and table and _absent(old, table, places):
            unseen = await erasing.undecided(histories, history)  # they may have been moved there
        else:
            history = await erase(histories, looker, history, table)
        if old and table is not None:
            old, purge = await self._afresh(old, purge)
            unseen = np.union1d(unseen, await asyncio.to_thread(digests_in, table, purge.unseen))
            history = replace(history, unseen=await histories.store(unseen))
        elif old and old.lookup:
            rows = memoryview(await self.entries.blobs.get(old.lookup))
            data = await self.entries.errands.run(user, rewritten, rows)
            old = replace(old, lookup=await self.entries.put(data))
        return old and made.as_purged(view, old, purge), purge, {history_key(name): encode(history)}

    async def _of_unknown_origin(self) -> set[str]:
        """The unmarked tables, but for those that the audit log shows to be uploads."""
        untraced = made.untraced(self.store.mirror.records)
        if self.archive and untraced:
            return untraced - await self.archive.only_uploaded()
        return untraced

    async def _of_successor(self, purge: Purge, forgotten: Set[str]) -> Purge:
        nodes = self.coordinators, frozenset(await self.enrol())
        again = Purge(purge.table, purge.user, purge.began, Removed(), *nodes, purge.successor)
        again = replace(again, made=purge.made, noted=purge.noted, strays=purge.strays)
        again = _following(again, purge, {})
        again = replace(again, outputs=purge.outputs, ordinal=purge.ordinal, kept=purge.kept)
        again = replace(again, audit_step=purge.audit_step)
        return replace(again, is_of_lineage=True, barred=purge.bars(forgotten), source=purge.source)

    async def _taken(self, old: Entry) -> tuple[Table, SourceState]:
        table, places = await self.refresher.table(old), await self.refresher.places(old)
        if places.aside or places.aside_files:
            raise TableError(
                f"cannot purge {old.name} while files that are set aside may have erased rows: "
                f"{old.aside[1]}. Delete them, put them right or accept them"
            )
        if untaken := table.by_path.keys() & chain(*places.pending.values()):
            raise TableError(
                f"cannot purge {old.name}, as it still has old versions of {in_brief(untaken)}: "
                f"{old.refresh_problem or 'they are changing. Try again'}"
            )
        return table, places

    async def _afresh(self, old: Entry, purge: Purge) -> tuple[Entry, Purge]:
        table, places = await self._taken(old)
        absent = _absent(old, table, places)
        unseen = ChunkSet(c.id for c in table.chunks if not absent.isdisjoint(c.holders))
        unseen, table = unseen | _without_originals(table, places), without_deleted_values(table)
        folders = await asyncio.to_thread(_folders_in_use, table, places)
        bare = replace(places, folders=folders, unmounted={}, forgotten=[])  # which are now bars
        if bare != places:
            old = replace(old, places=await self.entries.store(bare))
        notes = await asyncio.to_thread(
            ambiguity.notes, table.layout, table.chunks, table.summaries
        )
        table = replace(table, layout=replace(table.layout, notes=tuple(notes.items())))
        blank = replace(old, lineage=secrets.token_hex(8), table=None, delay=None, drift=(0, ""))
        blank = replace(blank, built=0, reviewed=None, settled_until=0.0)
        blank = replace(blank, joined=(), large_keys={}, others_keys={})
        purge = replace(purge, workers=purge.workers | absent, unlisted=absent, unseen=unseen)
        new = await self.refresher.with_table(blank, table)
        return new, replace(purge, successor=new.lineage)

    async def _count(self, name: str, old: Entry | None, jobs: list[Job]) -> Removed:
        """The jobs are counted as they are deleted."""
        versions = {old.table} if old and old.table else set()
        for job in jobs:
            blobs = job.lookups | {table: pin.table for table, pin in job.others.items()}
            joined = (blob for table, blob in blobs.items() if table.lower() == name.lower())
            versions.add(next(joined, job.table))
        versions -= {"", old.lookup if old else None}
        synopsis = None
        if old and old.synopsis:
            with suppress(NotFound):
                synopsis = await self.entries.load(old.synopsis, Synopsis)
        if synopsis is None:
            return Removed(versions=len(versions))
        parts = {kind: part for kind, part in census(synopsis).items() if part.packs}
        kinds, size = (
            {k: part.packs for k, part in parts.items()},
            sum(p.size for p in parts.values()),
        )
        return Removed(versions=len(versions), packs=kinds, pack_bytes=size)


def _following(purge: Purge, last: Purge | None, folders: dict[str, Leftover]) -> Purge:
    """What the last one has not struck off is still there."""
    if last is None:
        return replace(purge, leftovers=folders)
    left = {path: replace(each, problem="") for path, each in (last.leftovers or {}).items()}
    left |= {path: replace(each, tables=()) for path, each in left.items() if each.kind == "folder"}
    purge = replace(purge, originals=last.originals, originals_at=last.originals_at)
    return replace(purge, leftovers=left | folders)


def _names_in(job: Job) -> Iterable[str]:
    """An earlier release's CREATE VIEW lists only the view, though its text may quote a value."""
    if job.edition < job_tables.LISTS_MENTIONS and job.written and has_taken_effect(job):
        tokens = chain(*statements(job.written.sql))
        return *job_tables.names_of(job), *(t.name for t in tokens if t.kind in ("word", "quoted"))
    return job_tables.names_of(job)


def _absent(entry: Entry, table: Table, places: SourceState) -> frozenset[str]:
    """The holders that its last refresh could not list."""
    return frozenset(expected(entry.source, table, places).difference(places.listed))


def _folders_in_use(table: Table, places: SourceState) -> dict[str, dict[str, int]]:
    """A partition's name is a value. It stays noted after a file that never counted has gone."""
    paths = chain(table.by_path, *places.pending.values(), *places.lost.values())
    used = set(with_parents(map(folder_of, paths)))
    return {
        holder: {folder: id for folder, id in own.items() if "=" not in folder or folder in used}
        for holder, own in places.folders.items()
    }


def _without_originals(table: Table, places: SourceState) -> ChunkSet:
    """The chunks that are lost, or live on as replicas. Their files may have been corrected."""

    def is_in_sight(chunk: Chunk, holder: str) -> bool:
        return holder in listed and chunk.path not in places.lost.get(holder, ())

    listed = {SHARED, *places.listed}
    return ChunkSet(c.id for c in table.chunks if not any(is_in_sight(c, h) for h, *_ in c.copies))


def _records(purge: Purge) -> dict[str, bytes]:
    return {purge_key(purge.table): encode(purge), PURGE_BEGUN: b"", FENCE: b""}
