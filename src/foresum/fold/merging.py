"""Bringing together the rows of one partition that must meet, in bounded memory.

A partition is sized to fit in memory, but skew or a small worker can make one too large. It is then
cut again by another hash, into a file, and its parts are taken in turn. Grouping on the way leaves
little of a key with very many rows. A quantile's group cannot be cut, so it is thinned instead.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain

import pyarrow as pa

from foresum.engine import Engine
from foresum.fold.blocks import Extent
from foresum.fold.compact import bulk
from foresum.fold.cutting import RANGES, Arranged, in_cache, morsels
from foresum.fold.sections import Section
from foresum.fold.spill import Spill
from foresum.fold.state import stack
from foresum.fold.thinning import can_thin, thin_whole
from foresum.fold.writing import RunWriter
from foresum.model.plan import Plan

_MOST_LEVELS = 4
"""What is still too large after so many cuts cannot be cut."""
_CACHE_LEVEL = _MOST_LEVELS + 1


@dataclass(frozen=True)
class Merger:
    engine: Engine
    plan: Plan
    spill: Spill

    def loads(
        self, section: Section, parts: Iterable[pa.Table], level: int = 1
    ) -> Iterator[pa.Table]:
        """The rows, a memoryful at a time. Those that agree in `section.hashed` are in one load."""
        rest, taken, room = iter(parts), [], self.spill.memory
        for part in rest:
            taken.append(part)
            room -= _size(section, part)
            if room < 0 and not section.combines:  # no row need meet another
                yield stack(taken)
                taken, room = [], self.spill.memory
            elif room < 0 and level <= _MOST_LEVELS:
                drained = (taken.pop() for _ in range(len(taken)))
                yield from self._cut(section, chain(drained, rest), level)
        if taken:
            yield stack(taken)

    def in_cache(self, section: Section, load: pa.Table) -> Iterator[Arranged]:
        """The same again, a cacheful at a time."""
        if not section.combines:
            return iter([(load, [len(load)])])
        return in_cache(self.engine, load, section.hashed, _CACHE_LEVEL)

    def group(self, section: Section, load: pa.Table) -> pa.Table:
        return stack([section.group(self.engine, *part) for part in self.in_cache(section, load)])

    def _cut(self, section: Section, parts: Iterable[pa.Table], level: int) -> Iterator[pa.Table]:
        writer = RunWriter(self.engine, self.spill, RANGES, level)
        for part in parts:
            writer.add(section, part)
        path = writer.close().path
        try:
            for part, size in self._spans(section, str(path)):
                read = partial(_rows_of, part)
                is_stuck = size > self.spill.memory and can_thin(section)
                rows = thin_whole(self.plan, section, read) if is_stuck else read()
                yield from self.loads(section, rows, level + 1)
        finally:
            path.unlink(missing_ok=True)

    def _spans(self, section: Section, path: str) -> Iterator[tuple[Extent, int]]:
        """Neighbouring partitions that fit in memory, or one that does not; and their size."""
        first = total = 0
        for place in range(RANGES):
            blocks = Extent(path, place, place + 1).read()
            size = sum(_size(section, block.rows) for block in blocks)
            if total and total + size > 0.9 * self.spill.memory:
                yield Extent(path, first, place), total
                first, total = place, 0
            total += size
        yield Extent(path, first, RANGES), total


def _size(section: Section, rows: pa.Table) -> int:
    """The keys of a load of groups are expanded. Those of a load of values stay coded."""
    return bulk(rows) if section.values is None else int(rows.nbytes)


def _rows_of(part: Extent) -> Iterator[pa.Table]:
    return (rows for block in part.read() for rows in morsels(block.rows))
