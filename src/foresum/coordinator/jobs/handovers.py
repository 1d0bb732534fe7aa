"""When to take another coordinator's job that waits for a file's holder.

Its owner may be cut off from that holder. So a coordinator takes it if, for a while, it has reached
a worker that the owner does not. A worker that merely comes or goes is seen by all within that
time. The job may be waiting for some other worker, so it is seldom taken twice for the same one.
"""

from collections.abc import Set
from math import inf

from cachetools import TTLCache

LASTING_SECONDS, AGAIN_SECONDS = 4.0, 60.0


class Handovers:
    """It has no clock."""

    def __init__(self) -> None:
        self._now = 0.0
        self._lacked: dict[str, dict[str, float]] = {}
        """By coordinator, since when it has lacked each worker that this one has."""
        self._taken_for: TTLCache[str, Set[str]] = TTLCache(inf, AGAIN_SECONDS, lambda: self._now)

    def note(self, coordinator: str, lacked: Set[str], now: float) -> None:
        self._now, since = now, self._lacked.get(coordinator, {})
        self._lacked[coordinator] = {worker: since.get(worker, now) for worker in lacked}

    def takes(self, job: str, owner: str) -> bool:
        """If so, the job counts as taken."""
        lacked, tried = self._lacked.get(owner, {}), self._taken_for.get(job, frozenset())
        lasting = {name for name, since in lacked.items() if self._now - since >= LASTING_SECONDS}
        if lasting <= tried:
            return False
        self._taken_for[job] = lasting | tried
        return True
