"""A lone coordinator's job machinery in this process, with a scripted planner and ledger."""

import asyncio
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa

from foresum.blobs import Blobs, LocalBlobStore
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.jobs.admission import Admission
from foresum.coordinator.jobs.failure_detector import FailureDetector
from foresum.coordinator.jobs.manifests import Manifests
from foresum.coordinator.jobs.ownership import Ownership
from foresum.coordinator.jobs.service import Jobs
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.jobs.stories import Stories
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.retention import Retention
from foresum.coordinator.tables.service import Catalog
from foresum.ledger import MemoryLedger, Mirror
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry
from foresum.model.codec import ChunkSet, decode
from foresum.model.config import Config, Limits, Member
from foresum.model.errors import QueryError, Unavailable
from foresum.model.job import Request
from foresum.model.messages.control import NameTables, Publish, Start, Started, Stop
from foresum.model.snapshot import Answer, Manifest, Page
from foresum.sql import table_names

ANN, BOB = (Caller(user, False, False) for user in ("ann", "bob"))
COUNT = Request("SELECT count(*) FROM events")


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.002)


def manifest(job, version, value=0, ready=False, exact=False, pages=()):
    answer = Answer(pa.table({"v0": [value]}), [0], ready or exact, [Page(p, 1) for p in pages])
    none = ChunkSet()
    return Manifest(job, version, "", ["n"], [0], [0], answer, exact, 0.95, none, none, none, 1, 1)


def value_of(data: bytes) -> int:
    return decode(data, Manifest).answer.cells["v0"][0].as_py()


class Wire:
    """One coordinator's way to the shared ledger. It can hold commits up, and lose replies."""

    def __init__(self, ledger: MemoryLedger) -> None:
        self._ledger = ledger
        self.get, self.list = ledger.get, ledger.list
        self.is_holding = self.loses_next_reply = self.is_cut = False
        self.held = []
        self.lag: asyncio.Event | None = None
        """While there is one, the watch brings nothing until somebody asks for the revision."""

    async def watch(self):
        async for update in self._ledger.watch():
            if self.lag:
                await self.lag.wait()
            yield update

    async def revision(self):
        if self.is_cut:
            raise Unavailable("cut off")
        if self.lag:
            await asyncio.sleep(0.01)
            self.lag.set()
        return await self._ledger.revision()

    async def commit(self, *change):
        if self.is_holding:
            self.held.append(change)
            await asyncio.Event().wait()
        revision = await self._ledger.commit(*change)
        if self.loses_next_reply:
            self.loses_next_reply = False
            raise Unavailable("timed out")
        return revision


class PlannerLink:
    def __init__(self) -> None:
        self.closed = asyncio.Future()
        self.starts: list[Start] = []
        self.stops: list[Stop] = []
        self.send = self.stops.append
        self.is_brief = False

    async def call(self, order: NameTables, *_):
        return table_names(order.sql)

    def begin_call(self, start, _):
        reply = asyncio.Future()
        if "nonsense" in start.job.request.sql:
            reply.set_exception(QueryError("there is no column nonsense"))
        else:
            self.starts.append(start)
            reply.set_result(Started({}, None, self.is_brief))
        return reply


class Node:
    """Another made on the same ledger and folder is the same coordinator, restarted."""

    def __init__(self, ledger: MemoryLedger, folder: Path, limits: Limits) -> None:
        config = Config((me := Member("only"),), planners=1, limits=limits)
        self.wire, self.blobs, workers = (
            Wire(ledger),
            Blobs(LocalBlobStore(folder), [], None),
            Workers(),
        )
        self.store = JobStore(mirror := Mirror(self.wire))
        manifests = Manifests(self.store, self.blobs)
        self.is_leader = True
        self.retention = Retention(limits, self.store, self.blobs, lambda: self.is_leader)
        self.planner, self.planners = PlannerLink(), Planners(config, me, folder / "spill")
        self.planners.attach(self.planner, 0)
        detector = FailureDetector(config, me, self.wire, mirror, workers)
        self.ownership = Ownership(config, me, self.store, manifests, self.planners, detector)
        self.entries = Entries(self.wire, self.blobs)
        catalog = Catalog(self.wire, mirror, self.blobs, workers, config)
        self.admission = Admission(config, self.store, self.ownership.owned_jobs)
        stories = Stories(config, manifests, self.blobs, self.planners)
        self.jobs = Jobs(
            limits,
            self.store,
            self.blobs,
            manifests,
            catalog,
            self.ownership,
            stories,
            self.admission,
            self.retention.named,
        )
        self._tasks = [asyncio.create_task(part.run()) for part in (mirror, self.ownership)]
        self.adopting = self._tasks[-1]

    async def set_table(self, content: bytes, name: str = "events") -> str:
        blob = await self.blobs.put(content, "catalog")
        _, revision = await self.entries.read(name)
        assert await self.entries.write(Entry(name=name, table=blob), revision)
        return blob

    async def snapshot(self, *which) -> bytes:
        return await (await self.jobs.snapshot(*which)).read(self.blobs.get)

    async def next(self, *which, **options):
        stowed, progress = await self.jobs.next(*which, **options)
        return stowed and await stowed.read(self.blobs.get), progress

    def publish(self, job, version, epoch=None, **facts) -> asyncio.Task[None]:
        epoch = epoch or self.ownership.owned_jobs[job].epoch
        return self.spawn(self.ownership.publish(Publish(epoch, manifest(job, version, **facts))))

    def spawn(self, work) -> asyncio.Task:
        self._tasks.append(asyncio.create_task(work))
        return self._tasks[-1]

    def crash(self) -> None:
        for task in self._tasks:
            task.cancel()
