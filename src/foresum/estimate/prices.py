"""What a job's next reads would cost, against the exact read that they might put off.

Where shards or rollups serve a job, its exact answer may cost no more than a few reads of
samples. Those would then only delay it, and every job behind it. Prices are in seconds of a full
core. They steer what is read, and no bound depends on them.
"""

from typing import NamedTuple

import numpy as np

from foresum.estimate.evidence import places
from foresum.estimate.reach import summary
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import KeyProbe, Probe, Read
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import BYTE_SECONDS, OPENING_BYTES
from foresum.synopses.bids import Inquiry
from foresum.synopses.shards import access as shards
from foresum.synopses.shards.effort import decoding_cpu
from foresum.synopses.shards.segments import translate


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
        if path := shards.choose(inquiry, inquiry.wanted)[0]:
            assert self._synopsis.shards
            at, self.laid = places(self._table, path.chunks), path.chunks
            program = translate(inquiry.engine, self._plan, self._table.layout)
            cpu = path.cpu + decoding_cpu(program, path.read.rows)
            each_shard = max(cpu, path.read.size * costs.STORED_BYTE_CPU)
            self._fixed[at] = 0
            self._reading[at] = each_shard * self._synopsis.shards.sharding.count / len(at)

    def exact(self, chunks: ChunkSet, size: Size) -> float:
        """With the merging of its state, whose groups grow as those of a sample do."""
        at = places(self._table, chunks)
        state = min(size.rows, size.groups * len(chunks)) * size.growth
        state += size.rows * self._plan.counts_distinct
        return float((self._fixed + self._reading)[at].sum()) + state * costs.MERGED_ROW_CPU

    def of(self, task: Read | Probe) -> float:
        if isinstance(task, Read):
            return reading_cpu(task.packs)
        at = places(self._table, ChunkSet(chunk.id for chunk in task.chunks))
        reading = self._reading[at] / task.stride
        if isinstance(task, KeyProbe):
            reading = reading + self._rows[at] * costs.HASHED_ROW_CPU
        return float(self._fixed[at].sum() + reading.sum())
