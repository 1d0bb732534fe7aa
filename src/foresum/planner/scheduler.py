"""The scheduler of a group: a planner's stand-in among some tens of workers.

It is given a scan or a read that is already shared out among its members. It passes each its share,
looks after them with the planner's own `Scans` and `Reads`, and has their results merged. So
the planner hears once from a group where it would have heard from every member.

It keeps nothing durable and decides nothing about a job. Like the planner it has no sockets and no
clock of its own: events only mark a job, and `step` does the work.
"""

from collections.abc import Callable
from math import inf
from typing import Protocol

from cachetools import LRUCache
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.groups import (
    KNOWN_TABLES,
    Delegation,
    GroupLoad,
    GroupOutcome,
    GroupReport,
    MemberLoad,
)
from foresum.model.machine import Hello
from foresum.model.table import Chunk
from foresum.model.tasks import Assign, Brief, Outcome, Recall, Released, Report, Scan, Urgency
from foresum.model.tuning import Tuning
from foresum.planner.delegated import DelegatedRead, DelegatedScan, Site
from foresum.scheduler.dispatch import Dispatcher, WorkerOutlet
from foresum.scheduler.pacing import Pace
from foresum.scheduler.pool import Machine, Pool

SURPRISE, LEAST_SURPRISE = 0.25, 0.02
"""A member's load is reported if it is off by this share of its wait, and so many seconds more."""


class SchedulerOutlet(WorkerOutlet, Protocol):
    def to_planner(self, outcome: GroupOutcome) -> None: ...


class GroupJob:
    """A job's stage, as a scheduler knows it."""

    def __init__(self, scheduler: "Scheduler", name: str, brief: Brief) -> None:
        self._scheduler, self._name, self._born = scheduler, name, scheduler.clock()
        self.dispatcher = Dispatcher(
            name, brief, scheduler.pool, scheduler.outlet, scheduler.tuning
        )
        self.site = Site(self.dispatcher, scheduler.clock, self._report)
        self.tasks: dict[int, DelegatedScan | DelegatedRead] = {}
        """By the planner's number."""
        self._checking = Pace(scheduler, 1.0)
        self.wake = 0.0

    def hear(self, machine: Machine, outcome: Outcome, now: float) -> None:
        self.wake = 0.0
        self.dispatcher.hear(machine, outcome, now)

    def lose(self, machine: Machine, now: float) -> None:
        self.wake = 0.0
        self.dispatcher.lose(machine, now)

    def step(self, now: float) -> None:
        tuning = self._scheduler.tuning.planner
        if now >= self._checking.next:
            with self._checking.spending():
                self.dispatcher.check(now)
            gap = min(tuning.check_gap * (now - self._born), tuning.longest_check_gap)
            self._checking.keep_within(max(gap, 4 * tuning.least_check_gap), tuning.longest_pause)
        wakes = [task.step(now) for task in self.tasks.values()]
        self.tasks = {number: task for number, task in self.tasks.items() if not task.is_over}
        self.wake = min([self._checking.next, *wakes]) if self.tasks else inf

    def _report(self, outcome: Callable[..., GroupOutcome]) -> None:
        self._scheduler.outlet.to_planner(outcome(job=self._name))


