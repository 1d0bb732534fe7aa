"""How dealt rows travel from the worker that read them to the one that writes their segment.

A *parcel* is up to a few million rows, with a part for each shard. A part is one or more *blocks*,
each of which describes itself, so a relay joins parts without opening them. A block may have only
some tens of rows, so each column of all blocks is packed or taken by one compiled call.

A block has its size and its rows as uint32, then some *streams*, then a spare word. A stream has
its size as a byte, or as 255 and a uint32. A stream of numbers has a byte with their width, one
with the size of their base, that base, and then their bits.

A column's first stream says which rows have a value, and is empty if all do. The second has just
those values, with floats as their bits. For texts it has their places among the block's *entries*,
or is empty if each is its own entry. Three more then have the entries' count, lengths and bytes.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.native import Bytes, Codes, Flags, Int64s, address_of
from foresum.scan.decode import Texts, Vector
from foresum.scan.decode.vector import constant
from foresum.synopses.shards.building import loops
from foresum.synopses.shards.building.loops import MOST_PACKED, WORD

MOST_LISTED_BYTES = 16 << 10
Part = tuple[int, memoryview]


class _Stream(NamedTuple):
    """It has the same head in every block, and then each one's own stretch of the data."""

    head: bytes = b""
    data: Bytes = np.zeros(0, np.uint8)
    starts: Int64s | int = 0
    sizes: Int64s | int = 0


