"""Merged rollups: one set of rows for a *span* of neighbouring chunks.

Keys repeat from chunk to chunk, so a span of a hundred has few more rows than one of them. Spans
form a tree, as in a segment tree. The table's time axis is cut into cells at each *level*, every
level's four times as wide as the last, and a span is the chunks that lie wholly within one cell. A
job takes the widest spans that its window does not cut, and single chunks' rows for the rest. So it
reads about as many spans as the logarithm of its chunks.

A merged pack's `layer` is its level, and each row's `_chunk` is the least of its span. A span stays
true when chunks are added beside it, and is not used once one of its own has left the table.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import chain

import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.model.table import Table
from foresum.sql.expressions.ends import DAY
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.rollups.layout import is_time

FANOUT = 4
LEAST_CHUNKS = 6
"""In a typical span of the lowest level."""
UNIT_LEVEL = 8
"""Its cells are a day wide, or on another axis than time, 1."""
SUFFIX = "-merged"


def merged_part(name: str) -> str:
    """The `Pack.part` of a rollup's merged packs."""
    return name + SUFFIX


def levels_of(table: Table, synopsis: Synopsis) -> Iterator[tuple[int, list[ChunkSet]]]:
    """Each level, the lowest first, with the spans that the table would have there now."""
    low, high, unit = _axis(table, synopsis)
    is_known = np.isfinite(low) & np.isfinite(high)
    ids, low, high, level = table.ids[is_known], low[is_known], high[is_known], 0
    while len(ids) >= LEAST_CHUNKS:
        level += 1
        width = unit * float(FANOUT) ** (level - UNIT_LEVEL)
        cells = low // width
        inside = np.flatnonzero(cells == high // width)
        inside = inside[np.argsort(cells[inside], kind="stable")]
        starts = np.flatnonzero(np.diff(cells[inside])) + 1
        if len(inside) >= max(LEAST_CHUNKS * (len(starts) + 1), len(ids) / 2):
            yield level, [ChunkSet(each.tolist()) for each in np.split(ids[inside], starts)]
        if width > np.ptp(low):
            return


def _axis(
    table: Table, synopsis: Synopsis
) -> tuple[npt.NDArray[np.float64], npt.NDArray[np.float64], float]:
    """Each chunk's ends in the column by which the table is best ordered, or else its id."""
    known, ids = Summaries(table.layout, synopsis.summaries), table.ids.astype(np.float64)
    best, axis = 1 / FANOUT**2, (ids, ids, 1.0)
    for name, typical in (synopsis.ranged or {}).items():
        is_clock = is_time(known.types[name])
        ends = known.seconds(name) if is_clock else known.span(name)
        lows = ends.low[ends.is_closed]
        if len(lows) and typical < best * (whole := float(np.ptp(lows))):
            best, axis = typical / whole, (ends.low, ends.high, float(DAY if is_clock else 1))
    return axis


def cover(
    packs: Iterable[Pack], chunks: ChunkSet, may_use: Callable[[Pack, ChunkSet], bool] | None = None
) -> list[Pack]:
    """One rollup's packs, each cut down to its part in holding each of `chunks` once.

    The widest spans are taken first.
    """
    taken = []
    for pack in sorted(packs, key=lambda pack: -pack.layer if pack.spans else 0):
        if not pack.chunks.intersect(chunks):
            continue
        if pack.spans:
            spans = tuple(
                s for s in pack.spans if s <= chunks and (not may_use or may_use(pack, s))
            )
            part, share = ChunkSet().union(*spans), len(spans) / len(pack.spans)
        else:
            spans, part = (), pack.chunks & chunks
            share = len(part) / len(pack.chunks)
        if part:
            taken.append(replace(pack, chunks=part, spans=spans, rows=round(pack.rows * share)))
            chunks -= part
    return taken


def packs_by_rollup(packs: Iterable[Pack]) -> dict[str, list[Pack]]:
    found = defaultdict(list)
    for pack in packs:
        found[pack.part.removesuffix(SUFFIX)].append(pack)
    return found


def spans_of(packs: Iterable[Pack]) -> list[ChunkSet]:
    return list(chain.from_iterable(pack.spans for pack in packs))
