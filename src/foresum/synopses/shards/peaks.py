"""The most that one key adds to the rows that share a value, which bounds an early answer's error.

A set of shards is a sample of keys, so its bounds allow for the most that one unseen key could add.
The table's largest key would be far too much for one publisher or one hour. So each span also keeps
*peaks*: for each value of each dimension, the most rows that one light key has with that value, and
the largest total of each measure's magnitudes. A spread row counts as a key of its own.

Values are known only by a short hash, their *bucket*. A dimension lists its largest buckets, and
has one more row that bounds all others. Every peak is an upper bound, so masking keeps it true.
"""

from collections.abc import Mapping, Sequence
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from foresum import native
from foresum.fold import texts
from foresum.native import Codes, Doubles, Int64s
from foresum.synopses.samples.weights import as_floats, names_a_thing

Buckets = npt.NDArray[np.uint16]
Singles = npt.NDArray[np.float32]

BUCKET_BITS = 14
BUCKETS = 1 << BUCKET_BITS
MOST_LISTED = 256
LISTED_SHARE = 0.25
"""Only the largest keys, which have this share of the rows, are followed from value to value. Any
other is taken to have all its rows in each value. See journal/shard-bounds.md."""
MOST_DIMENSIONS, MOST_MEASURES = 12, 16
"""Further columns have no peaks, so that a wide table is not much dearer to build."""
ROWS = "_rows"
"""This measure is 1 in every row."""
WHOLE = "_whole"
"""This dimension has one value, so its peaks are those of the whole span. Its last row
bounds the small keys."""
CHUNK_SHIFTS = {"_chunk": 0, "_chunks": 4}
"""These dimensions are single chunks, and runs of 16. They stand for time in most tables. Their
peaks are added up over many chunks, so they leave out the small keys, which `WHOLE` bounds."""

_LANES = 8
"""So many measures are added by one vector instruction."""
_CAPS = np.array([0, np.inf], np.float32)
"""A cell's totals are capped by the first for a new unit, which takes no branch."""
_FEW_VALUES, _FEW_ROWS = 64, 8
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_ROUNDING = np.float32(1 + 2.0**-20)
_LEAST = float(np.finfo(np.float32).tiny)

native.on_demand(__name__)


class Listing(NamedTuple):
    """The peaks of one dimension."""

    buckets: Buckets
    peaks: Doubles
    """Bucket × measure. The last row, which has no bucket, bounds all that are not listed."""


class Peaks(NamedTuple):
    measures: list[str]
    dimensions: dict[str, Listing]


