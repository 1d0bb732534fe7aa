"""Coordinators: the real ownership, job store, failure detector and supervisor of planners.

Beneath them is one `MemoryLedger`, which each reaches over its own unreliable way. A commit may be
lost, or apply long after its sender gave up or died, and a coordinator's view lags. A blob counts
as durable once it is put.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, cast

from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.failure_detector import BEAT, REACH, FailureDetector
from foresum.coordinator.jobs.holds import Hold
from foresum.coordinator.jobs.ownership import Ownership
from foresum.coordinator.jobs.store import COMMIT_SECONDS, JobStore
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.pool.cells import CellMap
from foresum.coordinator.pool.workers import Workers
from foresum.ledger import Change, MemoryLedger, Mirror, Update
from foresum.model.catalog.entry import FENCE
from foresum.model.config import Config, Member
from foresum.model.errors import Error, Unavailable
from foresum.model.job import Job
from foresum.model.machine import Hello
from foresum.model.messages import control
from foresum.model.snapshot import Manifest
from foresum.tables.replicas import Handed, HandOver, HandOverFiles
from foresum.wire import Handlers, Link, listen
from simulation.checker import Checker
from simulation.network import Network, Process
from simulation.world import World

LEDGER = "ledger"
RECONNECT = 0.25


class Quorum:
    """What a majority holds."""

    def __init__(self, world: World, checker: Checker) -> None:
        self.history: list[Update] = []
        self.blobs: dict[str, control.Publish] = {}
        self.ways: dict[str, Way] = {}
        self.troubles = 0
        """While there are any, commits are slow or lost."""
        self.world, self.checker, self.ledger = world, checker, MemoryLedger()

    def apply(self, change: Change, is_late: bool) -> int | None:
        world = self.world
        if (update := self.ledger.propose(*change)) is None:
            world.note("a commit lost its race")
            return None
        if records := {k: r for k, r in update.records.items() if not k.startswith((BEAT, REACH))}:
            world.note("a commit applied after its timeout" if is_late else "a commit", *records)
            self.checker.committing(
                self.ledger.records, Update(update.revision, records), self.blobs
            )
        self.history.append(update)
        for way in self.ways.values():
            lag = world.random.uniform(0, 2) if self.troubles else world.latency()
            way.node.later(lag, way.catch_up, update.revision)
        return self.ledger.apply(update)


class Way:
    """One coordinator's `Ledger`. What is lost is never answered, as with etcd."""

    def __init__(self, node: Process, quorum: Quorum) -> None:
        self.node, self._quorum, self._world = node, quorum, node.world
        self._visible, self._news = 0, asyncio.Event()
        quorum.ways[node.name] = self

    async def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> int | None:
        change = Change(dict(expect), dict(put), tuple(delete))
        return await self._ask(lambda is_late: self._quorum.apply(change, is_late))

    async def revision(self) -> int | None:
        return await self._ask(lambda _: len(self._quorum.history))

    async def watch(self) -> AsyncIterator[Update]:
        while not self._world.connects(self.node.name, LEDGER):
            await asyncio.sleep(RECONNECT)
        history = self._quorum.history
        yield Update(sent := len(history), dict(self._quorum.ledger.records))
        while True:
            while sent < self._visible:
                yield history[(sent := sent + 1) - 1]
            await self._news.wait()
            self._news.clear()

    def catch_up(self, revision: int) -> None:
        if (LEDGER, self.node.name) in self._world.cuts:
            self.node.later(RECONNECT, self.catch_up, revision)
        else:
            self._visible = max(self._visible, revision)
            self._news.set()

    def _ask(self, act: Callable[[bool], int | None]) -> "asyncio.Future[int | None]":
        world, node, is_troubled = self._world, self.node, self._quorum.troubles
        seconds = world.random.uniform(0, 3) if is_troubled else 2 * world.latency()
        reply = node.create_future()

        def arrive() -> None:
            result = act(seconds > COMMIT_SECONDS)
            if (LEDGER, node.name) not in world.cuts:
                node.later(world.latency(), answer, result)

        def answer(result: int | None) -> None:
            if not reply.done():
                reply.set_result(result)

        is_lost = (node.name, LEDGER) in world.cuts or (is_troubled and world.random.random() < 0.2)
        if node.is_alive and not is_lost:
            world.after(seconds, None, arrive)
        return reply


