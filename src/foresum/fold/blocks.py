"""The files in which large state is held, and the parts of them that are sent.

A file is a series of blocks. A block is some rows of one section:

    header    the section's name, the number of ends, and the length of the rows
    ends      uint32: where each partition's rows begin, and where the last one's end
    sums      uint32: the checksum of each page of the rows, and last that of all before it
    rows      one Arrow record batch, as a stream

So any neighbouring partitions are one slice of each block, found without reading the rest, and how
many go together can be chosen after the runs are written. A block with no ends is in every
partition: it is what a reducer has fetched, or groups that wait to be sorted. The latter may be in
order of an `ORDER` column, and are then sliced by its values.

Whatever is read is checked. A damaged file is deleted, and so is made again as any lost one is.
"""

import os
import struct
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from msgspec import Struct

from foresum.fold.checking import PAGE_BYTES, MappedRows, page_checksums
from foresum.fold.packing import unpack
from foresum.model.sealing import damaged, seal

ORDER = "_order"
_HEADER, _END = struct.Struct("<16sQQ"), struct.Struct("<I")


class _Pieces(list[memoryview]):
    """A file that keeps what it is given."""

    closed = False

    def write(self, data: bytes | pa.Buffer) -> None:
        self.append(memoryview(data).cast("B"))


class Block(Struct, frozen=True, array_like=True):
    section: str
    rows: pa.Table
    ends: list[int] = []

    def encode(self) -> list[memoryview]:
        """Its columns are not copied, if each is in one piece."""
        stream = _Pieces()
        with pa.ipc.new_stream(pa.PythonFile(stream, "w"), self.rows.schema) as writer:
            writer.write_table(self.rows.combine_chunks())
        header = _HEADER.pack(self.section.encode(), len(self.ends), sum(map(len, stream)))
        numbers = [*self.ends, *page_checksums(stream)]
        header += np.array(numbers + [0] * (1 - len(numbers) % 2), np.uint32).tobytes()
        return [memoryview(header + seal(header)), *stream]


class Extent(Struct, frozen=True, array_like=True):
    """The rows of a file in partitions from `first` up to `end`, and from `low` up to `high`."""

    path: str
    first: int = 0
    end: int = 1 << 16
    low: bytes | None = None
    high: bytes | None = None

    def read(
        self, section: str | None = None, blocks: "Iterable[StoredBlock] | None" = None
    ) -> Iterator[Block]:
        """Its rows of one section, or of all. They are never empty.

        They are views of the file, but for columns that were packed. `blocks` are the file's,
        if they are at hand.
        """
        for name, ends, load in blocks_in(self.path) if blocks is None else blocks:
            last = min(self.end, len(ends) - 1)
            start, end = (int(ends[self.first]), int(ends[last])) if len(ends) else (0, None)
            is_wanted = section in (None, name) and start != end
            if is_wanted and len(rows := self._between(load(), start, end)):
                yield Block(name, unpack(rows))

    def _between(self, block: MappedRows, start: int, end: int | None) -> pa.Table:
        rows = block.unchecked[start:end]
        if ORDER not in rows.column_names:
            return block.checked(rows)
        keys = block.checked(rows.select([ORDER]))[0]
        low, high = (
            None if bound is None else bisect_left(keys, bound, key=lambda key: key.as_py())
            for bound in (self.low, self.high)
        )
        return block.checked(rows.drop_columns(ORDER)[low:high])


class StoredBlock(NamedTuple):
    section: str
    ends: npt.NDArray[np.uint32]
    load: Callable[[], MappedRows]
    """It maps the block by itself, so that the pages that were read go when its rows do."""


def blocks_in(path: str) -> Iterator[StoredBlock]:
    with Path(path).open("rb", buffering=0) as file:
        at, size = 0, os.fstat(file.fileno()).st_size
        while at < size:
            header = os.pread(file.fileno(), _HEADER.size, at).ljust(_HEADER.size)
            label, count, length = _HEADER.unpack(header)
            pages = -(-length // PAGE_BYTES)
            start = at + _HEADER.size + _END.size * (((count + pages) | 1) + 1)
            head = os.pread(file.fileno(), start - at, at) if start + length <= size else b""
            if head[-_END.size :] != seal(head[: -_END.size]):
                raise damaged(path)
            numbers = np.frombuffer(head, np.uint32, count + pages, _HEADER.size)
            load = partial(MappedRows, path, start, length, numbers[count:])
            yield StoredBlock(label.rstrip(b"\0").decode(), numbers[:count], load)
            at = start + length


def mapped_blocks(path: str) -> list[StoredBlock]:
    """For many reads: each block is mapped once."""
    return [block._replace(load=cache(block.load)) for block in blocks_in(path)]


def select(blocks: list[Block], first: int, end: int) -> dict[str, pa.Table]:
    """Those partitions of blocks that are in memory, one for each section."""
    return {b.section: b.rows[b.ends[first] : b.ends[end]] for b in blocks}
