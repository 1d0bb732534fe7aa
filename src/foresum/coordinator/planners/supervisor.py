"""This coordinator's planner processes: started, watched, and started again.

Busy is not the same as lost: moving a busy planner's jobs would only bury the others. So a thread
of each planner ticks on a pipe for as long as the process runs at all, and only a silent one
loses its jobs, unless it is just waiting for a core. One whose event loop answers no ping for a
minute is killed.

A planner is a new interpreter, as a coordinator at work cannot safely fork. But its first ones may
be forked before that work begins, which spares them their imports.
"""

import asyncio
import logging
import os
import shutil
import signal
import socket
import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from weakref import WeakValueDictionary

import psutil
import pyarrow as pa
from msgspec import json

from foresum.coordinator.planners import program
from foresum.executors.fork_server import fork
from foresum.model.catalog.purge import ClearScratch, ForgetQueries
from foresum.model.config import Config, Member
from foresum.model.digests import Rerun
from foresum.model.errors import Unavailable
from foresum.model.job import Job
from foresum.model.messages.api import Compiled, Outline
from foresum.model.messages.control import (
    Compile,
    Excludes,
    MentionTables,
    NameTables,
    Preload,
    Sketch,
    Spelled,
    SpellOut,
)
from foresum.system import TICK, child, die_with, state_of, wait_for
from foresum.wire import WHILE_ALIVE, Link, Ping

PROGRAM = "foresum.coordinator.planners"
STALLED = 1.0
HUNG = 60.0
STARTS, STARTS_A_USER = 8, 2
PRELOADED = 4
ENDED = "planner %d ended with code %s"
log = logging.getLogger(__name__)


class Planner:
    def __init__(self, link: Link) -> None:
        self.link = link
        self.jobs: set[str] = set()
        self.silence = 0.0
        """Seconds without a tick, leaving out any pause of this process."""
        self._starts = asyncio.Semaphore(STARTS)
        self._user_starts = WeakValueDictionary[str, asyncio.Semaphore]()

    @asynccontextmanager
    async def turn_to_start(self, user: str) -> AsyncIterator[None]:
        """A burst is let in a few at a time and user by user, so that running jobs go on."""
        own = self._user_starts.setdefault(user, asyncio.Semaphore(STARTS_A_USER))
        async with own, self._starts:
            yield


class Forked:
    """A planner that is a copy of this process, which must not yet have an event loop."""

    def __init__(self, config: Config, member: Member, number: int, spill: Path) -> None:
        (self._ticks, theirs), parent = socket.socketpair(), os.getpid()

        def become() -> None:
            die_with(parent)
            program.run(config, member, number, _spill_of(spill, number), theirs.fileno())

        with theirs:
            self._number, self._pid = number, fork(theirs, become)

    @asynccontextmanager
    async def running(self) -> AsyncIterator[tuple[int, asyncio.StreamReader]]:
        """Its pid and its ticks. It is killed when the block ends."""
        ticks, end = await asyncio.open_connection(sock=self._ticks)
        try:
            yield self._pid, ticks
        finally:
            end.close()
            os.kill(self._pid, signal.SIGKILL)
        _, status = await asyncio.to_thread(os.waitpid, self._pid, 0)
        log.warning(ENDED, self._number, os.waitstatus_to_exitcode(status))


def _spill_of(spill: Path, number: int) -> Path:
    return Path(f"{spill}-{number}")


