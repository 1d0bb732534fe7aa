"""A job's sample reads and probes: spread over the early lane, and duplicated when they are late.

Each wanted read is cut into pieces, one a machine. A piece that is late or lost gets duplicates:
the same packs, assigned again to other machines. The estimator is given either a piece's own result
or those of all its duplicates, never both, so no sample row counts twice.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import pyarrow as pa
from msgspec.structs import replace

from foresum.estimate import Estimator
from foresum.model.synopsis import Pack
from foresum.model.table import BYTE_SECONDS, Chunk
from foresum.model.tasks import Failed, Measured, Probe, Read
from foresum.planner.dispatch import Dispatcher
from foresum.planner.placement import Placement, assign
from foresum.planner.pool import Machine

ROW_SECONDS = 30e-9
PACK_SECONDS = 0.001
STRAGGLER_SLACK = 0.2
LONGEST_CALM = 1.0
MOST_TRIES = 4

Item = Pack | Chunk


@dataclass(eq=False)
class Piece:
    task: Read | Probe
    parent: "Piece | None"
    tried: frozenset[str]
    """The machines given these items so far, this one's included."""
    number: int | None = None
    """None once it is no longer awaited."""
    due: float = 0.0
    calm_until: float = 0.0
    """No duplicate is looked for before this, as the last search found none."""
    moments: pa.Table | None = None
    duplicates: "list[Piece]" = field(default_factory=list)

    def is_settled(self) -> bool:
        if self.moments is not None:
            return True
        return (
            all(p.is_settled() for p in self.duplicates) if self.duplicates else self.number is None
        )

    def results(self) -> "Iterator[Piece]":
        if self.moments is not None or not self.duplicates:
            yield self
        else:
            for piece in self.duplicates:
                yield from piece.results()

    def family(self) -> "Iterator[Piece]":
        yield self
        for piece in self.duplicates:
            yield from piece.family()


class Readings:
    def __init__(self, dispatcher: Dispatcher, estimator: Estimator) -> None:
        self._dispatcher, self._estimator = dispatcher, estimator
        self.open: dict[int, Piece] = {}
        self._missed: set[str] = set()
        """The holders of lost packs that were not there to be asked."""

    def regain(self, now: float) -> None:
        """Have lost packs asked for again, if one of their holders is back."""
        if self._missed and self._dispatcher.pool.usable(now).keys() & self._missed:
            self._missed.clear()
            self._estimator.regain()

    def start(self, task: Read | Probe, now: float) -> None:
        for piece in self._send(task, self._assign(task, frozenset(), now), None, now):
            self._settle(piece, now)

    def hear(self, outcome: Measured | Failed, now: float) -> None:
        piece = self.open[outcome.number]
        if isinstance(outcome, Measured):
            piece.moments = outcome.moments
        self._end(piece, now)

    def lose(self, machine: Machine, now: float) -> None:
        for number, piece in list(self.open.items()):
            if self._dispatcher.open.get(number) is machine:
                self._end(piece, now)

    def check_stragglers(self, now: float) -> None:
        for number, piece in list(self.open.items()):
            if piece.number is None:
                continue
            machine = self._dispatcher.open[number]
            if machine.is_silent(now):
                self._end(piece, now)
            elif self._dispatcher.user in machine.over_quota:  # it would be held back anywhere
                piece.due = now + STRAGGLER_SLACK
            elif now > max(piece.due, piece.calm_until) and not piece.duplicates:
                piece.calm_until = now + min((now - piece.due) / 2, LONGEST_CALM)
                placement = self._assign(piece.task, piece.tried, now)
                if not placement.stranded and self._is_prompt(
                    placement, now - piece.due + STRAGGLER_SLACK, now
                ):
                    piece.duplicates = self._send(piece.task, placement, piece, now)

    def _is_prompt(self, placement: Placement[Item], seconds: float, now: float) -> bool:
        """Where every machine has a queue, a duplicate only makes them longer."""
        machines = self._dispatcher.pool.machines
        is_queued = any(
            machines[name].wait("early", now) > 2 * STRAGGLER_SLACK
            for name in placement.assignments
        )
        return not is_queued and max(placement.finish.values()) < seconds

    def _end(self, piece: Piece, now: float) -> None:
        self._stop(piece, is_running=piece.moments is None)
        if piece.moments is None and not piece.duplicates:
            piece.duplicates = self._send(
                piece.task, self._assign(piece.task, piece.tried, now), piece, now
            )
        self._settle(piece, now)

    def _stop(self, piece: Piece, *, is_running: bool) -> None:
        if piece.number is not None:
            del self.open[piece.number]
            (self._dispatcher.abandon if is_running else self._dispatcher.close)(piece.number)
            piece.number = None

    def _settle(self, piece: Piece, now: float) -> None:
        while piece.parent is not None:
            piece = piece.parent
        if piece.is_settled():
            for part in piece.results():
                if part.moments is None:
                    self._give_up(part.task, now)
                else:
                    self._estimator.receive(part.task, part.moments)
            for part in piece.family():
                self._stop(part, is_running=True)

    def _give_up(self, task: Read | Probe, now: float) -> None:
        self._estimator.lose(task)
        if isinstance(task, Read) and task.predict is None:
            usable = self._dispatcher.pool.usable(now)
            self._missed.update(n for pack in task.packs for n in pack.holders if n not in usable)

    def _assign(self, task: Read | Probe, tried: frozenset[str], now: float) -> Placement[Item]:
        machines = dict(self._dispatcher.pool.usable(now) if len(tried) < MOST_TRIES else {})
        for name in tried:
            machines.pop(name, None)
        items: list[Item] = [*task.packs] if isinstance(task, Read) else [*task.chunks]
        stride = task.stride if isinstance(task, Probe) else 1

        def cost(item: Item) -> float:
            if isinstance(item, Pack):
                return PACK_SECONDS + item.rows * ROW_SECONDS
            return PACK_SECONDS + item.size * BYTE_SECONDS / stride

        def holders(item: Item) -> Iterable[str]:
            return item.holders

        takers = holders if any(item.holders for item in items) else None
        items.sort(key=cost, reverse=True)
        return assign(items, cost, machines, lambda machine: machine.read_wait(now), takers)

    def _send(
        self, task: Read | Probe, placement: Placement[Item], parent: Piece | None, now: float
    ) -> list[Piece]:
        tried = parent.tried if parent else frozenset[str]()
        pieces = (
            [Piece(_part(task, placement.stranded), parent, tried)] if placement.stranded else []
        )
        for name, items in placement.assignments.items():
            machine, finish = self._dispatcher.pool.machines[name], placement.finish[name]
            machine.reads_free = max(machine.reads_free, now) + finish - machine.read_wait(now)
            piece = Piece(_part(task, items), parent, tried | {name})
            keepers = {item.holders[0] for item in items if isinstance(item, Pack)}
            piece.number = self._dispatcher.send(machine, "early", piece.task, now, keepers)
            piece.due = now + 2 * finish + STRAGGLER_SLACK
            self.open[piece.number] = piece
            pieces.append(piece)
        return pieces


def _part(task: Read | Probe, items: list[Item]) -> Read | Probe:
    return replace(task, packs=items) if isinstance(task, Read) else replace(task, chunks=items)
