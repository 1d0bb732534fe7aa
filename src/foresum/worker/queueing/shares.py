"""Which group's turn it is, so that busy groups share a machine by their weights.

This is start-time fair queueing (Goyal, Vin and Cheng, 1996). Each group has a clock that advances
by the time that it is given, over its weight, and the group whose clock is furthest behind is owed
the machine. An idle group's share is lent, and only a little of it is owed to it afterwards. That
little matters: even a group that saturates the pool leaves each worker idle between two jobs.

While the debt is small, every group is due, and the queue's own rule chooses among them. Light work
is due under a much larger debt, so that a cheap job does not wait for its group's scans.
"""

from collections.abc import Iterable

from foresum.model.catalog.access import EVERYONE
from foresum.model.job import Allowance

IDLE_DEBT, SMALL_DEBT, LIGHT_DEBT = 2.5, 0.1, 3.0
"""Seconds of the machine: the most that an idle group is owed, and how much a group may be owed
while others' work runs, and while their light work does."""


class Shares:
    """Of urgent work, or of exact work."""

    def __init__(self) -> None:
        self._clocks: dict[str, float] = {}
        self._now = 0.0
        """The latest time that every waiting group's clock had passed."""
        self.is_divided = False
        """Whether it has had work of any group but the default one. Until then none need wait."""

    def note(self, allowance: Allowance) -> None:
        self.is_divided |= allowance.group != EVERYONE

    def charge(self, allowance: Allowance, seconds: float) -> None:
        if self.is_divided:
            self._clocks[allowance.group] = self._clock(allowance) + seconds / allowance.weight

    def debts(self, waiting: Iterable[Allowance]) -> dict[str, float]:
        """By each group that has work, what it owes to the one that is furthest behind."""
        if not (groups := {each.group: each for each in waiting}):
            return {}
        least = self._clock(last := min(groups.values(), key=self._clock))
        debts = {name: (self._clock(each) - least) * last.weight for name, each in groups.items()}
        self._now = max(self._now, least)
        return debts

    def _clock(self, allowance: Allowance) -> float:
        earliest = self._now - IDLE_DEBT / allowance.weight
        return max(self._clocks.get(allowance.group, 0.0), earliest)
