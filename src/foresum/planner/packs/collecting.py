"""What a stage takes in from a large pool: one run for a round, and one table for a read.

Workers hold whatever is over their share of `merged_rows`, and send only its label. Here those
results are put through a merge tree when an estimate needs them. So the bytes that reach a planner
depend on the number of groups in the answer, and not on the number of workers.
"""

from collections.abc import Callable

import pyarrow as pa

from foresum.model.messages.tasks import ALL_ROWS, Held, Measure, Measured
from foresum.model.snapshot import Run
from foresum.planner.accumulator import Accumulator
from foresum.planner.packs.merging import MergeTree, Partial
from foresum.planner.packs.reads import Reads, items_of, part_of
from foresum.scheduler.dispatch import Dispatcher

Then = Callable[[Measure, pa.Table | None], None]


class RunCollector:
    """A run that cannot be collected stays held, and counts only towards the exact answer."""

    def __init__(self, dispatcher: Dispatcher, accumulator: Accumulator) -> None:
        self._dispatcher, self._accumulator = dispatcher, accumulator
        self._most = dispatcher.tuning.planner.merged_rows
        accumulator.on_held.append(self._offer)
        self._fresh: list[Held] = []
        self._tree: MergeTree | None = None
        self._is_over = False
        self.chunks = 0
        """How many are in the runs that wait to be collected."""

    def _offer(self, run: Held) -> None:
        tuning = self._dispatcher.tuning.planner
        is_merged = tuning.merges(len(self._dispatcher.machines))
        if is_merged and run.rows <= self._most and not self._is_over:
            self._fresh.append(run)
            self.chunks += len(run.chunks)

    def collect(self, then: Callable[[int], None], now: float) -> None:
        """`then` is told how many rows came. It may be called at once."""

        def take(results: list[Partial], lost: list[Partial]) -> None:
            self._tree, rows = None, 0
            for whole, parts in results:
                if isinstance(whole, Run):
                    self._accumulator.swap(parts, whole)
                    rows += len(whole.state)
                elif whole.rows > self._most:
                    self.stop()
            if not self._is_over:  # the next round tries again
                self._fresh += [run for partial in results + lost for run in partial.of]
            then(rows)

        held, self._fresh, self.chunks = self._fresh, [], 0
        once = {run.id: run for run in held}  # a run is offered again if it is lost and then found
        parts = [Partial(run, [run]) for id, run in once.items() if id in self._accumulator.held]
        self._tree = MergeTree(self._dispatcher, None, self._most, take, self._most)
        self._tree.start(parts, now)

    def stop(self) -> None:
        """The state is too large to estimate from, or the exact answer has need of it."""
        tree, self._fresh, self.chunks, self._is_over = self._tree, [], 0, True
        if tree is not None:
            tree.cancel()
            tree.then([], [])


class MergedRead:
    """A read or a probe. Each item is settled once: with a table that holds it, or with none."""

    def __init__(self, dispatcher: Dispatcher, clock: Callable[[], float], then: Then) -> None:
        self._dispatcher, self._clock, self._then = dispatcher, clock, then
        self._held: list[Partial] = []
        self._awaited = self._starts = 0

    def start(self, task: Measure) -> None:
        self._task, self._awaited = task, len(items_of(task))
        self._starts += 1
        Reads(self._dispatcher, task, self._settle).start(self._clock())

    def _settle(self, part: Measure, outcome: Measured | None) -> None:
        self._awaited -= len(items_of(part))
        if outcome and outcome.held:
            self._held.append(Partial(outcome.held, [*items_of(part)]))
        else:
            self._then(part, outcome.moments if outcome else None)
        if self._held and not self._awaited:
            held, self._held = self._held, []
            tree = MergeTree(self._dispatcher, part_of(self._task, []), ALL_ROWS, self._take)
            tree.start(held, self._clock())

    def _take(self, results: list[Partial], lost: list[Partial]) -> None:
        """What was read and then lost is read once more."""
        again = [item for partial in lost for item in partial.of]
        for table, items in results:
            if isinstance(table, Held):
                again += items
            else:
                self._then(part_of(self._task, items), table)
        if again and self._starts == 1:
            self.start(part_of(self._task, again))
        elif again:
            self._then(part_of(self._task, again), None)
