"""The priority scan of a job that samples did not make ready, and whether it should have one.

Each job keeps a short queue of its top-ranked chunks on the machines, whatever others have there,
and the workers put short jobs first. That takes many small tasks and reports. So a job that needs
much of its range is swept instead, in the order of its ranking, and just as urgently. So
is every job in a crowd, where a chunk costs several times less in a shared scan than alone.
"""

from math import inf

from foresum.estimate import Ranking
from foresum.planner.budgets.allotment import Allotment
from foresum.planner.context import Context
from foresum.planner.scans.tasks import Reporting, Scans
from foresum.scheduler.machines import usual_users
from foresum.scheduler.pacing import Steps

REPORT_EVERY = 0.02


class PriorityScan:
    def __init__(self, context: Context, scans: Scans, allotment: Allotment) -> None:
        self._scans, self._allotment, self._tuning = scans, allotment, context.shared.tuning.planner
        self._dispatcher, self._clock = context.dispatcher, context.shared.clock
        self._best: list[int] = []
        self._needed = 0
        self._is_begun = self._is_crowded = False

    def follow(self, ranking: Ranking, scanned: int) -> bool:
        """Take a new ranking. False if the sweep would make the job ready as soon."""
        # A job that has outrun its forecast once will again, so the margin grows with it.
        margin = 0 if self._is_crowded else scanned // 4
        self._best = ranking.order[: int(1.15 * ranking.needed) + 2 + margin].tolist()
        most = self._tuning.priority_share * (len(self._scans.wanted))
        is_near = (self._is_begun or ranking.needed <= most) and scanned <= 2 * most
        self._is_begun |= not ranking.has_unsampled  # as in any job of a table that grows
        self._needed = ranking.needed
        return is_near and usual_users(self._dispatcher.machines) < self._tuning.crowd_users

    def is_nearly_done(self, fresh: int) -> bool:
        """Whether so many chunks, scanned since the last ranking, may well be enough."""
        return fresh >= self._needed or not self._scans.tasks

    def push(self, now: float, *, is_estimated: bool) -> Steps[bool]:
        """Top up the job's queues. False if it must go to the sweep."""
        scans, machines = self._scans, self._allotment.priority_scanners(now)
        chunks = [chunk for chunk in self._best if chunk in scans.waiting]
        if not (chunks and machines):  # what it waits for may be too large to fold here
            return bool(scans.tasks) or not (is_estimated or chunks)
        speed = queued = 0.0
        for count, machine in enumerate(machines.values(), 1):
            if not count % (4 * self._tuning.placed_chunks):
                yield
            speed += machine.speed
            queued += machine.speed * machine.wait("early", now)
        own = scans.work(scans.uncounted - scans.waiting)
        others = max(0.0, queued - own) / speed
        self._is_crowded = others > self._tuning.horizon
        need = (own + len(chunks) * scans.cost(chunks[0])) / speed
        horizon = others + self._tuning.horizon if need > self._tuning.short_need else inf
        chunks = self._allotment.afford(chunks, machines)
        placement = yield from scans.assigning(chunks, machines, "early", now, horizon)
        if not (placement.assignments or scans.tasks):  # its holders may never come so near
            placement = scans.assign(chunks[:1], machines, "early", now)
        self._dispatcher.need = need
        rows, workers = self._tuning.priority_sent_rows, len(self._dispatcher.machines)
        if self._tuning.merges(workers):
            rows = min(rows, self._tuning.inline_rows(workers, len(self._best)))
        reporting = Reporting(
            "early", REPORT_EVERY, rows, self._tuning.priority_sent_rows, self._allotment.is_set
        )
        yield from scans.dispatching(placement.assignments, reporting, self._clock)
        return bool(scans.tasks or not placement.stranded)