class Manifests:
    def __init__(self, quorum: Quorum, store: JobStore) -> None:
        self._quorum, self._store, self._world = quorum, store, quorum.world
        self.orders: dict[int, control.Publish] = {}
        """What planners have sent, by the identity of its answer."""

    async def put(self, manifest: Manifest) -> tuple[str, bytes]:
        await asyncio.sleep(3 * self._world.latency())
        return self.inline(manifest)

    def inline(self, manifest: Manifest) -> tuple[str, bytes]:
        blob = f"blob-{next(self._world.numbers)}"
        self._quorum.blobs[blob] = control.Publish(self.orders[id(manifest.answer)].epoch, manifest)
        return blob, b""

    async def get(self, job: str, version: int) -> Manifest:
        await asyncio.sleep(self._world.latency())
        return self._quorum.blobs[self._store.stored(job, version).manifest].manifest


class Coordinator(Process):
    def __init__(
        self,
        network: Network,
        config: Config,
        me: Member,
        quorum: Quorum,
        spawn: Callable[[Member, int], Process],
    ) -> None:
        super().__init__(network, me.name, me.name)
        self.spawn, self._config, self._me, self._quorum = spawn, config, me, quorum
        self.within(self._boot)

    def submit(self, job: Job, seconds: float = 0.0) -> None:
        """Its record waits so long for its answer."""

        async def fence(_: bool) -> dict[str, int]:
            return {FENCE: 0}

        async def submit() -> None:
            await self._planners.all_attached.wait()
            if job.id not in self._ownership.owned_jobs and job.id not in self._store.jobs:
                hold = Hold(seconds, lambda _: {}, is_brief=True) if seconds else None
                await self._ownership.begin(job, None, fence, hold=hold)
                self.world.check(self._quorum.checker.submitted, job.id)

        self._attempt(submit())

    def cancel(self, job: str) -> None:
        async def cancel() -> None:
            try:
                await self._store.settle(lambda view: rules.cancel(view, job, self.time()))
            except Unavailable:
                self.cancel(job)

        self._attempt(cancel())

    def adopt(self, id: str) -> None:
        """Whether or not its owner is lost."""
        if id in self._store.running and id not in self._ownership.owned_jobs:
            self._ownership._begin_adoption(self._store.running[id])

    def _boot(self) -> None:
        config, me, way = self._config, self._me, cast(Any, Way(self, self._quorum))
        self._workers, self._planners = Workers(), Planners(config, me, Path())
        self._cells = CellMap(self._workers, config, me)
        self._store = store = JobStore(Mirror(way))
        self._detector = FailureDetector(config, me, way, store.mirror, self._workers)
        manifests = self._manifests = cast(Any, Manifests(self._quorum, store))
        self._ownership = Ownership(config, me, store, manifests, self._planners, self._detector)
        store.listeners.append(self._offer)
        self.create_task(self._run())

    async def _run(self) -> None:
        handlers: Handlers = {
            Hello: self._greet,
            HandOver: lambda *_: None,  # no simulated worker has a file to hand over
            HandOverFiles: lambda *_: Handed("", True),
            control.Attach: lambda link, attach: self._planners.attach(link, attach.number),
            control.Publish: self._publish,
            control.Conclude: lambda _, order: self._ownership.conclude(order),
            control.Bill: lambda _, bill: self._ownership.bill(bill),
        }
        await listen(self._me.address, handlers, None)
        for part in (self._planners, self._workers, self._cells, self._store.mirror):
            self.create_task(part.run())
        await self._store.mirror.reach(0)
        self.create_task(self._detector.run(lambda: bool(self._planners.answering)))
        await self._planners.all_attached.wait()
        await self._ownership.run()

    def _greet(self, link: Link, hello: Hello) -> control.Planners:
        self._workers.join(link, hello)
        return self._cells.welcome()

    async def _publish(self, _: Link, order: control.Publish) -> None:
        self._manifests.orders[id(order.manifest.answer)] = order
        await self._ownership.publish(order)

    def _offer(self, id: str) -> None:
        self.world.check(self._quorum.checker.offered, id, self._store.jobs[id].progress)

    def _attempt(self, work: Coroutine[Any, Any, None]) -> None:
        async def attempt() -> None:
            with suppress(Error):
                await work

        self.create_task(attempt()).add_done_callback(lambda _: work.close())
