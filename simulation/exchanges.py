"""A graph of fragments on a pool that loses workers, in virtual time.

The scheduler is the real one. A worker is a queue and a set of pieces, and what its tasks compute
is left to a `Performer`: a model of their bytes here, or the real exchange in the tests.
"""

import gc
import heapq
import random
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from math import inf
from typing import Protocol

import numpy as np
import pyarrow as pa

from foresum.model.codec import encode
from foresum.model.costs import FETCH_BYTE_SECONDS, FETCH_SECONDS
from foresum.model.fragments import Fragment, FragmentGraph, Input, Partitioning, TableRead
from foresum.model.machine import UNTHROTTLED, Hello
from foresum.model.messages.exchange import (
    ByHash,
    CopyOutput,
    RunFragment,
    Source,
    TaskOutput,
    ToAnswer,
)
from foresum.model.messages.tasks import (
    Assign,
    Failed,
    Outcome,
    Produced,
    Recall,
    Reduced,
    Report,
    fragment_spec,
)
from foresum.model.snapshot import Answer
from foresum.model.table import Chunk, Column, Layout
from foresum.model.tuning import Tuning
from foresum.scheduler import Dispatcher, Pool
from foresum.scheduler.fragments import FragmentExecution, TableScan

CHECK_GAP, STEP_GAP, BEAT = 0.25, 0.005, 0.25
CUT_SECONDS = 25.0


@dataclass(eq=False)
class Worker:
    name: str
    queue: deque[Assign] = field(default_factory=deque)
    """The first is running."""
    held: dict[str, TaskOutput] = field(default_factory=dict)
    link_free: float = 0.0
    """When the copies that it has been asked for will have come."""


class Performer(Protocol):
    def __call__(self, worker: str, task: RunFragment, /) -> Callable[..., Outcome]:
        """The outcome, but for its job and number. Every source is with its holder."""


@dataclass
class Job:
    graph: FragmentGraph
    scans: dict[int, TableScan]
    lookups: dict[str, str] = field(default_factory=dict)
    lookup_bytes: int = 256 << 20


