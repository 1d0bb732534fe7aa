"""Drives a worker's core through made-up time, with slices that cost what a test says."""

import heapq
from collections.abc import Callable, Iterable
from itertools import count
from math import inf

import pyarrow as pa
from msgspec.structs import replace

from foresum.fold import Partition
from foresum.model.codec import ChunkSet
from foresum.model.job import Allowance
from foresum.model.machine import UNTHROTTLED, MachineClass
from foresum.model.messages.tasks import (
    Assign,
    Gather,
    Held,
    JobSpec,
    Lane,
    Order,
    Outcome,
    Read,
    Reduce,
    Scan,
    ShardRead,
    Task,
)
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import Chunk, Layout
from foresum.model.tuning import WorkerTuning
from foresum.worker.core import Core
from foresum.worker.work import (
    Abort,
    Inputs,
    Instruction,
    Pause,
    Prepare,
    Result,
    Resume,
    Send,
    ShardRuns,
    Slice,
    Store,
    Work,
)

NOTHING = pa.table({})
PLAN = Plan("events", ("x",), None, (), (), ())


def scan(ids: Iterable[int], report_every: float = 100.0) -> Scan:
    return Scan([Chunk(i, f"{i}.parquet", "print", 64_000_000) for i in ids], report_every, 1000)


def read(rows: int = 1000) -> Read:
    return Read([Pack("pack", "estimate", 0, ChunkSet(), rows, rows, ())], 0.1, ChunkSet())


class Rig:
    def __init__(self, machine: MachineClass = UNTHROTTLED, **tuning: float) -> None:
        self.core, self.now = Core(machine, WorkerTuning(**tuning)), 0.0
        self.chunk_cpu, self.chunk_bytes, self.read_cpu = 0.025, 0, 0.004
        self.slow: dict[str, float] = {}
        """By job, the CPU that a chunk or any other task takes, where it is not the usual."""
        self.is_wide = False
        """For each chunk. At 0, runs are small."""
        self.held_rows = 1
        self.most_reads: int | None = None
        """How many of a slice's reads of shards are done, if not all."""
        self.fault: Callable[[Slice], Exception | None] = lambda _: None
        self.sent: list[tuple[float, Outcome]] = []
        self.given: list[Instruction] = []
        self.computing: dict[Slice, tuple[float, Result]] = {}
        self.paused: dict[Slice, tuple[float, Result]] = {}
        """With each result, when it will be ready, and how long it has yet to take."""
        self._events: list[tuple[float, int, Callable, tuple]] = []
        self._numbers = count()

    def assign(
        self,
        job: str,
        lane: Lane,
        task: Task,
        user: str = "ann",
        plan: Plan = PLAN,
        origin: int = 0,
        urgent: bool | None = None,
        need: float = 0.0,
        allowance: Allowance | None = None,
        awaits: str = "",
    ) -> int:
        number = next(self._numbers)
        spec = JobSpec(user, float(number), plan, Layout("parquet", ()), {}, 2, awaits=awaits)
        spec = replace(spec, allowance=allowance or Allowance())
        self.send(Assign(job, number, lane, task, spec, urgent=urgent, need=need), origin)
        return number

    def send(self, order: Order, origin: int = 0) -> None:
        self.tell(self.core.receive, origin, order)

    def tell(self, event: Callable, *details: object) -> None:
        for instruction in event(*details, self.now):
            self.given.append(instruction)
            match instruction:
                case Send(outcome=outcome):
                    self.sent.append((self.now, outcome))
                case Prepare(work):
                    self._later(0.0, self.core.prepared, work, Inputs({}, []))
                case Store():
                    self._later(0.0, self.core.stored, instruction, [])
                case Slice():
                    result = self._result(instruction)
                    self._compute(instruction, result.cpu, result)
                case Pause(paused):
                    due, result = self.computing.pop(paused)
                    self.paused[paused] = due - self.now, result
                case Resume(resumed):
                    self._compute(resumed, *self.paused.pop(resumed))
                case Abort(aborted):
                    _, result = self.computing.pop(aborted, None) or self.paused.pop(aborted)
                    self._later(0.0, self.core.finished, aborted, result)
        assert len(self.computing) <= 1 and len(self.paused) + len(self.computing) <= 4

    def run(self, until: float = inf) -> None:
        while True:
            due = self._events[0][0] if self._events else inf
            soonest = min(due, self.core.wake_at())
            if soonest == inf or soonest > until or (until == inf and self.core.is_idle):
                self.now = self.now if until == inf else until
                return
            self.now = max(self.now, soonest)
            if due == soonest:
                _, _, event, details = heapq.heappop(self._events)
                self.tell(event, *details)
            else:
                self.tell(self.core.tick)

    @property
    def steps(self) -> list[Slice]:
        return [step for step in self.given if isinstance(step, Slice)]

    def outcomes(self, job: str, kind: type = Outcome) -> list:
        return [o for _, o in self.sent if o.job == job and isinstance(o, kind)]

    def ended(self, job: str) -> float:
        return max(at for at, outcome in self.sent if outcome.job == job)

    def _compute(self, begun: Slice, seconds: float, result: Result) -> None:
        stint = self.computing[begun] = self.now + seconds, result

        def finish(now: float) -> list[Instruction]:
            if self.computing.get(begun) is not stint:
                return []
            return self.core.finished(begun, self.computing.pop(begun)[1], now)

        self._later(seconds, finish)

    def _later(self, seconds: float, event: Callable, *details: object) -> None:
        heapq.heappush(self._events, (self.now + seconds, next(self._numbers), event, details))

    def _result(self, step: Slice) -> Result:
        if step.works and isinstance(step.works[0].task, ShardRead):
            done = step.works[: self.most_reads]
            cpu = sum(self.slow.get(work.job.name, self.read_cpu) for work in done)
            made = [ShardRuns([_run(work, step)], [], []) for work in done]
            return Result(cpu, max(work.task.size for work in done), made, self.fault(step))
        if not step.chunks:
            cpu = self.slow.get(step.works[0].job.name) if step.works else None
            kind = type(step.works[0].task) if step.works else None
            product = {Reduce: Partition(NOTHING, []), Gather: {}}.get(kind, NOTHING)
            return Result(cpu or self.read_cpu, 0, [product], self.fault(step))
        products = [_run(work, step) for work in step.works]
        chunks = len(step.chunks)
        if self.is_wide:
            done = ChunkSet(chunk.id for chunk in step.chunks)
            products = [Held("id", "w", done, self.held_rows) for _ in products]
        cpu = chunks * sum(self.slow.get(work.job.name, self.chunk_cpu) for work in step.works)
        return Result(cpu, self.chunk_bytes * chunks, products, self.fault(step))


def _run(work: Work, step: Slice) -> Run:
    fresh, before = ChunkSet(c.id for c in step.chunks), work.run.chunks if work.run else ChunkSet()
    assert not fresh & before
    return Run(fresh | before, NOTHING)
