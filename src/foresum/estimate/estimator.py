"""One job's estimator. It says what to read, and turns what was read into answers and ranks.

It starts at the shallowest depth. If that is not ready, it goes straight to the depth at which the
bounds are predicted to be narrow enough, for all unscanned chunks together. Only when the deepest
will not do is the ranking sample read, and are `pointers` tried. It also says when such reads cost
too much beside the exact answer. It does no input or output, and has no clock.
"""

from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.estimate.answer import Verdict, judge, no_rows
from foresum.estimate.controls import may_pay
from foresum.estimate.depth import few_groups, met_once, next_step
from foresum.estimate.distinct import KeyReads, Step
from foresum.estimate.evidence import Coverage, Stack, places
from foresum.estimate.extremes import ExtremeReads
from foresum.estimate.gamma import Flags, Places
from foresum.estimate.measure import key_names
from foresum.estimate.pointers import Pointers, Pointing, Standing
from foresum.estimate.prices import RIVAL_SHARE, Prices, Size
from foresum.estimate.probes import PROBED, Probes
from foresum.estimate.ranker import Ranker
from foresum.estimate.ranking import Ranking
from foresum.estimate.reach import Design, summary
from foresum.estimate.reads import Reads
from foresum.estimate.study import Study
from foresum.estimate.tally import Tally
from foresum.estimate.terms import ROWS, aggregates_in
from foresum.model import costs
from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.messages.tasks import (
    CoverRead,
    ExtremesRead,
    KeyProbe,
    KeyRead,
    Probe,
    Read,
    is_for_pointers,
)
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer, Run
from foresum.model.synopses.excerpt import KeySample
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table

CLEARLY_SHORT = 2
"""If bounds are expected to stay this many times too wide, the ranking sample is read at once."""
SHORTLIST_GAIN = 4
"""Reads are kept to a shortlist if it has at most one in this many of the groups."""
DEEP_READ_SHARE = 0.05
"""The deepest layers are read for an extreme if that should spare the scans of so many chunks."""
SURE_GAIN, HOPEFUL_GAIN, RANKING_GAIN = 2, 8, 32
"""Deeper reads are worth making if the exact read costs so many times as much: if they should make
the job ready; if they may, or may tell; and if they can only rank its chunks."""
HOPE = 1.1
"""Widths fall faster than is predicted, so a read may be expected to be this much short."""
NO_CHUNKS = ChunkSet()


class Estimate(NamedTuple):
    answer: Answer
    sampled: ChunkSet
    basis: bytes
    deepen: bool
    """More is now wanted, for the same scanned set."""
    shortfall: float
    """How many times too wide the widest headline bound is."""
    row_groups: dict[int, list[int]] = {}  # noqa: RUF012
    """By chunk id, those that pointers chose. An empty list is the whole chunk."""


class Basis(Struct, frozen=True):
    """What an estimate was made from, besides the scanned chunks."""

    depths: dict[int, ChunkSet]
    seed: int
    stride: int
    shortlist: pa.Table | None
    unseen: float | None
    is_controlled: bool = False
    format: int = 1
    key_steps: dict[str, list[Step]] = {}
    """By id column."""
    extremes: list[str] = []
    covers: list[str] = []
    """These two are the packs that were read."""
    pointing: Pointing | None = None