class Play:
    def __init__(
        self, job: Job, workers: int, perform: Performer, tuning: Tuning, seed: int = 0
    ) -> None:
        self.job, self._perform, self._tuning = job, perform, tuning
        self.random, self.now = random.Random(seed), 0.0
        self.answer: Answer | None = None
        self.ran: list[tuple[str, RunFragment]] = []
        """Each task that succeeded, with its worker, if `keeps_tasks`."""
        self.keeps_tasks, self.seen, self.steps = True, Counter[str](), list[float]()
        """The last has the CPU seconds of each call into the scheduler."""
        self.after_task: Callable[[str, RunFragment], None] = lambda *_: None
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._serial, self._names = count(), (f"w{number}" for number in count())
        self._pool, self._step_at = Pool(tuning.planner), inf
        self.workers: dict[str, Worker] = {}
        self.frozen = set[str]()
        """The workers that say nothing. A fetch from one never ends."""
        self.cut = set[str]()
        """The workers that reach only the scheduler. A fetch to or from one is slow to fail."""
        for _ in range(workers):
            self.join()
        self._own(is_resumed=False)

    def at(self, when: float, event: Callable[[], None]) -> None:
        heapq.heappush(self._events, (when, next(self._serial), event))

    def every(self, gap: float, event: Callable[[], None]) -> None:
        self.at(self.now + gap, event)
        self.at(self.now + gap, partial(self.every, gap, event))

    def run(self, seconds: float = 3600.0) -> Answer:
        self.every(BEAT, self._beat)
        self.every(CHECK_GAP, self._check)
        while self.answer is None:
            self.now, _, event = heapq.heappop(self._events)
            assert self.now < seconds, f"the job hangs: {self.execution.progress()}"
            event()
        return self.answer

    def replace(self, name: str | None = None) -> None:
        """A worker dies with no notice, and one with a new name and an empty disk joins."""
        worker = self.workers.pop(name or self.random.choice(list(self.workers)))
        self.seen.update({"workers lost": 1, "outputs lost": len(worker.held)})
        worker.queue.clear()
        machine = self._pool.leave(worker.name)
        assert machine
        with self._timed():
            self._dispatcher.lose(machine, self.now)
            self.execution.lose(machine, self.now)
        self.join()

    def change_owner(self) -> None:
        """The job's owner dies. The workers drop its tasks, and keep its pieces."""
        self._dispatcher.dismiss()
        for worker in self.workers.values():
            worker.queue.clear()
        self._own(is_resumed=True)

    def to_worker(self, name: str, message: object) -> None:
        worker = self.workers[name]
        self.seen["bytes of orders"] += len(encode(message))
        if isinstance(message, Assign) and isinstance(message.task, CopyOutput):
            source = message.task.source
            worker.link_free = max(worker.link_free, self.now) + source.size * FETCH_BYTE_SECONDS
            self.at(worker.link_free + FETCH_SECONDS, partial(self._copy, worker, message, source))
        elif isinstance(message, Assign):
            worker.queue.append(message)
            if len(worker.queue) == 1:
                self._begin(worker)
        elif isinstance(message, Recall):
            first = worker.queue[0] if worker.queue else None
            worker.queue = deque(each for each in worker.queue if each.number != message.number)
            if worker.queue and worker.queue[0] is not first:
                self._begin(worker)

    def _own(self, *, is_resumed: bool) -> None:
        job, spec = self.job, fragment_spec("ann", 0.0, self.job.graph.time_zone)
        self._key = f"job/{next(self._serial)}"
        self._dispatcher = Dispatcher(self._key, spec, self._pool, self, self._tuning)
        finish = partial(setattr, self, "answer")
        with self._timed():
            self.execution = FragmentExecution(
                self._dispatcher,
                job.graph,
                job.scans,
                job.lookups,
                job.lookup_bytes,
                finish,
                is_resumed,
            )

    def join(self) -> None:
        name = next(self._names)
        self.workers[name] = Worker(name)
        self._pool.join(Hello(name, f"{name}:1", UNTHROTTLED), self.now)

    @contextmanager
    def _timed(self, *, wakes: bool = True) -> Iterator[None]:
        began = time.thread_time()
        yield
        self.steps.append(time.thread_time() - began)
        if wakes:
            self._wake()

    def _wake(self) -> None:
        if self._step_at == inf:
            self._step_at = self.now + STEP_GAP
            self.at(self._step_at, self._step)

    def _step(self) -> None:
        self._step_at, self._dispatcher.is_behind = inf, False
        with self._timed(wakes=False):
            due = self.execution.step(self.now)
        if due <= self.now or self._dispatcher.is_behind:
            self._wake()

    def _check(self) -> None:
        with self._timed():
            self._dispatcher.check(self.now)

    def _beat(self) -> None:
        for worker in self.workers.values():
            self._report(worker)

    def _report(self, worker: Worker) -> None:
        if worker.name in self.frozen:
            return
        backlog = sum(getattr(order.task, "cpu", 0.0) for order in worker.queue)
        self._pool.hear(worker.name, Report([], 0.0, backlog, urgent_backlog=backlog), self.now)

    def _begin(self, worker: Worker) -> None:
        task = worker.queue[0].task
        size = sum(each.size for each in sources_of(task)) if isinstance(task, RunFragment) else 0
        seconds = FETCH_SECONDS + size * FETCH_BYTE_SECONDS
        self.at(self.now + seconds, partial(self._fetch, worker, worker.queue[0]))

    def _fetch(self, worker: Worker, order: Assign) -> None:
        """A task fetches when its turn has come, and its sources must last until their bytes do."""
        if not (worker.queue and worker.queue[0] is order):
            return
        make: Callable[..., Outcome]
        if not isinstance(task := order.task, RunFragment):
            make, seconds = partial(Produced, list(worker.held.values())), 0.0
        elif self.frozen and any(each.holder in self.frozen for each in sources_of(task)):
            return
        elif far := [s for s in sources_of(task) if self._is_parted(worker.name, s.holder)]:
            first = self.random.choice(far).holder  # a task ends with its first failed fetch
            ids = [s.id for s in far if s.holder == first]
            make = partial(Failed, "missing", "cannot fetch", missing=ids, unreached=[first])
            seconds = CUT_SECONDS
        elif failure := self._miss(task):
            make, seconds = failure, 0.0
        else:
            make, seconds = (
                self._run_fragment(worker, task),
                task.cpu * self.random.uniform(0.6, 1.4),
            )
        self.at(self.now + seconds, partial(self._end, worker, order, make))

    def _is_parted(self, one: str, other: str) -> bool:
        return one != other and not self.cut.isdisjoint((one, other))

    def _end(self, worker: Worker, order: Assign, make: Callable[..., Outcome]) -> None:
        if not (worker.queue and worker.queue[0] is order):
            return
        task = worker.queue.popleft().task
        if worker.queue:
            self._begin(worker)
        outcome = make(job=order.job, number=order.number)
        if isinstance(task, RunFragment) and not isinstance(outcome, Failed):
            self._keep(worker, task, outcome)
            self.at(self.now, partial(self.after_task, worker.name, task))
        self._send(worker, outcome)

    def holder(self, source: Source) -> str | None:
        """The first of its holders that has it."""
        live = self.workers
        return next((n for n in source.holders if n in live and source.id in live[n].held), None)

    def keep_copy(self, worker: Worker, source: Source) -> None:
        worker.held[source.id] = self.workers[self.holder(source) or ""].held[source.id]

    def _copy(self, worker: Worker, order: Assign, source: Source) -> None:
        make: Callable[..., Outcome] = partial(Failed, "missing", "cannot fetch")
        if self.holder(source) and not self._is_parted(worker.name, source.holder):
            self.keep_copy(worker, source)
            self.seen["copies"] += 1
            make = partial(Produced, [])
        self._send(worker, make(job=order.job, number=order.number))

    def _run_fragment(self, worker: Worker, task: RunFragment) -> Callable[..., Outcome]:
        for id in task.releases:
            worker.held.pop(id, None)
        for source in task.broadcasts:
            self.keep_copy(worker, source)
        return self._perform(worker.name, task)

    def _send(self, worker: Worker, outcome: Outcome) -> None:
        if (
            worker.name not in self.workers
            or worker.name in self.frozen
            or outcome.job != self._key
        ):
            return
        with self._timed():
            self._dispatcher.hear(self._pool.machines[worker.name], outcome, self.now)
        self._report(worker)

    def _miss(self, task: RunFragment) -> Callable[..., Outcome] | None:
        sources = sources_of(task)
        self.seen["fetches"] += len(sources)
        self.seen["most sources"] = max(self.seen["most sources"], len(sources))
        lacking = [s for s in sources if not self.holder(s)]
        if not lacking:
            return None
        self.seen["failed tasks"] += 1
        ids, dead = (
            [s.id for s in lacking],
            sorted({s.holder for s in lacking} - self.workers.keys()),
        )
        return partial(Failed, "missing", "cannot fetch", missing=ids, unreached=dead)

    def _keep(self, worker: Worker, task: RunFragment, outcome: Outcome) -> None:
        self.seen["tasks"] += 1
        self.ran += [(worker.name, task)] * self.keeps_tasks
        if isinstance(outcome, Produced):
            worker.held[task.id] = outcome.outputs[0]


