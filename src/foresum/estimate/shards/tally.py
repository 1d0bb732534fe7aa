"""The totals and variances that batches of shards give.

The counted shards are a simple random sample of those that are not swollen. A batch of k shards has
k times one shard's variance, so batches of any sizes estimate it. That estimate has few degrees of
freedom, and a job stops at the first wave in which it happens to be small. So it is raised to
Student's equivalent or to its own upper confidence limit, whichever is more.
"""

from copy import copy
from math import exp, log
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from scipy.special import chdtri, ndtr, stdtrit

from foresum.estimate import gamma
from foresum.estimate.cells import Cells
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.measure import key_names
from foresum.estimate.quantiles import Bins, Distribution
from foresum.estimate.question import Question
from foresum.estimate.reach import Room
from foresum.estimate.shards.digests import total_names
from foresum.estimate.shards.reach import KeyReach
from foresum.estimate.tally import Scanned, Tally, floats
from foresum.estimate.terms import COUNT, ROWS

FIRST_WAVE, FIRST_SHARE = 8, 1 / 8
"""A first wave has at least so many shards, and beyond that at most this share of them."""
LUCKY, LUCKY_LATER = 0.15, 0.05
"""The estimated variance is taken to be as low as it is this often. A job that has more batches
than a first wave may have gone on only because that wave was lucky."""
SECOND_LOOK = 1.15
"""A count of keys needs no estimate of its variance. But if a first wave is ready only when it has
too many keys, the next has a second chance to miss. So its variance is raised so many times."""
MOST_RATE = 2.0
"""The bounds allow for about three times τ, so up to this rate they still allow for a whole key."""
HEAVY_SCORE = 5.0
"""The heavy ids of a group are bounded at this score, so that this bound all but never misses."""
CANCELLED = 100
"""A batch does not tell how much of a signed total has cancelled. It is taken to be so many
deviations, at which a gamma variable is all but normal."""


class Sample(NamedTuple):
    """Digests of disjoint batches of shards."""

    digests: list[pa.Table]
    sizes: Floats
    """By batch, how many shards it has. A batch of swollen shards has 0, as it is no sample."""
    frame: Flags
    """By shard, whether the sample stands for it."""
    heavy_ids: int
    unread_keys: int
    """So many keys are in no shard. All the terms must then be counts."""
    is_tight: bool = True
    """If not, τ is as 0.5.0 had it, so that its snapshots can be recomputed."""
    second_look: float = SECOND_LOOK


def may_be_first(shards: float, total: int) -> bool:
    """Whether a first wave can have so many."""
    return shards <= max(FIRST_WAVE, FIRST_SHARE * total)


