"""Which group's turn it is, so that busy groups share a machine by their weights.

This is start-time fair queueing (Goyal, Vin and Cheng, 1996). Each group has a clock that advances
by the time that it is given, over its weight, and the group whose clock is furthest behind goes
next. One that was idle joins just behind the others, so its share was lent and is not owed to it.

Groups whose clocks are near each other all count as due, and the queue's own rule chooses among
them. So short work still passes, and a long slice is not paused at every charge.
"""

from collections.abc import Collection

from foresum.model.catalog.access import EVERYONE
from foresum.model.job import Allowance

LEAD = 1.0
"""The seconds by which a group of weight 1 may run ahead of its share."""


class Shares:
    """Of urgent work, or of exact work."""

    def __init__(self) -> None:
        self._clocks: dict[str, float] = {}
        self._now = 0.0
        """The clock of the group that was last furthest behind."""
        self.is_divided = False
        """Whether it has had work of any group but the default one. Until then none need wait."""

    def note(self, allowance: Allowance) -> None:
        self.is_divided |= allowance.group != EVERYONE

    def charge(self, allowance: Allowance, seconds: float) -> None:
        if self.is_divided:
            clock = self._clock(allowance.group)
            self._clocks[allowance.group] = clock + seconds / allowance.weight

    def due(self, waiting: Collection[Allowance]) -> set[str]:
        """Of the groups that have work, those that may run."""
        self._now = min((self._clock(each.group) for each in waiting), default=self._now)
        return {x.group for x in waiting if self._clock(x.group) <= self._now + LEAD / x.weight}

    def _clock(self, group: str) -> float:
        return max(self._clocks.get(group, 0.0), self._now)
