"""How dealt rows travel from the worker that read them to the one that writes their segment.

A *parcel* is up to a few million rows, with a part for each shard. A part may have only some
hundred rows, so nothing is done for each of its columns: a row is one record of whole words, with
each value cut to the bits that the parcel needs. The parcel's label says where the fields lie.

A column with few texts has them in the label, and numbers in the records. Any other has its lengths
in the records and its bytes after them, and the part then ends with the sizes of all these.
"""

from collections.abc import Iterator, Mapping, Sequence, Set
from itertools import accumulate, pairwise

import numpy as np
import pyarrow as pa
from msgspec import Struct

from foresum.model.codec import decode, encode
from foresum.native import Bytes, Codes, Int64s
from foresum.scan.decode import Texts, Vector
from foresum.scan.decode.vector import own_codes
from foresum.synopses.shards.building import loops

MOST_LISTED_BYTES = 64 << 10
"""A label lists no more of one column's texts, as it goes with every reply to a fetch."""
Part = tuple[int, memoryview]


class _Field(Struct, frozen=True, array_like=True):
    column: int
    is_validity: bool
    word: int
    shift: int
    bits: int
    base: int


class _Label(Struct, frozen=True, array_like=True):
    stride: int
    fields: list[_Field]
    listed: dict[int, tuple[bytes, bytes]]
    """By column, the lengths and the bytes of its texts, from the null one on."""
    plain: list[int]
    """The columns whose texts follow the records."""


def pack(
    pieces: Sequence[tuple[Codes, Sequence[Vector]]], texts: Mapping[int, Texts], slots: int
) -> tuple[bytes, Iterator[Part]]:
    """Gives a parcel's label and parts, from pieces that each have their rows' slots and columns.

    `texts` are by column. A row whose slot is `slots` is left out.
    """
    columns = [list(each) for each in zip(*(vectors for _, vectors in pieces), strict=True)]
    counts = np.sum([np.bincount(own, minlength=slots + 1) for own, _ in pieces], axis=0)
    starts = np.append(0, np.cumsum(counts))
    listed, plain = {}, {}
    for column, known in texts.items():
        lengths, data = _buffers(known.array())
        is_few = len(known) * slots <= 4 * starts[-1]
        if is_few and known.size + 8 * len(known) <= MOST_LISTED_BYTES:
            listed[column] = lengths.tobytes(), data.tobytes()
        else:
            order = np.concatenate([own for own, _ in pieces], dtype=np.uint16)
            numbers = np.concatenate([vector.by_row()[1:] for vector in columns[column]])
            plain[column] = _buffers(known.array().take(numbers[order.argsort(kind="stable")]))
            columns[column] = [v._replace(values=lengths[v.values]) for v in columns[column]]
    fields = _fields(columns, plain.keys())
    stride = 1 + max(field.word for field in fields)
    records, cursors = np.empty((starts[-1], stride), np.int64), starts[:-1].copy()
    for number, (own, _) in enumerate(pieces):
        words = np.zeros((stride, len(own)), np.int64)
        for field in fields:
            vector = columns[field.column][number]
            if field.is_validity:
                words[field.word] |= (vector.codes != 0).astype(np.int64) << field.shift
            elif field.bits:
                values = vector.whole_values()
                loops.put_field(vector.codes, values, field.base, field.shift, words[field.word])
        loops.scatter(words.reshape(-1), stride, own, cursors, records.reshape(-1))
    label = encode(_Label(stride, fields, listed, list(plain)))
    return label, _parts(records, list(plain.values()), starts[:-1])


def _fields(columns: list[list[Vector]], plain: Set[int]) -> list[_Field]:
    """Lays the widest fields first, each in the first word that has room for it."""
    wanted = []
    for column, vectors in enumerate(columns):
        values = [each for vector in vectors if len(each := vector.whole_values()[1:])]
        low = min((int(each.min()) for each in values), default=0)
        low = 0 if column in plain else low  # a null comes back as the base, and has no bytes
        high = max((int(each.max()) for each in values), default=0)
        wanted.append(((high - low).bit_length(), column, False, low))
        if any(vector.has_nulls for vector in vectors):
            wanted.append((1, column, True, 0))
    taken, fields = [0] * len(wanted), []
    for bits, column, is_validity, base in sorted(wanted, reverse=True):
        word = next(place for place, used in enumerate(taken) if used + bits <= 64)
        fields.append(_Field(column, is_validity, word, taken[word] % 64, bits, base))
        taken[word] += bits
    return fields


def _buffers(texts: pa.Array) -> tuple[Int64s, Bytes]:
    """Gives the lengths and the bytes of large strings that begin at the start of their buffers."""
    _, ends, data = texts.buffers()
    offsets = np.frombuffer(ends, np.int64, len(texts) + 1)
    return np.diff(offsets), np.frombuffer(data or b"", np.uint8)[: offsets[-1]]


