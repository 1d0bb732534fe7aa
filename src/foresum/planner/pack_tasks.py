"""Short tasks over packs or probed chunks: spread over their holders, and duplicated when late.

A task is cut into pieces, one a machine. A piece that is late or lost gets duplicates: the same
items, assigned again to other machines. The caller is given either a piece's own outcome or those
of all its duplicates, never both, so each item is settled exactly once. An item that no machine
could do is settled with no outcome.

The pieces for many workers go through their groups. A group's piece may be settled bit by bit, and
is late only once its scheduler has sent a part of it. What is left is then dealt with here.

Any task will do that has `packs` and may be split by them.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import chain, count
from math import inf
from typing import Any, TypeVar

from msgspec.structs import replace
from pyroaring import BitMap

from foresum.model import costs
from foresum.model.synopsis import Pack
from foresum.model.table import BYTE_SECONDS, Chunk, bulk
from foresum.model.tasks import (
    ALL_ROWS,
    Failed,
    Measured,
    Outcome,
    Probe,
    Read,
    RolledUp,
    RollupRead,
)
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.placement import Placement, assign
from foresum.scheduler.pool import Group, Machine

PackTask = Read | RollupRead | Probe
T = TypeVar("T", bound=PackTask)
Item = Pack | Chunk
Settle = Callable[[Any, Any], None]
"""Takes a part of the task, and its outcome or None. It may be called before `start` returns."""


@dataclass(eq=False)
class Piece:
    task: PackTask
    settle: Settle
    parent: "Piece | None"
    tried: frozenset[str]
    """The machines given these items so far, this one's included."""
    number: int | None = None
    """None once it is no longer awaited."""
    due: float = 0.0
    readers: dict[str | int, str] = field(default_factory=dict)
    """Of a group's piece: by item, the member that was given it."""
    calm_until: float = 0.0
    """No duplicate is looked for before this, as the last search found none."""
    outcome: Outcome | None = None
    duplicates: "list[Piece]" = field(default_factory=list)

    @property
    def tries(self) -> int:
        return 1 + self.parent.tries if self.parent else int(bool(self.tried))

    def is_settled(self) -> bool:
        if self.outcome is not None:
            return True
        return (
            all(p.is_settled() for p in self.duplicates) if self.duplicates else self.number is None
        )

    def results(self) -> "Iterator[Piece]":
        if self.outcome is not None or not self.duplicates:
            yield self
        else:
            for piece in self.duplicates:
                yield from piece.results()

    def family(self) -> "Iterator[Piece]":
        yield self
        for piece in self.duplicates:
            yield from piece.family()


