"""The most that one key adds to the rows that share a value, which bounds an early answer's error.

A set of shards is a sample of keys, so its bounds allow for the most that one unseen key could add.
The table's largest key would be far too much for one publisher or one hour. So each span also keeps
*peaks*: for each value of each dimension, the most rows that one light key has with that value, and
the largest total of each measure's magnitudes. A spread row counts as a key of its own.

Values are known only by a short hash, their *bucket*, and times by that of their hour. A dimension
lists its largest buckets, and has one more row that bounds all others. Every peak is an upper
bound, so masking keeps it true.
"""

from collections.abc import Mapping, Sequence
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum import native
from foresum.fold import texts
from foresum.native import Codes, Doubles, Flags, Int64s
from foresum.native.memory import prefetch
from foresum.synopses.samples.weights import as_floats, names_a_thing

Buckets = npt.NDArray[np.uint16]
Singles = npt.NDArray[np.float32]

BUCKET_BITS = 14
BUCKETS = 1 << BUCKET_BITS
MOST_LISTED = 256
FOLLOWED_SHARE = 0.4
"""The largest keys, which have this share of the rows, are followed from value to value. So is any
with an unusual total. The *small* ones that are left are taken to have all their rows in each
value. See journal/design/estimates/shard-bounds.md."""
MOST_KEY_SHARE = 0.01
"""No key counts for more towards that. A span's small keys are as large as any segment's."""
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
_HALF, _ONE = 16, np.uint16(0x3F80)
"""A magnitude is kept as the top half of a single, rounded up."""
_FEW_VALUES, _FEW_ROWS, _BLOCK = 64, 8, 256
_HOUR = 3_600_000_000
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
    amounts = [name for name in totals if name != key and not names_a_thing(name)]
    measures = [ROWS, *amounts][:MOST_MEASURES]
    labels = [f.name for f in rows.schema if has_buckets(f.type) and f.name not in (key, "_chunk")]
    labels = [name for name in labels if name not in amounts or _has_few_values(rows[name])]
    dimensions = [*CHUNK_SHIFTS, *labels[:MOST_DIMENSIONS]]
    counts = np.bincount(owners, minlength=1)
    counts[0] = min(counts[0], 1)
    sizes = np.fmin([counts if name == ROWS else totals[name] for name in measures], np.inf)
    is_large = _is_large(sizes)
    taken = np.flatnonzero(is_large.take(owners))
    rows = rows.drop_columns([key] if key else [])
    rows = pc.take(rows, taken, boundscheck=False)

    lanes = -(-len(measures) // _LANES) * _LANES
    fields = np.zeros((lanes + len(dimensions), len(rows)), np.uint16)
    fields[0], ids = _ONE, rows["_chunk"].cast(pa.uint32()).to_numpy()
    for field, name in zip(fields[1:], measures[1:], strict=False):
        _put_magnitudes(_plain(rows[name]), field)
    for field, name in zip(fields[lanes:], dimensions, strict=True):
        field[:] = chunk_buckets(ids, name) if name in CHUNK_SHIFTS else buckets_of(rows[name])
    ends, records = (counts * is_large).cumsum(), np.empty(fields.size, np.uint16)
    starts, scratch = np.append(0, ends), np.empty(_BLOCK, np.int64)
    _sort_records(fields, owners.take(taken), starts, records, native.address_of(records), scratch)

    found = np.zeros((lanes // _LANES, len(dimensions), BUCKETS, 2, _LANES), np.float32)
    for part, cells in enumerate(found):
        _add_by_unit(records, len(fields), part * _LANES, lanes, ends[is_large], cells)
    largest, floor = sizes.max(axis=1), sizes[:, ~is_large].max(axis=1)
    listings = {WHOLE: Listing(np.zeros(1, np.uint16), np.array([largest, floor]))}
    for d, name in enumerate(dimensions):
        listings[name] = _listing(found[:, d, :, 1], floor, has_small=name not in CHUNK_SHIFTS)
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
    is_time = pa.types.is_timestamp(kind) and kind.unit == "us"
    return bool(is_time or pa.types.is_integer(kind) or kind in (pa.string(), pa.large_string()))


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
        return own.take(np.asarray(codes), mode="clip")
    if pa.types.is_timestamp(values.type):
        words = values.view(pa.int64()).fill_null(0).to_numpy() // _HOUR
    elif pa.types.is_integer(values.type):
        words = (values.fill_null(0) if values.null_count else values).to_numpy()
    else:
        words = texts.hashes(pa.chunked_array([values])).to_numpy()
    hashed = words.astype(np.int64, copy=False).view(np.uint64) * _MULTIPLIER
    return np.asarray(hashed.astype("<u8", copy=False).view("<u2")[3::4] >> (16 - BUCKET_BITS))


@np.errstate(all="ignore")
def _is_large(sizes: Doubles) -> Flags:
    """Says which keys to follow. `sizes` is measure × key, and first has the largest spread row."""
    counts = np.minimum(sizes[0], max(MOST_KEY_SHARE * sizes[0].sum(), _FEW_ROWS))
    rows = np.bincount(sizes[0].astype(np.int64), counts).cumsum()
    most = max(int(rows.searchsorted((1 - FOLLOWED_SHARE) * rows[-1])) - 1, _FEW_ROWS)
    others = np.flatnonzero(sizes[0] <= most)
    usual = np.quantile(sizes[:, others[:: len(others) // 4096 + 1]], 0.99, 1, method="higher")
    limits = np.append(most, np.maximum(2 * usual, sizes[:, 0])[1:])
    return np.asarray((sizes > limits[:, None]).any(axis=0))


def _has_few_values(column: pa.ChunkedArray) -> bool:
    """An amount with few values may be a code. A wrong guess here only loosens bounds."""
    return len(column[:1000].unique()) <= _FEW_VALUES


def _plain(column: pa.ChunkedArray) -> pa.ChunkedArray:
    return column.cast(column.type.value_type) if pa.types.is_dictionary(column.type) else column


def _put_magnitudes(column: pa.ChunkedArray, field: Buckets) -> None:
    """A null is left as zero. Only the other values are cast, as a decimal's cast is slow."""
    if 4 * column.null_count > len(column):
        present = pc.indices_nonzero(column.is_valid())
        _put_magnitudes(column.take(present), own := np.empty(len(present), np.uint16))
        field[present.to_numpy().view(np.int64)] = own
    elif pa.types.is_boolean(column.type):
        np.multiply(column.fill_null(False).cast(pa.uint8()).to_numpy(), _ONE, out=field)
    else:
        _set_magnitudes(as_floats(column), field)


@np.errstate(all="ignore")
def _listing(found: Singles, floor: Doubles, has_small: bool) -> Listing:
    """`found` is part × bucket × lane."""
    seen = np.flatnonzero(found[0, :, 0]).astype(np.uint16)
    peaks = np.hstack(list(found[:, seen])).astype(np.float64)[:, : len(floor)]
    peaks *= np.exp(peaks[:, :1] * 2.0**-23)  # each addition of singles may have rounded down
    peaks[peaks[:, 0] >= 2**24] = np.inf  # a single counts no further
    floor = floor if has_small else np.zeros_like(floor)
    is_listed = (peaks > floor).any(axis=1)
    return Listing(seen[is_listed], np.vstack([np.maximum(peaks[is_listed], floor), floor]))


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
def _set_magnitudes(column: Doubles, field: Buckets) -> None:
    """A NaN counts as infinity, and a tiny value as the least normal single."""
    for i in range(len(column)):
        x = abs(column[i])
        x += _LEAST * (x > 0)
        bits = np.float32(x if x == x else np.inf).view(np.uint32)
        field[i] = (bits + (1 << _HALF) - 1) >> _HALF


@native.compiled
def _sort_records(
    fields: Buckets, units: Codes, starts: Int64s, records: Buckets, address: int, scratch: Int64s
) -> None:
    """Puts each unit's rows together, from its start on. `address` is that of `records`."""
    width, u = len(fields) // max(len(units), 1), np.uint64
    for block in range(0, len(units), _BLOCK):
        count = min(_BLOCK, len(units) - block)
        for i in range(count):
            scratch[i] = width * starts[units[u(block + i)]]
            starts[units[u(block + i)]] += 1
            prefetch(address + 2 * (scratch[i] + width - 1))
        for f in range(width):
            for i in range(count):
                records[u(scratch[i] + f)] = fields[u(f * len(units) + block + i)]


@native.helper
def _load(array: Any, at: Any) -> Any:
    x, u = array, np.uint64
    first = x[u(at)], x[u(at + 1)], x[u(at + 2)], x[u(at + 3)]
    return first + (x[u(at + 4)], x[u(at + 5)], x[u(at + 6)], x[u(at + 7)])  # noqa: RUF005


@native.compiled
def _add_by_unit(
    records: Buckets, width: int, first: int, lanes: int, ends: Int64s, cells: Singles
) -> None:
    """A record has so many `lanes` of magnitudes, and then its buckets. This takes eight, from
    `first` on. A bucket's cell has the present unit's totals, and then the largest so far."""
    start = 0
    for end in ends:
        for row in range(start, end):
            own = _load(records, row * width + first)
            for d in range(width - lanes):
                at = 2 * _LANES * (d * BUCKETS + records[np.uint64(row * width + lanes + d)])
                sums = _load(cells, at)
                for lane in range(_LANES):
                    size = np.uint32(np.uint32(own[lane]) << _HALF).view(np.float32)
                    cells[np.uint64(at + lane)] = sums[lane] + size
        for row in range(start, end):
            for d in range(width - lanes):
                at = 2 * _LANES * (d * BUCKETS + records[np.uint64(row * width + lanes + d)])
                sums, best = _load(cells, at), _load(cells, at + _LANES)
                for lane in range(_LANES):
                    cells[np.uint64(at + lane)] = 0
                for lane in range(_LANES):
                    most = sums[lane] if sums[lane] > best[lane] else best[lane]
                    cells[np.uint64(at + _LANES + lane)] = most
        start = end
