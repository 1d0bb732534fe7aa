"""The ranking sample: reading it once it is wanted, and turning it into an order of chunks.

It has its own tally, and picks its own headline rows, so that the order owes nothing to the sample
that estimates. A grouped query first reads a shallow depth, to see how many groups there are.
Where they are too many to keep apart by chunk, the deep read is kept to those that lead for the
LIMIT, or else all are taken as one.
"""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum import fold
from foresum.estimate import gamma
from foresum.estimate.cells import Cells
from foresum.estimate.choice import Choice, choose
from foresum.estimate.clues import clues_of, guess
from foresum.estimate.depth import few_groups, met_once
from foresum.estimate.evidence import Coverage, Stack, places
from foresum.estimate.extremes import ExtremeReads
from foresum.estimate.formulas import Evaluator
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.measure import key_names
from foresum.estimate.ranking import Doubt, Outlook, Ranking, best_order, doubt_of
from foresum.estimate.reach import Design, summary
from foresum.estimate.readiness import displacing_chunks
from foresum.estimate.reads import Reads
from foresum.estimate.study import Study
from foresum.estimate.tally import Scanned, Tally
from foresum.fold.answer import MOST_POINTS
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.messages.tasks import Read
from foresum.model.snapshot import Run
from foresum.model.synopses.synopsis import Synopsis

DUE = 1.0
"""The τ, in allowed widths, of a chunk that must be scanned before the answer can be ready."""
GAP_SHARE = 0.1
RAMP = 3
"""With no filter, the chunk of the best limit often has the extreme, and ends the contest. So one
is scanned, and then so many times as many as have been."""


