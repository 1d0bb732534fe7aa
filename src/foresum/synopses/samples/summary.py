"""Exact summaries of one chunk, laid out as `Synopsis.summaries` says.

They are gathered a piece at a time. Where a piece has dictionary codes, those are only counted, and
all else is done once for each entry of the dictionary. No summary needs memory in proportion to the
chunk.
"""

import re
from collections import Counter
from collections.abc import Iterator
from itertools import islice
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine, quote
from foresum.model.synopses.synopsis import field_summary
from foresum.model.table import Chunk, Layout
from foresum.native import Codes, Int64s, compiled
from foresum.scan.pieces import Bundle, Entries, Piece, is_given_as_text, read_pieces
from foresum.scan.source import ChunkSource
from foresum.synopses.samples.json_numbers import KIND, JsonNumbers
from foresum.synopses.samples.weights import Floats, as_floats
from foresum.tables.ends import places_of_ends

MOST_VALUES, LEAST_DENSE = 512, 32
MOST_FIELDS = 64
"""Of one struct, that are given a range."""
LONGEST_TEXT = 128
"""In bytes. A longer minimum, maximum or value is left unknown, to keep summaries small."""

_LANES = 4
"""Rows that add to one count wait for each other, so few values are counted in turns."""
_INTEGER = re.compile(r"U?(TINYINT|SMALLINT|INTEGER|BIGINT)")
_FLOAT = re.compile(r"FLOAT|DOUBLE")
_MAGNITUDE = re.compile(rf"{_INTEGER.pattern}|{_FLOAT.pattern}|BOOLEAN|DECIMAL\(\d+, ?\d+\)")
_ORDERED = re.compile(rf"{_MAGNITUDE.pattern}|DATE|TIME|TIMESTAMP[A-Z_ ]*")
_TEXT = "VARCHAR", "JSON"
_LISTED = re.compile(rf"{_INTEGER.pattern}|VARCHAR")


def summarise(engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk) -> pa.Table:
    """One row. Raises `ChunkError`."""
    fields = fields_of(engine, layout)
    readers = read_pieces(engine, source, layout, chunk, lambda: [Summary(layout, fields)], fields)
    return readers[0].finish(chunk)


def has_mass(kind: str) -> bool:
    return bool(_MAGNITUDE.fullmatch(kind))


def fields_of(engine: Engine, layout: Layout) -> dict[str, str]:
    """The computed columns that a `Summary` needs: the numbers inside structs."""
    return {
        field_summary("_", i, path): f"{'.'.join(map(quote, ('t', column.name, *path)))}::DOUBLE"
        for i, column in enumerate(layout.columns)
        for path in islice(_numeric_fields(engine, column.type), MOST_FIELDS)
    }


class Summary:
    def __init__(self, layout: Layout, fields: dict[str, str]) -> None:
        self.columns = [column.name for column in layout.columns]
        self._tallies = {column.name: _Tally(column.type) for column in layout.columns}
        self._fields = {name: _Tally("DOUBLE") for name in fields}
        self._rows = 0

    def add(self, piece: Piece) -> None:
        self._rows += piece.count
        for name, tally in (self._tallies | self._fields).items():
            tally.add(piece.entries(name))

    def finish(self, chunk: Chunk, is_disproved: bool = False) -> pa.Table:
        row = {"id": pa.scalar(chunk.id, pa.uint32()), "rows": pa.scalar(self._rows)}
        row["is_disproved"] = pa.scalar(is_disproved)
        for i, tally in enumerate(self._tallies.values()):
            row |= {f"{name}{i}": value for name, value in tally.finish()}
        for name, tally in self._fields.items():
            found = {stem: value.as_py() for stem, value in tally.finish()}
            missing = np.nan if found["nan"] else 0.0
            row[f"min{name[1:]}"] = pa.scalar(missing if found["min"] is None else found["min"])
            row[f"max{name[1:]}"] = pa.scalar(np.nan if found["nan"] else found["max"] or 0.0)
        return pa.table({name: pa.repeat(value, 1) for name, value in row.items()})


