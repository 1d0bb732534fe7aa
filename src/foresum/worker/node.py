"""The worker process: a shell that feeds events to the core and carries out its instructions.

The event loop only moves messages. Queries run on the slots' threads, and the throttle is a timer.
SIGTERM drains the worker: it tells planners so, and exits once it has no tasks or held runs. A
second SIGTERM, or SIGINT, stops it at once.
"""

import asyncio
import ipaddress
import logging
import signal
import socket
import time
from collections.abc import Callable, Coroutine
from functools import partial
from math import inf
from pathlib import Path
from typing import Any, TypeVar, cast, get_args

import pyarrow as pa
import uvloop

from foresum.engine import Engine
from foresum.model.config import Config
from foresum.model.control import Drain
from foresum.model.machine import Hello, MachineClass
from foresum.model.tasks import Assign, Order, Recount, Report
from foresum.samples import PackStore
from foresum.scan.source import ChunkSource
from foresum.system import Background
from foresum.wire import Handlers, Link, listen
from foresum.wire.tls import node_context, require_tls
from foresum.worker import files, sampling
from foresum.worker.core import Core
from foresum.worker.held import FetchRuns, HeldRuns
from foresum.worker.links import BUSY_BEAT, Links, Reporter
from foresum.worker.memory import ENGINE_SHARES, HELD_SHARE, PACK_SHARE, cap_memory
from foresum.worker.recount import recount
from foresum.worker.steps import Steps
from foresum.worker.threads import SlotThread
from foresum.worker.transfers import Transfers
from foresum.worker.work import (
    Chore,
    Discard,
    Instruction,
    Interrupt,
    Prepare,
    Resolve,
    Result,
    Send,
    Slice,
    Store,
    Work,
)

T = TypeVar("T")

DRAIN_SECONDS = 60.0
TIMER_GRAIN = 0.001
log = logging.getLogger(__name__)

# Arrow imports pandas, if it is installed, for its first array. Done now, that delays no query,
# and workers forked from one parent share the memory.
pa.array([0])


def serve_worker(
    config: Config,
    name: str,
    folder: Path,
    machine: MachineClass,
    listen: str = "127.0.0.1:0",
    data: Path | None = None,
) -> None:
    """Run a worker until it is stopped. `data` is the folder of its own chunks."""

    async def main() -> None:
        worker = Worker(config, name, folder, machine, data or folder / "chunks")
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, worker.drain)
        loop.add_signal_handler(signal.SIGINT, worker.stop)
        await worker.run(listen)

    cap_memory(config.limits.worker_memory_mb)
    uvloop.run(main())


