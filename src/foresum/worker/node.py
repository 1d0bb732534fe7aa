"""The worker process: a shell that feeds events to the core and carries out its instructions.

The event loop only moves messages. Queries run in executors, and the throttle is a timer.
SIGTERM drains the worker: it tells planners so, and exits once it has no tasks or held runs, and
its files are safe without it. A second SIGTERM, or SIGINT, stops it at once.
"""

import asyncio
import ipaddress
import logging
import signal
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import Any, TypeVar, cast, get_args

import pyarrow as pa
import uvloop

from foresum.engine import Engine
from foresum.executors import Executors
from foresum.executors.lookups import LookupCache
from foresum.executors.pool import CrowdedOut
from foresum.model.config import Config
from foresum.model.costs import QUERY_CPU, machine_seconds
from foresum.model.errors import ChunkError, LeftBehind
from foresum.model.machine import Hello, MachineClass, Tenancy
from foresum.model.messages.control import Drain
from foresum.model.messages.custody import CustodyOrder
from foresum.model.messages.tasks import (
    Assign,
    Forget,
    Order,
    Prefetch,
    Recount,
    Report,
    SinceProgress,
)
from foresum.model.pieces import job_lease
from foresum.model.table import BYTE_SECONDS
from foresum.pieces import PieceStore
from foresum.scan.source import ChunkSource
from foresum.synopses.samples import PackStore
from foresum.synopses.samples.loan import PackLoan
from foresum.system import Background
from foresum.tables.replicas import LEASE, Adding
from foresum.unload import covered
from foresum.watchdog import watch_loop
from foresum.wire import Handlers, Link, listen
from foresum.wire.tls import node_context, require_tls
from foresum.wire.tunnel import Line, Tunnel
from foresum.worker.builds import synopses as building
from foresum.worker.core import Core
from foresum.worker.folder import claim
from foresum.worker.kinds import Context
from foresum.worker.memory import Memory
from foresum.worker.network.links import CALLERS_QUIET, Links
from foresum.worker.network.relay import Relay
from foresum.worker.network.reporting import BUSY_BEAT, Reporter
from foresum.worker.queueing.queue import Demand
from foresum.worker.recount import recount
from foresum.worker.running import Runner, start_executors
from foresum.worker.sources import files, replicas
from foresum.worker.sources.leaving import Departure
from foresum.worker.sources.scrubbing import Scrubber
from foresum.worker.sources.shelf import Shelf
from foresum.worker.storage import inventory, synopsis_store
from foresum.worker.storage.custody import Custody
from foresum.worker.storage.lookups import WorkerLookups
from foresum.worker.storage.pieces import WorkerPieces
from foresum.worker.storage.reduces import KeptReduces
from foresum.worker.storage.transfers import Transfers
from foresum.worker.work import (
    TABLE_WORK,
    Abort,
    Chore,
    Discard,
    Instruction,
    Job,
    Pause,
    Prepare,
    Resolve,
    Result,
    Resume,
    Send,
    Slice,
    Store,
    Work,
)

T = TypeVar("T")

DRAIN_SECONDS = 60.0
"""Jobs keep a draining worker for no longer. Its files keep it for as long as they need."""
TIMER_GRAIN = 0.001
CROWDED_SECONDS = PROGRESS_SECONDS = 1.0
CHORE_CPU = 0.1
"""A guess. It keeps building out of the executor that is for short tasks."""
log = logging.getLogger(__name__)


def serve_worker(
    config: Config,
    name: str,
    folder: Path,
    machine: MachineClass,
    listen: str = "127.0.0.1:0",
    data: Path | None = None,
    is_default_name: bool = False,
    host: str = "",
    zone: str = "",
) -> None:
    """Run a worker until it is stopped. `data` is the folder of its own chunks."""

    async def main() -> None:
        watch_loop()
        worker = Worker(config, name, folder, machine, chunks, executors)
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, worker.drain)
        loop.add_signal_handler(signal.SIGINT, worker.stop)
        await worker.run(listen, tenancy, host, zone)

    pa.set_memory_pool(pa.system_memory_pool())  # the default pool keeps what it frees
    chunks = data or folder / "chunks"
    with claim(folder, chunks, is_default_name) as tenancy:
        executors = start_executors(folder, config.limits.worker_memory_mb)
        uvloop.run(main())


