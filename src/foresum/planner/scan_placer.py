"""Where each of a job's chunks can be scanned, and what it would cost there.

The cost of a byte is learnt from the job's own reports. A machine is passed over for a chunk that
it could not read, and for a while after it has failed or been late for this job. If no other is
left to read that chunk, it tries again now and then: the file may be back, or it may be the last.

A chunk whose block will do goes to the block's home. It is scanned elsewhere, from its file, only
if the home is away or so late that this costs no more than has been waited.
"""

from collections import defaultdict
from collections.abc import Container, Iterable
from functools import cached_property
from math import inf
from operator import attrgetter

from msgspec import structs
from pyroaring import AbstractBitMap, BitMap

from foresum.model.costs import SHARE_READ, machine_seconds
from foresum.model.table import BYTE_SECONDS, Chunk, bulk
from foresum.model.tasks import Lane
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.placement import Placement, assign
from foresum.scheduler.pool import Group, Machine

MEASURED = 4
"""The reports after which a job's pace is taken as known."""
REREAD_SECONDS = 5.0


class ScanPlacer:
    def __init__(self, dispatcher: Dispatcher, chunks: dict[int, Chunk], *, is_local: bool) -> None:
        """`is_local`: the chunks are on workers' disks."""
        self.dispatcher, self.is_local, self._chunks = dispatcher, is_local, chunks
        self._tuning = dispatcher.tuning.planner
        self.pace, self._paces = BYTE_SECONDS, 0
        """Seconds a byte at full speed, and how many reports it rests on."""
        self._unreadable: dict[int, dict[str, float]] = defaultdict(dict)
        """By chunk, when each machine last failed to read it."""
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

    def work(self, chunks: AbstractBitMap) -> float:
        """About how many seconds these take at full speed."""
        some = list(chunks[:: len(chunks) // 16 + 1])
        return sum(map(self.cost, some)) * len(chunks) / max(1, len(some))

    def machines(self, now: float) -> dict[str, Machine]:
        usable = self.dispatcher.usable(now)
        self._resting = {name: until for name, until in self._resting.items() if now < until}
        if self._resting:
            usable = {name: m for name, m in usable.items() if name not in self._resting}
        if not self.is_local and (barred := self.dispatcher.bars.at(now)):
            return {name: m for name, m in usable.items() if name not in barred} or usable
        return usable

    def assign(
        self,
        chunks: list[int],
        machines: dict[str, Machine],
        lane: Lane,
        now: float,
        horizon: float = inf,
        *,
        is_rescue: bool = False,
    ) -> Placement[int]:
        """A rescue passes over a chunk's home, if that is not among the machines."""

        def takers(chunk: int) -> Iterable[str]:
            failed = self._passed_over(chunk, now) if chunk in self._unreadable else ()
            able = (name for name in self._chunks[chunk].holders or machines if name not in failed)
            if not barred:
                return able
            names, usable = list(able), self.dispatcher.usable(now)
            return [name for name in names if name in usable and name not in barred] or names

        def wait(machine: Machine) -> float:
            own = machine.wait(queue, now) if is_moved else self.dispatcher.wait(machine, lane, now)
            return max(own, self._lags.get(machine, now) - now)

        def wait_after_blocks(machine: Machine) -> float:
            return homed.finish.get(machine.name) or wait(machine)

        def file_cost(chunk: int) -> float:
            return self.cost(chunk) / self.effort(chunk)

        queue, homes = self.dispatcher.queue(lane), machines if is_rescue else self.machines(now)
        barred = self.dispatcher.bars.at(now)
        is_moved = not is_rescue and self._stolen.intersect(BitMap(chunks))
        blocked = [c for c in chunks if c not in self._stolen] if self._has_blocks else []
        at_home = {chunk: [name] for chunk in blocked if (name := self.home(chunk)) in homes}
        if barred:
            at_home = {chunk: names for chunk, names in at_home.items() if names[0] not in barred}
        homed = assign(at_home, self.cost, machines, wait, at_home.__getitem__, horizon=horizon)
        chunks = [chunk for chunk in chunks if chunk not in at_home]
        is_choosy = self.is_local or not self._unreadable.keys().isdisjoint(chunks)
        choose = takers if is_choosy else None
        cost = file_cost if self._has_blocks else self.cost
        placement = assign(chunks, cost, machines, wait_after_blocks, choose, horizon=horizon)
        for name, own in homed.assignments.items():
            placement.assignments[name][:0] = own
        placement.finish = homed.finish | placement.finish
        placement.stranded += homed.stranded
        return placement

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

    def holders(self, chunks: AbstractBitMap, among: dict[str, Machine]) -> dict[str, Machine]:
        return {n: among[n] for chunk in chunks for n in self._chunks[chunk].holders if n in among}

    def has_never_failed(self, chunk: int) -> bool:
        return chunk not in self._unreadable

    def laggards(self, now: float) -> list[str]:
        return [machine.name for machine, until in self._lags.items() if until > now]

    def _leave_home(self, chunks: Iterable[int]) -> None:
        for chunk in filter(self.home, chunks):
            self._chunks[chunk] = structs.replace(self._chunks[chunk], block=None)

    def _learn(self, machine: Machine, chunks: AbstractBitMap, seconds: float) -> None:
        if seconds > 0 and chunks:
            is_group = isinstance(machine, Group)
            slowdown = seconds * (1.0 if is_group else machine.speed) / self.work(chunks)
            self._paces += 1
            if self._paces > MEASURED and not is_group:
                machine.observe(machine.speed_ratio / slowdown)
                slowdown = min(slowdown, 2.0)  # or a straggler would excuse the next one
            self.pace *= 1 + (slowdown - 1) / min(self._paces, 8)

    def _passed_over(self, chunk: int, now: float) -> Container[str]:
        failed, usable = self._unreadable[chunk], self.dispatcher.usable(now)
        if any(n in usable and n not in failed for n in self._chunks[chunk].holders or usable):
            return failed
        return [name for name, when in failed.items() if now < when + REREAD_SECONDS]

    def _note_unreadable(self, machine: Machine, chunk: int, now: float) -> bool:
        """False once no machine is left to try."""
        failed, holders = self._unreadable[chunk], self._chunks[chunk].holders
        failed[machine.name] = now
        self._leave_home([chunk])
        is_tried = not holders and len(failed) >= self._tuning.tries
        return not (is_tried or failed.keys() >= set(holders or self.dispatcher.machines))
