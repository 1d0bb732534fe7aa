"""A task set whose late attempts race all their duplicates together.

An attempt at many splits has one output, which is useless once any of those splits is done. Its
duplicates go to many workers. If the first of them ended it, the job would then wait for the last,
and so could lose by duplicating. So a duplicate's output is set aside until the others have come.
"""

from pyroaring import BitMap

from foresum.model.messages.tasks import Failed, Outcome
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Cell, Machine
from foresum.scheduler.tasks import Attempt, Policy, TaskSet


class RacingSet(TaskSet):
    def __init__(self, dispatcher: Dispatcher, policy: Policy) -> None:
        super().__init__(dispatcher, policy)
        self._aside: dict[Attempt, Outcome] = {}
        """These attempts stay open here, though their workers have done with them."""
        self._covered = BitMap()
        """All their splits, and perhaps those of some that have since been closed."""

    def hear(self, outcome: Outcome, now: float) -> None:
        attempt = self.attempts[outcome.number]
        is_rival = attempt.is_trusted and attempt.left.intersect(self._doubled)
        if is_rival and not (isinstance(outcome, Failed) or isinstance(attempt.machine, Cell)):
            self._aside[attempt] = outcome
            self.dispatcher.set_aside(attempt.number)
            self._covered |= attempt.left
            rivals = [a for a in self._distrusted.values() if a.left.intersect(attempt.left)]
            if rivals and all(self._may_win(late, now) for late in rivals):
                return  # it ends no race, and to judge hundreds at each outcome would be quadratic
        else:
            super().hear(outcome, now)
        self._judge(now)

    def lose(self, machine: Machine, now: float) -> None:
        super().lose(machine, now)
        self._judge(now)

    def check(self, now: float) -> None:
        self._judge(now)
        super().check(now)

    def _judge(self, now: float) -> None:
        """Take the outputs that are not in a race with an attempt which may yet win it."""
        if not self._aside:
            return
        self._covered = BitMap().union(*(attempt.left for attempt in self._aside))
        racing = BitMap()
        for late in self._distrusted.values():
            if self._may_win(late, now):
                racing |= late.left
        for attempt in [each for each in self._aside if not each.left.intersect(racing)]:
            if attempt in self._aside:
                super().hear(self._aside[attempt], now)

    def _may_win(self, late: Attempt, now: float) -> bool:
        return not (late.left <= self._covered or late.machine.is_silent(now))

    def _running(self) -> list[Attempt]:
        return [attempt for attempt in self.attempts.values() if attempt not in self._aside]

    def _close(self, attempt: Attempt) -> None:
        self._aside.pop(attempt, None)
        super()._close(attempt)
