"""The chunks that a job counts from rollups.

They are kept from the scans while their packs are read. Any that cannot be had that way, for
whatever reason, are given back to the scans, so a rollup never stands between a job and its answer.
"""

from msgspec.structs import replace
from pyroaring import BitMap

from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import RolledUp, RollupRead
from foresum.model.snapshot import Manifest
from foresum.model.table import Chunk
from foresum.planner.accumulator import Accumulator
from foresum.planner.context import Context
from foresum.planner.inputs import Source
from foresum.planner.packs.reads import Reads
from foresum.planner.scans.tasks import Scans
from foresum.tables.stores.s3 import is_url

MOST_CHECKED = 256
"""Of the files of a table that follows them. Checking more would take longer than the read."""


def checks_files(source: Source, chunks: int) -> bool:
    """Whether workers check so many files as they count them. If not, the catalog watches them."""
    is_long = source.job.follows and chunks > MOST_CHECKED
    return not (is_long or source.table.is_local or is_url(source.table.chunks[0].path))


class RollupReads:
    def __init__(
        self,
        context: Context,
        accumulator: Accumulator,
        scans: Scans,
        reads: list[RollupRead],
        last: Manifest | None,
    ) -> None:
        self._context, self._accumulator, self._scans = context, accumulator, scans
        self._unsent = reads
        self.awaited = BitMap().union(*(read.chunks for read in reads))
        self.chunks = self.awaited | (last.rolled & accumulator.inline if last else BitMap())
        """Those that are counted this way, or are about to be."""
        scans.waiting -= self.awaited

    def send(self, now: float) -> None:
        """Once there are workers."""
        if not (self._unsent and self._context.dispatcher.usable(now)):
            return
        reads, self._unsent = self._unsent, []
        for read in reads:
            task = replace(read, files=self._files(read))
            Reads(self._context.dispatcher, task, self._settle).start(now)
            self._context.life.note(f"reading {len(read.chunks)} chunks from {read.rollup.title}")

    def _files(self, read: RollupRead) -> dict[str, list[Chunk]]:
        table = self._context.source.table
        if not checks_files(self._context.source, len(self.chunks)):
            return {}
        return {p.id: [table.by_id[chunk] for chunk in p.chunks & read.chunks] for p in read.packs}

    def _settle(self, task: RollupRead, outcome: RolledUp | None) -> None:
        chunks = task.chunks & ChunkSet().union(*(pack.chunks for pack in task.packs))
        self.awaited -= chunks
        run = outcome and (outcome.run or outcome.held)
        if not (run and self._accumulator.take(run)):
            self._context.life.note(f"scanning {len(chunks)} chunks, as their rollup was not read")
            self._scans.reopen(chunks)
            self.chunks -= chunks