class ShardTally(Tally):
    def __init__(
        self, question: Question, scanned: Scanned, sample: Sample, reach: KeyReach, live: Flags
    ) -> None:
        engine, plan, terms = question.engine, question.plan, question.terms
        self._sizes, self._frame = sample.sizes, int(sample.frame.sum())
        self._is_tight, self._second_look = sample.is_tight, sample.second_look
        self._total = len(sample.frame)
        self._scale = self._frame / sample.sizes.sum()
        self._weights = np.where(sample.sizes > 0, self._scale, 1)
        self._share, self._freedom = 1 / self._scale, int(np.count_nonzero(sample.sizes)) - 1
        """These two are the sample's own, unless the tally is `foreseen`."""
        rows, batches, cuts = _stacked(sample.digests)
        self.is_cut = bool(cuts)
        cells = Cells(engine, terms, question.table, key_names(plan), [(0, rows)])
        cells.depth = batches
        self._overall, everything = reach.overall(sample.frame), np.ones(len(cells.table), np.bool_)
        axes = question.axes if plan.keys else []
        super().__init__(engine, plan, scanned, cells, everything, self._room(live), axes)

        is_total = cells.table["sure0"].is_valid().to_numpy()[self.cells]
        at, self._group = self.cells[is_total], self.group_of_cell[is_total]
        self._batch = cells.depth[at]
        self._reach = reach.by_group(sample.frame, self.exact)
        self._slacks = dict[int, Floats]()
        self._hidden = np.array([self._cut(cuts, f"sure{t}") for t in range(len(terms.totals))])
        """Term × (total, deviation) × group, for what the digests left out."""
        self._totals, residuals, sizes = [], [], self._sizes[self._batch]
        for t in range(len(terms.totals)):
            has_ids = f"heavy{t}" in cells.table.column_names
            heavy = floats(cells.table[f"heavy{t}"], 0)[at] if has_ids else np.zeros(1)
            light = cells.moments[f"sure{t}"][at] - heavy
            own = np.where(sizes > 0, light, 0)
            self._totals.append(self._by_group(own) * self._scale)
            swollen = self._by_group(np.where(sizes > 0, 0, light))
            self.known[t] = self.subtotals[t] + swollen
            expected = sizes * self._totals[t][self._group] / self._frame
            residuals.append((own - expected) / np.sqrt(np.maximum(sizes, 1)))
            if sample.unread_keys:
                self._slacks[t] = sample.unread_keys * self._reach[t, 0] / 2 * self.domain.is_open
                self.known[t] += self._slacks[t]
            if has_ids:
                self._add_ids(t, heavy, self._cut(cuts, f"heavy{t}")[0], sample.heavy_ids)
        absent = self._sizes.sum() - self._by_group(sizes)
        self._spreads = {}
        """By pair of terms, the covariance between shards, times their number."""
        for s, t in (*terms.pairs, *((t, t) for t in range(len(terms.totals)))):
            zeros = absent * self._totals[s] * self._totals[t] / self._frame**2
            squares = self._by_group(residuals[s] * residuals[t]) + zeros
            self._spreads[s, t] = squares * self._frame / self._freedom
        self._distributions, self._deviations = self.distributions, np.zeros(self.size)
        self._set_moments(np.ones(self.size))

    def at(self, z: Floats) -> "ShardTally":
        scores, places = np.unique(np.maximum(z, 0.1), return_inverse=True)
        student = (stdtrit(self._freedom, ndtr(-scores)) / scores) ** 2
        lucky = LUCKY if self._freedom < FIRST_WAVE else LUCKY_LATER
        unlucky = self._freedom / chdtri(self._freedom, 1 - lucky)
        tally, caution = copy(self), np.maximum(student, unlucky)[places]
        tally._set_moments(caution)
        tally._deviations = z * np.sqrt(caution * (1 + 1 / self._freedom))
        return tally

    def foreseen(self, shards: int, batches: int) -> "ShardTally":
        """Gives the tally that so many shards would, if they were like these. It bounds nothing."""
        tally = copy(self)
        tally._share, tally._freedom = shards / self._frame, batches - 1
        tally.room = tally._room(self.room.live)
        tally.tau = tally.room.taus[:, :, 0]
        return tally

    def covariance(self, s: int, t: int) -> Floats:
        """Terms that meet must keep in step, so their variances are as the batches gave them."""
        if s == t and self.terms.is_alone(t):
            return super().covariance(t, t)
        return self.moments[f"cov{min(s, t)}_{max(s, t)}"]

    def group_tau(self, t: int) -> Floats:
        return np.asarray(self._reach[t] / self._rate)

    def most_unseen(self) -> float:
        """A group that is smaller than τ is within its bounds anyway, and few can be larger."""
        sizes = (
            np.abs(x).sum() / self.group_tau(t)[:, -1].max() for t, x in enumerate(self._totals)
        )
        return float(np.fmin(np.nanmax([0, *sizes]), super().most_unseen()))

    def slack(self, t: int) -> Floats | float:
        """What digests left out of a group could have moved its total, and widened its bounds."""
        total, deviation = self._hidden[t]
        deviation = deviation if self._overall[t, 1] else deviation / 2
        hidden = np.fmin(total + self._deviations * deviation, np.inf)
        return np.asarray(self._slacks.get(t, 0.0) + hidden)

    @property
    def _rate(self) -> float:
        """Some keys are all missed with a chance of at most exp(-rate × their number).

        τ is a key's reach over this rate, which is the share of the shards while that is small.
        """
        if not self._is_tight:
            return float(self._share)
        return -log(max(1 - self._share, exp(-MOST_RATE)))

    def _room(self, live: Flags) -> Room:
        tau, none = self._overall / self._rate, np.zeros_like(self._overall)
        most = np.where(tau.any(axis=1, keepdims=True) & (tau == 0), 0, np.inf)
        return Room(tau[:, :, None], none + np.inf, none, most, none[:, 0], 1, live)

    def _by_group(self, amounts: Floats) -> Floats:
        return np.bincount(self._group, amounts, self.size).astype(np.float64, copy=False)

    def _cut(self, cuts: dict[str, Floats], name: str) -> Floats:
        """Gives by group the most that the digests which left it out would have added, and the
        root of the sum of their squares."""
        if not self.is_cut:
            return np.zeros((2, self.size))
        amounts = self._weights * cuts[name]
        is_whole = self._by_group(amounts[self._batch] > 0) == np.count_nonzero(amounts)
        missing = [x.sum() - self._by_group(x[self._batch]) for x in (amounts, amounts**2)]
        total, squares = np.where(is_whole, 0, np.maximum(np.fmin(missing, np.inf), 0))
        return np.array([total, np.sqrt(squares)])

    def _add_ids(self, t: int, heavy: Floats, hidden: Floats, listed: int) -> None:
        """Adds the ids that may also lie in other units: heavy ones, and those of other chunks.

        A heavy id is met at least as often as a light one. The middle of the range is taken.
        """
        fewest = np.zeros(self.size)
        np.maximum.at(fewest, self._group, heavy)
        scaled = self._by_group(heavy * self._weights[self._batch]) + hidden
        most = gamma.upper(scaled, scaled * self._scale, self._scale, np.array(HEAVY_SCORE))
        most = np.maximum(np.minimum(most, listed), fewest) + self.subtotals[t]
        self.known[t] = self.known[t] - self.subtotals[t] + (fewest + most) / 2
        self._slacks[t] = (most - fewest) / 2

    def _set_moments(self, caution: Floats) -> None:
        odds, self.moments = 1 / self._share - 1, dict(self.moments)
        for (s, t), spread in self._spreads.items():
            self.moments[f"cov{s}_{t}"] = odds * caution * spread
            if s == t:
                self.moments |= self._sides(t, odds * self._within_reason(t, caution * spread))
        self.distributions = {i: x.scaled(odds * caution) for i, x in self._distributions.items()}

    def _within_reason(self, t: int, spread: Floats) -> Floats:
        """The spread is the sum of each key's square. That is least if all rows add alike, though a
        few batches may tie by chance. A key also adds at most its reach, so a distinct count needs
        no estimate."""
        total = self._totals[t]
        is_count = self.terms.totals[t].power == COUNT
        least = np.nan_to_num(total if is_count else total**2 / self._totals[ROWS], posinf=0)
        if not self.terms.is_alone(t) or self._overall[t, 1]:
            return np.asarray(np.maximum(spread, least))
        is_first = may_be_first(round(self._share * self._frame), self._total)
        raised = self._second_look if is_first else 1
        most = total * self._reach[t, 0] * raised
        return np.asarray(np.fmin(np.maximum(spread, least * raised), most))

    def _sides(self, t: int, variance: Floats) -> dict[str, Floats]:
        total = self._totals[t]
        if not self._overall[t, 1]:
            return {f"up{t}": total, f"upvar{t}": variance}
        cancelled = CANCELLED * np.nan_to_num(np.sqrt(self._spreads[t, t] * self._scale), posinf=0)
        up, down = cancelled + np.maximum([total, -total], 0)
        return {f"up{t}": up, f"down{t}": down} | {
            f"{side}var{t}": variance / 2 for side in ("up", "down")
        }

    def _sampled_bins(self, i: int, cells: Cells, is_own: Flags) -> Bins:
        """A group has bins only if every batch that met it gave them. Any other gets one bin of
        open variance, and so open bounds."""
        at, group = self.cells[is_own], self.group_of_cell[is_own]
        least, most, mass = (floats(cells.table[x], 0)[at] for x in ("least", "most", "mass"))
        batch = cells.depth[at]
        bins = Bins(group, least, most, mass * self._weights[batch], 0 * mass).merged()
        middle = Distribution(bins, self.size).value(self.plan.aggregates[i].quantile or 0.0)
        sides = least <= middle[group], most < middle[group]
        effect = np.fmax(*(self._clustering(group, batch, mass, side) for side in sides))
        counted = self.moments[f"sure{self.terms.of[i][COUNT]}"]
        lacking = np.flatnonzero(np.bincount(group, mass, self.size) < counted)
        ends = np.full(len(lacking), np.inf)
        blanks = Bins(lacking, ends, ends, np.zeros(len(lacking)), ends)
        bins = bins._replace(variance=bins.mass * np.fmax(effect, 1)[bins.group])
        return Bins._make(map(np.concatenate, zip(bins, blanks, strict=True)))

    def _clustering(self, group: Places, batch: Places, mass: Floats, is_below: Flags) -> Floats:
        """Gives by group how many times more the share of values below a point varies between
        batches than it would if each row were drawn alone."""
        shape, is_drawn = (self.size, len(self._sizes)), self._sizes > 0
        below, whole = (
            np.bincount(group * shape[1] + batch, x, shape[0] * shape[1]).reshape(shape)[
                :, is_drawn
            ]
            for x in (mass * is_below, mass)
        )
        share = below.sum(axis=1) / whole.sum(axis=1)
        squares = ((below - share[:, None] * whole) ** 2 / self._sizes[is_drawn]).sum(axis=1)
        alone = whole.sum(axis=1) * share * (1 - share) / self._sizes.sum()
        return np.asarray(squares / self._freedom / alone)


def _stacked(digests: list[pa.Table]) -> tuple[pa.Table, Places, dict[str, Floats]]:
    """Gives all their rows, the batch of each, and by total the most that each batch left out."""
    rows = pa.concat_tables(digests, promote_options="default")
    batches = np.repeat(np.arange(len(digests)), list(map(len, digests)))
    if "is_cut" not in rows.column_names:
        return rows, batches, {}
    is_cut, rows = (
        rows["is_cut"].is_valid().to_numpy(),
        rows.drop_columns("is_cut").combine_chunks(),
    )
    marks = rows.filter(is_cut)
    cuts = {
        name: np.asarray(np.bincount(batches[is_cut], marks[name], len(digests)), np.float64)
        for name in total_names(rows)
    }
    return rows.filter(~is_cut), batches[~is_cut], cuts
