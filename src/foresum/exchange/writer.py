"""Writing rows into a piece, a bufferful at a time, with a part for each partition."""

from collections import Counter
from functools import cached_property

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.exchange import routing
from foresum.exchange.encoding import to_frame
from foresum.fold.cutting import Places, arrange
from foresum.model.messages.exchange import (
    ByHash,
    ByRange,
    HotKey,
    Partitioner,
    TaskOutput,
    parts_of,
)
from foresum.pieces import Draft

MOST_HOT_KEYS, KEY_TEXT_LENGTH = 8, 60
SAMPLE_BYTES = 256
"""A longer key is cut short in a sample. It is still a value at which a range can begin."""


class PartitionWriter:
    def __init__(self, id: str, route: Partitioner, draft: Draft, buffer_bytes: int) -> None:
        """It takes about three times `buffer_bytes` of memory while it writes."""
        self._id, self._route, self._draft, self._buffer_bytes = id, route, draft, buffer_bytes
        self._buffer: list[pa.Table] = []
        self._places: list[Places] = []
        self._positions: list[routing.Positions] = []
        self._buffered = self._rows = self._digest = self._repeated = 0
        self._sizes = np.zeros(parts_of(route) + 1, np.uint64)
        """The bytes of each partition, after a zero."""
        self._hot = Counter[int]()
        self._hot_texts: dict[int, str] = {}
        self._samples: list[tuple[float, bytes]] = []
        """The keys that drew the least random numbers."""

    @cached_property
    def _random(self) -> np.random.Generator:
        return np.random.default_rng(list(self._id.encode()))

    def add(
        self,
        rows: pa.Table,
        hashes: pa.ChunkedArray | None,
        homes: npt.NDArray[np.int64] | None = None,
    ) -> None:
        """`hashes` are what `routing.routing_sql` gave, and `homes` the shards of a dealt route."""
        if not len(rows):
            return
        if hashes is not None:
            self._digest = (self._digest + (pc.sum(hashes).as_py() or 0)) % 2**64
        if isinstance(route := self._route, ByHash):
            positions, places = routing.by_hash(route, rows, hashes, self._id)
            if homes is not None:
                places = np.where(homes < 0, places, homes + route.count).astype(np.uint16)
            self._positions.append(positions)
            self._places.append(places)
        elif isinstance(route, ByRange):
            self._sample(rows[route.key], route.samples)
            if route.cuts:
                self._places.append(routing.by_range(route, rows[route.key]))
        self._buffer.append(rows)
        self._rows += len(rows)
        self._buffered += rows.nbytes
        if self._buffered >= self._buffer_bytes:
            self._flush()

    def close(self) -> TaskOutput:
        """The caller commits the draft."""
        self._flush()
        hot = [HotKey(p, n, self._hot_texts[p]) for p, n in self._hot.most_common(MOST_HOT_KEYS)]
        offsets, samples = np.cumsum(self._sizes).tobytes(), [key for _, key in self._samples]
        repeated = self._repeated * self._is_repeated
        return TaskOutput(self._id, self._rows, self._digest, offsets, hot, samples, repeated)

    @property
    def _is_repeated(self) -> bool:
        return isinstance(self._route, ByHash) and self._rows <= self._route.whole_rows

    def _flush(self) -> None:
        if not self._buffer:
            return
        rows = pa.concat_tables(self._buffer)
        hot, ends, parts = [], [0, len(rows)], parts_of(self._route)
        if self._places:
            hot = self._find_hot(rows, places := np.concatenate(self._places))
            rows, ends = arrange(rows, places, parts)
        self._buffer, self._places, self._positions, self._buffered = [], [], [], 0
        (batch,) = rows.combine_chunks().to_batches()
        counts = np.diff(ends).tolist()
        frames = {p: to_frame(batch.slice(ends[p], n)) for p, n in enumerate(counts) if n}
        whole = {parts: to_frame(batch)} if self._is_repeated else {}
        self._repeated += sum(len(half) for frame in whole.values() for half in frame)
        self._draft.extend((p, half) for p, frame in (frames | whole).items() for half in frame)
        sizes = {p: len(length) + len(body) for p, (length, body) in frames.items()}
        self._sizes[1:][list(sizes)] += np.array(list(sizes.values()), np.uint64)
        for position, partition, count in hot:
            self._hot[position] += sizes[partition] * count // counts[partition]

    def _find_hot(self, rows: pa.Table, places: Places) -> list[tuple[int, int, int]]:
        """The position, partition and number of rows of each hot key in the buffer."""
        if not isinstance(route := self._route, ByHash):
            return []
        positions, found = np.concatenate(self._positions), []
        for row, count in routing.hot_rows(positions):
            if places[row] >= route.count:
                continue  # It goes to its shard, however many rows it has.
            position = int(positions[row])
            self._hot_texts[position] = ", ".join(_text(rows[key][row]) for key in route.keys)
            found.append((position, route.partition(position), count))
        return found

    def _sample(self, keys: pa.ChunkedArray, count: int) -> None:
        if count:
            draws = self._random.random(len(keys))
            rows = np.argpartition(draws, min(count, len(keys)) - 1)[:count]
            chosen = (key[:SAMPLE_BYTES] for key in keys.take(rows).to_pylist())
            self._samples += zip(draws[rows].tolist(), chosen, strict=True)
            self._samples = sorted(self._samples)[:count]


def _text(value: pa.Scalar) -> str:
    """Arrow prints it, as Python has no value for some dates."""
    if not value.is_valid:
        return "NULL"
    text: str = pa.repeat(value, 1).to_string(skip_new_lines=True)[1:-1]
    return text[:KEY_TEXT_LENGTH]
