"""Rows as `DataRow` messages, in text or binary, and as `CopyData` messages.

A large answer has millions, so common types are written a column at a time by Arrow and NumPy, and
one join then lays the cells of each row side by side. The rest go a value at a time.
"""

import struct
from collections.abc import Sequence
from decimal import Decimal
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.gateway.postgres import types
from foresum.gateway.postgres.messages import Heading
from foresum.model.arrow.export import narrowed, to_json
from foresum.model.arrow.spelling import in_unit, length_of_time, moments, to_python

EPOCH_DAYS = 10_957
"""From 1970 to 2000, where Postgres counts from."""
FIXED = {
    types.BOOL: "?",
    types.INT2: ">i2",
    types.INT4: ">i4",
    types.INT8: ">i8",
    types.FLOAT4: ">f4",
    types.FLOAT8: ">f8",
}
CELL = pa.large_binary()


def data_rows(
    rows: pa.Table, headings: Sequence[Heading], binary: Sequence[bool], letter: bytes = b"D"
) -> memoryview:
    if not len(rows):
        return memoryview(b"")
    parts, total = list[pa.Array](), np.full(len(rows), 6 + 4 * len(headings), np.int64)
    for column, heading, is_binary in zip(rows.columns, headings, binary, strict=True):
        cells = _cells(column.combine_chunks(), heading.oid, is_binary)
        sizes = pc.binary_length(cells).fill_null(-1).to_numpy()
        total += np.maximum(sizes, 0)
        parts += _fixed(sizes.astype(">i4")), cells
    heads = np.empty(len(rows), [("letter", "S1"), ("size", ">i4"), ("count", ">u2")])
    heads["letter"], heads["size"], heads["count"] = letter, total, len(headings)
    return _end_to_end([_fixed(heads), *parts], int(total.sum()) + len(rows))


def copied_lines(rows: pa.Table, headings: Sequence[Heading], is_csv: bool) -> memoryview:
    """A `CopyData` for each row, as a line of CSV or of COPY's own text. There must be a row."""
    fields, quote = [], pa.scalar(b'"', CELL)
    for column, heading in zip(rows.columns, headings, strict=True):
        cells = _cells(column.combine_chunks(), heading.oid, False)
        if is_csv:
            quoted = _joined([quote, pc.replace_substring(cells, '"', '""'), quote])
            is_special = pc.match_substring_regex(cells, r'^(\\\.)?$|[",\r\n]')
            fields.append(pc.if_else(is_special, quoted, cells))
        else:
            for character, escape in zip("\\\t\n\r", "\\tnr", strict=True):
                cells = pc.replace_substring(cells, character, f"\\{escape}")
            fields.append(cells.fill_null(pa.scalar(rb"\N", CELL)))
    sizes = pc.binary_length(lines := _joined(fields, b"," if is_csv else b"\t")).to_numpy() + 5
    heads = np.empty(len(rows), [("letter", "S1"), ("size", ">i4")])
    heads["letter"], heads["size"] = b"d", sizes
    return _end_to_end([_fixed(heads), lines, pa.scalar(b"\n", CELL)], int(sizes.sum()) + len(rows))


def _joined(parts: Sequence[Any], separator: bytes = b"") -> pa.Array:
    """A null counts as empty."""
    return pc.binary_join_element_wise(*parts, pa.scalar(separator, CELL), null_handling="replace")


def _end_to_end(parts: Sequence[Any], size: int) -> memoryview:
    return memoryview(_joined(parts).buffers()[2]).cast("B")[:size]


def _fixed(values: npt.NDArray[Any], like: pa.Array | None = None) -> pa.Array:
    """Each value's bytes, and a null wherever `like` has one."""
    ends = np.arange(len(values) + 1, dtype=np.int64) * values.itemsize
    buffers = [None, pa.py_buffer(ends), pa.py_buffer(values.view(np.uint8))]
    cells = pa.Array.from_buffers(CELL, len(values), buffers)
    return (
        pc.if_else(like.is_valid(), cells, None) if like is not None and like.null_count else cells
    )


def _cells(column: pa.Array, oid: int, is_binary: bool) -> pa.Array:
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if column.null_count == len(column):
        return pa.nulls(len(column), CELL)
    if oid in types.BY_ARRAY:
        return _arrays(column, types.BY_ARRAY[oid].oid, is_binary)
    kind = types.BY_OID[oid]
    return (_binary(column, kind) if is_binary else _text(column, kind)).cast(CELL)


