"""Keeps tables equal to their files, and says so where one is known not to be.

A table is refreshed when a client asks, by its timer, when a worker connects whose own disk it has
not listed, and when a query joins to it and finds one of its files changed. A refresh takes every
change that it can. What it had to leave out, or why it failed, is kept in the entry as
`refresh_problem`, and each job that pins the table repeats that in its answers.

Surveys overlap, on any coordinators. One is committed only if no other was committed while it ran,
so an older view of the files never replaces a newer one.
"""

import asyncio
import logging
import time
from collections.abc import Collection
from contextlib import suppress

from async_lru import alru_cache
from msgspec.structs import replace

from foresum.coordinator.catalog import surveying
from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.surveying import Surveyed, in_brief
from foresum.coordinator.workers import Workers
from foresum.model.codec import table_to_bytes
from foresum.model.entry import Entry, Places
from foresum.model.errors import ChunkError, Error, TableError, Unavailable
from foresum.model.synopsis import Synopsis
from foresum.model.table import Table
from foresum.system import Background
from foresum.tables import ON_WORKERS

MOST_WARNINGS = 10
SUBMIT_WAIT_SECONDS = 5.0
"""How long submits wait for a refresh that is due, before they say that the table is stale."""
RETRY_SECONDS = 30.0
WATCH_SECONDS = 30.0
"""The files of a table that is being queried are listed so often, in the background."""
log = logging.getLogger(__name__)


