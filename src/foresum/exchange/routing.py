"""Which partition a row belongs to, and which keys have many of the rows.

DuckDB hashes the keys, as its hash agrees with its `=` for every type: both zeros, every NaN,
a month and 30 days. The plan has given the keys one type on all sides of a join.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache, reduce
from zlib import crc32

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine, quote
from foresum.exchange import loops
from foresum.fold.cutting import Places
from foresum.fold.loops import are_worthwhile
from foresum.model.messages.exchange import POSITIONS, ByHash, ByRange, Partitioner

Positions = npt.NDArray[np.uint32]

_SAMPLED_ROWS, _HOT_SHARE = 1024, 1 / 64


def hash_sql(keys: Sequence[str]) -> str:
    return f"hash({', '.join(map(quote, keys))})"


@lru_cache(1)
def hashing_of(engine: Engine) -> int:
    """Workers that differ in this would send equal keys to different partitions."""
    values = "7::INT, -7::BIGINT, 7::HUGEINT, 0.7::DOUBLE, 'a', repeat('long', 9), [7], NULL::INT"
    return int(engine.text(f"hash({values})::VARCHAR"))


def routing_sql(route: Partitioner, columns: Sequence[str]) -> str | None:
    """The hash of a row's keys, if the route has any. A row that may go anywhere hashes whole."""
    if not isinstance(route, ByHash):
        return hash_sql([route.key]) if isinstance(route, ByRange) else None
    if not route.spreads_nulls:
        return hash_sql(route.keys)
    is_known = " AND ".join(f"{quote(key)} IS NOT NULL" for key in route.keys)
    return f"CASE WHEN {is_known} THEN {hash_sql(route.keys)} ELSE {hash_sql(columns)} END"


def by_hash(
    route: ByHash, rows: pa.Table, hashes: pa.ChunkedArray, task: str
) -> tuple[Positions, Places]:
    """Each row's position and partition."""
    words, width = hashes.to_numpy(), route.high - route.low
    keys = route.keys if route.spreads_nulls else ()
    nulls = [rows[key].is_null() for key in keys if rows[key].null_count]
    if width == POSITIONS and not nulls and are_worthwhile(len(words)):
        positions, places = np.empty(len(words), np.uint32), np.empty(len(words), np.uint16)
        loops.place_rows(words, route.count, positions, places)
        return positions, places
    mixed = words * loops.MULTIPLIER
    mixed >>= 32
    if nulls:  # the task's id spreads even rows that are all alike
        free = reduce(pc.or_, nulls).to_numpy()
        mixed[free] = route.low + (mixed[free] + crc32(task.encode())) % width
    positions = mixed.astype(np.uint32)
    mixed -= route.low
    if mixed.max() >= width:  # the compiled loops that take these check no index
        raise ValueError("a row is outside the range of hashes that its task was given")
    mixed *= route.count
    mixed //= width
    return positions, mixed.astype(np.uint16)


def by_range(route: ByRange, keys: pa.ChunkedArray) -> Places:
    found = pc.search_sorted(pa.array(route.cuts, keys.type), keys, side="right")
    places: Places = found.to_numpy().astype(np.uint16)
    return places


def hot_rows(positions: Positions) -> Iterator[tuple[int, int]]:
    """For each position that a sample finds common: a row that has it, and how many do."""
    sample = positions[np.random.default_rng(0).integers(len(positions), size=_SAMPLED_ROWS)]
    values, counts = np.unique(sample, return_counts=True)
    for position in values[counts >= _SAMPLED_ROWS * _HOT_SHARE]:
        has_it = positions == position
        if (count := int(np.count_nonzero(has_it))) > 1 / _HOT_SHARE:
            yield int(has_it.argmax()), count
