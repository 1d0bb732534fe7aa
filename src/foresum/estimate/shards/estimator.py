"""One job's estimator over shards. It does no input or output, and keeps nothing between waves."""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec import Struct

from foresum import fold
from foresum.engine import Engine
from foresum.estimate.answer import Findings, Verdict, judge, no_rows
from foresum.estimate.choice import Choice
from foresum.estimate.domain import Axis
from foresum.estimate.estimator import Estimate
from foresum.estimate.evidence import places
from foresum.estimate.gamma import Flags
from foresum.estimate.pointers.outlook import cost_of_pointers
from foresum.estimate.prices import reading_cpu
from foresum.estimate.question import Question
from foresum.estimate.ranges import blurred_from, exactly, outward
from foresum.estimate.reach import Design
from foresum.estimate.shards.digests import as_totals, key_counts
from foresum.estimate.shards.reach import KeyReach
from foresum.estimate.shards.significance import best_scores
from foresum.estimate.shards.tally import SECOND_LOOK, Sample, ShardTally, may_be_first
from foresum.estimate.tally import Contest, Scanned, floats, is_number
from foresum.estimate.terms import COUNT, aggregates_in
from foresum.model.codec import ChunkSet, encode
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.synopses.shards import Shards
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.model.units import shards_in
from foresum.scan.columns import value_numbers

MOST_SHARE, MOST_LATER = 0.5, 0.95
"""A job that needs more of its shards to be ready had better count them all. One that has gone on
past its first wave seldom gives up, or the runs that were ready would be just the lucky ones."""
LATE_SHARE, LATE_HOPE = 0.75, 2
"""A slow job that counts them all is estimated once more at this share, unless its bounds are then
forecast to be over so many times too wide. A forecast from a few shards is that rough."""
NEW_BATCHES = 8
"""A further wave comes in at least so many batches."""
LEAST_WORKERS = 32
"""A wave may call so many workers at a time, whatever the size of their digests."""
HOPE = 1.5
"""The rate that the row samples need is overstated, by up to about so many times."""
MARGIN = 1.12
"""A wave is sized for bounds that are so many times narrower than is needed."""
MOST_TRIALS = 3


class ShardBasis(Struct, frozen=True, tag="shards"):
    """What an estimate was made from, besides the scanned chunks."""

    batches: list[ChunkSet]
    """Each has the numbers of the shards that had one digest."""
    first: ChunkSet
    """These shards were chosen for their facts, and so are no part of the sample."""
    is_tight: bool = False
    """0.5.0's bounds allowed more for an unseen key, and nothing for a second look."""


class Forecast(NamedTuple):
    """What would make the job ready. It steers the reads, and no bound rests on it."""

    shards: int = 0
    """So many more shards would. Zero says that no wave is worth asking for."""
    samples: tuple[float, float] = (math.inf, math.inf)
    """The row samples or their pointers would, for so many seconds of a core and so many bytes."""
    late: int = 0
    """If no wave is worth waiting for, so many more shards still might."""
    dear: int = 0
    """So many more should, though they are over half. That pays where the pool's time is dear."""


