"""The units of work that a run is labelled with.

A unit is a chunk, or one shard of some chunks. Shards are numbered above every chunk's id, so that
one `ChunkSet` can hold both, and runs are kept disjoint, held and merged in one way. Which chunks a
shard's unit covers is fixed for a stage, and is part of its lineage.
"""

from array import array
from collections.abc import Iterable

import numpy as np
import numpy.typing as npt
from pyroaring import AbstractBitMap

from foresum.model.codec import ChunkSet

FIRST_SHARD = (1 << 32) - (1 << 16)


def chunk_set(ids: npt.NDArray[np.uint32]) -> ChunkSet:
    """It makes no Python object for each id."""
    return ChunkSet(array("I", ids.tobytes()))


def places_of(ids: npt.NDArray[np.uint32], chunks: AbstractBitMap) -> npt.NDArray[np.int64] | slice:
    """An index for these chunks, into an array that is in the order of a table's `ids`."""
    if not chunks:
        return slice(0)
    first, last = ids.searchsorted(np.array([chunks.min(), chunks.max()], ids.dtype)).tolist()
    if last - first + 1 == len(chunks):
        return slice(first, last + 1)
    if last - first == chunks.max() - chunks.min():
        return np.asarray(chunks.to_array(), np.int64) - int(chunks.min() - first)
    return ids.searchsorted(chunks.to_array())


def units_of(shards: Iterable[int]) -> ChunkSet:
    return ChunkSet([FIRST_SHARD + shard for shard in shards])


def shards_in(units: AbstractBitMap) -> ChunkSet:
    """Gives the numbers of the shards, and leaves any chunks out."""
    return ChunkSet(units.shift(-FIRST_SHARD))


def has_shards(units: AbstractBitMap) -> bool:
    return bool(units) and units.max() >= FIRST_SHARD
