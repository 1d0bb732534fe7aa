"""One planner's view of the workers: how fast each is, how busy, and whether it still answers.

Other planners use the same workers, and nothing is agreed with them. The view is a prediction
that each report corrects, so being wrong costs time and never an answer.
"""

from bisect import insort
from collections import Counter, deque
from collections.abc import Sized
from math import exp, inf
from operator import attrgetter
from statistics import median_low

from foresum.model.costs import machine_seconds
from foresum.model.machine import Hello, MachineClass
from foresum.model.messages.tasks import Report
from foresum.model.tuning import PlannerTuning
from foresum.scheduler.machines import Cell, Machine, Queue
from foresum.scheduler.pacing import Steps, step_on
from foresum.scheduler.placement import sample
from foresum.scheduler.recruits import Recruits

LOSSES_KEPT, TOGETHER = 8, 0.1
NEARLY_IDLE = 0.005
FEW_JOBS, POOL_CROWD = 3, 36
"""Among many planners, the first number of jobs is a crowd if they would have the second in all."""
POLLED, POLL_GAP = 32, 0.05
"""The usual wait is that of about so many machines, and is looked up again after so long."""
PACE_GAP, LEAST_PACE, MOST_PACE = 0.25, 0.1, 2.0
"""Paces are compared so often, and count as between these multiples of the usual one."""
SURVEY_GAP_EACH = 3e-5
"""The seconds between searches for idle machines, for each machine in the pool."""


class DuplicateBudget:
    """Duplicates add to a load that may be why tasks are late, so they get only a share of it."""

    def __init__(self, tuning: PlannerTuning, machines: Sized) -> None:
        self._tuning, self._machines = tuning, machines
        self._surplus = self._at = 0.0
        """Beyond the reserve. Earnings and debts fade alike."""

    def earn(self, items: int, now: float) -> None:
        """So many chunks or packs have been handed out for the first time."""
        self._fade(now)
        self._surplus += self._tuning.duplicate_share * items

    def has_room(self, now: float) -> bool:
        self._fade(now)
        return self._surplus > -self._tuning.duplicate_memory * len(self._machines)

    def spend(self, items: int) -> None:
        self._surplus -= items

    def _fade(self, now: float) -> None:
        self._surplus *= exp(min(0.0, self._at - now) / self._tuning.duplicate_memory)
        self._at = now


