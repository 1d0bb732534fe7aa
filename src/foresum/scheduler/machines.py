"""What a planner predicts of one worker, or of one cell: its speed and its queues."""

from dataclasses import dataclass, field
from math import inf
from statistics import geometric_mean, median, median_low
from typing import Literal

from cachetools import LRUCache
from pyroaring import BitMap

from foresum.model.machine import Hello
from foresum.model.messages.cells import KNOWN_TABLES, MemberLoad
from foresum.model.messages.tasks import Report

Queue = Literal["early", "urgent", "sweep"]
"""What a task waits behind: small urgent work, all urgent work, or everything."""
SPEED_TRUST, MOST_CHANGE = 0.3, 2.0
"""A read moves its worker's speed this far towards its own, which counts up to this factor."""


@dataclass(slots=True, eq=False)
class Machine:
    hello: Hello
    expected: float
    """When its next report is overdue. That is never, while a relay vouches for it."""
    excused: float = 0.0
    """How much of that time it was lent, for being one of many that were quiet."""
    speed_ratio: float = 1.0
    """Its measured speed over its class's."""
    early_free: float = 0.0
    sweep_free: float = 0.0
    urgent_free: float = 0.0
    reads_free: float = 0.0
    """These four are the times at which its queues should be empty."""
    users: int = 0
    """How many have work queued on it, through any planner."""
    tasks: int = 0
    """Unfinished, from this planner."""
    answered: int = 0
    """So many of those have an output that is set aside, so the worker has done with them."""
    owes_report: bool = False
    """Whether it has been given a task since it last reported."""
    draining: bool = False
    late_until: dict[str, float] = field(default_factory=dict)
    """By user, until when it counts as late with their work."""
    behind_until: float = 0.0
    """Until when it counts as behind the others, for having given back a read of shards."""
    pace: float = 0.0
    """As in a `Report`."""
    heard: float = 0.0
    is_relayed: bool = False
    cell: "Cell | None" = None
    """Its work can be delegated to this cell."""
    name: str = field(init=False)
    """It is copied from `hello`, as a pass over a large pool mostly waits for memory."""
    cpu: float = field(init=False)
    """The share of a core that its tasks can have: its class's, unless there is a crowd."""

    def __post_init__(self) -> None:
        self.name, self.cpu = self.hello.name, self.hello.machine.cpu

    @property
    def speed(self) -> float:
        return self.cpu * self.speed_ratio

    def is_silent(self, now: float) -> bool:
        return now > self.expected

    def take_task(self, now: float, silence: float) -> None:
        """Only a report earns more time: giving up on one task and sending another does not."""
        if not (self.tasks > self.answered or self.owes_report) and self.expected < inf:
            self.expected = now + silence
        self.tasks, self.owes_report = self.tasks + 1, True

    def wait(self, queue: Queue, now: float) -> float:
        """The seconds before a scan given now would start."""
        early = max(0.0, self.early_free - now)
        if queue == "sweep":
            return early + max(0.0, self.sweep_free - now)
        return early if queue == "early" else max(early, self.urgent_free - now)

    def read_wait(self, now: float) -> float:
        """Reads go ahead of scans, so most of the early lane's queue is not in their way."""
        return max(0.0, self.reads_free - now) + 0.2 * self.wait("early", now)

    def book(self, queue: Queue, seconds: float, now: float) -> None:
        if queue == "early":
            self.early_free = max(self.early_free, now) + seconds
        else:
            self.sweep_free = max(self.sweep_free, now) + seconds
        if queue != "sweep":
            self.urgent_free = max(self.urgent_free, now) + seconds

    def book_read(self, finish: float, now: float) -> None:
        """It has been given a short task, which should end in so many seconds."""
        self.reads_free = max(self.reads_free, now) + finish - self.read_wait(now)

    def take_load(self, load: Report | MemberLoad, now: float) -> None:
        self.early_free = now + load.early_backlog
        self.sweep_free = now + load.sweep_backlog
        self.urgent_free = now + load.urgent_backlog
        self.reads_free = max(min(self.reads_free, self.early_free), now + load.read_backlog)
        self.users, self.pace = load.users, load.pace

    def observe(self, speed_ratio: float, trust: float = 0.1) -> None:
        """Learn slowly, since chunks differ too, and lean back towards the class's speed."""
        seen, known = min(max(speed_ratio, 0.05), 2.0), self.speed_ratio
        self.speed_ratio += trust * (seen - known) + 0.02 * (1 - known)


@dataclass(slots=True, eq=False)
class Cell(Machine):
    """The workers of one relay, as one large machine. Its queues are their average."""

    relay: str = ""
    riders: set[Machine] = field(default_factory=set)
    """These workers' tunnels go through the relay. A standby has none."""
    members: set[str] = field(default_factory=set)
    """All that have been riders."""
    known: LRUCache[str, BitMap] = field(default_factory=lambda: LRUCache(KNOWN_TABLES))
    """By table version, the chunks that the relay has been sent."""


def usual_users(machines: dict[str, Machine]) -> float:
    return median([machine.users for machine in machines.values()] or [0])


def compare_speeds(slowness: dict[Machine, float]) -> None:
    """Learn from each one's time over its prediction, for like parts of one job."""
    usual = median_low(slowness.values())
    changes = {
        m: min(max(usual / own, 1 / MOST_CHANGE), MOST_CHANGE) for m, own in slowness.items()
    }
    mean = geometric_mean(changes.values())
    for machine, change in changes.items():
        machine.observe(machine.speed_ratio * (change / mean) ** SPEED_TRUST, trust=1.0)
