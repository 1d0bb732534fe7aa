"""A chunk's most extreme rows in some columns.

Rows are kept if they lie strictly beyond the *edge*, so no other row of the chunk is more extreme
than that. A null edge means that no other row has a value. A chunk with no rows here, as when its
top values are all alike, has no edge, and its summaries say as much.
"""

import math
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.model.synopses.excerpt import EDGE, Extremes
from foresum.model.table import Chunk, Layout
from foresum.scan.pieces import Bundle, Piece, read_pieces
from foresum.scan.source import ChunkSource
from foresum.synopses.excerpts.layout import take

MOST_ROWS = 100_000
"""Of one chunk, in one view."""


def columns_of(_: Layout, view: Extremes) -> set[str]:
    return {column.name for column in view.columns}


class ExtremeSieve:
    """Takes the rows of some views from a chunk's pieces."""

    def __init__(
        self, _: Engine, __: ChunkSource, layout: Layout, chunk: Chunk, views: list[Extremes]
    ) -> None:
        self.columns = {name for view in views for name in columns_of(layout, view)}
        self._leaders, self._chunk = [_Leaders(view, chunk) for view in views], chunk
        self._kept = [column for column in layout.columns if column.name in self.columns]

    def add(self, piece: Piece) -> None:
        """Taking rows costs much for each column, however few they are, so it is done once."""
        wanted = [leaders.candidates(piece) for leaders in self._leaders]
        rows = np.sort(np.concatenate(wanted))
        taken = take(piece, self._kept, rows, self._chunk)
        for leaders, own in zip(self._leaders, wanted, strict=True):
            leaders.add(taken.take(rows.searchsorted(own)))

    def finish(self) -> list[list[pa.Table] | None]:
        return [[leaders.finish()] for leaders in self._leaders]


def derive(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, views: list[Extremes]
) -> list[list[pa.Table] | None]:
    sieve = partial(ExtremeSieve, engine, source, layout, chunk, views)
    return read_pieces(engine, source, layout, chunk, lambda: [sieve()])[0].finish()


def of_bundle(
    _: Engine, __: ChunkSource, ___: Layout, bundle: Bundle, views: list[Extremes]
) -> list[list[pa.Table] | None]:
    return [[_of_bundle(bundle, view)] for view in views]


def _of_bundle(bundle: Bundle, view: Extremes) -> pa.Table:
    """Each chunk's rows are ranked. The edge is the one just past those that it may keep."""
    values = bundle.entries(view.column).values
    rows = np.flatnonzero(np.array(values.is_valid()))
    ranks = pc.rank(values.drop_null(), tiebreaker="dense").to_numpy().astype(np.int64)
    ranks = -ranks if view.end == "max" else ranks
    owners = bundle.starts.searchsorted(rows, "right") - 1
    order, counts = np.lexsort((ranks, owners)), np.bincount(owners, minlength=len(bundle.ids))
    most = np.array([rows_of(view, chunk) for chunk in bundle.chunks])
    has_edge = (counts > most)[owners]
    edges = order[np.where(has_edge, (np.cumsum(counts) - counts + most)[owners], 0)]
    is_kept = ~has_edge | (ranks < ranks[edges])
    edge = values.take(pa.array(rows[edges][is_kept], mask=~has_edge[is_kept]))
    return take(bundle, view.columns, rows[is_kept], bundle.chunks[0]).append_column(EDGE, edge)


class _Leaders:
    """One view's best rows so far, and one more, whose value is the edge."""

    def __init__(self, view: Extremes, chunk: Chunk) -> None:
        self._view, self._count = view, rows_of(view, chunk) + 1
        self._parts: list[pa.Table] = []
        self._edge: pa.Scalar | None = None

    def candidates(self, piece: Piece) -> np.ndarray:
        name = self._view.column
        entries = piece.entries(name)
        rows = entries.rows_where(self._is_beyond(entries.values))
        if len(rows) > self._count:
            rows = rows[self._best(piece.take([name], rows)[0])]
        return rows

    def add(self, rows: pa.Table) -> None:
        self._parts.append(rows.select([*(column.name for column in self._view.columns), "_chunk"]))
        if sum(map(len, self._parts)) >= self._count * (1 if self._edge is None else 2):
            self._trim()

    def finish(self) -> pa.Table:
        if self._edge is not None:
            self._trim()
        rows = pa.concat_tables(self._parts)
        values = rows[self._view.column]
        rows = rows.filter(self._is_beyond(values))
        edge = pa.scalar(None, values.type) if self._edge is None else self._edge
        return rows.append_column(EDGE, pa.repeat(edge, len(rows)))

    def _trim(self) -> None:
        rows = pa.concat_tables(self._parts)
        self._parts = [rows.take(self._best(rows[self._view.column]))]

    def _best(self, values: pa.ChunkedArray) -> np.ndarray:
        """Their places, in order. This moves the edge. Arrow, like DuckDB, puts NaN above all."""
        is_max, array = self._view.end == "max", values.combine_chunks()
        pivot = len(array) - self._count if is_max else self._count - 1
        places = pc.partition_nth_indices(array, pivot=pivot).to_numpy()
        self._edge = array[places[pivot]]
        return np.sort(places[pivot:] if is_max else places[: pivot + 1])

    def _is_beyond(self, values: pa.Array) -> np.ndarray:
        edge, is_max = self._edge, self._view.end == "max"
        if edge is None:
            beyond = values.is_valid()
        elif not pa.types.is_floating(values.type):
            beyond = (pc.greater if is_max else pc.less)(values, edge)
        elif math.isnan(edge.as_py()):
            beyond = pc.less(values, edge) if is_max else pc.invert(pc.is_nan(values))
        else:
            beyond = pc.invert(pc.less_equal(values, edge)) if is_max else pc.less(values, edge)
        return np.array(beyond.fill_null(False))


def rows_of(view: Extremes, chunk: Chunk) -> int:
    return min(math.ceil(view.rows_a_byte * chunk.size), MOST_ROWS)
