"""Writing a held run of any size, a memoryful at a time.

Rows are buffered, cut into partitions and appended to a file as a block. Grouping them first makes
the run smaller, but costs more than moving them, so it is done only where it pays. The rows whose
hash falls in a few partitions are a fair sample of the keys, and tell how much it would save.
"""

from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.fold.blocks import Block, run_id
from foresum.fold.cutting import MORSEL_ROWS, RANGES, Places, arrange, by_range, morsels, places
from foresum.fold.sections import Section
from foresum.fold.spill import Spill
from foresum.fold.state import stack

_SAMPLED = 64
"""One partition in so many is the sample."""
_LEAST_GAIN = 0.4
"""The share of rows that grouping must remove."""
_BLOCK_ROWS = 2_000_000
"""More would be slow to put in order, as they would not fit in the cache."""

Placed = list[tuple[pa.Table, Places]]


class Written(NamedTuple):
    path: Path
    rows: int
    size: int

    @property
    def id(self) -> str:
        return run_id(self.path)


class RunWriter:
    def __init__(self, engine: Engine, spill: Spill, partitions: int, level: int = 0) -> None:
        self._engine, self._spill, self._partitions, self._level = engine, spill, partitions, level
        self._path = spill.create()
        self._sections: dict[str, Section] = {}
        self._buffers: dict[str, list[pa.Table]] = defaultdict(list)
        self._scattered: set[str] = set()
        """The sections in which a morsel's rows have mostly had keys of their own."""
        self._buffered = self._rows = self._size = 0

    @property
    def size(self) -> int:
        """About the bytes so far."""
        return self._size + self._buffered

    def add(self, section: Section, rows: pa.Table) -> None:
        """Take rows whose keys may repeat."""
        self._sections[section.name] = section
        for morsel in morsels(rows):
            if section.name not in self._scattered:
                count, morsel = len(morsel), section.group(self._engine, morsel)
                if len(morsel) > max(count, MORSEL_ROWS // 8) // 2:
                    self._scattered.add(section.name)
            morsel = section.narrow(morsel)
            self._buffers[section.name].append(morsel)
            self._buffered += morsel.nbytes
            if self._buffered > self._spill.memory:
                self._flush()

    def write(self, block: Block) -> None:
        self._spill.append(self._path, block.encode())
        self._rows += len(block.rows)
        self._size += block.rows.nbytes

    def close(self) -> Written:
        self._flush()
        return Written(self._path, self._rows, self._size)

    def _flush(self) -> None:
        while self._buffers:
            name, buffer = self._buffers.popitem()
            section = self._sections[name]
            placed = [(morsel, self._places(section, morsel)) for morsel in buffer]
            buffer.clear()
            if self._gains(section, placed):
                self._write_grouped(section, placed)
            while placed:
                self._write_some(section, placed)
        self._buffered = 0

    def _places(self, section: Section, rows: pa.Table) -> Places:
        return places(self._engine, rows, section.hashed, self._level, self._partitions)

    def _gains(self, section: Section, placed: Placed) -> bool:
        """Whether to group these rows. A key with very many would be missed by the sample."""
        total = sum(len(rows) for rows, _ in placed)
        if total <= MORSEL_ROWS:
            return len(placed) > 1 or section.name in self._scattered
        if section.shares:  # whole groups share a partition, so only the first rows can tell
            return section.name not in self._scattered
        sample = stack([rows.filter(at % _SAMPLED == 0) for rows, at in placed])
        is_skewed = np.bincount(placed[-1][1]).max() > len(placed[-1][1]) * _LEAST_GAIN / 4
        saved = len(sample) - len(section.group(self._engine, sample))
        return is_skewed or saved >= _LEAST_GAIN * len(sample)

    def _write_grouped(self, section: Section, placed: Placed) -> None:
        """Empties `placed`."""
        scale = (np.arange(self._partitions) * RANGES // self._partitions).astype(np.uint16)
        drained = (placed.pop() for _ in range(len(placed)))
        parts, ends = [], np.zeros(self._partitions + 1, np.int64)
        for rows in by_range((rows, scale[at]) for rows, at in drained):
            rows = section.group(self._engine, rows)
            rows, own_ends = arrange(rows, self._places(section, rows), self._partitions)
            parts.append(rows)
            ends += own_ends
        self.write(Block(section.name, stack(parts), ends.tolist()))

    def _write_some(self, section: Section, placed: Placed) -> None:
        """Takes a block's worth from `placed`."""
        some = [placed.pop()]
        while placed and sum(len(rows) for rows, _ in some) < _BLOCK_ROWS:
            some.append(placed.pop())
        rows, at = stack([rows for rows, _ in some]), np.concatenate([at for _, at in some])
        self.write(Block(section.name, *arrange(rows, at, self._partitions)))