class _Tally:
    """Of one column."""

    def __init__(self, kind: str) -> None:
        self._is_text, self._is_float = kind == "VARCHAR", bool(_FLOAT.fullmatch(kind))
        self._is_ordered = self._is_text or bool(_ORDERED.fullmatch(kind))
        self._is_listed = bool(_LISTED.fullmatch(kind))
        self._mass = 0.0 if _MAGNITUDE.fullmatch(kind) else None
        self._counts: Counter[Any] | None = Counter() if self._is_listed else None
        self._nulls = self._nans = self._wild = 0
        self._ends: list[pa.Scalar] = []
        self._longest = 0 if _has_length(kind) else None
        self._numbers = JsonNumbers() if kind in _TEXT else None

    def add(self, entries: Entries) -> None:
        values, counts = self._present(entries)
        if self._longest is not None:
            self._longest = max(self._longest, pc.max(_lengths(values)).as_py() or 0)
        if self._numbers:
            self._numbers.add(values.drop_null())
        if self._mass is not None:
            sizes = np.abs(as_floats(values))
            mass = _total(sizes, counts)
            if not np.isfinite(mass):
                is_finite = np.isfinite(sizes)
                self._wild += int(counts[~is_finite].sum())
                self._nans += int(np.isnan(sizes).any())
                values = values.filter(~np.isnan(sizes))
                mass = _total(sizes[is_finite], counts[is_finite])
            self._mass += mass
        if self._counts is not None:
            values = self._list(values, counts)
        if self._is_ordered:
            self._ends += _ends(values)
            if len(self._ends) > 64:
                self._ends = self._range()

    def _present(self, entries: Entries) -> tuple[pa.Array, Int64s]:
        """The values that rows have, and how many rows have each."""
        values, codes = entries
        if codes is None:
            self._nulls += values.null_count
            values = values.drop_null() if self._is_ordered else values
            return values, np.broadcast_to(np.int64(1), len(values))
        lanes = np.zeros((_LANES if len(values) <= 4096 else 1, len(values)), np.int64)
        _count(codes, lanes, len(values) * (len(lanes) > 1))
        counts = lanes.sum(axis=0) if len(lanes) > 1 else lanes[0]
        self._nulls += int(counts[0])
        values, counts = values[1:], counts[1:]
        if np.count_nonzero(counts) == len(counts):
            return values, counts
        return values.filter(counts > 0), counts[counts > 0]

    def _list(self, values: pa.Array, counts: Int64s) -> pa.Array:
        """Count the distinct values while they are few. Gives values with the same range."""
        assert self._counts is not None
        if len(values[: 4 * MOST_VALUES].unique()) <= MOST_VALUES:
            coded = values.dictionary_encode()
            if len(values := coded.dictionary) <= MOST_VALUES:
                totals = np.bincount(coded.indices.to_numpy(), counts).astype(np.int64)
                self._counts.update(dict(zip(values.to_pylist(), totals.tolist(), strict=True)))
                if len(self._counts) <= MOST_VALUES:
                    return values
        self._counts = None
        return values

    def _range(self) -> list[pa.Scalar]:
        return _ends(pa.array(self._ends, self._ends[0].type))

    def finish(self) -> Iterator[tuple[str, pa.Scalar]]:
        yield "nulls", pa.scalar(self._nulls)
        if self._longest is not None:
            yield "longest", pa.scalar(self._longest)
        if self._numbers:
            yield "numbers", pa.scalar(self._numbers.finish(), KIND)
        for name, end in zip(("min", "max"), self._range() if self._ends else (), strict=False):
            is_long = self._is_text and len((end.as_py() or "").encode()) > LONGEST_TEXT
            yield name, pa.scalar(None, end.type) if is_long else end
        if self._is_float:
            yield from (("nan", pa.scalar(self._nans > 0)), ("wild", pa.scalar(self._wild)))
        if self._mass is not None:
            yield "mass", pa.scalar(self._mass)
        if self._is_listed:
            counts = dict(sorted((self._counts or {}).items()))
            is_known = self._counts is not None and (not counts or _worth_listing(list(counts)))
            kind = pa.list_(self._ends[0].type)
            yield "values", pa.scalar(list(counts) if is_known else None, kind)
            if self._is_text:
                totals = list(counts.values()) if is_known else None
                yield "counts", pa.scalar(totals, pa.list_(pa.int64()))


