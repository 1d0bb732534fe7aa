"""Checksums of a block's rows, a page at a time, so that a reader checks only what it takes."""

from collections.abc import Iterable

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from zlib_ng.zlib_ng import crc32

from foresum.fold.texts import TEXT_TYPES
from foresum.model.codec import table_from_bytes
from foresum.model.sealing import damaged

PAGE_BYTES = 16 << 10
FEW_PAGES = 8
"""To check so many costs less than to find which of them are needed."""


def page_checksums(pieces: Iterable[memoryview]) -> list[int]:
    """Of the pieces' bytes, one after another."""
    checksums, room = list[int](), 0
    for piece in pieces:
        if room:
            checksums[-1] = crc32(piece[:room], checksums[-1])
        starts = range(room, len(piece), PAGE_BYTES)
        checksums += [crc32(piece[start : start + PAGE_BYTES]) for start in starts]
        room = (room - len(piece)) % PAGE_BYTES
    return checksums


class MappedRows:
    """A block's rows, as views of its file. Raises `OSError` for any that are damaged."""

    def __init__(
        self, path: str, start: int, length: int, checksums: npt.NDArray[np.uint32]
    ) -> None:
        with pa.memory_map(path) as mapped:
            mapped.seek(start)
            self._data = mapped.read_buffer(length)
        self._path, self._bytes, self._checksums = path, memoryview(self._data), checksums
        self._is_checked = bytearray(len(checksums))
        if len(checksums) <= FEW_PAGES:
            self._check(0, length)
        try:
            self.unchecked = table_from_bytes(self._data)
            """Nothing may be read of a part of it that has not been through `checked`."""
        except (pa.ArrowException, OSError, ValueError):
            self._check(0, length)
            raise
        if all(self._is_checked):
            return
        chunks = [chunk for column in self.unchecked.columns for chunk in column.chunks]
        starts = (self._place(b) for chunk in chunks for b in chunk.buffers() if b and b.size)
        body = min((at for at in starts if 0 < at < length), default=length)
        self._check(0, body if len(chunks) == self.unchecked.num_columns else length)

    def checked(self, rows: pa.Table) -> pa.Table:
        """Some columns of a slice of them."""
        if rows.shape == self.unchecked.shape:
            self._check(0, self._data.size)
        if all(self._is_checked):
            return rows
        for chunk in (chunk for column in rows.columns for chunk in column.chunks if len(chunk)):
            self._check_array(chunk)
        return rows

    def _check_array(self, array: pa.Array) -> None:
        kind, first, end = array.type, array.offset, array.offset + len(array)
        if pa.types.is_struct(kind):
            self._check_items(array.buffers()[0], 1, first, end)
            for place in range(kind.num_fields):
                self._check_array(array.field(place))
        elif pa.types.is_dictionary(kind):  # whose values come ahead of the rows
            self._check_array(array.indices)
        elif kind in TEXT_TYPES:
            valid, offsets, data = array.buffers()
            self._check_items(valid, 1, first, end)
            width = 4 if kind in (pa.string(), pa.binary()) else 8
            self._check_items(offsets, 8 * width, first, end + 1)
            ends = np.frombuffer(offsets, f"i{width}", end + 1)
            self._check_items(data, 8, int(ends[first]), int(ends[end]))
        elif (pa.types.is_primitive(kind) and kind != pa.null()) or pa.types.is_decimal(kind):
            valid, data = array.buffers()
            self._check_items(valid, 1, first, end)
            self._check_items(data, kind.bit_width, first, end)
        elif kind != pa.null():
            self._check(0, self._data.size)

    def _check_items(self, buffer: pa.Buffer | None, bits: int, first: int, end: int) -> None:
        if buffer is None or first == end:
            return
        if 0 <= (at := self._place(buffer)) < self._data.size:
            self._check(at + first * bits // 8, at + (end * bits + 7) // 8)
        else:  # Arrow has copied it
            self._check(0, self._data.size)

    def _place(self, buffer: pa.Buffer) -> int:
        return int(buffer.address - self._data.address)

    def _check(self, start: int, end: int) -> None:
        for page in range(start // PAGE_BYTES, -(-end // PAGE_BYTES)):
            if not self._is_checked[page]:
                data = self._bytes[page * PAGE_BYTES : (page + 1) * PAGE_BYTES]
                if crc32(data) != self._checksums[page]:
                    raise damaged(self._path)
                self._is_checked[page] = True
