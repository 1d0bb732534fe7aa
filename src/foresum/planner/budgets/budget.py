"""A job's `deadline` and `max_cost`, and what all its stages together have spent."""

from math import inf

from foresum.model.job import Request


class Budget:
    def __init__(self, request: Request, born: float, spent: float) -> None:
        self.deadline, self.most = request.deadline or inf, request.max_cost or inf
        self.is_set = min(self.deadline, self.most) < inf
        self.spent, self._born = spent, born

    @property
    def money(self) -> float:
        """What is left."""
        return self.most - self.spent

    def overdraft(self) -> str:
        return f"it reached its max_cost of {self.most:g}" if self.money < 0 else ""

    def seconds(self, now: float) -> float:
        """Those that are left."""
        return self._born + self.deadline - now

    def lateness(self, now: float) -> str:
        is_late = self.seconds(now) < 0
        return f"it could not meet its deadline of {self.deadline:g} s" if is_late else ""
