"""A planner process: the sockets and the clock around `foresum.planner`.

It keeps nothing on disk but what a large sort spills. Its coordinator gives it jobs and makes its
snapshots durable, and if that link closes the process ends, since its jobs will be given to
another under a new epoch.
"""

import asyncio
import gc
import shutil
import time
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import Any

import pyarrow as pa
from async_lru import alru_cache

from foresum.coordinator.planners.outbox import Outbox
from foresum.engine import Engine
from foresum.model.codec import decode, table_from_bytes
from foresum.model.config import Config, Member
from foresum.model.control import (
    Attach,
    Census,
    Conclude,
    Describe,
    GetBlob,
    Load,
    Preload,
    Publish,
    Start,
    Stop,
    Story,
)
from foresum.model.errors import Error
from foresum.model.machine import Hello
from foresum.model.synopsis import Synopsis
from foresum.model.table import Table
from foresum.model.tasks import Assign, Forget, Probe, Read, Recall, Report
from foresum.model.tuning import Tuning
from foresum.planner import Inputs, Planner, warm
from foresum.wire import Handlers, Link, dial, listen
from foresum.wire.tls import node_context

CACHED_BLOBS, CACHED_SYNOPSES = 32, 6
"""A synopsis takes about 3 KB a chunk."""
PULSE = 0.1


class PlannerProcess:
    def __init__(self, outbox: Outbox, spill: Path, tuning: Tuning) -> None:
        self._loop = asyncio.get_running_loop()
        shutil.rmtree(spill, ignore_errors=True)
        engine = Engine(spill=spill)
        warm(engine)
        self._planner = Planner(engine, self, time.monotonic, tuning)
        self._outbox = outbox
        self._links: dict[str, Link] = {}
        self._names: dict[Link, str] = {}
        self._blob = alru_cache(CACHED_BLOBS)(self._fetch)
        self._synopsis = alru_cache(CACHED_SYNOPSES)(self._fetch)
        self._timer: asyncio.Handle | None = None
        self._timer_due = inf
        self._pulse = time.monotonic()

    async def run(self, config: Config, member: Member, number: int) -> None:
        server_tls = node_context(config.certificates, server=True)
        from_workers: Handlers = {Hello: self._greet, Report: self._hear}
        server = await listen(member.planner_address(number), from_workers, server_tls)
        orders: Handlers = {
            Preload: self._preload,
            Start: self._start,
            Stop: self._stop,
            Describe: self._describe,
            Census: self._census,
        }
        client_tls = node_context(config.certificates, server=False)
        self._coordinator = await dial(member.address, orders, client_tls)
        self._coordinator.send(Attach(number))
        gc.freeze()
        while not self._coordinator.closed.done():
            await asyncio.sleep(PULSE)
            self._keep_time()
            for name in self._planner.pool.lost(self._pulse):
                self._links[name].close()
        server.close()

    def to_worker(self, name: str, message: Assign | Recall | Forget) -> None:
        is_read = isinstance(message, Assign) and isinstance(message.task, Read | Probe)
        self._outbox.send(self._links[name], message, is_urgent=is_read)

    def to_coordinator(self, message: Publish | Conclude) -> None:
        if isinstance(message, Conclude):
            self._coordinator.send(message)
            return
        reply = self._coordinator.begin_call(message, type(None))
        job, epoch = message.manifest.job, message.epoch

        def settle(done: "asyncio.Future[None]") -> None:
            (self._planner.stop if done.exception() else self._planner.acknowledge)(job, epoch)
            self._wake(0.0)

        reply.add_done_callback(settle)

    def _greet(self, link: Link, hello: Hello) -> None:
        if old := self._links.get(hello.name):
            self._part(old)
            old.close()
        self._links[hello.name], self._names[link] = link, hello.name
        link.closed.add_done_callback(lambda _: self._part(link))
        self._planner.join(hello)
        self._wake(0.0)

    def _part(self, link: Link) -> None:
        if name := self._names.pop(link, None):
            self._planner.leave(name)
            del self._links[name]
            self._wake(0.0)

    def _hear(self, link: Link, report: Report) -> None:
        if name := self._names.get(link):
            self._planner.hear(name, report)
            if report.outcomes:
                self._wake(0.0)

    async def _preload(self, _: Link, order: Preload) -> None:
        with suppress(Error):  # the first job will try again
            await self._load(order.table, order.synopsis)

    async def _load(self, table: str, synopsis: str | None) -> tuple[Table, Synopsis | None]:
        listed = await self._blob(table, Table)
        return listed, await self._synopsis(synopsis, Synopsis) if synopsis else None

    async def _start(self, _: Link, order: Start) -> None:
        job = order.job
        table, synopsis = await self._load(job.table, job.synopsis)
        lookups = {name: await self._blob(blob, pa.Table) for name, blob in job.lookups.items()}
        age = max(time.time() - job.submitted, order.last.elapsed if order.last else 0.0)
        self._planner.start(Inputs(job, order.epoch, order.last, table, synopsis, lookups, age))
        self._wake(0.0)

    def _stop(self, _: Link, order: Stop) -> None:
        self._planner.stop(order.job, order.epoch)

    def _describe(self, _: Link, order: Describe) -> Story:
        return self._planner.story(order.job)

    def _census(self, _: Link, __: Census) -> dict[str, Load]:
        now = time.monotonic()
        return {
            name: Load(max(0.0, m.early_free - now), max(0.0, m.sweep_free - now), m.draining)
            for name, m in self._planner.pool.machines.items()
        }

    async def _fetch(self, blob: str, kind: type) -> Any:
        data = await self._coordinator.call(GetBlob(blob), bytes)
        return table_from_bytes(data) if kind is pa.Table else decode(data, kind)

    def _keep_time(self) -> None:
        """Workers are not to blame for the time that this process was busy or paused."""
        now = time.monotonic()
        if (gap := now - self._pulse) > 2 * PULSE:
            self._planner.pool.forgive(gap)
        self._pulse = now

    def _wake(self, due: float) -> None:
        if due < self._timer_due:
            if self._timer:
                self._timer.cancel()
            self._timer_due, wait = due, due - time.monotonic()
            later = self._loop.call_later
            self._timer = (
                later(max(wait, 0.001), self._step)
                if wait > 0
                else self._loop.call_soon(self._step)
            )

    def _step(self) -> None:
        self._timer, self._timer_due = None, inf
        self._keep_time()
        self._wake(self._planner.step())


async def run_planner(config: Config, member: Member, number: int, spill: Path) -> None:
    await PlannerProcess(Outbox(config.planners), spill, config.tuning).run(config, member, number)
