"""The tables of a cluster: adding, refreshing and dropping them, on any coordinator.

Each change is worked out from one revision of the table's entry, stored in blobs, and committed
only if the entry still stands; otherwise it is worked out again. A job pins the blobs that the
entry named when it was submitted, so no change here reaches a running job.

The ledger also lists every worker that has been seen. Only that can tell that a source on the
workers' own disks is about to be listed without some of them.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from difflib import get_close_matches

import pyarrow as pa
from msgspec.structs import replace as changed

from foresum.blobs import Blobs
from foresum.coordinator.catalog import surveying
from foresum.coordinator.catalog.entries import OWNER, Entries, key_of
from foresum.coordinator.catalog.upkeep import Upkeep
from foresum.coordinator.workers import Workers
from foresum.ledger import Ledger
from foresum.model.codec import decode, encode, table_to_bytes
from foresum.model.config import Limits
from foresum.model.entry import Entry
from foresum.model.errors import (
    ChunkError,
    Denied,
    Error,
    NotFound,
    Refused,
    TableError,
    Unavailable,
)
from foresum.model.synopsis import Synopsis
from foresum.model.table import ReaderOptions, Table
from foresum.tables import ON_WORKERS, doubts, settle

ROSTER = "catalog/workers"
TICK_SECONDS = 0.5
WORKER_WAIT_SECONDS = 5.0
MOST_WARNINGS = 10
log = logging.getLogger(__name__)


class Catalog:
    def __init__(self, ledger: Ledger, blobs: Blobs, workers: Workers, limits: Limits) -> None:
        self._ledger, self._blobs, self._workers = ledger, blobs, workers
        self._lookup_mb, self._most_uploads = limits.lookup_mb, limits.uploaded_tables
        self._entries = Entries(ledger, blobs)
        self._upkeep = Upkeep(self._entries, workers)
        self._changed = asyncio.Event()
        self._roster: set[str] = set()
        self._timers: dict[str, asyncio.Task[None]] = {}

    async def get(self, name: str) -> Entry:
        return (await self._read(name))[0]

    async def add(
        self,
        name: str,
        source: str,
        samples: bool = True,
        seed: int | None = None,
        replace: bool = False,
        refresh_every: float | None = None,
        forget_absent: bool = False,
        reader: ReaderOptions = ReaderOptions(),
    ) -> Entry:
        """The table can be queried when this returns. Adding it again as it is refreshes it.

        `forget_absent` lets a source on the workers' disks be added without the absent ones.
        """
        if refresh_every is not None and not refresh_every > 0:
            raise TableError("refresh_every must be a positive number of seconds")
        entry = Entry(
            name=name,
            source=settle(source),
            reader=reader,
            samples=samples,
            seed=secrets.randbits(63) if seed is None else seed,
            refresh_every=refresh_every,
            lineage=secrets.token_hex(8),
        )
        while True:
            old, revision = await self._entries.read(name)
            if old and not replace:
                was = old.source, old.samples, old.refresh_every, None if seed is None else old.seed
                if was != (entry.source, samples, refresh_every, seed) or old.reader != reader:
                    raise _taken(old)
                return await self.refresh(name)
            if entry.table is None:
                await self._muster(entry.source, forget_absent)
                table = await surveying.survey(self._workers, name, entry.source, None, reader)
                entry = await self._with_table(entry, table)
            entry = changed(entry, version=old.version + 1 if old else 1)
            if await self._write(entry, revision):
                return entry

    async def refresh(self, name: str) -> Entry:
        """Pick up new, removed and rewritten files. Only those are sampled afterwards."""
        entry, revision = await self._read(name)
        while not entry.is_lookup:
            await surveying.await_workers(self._workers, (), WORKER_WAIT_SECONDS)
            before = await self._entries.load(entry.table, Table)
            after = await surveying.survey(self._workers, entry.name, entry.source, before)
            if after.chunks == before.chunks:
                break
            new = await self._with_table(changed(entry, version=entry.version + 1), after)
            while True:  # samples that were stored meanwhile do not spoil the survey
                synopsis = None
                if entry.synopsis:
                    stored = await self._entries.load(entry.synopsis, Synopsis)
                    synopsis = await self._entries.store_carried(stored, before, after)
                if await self._write(new := changed(new, synopsis=synopsis), revision):
                    return new
                surveyed, (entry, revision) = entry, await self._read(name)
                if (entry.lineage, entry.table) != (surveyed.lineage, surveyed.table):
                    break
        return entry

    async def put_lookup(
        self, name: str, rows: pa.Table, replace: bool = False, user: str | None = None
    ) -> Entry:
        """Keep uploaded rows, for queries to join to. A `user` may replace only their own."""
        data = table_to_bytes(rows)
        if len(data) > self._lookup_mb * 2**20:
            raise Refused(f"{name} is larger than the {self._lookup_mb} MB allowed for a lookup")
        if len({column.lower() for column in rows.column_names}) < max(1, rows.num_columns):
            raise TableError(f"{name} must have columns, each with a name of its own")
        uploaded = {key_of(entry.name) for entry in await self._entries.all() if entry.is_lookup}
        if key_of(name) not in uploaded and len(uploaded) >= self._most_uploads:
            raise Refused(
                f"there are {len(uploaded)} uploaded tables, and limits.uploaded_tables allows "
                f"{self._most_uploads}: drop or replace one"
            )
        blob = await self._blobs.put(data, OWNER)
        while True:
            old, revision = await self._entries.read(name)
            if old and old.is_lookup and old.lookup == blob:
                return old
            if old and not replace:
                raise _taken(old)
            _check_uploader(old, user)
            version = old.version + 1 if old else 1
            entry = Entry(name=name, version=version, lookup=blob, rows=len(rows), size=len(data))
            if await self._write(entry := changed(entry, uploader=user), revision):
                return entry

    async def drop(self, name: str, user: str | None = None) -> None:
        """Its blobs and samples go once no job needs them. Its files are never touched."""
        while True:
            entry, revision = await self._read(name)
            _check_uploader(entry, user)
            if await self._ledger.commit({key_of(name): revision}, {}, [key_of(name)]):
                return self._changed.set()

    async def wait_sampled(self, name: str, timeout: float | None = None) -> Entry:
        """The entry, once it has all the samples that it wants or when time runs out."""
        started = time.monotonic()
        while (entry := await self.get(name)).samples and not entry.sampled:
            if entry.problem:
                raise TableError(f"cannot sample {entry.name}: {entry.problem}")
            waited = time.monotonic() - started
            if timeout is not None and waited >= timeout:
                break
            await asyncio.sleep(min(0.02 + waited / 20, TICK_SECONDS))
        return entry

    async def run(self, pinned: Callable[[], Awaitable[set[str]]]) -> None:
        """Keep samples built, timers running and the roster complete.

        `pinned` gives the blob ids of the synopses of all jobs that have been accepted and run.
        """
        sweeping = asyncio.create_task(self._upkeep.sweep(pinned))
        try:
            while True:
                self._changed.clear()
                with suppress(Unavailable, NotFound):
                    if self._workers.live.keys() - self._roster:
                        await self._enrol(set())
                    entries = await self._entries.all()
                    self._set_timers(entries)
                    await self._upkeep.look_after(entries)
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._changed.wait(), TICK_SECONDS)
        finally:
            sweeping.cancel()
            self._set_timers([])
            self._upkeep.stop()

    async def _read(self, name: str) -> tuple[Entry, int]:
        entry, revision = await self._entries.read(name)
        if entry is None:
            near = get_close_matches(name, [other.name for other in await self._entries.all()], 1)
            hint = f". Did you mean {near[0]}?" if near else ""
            raise NotFound(f"there is no table {name}{hint}")
        return entry, revision

    async def _write(self, entry: Entry, revision: int) -> bool:
        is_written = await self._entries.write(entry, revision)
        self._changed.set()
        return is_written

    async def _with_table(self, entry: Entry, table: Table) -> Entry:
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
                lookup = await self._blobs.put(data, OWNER) if len(data) <= limit else None
        return changed(
            entry,
            table=await self._entries.store(table),
            lookup=lookup,
            chunks=len(table.chunks),
            rows=rows,
            size=size,
            sampled=False,
            problem=None,
            refresh_problem=None,
            warnings=tuple((await asyncio.to_thread(doubts, table))[:MOST_WARNINGS]),
        )

    async def _muster(self, source: str, forget_absent: bool) -> None:
        """Make sure that the workers who can list this source are here."""
        expected = await self._enrol(set()) if source.startswith(ON_WORKERS) else set()
        absent = await surveying.await_workers(self._workers, expected, WORKER_WAIT_SECONDS)
        if absent and not forget_absent:
            names = ", ".join(sorted(absent)[:20]) + (", ..." if len(absent) > 20 else "")
            raise TableError(
                f"the table would lack any files that only absent workers hold ({names}). "
                "Start them or, if they are gone for good, add it with forget_absent"
            )
        if absent:
            await self._enrol(absent)

    async def _enrol(self, forgotten: set[str]) -> set[str]:
        while True:
            record = await self._ledger.get(ROSTER)
            before = decode(record.value, set[str]) if record else set()
            after = (before - forgotten) | self._workers.live.keys()
            expect = {ROSTER: record.revision if record else 0}
            if after == before or await self._ledger.commit(expect, {ROSTER: encode(after)}):
                self._roster = after
                return after

    def _set_timers(self, entries: list[Entry]) -> None:
        """Every coordinator runs them. A refresh that finds no change writes nothing."""
        timed = {entry.lineage: entry for entry in entries if entry.refresh_every}
        for lineage in self._timers.keys() - timed.keys():
            self._timers.pop(lineage).cancel()
        for lineage in timed.keys() - self._timers.keys():
            self._timers[lineage] = asyncio.create_task(self._refresh_often(timed[lineage]))

    async def _refresh_often(self, entry: Entry) -> None:
        while entry.refresh_every:
            await asyncio.sleep(entry.refresh_every)
            problem = None
            try:
                await self.refresh(entry.name)
            except Exception as error:  # nothing may stop the timer
                problem, is_bug = str(error), not isinstance(error, Error)
                log.warning("cannot refresh %s: %s", entry.name, problem, exc_info=is_bug)
            with suppress(Error):
                now, revision = await self._read(entry.name)
                if now.refresh_problem != problem:
                    await self._write(changed(now, refresh_problem=problem), revision)

    async def list(self) -> list[Entry]:  # last, as it hides the built-in from annotations
        return await self._entries.all()


def _check_uploader(entry: Entry | None, user: str | None) -> None:
    if entry and user not in (None, entry.uploader):
        raise Denied(f"{user} did not upload {entry.name}, and so may not replace or drop it")


def _taken(old: Entry) -> TableError:
    return TableError(f"there is already a table {old.name}, added differently. Use replace")
