"""Hashing and arranging columns of text or bytes, which are often ids with a value to a row."""

from hashlib import shake_128

import numpy as np
import pyarrow as pa

from foresum.fold import loops
from foresum.fold.limbs import Integers
from foresum.tables.ends import buffers_of

TEXT_TYPES = (pa.string(), pa.large_string(), pa.binary(), pa.large_binary())
_WEIGHTS = np.frombuffer(shake_128().digest(8 * 256), "<i8").astype(np.int64)
"""Random numbers that are the same on every machine."""


def hashes(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Zero for null. Unlike a call to DuckDB, it costs next to nothing for a few texts."""
    return pa.chunked_array([_weigh(chunk) for chunk in column.chunks if len(chunk)], pa.int64())


def _weigh(texts: pa.Array) -> Integers:
    (data, offsets), words = buffers_of(texts), np.empty(len(texts), np.int64)
    if loops.are_worthwhile(int(offsets[-1] - offsets[0])):
        loops.weigh_texts(data, offsets, _WEIGHTS, words)
    else:
        spots = np.arange(offsets[0], offsets[-1])
        terms = data[spots] * _WEIGHTS[spots - np.repeat(offsets[:-1], np.diff(offsets)) & 255]
        words = np.diff(np.append(0, np.cumsum(terms))[offsets - offsets[0]])
    return words * texts.is_valid().to_numpy(zero_copy_only=False) if texts.null_count else words
