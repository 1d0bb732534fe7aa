"""The stored rows of small tables, which are what a join reads.

They are derived from one version of a table. If they are few, they are read when that version is
made. Otherwise they are read by the first join that needs them, as most tables of that size are
never joined to. So are those that a fault kept from being read, or that only a raised limit admits.
"""

import asyncio
from contextlib import suppress

from async_lru import alru_cache
from msgspec.structs import replace

from foresum.blobs import owning_drafts
from foresum.coordinator.catalog.entries import OWNER, Entries
from foresum.coordinator.files import reconcile
from foresum.coordinator.pool.workers import Workers
from foresum.ledger import Record
from foresum.model.arrow.crossing import as_stored
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.purge import PURGE_BEGUN
from foresum.model.codec import table_to_bytes
from foresum.model.errors import ChunkError, NotFound, Unavailable
from foresum.model.table import Table

FEW_BYTES = 32 << 20
LEAST_VALUE_BYTES = 4
"""What a value is taken to need in memory, to rule a table out without reading it."""


class Lookups:
    def __init__(self, entries: Entries, workers: Workers, lookup_mb: int) -> None:
        self._entries, self._workers, self._limit = entries, workers, lookup_mb << 20
        self._rows_of = alru_cache(maxsize=256)(self._read_version)

    async def try_to_store(self, table: Table) -> str | None:
        """The blob of a new version's rows, if they are few and can be read now."""
        with suppress(ChunkError, Unavailable):
            return await self._read(table, min(self._limit, FEW_BYTES))
        return None

    def may_fit(self, table: Table) -> bool:
        return _least_bytes(table) <= self._limit

    def may_lack_rows(self, entry: Entry) -> bool:
        return entry.lookup is None and entry.table is not None and entry.size <= self._limit

    async def complete(self, entry: Entry) -> Entry:
        """With its rows, unless it is too large. Raises `ChunkError` or `Unavailable`."""
        if not self.may_lack_rows(entry):
            return entry
        purged = await self._entries.ledger.get(PURGE_BEGUN)
        if not (rows := await self._rows_of(entry.table)):
            return replace(entry, is_deferred=False)
        self._rows_of.cache_invalidate(entry.table)  # until an entry names it, it may be swept
        try:
            data = await self._entries.blobs.get_or_draft(rows)
        except NotFound:  # they were read for a caller who left, and have made way since
            return await self.complete(entry)
        with self._entries.drafted(rows, data):
            entry = await self._name(entry, rows, purged)
        del data
        return await self.complete(entry)

    async def of_earlier(self, entry: Entry) -> Entry:
        """As `complete`, for a version that its table has left. Only a job will name the rows."""
        if not self.may_lack_rows(entry):
            return entry
        with owning_drafts():
            if rows := await self._read_version(entry.table):
                await self._entries.write_out(rows)
        return replace(entry, lookup=rows, is_deferred=False)

    async def _name(self, entry: Entry, rows: str, purged: Record | None) -> Entry:
        """The entry with those rows, or else the later one that they do not serve."""
        while True:
            now, revision = await self._entries.require(entry.name)
            is_overtaken = now.table != entry.table and not now.lookup
            if is_overtaken and await self._may_serve(entry, now, purged):
                # To read again could be overtaken for ever. Only the job will name these rows.
                await self._entries.blobs.put(await self._entries.blobs.get_or_draft(rows), OWNER)
                return replace(entry, lookup=rows)
            if now.table != entry.table or now.lookup:
                return now
            if await self._entries.write(whole := replace(now, lookup=rows), revision):
                return whole

    async def _may_serve(self, then: Entry, now: Entry, purged: Record | None) -> bool:
        """Whether no row has been erased: no purge has begun since `purged`, or no file went."""
        if now.lineage != then.lineage or now.table is None:
            return False
        if await self._entries.ledger.get(PURGE_BEGUN) == purged:
            return True
        old, new = [await self._entries.load(each.table, Table) for each in (then, now)]
        return old.everything.issubset(new.everything)

    async def _read_version(self, version: str | None) -> str | None:
        return await self._read(await self._entries.load(version, Table), self._limit)

    async def _read(self, table: Table, most_bytes: int) -> str | None:
        if _least_bytes(table) > most_bytes:
            return None
        if beyond := table.beyond(self._workers.live):
            path = table.by_id[beyond.min()].path
            raise Unavailable(f"cannot read {table.name}: no worker that has {path} is connected")
        if (rows := await reconcile.read_whole(self._workers, table, most_bytes)) is None:
            return None
        data = await asyncio.to_thread(table_to_bytes, as_stored(rows))
        return await self._entries.put(data) if len(data) <= most_bytes else None


def _least_bytes(table: Table) -> float:
    values = int(table.summaries["rows"].to_numpy().sum()) * len(table.layout.columns)
    return float(max(table.sizes.sum(), LEAST_VALUE_BYTES * values))
