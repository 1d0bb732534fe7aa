"""One planner's view of the workers: how fast each is, how busy, and whether it still answers.

Other planners use the same workers, and nothing is agreed with them. The view is a prediction
that each report corrects, so being wrong costs time and never an answer.
"""

from dataclasses import dataclass
from math import inf

from foresum.model.machine import Hello
from foresum.model.tasks import Lane, Report

SILENCE = 0.7
"""Seconds without a report, from a worker that has work, before that work is done elsewhere."""
IDLE_SILENCE = 2.0
GIVE_UP = 10.0
"""The seconds past a worker's due report at which its link is closed."""
CORRELATED_LEAST, CORRELATED_SHARE = 8, 0.25
"""When more machines than both of these fall quiet together, the network is the likely cause."""
QUICK_POOL, MOST_STRETCH = 250, 4.0
NEARLY_IDLE = 0.005
SURVEY_GAP_EACH = 3e-5
"""The seconds between searches for idle machines, for each machine in the pool."""


@dataclass(slots=True, eq=False)
class Machine:
    hello: Hello
    expected: float
    """When its next report is overdue."""
    excused: float = 0.0
    """How much of that time it was lent, for being one of many that were quiet."""
    speed_ratio: float = 1.0
    """Its measured speed over its class's."""
    early_free: float = 0.0
    sweep_free: float = 0.0
    reads_free: float = 0.0
    """These three are the times at which its queues should be empty."""
    tasks: int = 0
    """Unfinished, from this planner."""
    owes_report: bool = False
    """Whether it has been given a task since it last reported."""
    draining: bool = False
    over_quota: tuple[str, ...] = ()

    @property
    def name(self) -> str:
        return self.hello.name

    @property
    def speed(self) -> float:
        return self.hello.machine.cpu * self.speed_ratio

    def is_silent(self, now: float) -> bool:
        return now > self.expected

    def take_task(self, now: float, stretch: float) -> None:
        """Only a report earns more time: giving up on one task and sending another does not."""
        if not (self.tasks or self.owes_report):
            self.expected = now + SILENCE * stretch
        self.tasks, self.owes_report = self.tasks + 1, True

    def wait(self, lane: Lane, now: float) -> float:
        """The seconds before a scan given now would start."""
        early = max(0.0, self.early_free - now)
        return early if lane == "early" else early + max(0.0, self.sweep_free - now)

    def read_wait(self, now: float) -> float:
        """Reads go ahead of scans, so most of the early lane's queue is not in their way."""
        return max(0.0, self.reads_free - now) + 0.2 * self.wait("early", now)

    def book(self, lane: Lane, seconds: float, now: float) -> None:
        if lane == "early":
            self.early_free = max(self.early_free, now) + seconds
        else:
            self.sweep_free = max(self.sweep_free, now) + seconds

    def observe(self, speed_ratio: float) -> None:
        """Learn slowly, since chunks differ too, and lean back towards the class's speed."""
        self.speed_ratio += 0.1 * (min(max(speed_ratio, 0.05), 2.0) - self.speed_ratio) + 0.02 * (
            1 - self.speed_ratio
        )


class Pool:
    def __init__(self) -> None:
        self.machines: dict[str, Machine] = {}
        self._usable: dict[str, Machine] = {}
        self._idle: list[Machine] = []
        self._usable_until = self._next_survey = -inf

    @property
    def stretch(self) -> float:
        """Every planner hears every worker, so in a large pool they report less often."""
        return min(max(len(self.machines) / QUICK_POOL, 1.0), MOST_STRETCH)

    def join(self, hello: Hello, now: float) -> None:
        self.machines[hello.name] = Machine(hello, now + IDLE_SILENCE)
        self._usable_until = -inf

    def leave(self, name: str) -> Machine | None:
        self._usable_until = -inf
        return self.machines.pop(name, None)

    def hear(self, name: str, report: Report, now: float) -> None:
        machine = self.machines[name]
        machine.expected = now + (SILENCE if machine.tasks else IDLE_SILENCE) * self.stretch
        machine.owes_report, machine.excused = False, 0.0
        machine.early_free = now + report.early_backlog
        machine.sweep_free = now + report.sweep_backlog
        machine.reads_free = min(machine.reads_free, machine.early_free)
        machine.draining, machine.over_quota = report.draining, report.barred
        if report.draining == (name in self._usable):
            self._usable_until = -inf

    def forgive(self, seconds: float) -> None:
        """The planner itself was not listening for this long."""
        for machine in self.machines.values():
            machine.expected += seconds
        self._usable_until = -inf

    def lost(self, now: float) -> list[str]:
        """Those whose links should be closed."""
        return [n for n, m in self.machines.items() if m.is_silent(now + m.excused - GIVE_UP)]

    def idle(self, now: float) -> list[Machine]:
        """In a large pool, one that has only just run dry may be missed."""
        soon, candidates = now + NEARLY_IDLE, self._idle
        if now >= self._next_survey:
            self._next_survey = now + SURVEY_GAP_EACH * len(self.machines)
            candidates = list(self.machines.values())
        self._idle = [m for m in candidates if m.sweep_free <= soon and m.early_free <= soon]
        return self._idle

    def usable(self, now: float) -> dict[str, Machine]:
        """Those that answer and are not draining. All jobs share the result: never change it."""
        if now > self._usable_until:
            self._excuse_correlated_silence(now)
            machines = self.machines.items()
            self._usable = {name: m for name, m in machines if now <= m.expected and not m.draining}
            self._usable_until = min([now + SILENCE, *(m.expected for m in self._usable.values())])
        return self._usable

    def _excuse_correlated_silence(self, now: float) -> None:
        """To duplicate the work of all that a full network keeps quiet would only fill it more."""
        soon = now + SILENCE * self.stretch / 2
        quiet = [machine for machine in self._usable.values() if machine.is_silent(soon)]
        if len(quiet) > max(CORRELATED_LEAST, CORRELATED_SHARE * len(self.machines)):
            for machine in quiet:
                machine.excused += soon - machine.expected
                machine.expected = soon
