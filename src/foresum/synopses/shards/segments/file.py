"""A segment's bytes: its columns, then a footer that says where their parts lie, then a trailer.

The footer has a checksum of every part but the pages, whose checksums are in their heads. The file
is mapped, so only what is used is read.
"""

import ctypes
import mmap
import os
import struct
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import Struct
from zlib_ng.zlib_ng import crc32

from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.errors import Error
from foresum.model.synopses.shards import Facts
from foresum.native import Bytes, Codes, address_of
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments import pages

TRAILER = struct.Struct("<II4sI")
"""It has the footer's length and checksum, and then the two below."""
MAGIC, VERSION = b"FSSG", 4
CHUNK = "_chunk"
USUAL_FOOTER = 16 << 10
_madvise = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)(
    ("madvise", ctypes.CDLL(None))
)


class Damaged(Error):
    """A segment is absent or cannot be trusted."""

    def __init__(self, path: Path | str) -> None:
        super().__init__(path)
        self.path = Path(path)

    def __str__(self) -> str:
        return f"{self.path.name} is absent or damaged"


class Region(Struct, frozen=True, array_like=True, gc=False):
    at: int
    size: int
    checksum: int = 0


class Plane(Struct, frozen=True, array_like=True, gc=False):
    unit: int
    heads: Region
    pages: Region


class Stored(Struct, frozen=True, array_like=True, gc=False):
    """One column. A row has a code in each plane, and is null if the first code is 0.

    Otherwise its number n is `origin`, plus each code times its plane's unit, less the first unit.

    | Form | The value |
    | --- | --- |
    | WHOLE | n |
    | SCALED | the double n / `scale` |
    | SINGLE, DOUBLE | the float with the sign of n, and the bits of its magnitude |
    | BITS | the double with the bits of n. This form does not keep the values' order. |
    | LISTED | entry n of the dictionary, as `dictionaries` describes it |
    """

    form: int
    is_float: bool = False
    nulls: int = 0
    codes: int = 0
    """This is the greatest code of the first plane."""
    origin: int = 0
    least: int = 0
    most: int = 0
    """These two bound n, or else the entries if they are numbers."""
    scale: int = 1
    is_shuffled: bool = False
    dictionary_size: int = 0
    """The dictionary has so many bytes before it is compressed."""
    dictionary: Region = Region(0, 0)
    planes: tuple[Plane, ...] = ()
    kind: str = ""
    """This is DuckDB's type."""
    is_derived: bool = False
    """Whether its planes are another column's. Its dictionary has an entry for each code."""
    rests: Region = Region(0, 0)
    """A time has two uint32 for each leaf: the least and the most that its finer planes add."""

    @property
    def size(self) -> int:
        own = () if self.is_derived else self.planes
        size = self.dictionary.size + self.rests.size
        return size + sum(plane.heads.size + plane.pages.size for plane in own)


class Footer(Struct, frozen=True, array_like=True):
    name: str
    """This is the stem of the file, so that a segment is never taken for another."""
    facts: Facts
    """Their size is that of all that comes before the footer."""
    chunks: ChunkSet
    starts: Region
    """It has a uint32 for the first row of each leaf, and one for the end."""
    columns: dict[str, Stored]
    key: str | None
    heavy: dict[int, int | str]
    """These are the keys of its spread rows, by code."""


def put(file: BinaryIO, array: np.ndarray, *, is_checked: bool = True) -> Region:
    region = Region(file.tell(), array.nbytes, crc32(array.data) if is_checked else 0)
    file.write(array.data)
    file.write(bytes(-array.nbytes % m.LINE))
    return region


def close(file: BinaryIO, footer: Footer) -> None:
    data = encode(footer)
    file.write(data + TRAILER.pack(len(data), crc32(data), MAGIC, VERSION))


class Segment:
    def __init__(self, path: Path | str, name: str | None = None) -> None:
        """It and its methods raise `Damaged`. A file that is still a draft needs its `name`."""
        self.path = path
        try:
            with pa.memory_map(str(path)) as file:  # the mapping then holds no descriptor
                status = os.fstat(file.fileno())
                self._data = np.frombuffer(file.read_buffer(), np.uint8)
            self.size, self.address = len(self._data), address_of(self._data)
            self.expect(Region(max(self.size - USUAL_FOOTER, 0), min(self.size, USUAL_FOOTER)))
            length, *rest = TRAILER.unpack(self._data[-TRAILER.size :].tobytes())
            data = self._data[-TRAILER.size - length : -TRAILER.size].tobytes()
            if rest != [crc32(data), MAGIC, VERSION]:
                raise Damaged(path)
            self.footer = decode(data, Footer)
        except (FileNotFoundError, ValueError, struct.error, msgspec.DecodeError) as error:
            raise Damaged(path) from error
        is_whole = self.footer.facts.size + length + TRAILER.size == self.size
        if not is_whole or self.footer.name != (name or Path(path).stem):
            raise Damaged(path)
        self.starts = self.read(self.footer.starts).view(np.uint32)
        self.starts_at, self.identity = address_of(self.starts), (status.st_ino, status.st_mtime_ns)

    @property
    def facts(self) -> Facts:
        return msgspec.structs.replace(self.footer.facts, size=self.size)

    @property
    def sizes(self) -> dict[str, int]:
        """Each column takes so many bytes."""
        return {name: stored.size for name, stored in self.footer.columns.items()}

    def expect(self, region: Region) -> None:
        """Has just this part brought from the disk. A page fault may bring megabytes around it."""
        before = region.at % mmap.PAGESIZE
        _madvise(self.address + region.at - before, region.size + before, mmap.MADV_WILLNEED)

    def read(self, region: Region) -> Bytes:
        self.expect(region)
        data = self._data[region.at : region.at + region.size].copy()  # the file could change later
        if crc32(data.data) != region.checksum:
            raise Damaged(self.path)
        return data

    def heads(self, plane: Plane, checks_pages: bool = False) -> tuple[Codes, Codes]:
        """Gives the heads of a plane's pages, and new notes of them."""
        heads = self.read(plane.heads).view(np.uint32)
        notes = np.zeros(m.NOTE_SIZE * (len(self.starts) + 1), np.uint32)
        if pages.locate(heads, self.starts, notes, checks_pages * (self.address + plane.pages.at)):
            raise Damaged(self.path)
        return heads, notes


def check(path: Path, name: str | None = None) -> Facts:
    """Reads every part of a segment, and gives its facts. Raises `Damaged`."""
    segment = Segment(path, name)
    for stored in segment.footer.columns.values():
        segment.read(stored.dictionary)
        for plane in stored.planes:
            segment.heads(plane, checks_pages=True)
    return segment.facts
