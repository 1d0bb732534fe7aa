"""Parquet's page checksums, which DuckDB ignores.

Any page may have one, whether or not its neighbours do, and the footer does not say. So every
wanted page's header is read. Only a page that has a checksum is read whole, and none is decoded.
"""

import os
import zlib
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq

from foresum.tables.parquet.footers import Wanted, leaves, read_footer

HEADER_BYTES, MOST_HEADER_BYTES = 512, 32 << 20
PIECE_BYTES = 4 << 20
_STORED, _CHECKSUM, _DATA, _DATA_V2, _COUNT = 3, 4, 5, 8, 1
"""Fields of a page's header, and of the struct in it."""
_BYTE, _I16, _I64, _DOUBLE, _BINARY, _LIST, _SET, _STRUCT = 3, 4, 6, 7, 8, 9, 10, 12
"""Types in Thrift's compact protocol."""


def verify_pages(path: Path, wanted: Wanted, is_sparse: bool = False) -> set[int]:
    """Gives the wanted columns that have checksums. Raises `ValueError` if a page fails its own.

    A sparse copy has only the bytes that the footer gives to a column, so its pages must end there.
    """
    with path.open("rb", buffering=0) as file:
        footer = read_footer(path)
        places, checked = leaves(footer), set()
        for group in map(footer.row_group, wanted.groups(footer.num_row_groups)):
            for column, leaf in ((c, leaf) for c in wanted.columns for leaf in places[c]):
                part = group.column(leaf)
                start = part.dictionary_page_offset or part.data_page_offset
                end, has_checksum = _verify_part(file.fileno(), start, part)
                checked.update([column] * has_checksum)
                if is_sparse and end > start + part.total_compressed_size:
                    raise ValueError(f"{part.path_in_schema} is longer than its footer says")
    return checked


def _verify_part(file: int, at: int, part: pq.ColumnChunkMetaData) -> tuple[int, bool]:
    """Gives where its pages end, and whether any has a checksum."""
    left, has_checksum = part.num_values, False
    while left > 0:
        try:
            header, start = _read_header(file, at)
            end = start + _whole(header[_STORED])
            left -= _whole((header.get(_DATA) or header.get(_DATA_V2) or {}).get(_COUNT, 0))
            checksum = header[_CHECKSUM] & 0xFFFFFFFF if _CHECKSUM in header else None
        except (LookupError, TypeError, ValueError, AttributeError, RecursionError):
            raise ValueError(f"{part.path_in_schema} has a damaged page header at {at}") from None
        if checksum is not None and checksum != _crc(file, start, end):
            raise ValueError(f"a page of {part.path_in_schema} at {at} fails its checksum")
        at, has_checksum = end, has_checksum or checksum is not None
    return at, has_checksum


def _whole(value: int) -> int:
    if not 0 <= value < 2**31:
        raise ValueError
    return value


def _crc(file: int, start: int, end: int) -> int:
    crc = 0
    for at in range(start, end, PIECE_BYTES):
        crc = zlib.crc32(os.pread(file, min(PIECE_BYTES, end - at), at), crc)
    return crc


def _read_header(file: int, at: int, size: int = HEADER_BYTES) -> tuple[dict[int, Any], int]:
    data = os.pread(file, size, at)
    try:
        header, length = _read_struct(data, 0)
    except IndexError:
        if len(data) < size or size > MOST_HEADER_BYTES:
            raise
        return _read_header(file, at, 16 * size)  # its statistics may hold long texts
    return header, at + length


def _read_struct(data: bytes, at: int) -> tuple[dict[int, Any], int]:
    """Its integers and structs by field, and where it ends."""
    fields: dict[int, Any] = {}
    field = 0
    while head := data[at]:
        field, at = (field + (head >> 4), at + 1) if head > 15 else _read_value(data, at + 1, _I16)
        if _I16 <= (kind := head & 15) <= _I64 and (byte := data[at]) < 128:  # most fields
            fields[field], at = byte >> 1 ^ -(byte & 1), at + 1
        elif kind == _BINARY and (byte := data[at]) < 128:
            fields[field], at = None, at + 1 + byte
        else:
            fields[field], at = _read_value(data, at, kind)
    return fields, at + 1


def _read_value(data: bytes, at: int, kind: int) -> tuple[Any, int]:
    if _I16 <= kind <= _I64 or kind == _BINARY:
        value, at = _read_varint(data, at)
        return (None, at + value) if kind == _BINARY else (value >> 1 ^ -(value & 1), at)
    if kind == _STRUCT:
        return _read_struct(data, at)
    if kind in (_LIST, _SET):  # no header has one yet
        head = data[at]
        count, at = (head >> 4, at + 1) if head < 0xF0 else _read_varint(data, at + 1)
        for _ in range(min(count, len(data))):
            _, at = _read_value(data, at, max(head & 15, _BYTE))
        return None, at
    return None, at + {1: 0, 2: 0, _BYTE: 1, _DOUBLE: 8}[kind]


def _read_varint(data: bytes, at: int) -> tuple[int, int]:
    value = 0
    for shift in range(0, 70, 7):
        byte, at = data[at], at + 1
        value |= (byte & 127) << shift
        if byte < 128:
            return value, at
    raise ValueError