class Ranker:
    def __init__(
        self, study: Study, synopsis: Synopsis | None, seed: int, extremes: ExtremeReads
    ) -> None:
        self._study, self._seed, self._plan = study, seed, study.plan
        self._reads, self._clue_reads = (Reads("rank", synopsis, study.pruned) for _ in range(2))
        self._deepest = len(self._reads.rates) - 1
        self._clue_reads.depth = max(self._deepest - 1, 0)
        self._clues: tuple[str, ...] = ()
        self._guess: Floats | None = None
        self._like: Read | None = None
        self._is_scouting = False
        self._stack = Stack(study.engine, study.plan, study.table)
        self._as_one: Scanned | None = None
        is_contested = (
            extremes.is_awaited and study.can_be_ready and study.request.order != "random"
        )
        self._extremes = extremes
        self._glance = Reads("rank", synopsis if is_contested else None, study.pruned)
        """One shallow read of all chunks, which says whose extremes matter."""
        self._glance.depth = min(1, self._deepest)

    def ask(self, rate: float) -> bool:
        """Want the sample, to predict variances at `rate`. False if that is nothing new."""
        study = self._study
        if self._like is not None or study.request.order == "random":
            return False
        self._like = Read([], 0, ChunkSet(), by_chunk=True, predict=rate)
        self._is_scouting = bool(study.plan.keys)
        self._reads.depth = self._deepest // 3 if self._is_scouting else self._deepest
        self._clues = clues_of(study)
        return True

    def wants(self, live: ChunkSet) -> list[Read]:
        glance = self._glance.wants(self._study.wanted, Read([], 0, ChunkSet(), predict=0.0))
        return [*glance, *self._wants_for_totals(live)]

    def _wants_for_totals(self, live: ChunkSet) -> list[Read]:
        if self._like is None:
            return []
        if self._is_scouting:
            scout = replace(
                self._like, by_chunk=False, predict=self._reads.rates[self._reads.depth]
            )
            if wanted := self._reads.wants(live, scout):
                return wanted
            self._like, self._is_scouting = self._settle_groups(live, self._like), False
            self._reads.start_again(self._deepest)
        wanted = self._reads.wants(live, self._like)
        if self._clues:
            wanted += self._clue_reads.wants(live, replace(self._like, clues=self._clues))
        return wanted

    @property
    def whole_reads(self) -> Reads | None:
        """Its deep reads, if it makes them and they keep every group and chunk apart."""
        like = None if self._is_scouting else self._like
        return self._reads if like and like.by_group and like.only is None else None

    def reads_of(self, task: Read) -> Reads:
        if task.predict == 0:
            return self._glance
        return self._clue_reads if task.clues else self._reads

    def rank(
        self, run: Run, design: Design, shortfall: float, away: ChunkSet, contested: Flags | None
    ) -> Ranking:
        """The real `shortfall` and `contested` chunks may say how many to scan, but never which."""
        table, request = self._study.table, self._study.request
        if request.order == "random" or not design.live.any():
            shuffled = np.random.default_rng(self._seed).permutation(len(table.ids))
            order = shuffled[design.live[shuffled]]
            return Ranking(table.ids[order], np.ones(len(order)) / len(order), len(order))
        live, like = self._study.wanted - run.chunks, self._like
        if like and not self._is_scouting and (cells := self._stack.cells(self._reads.parts(live))):
            doubt = self._from_sample(run, cells, design, like.only)
        else:
            taus = self._study.reach.by_chunk(design)
            doubt = _from_summaries(taus[self._study.deciding].max(axis=(0, 1)), design)
        z = gamma.z_score(np.array(1 - request.confidence))
        order, significance = best_order(
            doubt, places(table, live), table.sizes + 1, z, self._covered
        )
        needed = _needed(doubt, order, z, shortfall)
        if contested is not None:
            threat = self._threats(run, design)[order]
            is_first = (threat > 1) | (np.arange(len(order)) < needed)
            first = np.lexsort((-threat, ~is_first))
            order, significance = order[first], (significance + threat / (threat.sum() or 1))[first]
            significance /= significance.sum() or 1
            is_contested = contested[order]
            if not (self._plan.filter or self._plan.keys or self._plan.joins):
                is_contested &= is_contested.cumsum() <= 1 + RAMP * len(run.chunks)
            is_needed = is_contested | (first < needed)
            needed = int(np.flatnonzero(is_needed).max(initial=-1)) + 1 or len(order)
        if away:
            is_away = np.isin(order, places(table, away))
            detour = np.argsort(is_away, kind="stable")
            around = _needed(doubt, order[detour], z, shortfall)
            needed = around if around <= np.sum(~is_away) else int(np.sum(~is_away[:needed]))
            order, significance = order[detour], significance[detour]
        return Ranking(table.ids[order], significance, needed, not design.rate[order].all())

    def _threats(self, run: Run, design: Design) -> Floats:
        """By chunk: over 1 if it could beat an extreme that matters, and higher if by more."""
        study, plan, reads = self._study, self._study.plan, self._glance
        coverage = Coverage.of(study.table, study.wanted, reads.needs(study.wanted, reads.depth))
        cells = Stack(study.engine, plan, study.table).cells(reads.parts(study.wanted))
        own = coverage.design(reads.rates, 0)._replace(live=design.live)
        scanned = study.scanned(run, None)
        tally = study.tally(plan, scanned, cells, coverage, own, self._extremes.groups)
        tally.contests = self._extremes.contests(tally, own)
        try:
            choice = choose(study.engine, study.request, study.screen(tally, own, False))
        except QueryError:  # the query fails on these estimates
            return np.zeros(len(design.live))
        return self._extremes.threats(tally, choice)

    @np.errstate(all="ignore")
    def _settle_groups(self, live: ChunkSet, like: Read) -> Read:
        """From the first, shallow read: which groups the deep one is to keep apart."""
        study, plan, rates = self._study, self._plan, self._reads.rates
        coverage = self._coverage(live)
        design, cells = coverage.design(rates, 0), self._stack.cells(self._reads.parts(live))
        tally = study.tally(plan, study.nothing(plan), cells, coverage, design)
        few = few_groups(study.terms, tally.domain)
        if len(tally.exact) * (rates[-1] / rates[self._reads.depth]) ** met_once(tally) <= few:
            return like
        chosen = self._choose(tally, design, is_shortlisted=False) if plan.limit else None
        if chosen and 0 < len((choice := chosen[1]).shown) <= few:
            groups = np.concatenate([choice.shown, choice.contenders])[:few]
            return replace(like, only=tally.exact.select(key_names(plan)).take(groups))
        self._plan = replace(plan, keys=(), grouping_sets=None)
        self._stack = Stack(study.engine, self._plan, study.table)
        self._as_one = study.nothing(self._plan)
        return replace(like, by_group=False)

    @property
    def _covered(self) -> Floats | None:
        return self._study.covers.share(summary(self._study.summaries, "rows"))

    def _coverage(self, live: ChunkSet) -> Coverage:
        return Coverage.of(self._study.table, live, self._reads.needs(live, self._reads.depth))

    def _from_sample(self, run: Run, cells: Cells, design: Design, only: pa.Table | None) -> Doubt:
        study, live = self._study, self._study.wanted - run.chunks
        scanned = self._as_one or study.scanned(run, only)
        tally = study.tally(self._plan, scanned, cells, self._coverage(live), design)
        groups = fold.headline(tally.sizes()[:-1], self._plan, study.request)
        # A row of a series that this sample missed is too small to be ready without a scan. It is
        # the smaller sample, and so misses more.
        is_due = _gap_chunks(tally)
        if chosen := self._choose(tally, design, only is not None):
            wide, choice = chosen
            groups = choice.shown[choice.headline] if len(choice.headline) else groups
            is_due |= displacing_chunks(wide, choice)
        if self._clues and self._guess is None:
            self._guess = guess(study, self._clue_reads.parts(live))
        thinning = design.rate.max() / self._reads.rates[-1]
        outlook = Outlook(tally, cells, self._guess, thinning, self._covered)
        doubt = doubt_of(outlook, groups, study.deciding, study.request.error)
        shallowness = np.where(design.rate > 0, design.rate.max() / design.rate, 1)
        variance = doubt.variance * shallowness  # where packs are lost
        return Doubt(variance, np.where(is_due, np.maximum(doubt.tau, DUE), doubt.tau))

    def _choose(
        self, tally: Tally, design: Design, is_shortlisted: bool
    ) -> tuple[Evaluator, Choice] | None:
        """The rows that this sample would show, if the query cuts any."""
        study, plan = self._study, self._plan
        if not plan.keys or (plan.having is None and not plan.is_cut):
            return None
        try:
            wide = study.screen(tally, design, is_shortlisted)
            return wide, choose(study.engine, study.request, wide)
        except QueryError:  # the query fails on these estimates
            return None


