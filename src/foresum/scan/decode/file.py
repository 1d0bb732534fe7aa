"""One Parquet file's columns as vectors, a few row groups at a time.

A read takes just the bytes of one column, decompresses its pages, and decodes them in one pass.
The source checks those same bytes. If a page has a checksum of its own, the source is asked to
verify the column, once for each opening.
"""

import os
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager
from functools import cache, lru_cache
from typing import NamedTuple

import cramjam
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum import native
from foresum.model.sql.types import is_moment
from foresum.model.table import Chunk, Layout, Shape
from foresum.native import Bytes, Codes, Int64s
from foresum.scan.decode import headers, pages, values
from foresum.scan.decode.columns import HANDLED, Stored, find_columns
from foresum.scan.decode.inflate import MOST_BYTES, Note, inflate
from foresum.scan.decode.numbering import Texts
from foresum.scan.decode.vector import Unsupported, Values, Vector, is_held, require
from foresum.scan.source import ChunkSource, Decoding
from foresum.tables.parquet.footers import read_footer

BATCH_ROWS = 200_000
"""Small row groups are read together, up to this. A batch costs some Python, whatever its size."""
MOST_ROWS = 2**23
"""In a row group, as it is decoded whole."""
TEXT_BYTES = 6
"""Texts that are stored in more than this a row hardly repeat."""


class Bounds(NamedTuple):
    """What a footer tells of some rows' values, if they are whole numbers in a vector."""

    low: int
    high: int
    has_nulls: bool


def can_read(layout: Layout, chunk: Chunk, columns: Collection[str]) -> bool:
    """Whether it is worth trying now. It is not while the loops are first being compiled."""
    kinds = (column.type for column in layout.columns if column.name in columns)
    is_plain = layout.is_plain(chunk.shape, columns, HANDLED)
    return is_plain and all(map(is_held, kinds)) and native.is_ready()


@contextmanager
def open_chunk(
    source: ChunkSource,
    layout: Layout,
    chunk: Chunk,
    columns: Collection[str],
    texts: Texts,
    checks_first: bool = False,
) -> Iterator["ParquetChunk"]:
    """What is read counts only once the block has ended, when the file is checked again.

    A reader that may never end it, or that stores anything before, must say that it `checks_first`.
    """
    kinds = {column.name: column.type for column in layout.columns if column.name in columns}
    # A time is often only filtered on, and the footer often settles that. So it is fetched late.
    late = {name for name, kind in kinds.items() if is_moment(kind) and not checks_first}
    with source.reading([chunk]) as source, ExitStack() as files:

        def reach(names: Collection[str]) -> Decoding:
            return files.enter_context(source.decoding(layout, chunk, names))

        def fetch(name: str) -> None:
            if name in late:
                reach([name])
                late.remove(name)

        verify, copy = cache(lambda name: reach([name]).verify_pages()), reach(kinds.keys() - late)
        if checks_first:
            copy.require()
        with _left_to_duckdb():
            file = files.enter_context(open(copy.path, "rb", buffering=0))  # noqa: PTH123
            status = os.fstat(file.fileno())
            footer = _footer(copy.path, status.st_ino, status.st_ctime_ns, chunk.fingerprint)
        try:
            shape = layout.shapes[chunk.shape]
            yield ParquetChunk(file.fileno(), footer, shape, kinds, texts, fetch, verify, copy.note)
            return
        except Unsupported as error:
            declined = error
    raise declined  # only now, since what was read before it may be used


@lru_cache(maxsize=32)
def _footer(path: str, *_: object) -> pq.FileMetaData:
    return read_footer(path)


@contextmanager
def _left_to_duckdb() -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, cramjam.DecompressionError, pa.ArrowNotImplementedError) as error:
        raise Unsupported("bytes that cannot be read") from error


