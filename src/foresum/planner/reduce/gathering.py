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
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain
from math import ceil, sqrt

import pyarrow as pa
from msgspec.structs import replace
from pyroaring import AbstractBitMap

from foresum import fold
from foresum.model.costs import FETCH_BYTE_SECONDS, STATE_ROW_CPU
from foresum.model.messages.tasks import Failed, Gather, Gathered, Held, Outcome
from foresum.model.plan import Plan
from foresum.planner.accumulator import Accumulator
from foresum.scheduler import Attempt, Policy, TaskSet
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import Steps, step_on
from foresum.scheduler.placement import without

Sketches = dict[str, pa.Table]

THINNING_COST = 1.5
"""For each row, against moving and reducing it."""
GATHER_SLACK = 1.0
"""Added to the usual time of a gather, before one is given up."""
STUCK_TIMES, STUCK_SECONDS = 4.0, 10.0
"""Any task is given up after so many times what was predicted, and so long besides."""


@dataclass
class Stock:
    """Some held runs, with their totals."""

    runs: list[Held] = field(default_factory=list)
    rows: int = 0
    size: int = 0
    peak: int = 0
    """At most so many of their rows are in any one partition."""
    largest: int = 0
    """The rows of the largest run."""

    def add(self, run: Held) -> None:
        self.runs.append(run)
        self.rows, self.size = self.rows + run.rows, self.size + run.size
        self.peak, self.largest = self.peak + min(run.peak, run.rows), max(self.largest, run.rows)


def groups_of(holders: Iterable[str]) -> list[list[str]]:
    names = sorted(holders)
    members = ceil(sqrt(len(names)))
    return [names[first : first + members] for first in range(0, len(names), members)]


def holders_of(held: Iterable[Held]) -> set[str]:
    return {run.worker for run in held}


@dataclass(eq=False)
class Batch:
    """Some runs that are made into one: by one task, or by one for each range of partitions."""

    like: Gather
    """The task for its first partitions."""
    holders: list[str]
    rows: int
    made: dict[int, Held] = field(default_factory=dict)
    """By first partition."""

    @cached_property
    def inputs(self) -> dict[str, str]:
        return {run.id: run.worker for run in self.like.held}


