"""Where a job's time went. The totals become the last lines of its log."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf

from foresum.model.messages.tasks import Outcome, Released
from foresum.scheduler.critical_path import Path, Trail
from foresum.scheduler.machines import Machine

MERGES = "Merge", "Gather", "Reduce"


@dataclass(slots=True)
class _Calls:
    """The tasks of one kind. Times are in seconds."""

    began: float = inf
    ended: float = -inf
    count: int = 0
    machines: set[Machine] = field(default_factory=set)
    waited: float = 0.0
    ran: float = 0.0
    cpu: float = 0.0
    size: int = 0
    late: list[str] = field(default_factory=list)
    replies: list[float] = field(default_factory=list)
    """How long each took to come."""
    slowest: tuple[float, Machine, Outcome] | None = None

    def describe(self, born: float) -> str:
        text = f"{self.count} on {len(self.machines)} workers from {self.began - born:.2f}"
        if self.slowest is None:
            return f"{text} s, with no reply"
        seconds, machine, last = self.slowest
        replies = sorted(self.replies)
        half, most = (replies[tenths * len(replies) // 10] for tenths in (5, 9))
        return (
            f"{text} to {self.ended - born:.2f} s, "
            f"{_effort(self.waited, self.ran, self.cpu, self.size)}; "
            f"p50 {half:.3f}, p90 {most:.3f}; "
            f"slowest {seconds:.3f} s on {machine.name} ({machine.hello.machine.name}), "
            f"{_effort(last.waited, last.seconds, last.cpu, last.bytes_read)}"
            + f"; {len(self.late)} duplicated, last from {', '.join(self.late[-3:])}"
            * bool(self.late)
        )


@dataclass(slots=True)
class _Call:
    """A task that is awaited."""

    calls: _Calls
    trail: Trail
    path: Path
    """It ends when the task was sent."""
    is_merge: bool
    waited: float = 0.0
    ran: float = 0.0
    """These two are totals over its replies."""

    def extend(self, machine: Machine, outcome: Outcome, now: float) -> None:
        if outcome.in_cell:
            parts, slowest = outcome.in_cell.parts, outcome.in_cell.slowest
        else:
            self.waited, self.ran = self.waited + outcome.waited, self.ran + outcome.seconds
            queue, work = ("merge queue", "merge") if self.is_merge else ("queue", "worker")
            parts = {queue: self.waited, work: self.ran}
            slowest = self.waited + self.ran, machine.name
        away = "relay" if self.trail.own == "relay" else "network"
        self.trail.path = self.path.then(now, away, parts, slowest)


class Timings:
    def __init__(self) -> None:
        self.trail = Trail(Path(0.0))
        """The tasks that are sent from now on continue this one. A job sets it when it starts."""
        self._calls = defaultdict[str, _Calls](_Calls)
        self._open: dict[int, _Call] = {}
        self._planning = defaultdict[str, float](float)

    def note_sent(self, number: int, kind: str, machine: Machine, now: float) -> None:
        calls = self._calls[kind]
        calls.began, calls.count = min(calls.began, now), calls.count + 1
        calls.machines.add(machine)
        self._open[number] = _Call(calls, self.trail, self.trail.at(now), kind.startswith(MERGES))

    def note_outcome(self, machine: Machine, outcome: Outcome, now: float) -> None:
        if (call := self._open.get(outcome.number)) is None:
            return
        if isinstance(outcome, Released):
            if outcome.chunks:  # whoever is given them next continues this path
                call.trail.path = call.path.then(now, "queue")
        else:
            call.extend(machine, outcome, now)
            calls, sent = call.calls, call.path.end
            calls.ended = now
            calls.replies.append(now - sent)
            calls.waited += outcome.waited
            calls.ran += outcome.seconds
            calls.cpu += outcome.cpu
            calls.size += outcome.bytes_read
            if calls.slowest is None or now - sent > calls.slowest[0]:
                calls.slowest = now - sent, machine, _figures_of(outcome)

    def note_late(self, number: int, machine: Machine, now: float) -> None:
        """A task is being duplicated."""
        if call := self._open.get(number):
            call.calls.late.append(machine.name)
            call.trail.path = call.trail.path.then(now, "late")

    def note_turn(self, now: float) -> None:
        """The job's read has waited at its planner until now, for other jobs."""
        self.trail.path = self.trail.path.then(now, "turn")

    def note_closed(self, number: int) -> None:
        self._open.pop(number, None)

    def note_planning(self, purpose: str, seconds: float) -> None:
        """The job has waited so long for its planner, or for a call in one of its executors."""
        self._planning[purpose] += seconds

    def cpu_of(self, kind: str) -> float:
        return self._calls[kind].cpu if kind in self._calls else 0.0

    def lines(self, born: float) -> Iterator[str]:
        for kind, calls in self._calls.items():
            yield f"time in {kind}: {calls.describe(born)}"
        if self._planning:
            parts = (f"{purpose} {seconds:.3f} s" for purpose, seconds in self._planning.items())
            yield f"time in the planner: {', '.join(parts)}"


def _figures_of(outcome: Outcome) -> Outcome:
    """Its run may be large, and is not kept."""
    return Outcome(**{name: getattr(outcome, name) for name in Outcome.__struct_fields__})


def _effort(waited: float, ran: float, cpu: float, size: int) -> str:
    return f"waited {waited:.3f} ran {ran:.3f} CPU {cpu:.3f} s, {size / 1e6:.1f} MB"
