"""How a stage's partitions are cut into tasks, and which machine each is meant for.

Every task calls on every holder, and a call costs about as much as thousands of rows. So a machine
gets one task, as large as it can finish when the others finish theirs. Only state that is too large
for that is cut into equal tasks, which go to machines as they come free.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from heapq import nsmallest
from itertools import groupby, pairwise
from math import ceil, sqrt
from statistics import fmean
from typing import NamedTuple

from pyroaring import AbstractBitMap

from foresum.model.costs import FETCH_BYTE_SECONDS, FETCH_SECONDS, STATE_ROW_CPU
from foresum.model.tuning import StateTuning
from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import Steps
from foresum.scheduler.placement import assigning


class Share(NamedTuple):
    first: int
    span: int
    machine: str | None = None


@dataclass(frozen=True)
class Load:
    """All that a stage has to read."""

    rows: int = 0
    size: int = 0
    holders: int = 0
    """That each task calls on."""

    @property
    def cpu(self) -> float:
        return STATE_ROW_CPU * (1 + self.rows)

    def seconds(self, speed: float) -> float:
        """On one machine. A fast machine's network is no faster."""
        return self.cpu / speed + FETCH_BYTE_SECONDS * self.size

    def least_tasks(self, tuning: StateTuning) -> int:
        """So that each fits in memory."""
        return self.size // tuning.task_bytes + 1

    def reducers(
        self, machines: dict[str, Machine], tuning: StateTuning, ranges: int, *, is_urgent: bool
    ) -> int:
        """How many are worth their calls. Each holder has one of so many `ranges`."""
        fetch_rows = max(1, tuning.fetch_rows * max(1, self.holders))
        count = self.rows * (tuning.haste if is_urgent else 1) // fetch_rows
        if len(machines) > tuning.few_holders:
            # Too many to keep links to. So one more task costs its holders a dial each, which
            # must be less than it takes off the others.
            seconds = self.seconds(fmean(machine.speed for machine in machines.values()))
            count = min(count, ceil(sqrt(seconds / FETCH_SECONDS * ranges)))
        return max(1, min(count, 2 * len(machines)))


def equal_shares(count: int, partitions: int, ranges: int) -> list[Share]:
    """At least `count`, if there are so many partitions. None crosses the end of a range."""
    count = min(partitions, ceil(count / ranges) * ranges)
    firsts = [partitions * n // count for n in range(count + 1)]
    return [Share(first, end - first) for first, end in pairwise(firsts)]


def level_shares(
    load: Load,
    count: int,
    partitions: int,
    ranges: int,
    machines: dict[str, Machine],
    wait: Callable[[Machine], float],
    task_bytes: int,
    each_step: int = 1 << 30,
) -> Steps[list[Share]]:
    """For up to `count` machines, those that would be done soonest, so that they end together."""

    finishes: list[tuple[float, int, Machine]] = []
    for place, machine in enumerate(machines.values(), 1):
        own = load.seconds(machine.speed) / min(count, len(machines))
        finishes.append((wait(machine) + own, place, machine))
        if not place % each_step:
            yield
    chosen = {machine.name: machine for *_, machine in nsmallest(count, finishes)}
    placement = yield from assigning(
        range(partitions),
        lambda _: 1,
        chosen,
        wait,
        speed=lambda m: partitions / load.seconds(m.speed),
        each_step=each_step,
    )
    shares, first, length = [], 0, partitions // ranges
    most = max(1, task_bytes * partitions // max(1, load.size))
    for place, (name, given) in enumerate(placement.assignments.items(), 1):
        if not place % each_step:
            yield
        end = first + len(given)
        while first < end:
            left = min(end - first, length - first % length)
            shares.append(Share(first, ceil(left / ceil(left / most)), name))
            first += shares[-1].span
    return shares


def without_partitions(shares: list[Share], taken: AbstractBitMap) -> Iterator[Share]:
    """What is left of the shares, for any machine."""
    for first, span, _ in shares:
        for is_taken, run in groupby(range(first, first + span), taken.__contains__):
            if not is_taken:
                left = list(run)
                yield Share(left[0], len(left))
