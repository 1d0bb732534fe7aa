"""Brings the tables that an older release stored up to date, before any job reads them.

An older inspection may have missed something that decides how a file is read. Each `Shape` names
the edition that found it, and a survey inspects the files of outdated shapes again. Such a survey
takes all those files or fails, so a table that would now be refused answers no query. Whatever an
older build derived that gives exact answers is set aside, and built again. So are the samples and
stored rows of files that it misread. Parquet files are also asked for the units of their durations,
and small ones are held to their footers. One that cannot be read holds up nothing, since no job
could count it, but the next job looks for it again.
"""

import asyncio
import time
from contextlib import suppress
from math import inf

from cachetools import LRUCache
from msgspec.structs import replace

from foresum.coordinator.access.rules import is_given
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.uploads.errands import renewed
from foresum.coordinator.files import content_hashes
from foresum.coordinator.files.reconcile import await_workers, inspect_chunks
from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.pool.workers import Workers
from foresum.model.arrow.crossing import needs_note, stored_types
from foresum.model.catalog.entry import Entry
from foresum.model.codec import ChunkSet, table_from_bytes
from foresum.model.errors import Error, Fenced, NotFound, TableError, Unavailable
from foresum.model.table import EDITION, NO_TABLE, Chunk, Shape, Table
from foresum.synopses.lifecycle import trusted
from foresum.system import Background
from foresum.tables import misreading
from foresum.tables.parquet import durations

RETRY_SECONDS = 30.0
HASHING_SECONDS = 2.0
"""How long an upgrade waits for `hashing.fill_in`, so that a small table changes only once."""
EXAMPLE_SECONDS = 5.0
UNASKED_AT_ONCE = 4
"""Of tables that no job waits for. Or else a job would wait behind them all."""