class Pool:
    def __init__(self, tuning: PlannerTuning, least_stretch: float = 1.0) -> None:
        self._tuning, self._least_stretch = tuning, least_stretch
        self.machines: dict[str, Machine] = {}
        self.names: list[str] = []
        """Of the machines, in order."""
        self.first_met = inf
        """When the first worker joined. The others that were up then do so a moment later."""
        self._losses = deque[float](maxlen=LOSSES_KEPT)
        """When workers have lately left. Those that leave together count once."""
        self.cells: dict[str, Cell] = {}
        """By relay."""
        self.planners = 1
        """So many share these workers."""
        self.is_crowded = False
        """Whether it has cells, and the planner has so many jobs that their relays are busy."""
        self.chores: deque[Steps[None]] = deque()
        """What jobs that have ended have yet to tell the workers."""
        self.recruits = Recruits(self.cells)
        self.duplicates = DuplicateBudget(tuning, self.machines)
        self._usable: dict[str, Machine] = {}
        self._speed: tuple[object, float] = None, 0.0
        self._classes = Counter[MachineClass]()
        self._idle: dict[Queue, tuple[float, list[Machine]]] = {}
        """When to search again, and the machines that were last found idle."""
        self._usable_until = self._paced_until = -inf
        self._usual_wait = -inf, 0.0

    @property
    def stretch(self) -> float:
        """A job may have tasks on every worker, so in a large pool they report less often."""
        return min(
            max(len(self.machines) / self._tuning.quick_pool, self._least_stretch),
            self._tuning.most_stretch,
        )

    @property
    def silence(self) -> float:
        """After which a worker that has work is no longer counted on."""
        return self._tuning.silence * self.stretch

    def join(self, hello: Hello, now: float) -> None:
        self.first_met = min(self.first_met, now)
        self.leave(hello.name)
        insort(self.names, hello.name)
        self._classes[hello.machine] += 1
        self.machines[hello.name] = Machine(hello, now + self._tuning.idle_silence, heard=now)

    def leave(self, name: str) -> Machine | None:
        self._usable_until = -inf
        if name in self.machines:
            self.names.remove(name)
            self._classes -= Counter([self.machines[name].hello.machine])
        return self.machines.pop(name, None)

    def heed_crowd(self, jobs: int, now: float) -> None:
        """A relay's reports cannot show that a crowd which has just come will take its core."""
        least = min(self._tuning.relay_crowd, max(FEW_JOBS, POOL_CROWD / self.planners))
        self.is_crowded = bool(self.cells) and jobs >= least
        self.heed_paces(self.is_crowded, now)

    def heed_paces(self, is_crowded: bool, now: float) -> None:
        """In a crowd, each worker is taken to be as quick as it has been in crowds."""
        if is_crowded == (self._paced_until > -inf) and not -inf < self._paced_until < now:
            return
        self._paced_until, self._speed = now + PACE_GAP if is_crowded else -inf, (None, 0.0)
        machines = self.machines.values()
        paces = [machine.pace for machine in machines if machine.pace]
        usual = median_low(paces) if is_crowded and 2 * len(paces) > len(machines) else 0.0
        for machine in machines:
            machine.cpu = machine.hello.machine.cpu
            if usual and machine.pace and self._tuning.pace_trust:
                share = min(max(machine.pace / usual, LEAST_PACE), MOST_PACE)
                share **= self._tuning.pace_trust
                machine.cpu *= share / machine.speed_ratio
            if is_crowded and machine.name in self.cells:
                machine.cpu = min(machine.cpu, self._tuning.busy_relay_cpu)

    def do_chore(self) -> float:
        """Take one step of the `chores`. Returns when the next is due."""
        if self.chores and not step_on(self.chores[0]):
            self.chores.popleft()
        return 0.0 if self.chores else inf

    def note_loss(self, now: float) -> None:
        if not self.losses_since(now - TOGETHER):
            self._losses.append(now)

    def losses_since(self, then: float) -> int:
        return sum(when >= then for when in self._losses)

    def hear(self, name: str, report: Report, now: float) -> None:
        machine = self.machines[name]
        is_busy = machine.tasks > machine.answered
        silence = self._tuning.silence if is_busy else self._tuning.idle_silence
        if machine.expected < inf:
            machine.expected = now + silence * self.stretch
        machine.owes_report, machine.excused, machine.heard = False, 0.0, now
        machine.take_load(report, now)
        machine.draining = report.draining
        if machine.late_until and not machine.tasks:
            machine.late_until.clear()
        if report.draining == (name in self._usable):
            self._usable_until = -inf

    def forgive(self, seconds: float) -> None:
        """The planner itself was not listening for this long."""
        for machine in (*self.machines.values(), *self.cells.values()):
            machine.expected += seconds
        self._usable_until = -inf

    def await_orders(self, name: str) -> None:
        """Its orders have not left yet, so it need report no more often than when it is idle."""
        silence = self._tuning.idle_silence * self.stretch
        if machine := self.machines.get(name):
            machine.expected = max(machine.expected, machine.heard + silence)

    def expect(self, machine: Machine, until: float) -> None:
        """On a relay's word, count on a worker until then. Later silence has no excuse."""
        machine.is_relayed = True
        if until != machine.expected:
            machine.expected, machine.excused, self._usable_until = until, 0.0, -inf

    def has(self, machine: Machine) -> bool:
        if isinstance(machine, Cell):
            return self.cells.get(machine.relay) is machine
        return self.machines.get(machine.name) is machine

    def lost(self, now: float) -> list[str]:
        """Those whose links should be closed."""
        then = now - self._tuning.give_up
        return [n for n, m in self.machines.items() if then + m.excused > m.expected]

    def idle(self, queue: Queue, now: float) -> list[Machine]:
        """In a large pool, one whose queue has only just run dry may be missed."""
        survey, candidates = self._idle.get(queue, (now, []))
        if now >= survey:
            survey = now + SURVEY_GAP_EACH * len(self.machines)
            candidates = list(self.machines.values())
        soon, free = now + NEARLY_IDLE, attrgetter(f"{queue}_free")
        idle = [m for m in candidates if free(m) <= soon and m.early_free <= soon]
        self._idle[queue] = survey, idle
        return idle

    def usable(self, now: float) -> dict[str, Machine]:
        """Those that answer and are not draining. All jobs share the result: never change it."""
        if now > self._usable_until:
            self._excuse_correlated_silence(now)
            machines = self.machines.items()
            self._usable = {name: m for name, m in machines if now <= m.expected and not m.draining}
            expected = (machine.expected for machine in self._usable.values())
            self._usable_until = min([now + self.silence, *expected])
        return self._usable

    def speed(self, now: float) -> float:
        """Of the usable machines together, as of when those were last listed."""
        if self._speed[0] is not (usable := self.usable(now)):
            self._speed = usable, sum(machine.speed for machine in usable.values())
        return self._speed[1]

    def usual_wait(self, now: float) -> float:
        """The seconds of urgent work on the middle worker, but for very large jobs."""
        if now > self._usual_wait[0] + POLL_GAP:
            waits = [m.wait("early", now) for m in sample(self.usable(now), POLLED, 0).values()]
            self._usual_wait = now, median_low(waits or [0.0])
        return self._usual_wait[1]

    def work(self, cpu: float, size: float) -> float:
        """The seconds of a full core that so much computing and reading are worth on this pool."""
        classes = self._classes.items()
        pace = sum(count / (machine_seconds(kind, cpu, size) or inf) for kind, count in classes)
        return sum(count * kind.cpu for kind, count in classes) / pace if pace else cpu

    def _excuse_correlated_silence(self, now: float) -> None:
        """To duplicate the work of all that a full network keeps quiet would only fill it more."""
        soon = now + self.silence / 2
        quiet = [m for m in self._usable.values() if not m.is_relayed and m.is_silent(soon)]
        many = self._tuning.correlated_share * len(self.machines)
        if len(quiet) > max(self._tuning.correlated_least, many):
            for machine in quiet:
                machine.excused += soon - machine.expected
                machine.expected = soon