class _Packer:
    """Puts the rows of some pieces in the order of their slots."""

    def __init__(self, pieces: Iterable[Codes], slots: int) -> None:
        self.orders = list[tuple[Codes, Int64s]]()
        for own in pieces:
            edges = np.append(0, np.bincount(own, minlength=slots + 1).cumsum())
            loops.sort_by_slot(own, edges.copy(), order := np.empty(len(own), np.uint32))
            self.orders.append((order, edges))
        self.counts: Int64s = np.diff(np.sum([edges for _, edges in self.orders], axis=0))[:-1]
        self._scratch = np.empty(max(len(order) for order, _ in self.orders), np.int64)

    def numbers(self, vectors: Sequence[Vector]) -> _Stream:
        values = [vector.whole_values() for vector in vectors]
        low = min((int(each[1:].min()) for each in values if len(each) > 1), default=0)
        high = max((int(each[1:].max()) for each in values if len(each) > 1), default=0)
        if (width := (high - low).bit_length()) > MOST_PACKED:
            width, low = 8 * WORD, 0
        rooms = self.counts * width // 8 + WORD + 1
        data, starts = np.empty(rooms.sum(), np.uint8), rooms.cumsum() - rooms
        bits = (first := 8 * (address_of(data) + starts)).copy()
        for vector, own, order in zip(vectors, values, self.orders, strict=True) if width else ():
            loops.spell_out(vector.codes, own, low, self._scratch)
            if width <= MOST_PACKED:
                loops.put_bits(self._scratch, width, *order, bits)
            else:
                loops.put_words(vector.codes, self._scratch, *order, bits)
        base = low.to_bytes(min(low.bit_length() // 8 + 1, WORD), "little", signed=True)
        return _Stream(bytes([width, len(base)]) + base, data, starts, (bits - first + 7) // 8)

    def validity(self, vectors: Sequence[Vector]) -> _Stream:
        if not any(vector.has_nulls for vector in vectors):
            return _Stream()
        return self.numbers([of_flags(vector.codes != 0) for vector in vectors])

    def texts(self, vectors: Sequence[Vector], known: Texts, slots: list[Codes]) -> list[_Stream]:
        """Every block lists all the texts, if that is smaller than a text for each row."""
        lengths, data = _buffers(known.array())
        is_few = len(known) * np.count_nonzero(self.counts) <= self.counts.sum()
        if is_few and known.size <= MOST_LISTED_BYTES:
            alone = _Packer([np.zeros(len(known) - 1, np.uint32)], 1)
            own = alone.numbers([Vector(np.arange(1, len(known), dtype="u4"), lengths, False)])
            listed = _Stream(own.head + own.data[: np.sum(own.sizes)].tobytes())
            count = self.numbers([constant(len(known) - 1, 0)])
            return [self.numbers(vectors), count, listed, _Stream(data.tobytes())]
        numbers = np.concatenate([vector.by_row()[1:] for vector in vectors])
        places = np.concatenate(slots, dtype=np.uint16)
        places[np.concatenate([vector.codes == 0 for vector in vectors])] = len(self.counts)
        taken, data = _buffers(known.array().take(numbers[places.argsort(kind="stable")]))
        edges = np.append(0, np.bincount(places, minlength=len(self.counts) + 1).cumsum())
        ends = np.append(0, taken.cumsum())[edges[:-1]]
        own = self.numbers([v._replace(values=lengths[v.values]) for v in vectors])
        return [_Stream(), _Stream(), own, _Stream(b"", data, ends[:-1], np.diff(ends))]


def of_flags(flags: Flags) -> Vector:
    return Vector(np.add(flags, 1, dtype=np.uint32), np.array([0, 0, 1]), False)


def pack(
    pieces: Sequence[tuple[Codes, Sequence[Vector]]], texts: Mapping[int, Texts], slots: int
) -> Iterator[Part]:
    """Gives a parcel's parts, from pieces that each have their rows' slots and columns.

    `texts` are by column. A row whose slot is `slots` is left out.
    """
    packer, streams = _Packer(places := [own for own, _ in pieces], slots), list[_Stream]()
    for n, vectors in enumerate(zip(*(vectors for _, vectors in pieces), strict=True)):
        streams.append(packer.validity(vectors))
        streams += (
            packer.texts(vectors, texts[n], places) if n in texts else [packer.numbers(vectors)]
        )
    used, sizes = np.flatnonzero(packer.counts), np.full(slots, 2 * WORD)
    for stream in streams:
        sizes += (size := len(stream.head) + stream.sizes) + np.where(size < 255, 1, 5)
    edges = np.append(0, (sizes := -(-sizes[used] // WORD) * WORD).cumsum())
    out = np.zeros(edges[-1], np.uint8)
    out.view(np.int64)[edges[:-1] // WORD] = packer.counts[used] << 32 | sizes
    cursors = address_of(out) + edges[:-1] + WORD
    for head, data, *stretches in streams:
        starts, own = (np.broadcast_to(each, slots)[used] for each in stretches)
        loops.put_stream(np.frombuffer(head, np.uint8), address_of(data) + starts, own, cursors)
    view = out.data
    return zip(used.tolist(), (view[a:b] for a, b in pairwise(edges.tolist())), strict=True)


def _buffers(texts: pa.Array) -> tuple[Int64s, Bytes]:
    """Gives the lengths and the bytes of large strings that begin at the start of their buffers."""
    _, ends, data = texts.buffers()
    offsets = np.frombuffer(ends, np.int64, len(texts) + 1)
    return np.diff(offsets), np.frombuffer(data or b"", np.uint8)[: offsets[-1]]


class Unpacker:
    """Takes the columns of one shard's parts, each in its turn."""

    def __init__(self, parts: Iterable[memoryview]) -> None:
        self._parts = [np.frombuffer(part, np.uint8) for part in parts]
        spans = np.array([(address_of(part), len(part)) for part in self._parts], np.int64)
        count = loops.find_blocks(spans, *np.empty((2, 0), np.int64))
        self._cursors, self._counts = np.empty((2, count), np.int64)
        loops.find_blocks(spans, self._cursors, self._counts)

    def take(self, texts: Texts | None) -> tuple[np.ndarray, Flags | None]:
        """Gives the values that are not null, and which rows have them unless all do.

        A column of text is numbered in `texts`.
        """
        counts, is_valid, (starts, ends) = self._counts, None, self._stream()
        if (starts < ends).any():
            flags = self._numbers((starts, ends), counts)
            counts, is_valid = np.add.reduceat(flags, counts.cumsum() - counts), flags != 0
        values = self._numbers(self._stream(), counts, step=1)
        if texts is None:
            return values, is_valid
        starts, ends = self._stream()
        entries = np.where(
            starts < ends, self._numbers((starts, ends), np.ones_like(counts)), counts
        )
        edges = np.append(0, self._numbers(self._stream(), entries).cumsum())
        loops.take_bytes(*self._stream(), data := np.zeros(edges[-1] + WORD, np.uint8))
        numbers, out = texts.number(data, edges[:-1], edges[1:]), np.empty(len(values), np.uint32)
        loops.look_up(values, counts, entries, numbers, out)
        return out, is_valid

    def _stream(self) -> tuple[Int64s, Int64s]:
        loops.pass_stream(self._cursors, starts := np.empty_like(self._cursors))
        return starts, self._cursors

    def _numbers(self, stream: tuple[Int64s, Int64s], counts: Int64s, step: int = 0) -> Int64s:
        loops.take_numbers(*stream, counts, step, out := np.empty(counts.sum(), np.int64))
        return out
