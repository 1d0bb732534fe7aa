"""Before the reduce, where a great many workers hold runs: neighbours merge theirs.

A reducer must call on every holder. So the holders are cut into about as many groups as each has
members, and one member of each merges its group's runs into one, which is sent if it is small.
If they are too large for one, several members each merge some of the partitions. Groups go by
name, so that a worker calls on the same few peers in every job.

It is only a short cut, with one try. A merged run that is held is not counted: reducers fetch it
in place of its parts for as long as those are. So whatever goes wrong leaves them the parts.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from math import ceil, inf, sqrt
from statistics import median

from msgspec.structs import replace

from foresum import fold
from foresum.model.plan import Plan
from foresum.model.tasks import Failed, Gather, Gathered, Held
from foresum.planner.accumulator import Accumulator
from foresum.planner.dispatch import Dispatcher
from foresum.planner.placement import assign
from foresum.planner.pool import Machine

ROW_SECONDS = 100e-9
FOLD_SLACK = 1.0
FEW_HOLDERS = 64
"""A reducer calls on so many in less time than another stage would take."""
GATHER_BYTES = 64 << 20
"""About the most that one task merges."""


def groups_of(held: Iterable[Held]) -> list[list[Held]]:
    by_worker: dict[str, list[Held]] = defaultdict(list)
    for run in held:
        by_worker[run.worker].append(run)
    names, members = sorted(by_worker), ceil(sqrt(len(by_worker)))
    return [
        [run for name in names[first : first + members] for run in by_worker[name]]
        for first in range(0, len(names), members)
    ]


def holders_of(held: Iterable[Held]) -> set[str]:
    return {run.worker for run in held}


class Gathering:
    def __init__(self, dispatcher: Dispatcher, accumulator: Accumulator, plan: Plan) -> None:
        self._dispatcher, self._accumulator, self._plan = dispatcher, accumulator, plan
        self._began: float | None = None
        self._durations: list[float] = []
        self._merged: list[tuple[Gather, Held]] = []
        self.open: dict[int, Gather] = {}
        self.span = dispatcher.partitions
        """The partitions in each task."""

    def advance(self, machines: dict[str, Machine], sent_rows: int, now: float) -> None:
        """Call it once every chunk is counted. The reduce may begin when none is left `open`."""
        if self._began is None:
            self._began = now
            self._begin(machines, sent_rows, now)
        # Each one that is given up costs the reducers about as long as one takes.
        usual = median(self._durations) + FOLD_SLACK if self.open and self._durations else inf
        if now - self._began > (1 + len(self.open)) * usual:
            for number in list(self.open):
                self._abandon(number)

    def hear(self, outcome: Gathered | Failed, now: float) -> None:
        task = self.open.pop(outcome.number)
        self._dispatcher.close(outcome.number)
        if isinstance(outcome, Failed):
            return
        assert self._began is not None
        self._durations.append(now - self._began)
        if outcome.run is not None:
            self._accumulator.swap(task.held, outcome.run)
        elif outcome.held is not None:
            rows = outcome.held.rows * self._dispatcher.partitions // task.span  # as if whole
            self._merged.append((task, replace(outcome.held, rows=rows)))

    def lose(self, machine: Machine) -> None:
        for number in [n for n in self.open if self._dispatcher.open[n] is machine]:
            self._abandon(number)

    def forget(self, missing: Collection[str]) -> None:
        self._merged = [(task, run) for task, run in self._merged if run.id not in missing]

    def sources(self, partition: int) -> list[Held]:
        """The runs to fetch this partition from, and any other in the same `span`."""
        runs = dict(self._accumulator.held)
        for task, merged in self._merged:
            has_partition = task.partition <= partition < task.partition + task.span
            if has_partition and all(part.id in runs for part in task.held):
                for part in task.held:
                    del runs[part.id]
                runs[merged.id] = merged
        return list(runs.values())

    def _begin(self, machines: dict[str, Machine], sent_rows: int, now: float) -> None:
        count, tasks = self._dispatcher.partitions, self._tasks(sent_rows)

        def cost(task: Gather) -> float:
            return ROW_SECONDS * sum(run.rows for run in task.held) * task.span / count

        placement = assign(
            tasks, cost, machines, lambda m: m.wait("sweep", now), lambda t: holders_of(t.held)
        )
        for name, assignment in placement.assignments.items():
            for task in assignment:
                machine, peers = machines[name], holders_of(task.held)
                machine.book("sweep", cost(task) / machine.speed, now)
                self.open[self._dispatcher.send(machine, "sweep", task, now, peers)] = task

    def _tasks(self, sent_rows: int) -> list[Gather]:
        count, held = self._dispatcher.partitions, self._accumulator.held.values()
        if len(holders_of(held)) <= FEW_HOLDERS:
            return []
        groups = groups_of(held)
        largest = max(sum(run.size for run in group) for group in groups)
        if largest <= GATHER_BYTES:
            return [Gather(group, 0, count, sent_rows // len(groups)) for group in groups]
        if fold.has_quantile(self._plan):
            return []  # a quantile's values may all be in one partition
        while self.span > 1 and largest * self.span > GATHER_BYTES * count:
            self.span //= 2
        firsts = range(0, count, self.span)
        return [Gather(group, first, self.span) for group in groups for first in firsts]

    def _abandon(self, number: int) -> None:
        del self.open[number]
        self._dispatcher.abandon(number)