class PackTasks:
    def __init__(self, dispatcher: Dispatcher) -> None:
        self._dispatcher, self._speculation = dispatcher, dispatcher.speculation
        self._tuning = dispatcher.tuning.planner
        self._duplicates = dispatcher.pool.duplicates
        self.open: dict[int, Piece] = {}
        self._sent = BitMap()

    def has_sent(self, number: int) -> bool:
        """Whether that task is one of these, awaited or not."""
        return number in self._sent

    def start(self, task: PackTask, settle: Settle, now: float) -> None:
        whole = Piece(task, settle, None, frozenset())
        usable, readers = self._dispatcher.usable(now), self._dispatcher.pool.recruits.readers
        packs = [] if isinstance(task, Probe) else task.packs
        able: dict[str | int, tuple[str, ...]] = {p.id: readers(p, usable, now) for p in packs}
        for chunk in task.chunks if isinstance(task, Probe) else ():
            if chunk.block and chunk.block.home in usable:
                able[chunk.id] = (chunk.block.home,)
        placement = self._assign(whole, now, able=able)
        workers = len(self._dispatcher.machines)
        if isinstance(task, RollupRead) or self._tuning.merges(workers):
            rows = self._tuning.inline_rows(workers, len(placement.assignments))
            whole.task = replace(task, inline_rows=rows)
        direct, bundles = self._dispatcher.bundle(placement.assignments)
        for group, shares in bundles.items():
            self._delegate(whole, group, shares, placement.finish, now)
        placement.assignments = direct
        self._begin(whole, placement, now)

    def start_placed(
        self, task: PackTask, shares: dict[str, list[Item]], settle: Settle, now: float
    ) -> None:
        """Each share stays with its machine, if that is usable."""
        whole, usable = Piece(task, settle, None, frozenset()), self._dispatcher.usable(now)
        able = {item.id: (name,) for name in shares if name in usable for item in shares[name]}
        self._begin(whole, self._assign(whole, now, able=able), now)

    def dismiss(self) -> None:
        for piece in list(self.open.values()):
            self._stop(piece, is_running=True)

    def hear(self, outcome: Outcome, now: float) -> None:
        piece = self.open[outcome.number]
        if piece.readers:
            is_part = isinstance(outcome, Measured | RolledUp) and self._take_part(piece, outcome)
            piece.tried = frozenset(piece.readers[item.id] for item in items_of(piece.task))
            if is_part:
                piece.due = min(piece.due, now)
                if piece.duplicates:  # they cover all that it has not settled
                    self._end(piece, now)
                return
        if not isinstance(outcome, Failed):
            piece.outcome = outcome
        elif outcome.kind == "query":  # it would fail anywhere
            self._stop(piece, is_running=False)
            self._settle(piece)
            return
        self._end(piece, now)

    def lose(self, machine: Machine, now: float) -> None:
        for number, piece in list(self.open.items()):
            if self._dispatcher.open.get(number) is machine:
                self._end(piece, now)

    def check_stragglers(self, now: float) -> None:
        late = []
        for number, piece in list(self.open.items()):
            if piece.number is None:
                continue
            machine = self._dispatcher.open[number]
            if machine.is_silent(now):
                self._end(piece, now)
            elif now > piece.due:
                self._speculation.note_late(machine, now)
                late.append(piece)
        for piece in late:
            is_due = piece.number is not None and now > piece.calm_until and not piece.duplicates
            if is_due and self._duplicates.has_room(now):
                self._speculate(piece, now)

    def _begin(self, whole: Piece, placement: Placement[Item], now: float) -> None:
        self._duplicates.earn(len(items_of(whole.task)), now)
        for piece in self._send(whole, placement, None, now):
            self._settle(piece)

    def _take_part(self, piece: Piece, outcome: Measured | RolledUp) -> bool:
        """False if the outcome is of all that is left of the piece."""
        ids, items = set(outcome.items or ()), items_of(piece.task)
        if len(ids) == len(items):
            return False
        if ids and not piece.duplicates:
            part = part_of(piece.task, [item for item in items if item.id in ids])
            piece.task = part_of(piece.task, [item for item in items if item.id not in ids])
            piece.settle(part, outcome)
        return True

    def _delegate(
        self,
        whole: Piece,
        group: Group,
        shares: dict[str, list[Item]],
        finish: dict[str, float],
        now: float,
    ) -> None:
        items, places = list(chain.from_iterable(shares.values())), count()
        rows = min(whole.task.inline_rows * len(shares), ALL_ROWS)
        task = replace(part_of(whole.task, items), inline_rows=rows)
        piece = Piece(task, whole.settle, None, frozenset(), due=inf)
        piece.readers = {item.id: name for name, share in shares.items() for item in share}
        placed = {name: [next(places) for _ in share] for name, share in shares.items()}
        for name in shares:
            self._dispatcher.machines[name].book_read(finish[name], now)
        self._await(
            piece, self._dispatcher.delegate(group, "early", task, placed, now, _keepers(items))
        )

    def _await(self, piece: Piece, number: int) -> None:
        piece.number, self.open[number] = number, piece
        self._sent.add(number)

    def _speculate(self, piece: Piece, now: float) -> None:
        piece.calm_until = now + min((now - piece.due) / 2, self._tuning.longest_pause)
        helpers = self._speculation.helpers(self._dispatcher.usable(now), now)
        placement, horizon = (
            self._assign(piece, now, helpers),
            self._speculation.horizon(piece.due, now),
        )
        if not placement.stranded and max(placement.finish.values()) < horizon:
            self._duplicates.spend(len(items_of(piece.task)))
            piece.duplicates = self._send(piece, placement, piece, now)

    def _end(self, piece: Piece, now: float) -> None:
        self._stop(piece, is_running=piece.outcome is None)
        if piece.outcome is None and not piece.duplicates:
            piece.duplicates = self._send(piece, self._assign(piece, now), piece, now)
        self._settle(piece)

    def _stop(self, piece: Piece, *, is_running: bool) -> None:
        if piece.number is not None:
            del self.open[piece.number]
            (self._dispatcher.abandon if is_running else self._dispatcher.close)(piece.number)
            piece.number = None

    def _settle(self, piece: Piece) -> None:
        while piece.parent is not None:
            piece = piece.parent
        if piece.is_settled():
            for part in piece.family():
                self._stop(part, is_running=True)
            for part in piece.results():
                part.settle(part.task, part.outcome)

    def _assign(
        self,
        piece: Piece,
        now: float,
        among: dict[str, Machine] | None = None,
        able: Mapping[str | int, tuple[str, ...]] | None = None,
    ) -> Placement[Item]:
        """To machines that have not had its items, unless too many have.

        `able` names the takers of some items, in place of their holders.
        """
        task, among = piece.task, self._dispatcher.usable(now) if among is None else among
        machines = dict(among if piece.tries <= self._tuning.tries else {})
        for name in piece.tried:
            machines.pop(name, None)
        items = items_of(task)
        stride = task.stride if isinstance(task, Probe) else 1
        is_rollup = isinstance(task, RollupRead)
        row_cpu = costs.ROLLUP_ROW_CPU if is_rollup else costs.SAMPLE_ROW_CPU
        setup = costs.QUERY_CPU + (0.0 if is_rollup else costs.MEASURING_CPU)

        def cost(item: Item) -> float:
            if isinstance(item, Pack):
                return costs.ITEM_CPU + item.rows * row_cpu
            size = bulk(item) if able and item.id in able else item.size
            return costs.ITEM_CPU + size * BYTE_SECONDS / stride

        def holders(item: Item) -> Iterable[str]:
            return (able and able.get(item.id)) or item.holders or machines

        takers = holders if able or any(item.holders for item in items) else None
        items.sort(key=cost, reverse=True)
        return assign(items, cost, machines, lambda m: m.read_wait(now), takers, setup=setup)

    def _send(
        self, of: Piece, placement: Placement[Item], parent: Piece | None, now: float
    ) -> list[Piece]:
        task, settle, tried, pieces = of.task, of.settle, of.tried, []
        if placement.stranded:
            pieces.append(Piece(part_of(task, placement.stranded), settle, parent, tried))
        for name, items in placement.assignments.items():
            machine, finish = self._dispatcher.machines[name], placement.finish[name]
            machine.book_read(finish, now)
            piece = Piece(part_of(task, items), settle, parent, tried | {name})
            self._await(
                piece, self._dispatcher.send(machine, "early", piece.task, now, _keepers(items))
            )
            piece.due = now + self._speculation.allowance(finish)
            pieces.append(piece)
        return pieces


def _keepers(items: list[Item]) -> set[str]:
    """The workers from which these may have to be fetched."""
    return {item.holders[0] for item in items if isinstance(item, Pack)}


def items_of(task: PackTask) -> list[Item]:
    return [*task.chunks] if isinstance(task, Probe) else [*task.packs]


def part_of(task: T, items: list[Item]) -> T:
    if isinstance(task, RollupRead) and task.files:
        ids = (pack.id for pack in items if isinstance(pack, Pack))
        task = replace(task, files={id: task.files[id] for id in ids})
    return replace(task, chunks=items) if isinstance(task, Probe) else replace(task, packs=items)