class Scheduler:
    def __init__(self, outlet: SchedulerOutlet, clock: Callable[[], float], tuning: Tuning) -> None:
        self.outlet, self.clock, self.tuning = outlet, clock, tuning
        self.pool = Pool(tuning.planner, least_stretch=tuning.groups.stretch)
        self.jobs: dict[str, GroupJob] = {}
        self._tables: LRUCache[str, dict[int, Chunk]] = LRUCache(KNOWN_TABLES)
        self._told: dict[str, tuple[float, float, float]] = {}
        """By member that answers: when the planner was last told that its queues will be empty."""
        self._revision = 0
        self._spent: dict[str, float] = {}

    def crowd(self) -> int:
        return len(self.jobs)

    @property
    def is_busy(self) -> bool:
        return any(job.tasks for job in self.jobs.values())

    def receive(self, delegation: Delegation) -> None:
        order = delegation.order
        if isinstance(order, Assign) and order.brief is not None:
            self.jobs[order.job] = GroupJob(self, order.job, order.brief)
        job = self.jobs[order.job]
        job.wake = 0.0
        if isinstance(order, Assign):
            job.dispatcher.is_urgent, job.dispatcher.need = bool(order.urgent), order.need
            job.tasks[order.number] = self._begin(job.site, order, delegation)
        elif isinstance(order, Recall):
            if task := job.tasks.get(order.number):
                task.give_back(order.count)
            else:
                self.outlet.to_planner(Released(ChunkSet(), job=order.job, number=order.number))
        elif isinstance(order, Urgency):
            job.dispatcher.demote(order.need)
        else:
            self.jobs.pop(order.job).dispatcher.dismiss(is_over=order.is_over)

    def hear(self, hello: Hello, report: Report) -> None:
        """A member joins with its first report."""
        now = self.clock()
        if hello.name not in self.pool.machines:
            self.pool.join(hello, now)
        machine = self.pool.machines[hello.name]
        for name, cost in report.spent.items():
            self._spent[name] = self._spent.get(name, 0.0) + cost
        for outcome in report.outcomes:
            if job := self.jobs.get(outcome.job):
                job.hear(machine, outcome, now)
        self.pool.hear(hello.name, report, now)

    def leave(self, name: str) -> None:
        if machine := self.pool.leave(name):
            for job in self.jobs.values():
                job.lose(machine, self.clock())

    def report(self, group: int, outcomes: list[GroupOutcome]) -> GroupReport:
        """The next one, which must be sent."""
        spent, self._spent = self._spent, {}
        return GroupReport(group, outcomes, self._loads(), spent)

    def _loads(self) -> GroupLoad:
        now, surprises = self.clock(), []
        usable, told, self._told = self.pool.usable(now), self._told, {}
        speed = early = sweep = urgent = 0.0
        for name, machine in usable.items():
            frees = machine.early_free, machine.sweep_free, machine.urgent_free
            waits = [max(0.0, free - now) for free in frees]
            speed, own = speed + machine.speed, machine.speed
            early, sweep = early + own * waits[0], sweep + own * waits[1]
            urgent += own * waits[2]
            was = self._told[name] = told.get(name, (-inf, -inf, -inf))
            errors = (
                abs(max(0.0, old - now) - wait) - SURPRISE * wait
                for old, wait in zip(was, waits, strict=True)
            )
            if max(errors) > LEAST_SURPRISE:
                self._told[name] = frees
                surprises.append(
                    MemberLoad(
                        name, waits[0], waits[1], waits[2], machine.users, machine.speed_ratio
                    )
                )
        speed = speed or 1.0
        whole = MemberLoad("", early / speed, sweep / speed, urgent / speed, 0, speed)
        self._revision += (is_new := told.keys() != usable.keys())
        return GroupLoad(whole, surprises, self._revision, list(usable) if is_new else None)

    def step(self) -> float:
        """Do a little of what is due, the longest waiting first. Returns the time of the next."""
        began = self.clock()
        self.pool.usable(began)  # before any job judges a member to be silent
        for name in [name for name, job in self.jobs.items() if job.wake <= began]:
            job = self.jobs[name] = self.jobs.pop(name)
            job.step(self.clock())
            if self.clock() - began > self.tuning.planner.step:
                break
        return min([self.pool.do_chore(), *(job.wake for job in self.jobs.values())])

    def _begin(
        self, site: Site, order: Assign, delegation: Delegation
    ) -> DelegatedScan | DelegatedRead:
        if not isinstance(order.task, Scan):
            site.dispatcher.addresses |= order.peers
            return DelegatedRead(site, order, delegation.shares)
        known = self._tables[delegation.table] = self._tables.get(delegation.table, {})
        known.update((chunk.id, replace(chunk, block=None)) for chunk in order.task.chunks)
        chunks = {id: known[id] for share in delegation.shares.values() for id in share}
        chunks |= {id: replace(known[id], block=block) for id, block in delegation.blocks.items()}
        return DelegatedScan(site, order, delegation, chunks)
