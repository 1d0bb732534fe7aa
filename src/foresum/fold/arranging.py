"""Putting many rows in order of their places, by compiled loops.

Rows are taken a block at a time, and a block's column fits in the CPU's cache. Its order is worked
out once for all the columns.
"""

from collections.abc import Iterable
from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.fold import loops, texts
from foresum.tables.ends import buffers_of

BLOCK_ROWS = 1 << 16


class Blocks:
    def __init__(self, rows: pa.Table, places: loops.Shorts, count: int) -> None:
        """A column may have only one dictionary."""
        self._rows, self._blocks = rows, list(filter(len, rows.to_batches(BLOCK_ROWS)))
        cuts = np.cumsum([len(block) for block in self._blocks[:-1]], dtype=np.int64)
        self._cuts, self._orders = cuts, np.split(np.empty(len(rows), np.uint16), cuts)
        self._ends = np.zeros((len(self._blocks), count), np.uint32)
        for each in zip(np.split(places, cuts), self._ends, self._orders, strict=True):
            loops.sort_places(*each)
        sizes = np.diff(self._ends, prepend=np.uint32(0))
        ends = np.cumsum(sizes.T, dtype=np.uint32).reshape(count, -1).T
        self._starts = np.ascontiguousarray(ends - sizes)
        """By block and place, the first of its rows in the result."""
        self.ends: list[int] = [0, *ends[-1].tolist()]
        """Where each place's rows begin in the result, and where the last end."""

    def arranged(self, number: int) -> pa.Array | pa.ChunkedArray:
        """Gives the column with that number."""
        column, arrays = self._rows[number], [block[number] for block in self._blocks]
        kind = column.type
        if pa.types.is_dictionary(kind) and not column.null_count:
            codes = self._values(each.indices for each in arrays)
            return pa.DictionaryArray.from_arrays(codes, arrays[0].dictionary, safe=False)
        is_flat = pa.types.is_primitive(kind) or pa.types.is_decimal(kind)
        if kind in texts.TEXT_TYPES:
            values = self._texts(arrays)
        elif is_flat and kind.bit_width in loops.GATHERS:
            values = self._values(arrays)
        else:
            return pc.take(column.combine_chunks(), self._order, boundscheck=False)
        if not column.null_count:
            return values
        flags = self._values(each.is_valid().cast(pa.uint8()) for each in arrays).to_numpy()
        valid = pa.py_buffer(np.packbits(flags, bitorder="little"))
        return pa.Array.from_buffers(kind, len(values), [valid, *values.buffers()[1:]])

    @cached_property
    def _order(self) -> pa.Array:
        numbers = np.arange(len(self._rows), dtype=np.uint32)
        return self._values(map(pa.array, np.split(numbers, self._cuts)))

    def _values(self, blocks: Iterable[pa.Array]) -> pa.Array:
        """The result marks no nulls."""
        kind = (arrays := list(blocks))[0].type
        (dtype, loop), width = loops.GATHERS[kind.bit_width], kind.byte_width
        out = np.empty(len(self._rows) * width, np.uint8).view(dtype)
        for array, *how in zip(arrays, self._orders, self._ends, self._starts, strict=True):
            count = len(array) * width // out.itemsize
            loop(np.frombuffer(array.buffers()[1], dtype, count, array.offset * width), *how, out)
        return pa.Array.from_buffers(kind, len(self._rows), [None, pa.py_buffer(out)])

    def _texts(self, arrays: list[pa.Array]) -> pa.Array:
        parts, offsets = list(map(buffers_of, arrays)), np.zeros(len(self._rows) + 1, "i8")
        np.cumsum(self._values(pa.array(np.diff(own)) for _, own in parts), out=offsets[1:])
        out = np.empty(offsets[-1], np.uint8)
        each = zip(parts, self._orders, self._ends, offsets[self._starts], strict=True)
        for (data, own), order, ends, starts in each:
            loops.gather_texts(data, own, order, ends, starts, out)
        is_text = (kind := arrays[0].type) in (pa.string(), pa.large_string())
        large = pa.large_string() if is_text else pa.large_binary()
        buffers = [None, pa.py_buffer(offsets), pa.py_buffer(out)]
        return pa.Array.from_buffers(large, len(self._rows), buffers).cast(kind)
