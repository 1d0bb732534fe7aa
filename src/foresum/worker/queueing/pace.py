"""How much of a crowd's reading of shards this worker gets done.

That turns on its host, its page cache, whether it relays, and the small tasks that favour it. Each
lasts from one crowd to the next, and none shows on a quiet pool. A crowd is placed within its first
seconds, so planners must know it beforehand. They compare it with the other workers'.
"""

from foresum.worker.queueing.slowness import weighed

BUSY_HALF_LIFE, HALF_LIFE = 8.0, 900.0
"""In seconds of a crowd's work, and in those of the clock."""
LEAST_SECONDS, PRIOR_SECONDS = 0.5, 1.0
"""It is known after so much reading, and so much is taken to have had no other work beside it."""


class Pace:
    def __init__(self) -> None:
        self._due = self._taken = self._reading = self._busy = self._at = 0.0

    def note(self, due: float, seconds: float, now: float) -> None:
        """A slice has taken so long. Its reads of shards, if any, were `due` to take so long."""
        kept = 2 ** ((self._at - now) / HALF_LIFE - seconds / BUSY_HALF_LIFE)
        self._due, self._taken, self._at = kept * self._due, kept * self._taken, now
        self._reading, self._busy = kept * self._reading, kept * self._busy + seconds
        if due > 0 and seconds > 0:
            due, taken = weighed(due, seconds)
            self._due, self._taken = self._due + due, self._taken + taken
            self._reading += seconds

    def at(self, now: float) -> float:
        """As in a `Report`."""
        if self._reading * 2 ** ((self._at - now) / HALF_LIFE) < LEAST_SECONDS:
            return 0.0
        share = (self._reading + PRIOR_SECONDS) / (self._busy + PRIOR_SECONDS)
        return share * self._due / self._taken
