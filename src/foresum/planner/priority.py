"""The early scans of a job that samples did not make ready, and whether it should have any.

Each job keeps a short queue of its top-ranked chunks on the machines, whatever others have there,
and the workers put short jobs first. The early lane shares no scans, so it is the wrong place
for a crowd: a long job leaves for the sweep if the lane is jammed, or its user has had their share.
"""

from dataclasses import replace
from math import inf

from foresum.estimate import Ranking
from foresum.planner import sweep
from foresum.planner.budget import Budget
from foresum.planner.scans import Reporting, Scans

SHARE = 0.3
"""A job that needs more of the table than this is swept if the pool is idle, or the lane jammed."""
OVER_QUOTA_SHARE = 0.1
"""And one that needs this much, if its user has spent their allowance."""
HORIZON = 0.3
"""A job's chunks are queued this many seconds ahead, so that re-ranking has something to change."""
JAM = 4.0
"""The seconds of other jobs' early work, on the average machine, that jam the lane."""
SHORT = 0.1
"""A job that needs only so many seconds of the pool heeds no horizon: it is served first."""
REPORTING = Reporting("early", report_every=0.02, inline_rows=200_000)


class PriorityScan:
    def __init__(self, scans: Scans, budget: Budget, user: str, chunks: int) -> None:
        self._scans, self._budget, self._user, self._chunks = scans, budget, user, chunks
        self._best: list[int] = []
        self._needed = 0
        self._is_begun = self._is_crowded = False

    def follow(self, ranking: Ranking, scanned: int, now: float) -> bool:
        """Take a new ranking. False if the sweep would make the job ready as soon."""
        # A job that has outrun its forecast once will again, so the margin grows with it.
        margin = 0 if self._is_crowded else scanned // 4
        self._best = ranking.order[: int(1.15 * ranking.needed) + 2 + margin].tolist()
        most = SHARE * self._chunks
        is_near = (self._is_begun or ranking.needed <= most) and scanned <= 2 * most
        self._is_begun, self._needed = True, ranking.needed
        machines = self._scans.machines(now)
        return is_near or bool(machines and sweep.is_busy(machines, now))

    def is_nearly_done(self, fresh: int) -> bool:
        """Whether so many chunks, scanned since the last ranking, may well be enough."""
        return fresh >= self._needed or not self._scans.grants

    def push(self, now: float, *, is_estimated: bool) -> bool:
        """Top up the job's queues. False if it must go to the sweep."""
        scans, machines = self._scans, self._budget.priority_scanners(now)
        chunks = [chunk for chunk in self._best if chunk in scans.waiting]
        if not (chunks and machines):  # what it waits for may be too large to fold here
            return bool(scans.grants) or not (is_estimated or chunks)
        speed = over_quota = queued = 0.0
        for machine in machines.values():
            speed += machine.speed
            over_quota += machine.speed * (self._user in machine.over_quota)
            queued += machine.speed * machine.wait("early", now)
        own = scans.work(scans.uncounted - scans.waiting)
        others = max(0.0, queued - own) / speed
        self._is_crowded = others > HORIZON
        need = (own + len(chunks) * scans.cost(chunks[0])) / speed
        share, is_over_quota = len(self._best) / self._chunks, over_quota > speed / 3
        if (share > SHARE and others > JAM) or (share > OVER_QUOTA_SHARE and is_over_quota):
            return False
        horizon = others + HORIZON if need > SHORT else inf
        chunks = self._budget.afford(chunks, machines)
        placement = scans.assign(chunks, machines, "early", now, horizon)
        if not (
            placement.assignments or scans.grants
        ):  # its only holders may never come within the horizon
            placement = scans.assign(chunks[:1], machines, "early", now)
        # Workers that hold no samples have not seen all that this user has taken.
        scans.grant(placement.assignments, replace(REPORTING, need=need + JAM * is_over_quota), now)
        return bool(scans.grants or not placement.stranded)