def _text(column: pa.Array, kind: types.PgType) -> pa.Array:
    if pa.types.is_boolean(column.type):
        return pc.if_else(column, "t", "f")
    if kind in (types.TIMESTAMP, types.TIMESTAMPTZ):
        texts = moments(in_unit(column, "us"))
        texts = pc.replace_substring_regex(
            texts, r"(?:\.0+|(\.\d*[1-9])0*)(Z|[+-][\d:]+)?$", r"\1\2"
        )
        if kind is types.TIMESTAMP:
            return texts
        texts = pc.replace_substring_regex(texts, r"([+-]\d\d)(\d\d)$", r"\1:\2")
        return pc.replace_substring(texts, "Z", "+00")
    if kind is types.DATE:
        return moments(column)
    if kind is types.TIME:
        return pa.array(to_python(column.cast(pa.time64("us"), safe=False)), pa.string())
    if kind is types.BYTEA:
        return pa.array([v if v is None else f"\\x{v.hex()}" for v in column.to_pylist()])
    if kind is types.JSON and pa.types.is_nested(column.type):
        return pa.array([v if v is None else to_json(v) for v in to_python(column)])
    if kind is types.INTERVAL:
        return pa.array([v and _interval(*v) for v in column.to_pylist()])
    if pa.types.is_floating(column.type) and not pc.all(pc.is_finite(column)).as_py():
        names = pa.array([v if v is None else str(v) for v in to_python(column)], pa.large_string())
        return pc.if_else(pc.is_finite(column), column.cast(names.type), names)
    if pa.types.is_decimal(column.type) and column.type.scale > 6:  # Arrow would write 1E-7
        return pa.array([v if v is None else f"{v:f}" for v in column.to_pylist()])
    try:
        return narrowed(column).cast(pa.large_string())
    except (pa.ArrowNotImplementedError, pa.ArrowInvalid):
        return pa.array([v if v is None else str(v) for v in column.to_pylist()])


def _binary(column: pa.Array, kind: types.PgType) -> pa.Array:
    if kind in FIXED:
        zero = pa.scalar(0).cast(column.type)
        return _fixed(column.fill_null(zero).to_numpy(False).astype(FIXED[kind]), column)
    if kind is types.DATE:
        return _since_epoch(column.cast(pa.date32()).cast(pa.int32()), EPOCH_DAYS, ">i4")
    if kind in (types.TIMESTAMP, types.TIMESTAMPTZ):
        micros = in_unit(column, "us").cast(pa.int64())
        return _since_epoch(micros, EPOCH_DAYS * 86_400 * 10**6, ">i8")
    if kind is types.TIME:
        return _since_epoch(column.cast(pa.time64("us"), safe=False).cast(pa.int64()), 0, ">i8")
    if kind is types.INTERVAL:
        values = column.to_pylist()
        return pa.array([v and struct.pack("!qii", v[2] // 1000, v[1], v[0]) for v in values])
    if kind is types.NUMERIC:
        return pa.array([v if v is None else _numeric(Decimal(str(v))) for v in column.to_pylist()])
    return column if kind is types.BYTEA else _text(column, kind)


def _since_epoch(counts: pa.Array, epoch: int, form: str) -> pa.Array:
    """DuckDB's infinities are ± the largest number. Postgres's are the largest and the least."""
    values, ends = counts.fill_null(0).to_numpy(), np.iinfo(form)
    moved = np.select(
        [values == ends.max, values <= -ends.max], [ends.max, ends.min], values - epoch
    )
    return _fixed(moved.astype(form), counts)


def _numeric(value: Decimal) -> bytes:
    if not value.is_finite():
        sign = next(code for code, name in types.SPECIAL.items() if name == str(value))
        return struct.pack("!HhHH", 0, 0, sign, 0)
    whole, _, fraction = f"{value.copy_abs():f}".partition(".")
    digits = "0" * (-len(whole) % 4) + whole + fraction + "0" * (-len(fraction) % 4)
    groups = [int(digits[at : at + 4]) for at in range(0, len(digits), 4)]
    head = len(groups), (len(whole) - 1) // 4, types.NEGATIVE * (value < 0), len(fraction)
    return struct.pack(f"!HhHH{len(groups)}H", *head, *groups)


def _interval(months: int, days: int, nanoseconds: int) -> str:
    years = int(months / 12)
    counts = (years, "years"), (months - 12 * years, "mons"), (days, "days")
    units = [f"{count} {unit} " for count, unit in counts if count]
    return "".join(units) + length_of_time(nanoseconds)


def _arrays(column: pa.Array, oid: int, is_binary: bool) -> pa.Array:
    items = iter(_cells(column.flatten(), oid, is_binary).to_pylist())

    def spell(length: int) -> bytes:
        cells = [next(items) for _ in range(length)]
        if is_binary:
            head = struct.pack("!iiI", length > 0, None in cells, oid)
            sized = (b"\xff" * 4 if c is None else struct.pack("!i", len(c)) + c for c in cells)
            return head + struct.pack("!ii", length, 1) * (length > 0) + b"".join(sized)
        escaped = (c and c.replace(b"\\", b"\\\\").replace(b'"', b'\\"') for c in cells)
        return b"{%b}" % b",".join(b"NULL" if c is None else b'"%b"' % c for c in escaped)

    lengths = pc.list_value_length(column).to_pylist()
    return pa.array([None if length is None else spell(length) for length in lengths], CELL)
