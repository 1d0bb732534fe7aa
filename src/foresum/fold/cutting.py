"""Which partition a row of state belongs to, and grouping very many rows within the CPU's cache.

With every core busy, memory is the bottleneck. So rows are put in order of their hash, in one pass,
and then grouped a narrow range of hashes at a time, whose hash table fits the cache.

The rows of one partition agree in the hash that cut it, so each further cut takes the next `level`
of hash.
"""

from bisect import bisect_right
from collections.abc import Iterator
from itertools import pairwise
from typing import Any, TypeAlias, TypeVar

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.fold import loops, texts
from foresum.fold.arranging import Blocks
from foresum.fold.numbering import as_integers

Whole = TypeVar("Whole", bound=np.integer[Any])
Places = npt.NDArray[np.uint16]
Arranged: TypeAlias = tuple[pa.Table, list[int]]
"""Rows in order of their partition, with where each begins and the last ends."""

MORSEL_ROWS = 200_000
RANGES = 256
"""Rows are put in so many places at once about as fast as they are copied."""
_GROUPED_ROWS = 100_000
"""About the most that are grouped at once."""
_HASHED_ROWS = 32_768
_MULTIPLIER = 0x9E3779B97F4A7C15


def places(engine: Engine, rows: pa.Table, columns: list[str], level: int, count: int) -> Places:
    """Each row's partition among `count`."""
    return hashed(engine, rows, columns, level, count, np.uint16)


def hashed(
    engine: Engine, rows: pa.Table, columns: list[str], level: int, count: int, kind: type[Whole]
) -> npt.NDArray[Whole]:
    """The same, as integers of any kind. Equal keys agree, however they are encoded.

    With k times as many partitions, each is cut into k neighbours. Here and in `arrange`, a column
    may have only one dictionary, as after `state.stack`.
    """
    multiplier = np.uint64(pow(_MULTIPLIER, 2 * level + 1, 2**64))
    tables = {name: _lookup(engine, rows[name]) for name in columns}
    words = pa.table({name: _words(engine, rows[name]) for name in columns})
    found, done = np.zeros(len(rows), kind), 0
    for batch in words.to_batches(_HASHED_ROWS):
        mixed = np.zeros(len(batch), np.uint64)
        for name, table in tables.items():
            column = batch[name].to_numpy().astype(np.int64, copy=False)
            mixed ^= (column if table is None else table.take(column)).view(np.uint64)
            mixed *= multiplier
        mixed >>= np.uint64(32)
        mixed *= np.uint64(count)
        found[done : done + len(batch)] = mixed >> np.uint64(32)
        done += len(batch)
    return found


def arrange(rows: pa.Table, places: Places, count: int) -> Arranged:
    if not loops.are_worthwhile(len(rows)):
        ends = [0, *np.cumsum(np.bincount(places, minlength=count)).tolist()]
        return pc.take(rows, np.argsort(places, kind="stable"), boundscheck=False), ends
    blocks = Blocks(rows, places, count)
    columns = [blocks.arranged(number) for number in range(rows.num_columns)]
    return pa.table(columns, rows.column_names), blocks.ends


def morsels(table: pa.Table, rows: int = MORSEL_ROWS) -> Iterator[pa.Table]:
    """Its rows, a cacheful at a time."""
    return (table.slice(start, rows) for start in range(0, len(table), rows))


def ranges(rows: pa.Table, ends: list[int]) -> Iterator[Arranged]:
    """Arranged rows, as many whole partitions at a time as are quick to group."""
    firsts = [bisect_right(ends, row) - 1 for row in range(0, len(rows), _GROUPED_ROWS)]
    for first, last in pairwise([*dict.fromkeys(firsts), len(ends) - 1]):
        yield rows[ends[first] : ends[last]], [end - ends[first] for end in ends[first : last + 1]]


def in_cache(engine: Engine, rows: pa.Table, columns: list[str], level: int) -> Iterator[Arranged]:
    """The rows in parts that are quick to group. Those that agree in `columns` are in one part."""
    if len(rows) <= MORSEL_ROWS or not columns:
        return iter([(rows, [])])
    return ranges(*arrange(rows, places(engine, rows, columns, level, RANGES), RANGES))


def _words(engine: Engine, column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Integers that are equal where the keys are, with zero for null; or places in `_lookup`."""
    if pa.types.is_dictionary(column.type):
        return pa.chunked_array(
            [c.indices for c in column.chunks], column.type.index_type
        ).fill_null(-1)
    if column.type in texts.TEXT_TYPES:
        return texts.hashes(column)
    if not pa.types.is_integer((words := as_integers(column)).type):
        sql = "SELECT if(k IS NULL, 0, hash(k)) FROM keys"
        return engine.query(sql, keys=pa.table({"k": column}))[0]
    return words.fill_null(0) if words.null_count else words


def _lookup(engine: Engine, column: pa.ChunkedArray) -> npt.NDArray[np.int64] | None:
    """The words of its dictionary, if it has one, and last that of null."""
    if not (pa.types.is_dictionary(column.type) and column.num_chunks):
        return None
    words = _words(engine, pa.chunked_array([column.chunk(0).dictionary]))
    return np.append(words.to_numpy().astype(np.int64), 0)