class Gathering(TaskSet):
    """A split is a range of one batch's partitions."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        accumulator: Accumulator,
        plan: Plan,
        on_missing: Callable[[set[str]], None],
    ) -> None:
        """`on_missing` takes the ids of runs that their holders no longer have."""
        super().__init__(dispatcher, Policy(tries=1))
        self._accumulator, self._plan, self._on_missing = accumulator, plan, on_missing
        self._tuning = dispatcher.tuning.state
        self._began: float | None = None
        """When the neighbours began to gather."""
        self._durations: list[float] = []
        self._batches: list[Batch] = []
        self._splits: list[tuple[Batch, int]] = []
        self._sources: tuple[int, list[Held], list[Batch]] | None = None
        """As of a revision of the accumulator: the runs with every partition, and the batches that
        are merged by range."""
        self._sketched: list[tuple[Gather, Sketches]] = []
        self._tried: set[str] = set()
        """The runs that have been sent to be sketched, or later to be thinned."""
        self._brackets: Sketches | None = None
        """By section, once they have been looked for."""
        self._row_bytes = 0.0
        self._planning: Steps[None] | None = None
        self.span = dispatcher.partitions
        """The partitions in each task."""

    @property
    def shunned(self) -> set[str]:
        """The workers whose task failed or was given up. They may fare no better as reducers."""
        return {name for history in self._histories.values() for name in history.tried}

    @property
    def has_gathered(self) -> bool:
        return self._began is not None and self.is_done

    @property
    def has_thinned(self) -> bool:
        return bool(self._brackets)

    def advance(self, now: float) -> None:
        """Call it while every chunk is counted. It goes on until it `has_gathered`, but waits
        while it has `sketches`."""
        if self._began is None and self.is_done:
            self._planning = step_on(self._planning or self._plan_round(now))
            self.dispatcher.is_behind = True
        else:
            self.schedule(now)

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

    def cost(self, split: int) -> float:
        batch, _ = self._splits[split]
        return STATE_ROW_CPU * batch.rows * batch.like.span / self.dispatcher.partitions

    def speed(self, machine: Machine) -> float:
        return 1 / (1 / machine.speed + FETCH_BYTE_SECONDS * self._row_bytes / STATE_ROW_CPU)

    def machines(self, now: float) -> dict[str, Machine]:
        return without(self.dispatcher.usable(now), self.shunned | self.dispatcher.bars.at(now))

    def holders(self, split: int) -> list[str]:
        return self._splits[split][0].holders

    def inputs(self, split: int) -> dict[str, str]:
        return self._splits[split][0].inputs

    def task(self, splits: list[int], machine: Machine) -> Gather:
        batch, first = self._splits[splits[0]]
        return replace(batch.like, partition=first)

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, Gathered)
        batch, first = self._splits[splits.min()]
        if self._began is not None:
            self._durations.append(now - self._began)
        if outcome.run is not None:
            self._accumulator.swap(batch.like.held, outcome.run)
        elif (held := outcome.held) is not None:
            whole, self._sources = self.dispatcher.partitions // batch.like.span, None
            batch.made[first] = replace(held, rows=held.rows * whole, size=held.size * whole)
        elif self._brackets is None:
            self._sketched.append((batch.like, outcome.sketches))

    def lose_inputs(self, ids: set[str], outcome: Failed, now: float) -> None:
        """Whether a holder that did not answer is at fault is left to the reducers to find."""
        if not outcome.unreached:
            self._on_missing(ids)

    def forget(self, is_lost: Callable[[Held], bool]) -> None:
        self._sources = None
        for batch in self._batches:
            batch.made = {first: run for first, run in batch.made.items() if not is_lost(run)}

    def sources(self, partition: int) -> list[Held]:
        """The runs to fetch this partition from, and any other in the same `span`.

        Their rows and sizes are as if they had every partition.
        """
        if self._sources is None or self._sources[0] != self._accumulator.revision:
            self._sources = self._accumulator.revision, *self._stand_ins()
        _, whole, ranged = self._sources
        runs, first = list(whole), partition - partition % self.span
        for batch in ranged:
            runs += [batch.made[first]] if first in batch.made else batch.like.held
        return runs

    def _stand_ins(self) -> tuple[list[Held], list[Batch]]:
        runs, ranged = dict(self._accumulator.held), []
        for batch in self._batches:
            if batch.made and batch.inputs.keys() <= runs.keys():
                for id in batch.inputs:
                    del runs[id]
                if batch.like.span < self.dispatcher.partitions:
                    ranged.append(batch)
                else:
                    runs[batch.made[0].id] = batch.made[0]
        return list(runs.values()), ranged

    def _plan_round(self, now: float) -> Steps[None]:
        stocks: dict[str, Stock] = defaultdict(Stock)
        for count, run in enumerate(self.sources(0), 1):
            stocks[run.worker].add(run)
            if not count % (2 * self.dispatcher.tuning.planner.placed_chunks):
                yield
        rows, size = sum(s.rows for s in stocks.values()), sum(s.size for s in stocks.values())
        self._row_bytes, machines = size / max(1, rows), self.machines(now)
        may_thin = self._brackets is None and self._may_thin(stocks, rows, size, len(machines))
        batches = self._thinning(stocks, machines) if self._brackets or may_thin else []
        if not batches and self.sketches() is None:
            yield from self._pause(stocks)
            self._began, batches = now, (yield from self._merging(stocks, rows, size))
        if batches:
            speed = self.dispatcher.pool.speed(now) or 1.0
            self.dispatcher.need = 2 * STATE_ROW_CPU * rows / speed  # with the step that follows
            self._add_batches(batches)

    def _pause(self, stocks: dict[str, Stock]) -> Steps[None]:
        """Ends the step, if the holders are many."""
        if len(stocks) > 2 * self.dispatcher.tuning.planner.placed_chunks:
            yield

    def _thinning(self, stocks: dict[str, Stock], machines: dict[str, Machine]) -> list[Batch]:
        """To sketch the runs that have not had their try, or once there are brackets, thin them."""
        held, batches = self._accumulator.held, []
        like = Gather([], 0, self.dispatcher.partitions, brackets=self._brackets or {})
        for name in filter(machines.__contains__, stocks):
            fresh = [
                run for run in stocks[name].runs if run.id in held and run.id not in self._tried
            ]
            self._tried.update(run.id for run in fresh)
            count = sum(run.size for run in fresh) // (4 * self._tuning.task_bytes) + 1
            for runs in (fresh[first::count] for first in range(min(count, len(fresh)))):
                rows = self.dispatcher.tuning.planner.digest_rows * len(runs) // len(held) + 1
                task = replace(like, held=runs, sketch_rows=0 if self._brackets else rows)
                batches.append(Batch(task, [name], sum(run.rows for run in runs)))
        return batches

    def _may_thin(self, stocks: dict[str, Stock], rows: int, size: int, workers: int) -> bool:
        """Whether that may pay. For a quantile it costs each row more than reducing it would, but
        all the holders share that work."""
        if self._is_top:
            return rows > self._tuning.thinned_rows * workers
        if not fold.thinnable(self._plan):
            return False
        peak = sum(stock.peak for stock in stocks.values())
        is_late = peak > THINNING_COST * rows / max(1, workers) + self._tuning.thinned_rows
        return is_late or peak * size > self._tuning.task_bytes * rows

    def _merging(self, stocks: dict[str, Stock], rows: int, size: int) -> Steps[list[Batch]]:
        def batch(names: list[str], sent: int = -1) -> Batch:
            runs = list(chain.from_iterable(stocks[name].runs for name in names))
            return Batch(
                Gather(runs, 0, self.span, sent), names, sum(stocks[n].rows for n in names)
            )

        count, holders, tuning = self.dispatcher.partitions, len(stocks), self._tuning
        is_vast = holders <= tuning.many_holders and size >= tuning.dial_bytes * holders**2
        if holders <= tuning.few_holders or is_vast:
            own = (name for name, stock in stocks.items() if holders > 1 and len(stock.runs) > 1)
            return [batch([name]) for name in own if stocks[name].size > tuning.task_bytes]
        groups = groups_of(stocks)
        yield from self._pause(stocks)
        sent = -1 if self._brackets else self.dispatcher.tuning.planner.digest_rows // len(groups)
        largest = max(sum(stocks[name].size for name in group) for group in groups)
        pieces = 1
        if max(s.largest for s in stocks.values()) > sent:  # only a run of all partitions is sent
            pieces = max(1, min(len(groups[0]), rows // (holders * max(1, tuning.fetch_rows))))
        while self.span > 1 and (
            2 * count <= pieces * self.span or largest * self.span > tuning.task_bytes * count
        ):
            self.span //= 2
        batches = []
        for group in groups:
            yield from self._pause(stocks)
            batches.append(batch(group, sent if self.span == count else -1))
        return batches

    def _add_batches(self, batches: list[Batch]) -> None:
        count = self.dispatcher.partitions
        firsts = range(0, count, batches[0].like.span)
        self._batches += batches
        self._splits += [(batch, first) for batch in batches for first in firsts]
        self.add(range(len(self._splits) - len(batches) * len(firsts), len(self._splits)))
        self.dispatcher.note(f"shrinking the state on the workers, in {len(self.waiting)} parts")

    def _due(self, attempt: Attempt) -> float:
        """Each gather that is given up costs the reducers about as long as one takes.

        Thinning saves far more, so it is waited for until its holder seems stuck. The holder's own
        process may still serve its runs.
        """
        stuck = attempt.began + STUCK_TIMES * attempt.predicted + STUCK_SECONDS
        if self._began is None or not self._durations:
            return stuck
        usual = self._durations[len(self._durations) // 2] + GATHER_SLACK
        return min(stuck, self._began + (1 + len(self.attempts)) * usual)

    def _speculate(self, late: list[Attempt], now: float) -> None:
        for attempt in late:
            self._write_off(attempt)
