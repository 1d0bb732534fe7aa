"""Coordinators and their ledger: the real rules over a `MemoryLedger`.

A coordinator applies a rule to its own view, which lags, and sends the change. The change may be
lost, or apply long after its sender gave up or died. Tenures are kept as
`coordinator/jobs/ownership.py` keeps them, and a blob counts as durable once it is put.
"""

from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.detector import FAILOVER_SECONDS
from foresum.coordinator.jobs.store import COMMIT_SECONDS
from foresum.ledger import Change, MemoryLedger, Record, Update, View
from foresum.model.control import Conclude, Publish, Start, Stop
from foresum.model.errors import Fenced
from foresum.model.job import Job, Progress
from foresum.model.snapshot import Manifest
from simulation.checker import Checker
from simulation.planners import Acknowledged, PlannerNode
from simulation.world import End, Node, Routine, World

LEDGER = "ledger"
TICK = 0.25
Rule = Callable[[View], Change | None]


class Quorum:
    """What a majority holds."""

    def __init__(self, world: World, checker: Checker, members: list[str]) -> None:
        self.members = members
        self.history: list[Update] = []
        self.jobs: dict[str, Job] = {}
        self.blobs: dict[str, Publish] = {}
        self.troubles = 0
        """While there are any, commits are slow or lost."""
        self._world, self._checker, self._ledger = world, checker, MemoryLedger()

    def send(self, sender: str, change: Change) -> float:
        """Returns how long the sender waits, for an answer or for its timeout."""
        world, chance = self._world, self._world.random
        seconds = chance.uniform(0, 3) if self.troubles else 2 * world.latency()
        if (sender, LEDGER) in world.cuts or (self.troubles and chance.random() < 0.2):
            return COMMIT_SECONDS
        world.after(seconds, None, self._apply, change, seconds > COMMIT_SECONDS)
        is_answered = (LEDGER, sender) not in world.cuts
        return min(seconds + world.latency(), COMMIT_SECONDS) if is_answered else COMMIT_SECONDS

    def _apply(self, change: Change, is_late: bool) -> None:
        world = self._world
        if (update := self._ledger.propose(*change)) is None:
            world.note("a commit lost its race")
            return
        world.note("a commit applied after its timeout" if is_late else "a commit", *change.put)
        self._checker.committing(self._ledger.records, update, self.blobs)
        self._ledger.apply(update)
        self.history.append(update)
        for name in self.members:
            lag = world.random.uniform(0, 2) if self.troubles else world.latency()
            world.nodes[name].later(lag, world.nodes[name].catch_up, update.revision)


@dataclass(eq=False)
class Tenure:
    job: Job
    epoch: int
    planner: End | None = None
    is_recorded: bool = False
    chores: deque[Routine] = field(default_factory=deque)
    """They run one at a time."""


