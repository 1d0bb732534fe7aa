"""What a job's next reads would cost, against the exact read that they might put off.

Where shards or rollups serve a job, its exact answer may cost no more than a few reads of
samples. Those would then only delay it, and every job behind it. Prices are in seconds of a full
core. They steer what is read, and no bound depends on them.

No catalog tells what a regex or a JSON path costs. So where shards must evaluate such an expression
as files do, both are priced by what it took in the last read of samples. Ranked files may then be
the cheaper way to be ready.
"""

from typing import NamedTuple

import numpy as np

from foresum.estimate.evidence import places
from foresum.estimate.reach import summary
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import BlockProbe, KeyProbe, Probe, Read
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import BYTE_SECONDS, OPENING_BYTES
from foresum.synopses.bids import Inquiry
from foresum.synopses.shards import access as shards
from foresum.synopses.shards.segments import translate
from foresum.synopses.shards.texts import long_texts

RIVAL_SHARE, SCAN_MARGIN = 1 / 8, 1.2
"""Files are ranked if the shards cost at least the first share of scanning them all. They are
scanned if the shards cost so many times as much as those that should make the job ready."""


class Size(NamedTuple):
    """Of a job, as far as a sample tells."""

    rows: float
    """That match, in the chunks that are not yet counted."""
    groups: float
    growth: float
    """The share of the groups that were met just once."""


def reading_cpu(packs: list[Pack]) -> float:
    return len(packs) * costs.MEASURING_CPU + sum(p.rows for p in packs) * costs.SAMPLE_ROW_CPU


class Prices:
    def __init__(self, inquiry: Inquiry) -> None:
        self._plan, self._table, self._synopsis = inquiry.plan, inquiry.table, inquiry.synopsis
        self.laid = ChunkSet()
        """The chunks whose shards serve the job."""
        self._rows = np.nan_to_num(summary(self._synopsis.summaries, "rows"), posinf=0)
        """By chunk, that an exact read takes."""
        size = self._table.sizes * self._table.layout.share(self._plan.columns)
        self._fixed = np.full(len(size), OPENING_BYTES * BYTE_SECONDS)
        self._reading = np.maximum(self._table.sizes * BYTE_SECONDS, size * costs.STORED_BYTE_CPU)
        self._scanning = self._fixed + self._reading
        self._evaluated = self._rows.copy()
        """By chunk, the rows on which an exact read evaluates what samples have timed."""
        self.row_cpu = 0.0
        """What a row took in the last read of samples, beyond the usual."""
        if path := shards.choose(inquiry, inquiry.wanted)[0]:
            assert self._synopsis.shards
            at, self.laid = places(self._table, path.chunks), path.chunks
            program = translate(inquiry.engine, self._plan, self._table.layout)
            whole = shards.with_program(inquiry, path, program)
            each_shard = max(whole.cpu, whole.read.size * costs.STORED_BYTE_CPU)
            is_timed = whole.cpu > path.cpu or long_texts(self._plan, self._table, self._synopsis)
            met = path.read.rows * self._synopsis.shards.sharding.count / len(at)
            self._fixed[at], self._evaluated[at] = 0, met if is_timed else 0
            self._reading[at] = each_shard * self._synopsis.shards.sharding.count / len(at)

    def exact(self, chunks: ChunkSet, size: Size) -> float:
        """With the merging of its state, whose groups grow as those of a sample do."""
        at = places(self._table, chunks)
        state = min(size.rows, size.groups * len(chunks)) * size.growth
        state += size.rows * self._plan.counts_distinct
        reading = self._fixed + self._reading + self.row_cpu * self._evaluated
        return float(reading[at].sum()) + state * costs.MERGED_ROW_CPU

    def files(self, chunks: ChunkSet) -> float:
        at = places(self._table, chunks)
        return float((self._scanning + self.row_cpu * self._rows)[at].sum())

    def shards_share(self) -> float:
        """What the shards cost, against a scan of all their chunks."""
        return self.exact(self.laid, Size(0, 0, 0)) / self.files(self.laid) if self.laid else 0.0

    def favours_files(self, ranked: ChunkSet) -> bool:
        """Whether to scan these, which should make the job ready, and not to read the shards."""
        return SCAN_MARGIN * self.files(ranked) < self.shards_share() * self.files(self.laid)

    def blocks(self, chunks: ChunkSet, share: float) -> float:
        """Of reading this share of each one's row groups."""
        return costs.BLOCK_SCANS * share * self.files(chunks)

    def of(self, task: Read | Probe) -> float:
        if isinstance(task, Read):
            timed = self.row_cpu * bool(self._evaluated.any())
            return reading_cpu(task.packs) + timed * sum(pack.rows for pack in task.packs)
        chunks = ChunkSet(chunk.id for chunk in task.chunks)
        if isinstance(task, BlockProbe):
            return self.blocks(chunks, float(np.mean([task.share(c) for c in task.chunks])))
        at = places(self._table, chunks)
        reading = self._reading[at] / task.stride
        if isinstance(task, KeyProbe):
            reading = reading + self._rows[at] * costs.HASHED_ROW_CPU
        return float(self._fixed[at].sum() + reading.sum())
