"""The least and greatest of runs of values, in a fraction of the time that Arrow takes."""

from typing import Any

import numpy as np
import pyarrow as pa

from foresum import native
from foresum.native import Bytes, Int64s, word

LEAST_ROWS = 1000
"""For fewer, Arrow is the quicker."""
_TEXTS = pa.string(), pa.binary(), pa.large_string(), pa.large_binary()
_FLOATS = pa.float32(), pa.float64()

native.in_background(__name__)


def has_quick_ends(values: pa.Array) -> bool:
    kind = values.type
    is_usual = pa.types.is_primitive(kind) and 32 <= kind.bit_width <= 64
    is_usual |= kind in _TEXTS and len(values) >= LEAST_ROWS and native.has_loaded(__name__)
    return is_usual and isinstance(values, pa.Array) and not values.null_count


def places_of_ends(values: pa.Array, sizes: Int64s) -> Int64s | None:
    """Gives run × (least, greatest). It is None unless they are many, of a usual type, and have no
    null or NaN. Texts are in the order of their bytes. No run may be empty."""
    kind, ends = values.type, np.cumsum(sizes)
    if not has_quick_ends(values) or len(values) < LEAST_ROWS * len(ends):
        return None
    if kind in _TEXTS:
        places = np.empty((len(ends), 2), np.int64)
        _find_ends(*buffers_of(values), ends, places)
        return places
    numbers = values.view(f"int{kind.bit_width}" if pa.types.is_temporal(kind) else kind).to_numpy()
    runs = np.split(numbers[: ends[-1]], ends[:-1])
    places = np.array([(run.argmin(), run.argmax()) for run in runs]) + (ends - sizes)[:, None]
    return None if kind in _FLOATS and np.isnan(numbers[places]).any() else places


def buffers_of(texts: pa.Array) -> tuple[Bytes, Int64s]:
    """The bytes, and where in them each text begins and the last ends."""
    _, bounds, content = texts.buffers()
    width = 8 if texts.type in (pa.large_string(), pa.large_binary()) else 4
    offsets = np.frombuffer(bounds, f"i{width}", len(texts) + 1, width * texts.offset)
    return np.frombuffer(content or b"", np.uint8), offsets.astype(np.int64, copy=False)


@native.helper
def _is_before(data: Any, offsets: Any, a: Any, b: Any) -> Any:
    x, y = offsets[a], offsets[b]
    own, other = offsets[a + 1] - x, offsets[b + 1] - y
    shared, at = min(own, other), 0
    while at + 8 <= shared and word(data, x + at) == word(data, y + at):
        at += 8
    while at < shared:
        if data[x + at] != data[y + at]:
            return data[x + at] < data[y + at]
        at += 1
    return own < other


@native.compiled
def _find_ends(data: Bytes, offsets: Int64s, ends: Int64s, places: Int64s) -> None:
    start = 0
    for run in range(len(ends)):
        least = most = start
        for row in range(start + 1, ends[run]):
            if _is_before(data, offsets, row, least):
                least = row
            elif _is_before(data, offsets, most, row):
                most = row
        places[2 * run], places[2 * run + 1], start = least, most, ends[run]