def summarise_bundle(layout: Layout, bundle: Bundle, fields: dict[str, str]) -> pa.Table:
    """A row for each of its chunks, as `Summary` gives it."""
    columns = {"id": pa.array(bundle.ids), "rows": pa.array(bundle.counts, pa.int64())}
    columns["is_disproved"] = pa.repeat(False, len(bundle.ids))
    for i, column in enumerate(layout.columns):
        found = _by_chunk(bundle, bundle.entries(column.name).values, column.type)
        columns |= {f"{stem}{i}": values for stem, values in found}
    for name in fields:
        own = dict(_by_chunk(bundle, bundle.entries(name).values, "DOUBLE"))
        columns[f"min{name[1:]}"] = pc.coalesce(own["min"], pc.if_else(own["nan"], np.nan, 0.0))
        columns[f"max{name[1:]}"] = pc.if_else(own["nan"], np.nan, own["max"].fill_null(0.0))
    return pa.table(columns)


def _by_chunk(bundle: Bundle, values: pa.Array, kind: str) -> Iterator[tuple[str, pa.Array]]:
    """As `_Tally.finish`."""

    def total(each: np.ndarray) -> np.ndarray:
        with np.errstate(over="ignore"):
            return np.add.reduceat(each, bundle.starts, dtype=np.result_type(each, np.int64))

    yield "nulls", pa.array(total(np.array(values.is_null())))
    if _has_length(kind):
        lengths = _lengths(values).fill_null(0).to_numpy().astype(np.int64)
        yield "longest", pa.array(np.maximum.reduceat(lengths, bundle.starts))
    if kind in _TEXT:
        yield "numbers", _numbers_by_chunk(bundle, values)
    sizes = np.abs(as_floats(values)) if _MAGNITUDE.fullmatch(kind) else np.zeros(0)
    if kind == "VARCHAR" or _ORDERED.fullmatch(kind):
        ordered = pc.if_else(np.isnan(sizes), None, values) if _FLOAT.fullmatch(kind) else values
        for name, end in zip(("min", "max"), _ends_by_chunk(bundle, ordered), strict=True):
            yield name, pc.if_else(_is_long(end), None, end) if kind == "VARCHAR" else end
    if _FLOAT.fullmatch(kind):
        yield "nan", pa.array(total(np.isnan(sizes)) > 0)
        yield "wild", pa.array(total(~np.isfinite(sizes)))
    if _MAGNITUDE.fullmatch(kind):
        yield "mass", pa.array(total(np.where(np.isfinite(sizes), sizes, 0.0)))
    if _LISTED.fullmatch(kind):
        yield from _lists_by_chunk(bundle, values, kind == "VARCHAR")


def _has_length(kind: str) -> bool:
    return kind in _TEXT or (kind.endswith("[]") and not is_given_as_text(kind))


def _lengths(values: pa.Array) -> pa.Array:
    """In bytes or items."""
    values = getattr(values, "storage", values)
    return (pc.list_value_length if pa.types.is_nested(values.type) else pc.binary_length)(values)


def _numbers_by_chunk(bundle: Bundle, values: pa.Array) -> pa.Array:
    """They are left unknown if the first value is not JSON, as they would cost a call a chunk."""
    (first := JsonNumbers()).add(values.drop_null()[:1])
    if first.finish() is None:
        return pa.nulls(len(bundle.ids), KIND)
    found = []
    for start, count in zip(bundle.starts, bundle.counts, strict=True):
        (numbers := JsonNumbers()).add(values.slice(start, count).drop_null())
        found.append(numbers.finish())
    return pa.array(found, KIND)


def _ends_by_chunk(bundle: Bundle, values: pa.Array) -> list[pa.Array]:
    kind = values.type
    if pa.types.is_primitive(kind) and kind.bit_width >= 32 and not values.null_count:
        plain = values.view(f"int{kind.bit_width}") if pa.types.is_temporal(kind) else values
        ends = (end.reduceat(plain.to_numpy(), bundle.starts) for end in (np.minimum, np.maximum))
        return [pa.array(each).view(kind) for each in ends]  # NumPy is the quicker
    rows = pa.table({"chunk": bundle.entries("_chunk").values, "v": values})
    found = rows.group_by("chunk", use_threads=False).aggregate([("v", "min"), ("v", "max")])
    return list(found.sort_by("chunk").columns[1:])


