"""Before the reduce, where a great many workers hold a little each: neighbours merge their runs.

A reducer must call on every holder. So the holders are cut into about as many groups as each has
members, and one member of each merges its group's runs into one, which is sent if it is small.
Groups go by name, so that a worker calls on the same few peers in every job.

It is only a short cut. Each group has one try, and its runs stay counted until theirs is in, so
whatever goes wrong leaves them to the reduce.
"""

from collections import defaultdict
from collections.abc import Iterable
from math import ceil, sqrt
from statistics import median

from foresum.model.tasks import Failed, Gather, Gathered, Held
from foresum.planner.dispatch import Dispatcher
from foresum.planner.placement import deal
from foresum.planner.pool import Machine
from foresum.planner.reduction import PATIENCE, ROW_SECONDS
from foresum.planner.tally import Tally

FEW_HOLDERS = 64
"""A reducer calls on so many in less time than another stage would take."""
GROUP_BYTES = 64 << 20
"""The most that one worker merges."""
LEAST_GAIN = 4
"""Runs so large that their groups would have fewer members are not gathered."""


def groups_of(held: Iterable[Held]) -> list[list[Held]]:
    """Nothing, if gathering would not pay."""
    by_worker: dict[str, list[Held]] = defaultdict(list)
    for run in held:
        by_worker[run.worker].append(run)
    groups: list[list[Held]] = []
    members, room = ceil(sqrt(len(by_worker))), 0
    for place, name in enumerate(sorted(by_worker)):
        size = sum(run.size for run in by_worker[name])
        if place % members == 0 or size > room:
            groups.append([])
            room = GROUP_BYTES
        groups[-1] += by_worker[name]
        room -= size
    if len(by_worker) <= FEW_HOLDERS or len(by_worker) < LEAST_GAIN * len(groups):
        return []
    return [group for group in groups if sum(run.size for run in group) <= GROUP_BYTES]


class Gathering:
    def __init__(self, dispatcher: Dispatcher, tally: Tally) -> None:
        self._dispatcher, self._tally = dispatcher, tally
        self._began: float | None = None
        self._durations: list[float] = []
        self.open: dict[int, list[Held]] = {}

    def advance(self, machines: dict[str, Machine], sent_rows: int, now: float) -> None:
        """Call it once every chunk is counted. The reduce may begin when none is left `open`."""
        if self._began is None:
            self._began = now
            self._begin(machines, sent_rows, now)
        # Each group that is given up costs the reducers about as long as a gather takes.
        is_late = self._durations and now - self._began > (
            (1 + len(self.open)) * (median(self._durations) + PATIENCE)
        )
        for number in list(self.open):
            if is_late or self._dispatcher.open[number].is_silent(now):
                self._abandon(number)

    def hear(self, outcome: Gathered | Failed, now: float) -> None:
        group = self.open.pop(outcome.number)
        self._dispatcher.close(outcome.number)
        if isinstance(outcome, Gathered):
            run = outcome.run or outcome.held
            assert run is not None and self._began is not None
            self._tally.swap(group, run)
            self._durations.append(now - self._began)

    def lose(self, machine: Machine) -> None:
        for number in [n for n in self.open if self._dispatcher.open[n] is machine]:
            self._abandon(number)

    def _begin(self, machines: dict[str, Machine], sent_rows: int, now: float) -> None:
        groups = groups_of(self._tally.held.values())

        def cost(group: list[Held]) -> float:
            return ROW_SECONDS * sum(run.rows for run in group)

        def members(group: list[Held]) -> set[str]:
            return {run.worker for run in group}

        dealt = deal(groups, cost, machines, lambda m: m.wait("sweep", now), members)
        for name, [group] in dealt.hands.items():
            machine, task = machines[name], Gather(group, sent_rows // len(groups))
            machine.book("sweep", cost(group) / machine.speed, now)
            self.open[self._dispatcher.assign(machine, "sweep", task, now, members(group))] = group

    def _abandon(self, number: int) -> None:
        del self.open[number]
        self._dispatcher.abandon(number)
