"""The last stage of a job with large state: each key partition is folded and finished on a worker.

A partition is only ever reduced from runs that cover the whole table. So one that is finished
stays good when a held run is lost, and only the others wait for the rescan.

Every reducer fetches from every holder, so where those have few rows each, neighbouring
partitions are reduced together.
"""

from dataclasses import dataclass
from statistics import median

from foresum import fold
from foresum.model.snapshot import Run
from foresum.model.tasks import Failed, Reduce, Reduced
from foresum.planner.dispatch import Dispatcher
from foresum.planner.gathering import FOLD_SLACK, ROW_SECONDS, Gathering, holders_of
from foresum.planner.placement import assign
from foresum.planner.pool import NEARLY_IDLE, Machine

FETCH_ROWS = 2_000
"""A fetch costs about as much as folding so many rows."""


def partitions_for(workers: int) -> int:
    return 64 if workers <= 64 else 128


def _span_for(rows: int, holders: int, partitions: int) -> int:
    """A power of two. With no held rows, the state is all in the planner, and large."""
    span, least = 1, FETCH_ROWS * holders
    while span < partitions and 0 < rows * span / partitions < least:
        span *= 2
    return span


@dataclass
class Attempt:
    partition: int
    began: float
    is_duplicated: bool = False


class Reduction:
    def __init__(self, dispatcher: Dispatcher, gathering: Gathering) -> None:
        self._dispatcher, self._gathering = dispatcher, gathering
        self._durations: list[float] = []
        self._retry_at = 0.0
        self._span = 0
        """The partitions in each task, once that is chosen."""
        self.open: dict[int, Attempt] = {}
        self.done: dict[int, Reduced] = {}

    def is_done(self) -> bool:
        return len(self.done) * self._span == self._dispatcher.partitions

    def advance(self, inline: list[Run], machines: dict[str, Machine], now: float) -> None:
        """Send out each partition that lacks a timely attempt. Any `inline` is by partition."""
        if now < self._retry_at or not machines:
            return
        held, count = self._gathering.sources(0), self._dispatcher.partitions
        rows, most = sum(run.rows for run in held), self._gathering.span
        span = self._span = self._span or min(_span_for(rows, len(holders_of(held)), count), most)
        late = self._late(machines, now)
        running = {a.partition for a in self.open.values() if not a.is_duplicated}
        todo = sorted(set(range(0, count, span)) - running - self.done.keys())
        if not todo:
            return
        cost = ROW_SECONDS * (1 + rows) * span / count
        others = {name: m for name, m in machines.items() if name not in late} or machines
        placement = assign(todo, lambda _: cost, others, lambda m: m.wait("sweep", now))
        for name, partitions in placement.assignments.items():
            machine = machines[name]
            for partition in partitions:
                held = self._gathering.sources(partition)
                own = [run.state for run in inline[partition : partition + span]]
                task = Reduce(
                    partition, held, Run(inline[0].chunks, fold.join(own)) if own else None, span
                )
                machine.book("sweep", cost / machine.speed, now)
                number = self._dispatcher.send(machine, "sweep", task, now, holders_of(held))
                self.open[number] = Attempt(partition, now)

    def hear(self, outcome: Reduced | Failed, now: float) -> None:
        attempt = self.open.pop(outcome.number)
        self._dispatcher.close(outcome.number)
        if isinstance(outcome, Failed):
            self._retry_at = now + FOLD_SLACK / 4
            return
        self.done[attempt.partition] = outcome
        self._durations.append(now - attempt.began)
        for number in [n for n, a in self.open.items() if a.partition == attempt.partition]:
            self._abandon(number)

    def lose(self, machine: Machine) -> None:
        for number in [n for n in self.open if self._dispatcher.open[n] is machine]:
            self._abandon(number)

    def _abandon(self, number: int) -> None:
        del self.open[number]
        self._dispatcher.abandon(number)

    def _late(self, machines: dict[str, Machine], now: float) -> set[str]:
        """Mark the attempts that need a duplicate, and return their machines."""
        is_nearly_done = 2 * len(self.done) * self._span > self._dispatcher.partitions
        limit = 2 * median(self._durations) + FOLD_SLACK if is_nearly_done else None
        spare = sum(m.wait("sweep", now) <= NEARLY_IDLE for m in machines.values())
        late = set()
        for number, attempt in self.open.items():
            machine = self._dispatcher.open[number]
            is_slow = limit is not None and spare > 0 and now - attempt.began > limit
            if not attempt.is_duplicated and (is_slow or machine.is_silent(now)):
                attempt.is_duplicated = True
                spare -= 1
            if attempt.is_duplicated:
                late.add(machine.name)
        return late
