"""Where each of a job's chunks can be scanned, and what it would cost there.

The cost of a byte is learnt from the job's own reports. A machine is passed over for a chunk that
it could not read, and for a while after it has failed or been late for this job. If no other is
left to read that chunk, it tries again now and then: the file may be back, or it may be the last.
"""

from collections.abc import Container, Iterable
from functools import partial
from math import inf

from pyroaring import AbstractBitMap, BitMap

from foresum.model.messages.tasks import Lane, Outcome
from foresum.model.table import BYTE_SECONDS, OPENING_BYTES, Chunk
from foresum.scheduler import Attempt, Policy, TaskSet
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Cell, Machine
from foresum.scheduler.pacing import Steps, at_once
from foresum.scheduler.placement import Placement, assigning, without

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
        """Taken from a machine that was behind with them."""
        self._resting: dict[str, float] = {}
        self._lags: dict[Machine, float] = {}
        """Until when a machine counts as busy, for as long as it was late for this job."""

    @property
    def is_measured(self) -> bool:
        return self._paces >= MEASURED

    def cost(self, chunk: int) -> float:
        return (self._chunks[chunk].size + OPENING_BYTES) * self.pace

    def holders(self, chunk: int) -> tuple[str, ...]:
        return self._chunks[chunk].holders

    def work(self, chunks: AbstractBitMap) -> float:
        """About how many seconds these take at full speed."""
        count, known = len(chunks), self._chunks
        sizes = [known[id].size for id in (chunks[:: count // 16] if count > 32 else chunks)]
        return (sum(sizes) / max(1, len(sizes)) + OPENING_BYTES) * count * self.pace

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
        """A stolen chunk must wait behind a machine's whole queue, unless this is a rescue."""

        def takers(chunk: int) -> Iterable[str]:
            usable = self.dispatcher.usable(now) if barred or chunk in failed else {}
            names = self._takers(chunk, usable, now) if chunk in failed else None
            able = self.holders(chunk) or machines if names is None else names
            return (barred and [n for n in able if n in usable and n not in barred]) or able

        def wait(machine: Machine) -> float:
            own = machine.wait(queue, now) if is_moved else self.dispatcher.wait(machine, lane, now)
            return max(own, self._lags.get(machine, now) - now)

        queue = self.dispatcher.queue(lane)
        barred, failed = self.dispatcher.bars.at(now), self._histories.keys()
        is_moved = not is_rescue and self._stolen.intersect(BitMap(chunks))
        choose = takers if self.is_local or not failed.isdisjoint(chunks) else None
        place = partial(assigning, horizon=horizon, each_step=self._tuning.placed_chunks)
        return (yield from place(chunks, self.cost, machines, wait, choose))

    assign = at_once(assigning)

    def holders_among(
        self, chunks: AbstractBitMap, among: dict[str, Machine]
    ) -> dict[str, Machine]:
        return {n: among[n] for chunk in chunks for n in self._chunks[chunk].holders if n in among}

    @property
    def failed(self) -> Container[int]:
        """The chunks that some worker could not read."""
        return self._histories

    def laggards(self, now: float) -> list[str]:
        return [machine.name for machine, until in self._lags.items() if until > now]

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