class ParquetChunk:
    def __init__(
        self,
        file: int,
        footer: pq.FileMetaData,
        shape: Shape,
        kinds: dict[str, str],
        texts: Texts,
        fetch: Callable[[str], None] = lambda _: None,
        verify: Callable[[str], object] = lambda _: None,
        note: Note = lambda *_: None,
    ) -> None:
        """`fetch` is called before a column is read, and `verify` if it then has checksums."""
        self._file, self._texts, self._fetch, self._verify = file, texts, fetch, verify
        self._note = note
        self._groups = [footer.row_group(number) for number in range(footer.num_row_groups)]
        self.rows = [group.num_rows for group in self._groups]
        """In each row group."""
        if not all(0 <= rows <= MOST_ROWS for rows in self.rows):
            raise Unsupported("a huge row group")
        require(all(group.num_columns == footer.num_columns for group in self._groups))
        self._columns = find_columns(footer, shape, kinds)

    def batches(self) -> Iterator[list[int]]:
        """The row groups that have rows, in lists that are best read together."""
        batch: list[int] = []
        rows = 0
        for number, size in enumerate(self.rows):
            if batch and rows + size > BATCH_ROWS:
                yield batch
                batch, rows = [], 0
            batch += [number] * bool(size)
            rows += size
        if batch:
            yield batch

    def bounds(self, name: str, groups: Collection[int]) -> Bounds | None:
        column = self._columns[name]
        if column.physical not in ("INT32", "INT64") or not column.is_believed:
            return None
        found = [self._groups[number].column(column.leaf).statistics for number in groups]
        if not all(each is not None and each.has_min_max for each in found):
            return None
        ends = [end * column.factor for each in found for end in (each.min_raw, each.max_raw)]
        low, high = min(ends), max(ends)
        least, most = column.limits or (0 if column.kind[0] == "U" else 1 - 2**63, 2**63 - 1)
        if low < least or high > most:
            return None
        has_nulls = any(not each.has_null_count or each.null_count for each in found)
        return Bounds(low, high, has_nulls and column.is_optional)

    def read(self, name: str, groups: Collection[int]) -> Vector:
        """The column's rows in these row groups, none of which is empty."""
        self._fetch(name)
        column = self._columns[name]
        parts = [self._groups[number].column(column.leaf) for number in groups]
        sizes = [self.rows[number] for number in groups]
        if column.kind == "VARCHAR" and sum(sizes) > self._texts.most_new:
            require(sum(part.total_compressed_size for part in parts) < TEXT_BYTES * sum(sizes))
        with _left_to_duckdb():
            own = column.physical, column.name
            require(all((p.physical_type, p.path_in_schema) == own for p in parts))
            data, table = inflate(self._file, parts, sizes, column.is_optional, self._note)
        if table[headers.HAS_CHECKSUM :: headers.FIELDS].any():
            self._verify(name)
        codes, spare = np.empty(sum(sizes), np.uint32), np.empty(max(sizes) + 1, np.uint32)
        is_flag = column.kind == "BOOLEAN"
        nulls = pages.read_codes(data, table, column.is_optional, is_flag, codes, spare)
        require(nulls >= 0 and _keeps_to_nulls(codes, parts))
        found = np.array([0, 0, 1]) if is_flag else self._values(column, data, table)
        return Vector(codes, found, nulls > 0)

    def _values(self, column: Stored, data: Bytes, table: Int64s) -> Values:
        count = int(table[headers.VALUES :: headers.FIELDS].sum())
        if column.kind == "VARCHAR":
            return self._texts.number(*_spans(data, table, count))
        found = np.empty(count + 1, np.int64)
        found[0] = 0
        if column.width:
            require(values.read_numbers(data, table, column.width, column.form, found) == 0)
        else:
            require(values.read_decimals(*_spans(data, table, count), found) == 0)
        if column.kind == "FLOAT":
            with np.errstate(invalid="ignore"):
                return found.astype(np.int32).view(np.float32).astype(np.float64)
        if column.limits:
            low, high = (int(end) * column.factor for end in (found.min(), found.max()))
            require(column.limits[0] <= low and high <= column.limits[1])
        if column.factor > 1:
            found *= column.factor
        return found.view(np.float64) if column.kind == "DOUBLE" else found


def _keeps_to_nulls(codes: Codes, parts: list[pq.ColumnChunkMetaData]) -> bool:
    """Where a footer says that all is null, DuckDB takes its word and pyarrow reads the pages."""
    for part in parts:
        rows, stated = part.num_values, part.statistics
        if stated is not None and stated.null_count == rows and codes[:rows].any():
            return False
        codes = codes[rows:]
    return True


def _spans(data: Bytes, table: Int64s, count: int) -> tuple[Bytes, Int64s, Int64s]:
    """Bytes, and where each value starts and ends in them."""
    (starts, ends), shared = np.empty((2, count), np.int64), np.zeros(count, np.int64)
    more = values.find_texts(data, table, starts, ends, shared)
    require(0 <= more <= MOST_BYTES)
    if more:
        stored, data = data, np.empty(len(data) + more, np.uint8)
        values.join_texts(stored, starts, ends, shared, data)
    return data, starts, ends
