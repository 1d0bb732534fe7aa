"""Writing a held run of any size, a memoryful at a time.

Rows are buffered, cut into partitions and appended to a file as a block. Grouping them first makes
the run smaller, but costs more than moving them, so it is done only where it pays. The rows whose
hash falls in a few partitions are a fair sample of the keys, and tell how much it would save.
Pairs that are narrow enough to sort are always grouped, as that comes with cutting them.
"""

from bisect import bisect_right
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.fold.blocks import Block
from foresum.fold.compact import bulk
from foresum.fold.cutting import MORSEL_ROWS, Arranged, Places, arrange, morsels, places, ranges
from foresum.fold.sections import Section
from foresum.fold.sorting import Sorter
from foresum.fold.spill import Spill
from foresum.fold.state import stack
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Held

_TRIED_ROWS = 20_000
_SAMPLED = 64
"""About one row in so many is in the sample."""
LEAST_GAIN = 0.4
"""The share of bytes that grouping must remove."""


class Written(NamedTuple):
    path: Path
    rows: int
    size: int
    peak: int
    """The rows in its fullest partition."""

    def held(self, worker: str, chunks: ChunkSet) -> Held:
        return Held(self.path.name, worker, chunks, self.rows, self.size, self.peak)


class RunWriter:
    def __init__(self, engine: Engine, spill: Spill, partitions: int, level: int = 0) -> None:
        self._engine, self._spill, self._partitions, self._level = engine, spill, partitions, level
        self._path = spill.create()
        self._sections: dict[str, Section] = {}
        self._buffers: dict[str, list[pa.Table]] = defaultdict(list)
        self._is_repetitive: dict[str, bool] = {}
        """By section, whether a morsel has few enough keys to be grouped by itself."""
        self._buffered = self._rows = self._size = 0
        self._counts = np.zeros(partitions, np.int64)

    def add(self, section: Section, rows: pa.Table) -> None:
        """Take rows whose keys may repeat."""
        self._sections[section.name] = section
        for morsel in map(section.compact, morsels(rows)):
            if len(morsel) >= _TRIED_ROWS and self._repeats(section, morsel):
                size = morsel.nbytes * MORSEL_ROWS / len(morsel)
                morsel = self._lighter(section, morsel)
                self._is_repetitive[section.name] = morsel.nbytes <= size / 2
            morsel = section.narrow(morsel)
            self._buffers[section.name].append(morsel)
            self._buffered += morsel.nbytes
            if self._buffered > self._spill.memory // 2:
                self._flush()

    def cut(self, section: Section, rows: pa.Table) -> None:
        """Take rows that are not to be grouped."""
        if len(rows):
            self.write(Block(section.name, *self._arrange(section, rows)))

    def write(self, block: Block) -> None:
        self._spill.append(self._path, block.encode())
        self._rows += len(block.rows)
        self._size += bulk(block.rows)
        self._counts += np.diff(block.ends) if block.ends else len(block.rows)

    def discard(self) -> None:
        self._path.unlink(missing_ok=True)

    def close(self) -> Written:
        self._flush()
        return Written(self._path, self._rows, self._size, int(self._counts.max()))

    def _lighter(self, section: Section, rows: pa.Table) -> pa.Table:
        """Grouped, unless their limbs would take far more room."""
        grouped = section.group(self._engine, rows)
        return rows if grouped.nbytes > 1.5 * rows.nbytes else grouped

    def _repeats(self, section: Section, morsel: pa.Table) -> bool:
        """If a few rows have hardly a key in common, a morsel has too many."""
        if section.name not in self._is_repetitive:
            keys = len(section.group(self._engine, morsel[:_TRIED_ROWS]))
            self._is_repetitive[section.name] = keys < 0.9 * _TRIED_ROWS
        return self._is_repetitive[section.name]

    def _flush(self) -> None:
        for name in list(self._buffers):
            section = self._sections[name]
            rows = stack(self._buffers.pop(name))
            if sorter := Sorter.of(section, rows, self._spill.memory, self._partitions):
                rows, ends = sorter.arranged(self._places(section, rows), self._partitions)
            elif len(rows) <= MORSEL_ROWS:
                rows, ends = self._arrange(section, self._lighter(section, rows))
            else:
                rows, ends = self._arrange(section, rows)
                if self._gains(section, rows, ends):
                    rows, ends = self._group(section, rows, ends)
            self.write(Block(name, rows, ends))
        self._buffered = 0

    def _arrange(self, section: Section, rows: pa.Table) -> Arranged:
        return arrange(rows, self._places(section, rows), self._partitions)

    def _places(self, section: Section, rows: pa.Table) -> Places:
        return places(self._engine, rows, section.hashed, self._level, self._partitions)

    def _group(self, section: Section, rows: pa.Table, ends: list[int]) -> Arranged:
        grouped = (section.group(self._engine, *part) for part in ranges(rows, ends))
        parts = [self._arrange(section, part) for part in grouped]
        return stack([rows for rows, _ in parts]), np.sum([e for _, e in parts], axis=0).tolist()

    def _gains(self, section: Section, rows: pa.Table, ends: list[int]) -> bool:
        """Whether to group these rows. A key with very many would be missed by the sample."""
        if section.shares:  # whole groups share a partition, so there is no sample
            return self._is_repetitive.get(section.name, False)
        if np.diff(ends).max() > LEAST_GAIN * len(rows) / 2:
            return True
        sample = rows[: ends[bisect_right(ends, len(rows) // _SAMPLED)]]
        return bool(section.group(self._engine, sample).nbytes <= (1 - LEAST_GAIN) * sample.nbytes)