def _lists_by_chunk(
    bundle: Bundle, values: pa.Array, is_text: bool
) -> Iterator[tuple[str, pa.Array]]:
    coded, count = values.dictionary_encode(), len(bundle.ids)
    order = pc.sort_indices(coded.dictionary).to_numpy().astype(np.int64)
    ranks = np.argsort(order)[coded.indices.drop_null().to_numpy()]
    owners = np.repeat(np.arange(count), bundle.counts)[np.array(values.is_valid())]
    both, counts = np.unique(owners << 32 | ranks, return_counts=True)
    lengths = np.bincount(both >> 32, minlength=count)
    is_known = lengths <= MOST_VALUES
    is_few = is_known[both >> 32]
    owners, places = both[is_few] >> 32, order[both[is_few] & 2**32 - 1]
    pairs = pa.table({"v": coded.dictionary.take(places), "count": counts[is_few]})
    if is_text:
        is_known[owners[_is_long(pairs["v"]).to_numpy()]] = False
    else:
        many = np.flatnonzero(is_known & (lengths > LEAST_DENSE))
        numbers, first = pairs["v"].to_numpy().astype(np.uint64), owners.searchsorted(many)
        spans = numbers[first + lengths[many] - 1] - numbers[first]
        is_known[many] = (2 * lengths[many]).astype(np.uint64) <= spans
    pairs = pairs.filter(is_known[owners])
    offsets = pa.array(np.cumsum([0, *(lengths * is_known)]), pa.int32())
    for name, column in [("values", "v"), ("counts", "count")][: 1 + is_text]:
        items = pairs[column].combine_chunks()
        yield name, pa.ListArray.from_arrays(offsets, items, mask=pa.array(~is_known))


def _is_long(texts: pa.ChunkedArray) -> pa.ChunkedArray:
    return pc.greater(pc.binary_length(texts), LONGEST_TEXT)


@np.errstate(over="ignore")
def _total(sizes: Floats, counts: Int64s) -> float:
    return float(np.einsum("i,i", sizes, counts))


def _ends(values: pa.Array) -> list[pa.Scalar]:
    if (places := places_of_ends(values, np.array([len(values)]))) is not None:
        return [values[int(place)] for place in places[0]]
    return list(pc.min_max(values).values())


@compiled
def _count(codes: Codes, counts: Int64s, stride: int) -> None:
    for i in range(len(codes)):
        counts[np.uint64(codes[i]) + np.uint64((i & _LANES - 1) * stride)] += 1


def _numeric_fields(engine: Engine, kind: str) -> Iterator[tuple[str, ...]]:
    """The paths to the numbers in a struct."""
    if kind.startswith("STRUCT") and kind.endswith(")"):
        for field in engine.describe(f"SELECT s.* FROM (SELECT NULL::{kind} AS s)"):
            yield from [(field.name,)] if _MAGNITUDE.fullmatch(field.type) else []
            yield from ((field.name, *path) for path in _numeric_fields(engine, field.type))


def _worth_listing(values: list[object]) -> bool:
    """Whether a chunk's sorted values are few, and say more than their range does."""
    first, last = values[0], values[-1]
    if isinstance(first, int) and isinstance(last, int):
        is_dense = len(values) > LEAST_DENSE and 2 * len(values) > last - first
        return len(values) <= MOST_VALUES and not is_dense
    is_short = all(len(str(value).encode()) <= LONGEST_TEXT for value in values)
    return len(values) <= MOST_VALUES and is_short


def complete(found: pa.Table | None, ids: pa.Array, footers: pa.Table) -> pa.Table:
    """A row for each of `ids`: what was `found`, and what only the files' `footers` tell.

    A chunk that was not read has a null `id`.
    """
    columns = {name: footers[name] for name in footers.column_names}
    if found is None:
        return pa.table({**columns, "id": pa.nulls(len(ids), pa.uint32())})
    found = found.take(pc.index_in(ids, found["id"]))
    for name in found.column_names:
        if name in columns and columns[name].type == found[name].type:
            columns[name] = pc.if_else(found["id"].is_valid(), found[name], columns[name])
        else:
            columns[name] = found[name]
    return pa.table(columns).combine_chunks()