class Worker:
    """Also the `WorkerHost` of the table and sample calls."""

    def __init__(
        self, config: Config, name: str, folder: Path, machine: MachineClass, data: Path
    ) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        memory_mb = config.limits.worker_memory_mb
        self.name, self.folder, self.data = name, folder, data
        self.source = ChunkSource(data)
        self.packs = PackStore(folder / "packs", int(memory_mb * PACK_SHARE))
        self._config, self._machine = config, machine
        self._loop = asyncio.get_running_loop()
        self._core = Core(machine)
        self._links = Links(config)
        self._held = HeldRuns(folder / "held", int(memory_mb * HELD_SHARE) << 20)
        self._transfers = Transfers(self, self._held)
        self._threads = {
            slot: SlotThread(
                int(memory_mb * share),
                folder / "spill" / slot,
                Steps(self, self._held).perform,
                partial(self._loop.call_soon_threadsafe, self._tell, self._core.finished, slot),
            )
            for slot, share in ENGINE_SHARES.items()
        }
        self._reporters: dict[int, Reporter] = {}
        self._chores: dict[Chore, asyncio.Future[Result]] = {}
        self._errands = Background()
        self._timer: asyncio.TimerHandle | None = None
        self._wake_at = inf
        self._draining = False
        self._stopped = asyncio.Event()

    async def run(self, address: str) -> None:
        host = address.rpartition(":")[0]
        for named in (host, *(member.host for member in self._config.coordinators)):
            require_tls(self._config.certificates, named)
        calls = {
            **files.handlers(self),
            **sampling.handlers(self),
            Drain: self._on_drain,
            Recount: lambda _, order: recount(self, order),
        }
        tls = node_context(self._config.certificates, server=True)
        server = await listen(address, {**calls, FetchRuns: self._transfers.serve}, tls)
        bound, port = server.sockets[0].getsockname()[:2]
        host = socket.getfqdn() if ipaddress.ip_address(bound).is_unspecified else host
        hello = Hello(self.name, f"{host}:{port}", self._machine)
        orders: Handlers = dict.fromkeys(get_args(Order), self._receive)
        try:
            async with asyncio.TaskGroup() as group:
                links = group.create_task(self._links.run(hello, calls, orders, self._serve))
                await self._stopped.wait()
                links.cancel()
        finally:
            server.close()
            for thread in self._threads.values():
                thread.close(timeout=1.0)

    def drain(self) -> None:
        if self._draining:
            self.stop()
        self._draining = True
        for reporter in self._reporters.values():
            reporter.hasten(0.0)
        self._loop.call_later(DRAIN_SECONDS, self.stop)
        self._tell(self._core.tick)

    def _on_drain(self, _: Link, __: Drain) -> None:
        if not self._draining:
            self.drain()

    def stop(self) -> None:
        self._stopped.set()

    async def background(self, fn: Callable[[Engine], T], reads: int = 0) -> T:
        chore = Chore(fn, time.time(), reads)
        waiting = self._chores[chore] = self._loop.create_future()
        self._tell(self._core.add_chore, chore)
        result = await waiting
        if result.error is not None:
            raise result.error
        return cast(T, result.products[0])

    async def peer(self, address: str) -> Link:
        return await self._links.peer(address)

    async def coordinator(self) -> Link:
        return await self._links.coordinator()

    async def _serve(self, planner: Link) -> None:
        origin = id(planner)
        is_busy = partial(self._core.has_work, origin)
        self._reporters[origin] = Reporter(planner, self._build_report, is_busy)
        try:
            await asyncio.shield(planner.closed)
        finally:
            del self._reporters[origin]
            self._tell(self._core.disconnect, origin)

    def _receive(self, planner: Link, order: Order) -> None:
        self._tell(self._core.receive, id(planner), order)
        reporter = self._reporters[id(planner)]
        if isinstance(order, Assign):
            reporter.busy_beat = BUSY_BEAT * order.stretch
        reporter.hasten(reporter.busy_beat)

    def _build_report(self, outcomes: list[Any]) -> Report:
        return Report(
            outcomes, *self._core.backlogs(), self._draining, tuple(self._core.over_quota)
        )

    def _tell(self, event: Callable[..., list[Instruction]], *details: object) -> None:
        now = time.monotonic()
        for instruction in event(*details, now):
            self._obey(instruction)
        if (wake_at := self._core.wake_at()) < self._wake_at:
            if self._timer is not None:
                self._timer.cancel()
            self._wake_at = wake_at
            self._timer = self._loop.call_later(wake_at - now + TIMER_GRAIN / 2, self._wake)
        if self._draining and self._core.is_idle and not len(self._held):
            self._loop.call_later(TIMER_GRAIN, self.stop)  # after the last report

    def _wake(self) -> None:
        self._wake_at = inf
        self._tell(self._core.tick)

    def _obey(self, instruction: Instruction) -> None:
        match instruction:
            case Slice(slot=slot):
                self._threads[slot].start(instruction)
            case Send(origin, outcome):
                self._reporters[origin].add(outcome)
            case Prepare(work):
                then = partial(self._core.prepared, work)
                self._run_errand(work, self._transfers.prepare(work), then)
            case Store(work):
                then_stored = partial(self._core.stored, instruction)
                self._run_errand(work, self._transfers.store(instruction), then_stored)
            case Interrupt(slot):
                self._threads[slot].interrupt()
            case Discard(job):
                self._held.discard(job)
            case Resolve(chore, result):
                if not (waiting := self._chores.pop(chore)).cancelled():
                    waiting.set_result(result)

    def _run_errand(
        self,
        work: Work,
        errand: Coroutine[Any, Any, T],
        event: Callable[[T, float], list[Instruction]],
    ) -> None:
        async def run() -> None:
            try:
                value = await errand
            except Exception as error:
                log.warning("a transfer failed: %r", error, extra={"job": work.job.name})
                self._tell(self._core.failed, work, error)
            else:
                self._tell(event, value)

        self._errands.start(run())