class Coordinator(Node):
    def __init__(
        self,
        world: World,
        name: str,
        quorum: Quorum,
        checker: Checker,
        planners: Mapping[str, Callable[[], PlannerNode]],
    ) -> None:
        super().__init__(world, name)
        self.view: dict[str, Record] = {}
        self.running: dict[str, Progress] = {}
        self.tenures: dict[str, Tenure] = {}
        self._quorum, self._checker, self._spawners = quorum, checker, planners
        self._seat = quorum.members.index(name), len(quorum.members)
        self._revision = self._spent = 0
        self._heard: dict[str, float] = dict.fromkeys([*quorum.members, *planners], world.now)
        for planner in planners:
            self._spawn(planner)
        self.later(TICK * world.random.random(), self._tick)

    def submit(self, job: Job) -> None:
        if job.id not in self.tenures and rules.PROGRESS + job.id not in self.view and self.ends:
            tenure = self._open(job, 0)
            self._queue(tenure, self._begin(tenure))

    def cancel(self, job: str) -> None:
        self.follow(self._settle(None, lambda view: rules.cancel(view, job, self.world.now)))

    def adopt(self, id: str) -> None:
        if id in self.running and id not in self.tenures:
            tenure = self._open(self._quorum.jobs[id], self.running[id].epoch)
            self._queue(tenure, self._adopt(tenure, self.running[id].epoch))

    def catch_up(self, revision: int | None = None) -> None:
        if (LEDGER, self.name) in self.world.cuts:
            return
        for update in self._quorum.history[self._revision : revision]:
            self._revision = update.revision
            self.view |= {key: record for key, record in update.records.items() if record}
            for key in update.records:
                if key.startswith(rules.PROGRESS):
                    self._follow(key.removeprefix(rules.PROGRESS))

    def receive(self, end: End, order: Any) -> None:
        id = order.manifest.job if isinstance(order, Publish) else order.job
        tenure = self.tenures.get(id)
        if tenure is None or tenure.epoch != order.epoch:
            end.send(Stop(id, order.epoch))
        elif isinstance(order, Publish):
            self._queue(tenure, self._publish(tenure, end, order))
        else:
            self._queue(tenure, self._conclude(tenure, order))

    def part(self, end: End) -> None:
        self._leave(end)
        self.later(0.3, self._spawn, end.far.node.name)

    def _spawn(self, name: str) -> None:
        planner = self._spawners[name]()
        planner.coordinator = self.dial(planner).far

    def _tick(self) -> None:
        world, now = self.world, self.world.now
        if not self._quorum.troubles:
            self.catch_up()
        for name in self._heard:
            if world.answers(self.name, name) and world.connects(name, LEDGER):
                self._heard[name] = now
        for end in self.ends:
            if now - self._heard[end.far.node.name] >= FAILOVER_SECONDS:
                self._leave(end)
        fit = [name for name in self._quorum.members if self._heard[name] == now]
        for id, progress in self.running.items() if self.name in fit and self._answering() else ():
            is_orphan = now - self._heard[progress.owner] >= FAILOVER_SECONDS
            if progress.owner == self.name or (is_orphan and rules.heir(id, fit) == self.name):
                self.adopt(id)
        self.later(TICK, self._tick)

    def _answering(self) -> list[End]:
        now = self.world.now
        return [end for end in self.ends if now - self._heard[end.far.node.name] < FAILOVER_SECONDS]

    def _leave(self, planner: End) -> None:
        for tenure in [t for t in self.tenures.values() if t.planner is planner]:
            if not tenure.is_recorded:
                self._spent = max(self._spent, tenure.epoch)
            self._drop(tenure)

    def _begin(self, tenure: Tenure) -> Routine:
        job, epoch = tenure.job, tenure.epoch
        self._start(tenure, None)
        yield from self._settle(tenure, lambda v: rules.create(v, job, self.name, epoch, 0))
        self._confirm(tenure)
        if self.tenures.get(job.id) is not tenure:
            self._spent = max(self._spent, epoch)

    def _adopt(self, tenure: Tenure, after: int) -> Routine:
        id, epoch = tenure.job.id, tenure.epoch
        yield from self._settle(tenure, lambda v: rules.adopt(v, id, after, self.name, epoch))
        self._confirm(tenure)
        self._require(tenure)
        last = rules.stored(self.view, id, self.running[id].version)
        yield self.world.latency()
        self._require(tenure)
        self._start(tenure, self._quorum.blobs[last.manifest].manifest if last else None)

    def _start(self, tenure: Tenure, last: Manifest | None) -> None:
        if not (planners := self._answering()):
            raise Fenced("no planner answers")
        busy = [t.planner for t in self.tenures.values()]
        tenure.planner = min(planners, key=busy.count)
        tenure.planner.send(Start(tenure.job, tenure.epoch, last))

    def _publish(self, tenure: Tenure, planner: End, order: Publish) -> Routine:
        manifest, blob = order.manifest, f"blob-{next(self.world.numbers)}"
        yield 3 * self.world.latency()
        self._quorum.blobs[blob] = order
        facts = order.epoch, manifest, blob
        yield from self._settle(tenure, lambda v: rules.publish(v, *facts, self.world.now))
        planner.send(Acknowledged(manifest.job, order.epoch, manifest.version))

    def _conclude(self, tenure: Tenure, order: Conclude) -> Routine:
        facts = order.job, order.epoch, order.state, order.message
        yield from self._settle(tenure, lambda v: rules.conclude(v, *facts, self.world.now))

    def _settle(self, tenure: Tenure | None, rule: Rule) -> Routine:
        """Like `JobStore.settle`, it goes on for a few tries after the tenure is dropped."""
        tries = 0
        while change := rule(self.view):
            if tenure is not None and tries % 4 == 0:
                self._require(tenure)
            tries += 1
            yield self._quorum.send(self.name, change)
            self.catch_up()

    def _queue(self, tenure: Tenure, chore: Routine) -> None:
        tenure.chores.append(chore)
        if len(tenure.chores) == 1:
            self.follow(self._work(tenure))

    def _work(self, tenure: Tenure) -> Routine:
        yield 0.0
        try:
            while tenure.chores:
                self._require(tenure)
                yield from tenure.chores[0]
                tenure.chores.popleft()
        except Fenced:
            self.world.note("an owner was fenced", self.name, tenure.job.id, tenure.epoch)
            self._drop(tenure)
            if tenure.planner:
                tenure.planner.send(Stop(tenure.job.id, tenure.epoch))

    def _open(self, job: Job, after: int) -> Tenure:
        epoch = rules.next_epoch(max(after, self._spent), *self._seat)
        self.tenures[job.id] = Tenure(job, epoch)
        return self.tenures[job.id]

    def _require(self, tenure: Tenure) -> None:
        if self.tenures.get(tenure.job.id) is not tenure:
            raise Fenced("the tenure was dropped")

    def _confirm(self, tenure: Tenure) -> None:
        tenure.is_recorded = True
        self._follow(tenure.job.id)

    def _follow(self, id: str) -> None:
        progress = rules.progress_of(self.view, id)
        assert progress is not None
        self.running[id] = progress
        if progress.state != "running":
            del self.running[id]
        self._checker.offered(id, progress)
        tenure = self.tenures.get(id)
        if tenure and tenure.is_recorded:
            if progress.epoch != tenure.epoch:
                self._drop(tenure)
            elif progress.state != "running":
                self._drop(tenure, tell_planner=progress.state != "exact")

    def _drop(self, tenure: Tenure, tell_planner: bool = True) -> None:
        if self.tenures.get(tenure.job.id) is tenure:
            del self.tenures[tenure.job.id]
            if tenure.planner and tell_planner:
                tenure.planner.send(Stop(tenure.job.id, tenure.epoch))
