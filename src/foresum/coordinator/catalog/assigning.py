"""Assigning a batch of repeatable calls to workers, so that all finish at about the same time.

A worker gets one call at a time, so it does a share in proportion to its real speed. Where only
some workers can do a call, each starts with the calls that it is hardest to find other help for.
An idle worker repeats a call that is late, which covers slow and paused workers alike.
"""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Collection, Mapping
from dataclasses import dataclass, field
from time import monotonic

from foresum.coordinator.workers import Worker
from foresum.model.errors import Error, Unavailable
from foresum.wire import Link

ANYONE = ""
TICK = 0.1
NO_WORKER_SECONDS = 10.0
"""The seconds for which a call may have no worker that can do it."""
STUCK_SECONDS = 2.0
MOST_COPIES, MOST_REFUSALS = 3, 2
log = logging.getLogger(__name__)


@dataclass(eq=False)
class Errand:
    run: Callable[[Worker], Awaitable[None]]
    """Raises `Unavailable` if the fault is the worker's, and another `Error` if it may not be."""
    only: Collection[str] = ()
    """The workers that can do it. Empty means any."""
    best: str | None = None
    """One that can do it far more cheaply. Others leave it to that one unless it is stuck."""
    error: Error | None = None
    """Why it was given up, if it was."""
    is_over: bool = False
    failed_on: set[Link] = field(default_factory=set)
    refusals: int = 0
    running: dict[str, float] = field(default_factory=dict)
    """When each worker that is on it began."""


async def assign(errands: list[Errand], pool: Callable[[], Mapping[str, Worker]]) -> None:
    """Return once every errand is done or given up. `pool` gives the workers that may be used."""
    await _Assigner(errands, pool).run()


def speed(worker: Worker) -> float:
    return worker.hello.machine.cpu


def speeds(workers: Mapping[str, Worker]) -> dict[str, float]:
    return {name: speed(worker) for name, worker in workers.items()}


class _Assigner:
    def __init__(self, errands: list[Errand], pool: Callable[[], Mapping[str, Worker]]) -> None:
        self._pool, self._live = pool, pool()
        self._open = dict.fromkeys(errands)
        self._queues: dict[str, deque[Errand]] = defaultdict(deque)
        self._busy: dict[str, asyncio.Task[None]] = {}
        self._began: dict[str, float] = {}
        """When each worker was last given an errand."""
        self._finished = asyncio.Event()
        self._stuck_since = monotonic()
        self._effort = 2.0
        """The seconds that an errand has lately taken at full speed."""
        for errand in sorted(errands, key=self._help_for):
            best = [errand.best] if errand.best and errand.best in self._live else None
            for name in best or errand.only or [ANYONE]:
                self._queues[name].append(errand)

    def _help_for(self, errand: Errand) -> float:
        return sum(speed(self._live[name]) for name in errand.only if name in self._live)

    async def run(self) -> None:
        try:
            while self._open:
                self._tick()
                try:
                    await asyncio.wait_for(self._finished.wait(), TICK)
                except TimeoutError:
                    continue
        finally:
            for task in self._busy.values():
                task.cancel()

    def _tick(self) -> None:
        self._live = self._pool()
        free = sorted(self._live.keys() - self._busy.keys(), key=lambda n: -speed(self._live[n]))
        for name in free:
            self._feed(name)
        idle = dict.fromkeys(name for name in free if name not in self._busy)
        for errand in self._open if idle else ():
            if len(errand.running) < MOST_COPIES and (helper := self._helper(errand, idle)):
                del idle[helper]
                self._start(errand, helper)
        if any(errand.running or self._awaits_best(errand) for errand in self._open):
            self._stuck_since = monotonic()
        elif monotonic() - self._stuck_since > NO_WORKER_SECONDS:
            for errand in list(self._open):
                self._close(errand, errand.error or Unavailable("no live worker can do it"))

    def _awaits_best(self, errand: Errand) -> bool:
        return errand.best in self._busy and not (errand.running or errand.failed_on)

    def _helper(self, errand: Errand, idle: Collection[str]) -> str | None:
        """An idle worker for an errand that has been dropped or is late."""
        waited = monotonic() - max(errand.running.values(), default=float("-inf"))
        if errand.best and self._awaits_best(errand):
            waited = monotonic() - self._began[errand.best] - STUCK_SECONDS
        for name in errand.only or idle:
            if name in idle and self._live[name].link not in errand.failed_on:
                is_late = waited > 0.5 + 2 * self._effort / speed(self._live[name])
                return name if is_late else None
        return None

    def _feed(self, name: str) -> None:
        for queue in (self._queues[name], self._queues[ANYONE]):
            while queue:
                errand = queue.popleft()
                if not (errand.is_over or errand.running):
                    self._start(errand, name)
                    return

    def _start(self, errand: Errand, name: str) -> None:
        errand.running[name] = self._began[name] = monotonic()
        self._busy[name] = asyncio.create_task(self._attempt(errand, name, self._live[name]))

    async def _attempt(self, errand: Errand, name: str, worker: Worker) -> None:
        try:
            await errand.run(worker)
        except Exception as cause:
            error = cause if isinstance(cause, Error) else Error(repr(cause))
            log.warning("%s failed at an errand: %s", name, error, exc_info=error is not cause)
            errand.failed_on.add(worker.link)
            errand.refusals += not isinstance(error, Unavailable)
            errand.error = errand.error if errand.is_over else error
            if errand.refusals >= min(MOST_REFUSALS, len(errand.only or self._live) or 1):
                self._close(errand, error)
            return
        finally:
            took = monotonic() - errand.running.pop(name)
            del self._busy[name]
        self._effort += (took * speed(worker) - self._effort) / 4
        self._close(errand, None)
        if name in self._live:
            self._feed(name)

    def _close(self, errand: Errand, error: Error | None) -> None:
        if not errand.is_over:
            errand.is_over, errand.error = True, error
            del self._open[errand]
        if not self._open:
            self._finished.set()
