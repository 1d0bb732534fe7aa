"""Which groups to aim pointers at, how hard each row pulls, and where each group is guessed to lie.

All of it comes from the ranking sample, in two reads: by group, and then by chunk for a few groups.
The ranker has often read it by both already.
"""

import dataclasses

import numpy as np
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from foresum import fold
from foresum.estimate import gamma
from foresum.estimate.cells import Cells, find_rows
from foresum.estimate.choice import choose
from foresum.estimate.evidence import Coverage, Stack
from foresum.estimate.gamma import Floats, Places
from foresum.estimate.measure import key_names
from foresum.estimate.pointers.frame import Frame
from foresum.estimate.pointers.guesses import Guesses, best_guide, guess
from foresum.estimate.pointers.measure import terms_in
from foresum.estimate.pointers.outlook import MOST_GROUPS, error_of, least_effort, score_of
from foresum.estimate.reach import Design
from foresum.estimate.reads import Reads
from foresum.estimate.study import Study
from foresum.estimate.tally import Tally
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.messages.tasks import Read
from foresum.model.synopses.synopsis import Synopsis

NEARLY_NARROW = 0.65
"""A group is left to the sample if that should bound its terms within this part of the error."""
SPARE = 1.5
"""The sample may understate a group's thinnest term, so the others can pull this much harder."""
MOST_EFFORT = 16
"""Of the least. Rows point no more often beyond it, so their list is short."""
MOMENTS = ("sure",), ("up", "down"), ("upvar", "downvar")


class Aim(Struct, frozen=True):
    groups: pa.Table
    """As a task's `only`."""
    guesses: pa.Table
    """As `Guesses.packed`."""
    guides: dict[int, str | None]
    """By term."""

    def worths(self, frame: Frame) -> dict[int, Floats]:
        """By term, what scales the guesses of each chunk."""
        return {t: frame.worth(guide) for t, guide in self.guides.items()}

    def spread(self, frame: Frame) -> Guesses:
        """Its tickets are scaled by the greatest worth, and so still exceed any term's guess."""
        shares, tickets = Guesses.unpacked(self.guesses, len(frame.rows))
        return Guesses(shares, tickets * np.max([*self.worths(frame).values()], axis=0))


class Aiming:
    """It serves only while no chunk joins those that were live when it chose the groups."""

    def __init__(
        self, study: Study, synopsis: Synopsis, frame: Frame, count: int, only: pa.Table | None
    ) -> None:
        """It aims at `count` groups at most, and with `only` at no others."""
        self._study, self._frame, self._count, self._only = study, frame, count, only
        self._reads = Reads("rank", synopsis, study.pruned)
        self._other = Reads("estimate", synopsis, study.pruned)
        self._reads.depth = self._other.depth = len(self._reads.rates) - 1
        self.groups: pa.Table | None = None
        self.aim: Aim | None = None
        self.chunks: ChunkSet | None = None
        """Those whose τ the groups' pulls keep to, once it has looked for groups."""

    def wants(self, live: ChunkSet) -> list[Read]:
        study, reads = self._study, self._reads
        like = Read([], 0, ChunkSet(), predict=self._other.rates[-1], is_aiming=True)
        if self.chunks is None:
            if wanted := reads.wants(live, replace(like, only=self._only)):
                return wanted
            self._choose(reads, live)
            reads.start_again(reads.depth)
        if self.groups is not None and self.aim is None:
            only = self.groups.select(key_names(study.plan)) if study.plan.keys else None
            if wanted := reads.wants(live, replace(like, by_chunk=True, only=only)):
                return wanted
            self._place(reads, live)
            reads.start_again(reads.depth)
        return []

    def borrow(self, reads: Reads, live: ChunkSet) -> None:
        """The ranker's, which then serve for both of its own."""
        self._choose(reads, live)
        self._place(reads, live)

    def receive(self, task: Read, moments: pa.Table) -> None:
        self._reads.receive(task, moments)

    def _choose(self, reads: Reads, live: ChunkSet) -> None:
        tally, _, design = self._tally(reads, live)
        self.groups, self.chunks = _groups(self._study, tally, design, self._count), live

    def _place(self, reads: Reads, live: ChunkSet) -> None:
        if self.groups is not None:
            tally, cells, _ = self._tally(reads, live)
            thinning = self._other.rates[-1] / reads.rates[-1]
            self.aim = _aim(self._study, tally, cells, self.groups, self._frame, thinning)

    def _tally(self, reads: Reads, live: ChunkSet) -> tuple[Tally, Cells | None, Design]:
        """With the τ that the estimating sample has at its deepest."""
        study, other = self._study, self._other
        coverage = Coverage.of(study.table, live, reads.needs(live, reads.depth))
        deepest = Coverage.of(study.table, live, other.needs(live, other.depth))
        cells = Stack(study.engine, study.plan, study.table).cells(reads.parts(live))
        design, nothing = deepest.design(other.rates, 0), study.nothing(study.plan)
        return study.tally(study.plan, nothing, cells, coverage, design), cells, design


def terms_to_point(study: Study, tau: Floats) -> list[int]:
    """Those that decide readiness, with all that they meet, unless the sample is sure of them."""
    terms = set(study.deciding)
    while more := {t for pair in study.terms.pairs if terms & {*pair} for t in pair} - terms:
        terms |= more
    return sorted(t for t in terms if tau[t].any())


