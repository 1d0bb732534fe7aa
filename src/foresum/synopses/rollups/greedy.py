"""Picking rollups and their measures by gain for each byte, within a budget.

A job's cost is the square root of the share of a full scan that it still needs. That lies between
the pool's load, which a few long jobs decide, and the time that most analysts wait.

A move adds a rollup, or measures or keys to one that has been picked, and the best move is made
until the budget is spent. A rollup that later picks have made nearly useless then gives its bytes
back.
"""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from itertools import chain
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from foresum.model.synopses.rollup import Demand, Measure, Way
from foresum.synopses.rollups.survey import KEY_BYTES, ROW_BYTES

Floats = npt.NDArray[np.float64]
Measures = frozenset[Measure]

TOLLS = (0.5, 3.0)
"""Only so many rollups are built, so each new one is charged some more bytes than it has, or specks
would take every place. These are the charges that are tried, as shares of an even part."""
LEAST_GAIN = 0.002
"""A rollup must save this share of all jobs' cost, to be worth its build."""


class Shape(NamedTuple):
    """A rollup, but for its measures."""

    keys: frozenset[str]
    bucketed: str
    width: int


Picks = dict[Shape, Measures]


class Prices(NamedTuple):
    """Each is a share of a scan of all the table's files."""

    fixed: float
    """Any job costs this, and as much again if it scans any file."""
    unaided: float
    """A job over the whole table costs this if no rollup serves it."""
    reads: Mapping[Shape, float]
    """A read of a whole rollup costs this."""
    row_bytes: float = ROW_BYTES
    """This alone is no share, but what a stored row takes beside its keys and measures."""
    calls: float = 0.0
    """A job that no rollup serves costs this too, however little it reads."""


@dataclass
class _Candidate:
    jobs: npt.NDArray[np.intp]
    """The places of the demands that it could serve. The next two go with them."""
    costs: Floats
    need: npt.NDArray[np.intp]
    """A place in `needs`."""
    needs: list[Measures]
    sizes: dict[Measure, float]
    base: float
    """These two are in bytes for each row of the table."""

    def size(self, measures: Measures) -> float:
        return self.base + sum(self.sizes[measure] for measure in measures)

    def serves(self, measures: Measures) -> npt.NDArray[np.bool_]:
        """Says for each of its jobs whether these would do."""
        return np.array([need <= measures for need in self.needs], bool)[self.need]


