"""Sorting a segment's rows into leaves, by a k-d tree that is grown for those very rows.

Readers prune by each leaf's bounds, so the tree is not kept, and no two segments need the same one.
Jobs are taken to filter each column independently, and each cut is the one that spares them the
most rows for its depth. Before those cuts, rows are parted by their sparse columns, so that most
leaves need no page of them.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np

from foresum.model.types import FLOATS
from foresum.native import Bytes, Codes, Doubles, Int64s, compiled, helper, include, on_demand
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.forms import Encoded, minute_of

on_demand(__name__)
include(__name__, m)

BINS, MOST_DIMENSIONS, GLANCE = 256, 12, 16_384
MOST_ROWS, LEAST_ROWS = m.LEAF_ROWS, m.LEAF_ROWS // 4
RARE_SHARE, MOST_RARE, MOST_SPARSE = 0.03, 6, 2
"""So many columns may part off their few unusual rows, and so many their many nulls."""
POINT_REACH, MEASURE_REACH, WINDOW_DAYS = 0.001, 1.0, 2
"""A filter is taken to cover this share of an id's values or of a measure's, or so many days."""
_SHARES = np.linspace(0, 1, 1025).clip(1e-4, 1 - 1e-4)
_DEPTHS = -_SHARES * np.log2(_SHARES) - (1 - _SHARES) * np.log2(1 - _SHARES)


def sort(
    rows: int, columns: Mapping[str, Encoded], kinds: Mapping[str, str], by: Mapping[str, float]
) -> tuple[Codes, Codes]:
    """Gives the rows in their order, and the place at which each leaf starts, with the end."""
    order = np.arange(rows, dtype=np.uint32)
    if rows <= MOST_ROWS:
        return order, np.array([0, rows][: 1 + bool(rows)], np.uint32)
    names = [name for name in by if name in kinds and by[name] > 0 < columns[name].stored.codes - 1]
    names = sorted(names, key=lambda name: -by[name])[:MOST_DIMENSIONS]
    sides = _sparse_sides([columns[name] for name in kinds])
    bins = np.empty((len(names) + len(sides), rows), np.uint8)
    asked, reaches = np.zeros((len(names), BINS + 1)), np.zeros(len(names))
    for d, name in enumerate(names):
        asked[d, 1:], reaches[d] = _bin(columns[name], kinds[name], bins[d])
    for d, side in enumerate(sides, len(names)):
        bins[d] = side
    weights = np.array([min(by[name], 0.95) for name in names], np.float64)
    starts = np.zeros(2 * rows // LEAST_ROWS + 2 ** (len(sides) + 1), np.uint32)
    scratch = np.empty(rows, np.uint32), np.empty(3 * len(starts), np.int64), np.empty(BINS, "i8")
    leaves = _grow(bins, asked, reaches, weights, _DEPTHS, order, starts, *scratch)
    return order, starts[: leaves + 1]


def _sparse_sides(columns: list[Encoded]) -> list[np.ndarray]:
    rare, sparse = list[np.ndarray](), list[np.ndarray]()
    for stored, _, (codes, *_), _ in columns:
        if len(codes) > stored.nulls > len(codes) / 3 and stored.codes > 16:
            is_rare = stored.nulls > (1 - RARE_SHARE) * len(codes)
            (rare if is_rare else sparse).append(codes != 0)
        elif stored.codes == 2:
            share = np.count_nonzero(side := codes == 2) / len(codes)
            rare += [side] if min(share, 1 - share) < RARE_SHARE else []
    return rare[:MOST_RARE] + sparse[:MOST_SPARSE]


def _bin(column: Encoded, kind: str, out: Bytes) -> tuple[Doubles, float]:
    """Bins the rows. Gives the share of filters that fall up to each bin, and their reach."""
    stored, codes = column.stored, column.planes[0]
    shift = max(stored.codes.bit_length() - 18, 0)
    few = codes[:: len(codes) // GLANCE + 1] >> shift
    shares = np.bincount(few, minlength=(stored.codes >> shift) + 1) / len(few)
    day = 1 if kind == "DATE" else 1440 * minute_of(kind)
    reach = MEASURE_REACH
    if day and stored.form == m.WHOLE:
        reach = WINDOW_DAYS * day / (stored.most - stored.least + 1)
    elif kind not in FLOATS and not kind.startswith("DECIMAL"):
        reach = POINT_REACH  # small ids are asked for more often than their rows would suggest
        shares = (shares + np.sqrt(shares) / np.sqrt(shares).sum()) / 2
    bins = ((np.cumsum(shares) - shares / 2) * (BINS - 1)).astype(np.uint8)
    if day and stored.form == m.WHOLE and reach < WINDOW_DAYS:  # windows often end at midnight
        ticks = float(stored.origin) + ((np.arange(len(bins)) << shift) - 1.0) * column.units[0]
        bins = np.maximum.accumulate(bins * (np.diff(ticks // day, prepend=0) != 0))
    _look_up(bins, codes, shift, out)
    return np.cumsum(np.bincount(bins, shares, BINS), dtype=np.float64), reach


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
) -> int:
    """The stack has the end of each node that waits, and the next sparse column to part it by."""
    total, leaves, height, first = len(order), 0, 1, 0
    stack[0], stack[1] = total, len(weights)
    while height:
        end, sparse = stack[2 * height - 2], stack[2 * height - 1]
        rows = order[first:end]
        if len(rows) <= MOST_ROWS:
            leaves, height, first = leaves + (end > first), height - 1, end
            starts[leaves] = end
            continue
        if sparse * total < len(bins):
            left = _part(bins[sparse * total :], 0, rows, spare)
            sparse += 1
        else:
            d, cut = _best_cut(bins, total, rows, asked, reaches, weights, depths, counts)
            left = _part(bins[d * total :], cut, rows, spare) if d >= 0 else 0
            if min(left, len(rows) - left) < LEAST_ROWS // 2:
                parts = (len(rows) + MOST_ROWS - 1) // MOST_ROWS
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
) -> Any:
    size = min(128 + len(rows) // 64, 2048)
    stride, margin = len(rows) // size, max(4, LEAST_ROWS * size // len(rows))
    best, best_d, best_cut = 0.0, -1, 0
    for d in range(len(weights)):
        own, below = bins[d * total :], asked[d * (BINS + 1) :]
        low, high = BINS, 0
        for i in range(BINS):
            counts[i] = 0
        for i in range(size):
            found = own[rows[np.uint64(i * stride)]]
            counts[found] += 1
            low, high = min(low, found), max(high, found)
        whole, seen = below[high + 1] - below[low], 0
        weight = weights[d] / (1 + reaches[d])
        worth = weight / (1 - weights[d] + weight * (whole + reaches[d]))
        for cut in range(low, high):
            seen += counts[cut]
            if counts[cut] and margin <= seen <= size - margin:
                share, left = seen / size, below[cut + 1] - below[low]
                spared = share * (whole - left) + (1 - share) * left
                gain = worth * spared / depths[int(share * (len(depths) - 1))]
                if gain > best:
                    best, best_d, best_cut = gain, d, cut
    return best_d, best_cut
