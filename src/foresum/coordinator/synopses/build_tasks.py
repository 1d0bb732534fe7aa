"""Having workers do a batch of repeatable calls, as a task set whose attempts are those calls.

A worker is given one call at a time, as it comes free, so it holds no backlog and nothing need be
taken back from it. The calls of late or silent workers are duplicated, as any attempts are.

Batches that share a `Lane` are steps of one pipeline. A worker goes on to a later step as soon as
the earlier ones have nothing for it, so the pool does not wait for its slowest machine.

Nothing times out. A call may wait its turn on a busy worker for as long as that worker lives.
"""

import asyncio
import logging
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from math import ceil, inf
from time import monotonic
from typing import NamedTuple

from pyroaring import AbstractBitMap, BitMap

from foresum.coordinator.pool.workers import Worker
from foresum.coordinator.synopses.paces import Paces, speed
from foresum.model.errors import Error, Unavailable
from foresum.model.messages.tasks import (
    Failed,
    Outcome,
    Report,
)
from foresum.model.tuning import Tuning
from foresum.scheduler import Policy, TaskSet, WorkerOrder
from foresum.scheduler.blame import REREAD_SECONDS
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Machine
from foresum.scheduler.placement import Placement
from foresum.scheduler.pool import Pool
from foresum.scheduler.tasks import Attempt
from foresum.system import wait_for

TICK, LOCATING_SECONDS = 0.1, 2.0
NO_WORKER_SECONDS = 10.0
"""For which a task waits, once all else is done, if no worker that can do it is connected."""
STUCK_SECONDS = 2.0
"""Past its allowance, after which a worker no longer has the tasks that it is `best` for."""
DELAY_SECONDS = 20.0
"""With no task done, after which the cause is given."""
MOST_COPIES, MOST_REFUSALS, MOST_FAILURES, CANDIDATES = 3, 2, 8, 16
FEW_CALLS = 8
"""So many must have ended before another is held against them."""
TOP_SHARE = 0.1
"""The last tasks are left to this share of the workers. The one best would do them all in turn."""
LANE_CALLS = 2
"""A worker has so many of a lane's calls at once, so that one computes while another fetches."""
ASIDE = 1 << 32
"""The rank of the calls that are not counted among those."""
LANE_PATIENCE = 3
"""Such calls also give way to others, so one is late only after so many times as long."""
LONG_SECONDS, IDLE_SHARE = 1.5, 2 / 3
"""An idle worker takes a lane's long task that still waits for its `best` one. Once this share
are idle, a long call is late if it takes much longer than a fast worker would alone."""
log = logging.getLogger(__name__)


class Ending(NamedTuple):
    """Of the first call that did a task."""

    at: float
    worker: str
    seconds: float


@dataclass(eq=False)
class RemoteTask:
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
    readers: Callable[[], Collection[str]] | None = None
    """If it only reads files: gives what `only` should now be. Its time shows a worker's pace."""
    error: Error | None = None
    """Why it was given up, if it was."""
    refusals: int = 0
    """Its failures that may not have been the worker's fault."""
    ending: Ending | None = None


class Lane(NamedTuple):
    batches: "dict[_Batch, tuple[int, ...]]"
    """These are under way, each with its rank."""
    rank: tuple[int, ...] = ()
    """A worker that comes free is offered to the batches of least rank first. It begins no call
    while it is making one whose rank has a lesser first number."""

    def at(self, *rank: int) -> "Lane":
        return Lane(self.batches, rank)

    @property
    def aside(self) -> "Lane":
        """For calls that mostly wait on the network. They neither wait for others nor delay any."""
        return self.at(ASIDE)


async def assign(
    tasks: list[RemoteTask],
    pool: Callable[[], Mapping[str, Worker]],
    on_delay: Callable[[str | None], object] = lambda _: None,
    lane: Lane | None = None,
    paces: Paces | None = None,
) -> float:
    """Return once every task is done or given up. `pool` gives the workers that may be used.

    `on_delay` is told what they have long been waiting for, or None. The result is the seconds
    for which the workers had calls, each weighted by its speed.
    """
    if not tasks:
        return 0.0
    batch = await asyncio.to_thread(_Batch, tasks, pool, on_delay, lane or Lane({}), paces)
    await batch.run()
    return batch.busy


