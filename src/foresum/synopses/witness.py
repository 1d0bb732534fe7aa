"""Holds each row group of a Parquet file to its statistics, while a build reads it anyway.

Scans skip row groups by them, so one may be false though the file's whole range is true.
"""

from contextlib import nullcontext
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.model.table import Chunk, Layout
from foresum.scan.pieces import Entries, Piece
from foresum.scan.source import ChunkSource
from foresum.tables.ends import has_quick_ends
from foresum.tables.parquet import footers, proving
from foresum.tables.stores import storage

SMALL_ROWS = 1000
"""Smaller row groups are checked together, as a call for each would cost more than its rows."""


class Claims(NamedTuple):
    """Statistics are made only as they are needed. All those of a long footer take gigabytes."""

    groups: list[pq.RowGroupMetaData]
    """Those that have rows."""
    leaves: dict[str, int]
    """Where each column is stored."""
    are_others_false: bool = False
    """Of the columns that a build does not see as they are stored, such as nested ones."""

    def of(self, name: str, group: int) -> pq.Statistics | None:
        return self.groups[group].column(self.leaves[name]).statistics


def claims_of(source: ChunkSource, layout: Layout, chunk: Chunk) -> Claims:
    """Those that are believed, and that its inspection did not prove."""
    if layout.format != "parquet" or proving.is_proved(chunk.path, chunk.size):
        return Claims([], {})
    shape = layout.shapes[chunk.shape]
    names = dict(zip(shape.written or shape.columns, shape.columns, strict=True))
    with source.decoding(layout, chunk, [column.name for column in layout.columns]) as copy:
        footer = footers.read_footer(copy.path)
    leaves = {
        column.name: leaf
        for leaf, written in proving.flat_columns(footer, list(names)).items()
        if (column := names[written]) in layout.columns
        and layout.is_plain(chunk.shape, [column.name], proving.AS_STORED)
    }
    covered = leaves.keys() | proving.distrusted(shape)
    others = [c.name for c in layout.columns if c.name not in covered and chunk.is_unproved]
    groups = [footer.row_group(number) for number in range(footer.num_row_groups)]
    groups = [group for group in groups if group.num_rows and leaves]
    return Claims(groups, leaves, _are_false(source, layout, chunk, footer, others))


def _are_false(
    source: ChunkSource, layout: Layout, chunk: Chunk, footer: pq.FileMetaData, names: list[str]
) -> bool:
    """It decodes these columns once more, as an inspection would."""
    shape, tried = layout.shapes[chunk.shape], set(map(str.lower, names))
    written = shape.written or shape.columns
    pairs = zip(written, shape.columns, strict=True)
    but = {own.name for own, column in pairs if column.name.lower() not in tried}
    if len(but) == len(written):
        return False
    with (
        source.local(layout, chunk, names) as path,
        storage.blame(chunk.path, chunk.id),
        pq.ParquetFile(path, metadata=footer, pre_buffer=False) as file,
    ):
        stored = footers.stored_columns(footer)
        return bool(
            proving.disproved(lambda _: nullcontext(file), footer, stored, written, True, but)
        )


def _is_plain(entries: Entries) -> bool:
    """Whether the ends of all its row groups are quickly found at once."""
    return entries.codes is None and has_quick_ends(entries.values)


class Witness:
    def __init__(self, claims: Claims) -> None:
        self.columns, self._claims = list(claims.leaves), claims
        self._is_exceeded = claims.are_others_false
        self._starts = np.cumsum([0, *(group.num_rows for group in claims.groups)])
        self._nulls = {name: np.zeros(len(claims.groups), np.int64) for name in claims.leaves}

    @property
    def has_disproved(self) -> bool:
        """Once it has had every row."""
        return self._is_exceeded or any(
            (stated := self._claims.of(name, number)) and proving.miscounts(stated, nulls)
            for name, counts in self._nulls.items()
            for number, nulls in enumerate(counts.tolist())
        )

    def add(self, piece: Piece) -> None:
        edges = np.clip(self._starts - piece.start, 0, piece.count)
        numbers = np.flatnonzero(np.diff(edges)).tolist()
        is_small = piece.count < SMALL_ROWS * len(numbers)
        plain = [name for name in self.columns if is_small or _is_plain(piece.entries(name))]
        if numbers:
            self._add_together(piece, plain, numbers, np.diff(edges)[numbers].tolist())
        for number in numbers:
            rows = slice(int(edges[number]), int(edges[number + 1]))
            for name in (name for name in self.columns if name not in plain):
                if stated := self._claims.of(name, number):
                    self._nulls[name][number] += self._check(piece.entries(name), rows, stated)

    def _add_together(
        self, piece: Piece, names: list[str], numbers: list[int], sizes: list[int]
    ) -> None:
        owners = np.repeat(numbers, sizes)
        for name in names:
            (values, codes), counts = piece.entries(name), sizes
            if codes is None:
                values = values[: len(owners)]
                is_null = np.array(values.is_null()) if values.null_count else np.zeros(0, np.intp)
            else:  # a long text that repeats is taken once for each row group
                codes = codes[: len(owners)]
                groups, used = np.divmod(np.unique(owners * len(values) + codes), len(values))
                values, is_null = values.take(pa.array(used, mask=used == 0)), codes == 0
                counts = np.bincount(groups)[numbers].tolist()
            stated = [self._claims.of(name, number) for number in numbers]
            self._is_exceeded |= proving.any_exceeds(values, counts, stated)
            np.add.at(self._nulls[name], owners[is_null], 1)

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