def sources_of(task: RunFragment) -> list[Source]:
    return [source for read in task.reads for source in read.sources]


def keep_every_byte(_: str, task: RunFragment) -> Callable[..., Outcome]:
    """A `Performer` whose tasks spread all their bytes evenly, but for those that gather."""
    if isinstance(task.route, ToAnswer):
        return partial(Reduced, pa.table({"v0": [1]})[: bool(task.route.inline_bytes)])
    size = sum(source.size for source in sources_of(task))
    size += sum(chunk.size // 2 for chunk in task.scan.chunks) if task.scan else 0
    size = size if isinstance(task.route, ByHash) else 1000
    offsets = np.linspace(0, size, task.route.count + 1).astype(np.uint64).tobytes()
    return partial(Produced, [TaskOutput(task.id, size // 20, 0, offsets)])


def sessions(chunks: int, chunk_mb: int) -> Job:
    """A job with the shape of a sessionization: scan, hash by user, aggregate, and gather."""
    columns = Column("user_id", "BIGINT"), Column("rest", "BLOB")
    key, gather = columns[:1], Partitioning("gather")
    fragments = (
        Fragment(0, "FROM t", key, Partitioning("hash", ("user_id",)), TableRead("t", "log", key)),
        Fragment(1, "FROM x", key, gather, inputs=(Input("x", (0,), False),)),
        Fragment(2, "FROM x", key, gather, inputs=(Input("x", (1,), True),)),
    )
    files = [Chunk(id, f"log/{id}.parquet", str(id), chunk_mb << 20) for id in range(chunks)]
    layout = Layout("parquet", columns, shares=(0.25, 0.75))
    return Job(FragmentGraph(fragments, key), {0: TableScan(layout, files)})


def measure(workers: int, chunks: int, chunk_mb: int, loss_gap: float, seed: int) -> Iterator[str]:
    play = Play(sessions(chunks, chunk_mb), workers, keep_every_byte, Tuning(), seed)
    play.keeps_tasks = False
    if loss_gap:
        play.every(loss_gap, play.replace)
    gc.disable()  # a collection would go through the simulated workers too
    try:
        play.run()
    finally:
        gc.enable()
    steps = np.array(play.steps) * 1000
    yield f"{play.now:.1f} s of virtual time, and {steps.sum() / 1000:.1f} s of the scheduler's CPU"
    yield f"{len(steps):,} steps: {(steps > 10).sum():,} over 10 ms, at most {steps.max():.0f} ms"
    yield from (f"{times:16,} {what}" for what, times in sorted(play.seen.items()))
