"""How a `Table` or a `Synopsis` is stored, so that its versions share what has not changed.

Chunk ids only rise, so new files lie at one end and the oldest at the other. Each run of 128 ids is
a *segment*: one blob with those chunks and their rows of the summaries. The packs that begin in the
run are another, as they change far more often. A version is a `Root`, which lists its segments as
an Iceberg snapshot lists manifests, and a *head*, which has all other fields.

In memory, neighbouring segments are joined into a `Piece`, as Arrow is slow on many small arrays.
Pieces halve in length towards the newest end, so there are few, and a new file remakes only the
last. A value that was joined from pieces is pickled as them, so an executor is sent each only once.

Earlier releases stored the whole value as one blob. The label of its id tells which it is.
"""

import copyreg
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property
from itertools import chain, groupby
from typing import Any, Generic, TypeVar

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import astuple, replace

from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.model.table import Chunk, Table

T = TypeVar("T")
V = TypeVar("V", Table, Synopsis)

ROOT = "catalog-root"
"""The label of a root's blob id."""
FORMAT = 4
SEGMENT_IDS = 128
PIECE_SEGMENTS = 32
PACKS = 1 << 32
"""Added to the number of a segment of packs."""
_LISTS: dict[type, tuple[str, Any]] = {Table: ("chunks", Chunk), Synopsis: ("packs", Pack)}
"""The field that is cut up along with the summaries, and the type of its items."""


class Root(Struct, frozen=True):
    family: str
    """The same in all versions of one table, or of its synopsis."""
    head: str
    segments: dict[int, str]
    """Blob ids, by rising number."""
    format: int = FORMAT

    @property
    def parts(self) -> list[str]:
        return [self.head, *self.segments.values()]

    def pieces(self) -> list[tuple[str, ...]]:
        """The segments that make each piece."""
        last = max(number for number in self.segments if number < PACKS)

        def group(number: int) -> tuple[int, int]:
            return number // PIECE_SEGMENTS, min(number % PACKS ^ last, PIECE_SEGMENTS).bit_length()

        return [tuple(map(self.segments.__getitem__, g)) for _, g in groupby(self.segments, group)]


class Segment(Struct, Generic[T], frozen=True):
    ids: ChunkSet
    """The chunks that the summaries' rows are of."""
    items: list[T]
    summaries: pa.Table


@dataclass(frozen=True, eq=False)
class Piece:
    ids: ChunkSet
    items: list[Any]
    summaries: pa.Table
    size: int
    """About how many bytes it takes."""
    key: str
    """Equal only for equal pieces."""

    @cached_property
    def sizes(self) -> npt.NDArray[np.float64]:
        """Of a table's chunks."""
        return np.array([chunk.size for chunk in self.items], np.float64)


class _Packed(Struct, frozen=True, array_like=True):
    size: int
    data: bytes


def is_root(blob: str | None) -> bool:
    return bool(blob and blob.startswith(f"{ROOT}."))


def pack(value: object) -> bytes:
    data = encode(value)
    return encode(_Packed(len(data), pa.Codec("zstd", 1).compress(data, asbytes=True)))


def unpack(data: bytes | memoryview, kind: type[T]) -> T:
    packed = decode(data, _Packed)
    return decode(pa.decompress(packed.data, packed.size, "zstd", asbytes=True), kind)


def head_of(value: V) -> V:
    return replace(value, summaries=pa.table({}), **{_LISTS[type(value)][0]: []})


class Cut:
    """A value's segments, by number. `ids` are the chunks that its summaries' rows are of."""

    def __init__(self, value: Table | Synopsis, ids: ChunkSet) -> None:
        self._summaries, self._ids = value.summaries, np.array(ids.to_array(), np.int64)
        numbers, starts = np.unique(self._ids // SEGMENT_IDS, return_index=True)
        ends = [*starts[1:].tolist(), len(ids)]
        self._rows: dict[int, slice[int, int, int]] = dict(
            zip(numbers.tolist(), map(slice, starts.tolist(), ends), strict=True)
        )
        self.items: dict[int, list[Any]] = defaultdict(list)
        if isinstance(value, Table):
            self.items.update((n, value.chunks[rows]) for n, rows in self._rows.items())
        else:
            for each in value.packs:
                first = each.chunks.min() if each.chunks else 0
                self.items[PACKS + first // SEGMENT_IDS].append(each)
        self.numbers = sorted(self._rows.keys() | self.items.keys())

    def segment(self, number: int) -> Segment[Any]:
        if (rows := self._rows.get(number)) is None:
            return Segment(ChunkSet(), self.items[number], pa.table({}))
        ids, summaries = ChunkSet(self._ids[rows].tolist()), self._summaries[rows]
        return Segment(ids, self.items[number], summaries.combine_chunks())

    def agrees(self, other: "Cut", number: int, are_rows_kept: bool) -> bool:
        """`are_rows_kept` vouches that a chunk which is in both has the same summaries."""
        if number >= PACKS:
            return self.items[number] == other.items[number]
        mine, theirs = (cut._rows.get(number, slice(0, 0)) for cut in (self, other))
        return (
            self.items[number] == other.items[number]
            and np.array_equal(self._ids[mine], other._ids[theirs])
            and (are_rows_kept or self._summaries[mine].equals(other._summaries[theirs]))
        )


def piece_of(key: str, blobs: Iterable[bytes | memoryview], kind: type[V]) -> Piece:
    of_kind: Any = Segment.__class_getitem__(_LISTS[kind][1])  # type: ignore[attr-defined]
    segments = [unpack(blob, of_kind) for blob in blobs]
    summaries = pa.concat_tables(segment.summaries for segment in segments).combine_chunks()
    items = [item for segment in segments for item in segment.items]
    ids = ChunkSet().union(*(segment.ids for segment in segments))
    return Piece(ids, items, summaries, summaries.nbytes + 500 * len(items), key)


def join(head: V, pieces: list[Piece]) -> V:
    items = list(chain.from_iterable(piece.items for piece in pieces))
    summaries = pa.concat_tables([p.summaries for p in pieces if len(p.summaries)])
    value = replace(head, summaries=summaries, **{_LISTS[type(head)][0]: items})
    vars(value)["_joined"] = head, pieces
    if isinstance(value, Table):  # every job asks for these, which would take a pass over all
        everything = ChunkSet().union(*(piece.ids for piece in pieces))
        ids, sizes = np.array(everything.to_array(), np.uint32), [piece.sizes for piece in pieces]
        vars(value).update(everything=everything, ids=ids, sizes=np.concatenate(sizes))
    return value


def pieces_of(value: Table | Synopsis) -> list[Piece]:
    """None, unless it was loaded from a root."""
    pieces: list[Piece] = vars(value).get("_joined", (None, []))[1]
    return pieces


def reusable(value: Table | Synopsis) -> tuple[object, ...]:
    """It, and those of its parts that later versions may share."""
    head, pieces = vars(value).get("_joined", (value, []))
    return head, *pieces, value


def load(get: Callable[[str], bytes], blob: str, kind: type[V]) -> V:
    """For a program that reads one version. `blobs.versions` shares pieces among many."""
    if not is_root(blob):
        return decode(get(blob), kind)
    root = decode(get(blob), Root)
    pieces = [piece_of(blob, map(get, segments), kind) for segments in root.pieces()]
    return join(unpack(get(root.head), kind), pieces)


def _reduce(value: Table | Synopsis) -> tuple[Any, ...]:
    joined = vars(value).get("_joined")
    return (join, joined) if joined else (type(value), astuple(value))


for _kind in _LISTS:
    copyreg.pickle(_kind, _reduce)
