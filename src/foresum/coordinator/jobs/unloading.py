"""The owner's part in a `COPY ... TO`: see `model.unload`.

A staging folder is in the ledger before it is made, so any coordinator can have it removed. The
files are put in place before the exact snapshot is committed, so that snapshot proves them whole.
"""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.blobs.versions import Versions
from foresum.coordinator.access import Access
from foresum.coordinator.catalog.entries import TABLES
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.workers import Workers
from foresum.ledger import Change
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry
from foresum.model.codec import decode, encode, table_from_bytes
from foresum.model.errors import Denied, Error, Fenced, Stale, TableError, Unavailable
from foresum.model.job import Job
from foresum.model.messages.api import Outline
from foresum.model.snapshot import Answer, Manifest
from foresum.model.table import Table
from foresum.model.unload import (
    Allowance,
    CloseStaging,
    CommitFiles,
    Destination,
    OpenStaging,
    Receipt,
    StagedFile,
)
from foresum.tables.sources.listing import CATALOG

T = TypeVar("T")

STAGINGS = "staging/"
SWEEP_SECONDS, SUBMIT_SECONDS = 2.0, 120.0
"""A staging whose job is not in the ledger after the second of these is removed."""
REPORT = pa.schema({"path": "string", "files": "int64", "rows": "int64", "bytes": "int64"})
log = logging.getLogger(__name__)


class Staging(Struct, frozen=True):
    job: str
    caller: Caller
    destination: Destination
    opened: float


def outline_of_report() -> Outline:
    return Outline(REPORT.names, [], _cells([]))


def _cells(rows: Sequence[tuple[str, int, int, int]]) -> pa.Table:
    cells = pa.Table.from_struct_array(pa.array(rows, pa.struct(REPORT)))
    return cells.rename_columns([f"v{n}" for n in range(len(REPORT))])


class Unloads:
    def __init__(
        self, places: Sequence[str], store: JobStore, blobs: Blobs, access: Access, workers: Workers
    ) -> None:
        self._places, self._store, self._blobs = list(places), store, blobs
        self._access, self._workers, self._records = access, workers, store.mirror.records
        self._stagings = set[str]()
        store.mirror.listeners.append(
            lambda changes: self._stagings.update(k for k in changes if k.startswith(STAGINGS))
        )

    async def open(self, job: str, caller: Caller, destination: Destination) -> Destination:
        """Gives it with a token. Raises if no output may go there."""
        if not self._places:
            raise Denied(
                "COPY may write only under the `outputs` of the cluster's configuration, and it "
                "has none. To write one file on your own machine, use `foresum query --output`"
            )
        destination = replace(destination, token=secrets.token_hex(12))
        key, staging = STAGINGS + destination.token, Staging(job, caller, destination, time.time())
        put = Change({key: 0}, {key: encode(staging)})
        await self._store.settle(lambda records: None if key in records else put)
        try:
            await self._ask(OpenStaging(destination, await self._allowance()), type(None))
        except Error as error:
            if not isinstance(error, Unavailable):
                await self._forget(key)
            raise
        return destination

    async def commit(self, job: Job, epoch: int, manifest: Manifest) -> Manifest:
        """Put in place the files that an exact answer lists. Gives the snapshot that says so."""
        assert job.unloads
        pages = [table_from_bytes(await self._blobs.get(p.blob)) for p in manifest.answer.pages]
        rows = (row for cells in (manifest.answer.cells, *pages) for row in cells.to_pylist())
        files = [StagedFile(**row) for row in rows]
        await self._store.mirror.sync()
        running = self._store.running.get(job.id)
        if running is None or running.progress.epoch != epoch:
            raise Fenced(f"job {job.id} is not running in epoch {epoch}")
        record = self._records.get(STAGINGS + job.unloads.token)
        if record is None or decode(record.value, Staging).job != job.id:
            raise TableError("a COPY does not go on after a restore. Submit it again")
        if manifest.stale and not job.request.allow_stale:
            raise Stale.of(manifest.stale, "run the statement with allow_stale")
        self._access.require_job(decode(record.value, Staging).caller, job, "read")
        files = [file for file in files if file.rows] or files[:1]
        order = CommitFiles(job.unloads, await self._allowance(), files, job.moves)
        receipt = await self._ask(order, Receipt)
        if receipt.moves != job.moves:
            raise TableError(f"{job.unloads.path} was written whole, but before its table changed")
        cells = _cells([(job.unloads.path, receipt.files, receipt.rows, receipt.size)])
        return replace(manifest, names=REPORT.names, answer=Answer(cells, [0], True))

    async def close(self, destination: Destination) -> None:
        """If this fails, `run` tries again."""
        try:
            await self._ask(CloseStaging(destination), type(None))
            await self._forget(STAGINGS + destination.token)
        except Error as error:
            log.warning("cannot remove %s yet: %s", destination.staging, error)

    async def run(self, is_my_turn: Callable[[], bool]) -> None:
        """Removes the staging of each job that has ended, until it is cancelled."""
        while True:
            await asyncio.sleep(SWEEP_SECONDS)
            self._stagings -= {key for key in self._stagings if key not in self._records}
            if self._stagings and is_my_turn():
                with suppress(Unavailable):
                    await self._store.mirror.sync()
                    records = filter(None, map(self._records.get, self._stagings))
                    over = filter(self._is_over, (decode(r.value, Staging) for r in records))
                    await asyncio.gather(*(self.close(each.destination) for each in over))

    def _is_over(self, staging: Staging) -> bool:
        status = self._store.jobs.get(staging.job)
        if status and status.job.unloads == staging.destination:
            return status.progress.state != "running"
        is_deleted = not staging.job or rules.DELETED + staging.job in self._records
        return is_deleted or time.time() - staging.opened > SUBMIT_SECONDS

    async def _forget(self, key: str) -> None:
        await self._store.settle(lambda records: Change({}, {}, (key,)) if key in records else None)

    async def _allowance(self) -> Allowance:
        records = [record for key, record in self._records.items() if key.startswith(TABLES)]
        entries, sources = [decode(record.value, Entry) for record in records], set[str]()
        for entry in entries:
            if entry.source.startswith(CATALOG) and entry.table:
                table = await Versions(self._blobs.get).load(entry.table, Table)
                sources |= {chunk.path.rpartition("/")[0] for chunk in table.chunks}
            elif entry.source:
                sources.add(entry.source)
        return Allowance(self._places, sorted(sources))

    async def _ask(self, order: object, reply: type[T]) -> T:
        if not (workers := [each for each in self._workers.live.values() if each.is_answering]):
            raise Unavailable("no worker is up")
        return await random.choice(workers).link.call(order, reply)
