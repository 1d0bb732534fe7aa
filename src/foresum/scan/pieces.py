"""One pass over a chunk for several readers, with each column decoded once.

A `Piece` is a hundred thousand rows or so, whatever the chunk's size. Its columns come as
dictionary codes straight from a plain Parquet file, and otherwise from DuckDB, so a reader works
on `Entries`, which are either. If the decoder declines a file halfway, the readers begin again.

A `Bundle` is one piece with all the rows of several small chunks.
"""

import re
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from functools import cache, partial
from itertools import accumulate
from typing import NamedTuple, Protocol, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.table import Chunk, Layout
from foresum.native import Codes
from foresum.scan import decode
from foresum.scan.decode import Texts, Unsupported, Vector, from_arrow, to_arrow
from foresum.scan.decode.vector import counting, take
from foresum.scan.kernel.rows import Batch
from foresum.scan.source import ChunkSource

MOST_CELLS, MOST_BYTES = 24_000_000, 128 << 20
"""The decoder takes a row group whole. One with more values or stored bytes is left to DuckDB."""
STREAMED_ROWS, STREAMED_CELLS = 122_880, 4_000_000
RowStarts = Callable[[], Sequence[int]]
"""As `ChunkSource.row_starts`, which few readers need."""
_CODE = pa.uint32()
_AS_TEXT = re.compile(r"\b(INTERVAL|TIME WITH TIME ZONE|U?HUGEINT|BIT|BIGNUM)\b")
"""These types do not come back the same from Arrow and Parquet, so they are given as text."""


def is_given_as_text(kind: str) -> bool:
    return bool(_AS_TEXT.search(kind))


class Entries(NamedTuple):
    """A column. With codes, `values` may repeat, and some may belong to no row.

    Code 0 is null, and its value is a zero or an empty text.
    """

    values: pa.Array
    codes: Codes | None = None

    def rows_where(self, is_met: np.ndarray) -> np.ndarray:
        """The rows whose values are marked so. It must be false wherever `values` is null."""
        if self.codes is not None:
            is_met[0] = False
            is_met = is_met.take(self.codes, mode="clip") if is_met.any() else is_met
        return np.flatnonzero(is_met)


class Piece:
    def __init__(self, start: int, count: int, row_starts: RowStarts) -> None:
        self.start, self.count = start, count
        """The place of its first row in the chunk, and the number of its rows."""
        self._row_starts = row_starts

    def for_rows(self, chunk: Chunk, value: Callable[[Chunk], np.generic]) -> np.ndarray:
        """For each row, a value of its chunk. That is `chunk`, unless this is a bundle."""
        return np.broadcast_to(value(chunk), self.count)

    def owners(self, chunk: Chunk, rows: np.ndarray) -> np.ndarray:
        """The `_chunk` of each of those rows."""
        owners: np.ndarray = self.for_rows(chunk, lambda each: np.uint32(each.id))[rows]
        return owners

    def places(self) -> np.ndarray:
        """Of each row in its chunk."""
        return np.arange(self.start, self.start + self.count, dtype=np.uint64)

    def blocks(self, rows: np.ndarray) -> np.ndarray:
        """The `_block` of each of those rows. In a bundle it is always 0."""
        later = np.array(self._row_starts()[1:], np.int64)
        return np.asarray(later.searchsorted(self.start + rows, "right"), np.uint32)

    def entries(self, name: str) -> Entries:
        raise NotImplementedError

    def take(self, names: Sequence[str], rows: np.ndarray) -> pa.Table:
        raise NotImplementedError

    def batch(self, texts: Texts) -> Batch:
        """For a `Kernel` that has these texts."""
        raise NotImplementedError


class Reader(Protocol):
    @property
    def columns(self) -> Collection[str]: ...

    def add(self, piece: Piece) -> None:
        """There is at least one piece, though it may have no rows."""


R = TypeVar("R", bound=Sequence[Reader])


