"""One sample's reads, and the probes, brought together for one set of scanned chunks."""

from typing import NamedTuple

import numpy as np

from foresum.engine import Engine
from foresum.estimate.cells import Cells
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.measure import key_names
from foresum.estimate.probes import PROBED
from foresum.estimate.reach import Design
from foresum.estimate.reads import ReadMoments
from foresum.estimate.terms import terms_of
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.table import Table

UNCOUNTED = -2


def places(table: Table, chunks: ChunkSet) -> Places:
    """Where these chunks are in the table."""
    return np.searchsorted(table.ids, np.asarray(chunks.to_array(), np.uint32))


class Coverage(NamedTuple):
    """By chunk, how it is counted."""

    live: Flags
    depth: Places
    """Or `PROBED`, or `UNCOUNTED`."""

    @classmethod
    def of(cls, table: Table, live: ChunkSet, depths: dict[int, ChunkSet]) -> "Coverage":
        coverage = cls(np.zeros(len(table.ids), np.bool_), np.full(len(table.ids), UNCOUNTED))
        coverage.live[places(table, live)] = True
        for depth, chunks in depths.items():
            coverage.depth[places(table, chunks)] = depth
        return coverage

    def design(self, rates: list[float], stride: int) -> Design:
        rate: Floats = np.array([*rates, 0.0, 0.0])[self.depth]
        return Design(self.live, rate, np.where(self.depth == PROBED, float(stride), 0))

    def counts(self, cells: Cells | None) -> Flags:
        """Which cells count: a chunk's rows do so at its own depth alone."""
        if cells is None:
            return np.zeros(0, np.bool_)
        is_wanted: Flags = cells.is_listed & (self.depth[cells.chunk] == cells.depth)
        is_wanted |= cells.is_collapsed
        return is_wanted


class Stack:
    """Keeps the cells of the last parts asked for, which seldom change between looks."""

    def __init__(self, engine: Engine, plan: Plan, table: Table) -> None:
        self._engine, self._plan, self._table = engine, plan, table
        self._parts: set[ReadMoments] = set()
        self._cells: Cells | None = None

    def cells(self, parts: list[ReadMoments]) -> Cells | None:
        if set(parts) != self._parts:
            self._parts, self._cells = set(parts), None
            if read := [(part.depth, part.moments) for part in parts if len(part.moments)]:
                terms, keys = terms_of(self._plan), key_names(self._plan)
                self._cells = Cells(self._engine, terms, self._table, keys, read)
        return self._cells
