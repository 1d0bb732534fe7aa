"""Parts of many pieces, as the batches of one relation."""

from collections.abc import Iterable, Iterator

import pyarrow as pa

from foresum.exchange.encoding import from_frames
from foresum.pieces import LocalPiece

LEAST_ROWS, JOINED_BYTES = 2048, 1 << 20
"""Batches that would not fill one of DuckDB's vectors are joined, up to so many bytes."""
MOST_JOINED = 128
"""Each batch that waits keeps a file mapped, and so open."""


def read_batches(pieces: Iterable[LocalPiece], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    """The rows come in no particular order. Raises `PiecesMissing` if any byte is damaged."""
    small: list[pa.RecordBatch] = []
    size = 0
    for piece in pieces:
        for batch, length in from_frames((data for _, data in piece.stretches()), schema):
            if len(batch) >= LEAST_ROWS:
                yield batch
                continue
            small.append(batch)
            if (size := size + length) >= JOINED_BYTES or len(small) >= MOST_JOINED:
                yield pa.concat_batches(small)
                small, size = [], 0
    if small:
        yield pa.concat_batches(small)
