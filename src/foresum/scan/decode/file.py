"""One Parquet file's columns as vectors, a few row groups at a time.

A read takes just the bytes of one column, decompresses its pages, and decodes them in one pass.
Encodings other than plain and dictionary are left to pyarrow's own reader.
"""

import json
import os
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager
from functools import lru_cache
from typing import NamedTuple

import cramjam
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum import native
from foresum.model.table import Chunk, Layout
from foresum.model.types import INTEGERS, decimal_scale, is_moment
from foresum.native import Bytes, Int64s
from foresum.scan.decode import pages
from foresum.scan.decode.arrow import from_arrow
from foresum.scan.decode.inflate import CODECS, MOST_BYTES, inflate
from foresum.scan.decode.numbering import Texts
from foresum.scan.decode.vector import Unsupported, Values, Vector, is_held, require, whole_range
from foresum.scan.source import ChunkSource

BATCH_ROWS = 200_000
"""Small row groups are read together, up to this. A batch costs some Python, whatever its size."""
MOST_ROWS = 2**23
"""In a row group, as it is decoded whole."""
TEXT_BYTES = 6
"""Texts that are stored in more than this a row hardly repeat."""

_ENCODINGS = {"PLAIN", "PLAIN_DICTIONARY", "RLE", "RLE_DICTIONARY", "BIT_PACKED"}
_WIDTHS = {"INT32": 4, "FLOAT": 4, "INT64": 8, "DOUBLE": 8}
_NANOSECONDS = {"milliseconds": 10**6, "microseconds": 10**3, "nanoseconds": 1}
_UNITS = {"TIMESTAMP_NS": 1, "TIMESTAMP_MS": 10**6, "TIMESTAMP_S": 10**9}


class Bounds(NamedTuple):
    """What a footer tells of some rows' values, if they are whole numbers in a vector."""

    low: int
    high: int
    has_nulls: bool


class _Column(NamedTuple):
    """How a column is stored."""

    leaf: int
    kind: str
    physical: str
    width: int
    is_optional: bool
    factor: int
    """Turns a stored time into its type's unit."""


def can_read(layout: Layout, chunk: Chunk, columns: Collection[str]) -> bool:
    """Whether it is worth trying now. It is not while the loops are first being compiled."""
    kinds = (column.type for column in layout.columns if column.name in columns)
    return layout.is_plain(chunk.shape, columns) and all(map(is_held, kinds)) and native.is_ready()


@contextmanager
def open_chunk(
    source: ChunkSource, layout: Layout, chunk: Chunk, columns: Collection[str], texts: Texts
) -> Iterator["ParquetChunk"]:
    """What is read counts only once the block has ended, when the file is checked again."""
    kinds = {column.name: column.type for column in layout.columns if column.name in columns}
    # A time is often only filtered on, and the footer often settles that. So it is fetched late.
    late = {name for name, kind in kinds.items() if is_moment(kind)}
    with source.reading([chunk]) as source, ExitStack() as files:

        def fetch(name: str) -> None:
            if name in late:
                files.enter_context(source.local(layout, chunk, [name]))
                late.remove(name)

        path = files.enter_context(source.local(layout, chunk, kinds.keys() - late))
        with _left_to_duckdb():
            file = files.enter_context(open(path, "rb", buffering=0))  # noqa: PTH123
            status = os.fstat(file.fileno())
            footer = _footer(path, status.st_ino, status.st_ctime_ns)
        try:
            yield ParquetChunk(path, file.fileno(), footer, kinds, texts, fetch)
            return
        except Unsupported as error:
            declined = error
    raise declined  # only now, since what was read before it may be used


@lru_cache(maxsize=32)
def _footer(path: str, *_: int) -> pq.FileMetaData:
    return pq.read_metadata(path)


@contextmanager
def _left_to_duckdb() -> Iterator[None]:
    try:
        yield
    except (
        OSError,
        cramjam.DecompressionError,
        pa.ArrowInvalid,
        pa.ArrowNotImplementedError,
    ) as error:
        raise Unsupported("bytes that cannot be read") from error


