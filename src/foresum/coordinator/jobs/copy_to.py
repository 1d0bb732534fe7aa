"""The owner's part in a `COPY ... TO`: see `model.unload`.

A staging folder is in the ledger before it is made, so any coordinator can have it removed. The
files are put in place before the exact snapshot is committed, so that snapshot proves them whole.
"""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial

import pyarrow as pa
from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.blobs.versions import Versions
from foresum.coordinator.access.rules import Access
from foresum.coordinator.catalog.entries import TABLES
from foresum.coordinator.files.losses import tenancy_of
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.manifests import owner_for
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import Workers
from foresum.ledger import Change, Record, View, keys_under, revision_of
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry
from foresum.model.codec import decode, encode, table_from_bytes
from foresum.model.errors import (
    Denied,
    Error,
    Fenced,
    NotFound,
    Refused,
    Stale,
    TableError,
    Unavailable,
)
from foresum.model.job import Job
from foresum.model.messages.api import Outline
from foresum.model.messages.transactions import LEASES
from foresum.model.snapshot import Answer, Manifest
from foresum.model.table import Table
from foresum.model.table_files import FOLDERS, MOUNTS, ROOT, Folder
from foresum.model.unload import (
    STAGINGS,
    Allowance,
    CloseStaging,
    Destination,
    FindMount,
    OpenStaging,
    PlaceFiles,
    PrepareFiles,
    StagedFile,
    Staging,
)
from foresum.system import Background
from foresum.tables.sources.listing import CATALOG
from foresum.wire import WHILE_ALIVE, Link

__all__ = [
    "STAGINGS",
    "Staging",
    "Unloads",
    "folder_ids",
    "is_foreign",
    "is_held",
    "outline_of_report",
]

SWEEP_SECONDS, SUBMIT_SECONDS = 2.0, 120.0
"""A submit that has not recorded its job after the second of these must begin again."""
RETRY_SECONDS, LOOK_SECONDS, CLOSE_SECONDS = 1.0, 30.0, 120.0
MOST_WORKERS, FOREIGN_SECONDS = 32, 86_400.0
REPORT = pa.schema({"path": "string", "files": "int64", "rows": "int64", "bytes": "int64"})
log = logging.getLogger(__name__)


def outline_of_report() -> Outline:
    return Outline(REPORT.names, [], _cells([]))


def is_foreign(staging: Staging | Folder, workers: Workers) -> bool:
    """Whether it came with the backup of a cluster that may still be writing to it.

    A cluster that has one of that one's workers is its successor, and not a second one.
    """
    return staging.is_restored and _folder_ids(workers).isdisjoint(staging.workers)


def is_held(staging: Staging, store: JobStore) -> bool:
    """Whether it has the files of a job that has ended, and that a connection may yet commit."""
    status = store.jobs.get(staging.job) if staging.destination.is_table else None
    return bool(status and status.progress.state == "exact" and _is_of(staging, status.job))


def _is_of(staging: Staging, job: Job) -> bool:
    return bool(job.unloads and job.unloads.token == staging.destination.token)


def folder_ids(workers: Workers) -> tuple[str, ...]:
    """As `Staging.workers`."""
    return tuple(sorted(_folder_ids(workers))[:MOST_WORKERS])


def _folder_ids(workers: Workers) -> set[str]:
    return {tenancy_of(workers, name) for name in workers.live} - {""}


def _cells(rows: Sequence[tuple[str, int, int, int]]) -> pa.Table:
    cells = pa.Table.from_struct_array(pa.array(rows, pa.struct(REPORT)))
    return cells.rename_columns([f"v{n}" for n in range(len(REPORT))])


