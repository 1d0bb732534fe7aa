"""Short tasks over packs or probed chunks, which are spread over the holders of those.

Any task will do that has `packs` and may be split by them. The work is optional: each item is
settled exactly once, with an outcome that holds it or, if no worker could read it, with none.

The tasks for many workers go through their cells. A cell may report its task bit by bit, and is
late only once it has sent a part. What is left is then dealt with here.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import chain, count
from math import inf
from typing import Any, TypeVar, cast

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from foresum.model import costs
from foresum.model.messages.tasks import (
    ALL_ROWS,
    BlockProbe,
    Measured,
    Outcome,
    Probe,
    Read,
    RolledUp,
    RollupRead,
)
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import BYTE_SECONDS, OPENING_BYTES, Chunk
from foresum.scheduler import Attempt, Policy
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Cell, Machine
from foresum.scheduler.races import RacingSet

WEIGHED_READERS, FEW_READERS = 512, 4
"""A read chooses among about so many holders in all, and at least so many for each pack."""
QUICK_CPU = 0.25
"""A longer read of a pack outlasts a crowd's messages, so a relay may have it even then."""

PackTask = Read | RollupRead | Probe
T = TypeVar("T", bound=PackTask)
Item = Pack | Chunk
Settle = Callable[[Any, Any], None]
"""Takes a part of the task, and its outcome or None. It may be called before `start` returns."""


class Reads(RacingSet):
    """The parts of one task. A split is one of its items."""

    def __init__(self, dispatcher: Dispatcher, task: PackTask, settle: Settle) -> None:
        is_rollup = isinstance(task, RollupRead)
        setup = costs.QUERY_CPU + (0.0 if is_rollup else costs.MEASURING_CPU)
        tries = 1 + dispatcher.tuning.planner.tries
        super().__init__(dispatcher, Policy("early", tries, is_batched=True, setup=setup))
        self._task, self._items, self._settle = task, items_of(task), settle
        self._row_cpu = costs.ROLLUP_ROW_CPU if is_rollup else costs.SAMPLE_ROW_CPU
        self._preferred: dict[int, Collection[str]] = {}
        self._members: dict[str, dict[int, str]] = {}
        """By cell and split, the member that was given it."""
        self.add(range(len(self._items)))

    def start(self, now: float) -> None:
        dispatcher, usable = self.dispatcher, self.machines(now)
        for split, item in enumerate(self._items):
            if isinstance(item, Pack):
                pool, is_quick = dispatcher.pool, self.cost(split) < QUICK_CPU
                names = pool.recruits.readers(item, usable, now, pool.is_crowded and is_quick)
                stride = max(1, len(names) // max(FEW_READERS, WEIGHED_READERS // len(self._items)))
                self._preferred[split] = names[(split + int(now * 1e6)) % stride :: stride]
        if isinstance(self._task, RollupRead) and usable:
            need = sum(map(self.cost, self.waiting)) / dispatcher.pool.speed(now)
            dispatcher.need = max(dispatcher.need, need)
        placement = self._place(self.runnable(self.waiting), usable, now)
        workers, tuning = len(dispatcher.machines), dispatcher.tuning.planner
        if isinstance(self._task, RollupRead) or tuning.merges(workers):
            rows = tuning.inline_rows(workers, len(placement.assignments))
            self._task = replace(self._task, inline_rows=rows)
        dispatcher.pool.duplicates.earn(placement.count, now)
        placement.assignments, bundles = dispatcher.bundle(placement.assignments)
        for cell, shares in bundles.items():
            self._delegate(cell, shares, placement.finish, now)
        self._launch(placement, now)
        self.schedule(now)
        if isinstance(self._task, RollupRead) and not dispatcher.pool.is_crowded:
            self._spread(self._task.packs, now)

    def _spread(self, packs: list[Pack], now: float) -> None:
        recruits, usable = self.dispatcher.pool.recruits, self.machines(now)
        for pack in packs:
            if new := recruits.foresee(pack, len(packs), usable, now):
                self.dispatcher.prefetch(replace(pack, holders=recruits.all_of(pack)), new)

    def start_placed(self, shares: Mapping[str, list[int]], now: float) -> None:
        """Each share stays with its machine, if that is usable."""
        self._preferred = {split: (name,) for name, share in shares.items() for split in share}
        self.schedule(now)

    def cost(self, split: int) -> float:
        if isinstance(item := self._items[split], Pack):
            return costs.ITEM_CPU + item.rows * self._row_cpu
        assert isinstance(self._task, Probe)
        size = costs.BLOCK_SCANS * item.size * self._task.share(item)
        return costs.ITEM_CPU + (size + OPENING_BYTES) * BYTE_SECONDS

    def holders(self, split: int) -> Collection[str]:
        return self._items[split].holders

    def preferred(self, split: int) -> Collection[str]:
        return self._preferred.get(split, ())

    def runnable(self, splits: AbstractBitMap) -> list[int]:
        return sorted(splits, key=self.cost, reverse=True)

    def inputs(self, split: int) -> dict[str, str]:
        item = self._items[split]
        return {item.id: item.holders[0]} if isinstance(item, Pack) else {}

    def task(self, splits: list[int], machine: Machine) -> PackTask:
        return self._part(splits)

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        self._settle(self._part(splits), outcome)

    def give_up(self, splits: AbstractBitMap, now: float) -> None:
        self._settle(self._part(splits), None)

    def hear(self, outcome: Outcome, now: float) -> None:
        attempt = self.attempts[outcome.number]
        attempt.due = min(attempt.due, now)  # a cell sends a part only if the rest is late
        super().hear(outcome, now)

    def _part(self, splits: Iterable[int]) -> PackTask:
        return part_of(self._task, [self._items[split] for split in sorted(splits)])

    def _delegate(
        self, cell: Cell, shares: dict[str, list[int]], finish: dict[str, float], now: float
    ) -> None:
        splits = sorted(chain.from_iterable(shares.values()))
        rows = min(self._task.inline_rows * len(shares), ALL_ROWS)
        task, places = replace(self._part(splits), inline_rows=rows), dict(zip(splits, count()))
        self._members[cell.name] = {s: name for name, share in shares.items() for s in share}
        placed = {name: [places[split] for split in share] for name, share in shares.items()}
        for name in shares:
            self.dispatcher.machines[name].book_read(finish[name], now)
        number = self.dispatcher.delegate(cell, "early", task, placed, now, self._peers(splits))
        self._open(Attempt(number, cell, BitMap(splits), now, 0.0, inf))

    def _reported(self, attempt: Attempt, outcome: Outcome) -> BitMap:
        if not (isinstance(attempt.machine, Cell) and isinstance(outcome, Measured | RolledUp)):
            return BitMap(attempt.left)
        ids = set(outcome.items or ())
        return BitMap(split for split in attempt.left if self._items[split].id in ids)

    def _worker(self, machine: str, split: int) -> str:
        return self._members[machine][split] if machine in self._members else machine


def items_of(task: PackTask) -> list[Item]:
    return [*task.chunks] if isinstance(task, Probe) else [*task.packs]


def part_of(task: T, items: list[Item]) -> T:
    if isinstance(task, RollupRead) and task.files:
        ids = (pack.id for pack in items if isinstance(pack, Pack))
        task = replace(task, files={id: task.files[id] for id in ids})
    if isinstance(task, BlockProbe):
        return cast(T, task.part([chunk for chunk in items if isinstance(chunk, Chunk)]))
    return replace(task, chunks=items) if isinstance(task, Probe) else replace(task, packs=items)
