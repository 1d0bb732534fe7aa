"""A running job's message: why it waits or, where no snapshot can show it, how far it has got.

Each change is a commit to the ledger. So a reason to wait is given at once, but progress only at
intervals that grow with the job's age, and with the crowd on its planner.
"""

from collections.abc import Callable

from pyroaring import AbstractBitMap, BitMap

from foresum.model.job import Note
from foresum.model.units import shards_in
from foresum.planner.accumulator import Accumulator
from foresum.planner.budgets.allotment import Allotment
from foresum.planner.context import Context
from foresum.planner.reduce.finishing import Finishing
from foresum.planner.scans.tasks import Scans
from foresum.planner.shards.reads import ShardReads


class Status:
    def __init__(
        self,
        context: Context,
        accumulator: Accumulator,
        scans: Scans,
        shards: ShardReads,
        allotment: Allotment,
        finishing: Finishing,
        say: Callable[[Note], None],
    ) -> None:
        self._context, self._tuning = context, context.shared.tuning.planner
        self._accumulator, self._scans, self._shards = accumulator, scans, shards
        self._allotment, self._finishing, self._say = allotment, finishing, say
        self._said = self._progress = Note()
        self._next_progress = context.shared.clock() + self._tuning.progress_gap
        self.stranded: AbstractBitMap = BitMap()
        """The chunks that no machine could take, when they were last placed."""

    def scanned(self) -> str:
        shards, units = self._shards, self._accumulator.counted
        counted, left = len(units) - len(shards_in(units)), len(self._scans.uncounted)
        if shards.is_done:
            counted += len(shards.chunks - units)
            return f"{counted} of {counted + left} chunks were scanned"
        rest = f"{len(shards.done)} of {shards.total} shards of {len(shards.chunks)} others"
        return f"{counted} of {counted + left + len(shards.chunks)} chunks were scanned, and {rest}"

    def update(self, now: float) -> None:
        context, tuning = self._context, self._tuning
        if now >= self._next_progress:
            gap = min(tuning.snapshot_gap * context.life.age, tuning.longest_snapshot_gap) / 2
            least = self._tuning.progress_gap * max(1.0, context.shared.crowd() / tuning.crowd)
            self._progress = (
                self._describe_progress(now, least) if context.life.age >= least else Note()
            )
            self._next_progress = now + max(least, gap if self._progress.message else 0.0)
        warning = self._allotment.warning
        note = self._obstacle(now) or (Note(warning) if warning else self._progress)
        if note != self._said:
            self._said = note
            if note != self._progress:
                context.life.note(note.message)
            self._say(note)

    def _obstacle(self, now: float) -> Note | None:
        scans = self._scans
        if self.stranded and (stranded := self.stranded & scans.waiting):
            chunk = self._context.source.table.by_id[stranded.min()]
            note = f"waiting for one of {', '.join(chunk.holders)}"
            note = f"{note if chunk.holders else 'waiting for a worker'} to read {chunk.path}"
            note += f" and {len(stranded) - 1} more chunks" if len(stranded) > 1 else ""
            note += f" ({scans.obstacle})" if scans.obstacle else ""
            return Note(note, "holder" if chunk.holders else "worker")
        if now > scans.failing_since + self._tuning.failure_rest:
            return Note(f"trying again: {scans.obstacle}", "retry")
        return None

    def _describe_progress(self, now: float, long: float) -> Note:
        if not self._context.dispatcher.usable(now):
            return Note("waiting for a worker", "worker")
        for computation, awaited in self._context.compute.open.items():
            if now > awaited.path.end + long:
                return Note(f"{computation.purpose} on the coordinator")
        is_unseen = self._accumulator.held and self._context.life.is_in("sweeping")
        return Note(f"so far {self.scanned()}") if is_unseen else self._finishing.progress()