def _parts(records: Int64s, plain: list[tuple[Int64s, Bytes]], starts: Int64s) -> Iterator[Part]:
    streams = [records.reshape(-1).view(np.uint8).data, *(data.data for _, data in plain)]
    ends = [np.append(0, np.cumsum(lengths))[starts] for lengths, _ in plain]
    cuts = np.stack([starts * records.strides[0], *ends], axis=1)
    for slot, (first, last) in enumerate(pairwise(cuts.tolist())):
        if first[0] < last[0]:
            yield from ((slot, s[a:b]) for s, a, b in zip(streams, first, last, strict=True))
            if plain:
                yield slot, (cuts[slot + 1] - cuts[slot]).data


class Form:
    """A parcel's label, made ready for taking many parts apart."""

    def __init__(self, label: bytes) -> None:
        own = decode(label, _Label)
        self.stride, self.plain = own.stride, own.plain
        self.width = 1 + max(field.column for field in own.fields)
        self.nullable = {field.column for field in own.fields if field.is_validity}
        rows = [
            (2 * f.column + f.is_validity, f.word, f.shift, (1 << f.bits) % 2**64 - 1, f.base)
            for f in own.fields
        ]
        self.fields = np.array(rows, np.int64).reshape(-1)
        self.listed = {
            column: (np.frombuffer(lengths, np.int64), np.frombuffer(data, np.uint8))
            for column, (lengths, data) in own.listed.items()
        }

    def split(self, part: memoryview) -> list[Bytes]:
        """Gives a part's records, and then the bytes of each plain column."""
        data = np.frombuffer(part, np.uint8)
        if not self.plain:
            return [data]
        sizes = np.frombuffer(part[-8 * (len(self.plain) + 1) :], np.int64).tolist()
        return [data[start:end] for start, end in pairwise(accumulate(sizes, initial=0))]


def repack(parts: Sequence[tuple[int, Form, memoryview]]) -> tuple[bytes, Iterator[Part]]:
    """Gives one parcel with the rows of these parts, each of which comes after its number."""
    first, numbers = parts[0][1], np.array([number for number, _, _ in parts], np.uint32)
    counts = [len(form.split(data)[0]) // (8 * form.stride) for _, form, data in parts]
    texts = {column: Texts() for column in sorted([*first.listed, *first.plain])}
    vectors = unpack([(form, data) for _, form, data in parts], first.width, texts)
    return pack([(numbers.repeat(counts), vectors)], texts, int(numbers.max()) + 1)


def unpack(
    parts: Sequence[tuple[Form, memoryview]], width: int, texts: Mapping[int, Texts]
) -> list[Vector]:
    """Gives the `width` columns of one shard's parts. Floats are given as their bits.

    Each column of text is numbered in its own of `texts`.
    """
    split = [(form, form.split(part)) for form, part in parts]
    counts = [len(streams[0]) // (8 * form.stride) for form, streams in split]
    length, start = sum(counts) + 1, 1
    nullable = sorted(set[int]().union(*(form.nullable for form, _ in split)))
    out, rows = np.empty((width + len(nullable), length), np.int64), np.arange(width).repeat(2)
    out[width:], rows[1::2][nullable] = 1, np.arange(width, len(out))
    entries = {column: list[tuple[Int64s, Bytes]]() for column in texts}
    for (form, (data, *plain)), count in zip(split, counts, strict=True):
        loops.take_fields(data, count, form.stride, form.fields, rows, out, length, start)
        for column, listed in form.listed.items():
            entries[column].append(listed)
        for column, own in zip(form.plain, plain, strict=True):
            lengths = out[column, start : start + count]
            entries[column].append((lengths.copy(), own))
            lengths[:] = np.arange(count)
        start += count
    vectors = []
    for column in range(width):
        values, codes = out[column], own_codes(length - 1)
        values[0] = 0
        if entries.get(column):
            values[1:] = _numbered(values[1:], counts, entries[column], texts[column])
        if column in nullable:
            codes = codes * (out[rows[2 * column + 1], 1:] != 0)
        vectors.append(Vector(codes, values, column in nullable))
    return vectors


def _numbered(
    places: Int64s, counts: list[int], entries: list[tuple[Int64s, Bytes]], texts: Texts
) -> Int64s:
    """Gives each row's number in `texts`, from its place among its own part's entries."""
    lengths = np.concatenate([each for each, _ in entries])
    data = np.concatenate([*(each for _, each in entries), np.zeros(8, np.uint8)])
    ends, sizes = np.cumsum(lengths), [len(each) for each, _ in entries]
    numbers = texts.number(data, ends - lengths, ends)[1:]
    return np.asarray(numbers.take(places + np.repeat(np.cumsum(sizes) - sizes, counts)))
