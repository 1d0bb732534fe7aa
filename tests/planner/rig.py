"""A planner whose workers and coordinator are played by the test, one message at a time."""

from foresum.model.codec import ChunkSet
from foresum.model.config import Limits
from foresum.model.job import ANSWERS_EDITION, Job, Request
from foresum.model.machine import CLASSES, Hello
from foresum.model.messages.control import Conclude, Publish
from foresum.model.messages.custody import FindRuns
from foresum.model.messages.tasks import (
    Assign,
    Failed,
    Holding,
    Recall,
    Released,
    Report,
    Scan,
    Scanned,
)
from foresum.model.snapshot import Manifest
from foresum.model.tuning import Tuning
from foresum.planner import Computation, Inputs, Planner, prepare
from simulation.cluster import table_of
from simulation.counting import Counting, Query

KEY = "j/1"


class Rig:
    """Its one job can never be ready early, so it goes straight to the sweep."""

    def __init__(self, chunks: int, holders: tuple[str, ...] = (), **workers: str) -> None:
        table = table_of([64_000_000] * chunks, lambda: holders)
        self.load = Counting(table, None, {"q": Query(needs=None)})
        self.now, self.backlogs = 0.0, dict.fromkeys(workers, 0.0)
        self.exact_work = 0.0
        """The seconds of ready jobs' work on every worker, beside `backlogs`."""
        self.sent: list[tuple[str, object]] = []
        self.computations: list[Computation] = []
        self.told: list[Publish | Conclude] = []
        self.bills = []
        self.owed: list[tuple[str, Holding]] = []
        """The workers' answers to a new owner: they hold nothing."""
        self.planner = Planner(self, lambda: self.now, Tuning(), Limits())
        for name, kind in workers.items():
            self.planner.join(Hello(name, name, CLASSES[kind]))
        self.planner.pool.first_met = -60.0

    def to_worker(self, name, message) -> None:
        self.sent.append((name, message))
        if isinstance(message, FindRuns):
            self.owed.append((name, Holding([], job=message.job, number=message.number)))

    def to_coordinator(self, message) -> None:
        self.told.append(message)

    def to_executor(self, computation) -> None:
        self.computations.append(computation)

    def bill(self, bill) -> None:
        self.bills.append(bill)

    def withdraw(self, job) -> None:
        self.computations.clear()

    def start(self, last: Manifest | None = None, **ask) -> "Rig":
        job = Job("j", "ann", 0.0, Request("q", **ask), "t", None, edition=ANSWERS_EDITION)
        with self.load.installed():
            inputs = Inputs(job, 1, last, self.load.table, self.load.synopsis, {}, 0.0)
            resumed = inputs.resume.chunks if inputs.resume else ChunkSet()
            self.planner.start(inputs, prepare(self.load.engine, inputs.source, resumed))
        self.wait(0.05)
        return self

    def wait(self, seconds: float = 0.05, silent=()) -> None:
        """Let time pass, with heartbeats from all workers but the silent ones."""
        until = self.now + seconds
        with self.load.installed():
            while self.now < until:
                self.planner.step()
                while self.owed:
                    self.report(*self.owed.pop())
                self.compute()
                self.answer_snapshot()
                self.now += 0.01
                for name in self.planner.pool.machines.keys() - set(silent):
                    self.report(name)

    def compute(self) -> None:
        while self.computations:
            asked = self.computations.pop(0)
            self.planner.computed(asked, asked.function(self.load.engine, *asked.args), None)

    def answer_snapshot(self) -> None:
        self.planner.acknowledge("j", 1)

    def report(self, name: str, *outcomes) -> None:
        urgent = self.backlogs[name]
        backlog = urgent + self.exact_work
        with self.load.installed():
            self.planner.hear(name, Report([*outcomes], 0.0, backlog, False, urgent))

    def scans(self, name: str) -> list[Assign]:
        orders = [order for to, order in self.sent if to == name and isinstance(order, Assign)]
        return [order for order in orders if isinstance(order.task, Scan)]

    def assignments(self, name: str) -> list[list[int]]:
        return [[chunk.id for chunk in order.task.chunks] for order in self.scans(name)]

    def recalls(self, name: str) -> list[int]:
        return [order.count for to, order in self.sent if to == name and isinstance(order, Recall)]

    def scanned(self, name: str, chunks: list[int], task: int = -1) -> None:
        plan = self.load.compile(None, Request("q"), "t")
        run = self.load.scan(plan, [self.load.table.by_id[chunk] for chunk in chunks])
        self.report(name, Scanned(run, job=KEY, number=self.scans(name)[task].number))

    def released(self, name: str, chunks: list[int]) -> None:
        self.report(name, Released(ChunkSet(chunks), job=KEY, number=self.scans(name)[-1].number))

    def cannot_read(self, name: str, chunk: int) -> None:
        number, message = self.scans(name)[-1].number, f"{chunk}.parquet is corrupt"
        self.report(name, Failed("chunk", message, chunk, job=KEY, number=number))
        self.wait()

    @property
    def last(self) -> Manifest:
        return [order.manifest for order in self.told if isinstance(order, Publish)][-1]

    @property
    def counted(self) -> list[int]:
        """The chunks in the last snapshot's state, as often as each went in."""
        return sorted(self.last.answer.cells.states[0].counted)