def read_pieces(
    engine: Engine,
    source: ChunkSource,
    layout: Layout,
    chunk: Chunk,
    begin: Callable[[], R],
    computed: Mapping[str, str] = {},
) -> R:
    """The readers that `begin` made, once they have had every row. Raises as `source.open` does.

    `computed` names further columns, each with its SQL over the table `t`.
    """

    def feed(readers: R, pieces: Iterator[Piece]) -> R:
        with closing(pieces):  # type: ignore[type-var]
            for piece in pieces:
                for reader in readers:
                    reader.add(piece)
        return readers

    readers = begin()
    wanted = {name for reader in readers for name in reader.columns}
    kinds = {c.name: c.type for c in layout.columns if c.name in wanted}
    is_usual = not computed and not any(map(_AS_TEXT.search, kinds.values()))
    if is_usual and decode.can_read(layout, chunk, kinds):
        with suppress(Unsupported):
            return feed(readers, _decoded(engine, source, layout, chunk, kinds))
        readers = begin()
    return feed(readers, _streamed(engine, source, layout, chunk, kinds, computed))


class _PieceTexts(Texts):
    """Those of one piece, so that a column of unique texts takes no more memory as it goes on."""

    def clear(self) -> None:
        super().__init__()


def _decoded(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, kinds: dict[str, str]
) -> Iterator[Piece]:
    types = {name: decode.arrow_type(engine, kind) for name, kind in kinds.items()}
    texts, start = _PieceTexts(), 0
    with decode.open_chunk(source, layout, chunk, kinds, texts, checks_first=True) as file:
        batches = [(groups, sum(file.rows[n] for n in groups)) for groups in file.batches()]
        most = max((count for _, count in batches), default=0)
        stored = source.stored_bytes(layout, chunk, kinds) * most / max(sum(file.rows), 1)
        if not 0 < most <= MOST_CELLS / max(len(kinds), 1) or stored > MOST_BYTES:
            raise Unsupported("no rows, or too many at once")
        for groups, count in batches:
            texts.clear()
            yield _Decoded(start, count, file, groups, types, texts)
            start += count


class _Decoded(Piece):
    def __init__(
        self,
        start: int,
        count: int,
        file: decode.ParquetChunk,
        groups: list[int],
        types: dict[str, pa.DataType],
        texts: Texts,
    ) -> None:
        super().__init__(start, count, lambda: [0, *accumulate(file.rows[:-1])])
        self._file, self._groups, self._types, self._texts = file, groups, types, texts
        self._vectors: dict[str, Vector] = {}
        self._entries: dict[str, Entries] = {}

    def _vector(self, name: str) -> Vector:
        if name not in self._vectors:
            self._vectors[name] = self._file.read(name, self._groups)
        return self._vectors[name]

    def entries(self, name: str) -> Entries:
        if name not in self._entries:
            codes, values, _ = self._vector(name)
            dictionary = Vector(counting(len(values)), values, False)
            self._entries[name] = Entries(
                to_arrow(dictionary, self._types[name], self._texts), codes
            )
        return self._entries[name]

    def take(self, names: Sequence[str], rows: np.ndarray) -> pa.Table:
        places, columns = rows.astype(np.uint32), []
        for name in names:
            vector = self._vector(name)
            codes = take(vector.codes, places)
            valid = np.packbits(codes != 0, bitorder="little") if vector.has_nulls else None
            buffers = [None if valid is None else pa.py_buffer(valid), pa.py_buffer(codes)]
            indices = pa.Array.from_buffers(_CODE, len(codes), buffers)
            columns.append(pc.call_function("array_take", [self.entries(name).values, indices]))
        return pa.Table.from_arrays(columns, list(names))

    def batch(self, texts: Texts) -> Batch:
        def read(name: str) -> Vector:
            vector = self._vector(name)
            if not pa.types.is_string(self._types[name]):
                return vector
            numbers = from_arrow(self.entries(name).values[1:], texts).values
            return vector._replace(values=numbers)

        return Batch(self.count, read, lambda name: self._file.bounds(name, self._groups))


