"""Having workers do a batch of repeatable calls, scheduled as a job's scans are.

`planner.scans` places the errands by speed. `planner.stragglers` moves unstarted ones to idle
workers, and duplicates those of late or silent ones. To them, each errand is a chunk whose holders
are the workers that can do it. This module is the workers' end of that conversation: it keeps each
one's queue here, and makes one call at a time, so that a recall needs no message and a worker holds
no backlog.

Nothing times out. A call may wait its turn on a busy worker for as long as that worker lives.
"""

import asyncio
import logging
import random
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from time import monotonic
from typing import Any, cast

from msgspec.structs import replace
from pyroaring import BitMap

from foresum.coordinator.workers import Worker
from foresum.model.codec import ChunkSet
from foresum.model.errors import Error, Unavailable
from foresum.model.snapshot import Run
from foresum.model.table import BYTE_SECONDS, Chunk
from foresum.model.tasks import (
    Assign,
    Brief,
    Failed,
    Held,
    Order,
    Recall,
    Released,
    Report,
    Scan,
    Scanned,
)
from foresum.model.tuning import Tuning
from foresum.planner.outlet import Outlet
from foresum.planner.scans import Reporting, Scans
from foresum.planner.stragglers import Stragglers
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.placement import Placement
from foresum.scheduler.pool import NEARLY_IDLE, Machine, Pool
from foresum.system import wait_for

TICK = 0.1
NO_WORKER_SECONDS = 10.0
"""For which an errand waits, once all else is done, if no worker that can do it is connected."""
STUCK_SECONDS = 2.0
"""Past its allowance, after which a worker no longer has the errands that it is `best` for."""
DELAY_SECONDS = 20.0
"""With no errand done, after which the cause is given."""
MOST_COPIES, MOST_REFUSALS, MOST_FAILURES, SOME_TAKERS = 3, 2, 8, 16
EACH_ALONE = Reporting("sweep", 0.0, 0)
NO_JOB = Brief("", 0.0, cast(Any, None), cast(Any, None), {}, 1)
log = logging.getLogger(__name__)


@dataclass(eq=False)
class Errand:
    run: Callable[[Worker], Awaitable[None]]
    """Raises `Unavailable` if the fault is the worker's, and another `Error` if it may not be."""
    only: Collection[str] = ()
    """The workers that can do it. Empty means any."""
    best: str | None = None
    """One that can do it far more cheaply. Others leave it to that one unless it is stuck."""
    seconds: float = 0.25
    """About how long it takes at full speed."""
    purpose: str = "its work"
    """In words that follow "has not finished"."""
    error: Error | None = None
    """Why it was given up, if it was."""
    failed_on: set[str] = field(default_factory=set)
    refusals: int = 0


async def assign(
    errands: list[Errand],
    pool: Callable[[], Mapping[str, Worker]],
    on_delay: Callable[[str | None], object] = lambda _: None,
) -> None:
    """Return once every errand is done or given up. `pool` gives the workers that may be used.

    `on_delay` is told what they have long been waiting for, or None.
    """
    if errands:
        await (await asyncio.to_thread(_Batch, errands, pool, on_delay)).run()


def speed(worker: Worker) -> float:
    return worker.hello.machine.cpu


def speeds(workers: Mapping[str, Worker]) -> dict[str, float]:
    return {name: speed(worker) for name, worker in workers.items()}


@dataclass(eq=False)
class _Line:
    """One worker's errands."""

    worker: Worker
    queue: deque[tuple[int, int]] = field(default_factory=deque)
    """The number of each one's grant, and its own."""
    running: int | None = None
    began: float = 0.0
    task: asyncio.Task[None] | None = None
    rest_until: float = 0.0
    failures: int = 0
    """In a row, that were its own fault."""


