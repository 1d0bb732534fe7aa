"""Merge trees: many partial results become one, on workers, so that only one need be sent.

A partial result is a run, or a table that a read made. A small one is here, and a large one is held
on its worker. They are cut into batches of a bounded size, one worker pulls and merges each batch,
and so on with what those made, until one is left. A merge leaves its inputs where they were, so
one that is late is duplicated and one that fails is tried elsewhere. Whatever happens, each input
ends up in exactly one of the results, or among the lost.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from math import inf
from typing import Any, NamedTuple

import pyarrow as pa
from pyroaring import BitMap

from foresum.model import costs
from foresum.model.snapshot import Run
from foresum.model.tasks import Failed, Held, Measure, Merge, Merged, Outcome
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.placement import assign
from foresum.scheduler.pool import Machine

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


@dataclass(eq=False)
class Tree:
    like: Measure | None
    """The task that made the tables. None for runs."""
    inline_rows: int
    """The last result is held if it has more."""
    then: Callable[[list[Partial], list[Partial]], None]
    """Takes the results, and the partials that were lost. It may be called at once."""
    waiting: list[Partial]
    most_rows: float = inf
    """A held result with more is merged no further."""
    results: list[Partial] = field(default_factory=list)
    lost: list[Partial] = field(default_factory=list)
    batches: "list[MergeBatch]" = field(default_factory=list)
    """Of the level in hand."""


@dataclass(eq=False)
class MergeBatch:
    tree: Tree
    parts: list[Partial]
    is_last: bool
    tried: set[str] = field(default_factory=set)
    numbers: list[int] = field(default_factory=list)
    """Of its attempts that are awaited."""
    due: float = inf

    @property
    def held(self) -> list[Held]:
        return [part.value for part in self.parts if isinstance(part.value, Held)]


class Merges:
    """The trees of one stage."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        self._dispatcher, self._tuning = dispatcher, dispatcher.tuning.planner
        self.open: dict[int, MergeBatch] = {}
        self.sent = BitMap()
        """The numbers of its tasks, awaited or not."""

    def start(self, tree: Tree, now: float) -> None:
        is_done = len(tree.waiting) == 1 and not isinstance(tree.waiting[0].value, Held)
        if is_done or not tree.waiting:
            tree.then(tree.results + tree.waiting, tree.lost)
            return
        cut, tree.waiting = list(self._cut(tree.waiting)), []
        tree.batches = [MergeBatch(tree, parts, is_last=len(cut) == 1) for parts in cut]
        for batch in list(tree.batches):
            self._retry(batch, now)

    def cancel(self, tree: Tree) -> None:
        for batch in tree.batches:
            self._abandon(batch, list(batch.numbers))
        tree.batches = []

    def hear(self, outcome: Outcome, now: float) -> None:
        batch = self.open.pop(outcome.number)
        batch.numbers.remove(outcome.number)
        self._dispatcher.close(outcome.number)
        if isinstance(outcome, Merged):
            made = Partial(outcome.value, [each for part in batch.parts for each in part.of])
            is_large = isinstance(made.value, Held) and made.value.rows > batch.tree.most_rows
            (batch.tree.results if batch.is_last or is_large else batch.tree.waiting).append(made)
            self._end(batch, now)
        elif isinstance(outcome, Failed):
            self._do_without(batch, lambda run: run.id in outcome.missing, now)

    def lose(self, machine: Machine, now: float) -> None:
        for batch in dict.fromkeys(self.open.values()):
            self._abandon(batch, [n for n in batch.numbers if self._dispatcher.open[n] is machine])
            self._do_without(batch, lambda run: machine.keeps(run.worker), now)

    def check_stragglers(self, now: float) -> None:
        dispatcher = self._dispatcher
        for batch in dict.fromkeys(self.open.values()):
            self._abandon(batch, [n for n in batch.numbers if dispatcher.open[n].is_silent(now)])
            self._do_without(batch, lambda run: self._is_away(run, now), now)
            if batch.numbers and now > batch.due:
                helpers = dispatcher.speculation.helpers(dispatcher.usable(now), now)
                batch.due = now + self._tuning.longest_pause
                if dispatcher.pool.duplicates.has_room(now) and self._send(batch, helpers, now):
                    dispatcher.pool.duplicates.spend(1)

    def _is_away(self, run: Held, now: float) -> bool:
        holder = self._dispatcher.machines.get(run.worker)
        return holder is None or holder.is_silent(now)

    def _cut(self, parts: list[Partial]) -> Iterator[list[Partial]]:
        """Into batches of about one size. A worker's partials stay together."""
        parts = sorted(parts, key=lambda p: p.value.worker if isinstance(p.value, Held) else "")
        by_size = -(-sum(part.size for part in parts) // self._tuning.merge_bytes)
        count = max(1, min(by_size, -(-len(parts) // LEAST_BATCH)), -(-len(parts) // MOST_BATCH))
        for number in range(count):
            yield parts[len(parts) * number // count : len(parts) * (number + 1) // count]

    def _do_without(self, batch: MergeBatch, is_lost: Callable[[Held], bool], now: float) -> None:
        """Go on with the batch, but for these runs."""
        if batch not in batch.tree.batches:
            return
        gone = {run.id for run in batch.held if is_lost(run)}
        if gone:
            self._abandon(batch, list(batch.numbers))
            parts, batch.parts, batch.tried = batch.parts, [], set()
            for part in parts:
                is_gone = isinstance(part.value, Held) and part.value.id in gone
                (batch.tree.lost if is_gone else batch.parts).append(part)
        if not batch.numbers:
            self._retry(batch, now)

    def _retry(self, batch: MergeBatch, now: float) -> None:
        if not (batch.parts and self._send(batch, self._dispatcher.usable(now), now)):
            batch.tree.results += batch.parts
            self._end(batch, now)

    def _send(self, batch: MergeBatch, among: dict[str, Machine], now: float) -> bool:
        """To one of its holders, if any will do. False if no machine is left to try."""
        if len(batch.tried) >= self._tuning.tries:
            return False
        tree, held, size = batch.tree, batch.held, sum(part.size for part in batch.parts)
        holders = {run.worker for run in held}
        names = [name for name in sorted(holders - batch.tried) if name in among]
        machines = {name: among[name] for name in names or among if name not in batch.tried}
        cpu = costs.merging_cpu(size, len(batch.parts))
        placement = assign([batch], lambda _: cpu, machines, lambda m: m.read_wait(now))
        if placement.stranded:
            return False
        [(name, finish)] = placement.finish.items()
        here = [part.value for part in batch.parts if not isinstance(part.value, Held)]
        runs, tables = ([], here) if tree.like else (here, [])
        rows, partitions = tree.inline_rows if batch.is_last else 0, self._dispatcher.partitions
        task = Merge(held, 0, partitions, rows, runs=runs, tables=tables, like=tree.like)
        machines[name].book_read(finish, now)
        number = self._dispatcher.send(machines[name], "early", task, now, holders)
        moving = size * costs.FETCH_BYTE_SECONDS + len(holders) * costs.FETCH_SECONDS
        batch.due = now + self._dispatcher.speculation.allowance(finish + moving)
        batch.tried.add(name)
        batch.numbers.append(number)
        self.open[number] = batch
        self.sent.add(number)
        return True

    def _abandon(self, batch: MergeBatch, numbers: list[int]) -> None:
        for number in numbers:
            del self.open[number]
            batch.numbers.remove(number)
            self._dispatcher.abandon(number)

    def _end(self, batch: MergeBatch, now: float) -> None:
        self._abandon(batch, list(batch.numbers))
        batch.tree.batches.remove(batch)
        if not batch.tree.batches:
            self.start(batch.tree, now)