class Planners:
    def __init__(
        self, config: Config, member: Member, spill: Path, forked: Sequence[Forked] = ()
    ) -> None:
        self.attached: dict[int, Planner] = {}
        self.all_attached = asyncio.Event()
        self._config, self._member, self._spill = config, member, spill
        self._preloads: list[Preload] = []
        self._forked = dict(enumerate(forked))

    @property
    def answering(self) -> list[Planner]:
        return [
            planner
            for planner in self.attached.values()
            if planner.silence < STALLED and not planner.link.closed.done()
        ]

    def least_busy(self) -> Planner:
        if not (choices := self.answering):
            raise Unavailable(f"{self._member.name} has no planner running")
        return min(choices, key=lambda planner: len(planner.jobs))

    def forget_queries(self) -> None:
        for planner in self.answering:
            planner.link.send(ForgetQueries())

    async def clear_scratch(self) -> None:
        """Each planner lets go of its files. Those of planners that are no more are removed."""
        for planner in self.answering:
            planner.link.send(ClearScratch())
        used = {_spill_of(self._spill, number) for number in range(self._config.planners)}
        for folder in set(self._spill.parent.glob(f"{self._spill.name}-*")) - used:
            await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)

    async def table_names(self, user: str, sql: str) -> list[str]:
        """In an executor, as even a short text may have a tree of millions of nodes."""
        return await self.least_busy().link.call(NameTables(user, sql), list[str], WHILE_ALIVE)

    async def tables_mentioned(self, user: str, sql: str) -> list[str]:
        return await self.least_busy().link.call(MentionTables(user, sql), list[str], WHILE_ALIVE)

    async def spell_out(self, order: SpellOut) -> Spelled:
        return await self.least_busy().link.call(order, Spelled, WHILE_ALIVE)

    async def compiled(self, job: Job) -> Compiled:
        """Compile a job in an executor, and run nothing. Raises `QueryError` if it is refused."""
        return await self.least_busy().link.call(Compile(job), Compiled, WHILE_ALIVE)

    async def excludes(self, order: Excludes) -> bool:
        return await self.least_busy().link.call(order, bool, WHILE_ALIVE)

    async def outline(self, job: Job) -> Outline:
        return await self.least_busy().link.call(Sketch(job), Outline, WHILE_ALIVE)

    async def rerun(self, order: Rerun) -> pa.Table:
        """What a second run of a job of fragments gives."""
        return await self.least_busy().link.call(order, pa.Table, WHILE_ALIVE)

    def attach(self, link: Link, number: int) -> None:
        self.attached[number] = Planner(link)
        for order in self._preloads:
            link.send(order)
        if len(self.attached) == self._config.planners:
            self.all_attached.set()

    def preload(self, newest_last: list[Preload]) -> None:
        """Have every planner, now and after a restart, hold the tables that changed last."""
        before, self._preloads = self._preloads, newest_last[-PRELOADED:]
        for order in self._preloads:
            if order not in before:
                for planner in self.attached.values():
                    planner.link.send(order)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as supervisors:
            for number in range(self._config.planners):
                supervisors.create_task(self._supervise(number))

    async def _supervise(self, number: int) -> None:
        while True:
            forked = self._forked.pop(number, None)
            async with forked.running() if forked else self._running(number) as (pid, ticks):
                await self._watch(number, pid, ticks)
            if planner := self.attached.pop(number, None):
                planner.link.close()
            await asyncio.sleep(TICK)

    @asynccontextmanager
    async def _running(self, number: int) -> AsyncIterator[tuple[int, asyncio.StreamReader]]:
        arguments = json.encode((self._config, self._member, number)).decode()
        spill = str(_spill_of(self._spill, number))
        command = sys.executable, "-P", "-m", PROGRAM, arguments, spill
        async with child(*command, yields=1.0, stdout=asyncio.subprocess.PIPE) as process:
            assert process.stdout is not None
            yield process.pid, process.stdout
        log.warning(ENDED, number, process.returncode)

    async def _watch(self, number: int, pid: int, ticks: asyncio.StreamReader) -> None:
        """Returns when the planner has ended or hangs."""
        ping: asyncio.Future[None] | None = None
        unanswered = 0.0
        while not ticks.at_eof() and unanswered < HUNG:
            has_ticked = False
            with suppress(TimeoutError):
                has_ticked = bool(await wait_for(ticks.read(4096), 2 * TICK))
            if planner := self.attached.get(number):
                is_alive = has_ticked or state_of(pid) == psutil.STATUS_RUNNING
                planner.silence = 0.0 if is_alive else planner.silence + 2 * TICK
                unanswered += TICK if has_ticked else 2 * TICK
                if ping is None or (ping.done() and ping.exception() is None):
                    ping, unanswered = planner.link.begin_call(Ping(), type(None)), 0.0
        if unanswered >= HUNG:
            log.error("planner %d has answered no ping for %d s, and is killed", number, HUNG)
        if ping and not ping.cancel():
            ping.exception()