class Estimator:
    @np.errstate(all="ignore")
    def __init__(
        self,
        engine: Engine,
        plan: Plan,
        request: Request,
        table: Table,
        synopsis: Synopsis | None,
        lookups: dict[str, pa.Table],
        seed: int,
    ) -> None:
        self._study = study = Study(engine, plan, request, table, synopsis, lookups)
        self.pruned = study.pruned
        """By the summaries, and then by covers as they are read."""
        self.is_hopeless = not study.can_be_ready
        """No snapshot can be ready before the exact one."""
        self.is_wide = False
        """The samples have more groups, and smaller ones, than any depth could estimate."""
        stored = synopsis if plan.outer is None else None
        self._reads = Reads("estimate", stored, self.pruned)
        self._probes = self._plan_probes(seed)
        self._keys = {
            each.view.hashing.column: KeyReads(study, each.view, each.packs, each.aggregates)
            for each in study.excerpts
            if isinstance(each.view, KeySample)
        }
        self._extremes = ExtremeReads(study)
        self._contested: Flags | None = None
        """The chunks that could beat a headline extreme, while one holds up the answer."""
        self._ranker = Ranker(study, stored, seed, self._extremes)
        self.pointers = Pointers(study, stored, seed)
        self._stack = Stack(engine, plan, table)
        self._by_chunk = False
        self._controls = study.controls.sql
        """Those that further reads are to measure."""
        self._shortfall, self._row_cpu, self._may_leave_shards = np.inf, 0.0, False
        self._size, self._gain, self._cells = Size(0, 0, 0), SURE_GAIN, 0.0
        """As the last estimate found the job; what its further reads must gain; what they give."""
        self._listed: pa.Table | None = None
        """The shortlist: the keys of the groups that can still make the LIMIT."""
        self._unseen: float | None = None
        """The bound on groups outside the shortlist, from when it was drawn up."""

    def heed(self, row_cpu: float | None, may_leave_shards: bool) -> None:
        """A row took so long in the last read of samples, and files may be scanned for shards."""
        self._may_leave_shards = may_leave_shards
        self._row_cpu = self._row_cpu if row_cpu is None else row_cpu

    @property
    def prices(self) -> Prices:
        self._study.prices.row_cpu = self._row_cpu
        return self._study.prices

    @property
    def weighs_files(self) -> bool:
        """Whether ranked files may make it ready for less than its shards."""
        return self._may_leave_shards and self.prices.shards_share() >= RIVAL_SHARE

    def wants(self, scanned: ChunkSet) -> list[Read | Probe]:
        """All that is still needed for an estimate with exactly these chunks scanned."""
        study, live = self._study, self._study.wanted - scanned - self.pruned
        like = Read([], 0, ChunkSet(), self._by_chunk, only=self._listed, controls=self._controls)
        like = replace(like, within=study.covers.within)
        tasks: list[Read | Probe] = [*self._reads.wants(live, like), *self._ranker.wants(live)]
        tasks += study.covers.wants(live)
        tasks += self._probes.wants(live)
        tasks += self.pointers.wants(live)
        tasks += self._extremes.wants(live)
        tasks += [task for keys in self._keys.values() for task in keys.wants()]
        tasks = [replace(t, fanout=study.plan.fanout) if type(t) is Read else t for t in tasks]
        return [replace(task, unsigned=study.reach.unsigned) for task in tasks]

    def receive(self, task: Read | Probe, moments: pa.Table) -> None:
        self._reads_of(task).receive(task, moments)
        if isinstance(task, CoverRead):
            covers = self._study.covers
            self.pruned |= covers.empty
            self._reads.prune(covers.empty)
            self._study.controls.narrow(covers.wholes)

    def lose(self, task: Read | Probe) -> None:
        self._reads_of(task).lose(task)

    def regain(self) -> None:
        """Want the estimating sample's lost packs again. Call it only between looks."""
        self._reads.regain()

    @np.errstate(all="ignore")
    def estimate(self, run: Run) -> Estimate:
        """The answer for this run. Call it only when nothing is wanted for the run's chunks."""
        run = self._with_pruned(run)
        study, live = self._study, self._study.wanted - run.chunks
        if study.plan.outer is not None:
            answer = no_rows(study.plan, "this query has no early answer").answer
            return Estimate(answer, ChunkSet(), b"", False, np.inf)
        depths = self._depths(live, self._reads.depth)
        coverage = Coverage.of(study.table, live, depths)
        design = coverage.design(self._reads.rates, self._probes.stride)
        parts = [*self._reads.parts(live), *self._probes.parts(live)]
        cells = self._stack.cells(parts)
        scanned = study.scanned(run, self._listed)
        excerpted = [
            *self._extremes.groups,
            *(keys.groups for keys in self._keys.values() if keys.steps),
        ]
        tally = study.tally(study.plan, scanned, cells, coverage, design, excerpted)
        tally.contests = self._extremes.contests(tally, design)
        for keys in self._keys.values():
            tally.drawn |= keys.drawn(tally)
        if self._controls:
            tally.rests = study.controls.rests(tally, study.table, coverage, design, parts)
        shown = verdict = self._judge(tally, design)
        pointing = None
        if self._listed is None and scanned.is_closed:
            shown, self.is_hopeless = verdict.in_part(), True
        elif pointed := self.pointers.tally(tally):
            other = self._judge(pointed[0], design)
            if other.shortfall < verdict.shortfall or self.pointers.replayed:
                shown, pointing = other, pointed[1]

        is_controlled = any(rest.trust.any() for rest in tally.rests.values())
        self._controls = self._controls if may_pay(tally.rests) or depths[PROBED] else ()
        probes = self._probes
        basis = Basis(depths, probes.seed, probes.stride, self._listed, self._unseen, is_controlled)
        steps = {column: list(keys.steps) for column, keys in self._keys.items()}
        basis = replace(
            basis,
            key_steps=steps,
            extremes=self._extremes.read,
            covers=study.covers.read,
            pointing=pointing,
        )
        self._by_chunk = len(tally.exact) <= few_groups(study.terms, tally.domain)
        is_over, self._shortfall = shown.answer.ready or self.is_hopeless, verdict.shortfall
        self._contested, self._size, self._gain, self._cells = None, _size_of(tally), SURE_GAIN, 0.0
        is_deepest = bool(self._reads.rates) and depths.get(len(self._reads.rates) - 1) == live
        deepen = not is_over and self._go_on(tally, verdict, design, live)
        if is_deepest and not (deepen or is_over or self.is_hopeless):
            deepen = self._point(tally, verdict, design, run)
        if not (deepen or is_over or self.is_hopeless):
            deepen = self._probes.refine(depths[PROBED], partial(self._foresee, tally, design))
        is_keyed = any(keys.steps for keys in self._keys.values())
        sampled = live if is_keyed else ChunkSet().union(*depths.values())
        blocks = pointing.blocks if pointing else {}
        if live and not (is_over or live.intersect(self._reads.stored)) and study.terms.has_sums:
            shown = shown.without_samples()
        return Estimate(shown.answer, sampled, encode(basis), deepen, shown.shortfall, blocks)

    def is_dear(self, tasks: list[Read | Probe], counted: ChunkSet) -> bool:
        """Whether the job had better go to its exact answer than make these further reads.

        Chunks that are `counted` cost it nothing more. One that must scan files reads on, as those
        reads also rank its chunks.
        """
        study, prices = self._study, self.prices
        left = study.wanted - counted - self.pruned
        if 2 * len(left - prices.laid) > len(study.wanted - self.pruned):
            return False
        gain = SURE_GAIN if self.weighs_files else self._gain  # the reads cost little beside files
        price = sum(map(prices.of, tasks)) + self._cells * costs.MOMENT_ROW_CPU
        price += prices.blocks(left, self.pointers.share_ahead)
        return gain * price > prices.exact(left, self._size)

    @np.errstate(all="ignore")
    def rank(self, run: Run, away: ChunkSet = NO_CHUNKS) -> Ranking:
        """Chunks are ranked as if read at the deepest depth, wherever the estimate has got to.

        Those that are `away` cannot be scanned now. They come last, and others make up for them.
        """
        run = self._with_pruned(run)
        live = self._study.wanted - run.chunks
        depths = self._depths(live, len(self._reads.rates) - 1)
        coverage = Coverage.of(self._study.table, live, depths)
        design = coverage.design(self._reads.rates, self._probes.stride)
        ranking = self._ranker.rank(run, design, self._shortfall, away, self._contested)
        return ranking._replace(needed=len(ranking.order)) if self.is_hopeless else ranking

    def replay(self, basis: bytes) -> None:
        """Make a new estimator want just what an earlier estimate read, and so give it again."""
        if basis:
            was = decode(basis, Basis)
            self._reads.fix({depth: chunks for depth, chunks in was.depths.items() if depth >= 0})
            self._probes = Probes(self._study.table, was.depths[PROBED], was.seed, was.stride)
            self._listed, self._unseen = was.shortlist, was.unseen
            self._controls = self._controls if was.is_controlled else ()
            self.pointers.replay(was.pointing, was.seed)
            self._extremes.keep_to(was.extremes)
            self._study.covers.keep_to(set(was.covers))
            for column, keys in self._keys.items():
                keys.replay(was.key_steps.get(column, []))

    def _judge(self, tally: Tally, design: Design) -> Verdict:
        study = self._study
        try:
            wide = study.screen(tally, design, self._listed is not None)
            verdict = judge(study.engine, study.request, wide)
        except QueryError as error:  # such as the logarithm of an estimate of zero
            verdict = no_rows(study.plan, f"the query fails on the estimates so far: {error}")
        return verdict if self._listed is None else verdict.with_unseen(self._unseen)

    def _foresee(self, tally: Tally, design: Design, stride: int) -> float:
        """The shortfall, were the probe to have this stride."""
        finer = design._replace(stride=np.minimum(design.stride, stride))
        other = tally.thinned(self._study.reach.room(finer), stride / self._probes.stride)
        return self._judge(other, finer).shortfall

    def _point(self, tally: Tally, verdict: Verdict, design: Design, run: Run) -> bool:
        """Whether pointers want more. Their blocks are weighed against the ranked scans."""

        def shortfall(other: Tally) -> float:
            return (verdict if other is tally else self._judge(other, design)).shortfall

        def scans() -> Places:
            ranking = self.rank(run)
            return places(self._study.table, ChunkSet(ranking.order[: ranking.needed].tolist()))

        rows, ranked, self._gain = len(verdict.answer.headline), self._ranker.whole_reads, SURE_GAIN
        live = self._study.wanted - run.chunks
        exact = self.prices.exact(live, self._size) / self.prices.files(live)
        standing = Standing(tally, shortfall, scans, exact, rows, self._listed, ranked)
        return self.pointers.go_on(standing)

    def _with_pruned(self, run: Run) -> Run:
        """A chunk that a cover pruned is as good as scanned, and adds nothing."""
        return replace(run, chunks=run.chunks | self._study.covers.empty)

    def _plan_probes(self, seed: int) -> Probes:
        study, cold = self._study, self._study.wanted - self._reads.stored
        if not cold or self.is_hopeless or study.terms.quantiles:
            return Probes(study.table, ChunkSet(), seed, 0)
        at, blocks = places(study.table, cold), summary(study.summaries, "blocks")
        at = at[np.isfinite(blocks[at] * study.reach.block_rows[at])]
        ids = study.table.ids[at].tolist()
        return Probes.if_they_pay(study.table, ids, blocks[at], seed, bool(study.plan.keys))

    def _reads_of(self, task: Read | Probe) -> Any:
        """What asked for it."""
        if is_for_pointers(task):
            return self.pointers
        if isinstance(task, KeyRead | KeyProbe):
            return self._keys[task.span.hashing.column]
        if isinstance(task, CoverRead):
            return self._study.covers
        if isinstance(task, ExtremesRead):
            return self._extremes
        if isinstance(task, Probe):
            return self._probes
        return self._reads if task.predict is None else self._ranker.reads_of(task)

    def _depths(self, live: ChunkSet, depth: int) -> dict[int, ChunkSet]:
        probed = ChunkSet().union(*(part.span for part in self._probes.parts(live)))
        return self._reads.needs(live, depth) | {PROBED: live & probed}

    def _go_on(self, tally: Tally, verdict: Verdict, design: Design, live: ChunkSet) -> bool:
        """Choose what to read next. False if no read would help.

        Each obstacle is left to what can remove it: a key sample, scans of the chunks that contest
        an extreme, or else the row samples.
        """
        findings, aggregates = verdict.findings, self._study.plan.aggregates
        if findings is None:
            return self._deepen(tally, verdict, live)
        blocking = [
            (obstacle.shortfall, set(aggregates_in(obstacle.sql, len(aggregates))))
            for obstacle in findings.obstacles
            if obstacle.shortfall > 1
        ]
        blocked, awaited = set().union(*(named for _, named in blocking)), set[int]()
        rates, reads = self._reads.rates, self._reads
        can_deepen, is_blank = reads.depth + 1 < len(rates), not len(findings.choice.headline)
        for keys in self._keys.values():
            if blocked.intersection(keys.aggregates) or (is_blank and keys.is_awaited):
                outlook = keys.deepen(tally, findings)
                alone = [s for s, named in blocking if named and named <= {*keys.aggregates}]
                # Deeper rows can help a count only by lifting doubt about which rows are shown.
                may_lift = max(alone, default=0) <= verdict.penalty and (not alone or can_deepen)
                if outlook == "too thin" or (outlook == "not at fault" and not may_lift):
                    self.is_hopeless = True
                    return False
                awaited.update(keys.aggregates if outlook == "deeper" else ())
        if contested := blocked & tally.contests.keys():
            self._contested = self._extremes.contested(tally, findings.choice, contested) > 0
        self._shortfall = max(
            (
                shortfall
                for shortfall, named in blocking
                if not (named & awaited or (named and named <= tally.contests.keys()))
            ),
            default=0.0,
        )
        if self._shortfall > 1:
            verdict = verdict._replace(shortfall=self._shortfall)
            return self._deepen(tally, verdict, live) or bool(awaited)
        if self._contested is not None and can_deepen:
            deepest = design._replace(rate=np.where(design.rate > 0, rates[-1], 0))
            tally.contests = self._extremes.contests(tally, deepest)
            left = self._extremes.contested(tally, findings.choice, contested) > 0
            if self._contested.sum() - left.sum() > DEEP_READ_SHARE * len(live):
                reads.depth = len(rates) - 1
                return True
        return bool(awaited)

    def _deepen(self, tally: Tally, verdict: Verdict, live: ChunkSet) -> bool:
        """Of the row samples."""
        study, reads = self._study, self._reads
        if not live.intersect(reads.stored) or np.isinf(tally.tau[study.deciding]).any():
            return False
        listed, shortfall = self._shortlist(tally, verdict), verdict.shortfall / verdict.penalty
        step = next_step(tally, reads.rates, reads.depth, shortfall, listed)
        if step.is_wide:
            self.is_hopeless = self.is_wide = True
            return False
        is_deeper, reads.depth = step.depth > reads.depth, step.depth
        is_deepest, self._cells = step.depth == len(reads.rates) - 1, step.cells * is_deeper
        is_in_vain = is_deepest and not step.is_in_reach
        if not is_deeper or (
            is_in_vain and not self.pointers.may_serve(step.groups, tally.room.live)
        ):
            self._gain = RANKING_GAIN
        elif step.shortfall > HOPE:
            self._gain = HOPEFUL_GAIN
        will_scan = step.shortfall > 1 or not is_deeper
        self._by_chunk = will_scan and step.groups <= few_groups(study.terms, tally.domain)
        if is_deeper and not (is_deepest and CLEARLY_SHORT < step.shortfall < np.inf):
            return True
        has_files = 2 * len(live - study.prices.laid) > len(live) or self.weighs_files
        return (has_files and self._ranker.ask(reads.rates[-1])) or is_deeper

    def _shortlist(self, tally: Tally, verdict: Verdict) -> int:
        """Keep further reads to the groups that matter, if that pays. How many they are, or 0."""
        study, groups = self._study, verdict.shortlist
        pays = groups is not None and len(groups) * SHORTLIST_GAIN <= len(tally.exact)
        if pays and self._listed is None:
            self._listed = tally.exact.select(key_names(study.plan)).take(groups)
            self._unseen = verdict.answer.unseen
        return 0 if self._listed is None else len(self._listed)


def _size_of(tally: Tally) -> Size:
    rows = tally.total(ROWS) - tally.subtotals[ROWS]
    return Size(float(rows.sum()), float(np.sum(rows > 0)), met_once(tally))
