"""Sorting a segment's rows into leaves, by a k-d tree that is grown for those very rows.

Readers prune by each leaf's bounds, so the tree is not kept, and no two segments need the same one.
Jobs are taken to filter each column independently, and each cut is the one that spares them the
most rows for its depth. Before those cuts, rows are parted by their sparse columns, so that most
leaves need no page of them.
"""

from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import numpy as np

from foresum.model.sql.types import FLOATS, INTEGERS
from foresum.native import Bytes, Codes, Doubles, Int64s, compiled, helper, include, on_demand
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.forms import Encoded, minute_of

on_demand(__name__)
include(__name__, m)

BINS, MOST_DIMENSIONS, GLANCE = 256, 12, 8192
MOST_ROWS, LEAST_ROWS = m.LEAF_ROWS, m.LEAF_ROWS // 8
RARE_SHARE, MOST_RARE, MOST_SPARSE = 0.03, 6, 2
"""So many columns may part off their few unusual rows, and so many their many nulls."""
POINT_REACH, FLAT_SHARE, WINDOW_DAYS = 0.001, 0.5, 1
"""A filter is taken to cover this share of an id's values, and this share of filters to favour the
small ids. A window is taken to cover about so many days."""
LEAST_TAIL, HIGH_SHARE = 0.02, 0.8
"""A filter on a measure is taken to keep a tail of its values, of any order of size down to this
share of the rows. This share of them keep the high tail."""
TREE_BITS, KEY_GAIN, LEAD_WEIGHT = 3, 0.3, 0.25
"""Cuts tell about so many bits of a column. An id leads in place of the key if its further bits,
times the share of jobs that filter by it, come to more than this. Cuts then count so much of it."""
_SHARES = np.linspace(0, 1, 1025).clip(1e-4, 1 - 1e-4)
_DEPTHS = -_SHARES * np.log2(_SHARES) - (1 - _SHARES) * np.log2(1 - _SHARES)


class Traffic(NamedTuple):
    weights: Mapping[str, float]
    """This share of jobs filter by each column."""
    ranged: Collection[str]
    parents: Mapping[str, str]


def sort(
    rows: int,
    columns: Mapping[str, Encoded],
    kinds: Mapping[str, str],
    traffic: Traffic,
    key: str | None,
) -> tuple[Codes, Codes]:
    """Gives the rows in their order, and the place at which each leaf starts, with the end.

    A leaf's rows are in the order of one column, its *lead*.
    """
    order, lead = np.arange(rows, dtype=np.uint32), _lead(columns, kinds, traffic, key)
    starts = np.array([0, rows][: 1 + bool(rows)], np.uint32)
    if rows > MOST_ROWS:
        served = {lead, traffic.parents.get(lead)}
        weights = {n: w * (LEAD_WEIGHT if n in served else 1) for n, w in traffic.weights.items()}
        starts = _into_leaves(order, columns, kinds, traffic._replace(weights=weights))
    if lead in columns:
        ends, scratch = np.zeros(columns[lead].stored.codes + 2, np.uint32), np.empty(rows, "i8")
        _sort_leaves(columns[lead].planes[0], starts.copy(), ends, scratch, order)
    return order, starts