class Refresher:
    def __init__(self, entries: Entries, workers: Workers, lookup_mb: int) -> None:
        self._entries, self._workers, self._lookup_mb = entries, workers, lookup_mb
        self._timers: dict[str, asyncio.Task[None]] = {}
        self._unasked: dict[str, tuple[asyncio.Task[None], float]] = {}
        """By lineage, the refresh that is under way for a late worker or a join, and since when."""
        self._failed_at: dict[str, float] = {}
        self._next_watch: dict[str, float] = {}
        self._background = Background()
        self._listed = alru_cache(maxsize=1024)(self._load_listed)
        self._small_table = alru_cache(maxsize=256)(self._load_table)

    async def refresh(
        self,
        name: str,
        attempt: Attempt | None = None,
        forget_absent: bool = False,
        still_listed: Collection[str] = (),
    ) -> None:
        """With an `attempt`, it is committed even if nothing changed, to shut out older surveys."""
        while True:
            entry, revision = await self._entries.require(name)
            if entry.is_lookup:
                return await attempt.commit(entry, revision) if attempt else None
            before = await self._entries.load(entry.table, Table)
            places = await self._entries.load(entry.places, Places) if entry.places else Places()
            try:
                found = await surveying.resurvey(
                    self._workers, entry.source, before, places, forget_absent, still_listed
                )
            except TableError as error:
                await self.note(entry, str(error))
                raise
            is_same = (found.table.chunks, found.table.layout) == (before.chunks, before.layout)
            is_news = (found.places, found.problem) != (places, entry.refresh_problem)
            if is_same and not is_news and not attempt:
                return None
            version = None if is_same else await self.with_table(entry, found.table)
            if await self._commit(entry, before, found, version, attempt):
                return None

    async def with_table(self, entry: Entry, table: Table) -> Entry:
        """The entry of a new version, which has no samples yet."""
        rows = int(table.summaries["rows"].to_numpy().sum())
        size = sum(chunk.size for chunk in table.chunks)
        lookup, limit = None, self._lookup_mb * 2**20
        is_reachable = all(
            not chunk.holders or not self._workers.live.keys().isdisjoint(chunk.holders)
            for chunk in table.chunks
        )
        if is_reachable and max(size, 4 * rows * len(table.layout.columns)) <= limit:
            with suppress(ChunkError):  # the queries that read the damage will name it
                data = table_to_bytes(await surveying.read_whole(self._workers, table))
                lookup = await self._entries.put(data) if len(data) <= limit else None
        return replace(
            entry,
            version=entry.version + 1,
            table=await self._entries.store(table),
            synopsis=None,
            lookup=lookup,
            chunks=len(table.chunks),
            rows=rows,
            size=size,
            sampled=False,
            problem=None,
            warnings=tuple(note for _, note in table.layout.notes[:MOST_WARNINGS]),
        )

    async def note(self, entry: Entry, problem: str) -> None:
        """Record why the table may differ from its files, unless it has been surveyed since."""
        with suppress(Unavailable):
            while True:
                now, revision = await self._entries.read(entry.name)
                if now is None or now.survey != entry.survey or now.refresh_problem == problem:
                    return
                if await self._entries.write(replace(now, refresh_problem=problem), revision):
                    return

    async def for_job(self, entry: Entry, is_joined: bool) -> Entry:
        """The entry to pin. Its `refresh_problem` also has what is known only here and now."""
        if await self._unlisted(entry):
            if entry.lineage not in self._failed_at:
                entry = await self._await_refresh(entry)
            if late := await self._unlisted(entry):
                entry = _doubted(entry, f"the files on {in_brief(late)} are not yet counted")
        if is_joined and entry.lookup and entry.table:
            entry = await self._verify_lookup(entry)
        elif entry.table and not entry.refresh_problem:
            now = time.monotonic()
            if now >= self._next_watch.setdefault(entry.lineage, now + WATCH_SECONDS):
                self._next_watch[entry.lineage] = now + WATCH_SECONDS
                self._background.start(self._watch(entry))
        return entry

    async def _watch(self, entry: Entry) -> None:
        """Jobs that rollups, pruning or reuse answer read no file, and would notice no change."""
        with suppress(Error):
            table = await self._load_table(entry.table)
            found = await surveying.differences(self._workers, entry.source, table)
            if found.changed or found.missing:
                paths = in_brief(found.changed + found.missing)
                await self.note(entry, f"{paths} has changed or gone since its last refresh")

    async def look_after(self, entries: list[Entry]) -> None:
        """Every coordinator runs the timers. A refresh that finds no change writes nothing."""
        timed = {entry.lineage: entry for entry in entries if entry.refresh_every}
        for lineage in self._timers.keys() - timed.keys():
            self._timers.pop(lineage).cancel()
        for lineage in timed.keys() - self._timers.keys():
            self._timers[lineage] = self._background.start(self._refresh_often(timed[lineage]))
        now, lineages = time.monotonic(), {entry.lineage for entry in entries}
        self._next_watch = {k: at for k, at in self._next_watch.items() if k in lineages}
        self._failed_at = {k: at for k, at in self._failed_at.items() if now - at < RETRY_SECONDS}
        for entry in entries:
            if entry.lineage not in self._failed_at and await self._unlisted(entry):
                self._begin_refresh(entry)

    def stop(self) -> None:
        self._background.cancel()

    async def _commit(
        self,
        surveyed: Entry,
        before: Table,
        found: Surveyed,
        version: Entry | None,
        attempt: Attempt | None,
    ) -> bool:
        """False if the survey is spoilt. Samples that were stored meanwhile do not spoil it."""
        places = await self._entries.store(found.places)
        while True:
            entry, revision = await self._entries.require(surveyed.name)
            if entry.survey != surveyed.survey:
                return False
            new = version or entry
            if version and entry.synopsis:
                stored = await self._entries.load(entry.synopsis, Synopsis)
                carried = await self._entries.store_carried(stored, before, found.table)
                new = replace(new, synopsis=carried)
            new = replace(
                new, surveys=entry.surveys + 1, places=places, refresh_problem=found.problem
            )
            if attempt:
                message = f"{in_brief(found.left_out, '; ')}. All other changes were taken"
                await attempt.commit(new, revision, TableError(message) if found.left_out else None)
            elif await self._entries.write(new, revision):
                return True

    async def _verify_lookup(self, entry: Entry) -> Entry:
        """A join reads stored rows, so no scan would notice that their files have changed."""
        try:
            found = await self._differences(entry)
            for _ in range(2):  # a refresh that is under way may have begun before the change
                if found.changed or found.missing:
                    entry = await self._await_refresh(entry)
                    found = await self._differences(entry)
        except (Unavailable, TableError) as error:
            return _doubted(entry, f"its files could not be checked: {error}")
        if found.changed:
            why = entry.refresh_problem or "it is not yet refreshed"
            raise ChunkError(
                f"cannot join to {entry.name}, as {in_brief(found.changed)} has changed: {why}"
            )
        if found.missing:
            return _doubted(entry, f"{in_brief(found.missing)} is missing")
        if found.new:
            return _doubted(entry, f"{in_brief(found.new)} is not counted until a refresh")
        return entry

    async def _differences(self, entry: Entry) -> surveying.Differences:
        if entry.table is None:  # it has been replaced by an upload
            return surveying.Differences([], [], [])
        table = await self._small_table(entry.table)
        return await surveying.differences(self._workers, entry.source, table)

    async def _unlisted(self, entry: Entry) -> set[str]:
        """The connected workers whose own disks the table's last survey did not see."""
        if not entry.source.startswith(ON_WORKERS):
            return set()
        listed = await self._listed(entry.places, entry.table)
        return self._workers.live.keys() - listed

    async def _load_listed(self, places: str | None, table: str | None) -> frozenset[str]:
        if places:
            return frozenset((await self._entries.load(places, Places)).listed)
        chunks = (await self._load_table(table)).chunks
        return frozenset(holder for chunk in chunks for holder in chunk.holders)

    async def _load_table(self, blob: str | None) -> Table:
        return await self._entries.load(blob, Table)

    async def _await_refresh(self, entry: Entry) -> Entry:
        task, began = self._begin_refresh(entry)
        await asyncio.wait([task], timeout=max(0, began + SUBMIT_WAIT_SECONDS - time.monotonic()))
        return (await self._entries.require(entry.name))[0]

    def _begin_refresh(self, entry: Entry) -> tuple[asyncio.Task[None], float]:
        async def refresh() -> None:
            try:
                # Were workers only replaced, coordinators that see different ones would take turns.
                listed = await self._listed(entry.places, entry.table)
                if not await self._refresh_quietly(entry, listed):
                    self._failed_at[entry.lineage] = time.monotonic()
            finally:
                del self._unasked[entry.lineage]

        if entry.lineage not in self._unasked:
            self._unasked[entry.lineage] = self._background.start(refresh()), time.monotonic()
        return self._unasked[entry.lineage]

    async def _refresh_often(self, entry: Entry) -> None:
        while entry.refresh_every:
            await asyncio.sleep(entry.refresh_every)
            await self._refresh_quietly(entry)

    async def _refresh_quietly(self, entry: Entry, still_listed: Collection[str] = ()) -> bool:
        try:
            entry, _ = await self._entries.require(entry.name)
            await self.refresh(entry.name, still_listed=still_listed)
        except Exception as error:  # nothing may stop a timer
            is_bug = not isinstance(error, Error)
            log.warning("cannot refresh %s: %s", entry.name, error, exc_info=is_bug)
            with suppress(Error):
                await self.note(entry, str(error))
            return False
        return True


def _doubted(entry: Entry, problem: str) -> Entry:
    return replace(entry, refresh_problem=entry.refresh_problem or problem)
