"""Drives a worker's core through made-up time, with steps that cost what a test says."""

import heapq
from collections.abc import Callable, Iterable
from itertools import count
from math import inf

import pyarrow as pa

from foresum.model.codec import ChunkSet
from foresum.model.machine import UNTHROTTLED, MachineClass
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.synopsis import Pack
from foresum.model.table import Chunk, Layout
from foresum.model.tasks import Assign, Brief, Forget, Held, Lane, Outcome, Read, Recall, Scan, Task
from foresum.worker.core import Core
from foresum.worker.work import Inputs, Instruction, Prepare, Result, Send, Slice, Work

NOTHING = pa.table({})
PLAN = Plan("events", ("x",), None, (), (), ())


def scan(ids: Iterable[int], report_every: float = 100.0) -> Scan:
    return Scan([Chunk(i, f"{i}.parquet", "print", 64_000_000) for i in ids], report_every, 1000)


def read(rows: int = 1000) -> Read:
    return Read([Pack("pack", "estimate", 0, ChunkSet(), rows, rows, ())], 0.1, ChunkSet())


class Rig:
    def __init__(self, machine: MachineClass = UNTHROTTLED) -> None:
        self.core, self.now = Core(machine), 0.0
        self.chunk_cpu, self.chunk_bytes, self.read_cpu = 0.025, 0, 0.004
        self.held_chunks = 0
        """For each chunk. At 0, runs are small."""
        self.held_rows = 1
        self.fault: Callable[[Slice], Exception | None] = lambda _: None
        self.sent: list[tuple[float, Outcome]] = []
        self.given: list[Instruction] = []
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
    ) -> int:
        number = next(self._numbers)
        brief = Brief(user, float(number), plan, Layout("parquet", ()), {}, 2)
        self.send(Assign(job, number, lane, task, brief), origin)
        return number

    def send(self, order: Assign | Recall | Forget, origin: int = 0) -> None:
        self.tell(self.core.receive, origin, order)

    def tell(self, event: Callable, *details: object) -> None:
        for instruction in event(*details, self.now):
            self.given.append(instruction)
            match instruction:
                case Send(outcome=outcome):
                    self.sent.append((self.now, outcome))
                case Prepare(work):
                    self._later(0.0, self.core.prepared, work, Inputs({}, []))
                case Slice():
                    result = self._result(instruction)
                    self._later(result.cpu, self.core.finished, instruction.slot, result)

    def run(self, until: float = inf) -> None:
        while True:
            due = self._events[0][0] if self._events else inf
            soonest = min(due, self.core.wake_at())
            if soonest == inf or soonest > until:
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

    def _later(self, seconds: float, event: Callable, *details: object) -> None:
        heapq.heappush(self._events, (self.now + seconds, next(self._numbers), event, details))

    def _result(self, step: Slice) -> Result:
        if not step.chunks:
            return Result(self.read_cpu, 0, [NOTHING], self.fault(step))
        products = [_run(work, step) for work in step.works]
        chunks = len(step.chunks)
        if self.held_chunks:  # the most that fit in memory
            chunks = min(chunks, self.held_chunks)
            done = ChunkSet(chunk.id for chunk in step.chunks[:chunks])
            products = [Held("id", "w", done, self.held_rows) for _ in products]
        cpu = self.chunk_cpu * chunks * len(step.works)
        return Result(cpu, self.chunk_bytes * chunks, products, self.fault(step))


def _run(work: Work, step: Slice) -> Run:
    fresh, before = ChunkSet(c.id for c in step.chunks), work.run.chunks if work.run else ChunkSet()
    assert not fresh & before
    return Run(fresh | before, NOTHING)