def _from_summaries(tau: Floats, design: Design) -> Doubt:
    """Chunks with no stored sample come first. The others go by τ, but are not seen to block."""
    relative = tau / max(tau[np.isfinite(tau)].max(initial=0), 1e-300)
    is_cold = (design.rate == 0) & (tau > 0)
    return Doubt(np.zeros((1, len(tau))), np.where(is_cold, 1 + relative, 0.01 * relative))


def _needed(doubt: Doubt, order: Places, z: Floats, shortfall: float) -> int:
    if shortfall <= 1:
        return 0
    if not doubt.variance.any():
        return doubt.needed(order, z) or len(order)
    scale = shortfall / doubt.widths(order, z)[0]
    if 0 < scale < np.inf:
        doubt = Doubt(doubt.variance * scale**2, doubt.tau * scale)
    return max(doubt.needed(order, z), 1)


def _gap_chunks(tally: Tally) -> Flags:
    """Those that may hold a missing row of a series, if they are few enough to go first."""
    domain = tally.domain
    if tally.plan.is_series and not tally.plan.is_cut and len(tally.exact) < MOST_POINTS:
        suspects = domain.suspects()
        if suspects.sum() <= 2 + GAP_SHARE * len(suspects):
            return suspects
    return np.zeros_like(domain.live)
