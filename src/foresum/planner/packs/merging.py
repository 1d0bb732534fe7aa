"""Merge trees: many partial results become one, on workers, so that only one need be sent.

A partial result is a run, or a table that a read made. A small one is here, and a large one is held
on its worker. They are cut into batches of a bounded size, one worker pulls and merges each batch,
and so on with what those made, until one is left. A merge leaves its inputs where they were, so
one that is late is duplicated and one that fails is tried elsewhere. Whatever happens, each input
ends up in exactly one of the results, or among the lost.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import accumulate
from math import inf
from typing import Any, NamedTuple, cast

import pyarrow as pa
from pyroaring import AbstractBitMap

from foresum import fold
from foresum.fold import loops
from foresum.fold.plain import no_engine
from foresum.model import costs
from foresum.model.messages.tasks import Failed, Held, Measure, Merge, Merged, Outcome, weight
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.scheduler import Attempt, Policy, TaskSet
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Machine

LEAST_BATCH, MOST_BATCH = 4, 64


class Partial(NamedTuple):
    value: "Run | Held | pa.Table"
    of: list[Any]
    """What the caller knows its inputs by."""

    @property
    def size(self) -> int:
        value = self.value
        if isinstance(value, Held):
            return value.size
        return int((value.state if isinstance(value, Run) else value).nbytes)


Then = Callable[[list[Partial], list[Partial]], None]


def merged_here(plan: Plan, parts: list[Partial], inline_rows: int) -> list[Partial]:
    """Merges the runs that are here, a few at a time, for as long as what they make is small.

    That takes less time than to send them to be merged. No SQL runs, as there is no engine. A last
    run that would have to be held is left for a worker to make.
    """
    here = [part for part in parts if isinstance(part.value, Run)]
    others = [part for part in parts if not isinstance(part.value, Run)]
    with suppress(Exception):
        while True:
            runs = [cast(Run, part.value) for part in here]
            count = bisect_left([*accumulate(len(run.state) for run in runs)], loops.LEAST_ROWS)
            if count < 2:
                break
            merged = fold.merge(no_engine(), plan, runs[:count])
            if weight(merged.state) > inline_rows:
                break
            here[:count] = [Partial(merged, [each for part in here[:count] for each in part.of])]
    return here + others


class MergeTree(TaskSet):
    """A split is one batch."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        like: Measure | None,
        inline_rows: int,
        then: Then,
        most_rows: float = inf,
    ) -> None:
        """`like` is the task that made the tables, or None for runs. The last result is held if it
        has over `inline_rows`, and a held one with over `most_rows` is merged no further.

        `then` takes the results, and the partials that were lost. `start` may call it at once.
        """
        self._tuning = dispatcher.tuning.planner
        super().__init__(dispatcher, Policy("early", self._tuning.tries))
        self._like, self._inline_rows, self._most_rows, self.then = (
            like,
            inline_rows,
            most_rows,
            then,
        )
        self._batches: list[list[Partial]] = []
        self._sizes: dict[int, int] = {}
        self._is_last = False
        """Whether the level in hand has one batch."""
        self._next: list[Partial] = []
        self._results: list[Partial] = []
        self._lost: list[Partial] = []

    def start(self, parts: list[Partial], now: float) -> None:
        if not parts or (len(parts) == 1 and not isinstance(parts[0].value, Held)):
            self.then(self._results + parts, self._lost)
            return
        first = len(self._batches)
        self._batches += self._cut(parts)
        self._is_last = len(self._batches) == first + 1
        self.add(range(first, len(self._batches)))
        self.schedule(now)

    def cost(self, split: int) -> float:
        return costs.merging_cpu(self._size(split), len(self._batches[split]))

    def inputs(self, split: int) -> dict[str, str]:
        return {run.id: run.worker for run in self._held(split)}

    def preferred(self, split: int) -> list[str]:
        return sorted(self._peers([split]))

    def task(self, splits: list[int], machine: Machine) -> Merge:
        [split], like = splits, self._like
        here = [part.value for part in self._batches[split] if not isinstance(part.value, Held)]
        runs, tables = ([], here) if like else (here, [])
        rows, partitions = self._inline_rows if self._is_last else 0, self.dispatcher.partitions
        return Merge(self._held(split), 0, partitions, rows, runs=runs, tables=tables, like=like)

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, Merged)
        made = Partial(outcome.value, [x for part in self._batches[splits.min()] for x in part.of])
        is_large = isinstance(made.value, Held) and made.value.rows > self._most_rows
        (self._results if self._is_last or is_large else self._next).append(made)
        self._go_on(now)

    def give_up(self, splits: AbstractBitMap, now: float) -> None:
        self._results += [part for split in splits for part in self._batches[split]]
        self._go_on(now)

    def lose_inputs(self, ids: set[str], outcome: Failed, now: float) -> None:
        self._do_without(lambda run: run.id in ids, now)

    def lose(self, machine: Machine, now: float) -> None:
        self._do_without(lambda run: run.worker == machine.name, now)
        super().lose(machine, now)

    def check(self, now: float) -> None:
        def is_away(run: Held) -> bool:
            holder = self.dispatcher.machines.get(run.worker)
            return holder is None or holder.is_silent(now)

        self._do_without(is_away, now)
        super().check(now)

    def _due(self, attempt: Attempt) -> float:
        moving = self._size(attempt.left.min()) * costs.FETCH_BYTE_SECONDS
        moving += len(self._peers(attempt.left)) * costs.FETCH_SECONDS
        return attempt.due + self._tuning.straggler_factor * moving

    def _held(self, split: int) -> list[Held]:
        return [part.value for part in self._batches[split] if isinstance(part.value, Held)]

    def _size(self, split: int) -> int:
        """Arrow is slow to count a table's bytes, and every check asks."""
        if split not in self._sizes:
            self._sizes[split] = sum(part.size for part in self._batches[split])
        return self._sizes[split]

    def _cut(self, parts: list[Partial]) -> Iterator[list[Partial]]:
        """Into batches of about one size. A worker's partials stay together."""
        parts = sorted(parts, key=lambda p: p.value.worker if isinstance(p.value, Held) else "")
        by_size = -(-sum(part.size for part in parts) // self._tuning.merge_bytes)
        count = max(1, min(by_size, -(-len(parts) // LEAST_BATCH)), -(-len(parts) // MOST_BATCH))
        for number in range(count):
            yield parts[len(parts) * number // count : len(parts) * (number + 1) // count]

    def _do_without(self, is_lost: Callable[[Held], bool], now: float) -> None:
        """Each batch that has any of these runs is replaced by one of its other parts."""
        hurt = [split for split in self.wanted - self.done if any(map(is_lost, self._held(split)))]
        if not hurt:
            return
        self.withdraw(hurt)
        for split in hurt:
            rest: list[Partial] = []
            for part in self._batches[split]:
                is_gone = isinstance(part.value, Held) and is_lost(part.value)
                (self._lost if is_gone else rest).append(part)
            if rest:
                self.add([len(self._batches)])
                self._batches.append(rest)
        self._go_on(now)

    def _go_on(self, now: float) -> None:
        if self.is_done:
            parts, self._next = self._next, []
            self.start(parts, now)
        else:
            self.schedule(now)
