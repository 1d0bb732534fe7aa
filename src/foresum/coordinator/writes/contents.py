"""A table's rows after a job's answer has been made part of it. None of this changes the table."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.uploads import errands
from foresum.coordinator.catalog.uploads.errands import StoredRows
from foresum.coordinator.files.refresher import OF_A_VERSION
from foresum.coordinator.files.worker_calls import ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.tables.service import Catalog
from foresum.model.catalog.entry import Entry
from foresum.model.codec import table_from_bytes
from foresum.model.errors import Fenced, Refused, TableError, Unavailable
from foresum.model.job import Job
from foresum.model.messages.api import NO_WAIVER
from foresum.model.snapshot import Manifest
from foresum.model.sql.nesting import types_in
from foresum.model.table import Column, ReaderOptions
from foresum.model.table_files import STORED_AS, Snapshot
from foresum.model.unload import AddSnapshot, StagedFile

Keep = Callable[[memoryview], Awaitable[str]]
"""Gives the id of a blob that can then be read."""
Answers = Sequence[tuple[Job, Manifest]]
KEPT = 4096, 50.0
"""How many results, and for how many seconds: fewer than a blob that nothing names is left."""
SNAPSHOT_SECONDS = 120.0
OF_ROWS = *OF_A_VERSION, "source", "places", "folders", "refresh_problem"
OF_FILES = *OF_ROWS, "lineage", "surveys", "reader", "samples", "seed", "edition", "added"


class Answered(NamedTuple):
    job: Job
    answer: Callable[[], Awaitable[Manifest]]


class Overtaken(Fenced):
    """The table is no longer as the statement found it."""

    @classmethod
    def of(cls, name: str) -> "Overtaken":
        return cls(f"{name} was written by someone else while the query ran")


class Contents:
    def __init__(self, catalog: Catalog, entries: Entries, workers: Workers, most_mb: int) -> None:
        self._entries, self._workers, self._most_mb = entries, workers, most_mb
        self._refresher, self._columns = catalog.refresher, catalog.columns
        self._results: TTLCache[object, Entry] = TTLCache(*KEPT)

    def forget(self) -> None:
        """As a blob of one may have gone."""
        self._results.clear()

    async def after(self, old: Entry, jobs: Sequence[Answered], keep: Keep, afresh: bool) -> Entry:
        """`old` is blank, unless the job is an edit. Only the fields for its rows change.

        Only INSERTs can be several.
        """
        ids = tuple((job.id, job.submitted, job.moves) for job, _ in jobs)
        key, first = (ids, old.name, old.table or old.lookup, old.survey, old.source), jobs[0].job
        if afresh or (new := self._results.get(key)) is None:
            if any(bool(job.unloads) != bool(first.unloads) for job, _ in jobs):
                raise Overtaken.of(old.name)
            work = self._as_files if first.unloads else partial(self._as_lookup, keep=keep)
            answers = [(job, await answer()) for job, answer in jobs]
            new = self._results[key] = await work(old, answers)
        if old.folders and new.table == old.table:
            return old
        fields = OF_FILES if first.unloads and not old.folders else (*OF_ROWS, "surveys")
        return replace(old, **{field: getattr(new, field) for field in fields})

    async def renamed(self, old: Entry, name: str) -> Entry:
        """A version holds its table's name. So it starts a new lineage, with no synopses."""
        if not old.folders:
            return replace(old, name=name)
        table = replace(await self._refresher.table(old), name=name)
        blank = replace(old, name=name, lineage=secrets.token_hex(8), table=None, built=0)
        blank = replace(blank, reviewed=None, settled_until=0.0, delay=None)
        return await self._refresher.with_table(blank, table)

    async def with_synopsis(self, stored: Entry | None, new: Entry) -> Entry:
        """With what still serves of the stored version's, so that only new files are sampled."""
        if not (stored and stored.synopsis and stored.lineage == new.lineage and new.chunks):
            return new
        if stored.table == new.table or not (had := await self._entries.synopsis_of(stored)):
            return new
        tables = await self._refresher.table(stored), await self._refresher.table(new)
        carried = await self._entries.store_carried(had, *tables, stored.synopsis)
        return replace(new, synopsis=carried)

    async def rows_of(self, job: Job, manifest: Manifest) -> StoredRows:
        assert job.makes
        pages = [await self._entries.blobs.get(page.blob) for page in manifest.answer.pages]
        facts = job.makes.name, manifest, pages, await self._columns.schemas(job.lookups.values())
        return await self._entries.errands.run(job.user, errands.made, *facts, self._most_mb)

    async def count(self, job: Job, manifest: Manifest) -> int:
        """The rows that the statement writes or deletes."""
        rows = (
            sum(f.rows for f in await self.files_of(manifest)) if job.unloads else manifest.num_rows
        )
        if job.edit and job.edit.verb == "delete":
            return job.edit.rows - rows
        return rows - job.edit.rows if job.edit and job.unloads else rows

    async def size_of(self, job: Job, manifest: Manifest) -> int:
        """The bytes of its rows."""
        if job.unloads:
            return sum(file.size for file in await self.files_of(manifest))
        return int(manifest.answer.cells.nbytes + sum(page.size for page in manifest.answer.pages))

    async def files_of(self, manifest: Manifest) -> list[StagedFile]:
        blobs = self._entries.blobs
        pages = [table_from_bytes(await blobs.get(page.blob)) for page in manifest.answer.pages]
        parts = manifest.answer.cells, *pages
        return [StagedFile(**row) for cells in parts for row in cells.to_pylist()]

    async def _as_lookup(self, old: Entry, answers: Answers, keep: Keep) -> Entry:
        parts, blobs = [await self.rows_of(*each) for each in answers], self._entries.blobs
        job, rows = answers[0][0], parts[0]
        if edit := job.edit:
            if old.folders or not old.lookup:
                raise Overtaken.of(old.name)
            now = memoryview(await blobs.get_or_draft(old.lookup))
            then = memoryview(await blobs.get(edit.lookup)) if edit.verb == "delete" else None
            facts = old.name, now, then, [part.data for part in parts], self._most_mb
            try:
                spliced = await self._entries.errands.run(job.user, errands.spliced, *facts)
            except Refused:  # others have filled it. Run again, the statement will make it files
                if old.lookup == edit.lookup:
                    raise
                spliced = None
            if spliced is None:
                raise Overtaken.of(old.name)
            rows = spliced
        return replace(old, lookup=await keep(rows.data), rows=rows.rows, size=len(rows.data))

    async def _as_files(self, old: Entry, answers: Answers) -> Entry:
        job, edit = answers[0][0], answers[0][0].edit
        assert job.unloads
        if any(j.edit and j.edit.lookup != ("" if old.folders else old.lookup) for j, _ in answers):
            raise Overtaken.of(old.name)
        if len(answers) > 1 and not old.folders:  # each has the lookup's rows
            raise Overtaken.of(old.name)
        staged = {j.unloads.path: await self.files_of(m) for j, m in answers if j.unloads}
        removed = await self._removed(old, job)
        written = sum(file.rows for files in staged.values() for file in files)
        if old.folders and edit and written == edit.rows:
            return old
        folders = tuple(dict.fromkeys((*old.folders, *(p.rpartition("/")[0] for p in staged))))
        own = staged.pop(job.unloads.path)
        snapshot = await self._ask(AddSnapshot(job.unloads, old.source, own, removed, staged))
        new = await self._surveyed(old, replace(old, folders=folders), snapshot)
        due = old.rows - edit.rows + written if edit else written
        if new.rows != due or new.refresh_problem:
            why = new.refresh_problem or f"they have {new.rows} rows in place of {due}"
            raise TableError(f"the files of {old.name} cannot all be counted: {why}")
        _require_types(
            old.name, (await self._refresher.table(new)).layout.columns, snapshot.columns
        )
        return new

    async def _removed(self, old: Entry, job: Job) -> list[str]:
        """The files that a DELETE has read. Its answer is their other rows."""
        if not (old.folders and job.edit and job.edit.verb == "delete"):
            return []
        (version,) = (pin.table for pin in job.pins if pin.lineage == job.edit.lineage)
        read = await self._refresher.table(replace(old, table=version))
        if not read.by_path.keys() <= (await self._refresher.table(old)).by_path.keys():
            raise Overtaken.of(old.name)
        return list(read.by_path)

    async def _surveyed(self, old: Entry, new: Entry, snapshot: Snapshot) -> Entry:
        before = await self._refresher.table(old) if old.folders else None
        new = replace(new, source=snapshot.metadata)
        screen = await self._refresher.histories.screen(old.name, new.source, before)
        if old.folders:
            new = replace(new, surveys=old.surveys + 1)
            return await self._refresher.caught_up(new, screen, NO_WAIVER)
        stated = {c.name: c.type for c in snapshot.columns if _is_stated(c.type)}
        new = replace(new, lineage=secrets.token_hex(8), seed=secrets.randbits(63), samples=True)
        new = replace(new, reader=ReaderOptions(types=stated), added=time.time(), lookup=None)
        return await self._refresher.first_version(new, screen, NO_WAIVER)

    async def _ask(self, order: AddSnapshot) -> Snapshot:
        """The table's other writers wait too, so a second worker is asked if the first is slow."""
        if not any(each.is_answering for each in self._workers.live.values()):
            raise Unavailable("no worker is up")
        return (await ask_each(self._workers, [(order, (), SNAPSHOT_SECONDS)], Snapshot))[0]

    async def is_too_large(self, job: Job, manifest: Manifest) -> bool:
        """For a lookup. Only an answer that may be is looked into."""
        had = job.edit.size if job.edit and job.edit.verb == "insert" else 0
        size = await self.size_of(job, manifest)
        if not (most := self._most_mb << 20) / 4 < had + size <= most:
            return bool(had + size > most)
        try:
            rows = (await self.rows_of(job, manifest)).data
            if job.edit and had and most / 2 < had + len(rows) <= most:  # a NULL can add a bitmap
                assert job.makes
                now = memoryview(await self._entries.blobs.get(job.edit.lookup))
                facts = job.makes.name, now, None, [rows], self._most_mb
                await self._entries.errands.run(job.user, errands.spliced, *facts)
        except Refused:
            return True
        return had + len(rows) > most

    async def require_blobs(self, entry: Entry) -> None:
        """Raises `NotFound` if one has been swept since it was worked out."""
        blobs = self._entries.blobs
        await asyncio.gather(*map(blobs.get_or_draft, entry.blobs - {entry.synopsis}))


def _is_stated(kind: str) -> bool:
    return not types_in(kind).isdisjoint(STORED_AS) or "]" in kind.replace("[]", "")


def _require_types(name: str, read: tuple[Column, ...], written: list[Column]) -> None:
    for old, new in zip(written, read, strict=True):
        if old != new:
            raise TableError(f"{name} would read its {old.type} column {old.name} as {new.type}")
