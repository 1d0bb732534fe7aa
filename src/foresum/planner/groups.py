"""A planner has no groups of its own any more. Its hub follows the cluster's cells."""

from math import inf

from foresum.scheduler.pool import Cell


class Groups:
    def __init__(self, *_: object) -> None:
        self.due = inf

    def review(self, *_: object) -> list[Cell]:
        return []

    join = leave = take_loads = take_beat = review