def _in_utc(engine: Engine, function: Callable[..., T], *args: object) -> T:
    engine.use_time_zone("UTC")
    return function(engine, *args)


class Worker:
    """Also the `WorkerHost` of the table and sample calls."""

    def __init__(
        self,
        config: Config,
        name: str,
        folder: Path,
        machine: MachineClass,
        data: Path,
        executors: Executors,
    ) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.name, self.folder, self.data = name, folder, data
        self.source = ChunkSource(data, replicas=PieceStore(folder).of(LEASE))
        self._shelf = Shelf(PieceStore(folder).of(LEASE))
        self._scrubber, self._departure = Scrubber(self, self._shelf), Departure(self)
        self.packs = PackStore(folder / "packs")
        self._memory = Memory(config.limits.worker_memory_mb, executors, self.packs)
        self._config, self._machine, self._executors = config, machine, executors
        self._loop = asyncio.get_running_loop()
        self._core = Core(machine, config.tuning.worker)
        self._links = Links(config)
        self.pieces = WorkerPieces(folder, self.peer, self._stop_if_drained)
        self.lookups: LookupCache = WorkerLookups(self, config.limits.lookup_mb)
        self._reduces = KeptReduces(partial(self._tell, self._core.receive))
        self._custody = Custody(name, self.pieces, self._reduces, self._core.move_meter)
        self._transfers = Transfers(self)
        self._runner = Runner(self, executors, self._memory, self._is_behind, self._finish)
        self._reporters: dict[int, Reporter] = {}
        tls = node_context(config.certificates, server=False)
        self._relay = Relay(name, config.tuning, tls, self._stop_if_drained)
        self._chores: dict[Chore, asyncio.Future[Result]] = {}
        self._progressed_at = time.monotonic()
        self.chore_cpu: dict[str, float] = defaultdict(float)
        self._building = asyncio.Lock()
        """Builds have one chore begun at a time, or paused ones would take jobs' executors."""
        self._background = Background()
        self._timer: asyncio.TimerHandle | None = None
        self._wake_at = inf
        self._draining = self._is_leaving = self._is_end_awaited = False
        self._stopped = asyncio.Event()

    async def run(
        self, address: str, tenancy: Tenancy | None = None, machine: str = "", zone: str = ""
    ) -> None:
        """Raises `Refused` if its name is another worker's, and `Error` if a drain left files."""
        host = address.rpartition(":")[0]
        for named in (host, *(member.host for member in self._config.coordinators)):
            require_tls(self._config.certificates, named)
        calls = {
            **files.handlers(self),
            **replicas.handlers(self, self._shelf),
            **building.handlers(self),
            **inventory.handlers(self._executors, self.pieces),
            **self.pieces.handlers,
            **synopsis_store.handlers(self.packs),
            Drain: self._on_drain,
            SinceProgress: lambda *_: time.monotonic() - self._progressed_at,
            Adding: self._departure.note,
            Recount: lambda _, order: recount(self, order),
        }
        tls = node_context(self._config.certificates, server=True)
        server = await listen(address, {**calls, **self._relay.handlers}, tls, CALLERS_QUIET)
        bound, port = server.sockets[0].getsockname()[:2]
        host = socket.getfqdn() if ipaddress.ip_address(bound).is_unspecified else host
        hello = Hello(self.name, f"{host}:{port}", self._machine, tenancy, machine, zone)
        orders: Handlers = {**dict.fromkeys(get_args(Order), self._receive), **self.pieces.handlers}
        orders = {**orders, **dict.fromkeys(get_args(CustodyOrder), self._take_custody)}
        orders = {**orders, Prefetch: self._prefetch}
        try:
            self._executors.fill()
            self._background.start(self._scrubber.run())
            if place := next((p for p in self._config.outputs[:1] if p.startswith("/")), None):
                threading.Thread(target=covered.watch, args=[place], daemon=True).start()
            async with asyncio.TaskGroup() as group:
                memory = group.create_task(self._memory.run())
                links = group.create_task(self._links.run(hello, calls, orders, self))
                links.add_done_callback(lambda _: self.stop())
                await self._stopped.wait()
                links.cancel()
                memory.cancel()
        finally:
            self._relay.close()
            server.close()
            self._executors.close()
        if not links.cancelled():
            raise links.result()
        if left := self._departure.problem:
            raise LeftBehind(f"keep the disks of {self.name}: its drain did not hand over {left}")

    def drain(self) -> None:
        if self._draining:
            self.stop()
        self._draining = True
        self._relay.drain()
        for reporter in self._reporters.values():
            reporter.hasten(0.0)
        self._loop.call_later(DRAIN_SECONDS, self._begin_leaving)
        self._background.start(self._departure.hand_over(DRAIN_SECONDS))
        self._tell(self._core.tick)

    def _begin_leaving(self) -> None:
        if not self._is_leaving:
            self._is_leaving = True
            self._background.start(self._leave())

    async def _leave(self) -> None:
        """It hands over once more, as a new coordinator may since have counted on its copies."""
        await self._departure.hand_over(DRAIN_SECONDS, is_last=True)
        if self._is_end_awaited:
            await self._departure.tell_end(DRAIN_SECONDS)
        self._loop.call_later(TIMER_GRAIN, self.stop)  # after the last report

    def _on_drain(self, _: Link, __: Drain) -> None:
        self._is_end_awaited = True
        if not self._draining:
            self.drain()

    def stop(self) -> None:
        self._stopped.set()

    async def background(
        self, function: Callable[..., T], *args: object, reads: int = 0, urgent_for: str = ""
    ) -> T:
        if urgent_for:
            return await self._run_chore(function, args, reads, urgent_for)
        while True:  # to be put off for jobs' sake is no failure
            with suppress(CrowdedOut):
                async with self._building:
                    return await self._run_chore(function, args, reads, urgent_for)
            await asyncio.sleep(CROWDED_SECONDS)

    def expect_samples(self, lineage: str, size: float) -> None:
        self._tell(self._core.expect_samples, lineage, size)

    async def _run_chore(
        self, function: Callable[..., T], args: tuple[object, ...], reads: int, urgent_for: str
    ) -> T:
        now, cpu = time.monotonic(), QUERY_CPU if urgent_for else CHORE_CPU
        chore = Chore(
            user=TABLE_WORK + urgent_for,
            demand=Demand(now),
            is_urgent=bool(urgent_for),
            order=(now,),
            is_runnable=True,
            left=machine_seconds(self._machine, cpu + reads * BYTE_SECONDS, reads),
            function=_in_utc,
            args=(function, *args),
            reads=reads,
        )
        waiting = self._chores[chore] = self._loop.create_future()
        try:
            self._tell(self._core.add_chore, chore)
            result = await self._watched(chore, waiting)
        except asyncio.CancelledError:
            self._tell(self._core.drop_chore, chore)
            raise
        finally:
            del self._chores[chore]
        self.chore_cpu[getattr(function, "__name__", "").strip("_")] += result.cpu
        if result.error is not None:
            raise result.error
        return cast(T, result.products[0])

    async def _watched(self, chore: Chore, waiting: asyncio.Future[Result]) -> Result:
        """Notes its progress. One that has computed its result is only paying for that."""
        moved = 0
        while not (await asyncio.wait([waiting], timeout=PROGRESS_SECONDS))[0]:
            if running := chore.slice:
                before, moved = moved, self._runner.bytes_moved(running)
                if moved != before or running.result:
                    self._progressed_at = time.monotonic()
                    self._tell(self._core.progressed, running)
        return waiting.result()

    def context(self, packs: PackLoan) -> Context:
        return Context(self.name, self.folder, self._memory.task_mb, self.source, packs)

    async def peer(self, address: str) -> Link:
        return await self._links.peer(address)

    async def ask_coordinator(self, message: object, reply: type[T], patience: float) -> T:
        return await self._links.ask_coordinator(message, reply, patience)

    def has_cluster_stopped(self) -> bool:
        return self._links.are_all_refused()

    def has_jobs_from(self, line: Line) -> bool:
        return self.pieces.leases.has_jobs(id(line))

    def report_with_next_write(self, line: Line) -> None:
        if reporter := self._reporters.get(id(line)):
            reporter.report_with_next_write()

    def follow(self, line: Line, is_retiring: Callable[[], bool] | None = None) -> None:
        """As `Follower` says. A relay always gets heartbeats, as it vouches for this worker."""

        def part(_: object) -> None:
            del self._reporters[origin]
            self.pieces.leases.disconnect(origin)
            # The callback keeps the line, so that no other takes its id meanwhile.
            self._reduces.disconnect(origin, lambda: self._tell(self._core.disconnect, id(line)))

        def is_busy() -> bool:
            return (
                bool(is_retiring) or self._core.has_work(origin) or self._custody.has_work(origin)
            )

        def report(outcomes: list[Any]) -> Report | None:
            core, is_draining = self._core, self._draining or bool(is_retiring and is_retiring())
            spent = core.read_meter(origin)
            if isinstance(line, Tunnel) and not (outcomes or spent or is_draining):
                return None
            load = *core.backlogs(), is_draining, core.urgent_backlog(), core.users()
            return Report(outcomes, *load, spent, core.read_backlog(), core.pace())

        origin, stretch = id(line), self._config.tuning.cells.stretch if is_retiring else 1.0
        self._reporters[origin] = Reporter(line, report, is_busy, BUSY_BEAT * stretch)
        line.closed.add_done_callback(part)

    def _receive(self, planner: Line, order: Order) -> None:
        origin, leases = id(planner), self.pieces.leases
        self._reduces.receive(origin, order)
        reporter = self._reporters[origin]
        if isinstance(order, Assign):
            reporter.busy_beat = BUSY_BEAT * order.stretch
            leases.take(origin, order.job)
        elif isinstance(order, Forget):
            leases.give_up(origin, order.job, is_over=order.is_over)
        else:
            leases.take_over(origin, order.job)
        reporter.hasten(reporter.busy_beat)

    def _prefetch(self, _: Line, order: Prefetch) -> None:
        self._background.start(self._transfers.prefetch(order))

    def _take_custody(self, planner: Line, order: CustodyOrder) -> None:
        reporter = self._reporters[id(planner)]
        self._custody.receive(id(planner), order, reporter.add)
        reporter.hasten(reporter.busy_beat)

    def _finish(self, ended: Slice, result: Result) -> None:
        if isinstance(error := result.error, ChunkError):
            for chunk in [chunk for chunk in ended.chunks if chunk.id == error.chunk]:
                self._scrubber.suspect(chunk)
        self._tell(self._core.finished, ended, result)

    def _is_behind(self, job: Job) -> bool:
        reporter = self._reporters.get(job.origin)
        return reporter is not None and reporter.is_behind(job.name)

    def _tell(self, event: Callable[..., list[Instruction]], *details: object) -> None:
        now = time.monotonic()
        for instruction in event(*details, now):
            self._obey(instruction)
        self.pieces.right_of_way.set(self._core.computing)
        if (wake_at := self._core.wake_at()) < self._wake_at:
            if self._timer is not None:
                self._timer.cancel()
            self._wake_at = wake_at
            self._timer = self._loop.call_later(wake_at - now + TIMER_GRAIN / 2, self._wake)
        self._stop_if_drained()

    def _stop_if_drained(self) -> None:
        is_due = self._draining and not self._is_leaving
        is_idle = is_due and self._relay.is_idle
        if is_idle and self._core.is_idle and not self.pieces.server.has_jobs():
            self._begin_leaving()

    def _wake(self) -> None:
        self._wake_at = inf
        self._tell(self._core.tick)

    def _obey(self, instruction: Instruction) -> None:
        match instruction:
            case Slice():
                self._runner.start(instruction)
            case Pause() | Resume() | Abort():
                self._runner.steer(instruction)
            case Send(origin, outcome):
                self._reduces.hear(origin, outcome)
                if reporter := self._reporters.get(origin):
                    reporter.add(outcome)
            case Prepare(work):
                then = partial(self._core.prepared, work)
                self._run_transfer(work, self._transfers.prepare(work), then)
            case Store(work):
                then_stored = partial(self._core.stored, instruction)
                self._run_transfer(work, self._transfers.store(instruction), then_stored)
            case Discard(job):
                self.pieces.leases.tidy(job_lease(job.name))
            case Resolve(chore, result):
                if not (waiting := self._chores[chore]).cancelled():
                    waiting.set_result(result)

    def _run_transfer(
        self,
        work: Work,
        transfer: Coroutine[Any, Any, T],
        event: Callable[[T, float], list[Instruction]],
    ) -> None:
        async def run() -> None:
            try:
                value = await transfer
            except Exception as error:
                if work.state != "over":  # or it was only given up, as when a duplicate has won
                    log.warning("a transfer failed: %r", error, extra={"job": work.job.name})
                self._tell(self._core.failed, work, error)
            else:
                self._tell(event, value)

        self._background.start(run())
