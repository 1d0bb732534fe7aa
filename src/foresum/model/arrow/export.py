"""Rows as the bytes of a file, a piece at a time, so that no answer need be held whole."""

import io
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, Literal

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from foresum.model.arrow.nesting import with_leaves
from foresum.model.arrow.spelling import in_unit, is_moment, moments, to_python, types_in

Format = Literal["arrow", "csv", "json", "parquet"]
MEDIA_TYPES: dict[Format, str] = {
    "arrow": "application/vnd.apache.arrow.stream",
    "csv": "text/csv",
    "json": "application/json",
    "parquet": "application/vnd.apache.parquet",
}

Prepared = tuple[pa.Table, memoryview]
"""Some rows, and their text if the format is one."""
AT_ONCE = 4
ESCAPED = r'[\x00-\x1f"\\]'

to_json = msgspec.json.Encoder(enc_hook=str, decimal_format="number").encode


def distinct(names: list[str]) -> list[str]:
    """The second `x` becomes `x_1`, as in DuckDB's files."""
    taken: list[str] = []
    for name in names:
        free, number = name, 0
        while free in taken or (number and free in names):
            number += 1
            free = f"{name}_{number}"
        taken.append(free)
    return taken


class Exporter:
    """Give `add` at least one piece. What it and then `finish` return, in order, is the file."""

    def __init__(self, format: Format) -> None:
        self._format, self._sink = format, _Sink()
        self._writer: Any = None
        self._is_empty = True

    def prepare(self, rows: pa.Table) -> Prepared:
        """A piece for `add`. Threads may prepare `AT_ONCE` pieces ahead of the one being added."""
        rows = rows.rename_columns(distinct(rows.column_names))
        if self._format == "parquet":
            rows = pa.table(list(map(_storable, rows.columns)), rows.column_names)
        spell = _SPELLERS.get(self._format)
        return rows, spell(rows) if spell and len(rows) else memoryview(b"")

    def add(self, piece: Prepared) -> bytes | memoryview:
        rows, text = piece
        if self._format in _WRITERS:
            self._writer = self._writer or _WRITERS[self._format](self._sink, rows.schema)
            self._writer.write_table(rows)
            return self._sink.take()
        if not self._is_empty or (self._format == "json" and not text):
            return text
        self._is_empty = False
        if self._format == "json":
            return b"[" + text[2:]
        return bytes(_csv_lines(rows[:0], with_header=True)) + text

    def finish(self) -> bytes:
        if self._format == "json":
            return b"[]\n" if self._is_empty else b"]\n"
        if self._writer:
            self._writer.close()
        return self._sink.take()


def _csv_lines(rows: pa.Table, with_header: bool = False) -> memoryview:
    flat = pa.table([_flat(column) for column in rows.columns], rows.column_names)
    sink = pa.BufferOutputStream()
    pyarrow.csv.write_csv(flat, sink, pyarrow.csv.WriteOptions(include_header=with_header))
    return memoryview(sink.getvalue()).cast("B")


def _json_lines(rows: pa.Table) -> memoryview:
    """Each row as a JSON object, after a comma and a line end."""
    parts: list[object] = []
    for name, column in zip(rows.column_names, rows.columns, strict=True):
        parts += [("," if parts else ",\n{") + to_json(name).decode() + ":", _texts(column)]
    lines = pc.binary_join_element_wise(*parts, "}", "").cast(pa.large_string()).combine_chunks()
    return memoryview(lines.buffers()[2]).cast("B")[: pc.sum(pc.binary_length(lines)).as_py()]


_SPELLERS: dict[Format, Callable[[pa.Table], memoryview]] = {"csv": _csv_lines, "json": _json_lines}
_WRITERS = {
    "arrow": pa.ipc.new_stream,
    # With the usual limit of 1 MB, most of the time goes on dictionaries that are then given up.
    "parquet": partial(pyarrow.parquet.ParquetWriter, dictionary_pagesize_limit=128 << 10),
}


class _Sink(io.RawIOBase):
    def __init__(self) -> None:
        self._pieces: list[bytes] = []

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        self._pieces.append(bytes(data))  # a writer may use its buffer again
        return len(data)

    def take(self) -> bytes:
        pieces, self._pieces = self._pieces, []
        return b"".join(pieces)


def _texts(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Each value as JSON: in bulk, wherever Arrow's own spelling of it will do."""
    column = moments(column) if is_moment(column.type) else narrowed(column)
    kind, types = column.type, pa.types
    is_whole = types.is_integer(kind) or types.is_decimal(kind) or types.is_boolean(kind)
    if is_whole or (types.is_floating(kind) and pc.all(pc.is_finite(column)).as_py()):
        return column.cast(pa.string()).fill_null("null")
    if types.is_string(kind) and not pc.any(pc.match_substring_regex(column, ESCAPED)).as_py():
        return pc.binary_join_element_wise('"', column, '"', "").fill_null("null")
    return pa.chunked_array([list(map(to_json, to_python(column)))], pa.string())


def narrowed(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """A sum of integers is a decimal. Where it fits int64, that prints in half the time."""
    if pa.types.is_decimal(column.type) and not column.type.scale:
        with suppress(pa.ArrowInvalid):
            return column.cast(pa.int64())
    return column


def _flat(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """CSV holds moments, intervals, bytes and nested values as they are written in JSON."""
    if is_moment(column.type):
        return moments(column)
    if pa.types.is_time(column.type):  # Arrow cannot spell the end of the day
        return pc.replace_substring_regex(column.cast(pa.string()), "^<.*", "24:00:00")
    kinds = pa.types.is_nested, pa.types.is_interval, pa.types.is_binary
    if not any(is_a(column.type) for is_a in kinds):
        return narrowed(column)
    texts = [v if v is None or isinstance(v, str) else _json_text(v) for v in to_python(column)]
    return pa.chunked_array([texts], pa.string())


def _json_text(value: object) -> str:
    return to_json(value).decode().strip('"')


def _storable(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Arrow writes no interval or union to Parquet, so a column that has one is as in CSV."""
    kinds = types_in(column.type)
    is_odd = any(pa.types.is_interval(kind) or pa.types.is_union(kind) for kind in kinds)
    return _flat(column) if is_odd else with_leaves(column, _no_seconds)


def _no_seconds(values: pa.Array) -> pa.Array:
    """Parquet has no such unit."""
    is_in_seconds = pa.types.is_timestamp(values.type) and values.type.unit == "s"
    return in_unit(values, "ms") if is_in_seconds else values