class ParquetChunk:
    def __init__(
        self,
        path: str,
        file: int,
        footer: pq.FileMetaData,
        kinds: dict[str, str],
        texts: Texts,
        fetch: Callable[[str], None] = lambda _: None,
    ) -> None:
        """`fetch` is called before a column is read."""
        self._fetch = fetch
        self._path, self._file, self._footer, self._texts = path, file, footer, texts
        self._groups = [footer.row_group(number) for number in range(footer.num_row_groups)]
        self.rows = [group.num_rows for group in self._groups]
        """In each row group."""
        if not all(0 <= rows <= MOST_ROWS for rows in self.rows):
            raise Unsupported("a huge row group")
        leaves = [footer.schema.column(number) for number in range(footer.num_columns)]
        self._columns = {
            leaf.name: _describe(number, leaf, kinds[leaf.name])
            for number, leaf in enumerate(leaves)
            if leaf.name in kinds and leaf.path == leaf.name
        }
        if self._columns.keys() != kinds.keys():
            raise Unsupported("a column that is stored under another name")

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
        if column.physical not in ("INT32", "INT64"):
            return None
        found = [self._groups[number].column(column.leaf).statistics for number in groups]
        if not all(each is not None and each.has_min_max for each in found):
            return None
        ends = [end * column.factor for each in found for end in (each.min_raw, each.max_raw)]
        low, high = min(ends), max(ends)
        if (low < 0 and column.kind[0] == "U") or max(-low, high) >= 2**63:
            return None
        has_nulls = any(not each.has_null_count or each.null_count for each in found)
        return Bounds(low, high, has_nulls and column.is_optional)

    def read(self, name: str, groups: Collection[int]) -> Vector:
        """The column's rows in these row groups, none of which is empty."""
        self._fetch(name)
        column = self._columns[name]
        parts = [self._groups[number].column(column.leaf) for number in groups]
        sizes = [self.rows[number] for number in groups]
        if not 0 <= sum(part.total_uncompressed_size for part in parts) <= MOST_BYTES:
            raise Unsupported("a huge column")
        if column.kind == "VARCHAR" and sum(sizes) > self._texts.most_new:
            require(sum(part.total_compressed_size for part in parts) < TEXT_BYTES * sum(sizes))
        with _left_to_duckdb():
            if all(map(_is_usual, parts)) and (column.width or column.kind == "VARCHAR"):
                vector = self._decode(column, parts, sizes)
            else:
                vector = self._read_by_arrow(name, groups)
        require(len(vector.codes) == sum(sizes))
        return vector._replace(values=_checked(vector.values, column))

    def _read_by_arrow(self, name: str, groups: Collection[int]) -> Vector:
        with pq.ParquetFile(self._path, metadata=self._footer, pre_buffer=False) as file:
            array = file.read_row_groups(groups, [name], use_threads=False)[0]
        if pa.types.is_timestamp(array.type):  # pyarrow restores the unit that the writer had
            stored = self._footer.schema.column(self._columns[name].leaf)
            unit = {1: "ns", 10**3: "us", 10**6: "ms"}[_stored_unit(stored)]
            array = array.cast(pa.timestamp(unit, array.type.tz))
        return from_arrow(array, self._texts)

    def _decode(
        self, column: _Column, parts: list[pq.ColumnChunkMetaData], sizes: list[int]
    ) -> Vector:
        data, table = inflate(self._file, parts, sizes)
        codes, spare = np.empty(sum(sizes), np.uint32), np.empty(max(sizes) + 1, np.uint32)
        is_flag = column.kind == "BOOLEAN"
        nulls = pages.read_codes(data, table, column.is_optional, is_flag, codes, spare)
        require(nulls >= 0)
        values = np.array([0, 0, 1]) if is_flag else self._values(column, data, table)
        return Vector(codes, values, nulls > 0)

    def _values(self, column: _Column, data: Bytes, table: Int64s) -> Values:
        count = int(table[pages.VALUES :: pages.FIELDS].sum())
        if column.kind == "VARCHAR":
            starts, ends = np.empty((2, count), np.int64)
            require(pages.find_texts(data, table, starts, ends) == 0)
            return self._texts.number(data, starts, ends)
        values = np.empty(count + 1, np.int64)
        values[0] = 0
        form = pages.UNSIGNED if column.kind[0] == "U" else pages.SIGNED
        form = form if column.physical in _WIDTHS else pages.BIG_ENDIAN
        require(pages.read_numbers(data, table, column.width, form, values) == 0)
        if column.kind == "FLOAT":
            with np.errstate(invalid="ignore"):
                return values.astype(np.int32).view(np.float32).astype(np.float64)
        return values.view(np.float64) if column.kind == "DOUBLE" else values


def _describe(number: int, leaf: pq.ColumnSchema, kind: str) -> _Column:
    physical, factor = leaf.physical_type, 1
    width = _WIDTHS.get(physical, 0)
    if kind.startswith("TIMESTAMP"):
        factor, rest = divmod(_stored_unit(leaf), _UNITS.get(kind, 1000))
        is_known = physical == "INT64" and not rest
    elif kind.startswith("DECIMAL"):
        width = leaf.length if physical == "FIXED_LEN_BYTE_ARRAY" else width
        is_known = leaf.logical_type.type == "DECIMAL" and leaf.scale == decimal_scale(kind)
    elif kind in (*INTEGERS, "DATE"):
        is_known = physical == ("INT64" if "BIG" in kind else "INT32")
    else:
        width = width or kind == "BOOLEAN"
        is_known = physical == ("BYTE_ARRAY" if kind == "VARCHAR" else kind)
    if not is_known or leaf.max_repetition_level or leaf.max_definition_level > 1 or width < 0:
        raise Unsupported(f"{kind} stored as {physical}")
    return _Column(number, kind, physical, width, bool(leaf.max_definition_level), factor)


def _stored_unit(leaf: pq.ColumnSchema) -> int:
    """In nanoseconds."""
    unit = json.loads(leaf.logical_type.to_json()).get("timeUnit")
    require(unit in _NANOSECONDS)
    return _NANOSECONDS[unit]


def _is_usual(part: pq.ColumnChunkMetaData) -> bool:
    return part.compression in CODECS and _ENCODINGS.issuperset(part.encodings)


def _checked(values: Values, column: _Column) -> Values:
    """In the unit of the column's type, which must hold them."""
    if column.factor == 1 and not column.kind.endswith(("TINYINT", "SMALLINT", "UBIGINT")):
        return values
    low, high = whole_range(column.kind)
    require(low <= int(values.min()) * column.factor and int(values.max()) * column.factor <= high)
    return values * column.factor
