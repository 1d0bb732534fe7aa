"""A file's checksums, which its first whole read stores in `Chunk.sums`.

Bytes are summed as a piece's are: by CRC-32, an extent of up to 256 KiB at a time. A text file is
read whole, so it has one sum. A Parquet file's extents end where its *parts* do, a part being one
stored column of one row group, so that a read pays only for what it uses.

A sum for each part would swell the catalog and every task. So a chunk has the sums of its footer,
of the gaps between parts, of each column, and of each *band* of row groups. A part is proved with
the rest of its column or of its band. See journal/design/files/checked-reads.md.
"""

import os
from base64 import b64decode, b64encode
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from zlib_ng.zlib_ng import crc32

from foresum.model.table import Chunk
from foresum.pieces.extents import MOST_EXTENT_BYTES
from foresum.tables.parquet.footers import Places, Span, Wanted, read_footer

MARK = "crc:"
"""0.5.0 stored sums of another kind, which lack this."""
MOST_BANDS = 64
FOOTER, GAPS, FIRST_COLUMN = range(3)
"""Places among a Parquet file's sums. The bands follow the columns."""

Sums = npt.NDArray[np.uint32]
Numbers = npt.NDArray[np.intp]


def has_sums(chunk: Chunk) -> bool:
    return chunk.sums.startswith(MARK)


def sums_in(chunk: Chunk) -> Sums:
    return np.frombuffer(b64decode(chunk.sums.partition(" ")[0].removeprefix(MARK)), "<u4")


def of_deletes(chunk: Chunk) -> list[int]:
    """If a lake has deleted some of its rows: the sum of those that each of its `deletes` names."""
    return [int(each, 16) for each in chunk.sums.split(" ")[1:]]


def with_deletes(own: str, deletes: Iterable[int]) -> str:
    """As `Chunk.sums`, from that of the file alone or with other deletes."""
    return " ".join([own.partition(" ")[0], *(f"{each:x}" for each in deletes)])


def is_divided(chunk: Chunk) -> bool:
    """Whether some of it can be checked without the rest."""
    return has_sums(chunk) and len(sums_in(chunk)) > 1


def footer_span(size: int, last_eight: bytes) -> Span:
    return max(size - 8 - int.from_bytes(last_eight[:4], "little"), 0), size


class Grid:
    """A Parquet file cut into parts and gaps, which are numbered in their order in the file."""

    def __init__(self, places: Places, footer_start: int) -> None:
        """Raises `ValueError` if the parts overlap, or lie outside the file."""
        parts = places.parts[places.parts[:, 0] != places.parts[:, 1]]
        starts, ends = np.append(0, parts[:, 1]), np.append(parts[:, 0], footer_start)
        if (starts > ends).any() or (parts[:, 0] > parts[:, 1]).any():
            raise ValueError("its footer gives columns impossible places")
        no_owner = np.full(len(starts), -1)
        rows = np.concatenate([parts, np.c_[starts, ends, no_owner, no_owner][starts < ends]])
        self.starts, self.ends, self.groups, self.columns = rows[np.argsort(rows[:, 0])].T
        self._group_count, self._column_count = places.groups, int(self.columns.max(initial=-1)) + 1
        self._band_count = min(places.groups, MOST_BANDS)
        self._bands = self._band_of(self.groups)
        self.nbytes = 6 * self.starts.nbytes

    def parts_of(self, wanted: Wanted | None) -> Numbers:
        if wanted is None:
            return np.flatnonzero(self.columns >= 0)
        is_wanted = np.isin(self.columns, list(wanted.columns))
        if wanted.choose:
            is_wanted &= np.isin(self.groups, wanted.groups(self._group_count))
        return np.flatnonzero(is_wanted)

    def members(self, place: int) -> Numbers:
        """The parts or gaps that the sum at this place is made of."""
        band = place - FIRST_COLUMN - self._column_count
        owners, own = (self.columns, place - FIRST_COLUMN) if band < 0 else (self._bands, band)
        return np.flatnonzero(owners == own)

    def proofs(self, parts: Numbers, may_use_bands: bool = True) -> list[int]:
        """The places of sums that cover these parts: of their columns, or of smaller bands."""
        columns, bands, sizes = self.columns[parts], self._bands[parts], self.ends - self.starts
        if may_use_bands and (
            sizes[np.isin(self._bands, bands)].sum() < sizes[np.isin(self.columns, columns)].sum()
        ):
            return sorted(set((bands + FIRST_COLUMN + self._column_count).tolist()))
        return sorted(set((columns + FIRST_COLUMN).tolist()))

    def covering(self, wanted: Wanted) -> Wanted:
        """All that must be at hand for `wanted` to be checked."""
        if not (places := self.proofs(self.parts_of(wanted))):
            return wanted
        parts = np.concatenate(list(map(self.members, places)))
        groups = sorted(set(self.groups[parts].tolist()))
        return Wanted(set(self.columns[parts].tolist()), lambda _: groups)

    def folded(self, found: Sums) -> list[int]:
        """From the sum of each part and gap, those that are stored after the footer's."""
        places = range(GAPS, FIRST_COLUMN + self._column_count + self._band_count)
        return [fold(found[self.members(place)]) for place in places]

    def _band_of(self, groups: Numbers) -> Numbers:
        return np.where(groups < 0, -1, groups * self._band_count // max(self._group_count, 1))


def fold(sums: Sums) -> int:
    return int(crc32(sums.astype("<u4").tobytes()))


def grid_of(path: str | Path) -> Grid:
    """Of a Parquet file, or of a copy that has its footer."""
    with Path(path).open("rb") as file:
        size, last_eight = file.seek(-8, os.SEEK_END) + 8, file.read(8)
    if not last_eight.endswith(b"PAR1"):
        raise ValueError("it does not end as Parquet does")
    return Grid(Places(read_footer(path)), footer_span(size, last_eight)[0])


class Summer:
    """Sums a file as its bytes go by, so that one read serves a hash too."""

    def __init__(self, path: Path, size: int) -> None:
        """The file at `path` need have only the footer."""
        self._grid: Grid | None = None
        if size > MOST_EXTENT_BYTES:
            with suppress(ValueError, pa.ArrowException):  # text, say, which is checked whole
                self._grid = grid_of(path)
        self._ends = [*(self._grid.ends.tolist() if self._grid else ()), size]
        self._found = [0] * len(self._ends)

    def passing(self, pieces: Iterable[bytes | memoryview]) -> Iterator[bytes | memoryview]:
        """They must be all of the file, in order."""
        at = number = 0
        for piece in pieces:
            rest = memoryview(piece)
            while rest and number < len(self._ends):
                extent, rest = rest[: self._ends[number] - at], rest[self._ends[number] - at :]
                self._found[number], at = crc32(extent, self._found[number]), at + len(extent)
                number += at == self._ends[number]
            yield piece

    @property
    def sums(self) -> str:
        """As `Chunk.sums`, once all the pieces have passed."""
        *parts, footer = self._found
        others = self._grid.folded(np.array(parts, np.uint32)) if self._grid else []
        return MARK + b64encode(np.array([footer, *others], "<u4").tobytes()).decode()