def of(rows: pa.Table, key: str | None, owners: Codes, totals: Mapping[str, Doubles]) -> pa.Table:
    """Gives the peaks of one segment's rows.

    `owners` numbers each row's light key from 1, and has 0 for a spread row. By numeric column,
    `totals` has the magnitudes of each key's values added up, and first the largest spread one.
    """
    counts = np.bincount(owners, minlength=1)
    counts[0] = min(counts[0], 1)
    is_large = counts > _least_listed(counts)
    amounts = [name for name in totals if name != key and not names_a_thing(name)]
    measures = [ROWS, *amounts][:MOST_MEASURES]
    by_key = (counts if name == ROWS else totals[name] for name in measures)
    floor = np.fmin([each[~is_large[: len(each)]].max(initial=0) for each in by_key], np.inf)

    is_taken = is_large.take(owners)
    rows, owners = rows.drop_columns([key] if key else []).filter(is_taken), owners[is_taken]
    order, units = np.empty((2, len(rows)), np.uint32)
    _sort_units(owners, np.append(0, (counts * is_large).cumsum()), order, units)
    values = np.zeros((-(-len(measures) // _LANES), len(rows), _LANES), np.float32)
    values[0, :, 0] = 1
    for m, name in enumerate(measures[1:], 1):
        _set_magnitudes(_numbers(rows[name]), order, values[m // _LANES], m % _LANES)

    ids = rows["_chunk"].cast(pa.uint32()).to_numpy()
    buckets = {WHOLE: np.zeros(len(rows), np.uint16)}
    buckets |= {name: chunk_buckets(ids, name) for name in CHUNK_SHIFTS}
    labels = [f.name for f in rows.schema if has_buckets(f.type) and f.name not in buckets]
    labels = [name for name in labels if name not in amounts or _has_few_values(rows[name])]
    buckets |= {name: buckets_of(rows[name]) for name in labels[:MOST_DIMENSIONS]}
    listings = {
        name: _listing(
            own, order, units, values, np.zeros_like(floor) if name in CHUNK_SHIFTS else floor
        )
        for name, own in buckets.items()
    }
    return _write(Peaks(measures, listings))


def widest(tables: Sequence[pa.Table]) -> pa.Table:
    """Gives a span's peaks from its segments', for the measures and dimensions that all have."""
    parts = [read(table) for table in tables]
    measures = [m for m in parts[0].measures if all(m in part.measures for part in parts)]
    listings = {}
    for name in (d for d in parts[0].dimensions if all(d in part.dimensions for part in parts)):
        buckets = np.unique(np.concatenate([part.dimensions[name].buckets for part in parts]))
        aligned = (_aligned(part, name, buckets, measures) for part in parts)
        listings[name] = Listing(buckets, reduce(np.maximum, aligned))
    return _write(Peaks(measures, listings))


def read(table: pa.Table) -> Peaks:
    measures = table.column_names[2:]
    buckets = table[1].combine_chunks()
    ends = buckets.offsets.to_numpy()[1:-1]
    peaks = np.array([table[m].combine_chunks().flatten() for m in range(2, table.num_columns)])
    parts = zip(np.split(buckets.flatten().to_numpy(), ends), np.split(peaks.T, ends), strict=True)
    listings = [Listing(own[:-1], rows.astype(np.float64)) for own, rows in parts]
    return Peaks(measures, dict(zip(table[0].to_pylist(), listings, strict=True)))


def has_buckets(kind: pa.DataType) -> bool:
    kind = kind.value_type if pa.types.is_dictionary(kind) else kind
    return bool(pa.types.is_integer(kind) or kind in (pa.string(), pa.large_string()))


def buckets_of(column: pa.ChunkedArray) -> Buckets:
    """Equal whole numbers have one bucket, whatever their types. A null has that of zero."""
    return np.concatenate([np.zeros(0, np.uint16), *map(_buckets, filter(len, column.chunks))])


def chunk_buckets(ids: npt.NDArray[np.uint32], dimension: str) -> Buckets:
    return (ids >> CHUNK_SHIFTS[dimension]).astype(np.uint16) & np.uint16(BUCKETS - 1)


def _buckets(values: pa.Array) -> Buckets:
    if pa.types.is_dictionary(values.type):
        own = np.append(buckets_of(pa.chunked_array([values.dictionary])), np.uint16(0))
        codes = values.indices
        codes = codes.cast(pa.int64()).fill_null(len(own) - 1) if codes.null_count else codes
        return own.take(np.asarray(codes))
    if pa.types.is_integer(values.type):
        words = (values.fill_null(0) if values.null_count else values).to_numpy()
    else:
        words = texts.hashes(pa.chunked_array([values])).to_numpy()
    hashed = words.astype(np.int64).view(np.uint64)
    hashed *= _MULTIPLIER
    hashed >>= np.uint64(64 - BUCKET_BITS)
    return np.asarray(hashed, np.uint16)


def _least_listed(counts: Int64s) -> int:
    """Gives the size that a key must pass to be among those with `LISTED_SHARE` of the rows."""
    sizes = np.bincount(counts)
    smaller = np.cumsum(sizes * np.arange(len(sizes)))
    return max(int(smaller.searchsorted((1 - LISTED_SHARE) * smaller[-1])) - 1, _FEW_ROWS)


def _has_few_values(column: pa.ChunkedArray) -> bool:
    """An amount with few values may be a code. A wrong guess here only loosens bounds."""
    return len(column[:1000].unique()) <= _FEW_VALUES


def _plain(column: pa.ChunkedArray) -> pa.ChunkedArray:
    return column.cast(column.type.value_type) if pa.types.is_dictionary(column.type) else column


def _numbers(column: pa.ChunkedArray) -> Doubles:
    """A null counts as zero. Only the other values are cast, as a decimal's cast is slow."""
    column = _plain(column)
    if 4 * column.null_count < len(column):
        return as_floats(column)
    numbers = np.zeros(len(column))
    numbers[np.flatnonzero(column.is_valid())] = as_floats(column.drop_null())
    return numbers


@np.errstate(all="ignore")
def _listing(
    buckets: Buckets, order: Codes, units: Codes, values: Singles, floor: Doubles
) -> Listing:
    seen, stamps, parts = np.empty(BUCKETS, np.uint16), np.empty(BUCKETS, np.uint32), []
    for lanes in values:
        cells, totals = np.zeros(BUCKETS, np.uint16), np.empty((BUCKETS, 2, _LANES), np.float32)
        count = _add_by_unit(buckets, order, units, lanes, cells, seen, stamps, totals, _CAPS)
        parts.append(totals[:count, 1].astype(np.float64))
    peaks = np.hstack(parts)
    peaks *= np.exp(peaks[:, :1] * 2.0**-23)  # each addition of singles may have rounded down
    peaks[peaks[:, 0] >= 2**24] = np.inf  # a single counts no further
    peaks = peaks[:, : len(floor)]
    is_listed = (peaks > floor).any(axis=1)
    own = np.maximum(peaks[is_listed], floor)
    return Listing(seen[: len(peaks)][is_listed], np.vstack([own, floor]))


def _aligned(part: Peaks, dimension: str, buckets: Buckets, measures: list[str]) -> Doubles:
    own, peaks = part.dimensions[dimension]
    places = np.full(len(buckets) + 1, len(own))
    places[buckets.searchsorted(own)] = np.arange(len(own))
    return peaks[:, [part.measures.index(m) for m in measures]].take(places, axis=0)


@np.errstate(all="ignore")
def _write(peaks: Peaks) -> pa.Table:
    listings = [_shortened(listing) for listing in peaks.dimensions.values()]
    ends = np.cumsum([0, *(len(each.peaks) for each in listings)], dtype=np.int32)
    buckets = np.concatenate([np.append(each.buckets, np.uint16(BUCKETS)) for each in listings])
    rounded = np.vstack([each.peaks for each in listings]).astype(np.float32) * _ROUNDING
    columns = buckets, *rounded.T[: len(peaks.measures)]
    lists = [pa.ListArray.from_arrays(ends, items) for items in columns]
    return pa.table([list(peaks.dimensions), *lists], ["_dimension", "_bucket", *peaks.measures])


def _shortened(listing: Listing) -> Listing:
    buckets, peaks = listing
    if len(buckets) <= MOST_LISTED:
        return listing
    by_measure = np.minimum(peaks[:-1].T, 1e300, order="C")
    score = (by_measure / (by_measure.max(axis=1, keepdims=True) + _LEAST)).sum(axis=0)
    kept, dropped = np.split(np.argpartition(-score, MOST_LISTED), [MOST_LISTED])
    rest = np.maximum(peaks[dropped].max(axis=0), peaks[-1])
    return Listing(buckets[kept], np.vstack([peaks[kept], rest]))


@native.compiled
def _set_magnitudes(column: Doubles, order: Codes, values: Singles, lane: int) -> None:
    """A NaN counts as infinity, and a tiny value as the least normal single."""
    for i in range(len(order)):
        x = abs(column[order[i]])
        x += _LEAST * (x > 0)
        values[np.uint64(i * _LANES + lane)] = x if x == x else np.inf


@native.compiled
def _sort_units(owners: Codes, starts: Int64s, order: Codes, units: Codes) -> None:
    for row in range(len(owners)):
        at = starts[owners[row]]
        order[at], units[at], starts[owners[row]] = row, owners[row], at + 1


@native.helper
def _load(array: Singles, at: Any) -> Any:
    x, u = array, np.uint64
    first = x[u(at)], x[u(at + 1)], x[u(at + 2)], x[u(at + 3)]
    return first + (x[u(at + 4)], x[u(at + 5)], x[u(at + 6)], x[u(at + 7)])  # noqa: RUF005


@native.compiled
def _add_by_unit(
    buckets: Buckets,
    order: Codes,
    units: Codes,
    values: Singles,
    cells: Buckets,
    seen: Buckets,
    stamps: Codes,
    totals: Singles,
    caps: Singles,
) -> int:
    """Gives each bucket that it meets a cell, and returns how many. A cell has the last unit that
    was met in `stamps`, and that unit's totals and then the largest totals in `totals`."""
    count = 0
    for i in range(len(order)):
        bucket, unit = buckets[order[i]], units[i]
        if cells[bucket] == 0:
            for lane in range(2 * _LANES):
                totals[2 * _LANES * count + lane] = 0
            seen[count], cells[bucket] = bucket, count + 1
            count += 1
        cell = np.int64(np.uint16(cells[bucket] - 1))
        at, most = 2 * _LANES * cell, caps[np.uint64(stamps[cell] == unit)]
        stamps[cell] = unit
        own, sums, best = _load(values, _LANES * i), _load(totals, at), _load(totals, at + _LANES)
        for lane in range(_LANES):
            total = own[lane] + (sums[lane] if sums[lane] < most else most)
            totals[np.uint64(at + lane)] = total
            totals[np.uint64(at + _LANES + lane)] = total if total > best[lane] else best[lane]
    return count
