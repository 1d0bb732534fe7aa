"""The scheduler of a cell: the planners' stand-in among some tens of workers.

It is given a scan or a read that is already shared out among its members. It passes each its share,
looks after them with the planner's own `Scans` and `Reads`, and has their results merged. So
the planner hears once from a cell where it would have heard from every member.

It keeps nothing durable and decides nothing about a job. Like the planner it has no sockets and no
clock of its own: events only mark a job, and `step` does the work.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from math import inf

from cachetools import LRUCache
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.messages.cells import (
    KNOWN_TABLES,
    CellLoad,
    CellOutcome,
    CellReport,
    Delegation,
    MemberLoad,
)
from foresum.model.messages.tasks import (
    Assign,
    CellWaits,
    JobSpec,
    Outcome,
    Recall,
    Released,
    Report,
    Scan,
    ShardRead,
    Urgency,
)
from foresum.model.table import Chunk
from foresum.model.tuning import Tuning
from foresum.planner.cells.delegated import DelegatedRead, DelegatedScan, DelegatedShards, Site
from foresum.scheduler.critical_path import Path, Trail
from foresum.scheduler.dispatch import Dispatcher, WorkerOutlet
from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import Pace
from foresum.scheduler.pool import Pool

SURPRISE, LEAST_SURPRISE = 0.25, 0.02
"""A member's load is reported if it is off by this share of its wait, and so many seconds more."""
SPEED_SURPRISE = 0.05
PAYERS_KEPT = 8192
Delegated = DelegatedScan | DelegatedRead | DelegatedShards


@dataclass(eq=False)
class Client:
    """A planner, for as long as its link lasts."""

    send: Callable[[CellOutcome], None]
    jobs: dict[str, "CellJob"] = field(default_factory=dict)
    tables: LRUCache[str, dict[int, Chunk]] = field(default_factory=lambda: LRUCache(KNOWN_TABLES))
    told: dict[str, tuple[float, float, float]] = field(default_factory=dict)
    """By member that answers: when the planner was last told that its queues will be empty."""
    told_speeds: dict[str, float] = field(default_factory=dict)
    spent: dict[str, float] = field(default_factory=dict)


class CellJob:
    """A job's stage, as a scheduler knows it."""

    def __init__(self, scheduler: "Scheduler", client: Client, name: str, spec: JobSpec) -> None:
        self._client = client
        self._scheduler, self._name, self._born = scheduler, name, scheduler.clock()
        self.dispatcher = Dispatcher(name, spec, scheduler.pool, scheduler.outlet, scheduler.tuning)
        self.dispatcher._numbers = scheduler.numbers
        self.site = Site(self.dispatcher, scheduler.clock, self._report)
        self.tasks: dict[int, Delegated] = {}
        self._trails: dict[int, Trail] = {}
        """These two are by the planner's number."""
        self._checking = Pace(scheduler, 1.0)
        self.wake = 0.0

    def begin(self, order: Assign, delegation: Delegation) -> None:
        self.dispatcher.is_urgent, self.dispatcher.need = bool(order.urgent), order.need
        trail = Trail(Path(self._scheduler.clock()), "relay")
        self.dispatcher.timings.trail = self._trails[order.number] = trail
        self.tasks[order.number] = _begin(self._client, self.site, order, delegation)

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
        wakes = []
        for number, task in self.tasks.items():
            self.dispatcher.timings.trail = self._trails[number]
            wakes.append(task.step(now))
        self.tasks = {number: task for number, task in self.tasks.items() if not task.is_over}
        self.wake = min([self._checking.next, *wakes]) if self.tasks else inf

    def _report(self, outcome: Callable[..., CellOutcome]) -> None:
        made = outcome(job=self._name)
        path = self._trails[made.number].at(self._scheduler.clock())
        self._client.send(replace(made, in_cell=CellWaits(dict(path.parts), path.slowest)))


