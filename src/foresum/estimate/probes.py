"""The cold path: chunks with no stored sample are estimated from a few of their blocks.

A probe is made only where it can pay: it must cost a small part of the scan that follows, draw
enough blocks to say something, and have a finite τ, which needs the files' footers. Of a large
table it is only a *trial*. A finer one takes its place if that should make the job ready.
"""

from bisect import bisect_left
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from foresum.estimate.gamma import Floats
from foresum.estimate.measure import COLLAPSED, PROBE_CELLS, PROBE_GROUPS
from foresum.estimate.reads import ReadMoments
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Probe
from foresum.model.table import Table

PROBED = -1
"""The depth of a probed chunk."""
LEAST_STRIDE = 16
"""A probe reads no more than one block in this many. A block costs it three times what it costs
a scan, so it reads half as many where they are ample for a first look but too few for ±2%."""
LEAST_DRAWS, AMPLE_DRAWS, READY_DRAWS, MOST_DRAWS = 8, 256, 10_000, 40_000
TRIAL_DRAWS = 1000
"""A probe that would draw over twice as many begins with so many."""
MARGIN, HOPE, STEP = 0.9, 1.05, 1.25
"""A finer probe aims at the first shortfall, and the finest is made if it may give the second."""
MOST_CELLS = 1_000_000
"""The most rows of moments that all the parts of a probe may bring back."""
PILOT_DRAWS = 2
"""A grouped query probes so many blocks first. If they hold too many groups, it probes no more."""


class Probes:
    def __init__(self, table: Table, chunks: ChunkSet, seed: int, stride: int) -> None:
        self._table, self._unasked, self.seed, self.stride = table, chunks, seed, stride
        self._most_groups = max(MOST_CELLS // max(len(chunks), 1), PROBE_CELLS)
        self._pilot = ChunkSet()
        self._parts: list[ReadMoments] = []
        self._finest = stride

    @classmethod
    def if_they_pay(
        cls, table: Table, ids: list[int], blocks: Floats, seed: int, is_grouped: bool
    ) -> "Probes":
        """`ids` are the chunks that could be probed, and `blocks` is how many each holds."""
        stride = finest = max(LEAST_STRIDE, int(blocks.sum() / MOST_DRAWS))
        stride *= 2 if AMPLE_DRAWS <= blocks.sum() / stride < READY_DRAWS else 1
        pays = blocks.sum() >= LEAST_DRAWS * stride
        is_trial = blocks.sum() / stride > 2 * TRIAL_DRAWS
        stride = int(blocks.sum() / TRIAL_DRAWS) if is_trial else stride
        probes = cls(table, ChunkSet(ids if pays else ()), seed, stride)
        probes._finest = finest if is_trial else stride
        if is_grouped:
            probes._pilot = ChunkSet(
                ids[: np.searchsorted(blocks.cumsum(), PILOT_DRAWS * stride) + 1]
            )
        return probes

    def refine(self, probed: ChunkSet, shortfall: Callable[[int], float]) -> bool:
        """Whether a trial gives way to a finer probe. `shortfall` foresees that of a stride."""
        finest, self._finest = self._finest, self.stride
        if finest >= self.stride or not probed or not shortfall(finest) <= HOPE:
            return False
        steps = np.arange(np.log(self.stride / finest) / np.log(STEP))
        strides = sorted({int(finest * STEP**step) for step in steps})
        enough = bisect_left(strides, True, 1, key=lambda each: not shortfall(each) <= MARGIN)
        self.stride = self._finest = strides[enough - 1]
        self._unasked, self._parts = probed, []
        return True

    def wants(self, live: ChunkSet) -> list[Probe]:
        wanted = self._unasked & live
        pilot = wanted & self._pilot
        chunks = [self._table.by_id[chunk] for chunk in pilot or wanted]
        most = PROBE_GROUPS if pilot else self._most_groups
        return [Probe(chunks, self.seed, self.stride, most)] if chunks else []

    def parts(self, live: ChunkSet) -> list[ReadMoments]:
        self._parts = [part for part in self._parts if part.serves(live)]
        return self._parts

    def receive(self, task: Probe, moments: pa.Table) -> None:
        span = ChunkSet(chunk.id for chunk in task.chunks)
        if span <= self._unasked and moments.num_columns:
            by_chunk = not np.any(moments["_chunk"].to_numpy() == COLLAPSED)
            self._parts.append(
                ReadMoments(PROBED, frozenset(), span, ChunkSet(), by_chunk, moments)
            )
        self._unasked = self._unasked - span if moments.num_columns else ChunkSet()

    def lose(self, task: Probe) -> None:
        self._unasked -= ChunkSet(chunk.id for chunk in task.chunks)
