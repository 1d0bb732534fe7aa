"""The one policy for stragglers, whatever their task.

A task is late after about twice its predicted time. It is then duplicated, if another machine can
make a start within the time that it is overdue. Lateness may also mean that the user's own work
fills the queues, where duplicates would only make them longer. So a machine that is late with one
of a user's tasks takes no duplicate of another. All of a planner's duplicates together must also
fit its pool's `DuplicateBudget`.
"""

from foresum.model.tuning import PlannerTuning
from foresum.scheduler.machines import Machine


class Speculation:
    def __init__(self, tuning: PlannerTuning, user: str, slack: float | None = None) -> None:
        self._tuning, self._user = tuning, user
        self.slack = tuning.straggler_slack if slack is None else slack

    def allowance(self, predicted: float) -> float:
        """The seconds after which a task is late."""
        return self._tuning.straggler_factor * predicted + self.slack

    def horizon(self, due: float, now: float) -> float:
        """The seconds that the duplicate of a task may have to wait."""
        return now - due + self.slack

    def note_late(self, machine: Machine, now: float) -> None:
        """Call it at each check that finds a task late. The mark lasts until the next is due."""
        machine.late_until[self._user] = now + self._tuning.longest_check_gap + self.slack

    def helpers(self, machines: dict[str, Machine], now: float) -> dict[str, Machine]:
        """Those that may take the duplicate of a task."""
        return {n: m for n, m in machines.items() if m.late_until.get(self._user, now) <= now}