def _groups(study: Study, tally: Tally, design: Design, count: int) -> pa.Table | None:
    """The tally is of the ranking sample, with the variances and τ of the other."""
    terms, groups = terms_to_point(study, tally.tau), _leading(study, tally, design, count)
    if not terms or np.isinf(tally.tau[terms]).any():
        return None
    z, least = score_of(study.request), least_effort(study.plan, study.request)
    tau = tally.tau[terms].max(axis=1)[:, None]
    totals = np.array([np.abs(tally.total(t)[groups]) for t in terms])
    variances = np.array([tally.covariance(t, t)[groups] for t in terms])
    allowed = NEARLY_NARROW * error_of(study.plan, study.request) * totals
    is_narrow = gamma.allowance(variances, tau, z) < allowed
    own = np.flatnonzero(~is_narrow.all(axis=0) & tally.domain.is_open[groups])[:MOST_GROUPS]
    if not len(own):
        return None
    hits = np.fmax(np.nan_to_num(totals[:, own], posinf=0) / tau, least)
    fewest = hits.min(axis=0)
    pulls = np.minimum(1, SPARE * fewest / hits) / (fewest * tau)
    aims = {name: tally.exact[name].take(groups[own]) for name in key_names(study.plan)}
    aims |= {f"_pull{t}": pull for t, pull in zip(terms, pulls, strict=True)}
    return pa.table(aims | {"_cap": np.minimum(fewest, MOST_EFFORT * least)})


def places_of(study: Study, tally: Tally, aims: pa.Table) -> Places:
    """In the tally, or -1."""
    names = key_names(study.plan)
    return (
        find_rows(study.engine, tally.exact, aims.select(names)) if names else np.zeros(1, np.intp)
    )


def _aim(
    study: Study, tally: Tally, cells: Cells | None, aims: pa.Table, frame: Frame, thinning: float
) -> Aim:
    """The tally is of the ranking sample, by chunk, and its variances are so many times too small.
    A group's terms share its runs, so that their errors cancel in a ratio as their rows' do."""
    groups, terms = places_of(study, tally, aims), terms_in(aims, study.plan)
    rows = frame.rows * tally.room.taus[terms].any(axis=(0, 1))
    holds = np.ones((len(aims), len(rows)), np.bool_)
    domain = dataclasses.replace(tally.domain, axes=study.known_axes)
    holds[groups >= 0] = domain.holders(groups[groups >= 0], holds[0])
    totals = {name: rows * frame.worth(name) for name in study.plan.columns}
    guides, pooled = dict[int, str | None](), np.zeros((2, *holds.shape))
    for t in terms:
        own = _shares(tally, cells, t, groups, thinning) if cells else 0 * pooled
        guides[t] = best_guide(_hits(*own), rows, holds, totals)
        pooled += own
    sizes = rows * np.mean([frame.worth(guide) for guide in guides.values()], axis=0)
    return Aim(aims, guess(_hits(*pooled), sizes, holds).packed(), guides)


def _shares(tally: Tally, cells: Cells, t: int, groups: Places, thinning: float) -> Floats:
    """By group and chunk, the shares of the group's total of a term, and their deviations."""
    aim = np.full(tally.size + 1, len(groups))
    aim[groups] = np.arange(len(groups))
    at = aim[tally.group_of_cell], cells.chunk[tally.cells]
    sure, sizes, variances = (_added(cells, t, *kinds)[tally.cells] for kinds in MOMENTS)
    whole = np.maximum(np.bincount(at[0], sure + sizes, len(groups) + 1), 1e-300)[at[0]]
    found = np.zeros((2, len(groups) + 1, len(tally.room.live)))
    np.add.at(found[0], at, (sure + sizes) / whole)
    np.add.at(found[1], at, np.sqrt(variances * thinning + sure**2) / whole)
    return found[:, :-1]


def _hits(shares: Floats, deviations: Floats) -> Floats:
    """The shares as counts of equal rows that would be as uncertain."""
    units = (deviations**2).sum(axis=1) / np.maximum(shares.sum(axis=1), 1e-300)
    hits: Floats = shares / np.maximum(units, 1e-300)[:, None]
    return hits


def _added(cells: Cells, t: int, *kinds: str) -> Floats:
    names = [f"{kind}{t}" for kind in kinds if f"{kind}{t}" in cells.moments]
    sums: Floats = np.abs([cells.moments[name] for name in names]).sum(axis=0)
    return np.nan_to_num(sums, posinf=0)


def _leading(study: Study, tally: Tally, design: Design, count: int) -> Places:
    """The groups that this sample would make headline rows, and then their nearest rivals."""
    plan, sizes = study.plan, tally.sizes()[:-1]
    shares = (sizes / np.maximum(sizes.sum(axis=0), 1e-300)).max(axis=1, initial=0)
    first = fold.headline(sizes, plan, study.request)
    if plan.keys and (plan.having is not None or plan.is_cut):
        try:
            choice = choose(study.engine, study.request, study.screen(tally, design, False))
            first = np.concatenate([choice.shown[choice.headline], choice.contenders])
        except QueryError:  # the query fails on these estimates
            pass
    ordered = [*first.tolist(), *np.argsort(-shares, kind="stable")[:count].tolist()]
    return np.array([*dict.fromkeys(ordered)][:count], np.intp)