class ShardEstimator(Question):
    @np.errstate(all="ignore")
    def __init__(
        self,
        engine: Engine,
        plan: Plan,
        request: Request,
        table: Table,
        synopsis: Synopsis | None,
        lookups: dict[str, pa.Table],
        catalog: Shards,
        chunks: ChunkSet,
        is_tight: bool = True,
    ) -> None:
        """The job counts `chunks` from the shards of `catalog`."""
        super().__init__(
            engine, as_totals(plan, catalog.sharding), request, table, synopsis, lookups
        )
        self._scanned_plan, self._catalog, self._chunks = plan, catalog, chunks
        self._synopsis, self._is_tight = synopsis, is_tight
        self._live = live = np.zeros(len(table.ids), np.bool_)
        live[places(table, chunks)] = True
        # A stride says that groups share sampling units, as they do in a probe.
        self._design = Design(live, np.zeros(len(live)), np.ones(len(live)))
        self._once = [self.terms.of[i][COUNT] for i in key_counts(plan, catalog.sharding)]
        self._key_reach = KeyReach(self, catalog, chunks, live, self._once, is_tight)

    @np.errstate(all="ignore")
    def estimate(
        self, exact: Run, digests: list[Run], first: ChunkSet, unread_keys: int = 0
    ) -> tuple[Estimate, Forecast]:
        """`exact` must cover every chunk that is neither pruned nor read from shards.

        The digests are of disjoint batches, and all of `first` are in batches of their own. The
        other shards must be in at least two, and have been chosen without regard to their rows.
        """
        batches = [shards_in(each.chunks) for each in digests]
        frame, unread = np.ones((2, self._catalog.sharding.count), np.bool_)
        frame[list(first)], unread[ChunkSet().union(*batches).to_array()] = False, False
        sizes = np.array([len(batch - first) for batch in batches], np.float64)
        heavy = len(self._catalog.sharding.heavy) // 4
        states = [each.state for each in digests]
        sample = Sample(states, sizes, frame, heavy, unread_keys, self._is_tight, self._second_look)
        scanned = self._exact_part(exact)
        tally = ShardTally(self, scanned, sample, self._key_reach, self._live)
        tally.contests = {
            i: self._contest(i, tally, unread | tally.is_cut)
            for i, aggregate in enumerate(self.plan.aggregates)
            if aggregate.function in ("min", "max")
        }
        verdict, forecast = self._judge(tally), Forecast()
        if tally.is_cut and self.plan.has_windows:
            verdict = no_rows(self.plan, "").in_part()
        elif scanned.is_closed:
            verdict = verdict.in_part()
        elif verdict.findings and not verdict.answer.ready:
            known = tally, sample, verdict.shortfall, (like := verdict.findings.choice)
            more = self._more_shards(*known, MOST_SHARE)
            late = 0 if more else self._late_shards(tally, sample, like)
            dear = late and self._more_shards(*known, LATE_SHARE)
            rate = self._sample_rate(tally, verdict.findings)
            forecast = Forecast(more, self._sample_cost(rate, len(like.headline)), late, dear)
        basis = encode(ShardBasis(batches, first, self._is_tight))
        return Estimate(
            verdict.answer, self._chunks, basis, not verdict.answer.ready, verdict.shortfall
        ), forecast

    @property
    def _second_look(self) -> float:
        return SECOND_LOOK if self._is_tight else 1.0

    @cached_property
    def axes(self) -> list[Axis]:
        """A top N of ids does without them: few ranges of ids have no gaps, and they are dear."""
        plan = self.plan
        has_ids = any(key.type in ("INTEGER", "BIGINT") for key in plan.keys)
        is_top = plan.order and aggregates_in(plan.order[0].sql, len(plan.aggregates))
        is_plain = not (plan.is_series or plan.has_windows or plan.is_part)
        return [] if has_ids and is_top and is_plain else super().axes

    def _groups(self, run: Run) -> pa.Table:
        return fold.groups(self.engine, self._scanned_plan, run)

    def _exact_part(self, run: Run) -> Scanned:
        """A quantile's values get the names that they have in the plan that is estimated."""
        old, columns = value_numbers(self._scanned_plan), dict[str, pa.ChunkedArray]()
        for i, j in value_numbers(self.plan).items():
            if i in self.terms.quantiles:
                columns |= {f"{stem}{j}": run.state[f"{stem}{old[i]}"] for stem in "dw"}
        columns |= {f"k{k}": run.state[f"k{k}"] for k in range(len(self.plan.keys))}
        return self.scanned(run, None)._replace(state=pa.table(columns))

    def _judge(self, tally: ShardTally, like: Choice | None = None) -> Verdict:
        try:
            return judge(self.engine, self.request, self.screen(tally, self._design, False), like)
        except QueryError as error:
            return no_rows(self.plan, f"the query fails on the estimates so far: {error}")

    def _contest(self, i: int, tally: ShardTally, unread: Flags) -> Contest:
        seen, is_max = tally.seen(i), self.plan.aggregates[i].function == "max"
        best, limit = np.full(tally.size, np.nan), np.full(len(self._live), np.inf)
        if is_number(seen.type):
            best = np.where(np.isnan(floats(seen, 0)), np.inf, floats(seen, np.nan))
            best, limit = (best, self.limits.high[i]) if is_max else (-best, -self.limits.low[i])
            if (scores := best_scores(self.plan, i, self._catalog)) is not None:
                ends = outward(exactly(scores[unread]), blurred_from(seen.type)).high
                limit = np.fmin(limit, ends.max(initial=-np.inf))
        return Contest(best, np.where(self.limits.possible[i] & self._live, limit, -np.inf))

    def _more_shards(
        self, tally: ShardTally, sample: Sample, shortfall: float, like: Choice, most_share: float
    ) -> int:
        """Widths fall as a power of the odds against a shard's being read: a half where variance
        rules them, and more where the unseen key does. One trial further on measures the power.

        Doubt about a cut can make the shortfall infinite, and that trial far too large. It is then
        made smaller, for as long as it would do."""
        frame, now = int(sample.frame.sum()), int(sample.sizes.sum())
        is_first = may_be_first(now, len(sample.frame))
        most = int(frame * (most_share if is_first else MOST_LATER))

        def odds(shards: float) -> float:
            return frame / shards - 1

        if now >= most:
            return 0
        guess = frame / (1 + odds(now) / (shortfall * MARGIN) ** 1.3)
        trial = min(max(math.ceil(guess), now + NEW_BATCHES // 2), most)
        then = self._shortfall_at(tally, sample, trial, like)
        if then == math.inf or (trial == most and then > 1):
            return 0
        before = now
        for _ in range(MOST_TRIALS if shortfall == math.inf else 0):
            smaller = math.ceil(frame / (1 + odds(trial) / max(then * MARGIN, 0.1) ** 1.3))
            if then * MARGIN**2 > 1 or not now < smaller < trial:
                break
            if (found := self._shortfall_at(tally, sample, smaller, like)) > 1:
                before, shortfall = smaller, found
                break
            before, shortfall, trial, then = trial, then, smaller, found
        power = np.log(shortfall / max(then, 1e-9)) / np.log(odds(before) / odds(trial))
        power = np.clip(power, 0.5, 0.7) if then > 1 else np.clip(power, 0.5, 2)
        needed, wanted = (
            frame / (1 + odds(trial) / max(then * x, 0.1) ** (1 / power)) for x in (1, MARGIN)
        )
        return 0 if needed > most else min(max(math.ceil(wanted), now * 5 // 4 + 1), most) - now

    def _late_shards(self, tally: ShardTally, sample: Sample, like: Choice) -> int:
        frame, now = int(sample.frame.sum()), int(sample.sizes.sum())
        if now > MOST_SHARE * frame or (more := int(LATE_SHARE * frame) - now) < 1:
            return 0
        return more if self._shortfall_at(tally, sample, now + more, like) <= LATE_HOPE else 0

    def _shortfall_at(self, tally: ShardTally, sample: Sample, shards: int, like: Choice) -> float:
        """Each worker gives a batch, so a large pool knows the variance the better."""
        more, workers = shards - int(sample.sizes.sum()), len(self._catalog.held)
        batches = int(np.count_nonzero(sample.sizes))
        batches += min(more, max(NEW_BATCHES, min(workers, LEAST_WORKERS)))
        return self._judge(tally.foreseen(shards, batches), like).shortfall

    def _sample_cost(self, rate: float, groups: int) -> tuple[float, float]:
        rates = self._recipe.rates.get("estimate", []) if self._recipe else []
        if not (self._synopsis and rates and rate <= HOPE * rates[-1]):
            job = self._scanned_plan, self.request, self.table, self._synopsis, self._chunks
            return cost_of_pointers(*job, rate, groups)
        depth = min(int(np.searchsorted(rates, rate)), len(rates) - 1)
        packs = self._synopsis.packs_of("estimate")
        packs = [
            pack for pack in packs if pack.layer <= depth and pack.chunks.intersect(self._chunks)
        ]
        size = sum(pack.size for pack in packs) * self.table.layout.share(self.plan.columns)
        return reading_cpu(packs), size

    def _sample_rate(self, tally: ShardTally, findings: Findings) -> float:
        """A sampled row adds at most τ to a total, whose variance is then at most τ times it."""
        headline = findings.choice.shown[findings.choice.headline]
        lacks_rows = any(x.shortfall == math.inf and not x.sql for x in findings.obstacles)
        if lacks_rows or not len(headline) or not set(self._once).isdisjoint(self.deciding):
            return math.inf
        rate = 1e-30
        taus = self.reach.by_chunk(
            Design(self._live, rate * self._design.stride, self._design.rate)
        )
        score = np.median(findings.z[headline])
        worst = max(taus[t].max() / np.abs(tally.total(t)[headline]).min() for t in self.deciding)
        return float(np.fmin(rate * worst * (score / self.request.error) ** 2, np.inf))