class _Batch:
    """Also the `Outlet` and the `RunSink` of its `Scans`."""

    def __init__(
        self,
        errands: list[Errand],
        pool: Callable[[], Mapping[str, Worker]],
        on_delay: Callable[[str | None], object],
    ) -> None:
        self._errands, self._live, self._on_delay = errands, pool, on_delay
        self._lines: dict[str, _Line] = {}
        self._outcomes: deque[tuple[_Line, Scanned | Released | Failed]] = deque()
        self._stirred = asyncio.Event()
        self._done_at = self._hope_at = monotonic()
        self._is_local = any(errand.only or errand.best for errand in errands)
        self._items = {
            n: Chunk(n, "", "", int(errand.seconds / BYTE_SECONDS))
            for n, errand in enumerate(errands)
        }
        self._reserved: dict[str, list[int]] = defaultdict(list)
        """By worker, the errands that are left to it alone, as their `best`."""
        self.counted, tuning = BitMap(), Tuning()
        self._pool = Pool(tuning.planner)
        dispatcher = Dispatcher("", NO_JOB, self._pool, cast(Outlet, self), tuning)
        dispatcher.is_urgent = False
        everything = BitMap(self._items)
        self._scans = Scans(
            dispatcher, self._items, everything, self, log.debug, is_local=self._is_local
        )
        self._stragglers = Stragglers(self._scans)
        self._usual = self._scans.work(everything) / len(errands)

    async def run(self) -> None:
        self._muster(now := monotonic())
        for line in self._lines.values():
            self._tell_backlog(line, now)
        first = await asyncio.to_thread(self._first_placement, self._able(now), now)
        self._scans.grant(first.assignments, EACH_ALONE, monotonic())
        check_at = 0.0
        try:
            while len(self.counted) < len(self._errands):
                self._stirred.clear()
                if (now := monotonic()) >= check_at:
                    self._check(now)
                    check_at = now + TICK * self._pool.stretch
                elif self._outcomes:
                    self._settle(now)
                else:
                    with suppress(TimeoutError):
                        await wait_for(self._stirred.wait(), check_at - now)
        finally:
            self._on_delay(None)
            for line in self._lines.values():
                if line.task:
                    line.task.cancel()

    def _first_placement(self, able: dict[str, Machine], now: float) -> Placement[int]:
        """It is long, so it runs on a thread, before anything else can touch the batch."""
        for number, errand in enumerate(self._errands if self._is_local else ()):
            if errand.best is not None and errand.best in self._lines:
                self._items[number] = replace(self._items[number], holders=(errand.best,))
                self._reserved[errand.best].append(number)
            else:
                self._open_to_all(number)
        return self._placement(able, now)

    def to_worker(self, name: str, message: Order) -> None:
        line = self._lines[name]
        if isinstance(message, Assign) and isinstance(message.task, Scan):
            line.queue.extend((message.number, item.id) for item in message.task.chunks)
            line.task = line.task or asyncio.create_task(self._work_through(line))
        elif isinstance(message, Recall):
            own = [item for grant, item in line.queue if grant == message.number]
            back = ChunkSet(own[max(0, len(own) - message.count) :])
            line.queue = deque(e for e in line.queue if e[0] != message.number or e[1] not in back)
            self._report(line, Released(back, job="", number=message.number))

    def take(self, run: Run | Held) -> bool:
        self.counted |= run.chunks
        return True

    async def _work_through(self, line: _Line) -> None:
        while line.queue:
            grant, number = line.queue.popleft()
            line.running, line.began = number, monotonic()
            self._report(line, await self._attempt(line, grant, number))
            line.running = None
        line.task = None

    async def _attempt(self, line: _Line, grant: int, number: int) -> Scanned | Released | Failed:
        errand, name, one = self._errands[number], line.worker.hello.name, ChunkSet([number])
        if number in self.counted or line.rest_until > line.began:
            return Released(one, job="", number=grant)
        try:
            await errand.run(line.worker)
        except Exception as cause:
            error = cause if isinstance(cause, Error) else Error(repr(cause))
            log.warning("%s failed at an errand: %s", name, error, exc_info=error is not cause)
            self._note_failure(line, number, error)
            if isinstance(error, Unavailable):
                return Released(one, job="", number=grant)
            return Failed("chunk", str(error), number, job="", number=grant)
        errand.error, line.failures, self._done_at = None, 0, monotonic()
        self.counted.add(number)
        seconds = self._done_at - line.began
        return Scanned(held=Held("", name, one, 0), job="", number=grant, seconds=seconds)

    def _note_failure(self, line: _Line, number: int, error: Error) -> None:
        """A worker that is at fault rests, for longer each time, lest it fail every errand."""
        errand = self._errands[number]
        errand.failed_on.add(line.worker.hello.name)
        if isinstance(error, Unavailable):
            line.rest_until = monotonic() + TICK * 2 ** min(line.failures, 8)
            line.failures += 1
        else:
            errand.refusals += 1
        if number not in self.counted:
            errand.error, able = error, errand.only or self._lines.keys()
            failing = errand.failed_on | {n for n, each in self._lines.items() if each.failures > 1}
            is_spent = len(errand.failed_on) >= MOST_FAILURES or failing.issuperset(able)
            if is_spent or errand.refusals >= MOST_REFUSALS:
                self.counted.add(number)
            self._open_to_all(number)

    def _report(self, line: _Line, outcome: Scanned | Released | Failed) -> None:
        self._outcomes.append((line, outcome))
        self._stirred.set()

    def _settle(self, now: float) -> None:
        while self._outcomes:
            line, outcome = self._outcomes.popleft()
            if self._lines.get(name := line.worker.hello.name) is line:
                try:
                    self._scans.hear(self._pool.machines[name], outcome, now)
                except Error as error:  # every worker that is left has refused it
                    assert isinstance(outcome, Failed) and outcome.chunk is not None
                    self._errands[outcome.chunk].error = self._errands[outcome.chunk].error or error
                    self.counted.add(outcome.chunk)
                    self._scans.hear(self._pool.machines[name], outcome, now)
                self._tell_backlog(line, now)

    def _check(self, now: float) -> None:
        self._muster(now)
        self._settle(now)
        left = self._scans.uncounted
        self._usual = self._scans.work(left) / max(1, len(left))
        for name, line in self._lines.items():
            self._tell_backlog(line, now)
            if line.running is not None and name in self._reserved:
                due = line.began + 2 * self._usual / speed(line.worker) + STUCK_SECONDS
                for number in self._reserved.pop(name) if now > due else ():
                    self._open_to_all(number)
        stranded = self._place(able := self._able(now), now)
        running = [line for line in self._lines.values() if line.running is not None]
        if len(running) < MOST_COPIES * len(left):
            self._stragglers.check(able, now)
        if self._outcomes:  # what was recalled is placed at once
            self._settle(now)
            stranded = self._place(able, now)
        self._review(stranded, running, now)

    def _able(self, now: float) -> dict[str, Machine]:
        return {n: m for n, m in self._scans.machines(now).items() if self._is_fit(n, now)}

    def _placement(self, able: dict[str, Machine], now: float) -> Placement[int]:
        """Those with the least help go first."""
        self._scans.waiting -= self.counted
        waiting = list(self._scans.waiting)
        if self._is_local:
            waiting.sort(
                key=lambda n: sum(able[h].speed for h in self._items[n].holders if h in able)
            )
        return self._scans.assign(waiting, able, "sweep", now)

    def _place(self, able: dict[str, Machine], now: float) -> list[int]:
        """Gives the errands that nobody can take now."""
        placement = self._placement(able, now)
        self._scans.grant(placement.assignments, EACH_ALONE, now)
        for number in placement.stranded:
            self._open_to_all(number)
        return placement.stranded

    def _review(self, stranded: list[int], running: list[_Line], now: float) -> None:
        """Say what holds the batch up, and give up on errands whose workers stay away."""
        live = self._live().keys() if stranded and not running else ()
        untried = (
            set(e.only or live) - e.failed_on for e in map(self._errands.__getitem__, stranded)
        )
        if running or not stranded or any(not names.isdisjoint(live) for names in untried):
            self._hope_at = now
        elif now > self._hope_at + NO_WORKER_SECONDS:
            for number in stranded:
                errand = self._errands[number]
                errand.error = errand.error or Unavailable("no worker that can do it is connected")
                self.counted.add(number)
        delay = None
        if now > self._done_at + DELAY_SECONDS and running:
            line = min(running, key=lambda line: line.began)
            purpose = self._errands[line.running or 0].purpose
            delay = f"{line.worker.hello.name} has not finished {purpose}"
        self._on_delay(delay)

    def _muster(self, now: float) -> None:
        live = self._live()
        for name in [n for n, line in self._lines.items() if live.get(n) is not line.worker]:
            line, machine = self._lines.pop(name), self._pool.leave(name)
            assert machine is not None
            self._scans.lose(machine)
            if line.task:
                line.task.cancel()
        for name in live.keys() - self._lines.keys():
            if live[name].is_answering:
                self._lines[name] = _Line(live[name])
                self._pool.join(live[name].hello, now)

    def _is_fit(self, name: str, now: float) -> bool:
        line = self._lines[name]
        return line.worker.is_answering and line.rest_until <= now

    def _tell_backlog(self, line: _Line, now: float) -> None:
        """Idle workers differ by a trifle, or the same one would get every lone errand."""
        if line.worker.is_answering:
            each = self._usual / self._pool.machines[line.worker.hello.name].speed
            backlog = random.uniform(0, NEARLY_IDLE / 2) + each * len(line.queue)
            if line.running is not None:
                backlog += max(line.began + each - now, each / 4, 2 * NEARLY_IDLE)
            self._pool.hear(line.worker.hello.name, Report([], 0.0, backlog), now)

    def _open_to_all(self, number: int) -> None:
        """To all that can do it and have not failed at it or, if that is anyone, to some."""
        if self._is_local:
            errand = self._errands[number]
            names = [name for name in errand.only or self._lines if name not in errand.failed_on]
            holders = random.sample(names, min(len(names), SOME_TAKERS)) or errand.only
            self._items[number] = replace(self._items[number], holders=tuple(holders))
