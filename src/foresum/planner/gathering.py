"""Short cuts before the reduce, each of which makes some held runs into a smaller one.

- A quantile's values are *thinned* on the workers that hold them, after a round of sketches has
  shown which can matter. Otherwise all of a group's values would go to one reducer, so it is done
  if some group is large.
- A top N is thinned in the same two rounds, to the groups that could be in it.
- Where a great many workers hold runs, neighbours *gather* theirs, as a reducer must call on every
  holder. The holders are cut into about as many groups as each has members, and one member of each
  merges its group's runs into one, which is sent if it is small. If they are large, up to all the
  members each merge some of the partitions, so that no one link carries them all. Groups go by
  name, so that a worker calls on the same few peers in every job.
- Otherwise a worker that holds much *compresses* its own runs into one, so that a key which its
  slices have in common is sent once. It gives up if the first partitions gain little.

A run has one try at each. What it becomes is not counted, if it is held: reducers fetch that in
place of its parts for as long as those are. So whatever goes wrong leaves them the parts.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cached_property
from math import ceil, inf, sqrt
from statistics import median

import pyarrow as pa
from msgspec.structs import replace

from foresum import fold
from foresum.model.costs import FETCH_BYTE_SECONDS, STATE_ROW_CPU
from foresum.model.plan import Plan
from foresum.model.tasks import Failed, Gather, Gathered, Held
from foresum.planner.accumulator import Accumulator
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.placement import assign
from foresum.scheduler.pool import Machine

Sketches = dict[str, pa.Table]

THINNING_COST = 1.5
"""For each row, against moving and reducing it."""
GATHER_SLACK = 1.0
"""Added to the usual time of a gather, before one is given up."""
STUCK_TIMES, STUCK_SECONDS = 4.0, 10.0
"""Any task is given up after so many times what was predicted, and so long besides."""


def groups_of(held: Iterable[Held]) -> list[list[Held]]:
    by_worker = _by_worker(held)
    names, members = sorted(by_worker), ceil(sqrt(len(by_worker)))
    return [
        [run for name in names[first : first + members] for run in by_worker[name]]
        for first in range(0, len(names), members)
    ]


def holders_of(held: Iterable[Held]) -> set[str]:
    return {run.worker for run in held}


class Gathering:
    def __init__(
        self,
        dispatcher: Dispatcher,
        accumulator: Accumulator,
        plan: Plan,
        note: Callable[[str], None],
    ) -> None:
        self._note = note
        self._dispatcher, self._accumulator, self._plan = dispatcher, accumulator, plan
        self._tuning = dispatcher.tuning.state
        self._began: float | None = None
        """When the neighbours began to gather."""
        self._durations: list[float] = []
        self._merged: list[tuple[Gather, Held]] = []
        self._sketched: list[tuple[Gather, Sketches]] = []
        self._tried: set[str] = set()
        """The runs that have been sent to be sketched, or later to be thinned."""
        self._brackets: Sketches | None = None
        """By section, once they have been looked for."""
        self.open: dict[int, Gather] = {}
        self._stuck_at: dict[int, float] = {}
        self.shunned: set[str] = set()
        """The workers whose task failed or was given up. They may fare no better as reducers."""
        self.span = dispatcher.partitions
        """The partitions in each task."""

    def advance(self, machines: dict[str, Machine], now: float) -> None:
        """Call it while every chunk is counted. It is done when none is left `open`, unless it
        then has `sketches`."""
        self._give_up_late(now)
        if self._began is None and not self.open:
            unfit = self.shunned | self._dispatcher.bars.at(now)
            machines = {name: m for name, m in machines.items() if name not in unfit}
            tasks = self._thinning_tasks(machines)
            if not tasks and self.sketches() is None:
                self._began, tasks = now, self._gathering_tasks()
            if tasks:
                self._note(f"shrinking the state on the workers, in {len(tasks)} parts")
                self._send(tasks, machines, now)

    def sketches(self) -> list[Sketches] | None:
        """Those of all the held runs, if it waits to be told their brackets."""
        held = self._accumulator.held
        whole = [each for each in self._sketched if all(run.id in held for run in each[0].held)]
        is_all = sum(len(task.held) for task, _ in whole) == len(held)
        is_wanted = whole and is_all and self._began is None
        return [found for _, found in whole] if is_wanted else None

    @cached_property
    def _is_top(self) -> bool:
        return fold.race_of(self._plan) is not None

    @property
    def kept(self) -> Sketches:
        """The brackets that reducers must apply too."""
        return (self._brackets or {}) if self._is_top else {}

    def take_brackets(self, brackets: Sketches) -> None:
        self._brackets, self._sketched, self._tried = brackets, [], set()

    def hear(self, outcome: Gathered | Failed, now: float) -> None:
        task, machine = self.open.pop(outcome.number), self._dispatcher.open[outcome.number]
        self._dispatcher.close(outcome.number)
        if isinstance(outcome, Failed):
            self.shunned.add(machine.name)
            return
        if self._began is not None:
            self._durations.append(now - self._began)
        if outcome.run is not None:
            self._accumulator.swap(task.held, outcome.run)
        elif outcome.held is not None:
            whole, held = self._dispatcher.partitions // task.span, outcome.held
            self._merged.append(
                (task, replace(held, rows=held.rows * whole, size=held.size * whole))
            )
        elif self._brackets is None:
            self._sketched.append((task, outcome.sketches))

    def lose(self, machine: Machine) -> None:
        for number in [n for n in self.open if self._dispatcher.open[n] is machine]:
            self._abandon(number)

    def forget(self, is_lost: Callable[[Held], bool]) -> None:
        self._merged = [(task, run) for task, run in self._merged if not is_lost(run)]

    def sources(self, partition: int) -> list[Held]:
        """The runs to fetch this partition from, and any other in the same `span`.

        Their rows and sizes are as if they had every partition.
        """
        runs = dict(self._accumulator.held)
        for task, merged in self._merged:
            has_partition = task.partition <= partition < task.partition + task.span
            if has_partition and all(part.id in runs for part in task.held):
                for part in task.held:
                    del runs[part.id]
                runs[merged.id] = merged
        return list(runs.values())

    def _thinning_tasks(self, machines: dict[str, Machine]) -> list[Gather]:
        """To sketch the runs that have not had their try, or once there are brackets, thin them."""
        held, count = self._accumulator.held.values(), self._dispatcher.partitions
        if not (self._brackets or (self._brackets is None and self._may_thin(len(machines)))):
            return []
        fresh = [run for run in held if run.id not in self._tried and run.worker in machines]
        self._tried.update(run.id for run in fresh)
        batches = _batches(fresh, 4 * self._tuning.task_bytes)
        if self._brackets:
            return [Gather(runs, 0, count, brackets=self._brackets) for runs in batches]
        rows = self._dispatcher.tuning.planner.digest_rows
        return [
            Gather(runs, 0, count, sketch_rows=rows * len(runs) // len(held) + 1)
            for runs in batches
        ]

    def _may_thin(self, workers: int) -> bool:
        """Whether that may pay. For a quantile it costs each row more than reducing it would, but
        all the holders share that work."""
        held = self._accumulator.held.values()
        rows, size = sum(run.rows for run in held), sum(run.size for run in held)
        if self._is_top:
            return rows > self._tuning.thinned_rows * workers
        if not fold.thinnable(self._plan):
            return False
        peak = sum(min(run.peak, run.rows) for run in held)
        is_late = peak > THINNING_COST * rows / max(1, workers) + self._tuning.thinned_rows
        return is_late or peak * size > self._tuning.task_bytes * rows

    def _gathering_tasks(self) -> list[Gather]:
        count, held, tuning = self._dispatcher.partitions, self.sources(0), self._tuning
        holders, size = len(holders_of(held)), sum(run.size for run in held)
        is_vast = holders <= tuning.many_holders and size >= tuning.dial_bytes * holders**2
        if holders <= tuning.few_holders or is_vast:
            own = (runs for runs in _by_worker(held).values() if holders > 1 and len(runs) > 1)
            large = (runs for runs in own if sum(run.size for run in runs) > tuning.task_bytes)
            return [Gather(runs, 0, count) for runs in large]
        groups = groups_of(held)
        sent = -1 if self._brackets else self._dispatcher.tuning.planner.digest_rows // len(groups)
        largest = max(sum(run.size for run in group) for group in groups)
        pieces = 1
        if max(run.rows for run in held) > sent:  # as only a run of all partitions can be sent
            fetches = sum(run.rows for run in held) // (holders * max(1, tuning.fetch_rows))
            pieces = max(1, min(len(holders_of(groups[0])), fetches))
        while self.span > 1 and (
            2 * count <= pieces * self.span or largest * self.span > tuning.task_bytes * count
        ):
            self.span //= 2
        firsts, sent = range(0, count, self.span), sent if self.span == count else -1
        return [Gather(group, first, self.span, sent) for group in groups for first in firsts]

    def _send(self, tasks: list[Gather], machines: dict[str, Machine], now: float) -> None:
        count = self._dispatcher.partitions

        def cost(task: Gather) -> float:
            return STATE_ROW_CPU * sum(run.rows for run in task.held) * task.span / count

        held = self._accumulator.held.values()
        width = sum(run.size for run in held) / max(1, sum(run.rows for run in held))
        placement = assign(
            tasks,
            cost,
            machines,
            lambda m: self._dispatcher.wait(m, "sweep", now),
            lambda t: holders_of(t.held),
            speed=lambda m: 1 / (1 / m.speed + FETCH_BYTE_SECONDS * width / STATE_ROW_CPU),
        )
        for name, assignment in placement.assignments.items():
            for task in assignment:
                machine, peers = machines[name], holders_of(task.held)
                machine.book(self._dispatcher.queue("sweep"), cost(task) / machine.speed, now)
                self.open[number := self._dispatcher.send(machine, "sweep", task, now, peers)] = (
                    task
                )
                self._stuck_at[number] = now + STUCK_TIMES * placement.finish[name] + STUCK_SECONDS

    def _give_up_late(self, now: float) -> None:
        """Each gather that is given up costs the reducers about as long as one takes.

        Thinning saves far more, so it is waited for until its holder seems stuck. The holder's own
        process may still serve its runs.
        """
        usual = median(self._durations) + GATHER_SLACK if self._durations else inf
        are_late = self._began is not None and now - self._began > (1 + len(self.open)) * usual
        for number in list(self.open):
            if are_late or now > self._stuck_at[number]:
                self.shunned.add(self._dispatcher.open[number].name)
                self._abandon(number)

    def _abandon(self, number: int) -> None:
        del self.open[number]
        self._dispatcher.abandon(number)


def _by_worker(held: Iterable[Held]) -> dict[str, list[Held]]:
    by_worker: dict[str, list[Held]] = defaultdict(list)
    for run in held:
        by_worker[run.worker].append(run)
    return by_worker


def _batches(held: list[Held], size: int) -> list[list[Held]]:
    """Each is on one worker, and has about `size` bytes at most."""
    batches = []
    for runs in _by_worker(held).values():
        count = min(len(runs), sum(run.size for run in runs) // size + 1)
        batches += [runs[first::count] for first in range(count)]
    return batches