def speeds(workers: Mapping[str, Worker]) -> dict[str, float]:
    return {name: speed(worker) for name, worker in workers.items()}


@dataclass(eq=False)
class _Line:
    """One worker, and the call that it is making."""

    worker: Worker
    running: int | None = None
    began: float = 0.0
    task: asyncio.Task[None] | None = None
    rest_until: float = 0.0
    failures: int = 0
    """In a row, that were its own fault."""


class _Batch(TaskSet):
    """A split is a task. The batch is also its dispatcher's outlet."""

    def __init__(
        self,
        tasks: list[RemoteTask],
        pool: Callable[[], Mapping[str, Worker]],
        on_delay: Callable[[str | None], object],
        lane: Lane,
        paces: Paces | None,
    ) -> None:
        self._paces = paces or Paces()
        self._lane, self._patience = lane, LANE_PATIENCE if lane.rank else 1
        self._pool = Pool((tuning := Tuning()).planner)
        super().__init__(Dispatcher("", None, self._pool, self, tuning), Policy())
        self.dispatcher.is_urgent = False
        self._tasks, self._live, self._on_delay = tasks, pool, on_delay
        self._lines: dict[str, _Line] = {}
        self._ended, self._is_ending = asyncio.Event(), False
        self._done_at = self._hope_at = self._located_at = monotonic()
        self._only: dict[str, BitMap] = defaultdict(BitMap)
        self._best: dict[str, BitMap] = defaultdict(BitMap)
        """By worker, the tasks that name it so."""
        self._anyone, self._reserved = BitMap(), BitMap()
        """The second are left to their `best` workers."""
        self._timely: dict[str, float] = {}
        """The proved speed of each worker that others may leave tasks to."""
        self._whole_speed = self._top_speed = self.busy = 0.0
        for split, task in enumerate(tasks):
            for own in [self._only[name] for name in task.only] or [self._anyone]:
                own.add(split)
            if task.best is not None:
                self._best[task.best].add(split)
                self._reserved.add(split)
        self.add(range(len(tasks)))

    async def run(self) -> None:
        self._lane.batches[self] = self._lane.rank
        try:
            while not self.is_done:
                self._tick(monotonic())
                with suppress(TimeoutError):
                    await wait_for(self._ended.wait(), TICK * self._pool.stretch)
        finally:
            del self._lane.batches[self]
            self._on_delay(None)
            for line in self._lines.values():
                if line.task:
                    line.task.cancel()

    def to_worker(self, name: str, message: WorkerOrder) -> None:
        """A call that is no longer awaited is left to end by itself."""

    def cost(self, split: int) -> float:
        return self._tasks[split].seconds

    def holders(self, split: int) -> Collection[str]:
        task = self._tasks[split]
        return [task.best] if task.best and split in self._reserved else task.only

    def runnable(self, splits: AbstractBitMap) -> list[int]:
        return [split for split in splits if len(self._busy_with(split)) + 1 < MOST_COPIES]

    def machines(self, now: float) -> dict[str, Machine]:
        return {name: m for name, m in self._pool.usable(now).items() if self._is_free(name, now)}

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        """A task keeps its own result."""

    def schedule(self, now: float) -> None:
        """The fastest choose first. Equals take turns, or one would get every lone task."""
        usable = self._pool.usable(now)
        free = [usable[n] for n in usable.keys() & self._awaited() if self._is_free(n, now)]
        for machine in sorted(free, key=lambda each: (-self._pace(each.name), random.random())):
            self._offer(machine, now)

    def _pace(self, name: str) -> float:
        return self._paces.speed(self._lines[name].worker)

    def _awaited(self) -> Collection[str]:
        """Gives workers among which are all that could take a waiting task. At the end, few can."""
        if len(self.waiting) > len(self._lines) or not all(map(self.holders, self.waiting)):
            return self._lines
        return {name for split in self.waiting for name in self.holders(split)}

    def _offer(self, machine: Machine, now: float) -> None:
        """Give it the task that others would get to last, unless they would end that sooner."""
        name, usable = machine.name, self._pool.usable(now)
        for own in (
            self._best[name],
            self._only[name] - self._reserved,
            self._anyone - self._reserved,
        ):
            able = (
                split
                for split in own & self.waiting
                if split not in self._histories or name in self._takers(split, usable, now)
            )
            waits = {s: self._turns_elsewhere(s, name) for s in islice(able, CANDIDATES)}
            if waits and waits[split := max(waits, key=waits.__getitem__)] >= 1:
                seconds = self.cost(split) / machine.speed
                self._launch(Placement({name: [split]}, {name: seconds}), now)
                return

    def _turns_elsewhere(self, split: int, name: str) -> float:
        """When another worker might end a task that it leaves for last, in this one's turns."""
        if split in self._histories or not self._timely:
            return inf
        if not (holders := self.holders(split)):
            return self._pace(name) * (len(self.waiting) / self._whole_speed + 1 / self._top_speed)
        others = (other for other in holders if other != name and other in self._timely)
        left = self.waiting.intersection_cardinality
        ends = ((1 + left(self._only[other])) / self._timely[other] for other in others)
        return self._pace(name) * min(ends, default=inf)

    def _usual(self, split: int) -> float:
        """The seconds that it should take at full speed, going by the tasks that are done."""
        return self.cost(split) * (self._slowness or [1.0])[len(self._slowness) // 2]

    def _due(self, attempt: Attempt) -> float:
        due = attempt.began + self._patience * (super()._due(attempt) - attempt.began)
        if self._is_ending and (seconds := self.cost(attempt.left.min())) >= LONG_SECONDS:
            return min(due, attempt.began + self.speculation.allowance(seconds / self._top_speed))
        return due

    def _calls_of(self, name: str) -> list[tuple[int, ...]]:
        """Gives the ranks of the lane's calls that a worker is making."""
        lines = ((batch._lines.get(name), rank) for batch, rank in self._lane.batches.items())
        return [rank for line, rank in lines if line and line.running is not None]

    def _steal(self, now: float) -> None:
        """Machines of one class may differ twofold, so no plan keeps them all busy to the end."""
        lines = (pair for batch in self._lane.batches for pair in batch._lines.items())
        busy = {name for name, line in lines if line.running is not None}
        idle = [name for name in self._timely if name not in busy]
        self._is_ending = len(idle) > IDLE_SHARE * len(self._lines)
        if self._is_ending:  # so that those which are running may be duplicated
            running = (attempt.left.min() for attempt in self.attempts.values())
            self._reserved -= BitMap(split for split in running if self.cost(split) >= LONG_SECONDS)
        idle.sort(key=self._timely.__getitem__)
        for split in list(self.waiting & self._reserved) if idle else ():
            task = self._tasks[split]
            if not idle or task.seconds < LONG_SECONDS or task.only:
                continue
            if 2 * self._timely[name := idle[-1]] > self._timely.get(task.best or "", 0.0):
                seconds = task.seconds / self._timely[idle.pop()]
                self._reserved.discard(split)
                self._launch(Placement({name: [split]}, {name: seconds}), now)

    def _is_free(self, name: str, now: float) -> bool:
        line = self._lines[name]
        if line.running is not None or not line.worker.is_answering or line.rest_until > now:
            return False
        if (own := self._lane.rank[:1]) == (ASIDE,):
            return True
        ranks = [rank[:1] for rank in self._calls_of(name) if rank != (ASIDE,)]
        return len(ranks) < LANE_CALLS and all(rank >= own for rank in ranks)

    def _send(self, splits: list[int], machine: Machine, now: float) -> int:
        line, number = self._lines[machine.name], self.dispatcher.enlist(machine)
        machine.take_task(now, self._pool.silence)
        line.running, line.began = splits[0], now
        line.task = asyncio.create_task(self._call(line, machine, number, splits[0]))
        return number

    async def _call(self, line: _Line, machine: Machine, number: int, split: int) -> None:
        task, error = self._tasks[split], None
        try:
            await task.run(line.worker)
        except Exception as cause:
            error = cause if isinstance(cause, Error) else Error(repr(cause))
            log.warning("%s failed at a task: %s", machine.name, error, exc_info=error is not cause)
        line.running, now, outcome = None, monotonic(), Outcome(job="", number=number)
        self.busy += (now - line.began) * machine.speed
        if error is None or split in self.wanted - self.done:
            task.error = error
        if error is None:
            line.failures, self._done_at = 0, now
            if task.readers and len(self._slowness) >= FEW_CALLS:
                self._paces.note(line.worker, now - line.began, self._usual(split))
            task.ending = task.ending or Ending(now, machine.name, now - line.began)
        elif isinstance(error, Unavailable):  # it rests, for longer each time, lest it fail all
            line.rest_until = now + TICK * 2 ** min(line.failures, 8)
            line.failures += 1
            outcome = Failed("transient", str(error), job="", number=number)
        else:
            outcome = Failed("chunk", str(error), job="", number=number)
        self.dispatcher.hear(machine, outcome, now)
        if self.is_done:
            self._ended.set()
        for batch in sorted(ranks := self._lane.batches, key=ranks.__getitem__):
            if (own := batch._pool.machines.get(machine.name)) and batch._is_free(own.name, now):
                batch._offer(own, now)

    def _fail(self, worker: str, splits: BitMap, outcome: Failed, now: float) -> None:
        """No task fails the batch. One that keeps failing is given up, with its error."""
        is_refusal = outcome.kind == "chunk"
        for split in splits:
            history, task = self._histories[split], self._tasks[split]
            history.tried[worker] = now + REREAD_SECONDS * is_refusal
            task.refusals += is_refusal
            self._reserved.discard(split)
            failing = {n for n, line in self._lines.items() if line.failures > 1}
            able = task.only or self._lines
            is_spent = failing.union(history.tried).issuperset(able)
            if is_spent or len(history.tried) >= MOST_FAILURES or task.refusals >= MOST_REFUSALS:
                self.withdraw([split])

    def _tick(self, now: float) -> None:
        self._muster(now)
        if now > self._located_at + LOCATING_SECONDS:
            self._located_at = now
            self._locate()
        self._timely = {}
        for name, line in self._lines.items():
            usual = 0.0 if line.running is None else self._usual(line.running) / speed(line.worker)
            allowed = 2 * self._patience * usual + STUCK_SECONDS
            is_stuck = line.running is not None and now > line.began + allowed
            if line.worker.is_answering:
                self._pool.hear(name, Report([], 0.0, 0.0), now)
                if not is_stuck and line.rest_until <= now:
                    self._timely[name] = self._paces.speed(line.worker)
        speeds = sorted(self._timely.values(), reverse=True) or [0.0]
        top = ceil(TOP_SHARE * len(speeds))
        self._whole_speed, self._top_speed = sum(speeds), speeds[top - 1]
        for name in self._best.keys() - self._timely.keys():
            self._reserved -= self._best[name]
        self.schedule(now)
        if self._lane.rank:
            self._steal(now)
        self.check(now)
        self._review(now)

    def _locate(self) -> None:
        """Follows the files of the tasks that are left, as they gain and lose holders."""
        for split in self.wanted - self.done:
            task = self._tasks[split]
            if task.only and task.readers and (names := task.readers()) and names != task.only:
                for name in task.only:
                    self._only[name].discard(split)
                for name in names:
                    self._only[name].add(split)
                task.only = names

    def _review(self, now: float) -> None:
        """Say what holds the batch up, and give up on tasks whose workers stay away."""
        running = [line for line in self._lines.values() if line.running is not None]
        live = self._live().keys()
        untried = (set(self.holders(s) or live) - self._passed_over(s) for s in self.waiting)
        if running or any(not names.isdisjoint(live) for names in untried):
            self._hope_at = now
        elif now > self._hope_at + NO_WORKER_SECONDS:
            for task in map(self._tasks.__getitem__, self.waiting):
                task.error = task.error or Unavailable("no worker that can do it is connected")
            self.withdraw(self.waiting)
        delay = None
        if now > self._done_at + DELAY_SECONDS and running:
            line = min(running, key=lambda line: line.began)
            purpose = self._tasks[line.running or 0].purpose
            delay = f"{line.worker.hello.name} has not finished {purpose}"
        self._on_delay(delay)

    def _muster(self, now: float) -> None:
        live = self._live()
        for name in [n for n, line in self._lines.items() if live.get(n) is not line.worker]:
            line, machine = self._lines.pop(name), self._pool.leave(name)
            assert machine is not None
            self.lose(machine, now)
            if line.task:
                line.task.cancel()
        for name in live.keys() - self._lines.keys():
            if live[name].is_answering:
                self._lines[name] = _Line(live[name])
                self._pool.join(live[name].hello, now)
