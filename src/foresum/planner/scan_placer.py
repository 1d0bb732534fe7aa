"""Where each of a job's chunks can be scanned, and what it would cost there.

The cost of a byte is learnt from the job's own reports. A machine is passed over for a chunk that
it could not read, and for a while after it has failed or been late for this job. If no other is
left to read that chunk, it tries again now and then: the file may be back, or it may be the last.

A chunk whose block will do goes to the block's home. It is scanned elsewhere, from its file, only
if the home is away or so late that this costs no more than has been waited.
"""

from collections.abc import Iterable
from functools import cached_property, partial
from math import inf
from operator import attrgetter

from msgspec import structs
from pyroaring import AbstractBitMap, BitMap

from foresum.model.costs import SHARE_READ, machine_seconds
from foresum.model.table import BYTE_SECONDS, Chunk, bulk
from foresum.model.tasks import Lane, Outcome
from foresum.scheduler import Attempt, Policy, TaskSet
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.pacing import Steps, at_once
from foresum.scheduler.placement import Placement, assigning, without
from foresum.scheduler.pool import Cell, Machine

MEASURED = 4
"""The reports after which a job's pace is taken as known."""


class ScanPlacer(TaskSet):
    """A split is a chunk, by its id."""

    def __init__(self, dispatcher: Dispatcher, chunks: dict[int, Chunk], *, is_local: bool) -> None:
        """`is_local`: the chunks are on workers' disks."""
        super().__init__(dispatcher, Policy(is_batched=True))
        self.is_local, self._chunks = is_local, chunks
        self._tuning = dispatcher.tuning.planner
        self.pace, self._paces = BYTE_SECONDS, 0
        """Seconds a byte at full speed, and how many reports it rests on."""
        self._stolen = BitMap()
        """Taken from a machine that was behind with them. They need not go to their homes."""
        self._resting: dict[str, float] = {}
        self._lags: dict[Machine, float] = {}
        """Until when a machine counts as busy, for as long as it was late for this job."""

    @cached_property
    def _has_blocks(self) -> bool:
        return any(map(attrgetter("block"), self._chunks.values()))

    @property
    def is_measured(self) -> bool:
        return self._paces >= MEASURED

    def cost(self, chunk: int) -> float:
        return bulk(self._chunks[chunk]) * self.pace

    def holders(self, chunk: int) -> tuple[str, ...]:
        return self._chunks[chunk].holders

    def work(self, chunks: AbstractBitMap) -> float:
        """About how many seconds these take at full speed."""
        some = list(chunks[:: len(chunks) // 16 + 1])
        return sum(map(self.cost, some)) * len(chunks) / max(1, len(some))

    def machines(self, now: float) -> dict[str, Machine]:
        usable = self.dispatcher.usable(now)
        self._resting = {name: until for name, until in self._resting.items() if now < until}
        usable = without(usable, self._resting)
        return usable if self.is_local else without(usable, self.dispatcher.bars.at(now)) or usable

    def assigning(
        self,
        chunks: list[int],
        machines: dict[str, Machine],
        lane: Lane,
        now: float,
        horizon: float = inf,
        *,
        is_rescue: bool = False,
    ) -> Steps[Placement[int]]:
        """A rescue passes over a chunk's home, if that is not among the machines."""

        def takers(chunk: int) -> Iterable[str]:
            usable = self.dispatcher.usable(now) if barred or chunk in failed else {}
            names = self._takers(chunk, usable, now) if chunk in failed else None
            able = self.holders(chunk) or machines if names is None else names
            return (barred and [n for n in able if n in usable and n not in barred]) or able

        def wait(machine: Machine) -> float:
            own = machine.wait(queue, now) if is_moved else self.dispatcher.wait(machine, lane, now)
            return max(own, self._lags.get(machine, now) - now)

        def wait_after_blocks(machine: Machine) -> float:
            return homed.finish.get(machine.name) or wait(machine)

        def file_cost(chunk: int) -> float:
            return self.cost(chunk) / self.effort(chunk)

        queue, homes = self.dispatcher.queue(lane), machines if is_rescue else self.machines(now)
        barred, failed = self.dispatcher.bars.at(now), self._histories.keys()
        is_moved = not is_rescue and self._stolen.intersect(BitMap(chunks))
        blocked = [c for c in chunks if c not in self._stolen] if self._has_blocks else []
        at_home = {chunk: [name] for chunk in blocked if (name := self.home(chunk)) in homes}
        if barred:
            at_home = {chunk: names for chunk, names in at_home.items() if names[0] not in barred}
        place = partial(assigning, horizon=horizon, each_step=self._tuning.placed_chunks)
        homed = yield from place(at_home, self.cost, machines, wait, at_home.__getitem__)
        chunks = [chunk for chunk in chunks if chunk not in at_home]
        is_choosy = self.is_local or not failed.isdisjoint(chunks)
        choose = takers if is_choosy else None
        cost = file_cost if self._has_blocks else self.cost
        placement = yield from place(chunks, cost, machines, wait_after_blocks, choose)
        for name, own in homed.assignments.items():
            placement.assignments[name][:0] = own
        placement.finish = homed.finish | placement.finish
        placement.stranded += homed.stranded
        return placement

    assign = at_once(assigning)

    def home(self, chunk: int) -> str:
        """The worker that has its block, if that will do."""
        return block.home if (block := self._chunks[chunk].block) else ""

    def effort(self, chunk: int) -> float:
        """Its cost, as a share of its file's. That may be all in the reading."""
        if (block := self._chunks[chunk].block) is None:
            return 1.0
        if (home := self.dispatcher.machines.get(block.home)) is None:
            return block.effort
        kind, size = home.hello.machine, SHARE_READ * self._chunks[chunk].size
        reading = machine_seconds(kind, 0.0, size) * kind.cpu
        return min(block.effort, self.cost(chunk) / reading) if reading else block.effort

    def holders_among(
        self, chunks: AbstractBitMap, among: dict[str, Machine]
    ) -> dict[str, Machine]:
        return {n: among[n] for chunk in chunks for n in self._chunks[chunk].holders if n in among}

    def has_never_failed(self, chunk: int) -> bool:
        return chunk not in self._histories

    def laggards(self, now: float) -> list[str]:
        return [machine.name for machine, until in self._lags.items() if until > now]

    def _leave_home(self, chunks: Iterable[int]) -> None:
        for chunk in filter(self.home, chunks):
            self._chunks[chunk] = structs.replace(self._chunks[chunk], block=None)

    def _learn(self, attempt: Attempt, chunks: BitMap, outcome: Outcome, now: float) -> None:
        machine, seconds = attempt.machine, outcome.seconds
        if seconds > 0:
            is_cell = isinstance(machine, Cell)
            slowdown = seconds * (1.0 if is_cell else machine.speed) / self.work(chunks)
            self._paces += 1
            if self._paces > MEASURED and not is_cell:
                machine.observe(machine.speed_ratio / slowdown)
                slowdown = min(slowdown, 2.0)  # or a straggler would excuse the next one
            self.pace *= 1 + (slowdown - 1) / min(self._paces, 8)
