"""Which partition a row of state belongs to, and grouping very many rows within the CPU's cache.

With every core busy, memory is the bottleneck. So rows are put in order of their hash a morsel at
a time, and then grouped a narrow range of hashes at a time. Each step's arrays fit the cache, and a
row goes to memory and back just once between the two.

The rows of one partition agree in the hash that cut it, so each further cut takes the next `level`
of hash.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.fold.state import stack

Places = npt.NDArray[np.uint16]

MORSEL_ROWS = 200_000
RANGES = 256
"""NumPy sorts so many values in one pass."""
_GROUPED_ROWS = 100_000
"""About the most that are grouped at once."""
_MULTIPLIER = 0x9E3779B97F4A7C15


def places(engine: Engine, rows: pa.Table, columns: list[str], level: int, count: int) -> Places:
    """Each row's partition among `count`. Equal keys agree, however they are encoded.

    With k times as many partitions, each is cut into k neighbours.
    """
    multiplier = np.uint64(pow(_MULTIPLIER, 2 * level + 1, 2**64))
    mixed = np.zeros(len(rows), np.uint64)
    for name in columns:
        mixed ^= _words(engine, rows[name]).view(np.uint64)
        mixed *= multiplier
    mixed >>= np.uint64(32)
    mixed *= np.uint64(count)
    mixed >>= np.uint64(32)
    return mixed.astype(np.uint16)


def arrange(rows: pa.Table, places: Places, count: int) -> tuple[pa.Table, list[int]]:
    """The rows in order of their partition, with where each begins and the last ends."""
    rows = pc.take(rows, np.argsort(places, kind="stable"), boundscheck=False)
    return rows, [0, *np.cumsum(np.bincount(places, minlength=count)).tolist()]


def morsels(table: pa.Table, rows: int = MORSEL_ROWS) -> Iterator[pa.Table]:
    """Its rows, a cacheful at a time."""
    return (table.slice(start, rows) for start in range(0, len(table), rows))


def by_range(placed: Iterable[tuple[pa.Table, Places]]) -> Iterator[pa.Table]:
    """The rows of some morsels, a few neighbouring places of `RANGES` at a time, in order."""
    alike: dict[pa.Schema, list[tuple[pa.RecordBatch, list[int]]]] = defaultdict(list)
    total = 0
    for morsel, ranges in placed:
        arranged, ends = arrange(morsel, ranges, RANGES)
        alike[arranged.schema] += [
            (batch, ends) for batch in arranged.combine_chunks().to_batches()
        ]
        total += len(morsel)
    if not total:
        return
    counts = np.sum([ends for batches in alike.values() for _, ends in batches], axis=0)
    marks = np.searchsorted(counts, range(0, total, _GROUPED_ROWS), side="right") - 1
    for start, end in pairwise([*dict.fromkeys(marks), RANGES]):
        batches = (
            pa.concat_batches([b.slice(ends[start], ends[end] - ends[start]) for b, ends in some])
            for some in alike.values()
        )
        yield stack([pa.Table.from_batches([batch]) for batch in batches])


def in_cache(engine: Engine, rows: pa.Table, columns: list[str], level: int) -> Iterator[pa.Table]:
    """The rows in parts that are quick to group. Those that agree in `columns` are in one part."""
    if len(rows) <= 2 * MORSEL_ROWS:
        return iter([rows])
    return by_range((part, places(engine, part, columns, level, RANGES)) for part in morsels(rows))


def _words(engine: Engine, column: pa.ChunkedArray) -> npt.NDArray[np.int64]:
    if not pa.types.is_integer(column.type):
        column = engine.query("SELECT hash(k) FROM keys", keys=pa.table({"k": column}))[0]
    numbers = (column.fill_null(0) if column.null_count else column).to_numpy()
    return np.asarray(numbers.astype(np.int64, copy=False))
