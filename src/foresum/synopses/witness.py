"""Holds each row group of a Parquet file to its statistics, while a build reads it anyway.

Scans skip row groups by them, so one may be false though the file's whole range is true.
"""

from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from foresum.model.table import Chunk, Layout
from foresum.scan.pieces import Entries, Piece
from foresum.scan.source import ChunkSource
from foresum.tables import parquet, proving

Claims = dict[str, list[parquet.Stored]]
"""By column, for each row group that has rows."""


def claims_of(source: ChunkSource, layout: Layout, chunk: Chunk) -> Claims:
    """Those that are believed, and that its inspection did not prove."""
    if layout.format != "parquet" or proving.is_proved(chunk.path, chunk.size):
        return {}
    with source.local(layout, chunk, [column.name for column in layout.columns], False) as path:
        footer = parquet.read_footer(Path(path))
    stored, columns = parquet.stored_columns(footer), layout.shapes[chunk.shape].columns
    return {
        column.name: stored[leaf]
        for leaf, column in proving.flat_columns(footer, columns).items()
        if column in layout.columns
        and layout.is_plain(chunk.shape, [column.name], proving.AS_STORED)
    }


class Witness:
    def __init__(self, claims: Claims) -> None:
        self.columns, self._claims, self._is_exceeded = list(claims), claims, False
        self._starts = np.cumsum([0, *(group.rows for group in next(iter(claims.values()), ()))])
        self._nulls = {name: np.zeros(len(groups), np.int64) for name, groups in claims.items()}

    @property
    def has_disproved(self) -> bool:
        """Once it has had every row."""
        return self._is_exceeded or any(
            group.statistics and proving.miscounts(group.statistics, nulls)
            for name, groups in self._claims.items()
            for group, nulls in zip(groups, self._nulls[name].tolist(), strict=True)
        )

    def add(self, piece: Piece) -> None:
        edges = np.clip(self._starts - piece.start, 0, piece.count)
        for number in np.flatnonzero(np.diff(edges)).tolist():
            rows = slice(int(edges[number]), int(edges[number + 1]))
            for name, groups in self._claims.items():
                if stated := groups[number].statistics:
                    self._nulls[name][number] += self._check(piece.entries(name), rows, stated)

    def _check(self, entries: Entries, rows: slice, stated: pq.Statistics) -> int:
        """Gives the number of nulls. A dictionary may have values that these rows do not."""
        values, codes = entries
        if codes is None:
            self._is_exceeded |= proving.exceeds(values[rows], stated)
            return int(values[rows].null_count)
        if proving.exceeds(values[1:], stated):
            is_used = np.bincount(codes[rows], minlength=len(values)) > 0
            self._is_exceeded |= proving.exceeds(values[1:].filter(is_used[1:]), stated)
        return len(codes[rows]) - int(np.count_nonzero(codes[rows]))
