"""Whose turn it is.

Each lane counts the machine seconds that it has given to each user. One who returns from idleness
starts a little ahead of the least served of those waiting: enough for a usual job to pass a flood,
and no more however long they were idle.

The early lane takes each user's reads before their scans, and serves the user whose next step
would leave them least served, where a scan's step counts as all that its job needs to be ready. So
short work passes long work. The sweep gives service in rounds, and within a round runs the oldest
job first. Short jobs thus finish one after another, in the same order on every worker, where equal
shares would finish them all together at the end.

The early lane goes ahead of the sweep, so one user's endless early work would leave everyone else's
sweeps with only their floor. While others wait there, each user's early work has an allowance.
One who has spent it also yields to all other early work, until their own queue is empty.
"""

from collections import Counter
from collections.abc import Collection

from foresum.model.machine import MachineClass
from foresum.model.table import bulk
from foresum.model.tasks import Lane
from foresum.worker import costs
from foresum.worker.work import Chore, Work

ROUND_CPU = 0.5
"""Each user's share of a round of the sweep."""
HEAD_START_CPU: dict[Lane, float] = {"early": 0.5, "sweep": 2.0}
EARLY_BURST, EARLY_RATE = 2.0, 0.2
"""The allowance: so many of the machine's seconds at once, and this share of them thereafter."""
FLOOD = 16
"""A user with more jobs than this in the early lane yields at once, without spending it first."""
PILE = 4
"""With more jobs than this, such users count as over quota even while nobody else is waiting."""
CHORES = "\0chores"
"""All table work counts as one user's."""


class Shares:
    def __init__(self, machine: MachineClass, lane: Lane) -> None:
        self._head_start = HEAD_START_CPU[lane] / machine.cpu
        self._served: dict[str, float] = {}
        self._level = 0.0

    def served(self, user: str) -> float:
        return max(self._served.get(user, 0.0), self._level)

    def charge(self, user: str, seconds: float) -> None:
        self._served[user] = self.served(user) + seconds

    def level(self, users: Collection[str]) -> None:
        """Note who has work in the lane now."""
        if users:
            self._level = max(self._level, min(map(self.served, users)) - self._head_start)
        else:
            self._level = max(self._served.values(), default=0.0)
        self._served = {user: s for user, s in self._served.items() if s > self._level}


class Allowances:
    def __init__(self) -> None:
        self._burst = EARLY_BURST / EARLY_RATE
        self._repaid_at: dict[str, float] = {}
        self._heavy: set[str] = set()
        self.over_quota: set[str] = set()
        """The users whose early work stands behind others' work, and so is no backlog to them."""

    def charge(self, user: str, seconds: float, now: float) -> None:
        self._repaid_at = {name: at for name, at in self._repaid_at.items() if at > now}
        start = min(self._repaid_at.get(user, now), now + self._burst)
        self._repaid_at[user] = start + seconds / EARLY_RATE

    def review(self, early: Collection[Work], works: Collection[Work], now: float) -> list[Work]:
        """The early works that may start."""
        spent = {user for user, at in self._repaid_at.items() if at > now + self._burst}
        jobs = Counter(job.brief.user for job in {work.job for work in early})
        floods = {user for user, count in jobs.items() if count > FLOOD}
        heavy = self._heavy = spent | floods | self._heavy.intersection(jobs)
        others = (w for w in works if user_of(w) not in heavy and w.state in ("queued", "running"))
        lanes = {work.lane for work in others} if heavy else set()
        is_piled = sum(jobs[user] for user in heavy) > PILE
        self.over_quota = heavy if lanes or is_piled else set()
        waiting = heavy if "early" in lanes else spent if lanes else set()
        return [work for work in early if user_of(work) not in waiting]


def next_early(machine: MachineClass, shares: Shares, queued: list[Work]) -> Work:
    def place(work: Work) -> tuple[bool, float, float]:
        seconds = work.job.need if work.is_scan else costs.predict(machine, work)
        return work.is_scan, seconds, work.job.brief.submitted

    def service_after(work: Work) -> tuple[float, float]:
        if work.is_scan:
            step = bulk(next(iter(work.queue.values()))) * costs.time_rate(machine, work.job)
            step = max(step, work.job.need)
        else:
            step = costs.predict(machine, work)
        return shares.served(work.job.brief.user) + step, work.job.brief.submitted

    firsts: dict[str, Work] = {}
    for work in sorted(queued, key=place):
        firsts.setdefault(work.job.brief.user, work)
    return min(firsts.values(), key=service_after)


def next_sweep(machine: MachineClass, shares: Shares, queued: list[Work | Chore]) -> Work | Chore:
    return min(queued, key=lambda item: _place_in_sweep(machine, shares, item))


def fair_sharers(
    machine: MachineClass, shares: Shares, leader: Work, able: list[Work]
) -> list[Work]:
    """Those that may share the leader's step, which is slower for each of them.

    All whose users are in its round may. Of the rest, at most half as many again.
    """
    places = {work: _place_in_sweep(machine, shares, work) for work in [leader, *able]}
    due = sum(place[0] <= places[leader][0] for place in places.values())
    return sorted(able, key=places.__getitem__)[: due + due // 2 - 1]


def _place_in_sweep(
    machine: MachineClass, shares: Shares, item: Work | Chore
) -> tuple[float, float]:
    """Its user's round, and its age."""
    submitted = item.submitted if isinstance(item, Chore) else item.job.brief.submitted
    return shares.served(user_of(item)) * machine.cpu // ROUND_CPU, submitted


def user_of(item: Work | Chore) -> str:
    return CHORES if isinstance(item, Chore) else item.job.brief.user
