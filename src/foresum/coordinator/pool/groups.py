"""Keeps a file's first replicas within a small group of workers, so that few sets of failures can
take all its copies. See journal/design/files/zones.md.

The workers lie on a ring, zone by zone, each with an arc that follows its speed. A file has a point
on its first holder's arc, and its other copies go to the points that are evenly spaced from there.
So there are about as many groups as workers, and each worker still gets its share.
"""

import zlib
from bisect import bisect
from collections import Counter
from collections.abc import Mapping
from functools import cached_property
from itertools import accumulate

from foresum.model.synopses.placement import GROUPED_COPIES, Site, ring_order
from foresum.model.table import Chunk, Table

MOST_SHARES, FEW_FILES = 4.0, 8
"""A worker with so many times its share of the originals, and more than a few, has no group."""


class Groups:
    def __init__(
        self, table: Table, sites: Mapping[str, Site], speeds: Mapping[str, float]
    ) -> None:
        self._table = table
        names = [name for name in speeds if name in sites and sites[name].zone]
        self._names = ring_order(names, sites, 0)
        self._places = {name: place for place, name in enumerate(self._names)}
        self._starts = list(accumulate((speeds[name] for name in self._names), initial=0.0))

    @cached_property
    def _originals(self) -> Counter[str]:
        return Counter(chunk.holders[0] for chunk in self._table.chunks if chunk.stamps)

    def of(self, chunk: Chunk, copies: int) -> tuple[str, ...]:
        """The workers that should have its other copies, if any are to be preferred."""
        if copies < GROUPED_COPIES or (place := self._places.get(chunk.holders[0])) is None:
            return ()
        starts, length = self._starts, self._starts[-1]
        width = starts[place + 1] - starts[place]
        most = MOST_SHARES * len(self._table.chunks) * width / length
        if self._originals[chunk.holders[0]] > max(most, FEW_FILES):
            return ()
        point = starts[place] + width * zlib.crc32(chunk.path.encode()) / 2**32
        points = ((point + length * step / copies) % length for step in range(1, copies))
        return tuple(self._names[bisect(starts, each) - 1] for each in points)
