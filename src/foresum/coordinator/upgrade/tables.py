"""Upgrades each table that an earlier edition inspected, before any job or build reads it.

The steps are the same for every edition, so none needs to know what another misread:

1. One copy of each file is inspected, as it would be for a new table. See `inspections`.
2. The table is assembled from those findings alone. See `reassembly`.
3. One commit stores it, stamps its entry, and drops what was derived from the old reading.

A table stays outdated while some file would now be refused, or has no sound copy at hand. Unless it
is pinned, it is first refreshed, as that file may have been deleted or put right. Its jobs get a
stale version of the other files. They fail with the reason only if no file can be blamed alone.
"""

import asyncio
import logging
import time
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain

from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files import remedies
from foresum.coordinator.files.listings import as_listings
from foresum.coordinator.files.refresher import OF_A_VERSION, Refresher
from foresum.coordinator.files.source_state import expected
from foresum.coordinator.upgrade import lakes, reassembly, uploads
from foresum.coordinator.upgrade.inspections import Found, Inspections
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import Error, NotFound, TableError, Unavailable
from foresum.model.table import READER_EDITION, Table
from foresum.synopses.lifecycle import trusted
from foresum.system import Background
from foresum.tables.erased import without_deleted_values
from foresum.tables.lakes.commit import Declared

RETRY_SECONDS = 30.0
UNASKED_AT_ONCE = 4
"""Of tables that no job waits for. Or else a job would wait behind them all."""
MOST_REFRESHES = 3
"""In one attempt. Each but the first follows one that found changes."""
log = logging.getLogger(__name__)


@dataclass
class _Upgrade:
    inspections: Inspections
    attempt: asyncio.Task[None] | None = None
    """The latest."""
    has_tried: asyncio.Event = field(default_factory=asyncio.Event)
    retry: asyncio.Task[None] | None = None
    """It makes the attempts that no job asks for."""
    began: float = field(default_factory=time.monotonic)