class Upgrades:
    def __init__(self, entries: Entries, workers: Workers, refresher: Refresher) -> None:
        self._entries, self._workers, self._refresher = entries, workers, refresher
        self._current = LRUCache[str, set[str]](1 << 16)
        """Lineages, and uploads' blobs. One that is up to date stays so.

        Each has the blobs that its upgrade replaced, as a job may have read its entry before that.
        """
        self._tried: dict[str, float] = {}
        self._hashing: set[str] = set()
        self._searches: dict[str, asyncio.Task[set[Shape] | None]] = {}
        """For pandas' indexes, by lineage, until one fails or its table is up to date."""
        self._under_way: dict[str, asyncio.Task[None]] = {}
        self._background, self._turns = (
            Background(is_vital=False),
            asyncio.Semaphore(UNASKED_AT_ONCE),
        )

    async def for_job(self, entry: Entry) -> Entry:
        """The entry to pin. Raises `TableError` if its files can no longer be taken as they are."""
        replaced = self._current.get(entry.lineage)
        if entry.table is None or (replaced is not None and replaced.isdisjoint(entry.blobs)):
            return entry
        if replaced is None:
            if entry.lineage not in self._under_way:
                self._under_way[entry.lineage] = self._background.start(self._upgrade(entry))
            await asyncio.shield(self._under_way[entry.lineage])
        return (await self._entries.require(entry.name))[0]

    async def retyped(self, entry: Entry) -> Entry:
        """An upload, as this release would have stored it."""
        is_known = entry.is_retyped or is_given(entry.name) or entry.lookup in self._current
        if is_known or not entry.lookup:
            return entry
        old = memoryview(await self._entries.blobs.get(entry.lookup))
        if (data := await self._entries.errands.run("", renewed, old)) is None:
            self._current[entry.lookup] = set()
            return entry
        while True:
            now, revision = await self._entries.require(entry.name)
            new = replace(
                now, lookup=await self._entries.put(data), size=len(data), is_retyped=True
            )
            if now.lookup not in (entry.lookup, new.lookup):
                raise Fenced(f"{entry.name} has just been replaced")
            if now.lookup == new.lookup or await self._entries.write(new, revision):
                return new

    def look_after(self, entries: list[Entry]) -> None:
        """So that the first job seldom has to wait."""

        async def upgrade(entry: Entry) -> None:
            async with self._turns:
                self._tried[entry.lineage] = time.monotonic()
                with suppress(Error):
                    await self.for_job(entry)

        now = time.monotonic()
        self._tried = {key: at for key, at in self._tried.items() if now < at + RETRY_SECONDS}
        for entry in entries if self._workers.live else ():
            if entry.table and not (entry.lineage in self._current or entry.lineage in self._tried):
                self._tried[entry.lineage] = inf  # until its turn
                self._background.start(upgrade(entry))

    def stop(self) -> None:
        self._background.cancel()

    async def _upgrade(self, entry: Entry) -> None:
        """Raises `Unavailable` while only absent workers hold some file that is outdated."""
        try:
            await self._set_aside(entry.name)
            await self._drop_untyped_rows(entry.name)
            await self._refresher.mend(entry.name)
            indexed = await self._indexed(entry)
            are_all_near = await self._outdate_suspects(entry.name, indexed or set())
            are_all_near &= indexed is not None
            table, outdated = await self._outdated(entry.name)
            if outdated:
                await await_workers(self._workers, table.holders)
            if outdated - table.beyond(self._workers.live):
                await self._refresher.inspect_again(entry.name)
                table, outdated = await self._outdated(entry.name)
            await self._hash(entry)
            if outdated:
                raise _awaiting(entry.name, table.by_id[outdated.min()])
            if await self._learn_units(entry.name, table) and are_all_near:
                now, _ = await self._entries.require(entry.name)
                self._current[entry.lineage] = entry.blobs - now.blobs
                del self._searches[entry.lineage]
        except TableError as error:
            raise TableError(
                f"{entry.name} was added by an older release, which may have misread it: {error}. "
                "Put that right, or add the table again with replace"
            ) from error
        finally:
            del self._under_way[entry.lineage]

    async def _hash(self, entry: Entry) -> None:
        if entry.lineage not in self._hashing:
            self._hashing.add(entry.lineage)
            task = self._background.start(
                content_hashes.fill_in(self._entries, self._refresher, entry)
            )
            task.add_done_callback(lambda _: self._hashing.discard(entry.lineage))
            await asyncio.wait([task], timeout=HASHING_SECONDS)

    async def _indexed(self, entry: Entry) -> set[Shape] | None:
        """None while the search goes on. Only the upgrade that begins it waits for it."""
        if (search := self._searches.get(entry.lineage)) is None:
            search = self._background.start(self._find_indexed(entry.name))
            self._searches[entry.lineage] = search
            await asyncio.wait([search], timeout=EXAMPLE_SECONDS)
        if not search.done():
            return None
        del self._searches[entry.lineage]
        if (found := search.result()) is not None:
            self._searches[entry.lineage] = search
        return found

    async def _find_indexed(self, name: str) -> set[Shape] | None:
        """The old shapes whose examples have a pandas index. None if those could not be read.

        To read every old footer would hold up the jobs of all tables, for the sake of a few.
        """
        table, _ = await self._outdated(name)
        live = set(self._workers.live)
        if not (some := await asyncio.to_thread(misreading.examples, table, live)):
            return set() if live or not table.is_local else None
        if not live:
            return None
        with suppress(Error):
            found = durations.found_in(await inspect_chunks(self._workers, some, table.reader))
            paths = {path for (path, _), shape in found.items() if shape.index}
            return {table.layout.shapes[chunk.shape] for chunk in some if chunk.path in paths}
        return None

    async def _outdate_suspects(self, name: str, indexed: set[Shape]) -> bool:
        """Only those that can be inspected now, as an outdated file holds up every job.

        Gives whether none waits for an absent worker.
        """
        while (entry := (await self._entries.require(name))[0]).table:
            table = await self._entries.load(entry.table, Table)
            suspects = await asyncio.to_thread(misreading.suspects, table, indexed)
            own = [replace(c, holders=c.holders[: len(c.stamps)]) for c in suspects if c.stamps]
            if not own:
                break
            await await_workers(self._workers, ())
            live = self._workers.live.keys()
            near = [c for c in own if not (c.holders and live.isdisjoint(c.holders))]
            found = durations.found_in(await inspect_chunks(self._workers, near, table.reader))
            if not (sound := [c for c in near if (c.path, c.fingerprint) in found]):
                return len(near) == len(own)
            await self._refresher.amend(
                entry, await asyncio.to_thread(misreading.doubted, table, sound)
            )
        return True

    async def _learn_units(self, name: str, table: Table) -> bool:
        """Whether none is left in doubt, or unproved. The table may get new versions meanwhile."""
        if not (unknown := durations.unknown(table)):
            return True
        await await_workers(self._workers, table.holders)
        away = table.beyond(self._workers.live)
        near = [chunk for chunk in unknown if chunk.id not in away]
        findings = await inspect_chunks(self._workers, near, table.reader)
        for each in findings:
            for path, flaw in each.flaws.items():
                if flaw == "falsely null":  # any other fails just the jobs that read the file
                    raise TableError(each.problems[path])
        found = durations.found_in(findings)
        while (entry := (await self._entries.require(name))[0]).table:
            table = await self._entries.load(entry.table, Table)
            if (noted := await asyncio.to_thread(durations.noted, table, found)) is None:
                break
            await self._refresher.amend(entry, noted)
        awaited = *durations.in_doubt(table), *filter(durations.is_small, durations.unknown(table))
        if chunk := next((chunk for chunk in awaited if chunk.id in away), None):
            raise _awaiting(name, chunk)
        return not awaited

    async def _outdated(self, name: str) -> tuple[Table, ChunkSet]:
        entry, _ = await self._entries.require(name)
        table = await self._entries.load(entry.table, Table) if entry.table else NO_TABLE
        old = table.layout.outdated
        return table, ChunkSet(chunk.id for chunk in table.chunks if chunk.shape in old)

    async def _drop_untyped_rows(self, name: str) -> None:
        """Arrow alone does not hold some types. The next join reads the files again."""
        while True:
            entry, revision = await self._entries.require(name)
            if not (entry.table and entry.lookup):
                return
            columns = (await self._entries.load(entry.table, Table)).layout.columns
            if not (noted := {column.name for column in columns if needs_note(column.type)}):
                return
            with suppress(NotFound):  # or they are lost
                rows = table_from_bytes(await self._entries.blobs.get(entry.lookup))
                if noted.issubset(stored_types(rows.schema)):
                    return
            entry = replace(entry, lookup=None, is_deferred=True, surveys=entry.surveys + 1)
            if await self._entries.write(entry, revision):
                return

    async def _set_aside(self, name: str) -> None:
        while True:
            entry, revision = await self._entries.require(name)
            stored = await self._entries.synopsis_of(entry)
            if stored is None or stored.edition == EDITION:
                return
            is_sound = stored.edition >= misreading.FITTING
            if is_sound and (await self._refresher.correct(entry)).table != entry.table:
                continue  # only its summaries knew that a footer is false
            table = await self._entries.load(entry.table, Table)
            rest = await self._entries.store_synopsis(trusted(stored, table), table, None)
            entry = replace(entry, synopsis=rest, sampled=False)
            if await self._entries.write(entry, revision):
                return


def _awaiting(name: str, chunk: Chunk) -> Unavailable:
    return Unavailable(
        f"{name} was added by an older release, and {chunk.path} must be inspected again by "
        f"{' or '.join(chunk.holders) or 'a worker'} (if that is gone for good, refresh with "
        "forget_absent)"
    )