def _lead(
    columns: Mapping[str, Encoded], kinds: Mapping[str, str], traffic: Traffic, key: str | None
) -> str:
    """Gives the id whose filters the tree would serve worst, or else the key.

    A filter by the lead then reads one short run of each page, and its steps take few bits.
    """
    gains = {key or "": KEY_GAIN}
    for name, kind in kinds.items():
        stored, _, (codes, *finer), *_ = columns[name]
        is_id = kind in (*INTEGERS, "VARCHAR") and name not in traffic.ranged and not finer
        if is_id and 0 < stored.codes <= len(codes) and (weight := traffic.weights.get(name)):
            counts = np.unique(codes[:: len(codes) // GLANCE + 1], return_counts=True)[1]
            bits = -np.average(np.log2(counts / counts.sum()), weights=counts)
            gains[name] = gains.get(name, 0.0) + weight * max(float(bits) - TREE_BITS, 0)
    best = max(gains, key=gains.__getitem__)
    return next((child for child, parent in traffic.parents.items() if parent == best), best)


def _into_leaves(
    order: Codes, columns: Mapping[str, Encoded], kinds: Mapping[str, str], traffic: Traffic
) -> Codes:
    rows, by = len(order), {name: traffic.weights.get(name, 0.0) for name in kinds}
    for child, parent in traffic.parents.items():  # a cut by one serves the other's filters too
        by[child], by[parent] = by[child] + by[parent], by[child] + by[parent]
    names = [name for name in by if by[name] > 0 and columns[name].stored.codes > 1]
    names = sorted(names, key=lambda name: -by[name])[:MOST_DIMENSIONS]
    sides = _sparse_sides([columns[name] for name in kinds])
    bins = np.empty((len(names) + len(sides), rows), np.uint8)
    asked, reaches = np.zeros((len(names), 2, BINS)), np.zeros(len(names))
    for d, name in enumerate(names):
        reaches[d] = _bin(columns[name], kinds[name], name in traffic.ranged, bins[d], asked[d])
    for d, side in enumerate(sides, len(names)):
        bins[d] = side
    weights = np.array([min(by[name], 0.95) for name in names], np.float64)
    starts = np.zeros(2 * rows // LEAST_ROWS + 2 ** (len(sides) + 1), np.uint32)
    scratch = np.empty(rows, np.uint32), np.empty(3 * len(starts), np.int64), np.empty(BINS, "i8")
    return starts[
        : _grow(
            bins, asked, reaches, weights, _DEPTHS, order, starts, *scratch, MOST_ROWS, LEAST_ROWS
        )
        + 1
    ]


def _sparse_sides(columns: list[Encoded]) -> list[np.ndarray]:
    rare, sparse = list[np.ndarray](), list[np.ndarray]()
    for stored, _, (codes, *_), *_ in columns:
        if len(codes) > stored.nulls > len(codes) / 3 and stored.codes > 16:
            is_rare = stored.nulls > (1 - RARE_SHARE) * len(codes)
            (rare if is_rare else sparse).append(codes != 0)
        elif stored.codes == 2:
            share = np.count_nonzero(side := codes == 2) / len(codes)
            rare += [side] if min(share, 1 - share) < RARE_SHARE else []
    return rare[:MOST_RARE] + sparse[:MOST_SPARSE]


def _bin(column: Encoded, kind: str, is_ranged: bool, out: Bytes, asked: Doubles) -> float:
    """Bins the rows, and gives the reach of the column's filters.

    They meet the bins from i to j in proportion to `asked[1, j] - asked[0, i] + reach`.
    """
    stored, codes = column.stored, column.planes[0]
    shift = max(stored.codes.bit_length() - 16, 0)
    few = codes[:: len(codes) // GLANCE + 1] >> shift
    counts = np.bincount(few, minlength=(stored.codes >> shift) + 1)
    seen = np.flatnonzero(counts)
    shares, reach, middle = counts[seen] / len(few), POINT_REACH, None
    day = (1 if kind == "DATE" else 1440 * minute_of(kind)) * (stored.form == m.WHOLE)
    if day:
        reach = WINDOW_DAYS * day / (stored.most - stored.least + 1)
    elif is_ranged or kind in FLOATS or kind.startswith("DECIMAL"):
        below = np.cumsum(shares).clip(LEAST_TAIL, 1 - LEAST_TAIL)
        odds = np.log(below / (1 - below)) / np.log(1 / LEAST_TAIL - 1)
        middle = 1 - HIGH_SHARE
        shares = np.diff(middle + odds * np.where(odds > 0, HIGH_SHARE, middle), prepend=0)
    else:  # small ids are asked for more often than their rows would suggest
        shares = (1 - FLAT_SHARE) * shares + FLAT_SHARE * np.sqrt(shares) / np.sqrt(shares).sum()
    bins = np.zeros(len(counts), np.uint8)
    bins[seen] = ((np.cumsum(shares) - shares / 2) * (BINS - 1)).clip(0, BINS - 1)
    bins = np.maximum.accumulate(bins)
    if day and reach < 2 * WINDOW_DAYS:  # windows often end at midnight
        ticks = float(stored.origin) + ((np.arange(len(bins)) << shift) - 1.0) * column.units[0]
        bins = np.maximum.accumulate(bins * (np.diff(np.floor(ticks / day), prepend=0) != 0))
    _look_up(bins, codes, shift, out)
    asked[1] = np.cumsum(np.bincount(bins[seen], shares, BINS))
    asked[0, 1:] = asked[1, :-1]
    if middle is not None:
        asked[:] = np.minimum(asked[0], middle), np.maximum(asked[1], middle)
    return reach


@compiled
def _sort_leaves(keys: Codes, starts: Codes, ends: Codes, scratch: Int64s, order: Codes) -> None:
    """Sorts all rows by key, and then deals them back to their leaves."""
    for i in range(len(keys)):
        ends[np.uint64(keys[i] + 1)] += 1
    for key in range(1, len(ends)):
        ends[key] += ends[key - 1]
    for leaf in range(len(starts) - 1):
        rows = order[starts[leaf] : starts[leaf + 1]]
        for i in range(len(rows)):
            key = keys[rows[i]]
            scratch[ends[key]] = leaf << 32 | rows[i]
            ends[key] += 1
    for i in range(len(scratch)):
        own = np.uint64(scratch[i] >> 32)
        order[starts[own]] = scratch[i]
        starts[own] += 1


@compiled
def _look_up(bins: Bytes, codes: Codes, shift: int, out: Bytes) -> None:
    for i in range(len(codes)):
        out[i] = bins[np.uint64(codes[i] >> shift)]


@compiled
def _grow(
    bins: Bytes,
    asked: Doubles,
    reaches: Doubles,
    weights: Doubles,
    depths: Doubles,
    order: Codes,
    starts: Codes,
    spare: Codes,
    stack: Int64s,
    counts: Int64s,
    most: int,
    least: int,
) -> int:
    """The stack has the end of each node that waits, and the next sparse column to part it by."""
    total, leaves, height, first = len(order), 0, 1, 0
    stack[0], stack[1] = total, len(weights)
    while height:
        end, sparse = stack[2 * height - 2], stack[2 * height - 1]
        rows = order[first:end]
        if len(rows) <= most:
            leaves, height, first = leaves + (end > first), height - 1, end
            starts[leaves] = end
            continue
        if sparse * total < len(bins):
            left = _part(bins[sparse * total :], 0, rows, spare)
            sparse += 1
        else:
            d, cut = _best_cut(bins, total, rows, asked, reaches, weights, depths, counts, least)
            left = _part(bins[d * total :], cut, rows, spare) if d >= 0 else 0
            if min(left, len(rows) - left) < least // 2:
                parts = (len(rows) + most - 1) // most
                left = len(rows) * (parts // 2) // parts
        stack[2 * height - 1] = sparse
        stack[2 * height], stack[2 * height + 1], height = first + left, sparse, height + 1
    return leaves


@helper
def _part(bins: Bytes, cut: Any, rows: Codes, spare: Codes) -> Any:
    """Puts first the rows whose bins are up to the cut, and keeps the order of each side."""
    left = right = np.uint64(0)
    for i in range(len(rows)):
        row = rows[i]
        is_right = np.uint64(bins[row] > cut)
        rows[left], spare[right] = row, row
        left, right = left + (is_right ^ np.uint64(1)), right + is_right
    for i in range(np.int64(right)):
        rows[left + np.uint64(i)] = spare[i]
    return np.int64(left)


@helper
def _best_cut(
    bins: Bytes,
    total: Any,
    rows: Codes,
    asked: Doubles,
    reaches: Doubles,
    weights: Doubles,
    depths: Doubles,
    counts: Int64s,
    least: Any,
) -> Any:
    size = min(128 + len(rows) // 64, 2048)
    stride, margin = len(rows) // size, max(4, least * size // len(rows))
    best, best_d, best_cut = 0.0, -1, 0
    for d in range(len(weights)):
        own, below, above = bins[d * total :], asked[2 * d * BINS :], asked[(2 * d + 1) * BINS :]
        low, high = BINS, 0
        for i in range(BINS):
            counts[i] = 0
        for i in range(size):
            found = own[rows[np.uint64(i * stride)]]
            counts[found] += 1
            low, high = min(low, found), max(high, found)
        whole, seen = above[high] - below[low], 0
        weight = weights[d] / (1 + reaches[d])
        worth = weight / (1 - weights[d] + weight * (whole + reaches[d]))
        for cut in range(low, high):
            seen += counts[cut]
            if counts[cut] and margin <= seen <= size - margin:
                share, left, right = (
                    seen / size,
                    above[cut] - below[low],
                    above[high] - below[cut + 1],
                )
                spared = whole - share * left - (1 - share) * right
                gain = worth * spared / depths[int(share * (len(depths) - 1))]
                if gain > best:
                    best, best_d, best_cut = gain, d, cut
    return best_d, best_cut