class Scheduler:
    def __init__(self, outlet: WorkerOutlet, clock: Callable[[], float], tuning: Tuning) -> None:
        self.outlet, self.clock, self.tuning = outlet, clock, tuning
        own = replace(tuning.planner, idle_silence=tuning.planner.silence)  # members always beat
        self.pool = Pool(own, least_stretch=tuning.cells.stretch)
        self.jobs: dict[str, CellJob] = {}
        self.numbers = count()
        """All jobs share these, as one may be dismissed and begun again on the same links."""
        self._payers = LRUCache[str, Client](PAYERS_KEPT)
        self.is_draining = False
        self._cut_short = inf
        """When the last step ended, if it ran out of time."""

    def crowd(self) -> int:
        return len(self.jobs)

    def receive(self, client: Client, delegation: Delegation) -> None:
        order = delegation.order
        if isinstance(order, Assign) and order.spec is not None:
            job = CellJob(self, client, order.job, order.spec)
            self.jobs[order.job], client.jobs[order.job], self._payers[order.job] = job, job, client
        job = client.jobs[order.job]
        job.wake = 0.0
        if isinstance(order, Assign):
            job.begin(order, delegation)
        elif isinstance(order, Recall):
            if task := job.tasks.get(order.number):
                task.give_back(order.count)
            else:
                client.send(Released(ChunkSet(), job=order.job, number=order.number))
        elif isinstance(order, Urgency):
            job.dispatcher.demote(order.need)
        else:
            self._forget(client, order.job, is_over=order.is_over)

    def dismiss(self, client: Client) -> None:
        """Drop a planner's jobs. The members keep their runs for a while."""
        for name in list(client.jobs):
            self._forget(client, name, is_over=False)

    def _forget(self, client: Client, name: str, *, is_over: bool) -> None:
        """All members are told at once, as the job may be begun again on the same links."""
        del self.jobs[name]
        client.jobs.pop(name).dispatcher.dismiss(is_over=is_over)
        while self.pool.chores:
            self.pool.do_chore()

    def hear(self, member: str, report: Report) -> None:
        machine, now = self.pool.machines[member], self.clock()
        for name, cost in report.spent.items():
            if payer := self._payers.get(name):
                payer.spent[name] = payer.spent.get(name, 0.0) + cost
        for outcome in report.outcomes:
            if job := self.jobs.get(outcome.job):
                job.hear(machine, outcome, now)
        self.pool.hear(member, report, now)

    def leave(self, name: str) -> None:
        if machine := self.pool.leave(name):
            for job in self.jobs.values():
                job.lose(machine, self.clock())

    def report(self, client: Client, outcomes: list[CellOutcome]) -> CellReport:
        """The next one, which must be sent."""
        spent, client.spent = client.spent, {}
        return CellReport(outcomes, self._loads(client), spent)

    def _loads(self, client: Client) -> CellLoad:
        now, surprises = self.clock(), []
        usable, told, client.told = self.pool.usable(now), client.told, {}
        speed = early = sweep = urgent = 0.0
        for name, machine in usable.items():
            frees = machine.early_free, machine.sweep_free, machine.urgent_free
            waits = [max(0.0, free - now) for free in frees]
            speed, own = speed + machine.speed, machine.speed
            early, sweep = early + own * waits[0], sweep + own * waits[1]
            urgent += own * waits[2]
            was = client.told[name] = told.get(name, (-inf, -inf, -inf))
            errors = (
                abs(max(0.0, old - now) - wait) - SURPRISE * wait
                for old, wait in zip(was, waits, strict=True)
            )
            drift = abs(machine.speed_ratio - client.told_speeds.get(name, 1.0))
            if max(errors) > LEAST_SURPRISE or drift > SPEED_SURPRISE:
                client.told[name], client.told_speeds[name] = frees, machine.speed_ratio
                rest = machine.users, machine.speed_ratio, max(0.0, machine.reads_free - now)
                surprises.append(
                    MemberLoad(name, waits[0], waits[1], waits[2], *rest, machine.pace)
                )
        speed = speed or 1.0
        whole = MemberLoad("", early / speed, sweep / speed, urgent / speed, 0, speed)
        silent = [name for name, machine in self.pool.machines.items() if machine.is_silent(now)]
        return CellLoad(whole, surprises, silent, self.is_draining)

    def step(self) -> float:
        """Do some of what is due: jobs with news first, and then the longest waiting. Returns the
        time of the next step.

        If the last left work, this one may take as long as the process has since spent on all else.
        Otherwise a relay whose messages fill its turns would hardly schedule at all.
        """
        began, tuning = self.clock(), self.tuning
        seconds = max(tuning.planner.step, min(began - self._cut_short, tuning.cells.longest_step))
        self._cut_short = inf
        self.pool.heed_paces(self.crowd() >= tuning.planner.relay_crowd, began)
        self.pool.usable(began)  # before any job judges a member to be silent
        due = [name for name, job in self.jobs.items() if job.wake <= began]
        for name in sorted(due, key=lambda name: self.jobs[name].wake > 0):
            job = self.jobs[name] = self.jobs.pop(name)
            job.step(self.clock())
            if self.clock() - began > seconds:
                self._cut_short = self.clock()
                break
        return min([inf, *(job.wake for job in self.jobs.values())])


def _begin(client: Client, site: Site, order: Assign, delegation: Delegation) -> Delegated:
    if isinstance(order.task, ShardRead):
        return DelegatedShards(site, order, delegation)
    if not isinstance(order.task, Scan):
        site.dispatcher.addresses |= order.peers
        return DelegatedRead(site, order, delegation.shares)
    known = client.tables[delegation.table] = client.tables.get(delegation.table, {})
    known.update((chunk.id, chunk) for chunk in order.task.chunks)
    chunks = {id: known[id] for share in delegation.shares.values() for id in share}
    return DelegatedScan(site, order, delegation, chunks)