class Unloads:
    def __init__(
        self, places: Sequence[str], store: JobStore, blobs: Blobs, access: Access, workers: Workers
    ) -> None:
        self.places, self._store, self._blobs = list(places), store, blobs
        self._access, self.workers, self._records = access, workers, store.mirror.records
        self._background = Background()
        self._seen: dict[str, float] = {}
        """By key, when each staging was first seen here, by `time.monotonic`."""
        store.mirror.listeners.append(self._follow)

    async def open(self, job: str, caller: Caller, destination: Destination) -> Destination:
        """Gives it with a token and a volume. Raises if no output may go there."""
        if not self.places:
            raise Denied(
                "COPY may write only under the `outputs` of the cluster's configuration, and it "
                "has none. To write one file on your own machine, use `foresum query --output`"
            )
        destination = replace(destination, token=(token := secrets.token_hex(12)))
        if destination.is_table:  # whose path is as yet its table's folder
            destination = replace(destination, path=f"{destination.path}/{token}")
        key = STAGINGS + destination.token
        staging = Staging(job, caller, destination, time.time(), workers=folder_ids(self.workers))
        put = Change({key: 0}, {key: encode(staging)})
        await self._store.settle(lambda records: None if key in records else put)
        try:
            allowance = (
                Allowance(self.places, []) if destination.is_table else await self._allowance()
            )
            order = OpenStaging(destination, allowance, self._root(destination), self._mounts())
            volume = await self._make(order)
        except Error as error:
            if not isinstance(error, Unavailable):
                await self._forget(key)
            raise
        return replace(destination, volume=volume)

    async def open_first(self, destination: Destination) -> str:
        """For a restored table, as the backup's folders may have gone with their volume."""
        allowance = Allowance(self.places, [])
        return await self._make(OpenStaging(destination, allowance, mounts=self._mounts()))

    def _root(self, destination: Destination) -> str:
        """That of a table's staging, if the ledger says that other files are under it."""
        if not destination.is_table:
            return ""
        root, view = destination.path.rsplit("/", 2)[0], self._records
        folders = (decode(view[key].value, Folder) for key in keys_under(view, FOLDERS))
        return root if any(folder.path.startswith(f"{root}/") for folder in folders) else ""

    async def _make(self, order: OpenStaging) -> str:
        """A stalled disk may make the folder after its record has gone, so the call is seen out."""
        link = self._links()[0]
        making = asyncio.ensure_future(link.call(order, str, WHILE_ALIVE))

        async def undo() -> None:
            with suppress(Error):  # then the worker has removed it
                await making
                await link.call(CloseStaging(order.destination), type(None), WHILE_ALIVE)

        is_made_in_time = False
        try:
            is_made_in_time = bool((await asyncio.wait([making], timeout=SUBMIT_SECONDS))[0])
        finally:
            if not is_made_in_time:
                self._background.start(undo())
        if not is_made_in_time:
            raise Unavailable(f"a worker's disk is stalled at {order.destination.path}")
        volume = making.result()
        if order.destination.is_table and not order.root and volume:
            await self._require_shared(order.destination, link)
        return volume

    async def _require_shared(self, destination: Destination, maker: Link) -> None:
        """A bare mount point is its machine's alone, so any other machine can tell it."""
        hosts = {w.link: w.hello.address.rpartition(":")[0] for w in self.workers.live.values()}
        if maker not in hosts:
            raise Unavailable("a worker has left")
        witness = next((link for link in self._links() if hosts[link] != hosts[maker]), None)
        if witness and not await witness.call(FindMount(destination.path), str, CLOSE_SECONDS):
            await maker.call(CloseStaging(destination), type(None), CLOSE_SECONDS)
            raise TableError(
                f"the workers at {hosts[maker]} and {hosts[witness]} do not share "
                f"{self.places[0]}. Mount its volume on every worker"
            )

    def _mounts(self) -> frozenset[str]:
        record = self._records.get(MOUNTS)
        return decode(record.value, frozenset[str]) if record else frozenset()

    async def note_mounts(self, is_my_turn: Callable[[], bool]) -> None:
        """Before any table is written, only this can tell that a volume belongs there."""

        def adding(mount: str, view: View) -> Change | None:
            if mount in {"", "/", *self._mounts()}:
                return None
            put = {MOUNTS: encode(self._mounts() | {mount})}
            return Change({MOUNTS: revision_of(view, MOUNTS)}, put)

        while self.places and self.places[0].startswith("/"):
            await asyncio.sleep(RETRY_SECONDS)
            with suppress(Error):
                if is_my_turn():
                    mount = await self._links()[0].call(
                        FindMount(self.places[0]), str, LOOK_SECONDS
                    )
                    await self._store.settle(partial(adding, mount))
                    await asyncio.sleep(LOOK_SECONDS)

    async def resume(self, job: Job) -> Manifest | None:
        """As `decided`. A restored job must not run, as its folder may be another cluster's."""
        await self._store.mirror.sync()
        self._staging(job)
        return await self.decided(job)

    async def decided(self, job: Job) -> Manifest | None:
        """The snapshot that is to end a job whose output has been decided on."""
        staging = rules.decision(self._records, job)
        return decode(await self._blobs.get(staging.report), Manifest) if staging else None

    async def commit(self, job: Job, epoch: int, manifest: Manifest) -> Manifest:
        """Put in place the files that an exact answer lists. Gives the snapshot that says so."""
        await self._store.mirror.sync()
        if rules.decision(self._records, job) is None:
            await self._decide(job, epoch, manifest)
        staging, report = rules.decision(self._records, job), await self.decided(job)
        if staging is None or report is None:
            raise Fenced(f"job {job.id} has another owner")
        try:
            await self._place(staging)
        except (Refused, NotFound):
            await self._store.settle(lambda view: rules.decide(view, job, epoch, "", ""))
            raise
        except Unavailable as error:
            why = f"it is too late to cancel, and it waits to put its files in place: {error}"
            await self._store.settle(
                lambda v: rules.conclude(v, job.id, epoch, "running", why, 0, "retry")
            )
            await asyncio.sleep(RETRY_SECONDS)
            raise
        return report

    async def close(self, destination: Destination) -> None:
        """If this fails, `run` tries again."""
        try:
            await self._links()[0].call(CloseStaging(destination), type(None), CLOSE_SECONDS)
            await self._forget(STAGINGS + destination.token)
        except Error as error:
            log.warning("cannot remove %s yet: %s", destination.staging, error)

    async def run(self, is_my_turn: Callable[[], bool]) -> None:
        """Removes the staging of each job that has ended, until it is cancelled."""
        while True:
            await asyncio.sleep(SWEEP_SECONDS)
            if self._seen and is_my_turn():
                with suppress(Unavailable):
                    await self._store.mirror.sync()
                    await asyncio.gather(*map(self._sweep, self._seen))

    async def _decide(self, job: Job, epoch: int, manifest: Manifest) -> None:
        assert job.unloads
        running = self._store.running.get(job.id)
        if running is None or running.progress.epoch != epoch:
            raise Fenced(f"job {job.id} is not running in epoch {epoch}")
        staging = self._staging(job)
        if manifest.stale and not job.request.allow_stale:
            raise Stale.of(manifest.stale, "run the statement with allow_stale")
        pages = [table_from_bytes(await self._blobs.get(p.blob)) for p in manifest.answer.pages]
        rows = (row for cells in (manifest.answer.cells, *pages) for row in cells.to_pylist())
        files = [StagedFile(**row) for row in rows]
        files = [file for file in files if file.rows] or files[:1]
        order = PrepareFiles(job.unloads, await self._allowance(), files, job.moves)
        plan, receipt = await self._links()[0].call(order, str, WHILE_ALIVE), order.receipt
        cells = _cells([(job.unloads.path, receipt.files, receipt.rows, receipt.size)])
        report = replace(manifest, names=REPORT.names, answer=Answer(cells, [0], True))
        blob = await self._blobs.put(encode(report), owner_for(job.id))

        def rule(view: View) -> Change | None:
            if change := rules.decide(view, job, epoch, plan, blob):
                self._access.require_job(staging.caller, job, "read")
            return change

        await self._store.mirror.sync()
        await self._store.settle(rule)

    def _staging(self, job: Job) -> Staging:
        if (staging := rules.staging_of(self._records, job)) is None:
            raise TableError(
                "a job that writes files does not go on after a restore. Unless its output is "
                "there, submit it again"
            )
        return staging

    async def _place(self, staging: Staging) -> None:
        """Raises `Refused` or `NotFound` only if the output will never be whole.

        Files that one worker cannot see may only be on a mount that it lacks.
        """
        problem: Error | None = None
        for link in self._links():
            try:
                return await link.call(
                    PlaceFiles(staging.destination, staging.plan), type(None), WHILE_ALIVE
                )
            except Refused:
                raise
            except NotFound as error:
                problem = error
            except Error as error:
                raise Unavailable(str(error)) from error
        assert problem is not None
        raise problem

    async def _sweep(self, key: str) -> None:
        if (record := self._records.get(key)) is None:
            return
        staging = decode(record.value, Staging)
        if staging.destination.is_table:
            await self._sweep_table(key, staging)
            return
        if is_foreign(staging, self.workers):
            if time.monotonic() - self._seen[key] > FOREIGN_SECONDS:
                await self._forget(key)
            return
        status = self._store.jobs.get(staging.job)
        if status and (own := status.job.unloads) and own.token == staging.destination.token:
            if status.progress.state == "running":
                return
        elif staging.plan:  # its job has been deleted, which is no reason to leave half an output
            try:
                with suppress(Refused, NotFound):
                    await self._place(staging)
            except Unavailable as error:
                log.warning("cannot finish %s yet: %s", staging.destination.path, error)
                return
        elif staging.job and rules.DELETED + staging.job not in self._records:
            if status is None and time.monotonic() - self._seen[key] < SUBMIT_SECONDS:
                return
            if not await self._store.mirror.commit(rules.disown(self._records, key)):
                return
        await self.close(staging.destination)

    async def _sweep_table(self, key: str, staging: Staging) -> None:
        """A commit may take its files until it is disowned, or have taken them since a backup."""
        status, age = self._store.jobs.get(staging.job), time.monotonic() - self._seen[key]
        is_running = status and status.progress.state == "running"
        if is_held(staging, self._store):
            is_wanted = LEASES + staging.job in self._records
        elif status and _is_of(staging, status.job):
            is_wanted = bool(is_running)
        else:  # its job may yet be recorded with it, or move to it
            is_coming = not status and rules.DELETED + staging.job not in self._records
            is_wanted = bool(staging.job and (is_running or is_coming) and age < SUBMIT_SECONDS)
        if staging.is_restored:
            await self._forget(key)
        elif not is_wanted and await self._store.mirror.commit(rules.disown(self._records, key)):
            await self.close(staging.destination)

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key, record in changes.items():
            if record is None:
                self._seen.pop(key, None)
            elif key.startswith(STAGINGS):
                self._seen.setdefault(key, time.monotonic())

    async def _forget(self, key: str) -> None:
        await self._store.settle(lambda records: Change({}, {}, (key,)) if key in records else None)

    async def _allowance(self) -> Allowance:
        records = [record for key, record in self._records.items() if key.startswith(TABLES)]
        entries, sources = [decode(record.value, Entry) for record in records], set[str]()
        sources |= {f"{place.rstrip('/')}/{ROOT}" for place in self.places}
        for entry in entries:
            if entry.source.startswith(CATALOG) and entry.table:
                table = await Versions(self._blobs.get).load(entry.table, Table)
                sources |= {chunk.path.rpartition("/")[0] for chunk in table.chunks}
            elif entry.source:
                sources.add(entry.source)
        return Allowance(self.places, sorted(sources))

    def _links(self) -> list[Link]:
        """To the workers that answer, in a random order."""
        if not (links := [each.link for each in self.workers.live.values() if each.is_answering]):
            raise Unavailable("no worker is up")
        return random.sample(links, len(links))
