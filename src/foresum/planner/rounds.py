"""When a job next estimates its answer.

An estimation round freezes the folded run, has the samples read for all other chunks, and only then
estimates, so an answer always rests on one exact set of scanned chunks. Rounds cost the planner
time, so they come the more seldom the longer they take and the older the job is.
"""

from foresum.model.snapshot import Run
from foresum.planner.accumulator import Accumulator
from foresum.planner.priority import PriorityScan

ROUND_GAP, LONGEST_ROUND_GAP = 0.05, 1.0
"""The least time between rounds, as a share of the job's age. A wrong clock can make that huge."""
REREAD_GAP = 1.0
"""A round that must read the samples again waits up to this long for the chunks it needs."""


class EstimationRounds:
    def __init__(self, accumulator: Accumulator, born: float) -> None:
        self._accumulator, self._born = accumulator, born
        self._seen: int | None = None
        """How many chunks the last round had."""
        self.frozen: Run | None = None
        """The run of the round that is under way."""
        self.began = self.next = 0.0
        self.must_reread = False

    @property
    def is_current(self) -> bool:
        """Whether the last round had all that has been folded."""
        return len(self._accumulator.inline) == self._seen

    def is_due(self, now: float, priority_scan: PriorityScan | None, *, is_wanted: bool) -> bool:
        """`priority_scan` is given while the job is in one, and `is_wanted` if a snapshot may
        follow."""
        if self._seen is None:
            return True
        if self.is_current or now < self.next:
            return False
        if priority_scan and self.must_reread and now < self.began + REREAD_GAP:
            return priority_scan.is_nearly_done(len(self._accumulator.inline) - self._seen)
        return is_wanted

    def begin(self, now: float) -> Run:
        self.frozen, self.began = self._accumulator.run(), now
        return self.frozen

    def end(self, run: Run) -> None:
        self.frozen, self._seen = None, len(run.chunks)

    def rest(self, now: float, *, is_priority_scan: bool) -> None:
        """Leave time for other work before the next round."""
        rest = (now - self.began) * (1 if self._seen else 0)
        rest = rest if is_priority_scan else max(3 * rest, 0.02)
        self.next = now + max(rest, min(ROUND_GAP * (now - self._born), LONGEST_ROUND_GAP))