def _streamed(
    engine: Engine,
    source: ChunkSource,
    layout: Layout,
    chunk: Chunk,
    kinds: dict[str, str],
    computed: Mapping[str, str],
) -> Iterator[Piece]:
    select, as_text = _select(kinds, computed)
    length, start = min(STREAMED_ROWS, STREAMED_CELLS // max(len(kinds) + len(computed), 1)), 0
    row_starts = cache(partial(source.row_starts, layout, chunk))
    with source.open(engine, layout, [chunk], list(kinds), checks_first=True) as rows:
        for table in engine.stream(f"SELECT {select} FROM {rows.sql} AS t", length, **rows.tables):
            yield _Streamed(start, table, as_text, row_starts)
            start += len(table)


def _select(kinds: dict[str, str], computed: Mapping[str, str]) -> tuple[str, set[str]]:
    """And the columns that it gives as text."""
    as_text = {name for name, kind in kinds.items() if _AS_TEXT.search(kind)}
    outputs = {name: f"t.{quote(name)}{'::VARCHAR' * (name in as_text)}" for name in kinds}
    outputs |= computed
    return ", ".join(f"{sql} AS {quote(name)}" for name, sql in outputs.items()) or "true", as_text


class _Streamed(Piece):
    def __init__(self, start: int, table: pa.Table, as_text: set[str], starts: RowStarts) -> None:
        super().__init__(start, len(table), starts)
        self._table, self._as_text = table, as_text

    def entries(self, name: str) -> Entries:
        column = self._table[name]
        return Entries(column.chunk(0) if column.num_chunks == 1 else column.combine_chunks())

    def take(self, names: Sequence[str], rows: np.ndarray) -> pa.Table:
        return self._table.select(names).take(rows)

    def batch(self, texts: Texts) -> Batch:
        def read(name: str) -> Vector:
            if name in self._as_text:
                raise Unsupported("a column that is given as text")
            return from_arrow(self._table[name], texts)

        return Batch(self.count, read)


class Bundle(_Streamed):
    """It has `_chunk` as a column, which rises through it."""

    def __init__(self, chunks: Sequence[Chunk], table: pa.Table, as_text: set[str]) -> None:
        super().__init__(0, table, as_text, list)
        self.chunks, self.ids = chunks, np.array([chunk.id for chunk in chunks], np.uint32)
        self.counts = self.count_by_chunk(table["_chunk"])
        self.starts = np.cumsum(self.counts) - self.counts

    def count_by_chunk(self, owners: pa.ChunkedArray) -> np.ndarray:
        return np.bincount(self.ids.searchsorted(owners.to_numpy()), minlength=len(self.ids))

    def for_rows(self, chunk: Chunk, value: Callable[[Chunk], np.generic]) -> np.ndarray:
        return np.repeat(np.array([value(each) for each in self.chunks]), self.counts)

    def places(self) -> np.ndarray:
        return np.array(np.arange(self.count) - np.repeat(self.starts, self.counts), np.uint64)


def read_bundle(
    engine: Engine,
    source: ChunkSource,
    layout: Layout,
    chunks: Sequence[Chunk],
    columns: Collection[str],
    computed: Mapping[str, str] = {},
) -> Bundle:
    """The chunks must be in the order of their ids, and none may be empty."""
    kinds = {column.name: column.type for column in layout.columns if column.name in columns}
    select, as_text = _select(kinds, {**computed, "_chunk": "t._chunk::UINTEGER"})
    with source.open(engine, layout, chunks, list(kinds)) as rows:
        table = engine.query(f"SELECT {select} FROM {rows.sql} AS t", **rows.tables)
    if np.any(np.diff(table["_chunk"].to_numpy().astype(np.int64)) < 0):
        table = table.sort_by("_chunk")  # which keeps each one's rows in their order
    if not (bundle := Bundle(chunks, table.combine_chunks(), as_text)).counts.all():
        raise QueryError("a chunk of a bundle has no rows")
    return bundle