class Chooser:
    def __init__(
        self,
        weights: Mapping[Demand, float],
        ratios: Mapping[Shape, float],
        measures: Mapping[Measure, tuple[float, float]],
        overhead: float,
        prices: Prices,
    ) -> None:
        """`measures` gives bytes and fill. `overhead` is any rollup's, for a table's row."""
        demands, self._prices = list(weights), prices
        self._weights = np.array(list(weights.values()))
        self._is_asked = np.array([bool(demand.table) for demand in demands])
        self._shares = np.array([demand.share for demand in demands])
        self._unaided = np.sqrt(self._shares * prices.unaided + prices.calls + 2 * prices.fixed)
        self._keys, self._key_of = _numbered([frozenset(demand.keys) for demand in demands])
        self._aggregates, self._aggregates_of = _numbered([d.aggregates for d in demands])
        self._left = {
            bucket: np.array([_left(demand, *bucket) for demand in demands])
            for bucket in {shape[1:] for shape in ratios}
        }
        self._candidates = {
            shape: self._candidate(shape, ratio, measures, overhead)
            for shape, ratio in ratios.items()
        }

    def cost(self, picks: Mapping[Shape, Measures]) -> float:
        return float(self._weights @ self._costs(picks))

    def cost_of_traffic(self, picks: Mapping[Shape, Measures]) -> float:
        """It leaves out the jobs that are only guessed from the columns."""
        return float((self._weights * self._is_asked) @ self._costs(picks))

    def saving(self, picks: Mapping[Shape, Measures], shape: Shape, least_ratio: float) -> float:
        """The work that one of the picks saves, in the jobs that it makes so many times cheaper."""
        others = {each: measures for each, measures in picks.items() if each != shape}
        before, after = self._costs(others) ** 2, self._costs(picks) ** 2
        return float(self._weights @ ((before - after) * (before >= least_ratio * after)))

    def size(self, picks: Mapping[Shape, Measures]) -> float:
        return sum(self._candidates[shape].size(measures) for shape, measures in picks.items())

    def choose(self, budget: float, most: int) -> Picks:
        """The most useful first. `budget` is in bytes for each row of the table."""
        tries = [self._fill(budget, most, toll * budget / most) for toll in TOLLS]
        picks = min(tries, key=self.cost)
        losses = self._losses(picks)
        return dict(sorted(picks.items(), key=lambda p: -losses[p[0]] / self.size(dict([p]))))

    def _fill(self, budget: float, most: int, toll: float) -> Picks:
        picks: Picks = {}
        least = LEAST_GAIN * self.cost({})
        for _ in range(3):
            while move := self._best_move(picks, budget - self.size(picks), most, least, toll):
                picks = move
            while picks and min((losses := self._losses(picks)).values()) < least:
                del picks[min(losses, key=losses.__getitem__)]
        return picks

    def _losses(self, picks: Picks) -> dict[Shape, float]:
        now = self.cost(picks)
        return {s: self.cost({t: m for t, m in picks.items() if t != s}) - now for s in picks}

    def _costs(self, picks: Mapping[Shape, Measures]) -> Floats:
        costs: Floats = self._unaided.copy()
        for shape, measures in picks.items():
            each = self._candidates[shape]
            served = each.serves(measures)
            jobs = each.jobs[served]
            costs[jobs] = np.minimum(costs[jobs], each.costs[served])
        return costs

    def _best_move(self, picks: Picks, room: float, most: int, least: float, toll: float) -> Picks:
        """Gives the picks after the move that gains most for each byte, or none."""
        costs = self._costs(picks)
        moves = chain(
            self._additions(picks, costs, room, most, least, toll),
            self._widenings(picks, costs, room, least),
        )
        return max(moves, default=(0.0, {}), key=lambda move: move[0])[1]

    def _additions(
        self, picks: Picks, costs: Floats, room: float, most: int, least: float, toll: float
    ) -> Iterator[tuple[float, Picks]]:
        for shape, each in self._candidates.items():
            is_new = shape not in picks
            if is_new and (len(picks) >= most or each.base > room):
                continue
            saved = self._weights[each.jobs] * np.maximum(costs[each.jobs] - each.costs, 0)
            gains = np.bincount(each.need, saved, len(each.needs))
            measures = picks.get(shape, frozenset())
            spent, gain = 0.0 if is_new else each.size(measures), 0.0
            extras = [each.size(need - measures) - each.base + 1e-9 for need in each.needs]
            for place in np.argsort(-gains / extras)[: np.count_nonzero(gains)]:
                more = measures | each.needs[place]
                if (size := each.size(more) - spent) <= room:
                    measures, gain = more, gain + gains[place]
                    if gain >= least or not is_new:
                        yield gain / (size + toll * is_new + 1e-9), picks | {shape: measures}

    def _widenings(
        self, picks: Picks, costs: Floats, room: float, least: float
    ) -> Iterator[tuple[float, Picks]]:
        """A pick gives its place and its measures to a rollup with more keys, or finer buckets."""
        now = float(self._weights @ costs)
        for old, measures in picks.items():
            others = {shape: own for shape, own in picks.items() if shape != old}
            without, freed = self._costs(others), self._candidates[old].size(measures)
            lost = float(self._weights @ without) - now
            for shape, each in self._candidates.items():
                if shape in picks or not _is_within(old, shape):
                    continue
                if (size := each.size(measures) - freed) <= room:
                    saved = np.maximum(without[each.jobs] - each.costs, 0) * each.serves(measures)
                    if (gain := self._weights[each.jobs] @ saved - lost) >= least / 4:
                        yield gain / max(size, 1e-9), others | {shape: measures}

    def _candidate(
        self,
        shape: Shape,
        ratio: float,
        measures: Mapping[Measure, tuple[float, float]],
        overhead: float,
    ) -> _Candidate:
        sizes = {m: size * min(ratio, 2 * filled) for m, (size, filled) in measures.items()}
        wanted = [_need(aggregates, shape.keys, sizes) for aggregates in self._aggregates]
        needs, need_of = _numbered([need or frozenset() for need in wanted])
        fits = np.array([keys <= shape.keys for keys in self._keys])[self._key_of]
        fits &= np.array([need is not None for need in wanted])[self._aggregates_of]
        jobs = np.flatnonzero(fits)
        left, shares = self._left[shape[1:]][jobs], self._shares[jobs]
        fixed, read = self._prices.fixed, self._prices.reads[shape]
        work = fixed + left + fixed * (left > 0) + np.maximum(shares - left, 0) * read
        base = overhead + ratio * (self._prices.row_bytes + KEY_BYTES * len(shape.keys))
        need = need_of[self._aggregates_of[jobs]]
        return _Candidate(jobs, np.sqrt(work), need, needs, sizes, base)


def _is_within(shape: Shape, wider: Shape) -> bool:
    has_buckets = shape.bucketed in ("", wider.bucketed) and wider.width <= shape.width
    return has_buckets and shape.keys <= wider.keys


def left_by(demand: Demand, shape: Shape, measures: Measures) -> float:
    """The share of the table that a job must read elsewhere, beside such a rollup."""
    has_keys = shape.keys.issuperset(demand.keys)
    is_able = has_keys and _need(demand.aggregates, shape.keys, measures) is not None
    return _left(demand, *shape[1:]) if is_able else demand.share


def _need(
    aggregates: tuple[tuple[Way, ...], ...], keys: frozenset[str], sizes: Collection[Measure]
) -> Measures | None:
    """The measures with which a rollup by these keys would serve. Shared ones are preferred."""
    need = set()
    for ways in aggregates:
        able = [w for w in ways if keys.issuperset(w.keys) and w.measure in (None, *sizes)]
        if not able:
            return None
        if all(way.measure for way in able):
            need.add(max(able, key=lambda way: len(way.keys)).measure)
    return frozenset(filter(None, need))


def _left(demand: Demand, bucketed: str, width: int) -> float:
    return min(left for name, most, left in demand.left if name in ("", bucketed) and width <= most)


def _numbered(items: list) -> tuple[list, npt.NDArray[np.intp]]:  # type: ignore[type-arg]
    """The distinct ones, and each item's place among them."""
    places: dict[object, int] = {}
    numbers = [places.setdefault(item, len(places)) for item in items]
    return list(places), np.array(numbers, np.intp)
