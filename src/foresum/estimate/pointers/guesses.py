"""Where in the table a group's rows are thought to lie, by the ranking sample.

A guess is a share of the group's total for each row, which is the same through a run of chunks.
A term may have a *guide*: a column whose known totals say how much each chunk's rows count for.
Runs are parted, and guides are taken, only where the sample clearly says so, as noise in a guess
adds to the variance. No bound rests on a guess being good.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from scipy.special import xlogy

from foresum.estimate.gamma import Flags, Floats

LEAST_EVIDENCE = 5.0
"""The logarithm of the likelihood ratio at which a run is parted."""
GUIDE_EVIDENCE = 2.0
"""The same, at which a term takes a guide."""
MOST_RUNS = 48
GUESS_REACH, TICKET_REACH = 0.7, 3.0
"""A run ends at a sampled row, and the true one some way beyond. These are in gaps between rows."""


class Guesses(NamedTuple):
    shares: Floats
    """Group × chunk."""
    tickets: Floats
    """By chunk, each row's hazard at an effort of 1. It is at least any group's share."""

    def packed(self) -> pa.Table:
        values = np.append(self.shares, self.tickets)
        starts = np.flatnonzero(np.diff(values, prepend=-1))
        return pa.table({"value": values[starts], "length": np.diff(starts, append=len(values))})

    @classmethod
    def unpacked(cls, runs: pa.Table, chunks: int) -> "Guesses":
        values = np.repeat(runs["value"].to_numpy(), runs["length"].to_numpy()).reshape(-1, chunks)
        return cls(values[:-1], values[-1])


def guess(hits: Floats, rows: Floats, holds: Flags) -> Guesses:
    """`hits` is in sampled rows. It is group × chunk, as is whether a chunk may hold the group."""
    shares, tickets = np.zeros((2, *hits.shape))
    for g, own in enumerate(holds):
        room = np.concatenate([[0], np.cumsum(rows * own)])
        seen = np.concatenate([[0], np.cumsum(hits[g] * own)])
        if not seen[-1]:
            seen = room
        edges = _edges(seen, room)
        shares[g], tickets[g] = (
            _spread(seen, room, edges, reach) * own for reach in (GUESS_REACH, TICKET_REACH)
        )
    whole = np.maximum(shares @ rows, 1e-300)[:, None]
    return Guesses(shares / whole, (tickets / whole).max(axis=0))


def best_guide(hits: Floats, rows: Floats, holds: Flags, totals: dict[str, Floats]) -> str | None:
    """The column whose totals by chunk make these hits likelier than the `rows` do, if any."""

    def fit(sizes: Floats) -> float:
        own = hits * holds
        return float(
            xlogy(own.sum(axis=0), sizes).sum() - xlogy(own.sum(axis=1), holds @ sizes).sum()
        )

    least = fit(rows) + GUIDE_EVIDENCE
    better = {name: own for name, sizes in totals.items() if (own := fit(sizes)) > least}
    return max(better, key=better.__getitem__, default=None)


def _edges(seen: Floats, room: Floats) -> list[int]:
    """Both are running totals. Binary segmentation, for counts that are Poisson's."""
    hit = np.flatnonzero(np.diff(seen))
    cuts, edges = np.union1d(hit, hit + 1), [0, len(seen) - 1]
    runs = [(0, len(seen) - 1)]

    def fit(start: np.ndarray | int, end: np.ndarray | int) -> Floats:
        count = np.maximum(seen[end] - seen[start], 0)
        found: Floats = xlogy(count, count / np.maximum(room[end] - room[start], 1))
        return found

    while runs and len(edges) <= MOST_RUNS:
        start, end = runs.pop(0)
        within = cuts[(room[start] < room[cuts]) & (room[cuts] < room[end])]
        gains = fit(start, within) + fit(within, end) - fit(start, end)
        if gains.max(initial=0) > LEAST_EVIDENCE:
            edges.append(cut := int(within[gains.argmax()]))
            runs += [(start, cut), (cut, end)]
    return sorted(edges)


def _spread(seen: Floats, room: Floats, edges: list[int], reach: float) -> Floats:
    """By chunk, the greatest density of the runs that reach its middle."""
    density, middles = np.zeros(len(seen) - 1), (room[:-1] + room[1:]) / 2
    for start, end in pairwise(edges):
        if (count := seen[end] - seen[start]) > 0:
            gap = (room[end] - room[start]) / count
            low, high = middles.searchsorted([room[start] - reach * gap, room[end] + reach * gap])
            density[low:high] = np.maximum(density[low:high], 1 / gap)
    return density