class Upgrades:
    def __init__(self, entries: Entries, refresher: Refresher) -> None:
        self._entries, self._refresher = entries, refresher
        self._workers, self.uploads = refresher.looker.workers, uploads.Uploads(entries)
        self._due: dict[str, _Upgrade] = {}
        """By lineage."""
        self._background = Background(is_vital=False)
        self._turns = asyncio.Semaphore(UNASKED_AT_ONCE)

    async def for_job(self, entry: Entry) -> Entry:
        """The entry to pin. Raises `TableError` if none of its files can be taken as they are,
        and `Unavailable` while none has a copy at hand. If it is still outdated, it is stale, and
        is for this job alone."""
        if not entry.source:
            return await self.uploads.for_job(entry)
        while entry.is_outdated:
            upgrade = self._upgrade_of(entry)
            await asyncio.wait([attempt := self._attempt(entry)])
            entry, _ = await self._entries.require(entry.name)
            if entry.is_outdated and not attempt.cancelled():
                error = attempt.exception()
                has_waited = time.monotonic() - upgrade.began > RETRY_SECONDS  # for late workers
                is_fault = isinstance(error, TableError | Unavailable if has_waited else TableError)
                may_spare = is_fault and entry.places
                if may_spare and (rest := await self._without_faults(entry, upgrade.inspections)):
                    return replace(rest, refresh_problem=str(error))
                attempt.result()
        return entry

    async def await_attempt(self, entry: Entry) -> None:
        """Returns once the table's first attempt has ended, well or not."""
        if entry.is_outdated:
            await self._upgrade_of(entry).has_tried.wait()

    async def give_way(self, lineage: str) -> None:
        """Returns once the attempt that is under way, if any, has ended.

        Each new version spoils one, so a large table that keeps gaining files would never be done.
        """
        if (upgrade := self._due.get(lineage)) and upgrade.attempt:
            await asyncio.wait([upgrade.attempt])

    def look_after(self, entries: list[Entry]) -> None:
        """So that the first job seldom has to wait."""
        outdated = {entry.lineage: entry for entry in entries if entry.is_outdated}
        for lineage in self._due.keys() - outdated.keys():
            upgrade = self._due.pop(lineage)
            upgrade.has_tried.set()
            for task in filter(None, (upgrade.attempt, upgrade.retry)):
                task.cancel()
        for entry in outdated.values() if self._workers.live else ():
            upgrade = self._upgrade_of(entry)
            upgrade.retry = upgrade.retry or self._background.start(self._keep_trying(entry))

    def stop(self) -> None:
        self._background.cancel()

    def _upgrade_of(self, entry: Entry) -> _Upgrade:
        return self._due.setdefault(entry.lineage, _Upgrade(Inspections(self._workers)))

    def _attempt(self, entry: Entry) -> asyncio.Task[None]:
        upgrade = self._upgrade_of(entry)
        if upgrade.attempt is None or upgrade.attempt.done():
            upgrade.attempt = self._background.start(self._upgrade(entry, upgrade.inspections))
            upgrade.attempt.add_done_callback(lambda _: upgrade.has_tried.set())
        return upgrade.attempt

    async def _keep_trying(self, entry: Entry) -> None:
        while True:
            async with self._turns:
                began = time.monotonic()
                try:
                    return await asyncio.shield(self._attempt(entry))
                except Error as error:
                    log.warning("cannot upgrade %s yet: %s", entry.name, error)
            await asyncio.sleep(max(RETRY_SECONDS, time.monotonic() - began))

    async def _upgrade(self, first: Entry, inspections: Inspections) -> None:
        try:
            await self._until_stamped(first, inspections)
        except TableError as error:
            pinned = "It is pinned: a refresh takes its files as they now are. " * first.pinned
            raise TableError(
                f"{first.name} was added by an older release, which may have misread it: {error}. "
                f"{pinned}Put that right, or add the table again with replace"
            ) from error

    async def _until_stamped(self, first: Entry, inspections: Inspections) -> None:
        refreshed: list[str | None] = []
        while True:
            entry, _ = await self._entries.require(first.name)
            if entry.lineage != first.lineage or not entry.is_outdated:
                return
            try:
                await self._try(entry, inspections)
            except Error as error:
                if (await self._entries.require(first.name))[0].table != entry.table:
                    continue
                is_spent = entry.table in refreshed or len(refreshed) == MOST_REFRESHES
                if entry.pinned or is_spent or isinstance(error, NotFound):
                    if isinstance(error, TableError) and entry.refresh_problem:
                        raise TableError(await self._with_remedies(entry, str(error))) from error
                    raise
                refreshed.append(entry.table)
                with suppress(Error):  # the first error names the file
                    await self._refresher.refresh(entry.name)

    async def _with_remedies(self, entry: Entry, error: str) -> str:
        """A busy table's problem may name only new files, and not the lost ones that hold it up."""
        places = await self._refresher.places(entry)
        told = error, *remedies.for_lost(entry.name, places.lost, places), entry.refresh_problem
        return "; ".join(dict.fromkeys(filter(None, told)))

    async def _try(self, entry: Entry, inspections: Inspections) -> None:
        """It may commit only a part, or nothing if a survey comes first."""
        before = await self._refresher.table(entry)
        if rest := await asyncio.to_thread(reassembly.without_spares, before, entry.source):
            await self._refresher.amend(entry, rest)
            return
        await self._commit(entry, before, await self._inspected(entry, before, inspections))

    async def _without_faults(self, entry: Entry, inspections: Inspections) -> Entry | None:
        """It is not committed, so a file that comes back is inspected before it counts.

        A job is fresh if it rules out the faulty files, and any that have changed.
        """
        with suppress(TableError, Unavailable):
            places, table = await self._refresher.places(entry), await self._refresher.table(entry)
            rest = reassembly.without_paths(table, set(chain(*places.lost.values())))
            if not rest.chunks:
                return None
            rest = reassembly.without_spares(rest, entry.source) or rest
            if len(inspections.lacking(rest)) == len(rest.chunks):  # a lost file came first
                with suppress(TableError, Unavailable):
                    await self._found(entry, rest, inspections)
            if not (rest := reassembly.without_paths(rest, inspections.lacking(rest))).chunks:
                return None
            if not any(chunk.logged for chunk in rest.chunks):
                found = (await self._found(entry, rest, inspections))[2]
                odd = await asyncio.to_thread(reassembly.refused, rest, entry.source, found)
                rest = reassembly.without_paths(rest, odd)
            if not (faulty := table.by_path.keys() - rest.by_path.keys()):
                return None
            rest = await self._inspected(entry, rest, inspections)
            own = await self._refresher.with_table(replace(entry, table=None), rest)
            for blob in filter(None, (own.table, own.lookup)):
                await self._entries.write_out(blob)
            checked = time.time()
            if (changed := await self._changed(entry, table, places)) is None:
                return own
            by_folder = {path.rpartition("/")[0]: path for path in faulty | changed}
            return replace(own, disputed=tuple(by_folder.values()), checked=checked)
        return None

    async def _changed(self, entry: Entry, table: Table, places: SourceState) -> set[str] | None:
        """The paths at which its source now differs. None if some of that cannot be seen."""
        looker = self._refresher.looker
        holders = {*looker.holders(entry.source), *expected(entry.source, table, places)}
        looks = await looker.look(entry.source, SourceState(), holders, is_thorough=True)
        if looks.failed or any(seen.doubt for seen in looks.seen.values()):
            return None

        def compare() -> set[str]:
            held = {(h, file) for h, files in as_listings(table).items() for file in files}
            now = {(holder, file) for holder, seen in looks.seen.items() for file in seen.files}
            return {file.path for _, file in held ^ now}

        return await asyncio.to_thread(compare)

    async def _found(
        self, entry: Entry, before: Table, inspections: Inspections
    ) -> tuple[Table, Declared | None, list[Found]]:
        is_purged = await self._refresher.histories.last_purge(entry.name) is not None
        table, declared = await lakes.with_log(self._refresher.looker, entry.source, before)
        return table, declared, await inspections.of(entry, table, declared, is_purged)

    async def _inspected(self, entry: Entry, before: Table, inspections: Inspections) -> Table:
        is_purged = await self._refresher.histories.last_purge(entry.name) is not None
        table, declared, found = await self._found(entry, before, inspections)
        table = await asyncio.to_thread(
            reassembly.reassembled, table, entry.source, found, declared
        )
        return await asyncio.to_thread(without_deleted_values, table) if is_purged else table

    async def _commit(self, old: Entry, before: Table, table: Table) -> None:
        bare = replace(old, table=None)  # or unchanged chunks would share their old summaries
        version = await self._refresher.with_table(bare, table, may_defer=True)
        is_kept = await asyncio.to_thread(reassembly.keeps_samples, before, table)
        fields = {name: getattr(version, name) for name in OF_A_VERSION}
        while True:
            entry, revision = await self._entries.require(old.name)
            if entry.survey != old.survey:
                return
            new = replace(entry, **fields, surveys=entry.surveys + 1, edition=READER_EDITION)
            if is_kept and (stored := await self._entries.synopsis_of(entry)):
                kept = await self._entries.store_synopsis(trusted(stored, table), table, None)
                new = replace(new, synopsis=kept)
            if await self._entries.write(new, revision):
                return
