"""What is fixed about one job's estimates, whichever sample they are made from."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np
import pyarrow as pa

from foresum import fold, sql
from foresum.engine import Engine
from foresum.estimate import gamma
from foresum.estimate.cells import Cells, find_rows
from foresum.estimate.controls import Controls
from foresum.estimate.covers import CoverReads
from foresum.estimate.domain import Axis
from foresum.estimate.evidence import Coverage
from foresum.estimate.formulas import Evaluator, Formulas
from foresum.estimate.gamma import Floats
from foresum.estimate.listed import listed_values
from foresum.estimate.prices import Prices
from foresum.estimate.ranges import Arithmetic
from foresum.estimate.reach import Design, Reach
from foresum.estimate.readiness import targets_of
from foresum.estimate.tally import Scanned, Tally, floats, with_rows
from foresum.estimate.terms import ROWS, aggregates_in, terms_of
from foresum.model.codec import ChunkSet
from foresum.model.excerpt import KeySample
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.synopsis import Synopsis
from foresum.model.table import Table
from foresum.synopses.access import covers_for, excerpts_for
from foresum.synopses.bids import Inquiry
from foresum.synopses.excerpts.needs import needs_of

MOST_SCANNED = 100_000
"""Once the scanned chunks hold more groups than this, only the largest few are estimated."""
LARGEST_FEW = 10_000


class Study:
    def __init__(
        self,
        engine: Engine,
        plan: Plan,
        request: Request,
        table: Table,
        synopsis: Synopsis | None,
        lookups: dict[str, pa.Table],
    ) -> None:
        self.engine, self.plan, self.request, self.table = engine, plan, request, table
        self.terms = terms_of(plan)
        self.summaries = synopsis.summaries if synopsis else table.summaries
        self._recipe = recipe = synopsis.recipe if synopsis else None
        self.is_weighted = bool(recipe and recipe.scales)
        self.limits = sql.limits(
            engine, plan, table.layout, self.summaries, recipe, table.summaries
        )
        self.pruned = ChunkSet(table.ids[self.limits.pruned].tolist())
        self.wanted = table.everything - self.pruned
        self.reach = Reach(plan, self.terms, self.limits, self.summaries, self._light_limits)
        self._formulas = Formulas(engine, plan, lookups)

        targets = [plan.outputs[i].sql for i in targets_of(plan, request)]
        trees = (self._formulas.trees[text] for text in targets)
        is_plain = plan.outer is None and bool(plan.aggregates)
        self.needs = needs_of(engine, plan)
        inquiry = Inquiry(engine, plan, table, synopsis or Synopsis(self.summaries), self.wanted)
        self._inquiry = inquiry
        self.excerpts = excerpts_for(inquiry) if self.needs else []
        keyed = [
            i for each in self.excerpts if isinstance(each.view, KeySample) for i in each.aggregates
        ]
        self.can_be_ready = is_plain and all(self._formulas.can_narrow(x, keyed) for x in trees)
        conditions = [plan.having or "", *(term.sql for term in plan.order[: plan.is_cut])]
        self.awaited = aggregates_in(" ".join([*targets, *conditions]), len(plan.aggregates))
        """The aggregates on which readiness depends."""
        self.deciding = self.terms.used_by(" ".join([*targets, *conditions])) or [ROWS]
        """The terms on which readiness depends."""
        self.controls = Controls(table.layout, self.summaries, recipe.scales if recipe else {})
        if recipe and (controlled := self._may_be_controlled()):
            self.controls.choose(engine, plan, controlled, self.limits)
        self.covers = CoverReads(table, covers_for(inquiry, self.controls.sql))
        self.controls.narrow(self.covers.wholes)
        self._scanned: tuple[ChunkSet, pa.Table] | None = None

    @cached_property
    def prices(self) -> Prices:
        """Worked out only once the first reads have not made the job ready."""
        return Prices(self._inquiry)

    def scanned(self, run: Run, shortlist: pa.Table | None) -> Scanned:
        """`shortlist` has the keys of the only groups wanted."""
        if self._scanned is None or self._scanned[0] != run.chunks:
            self._scanned = run.chunks, fold.groups(self.engine, self.plan, run)
        groups = self._scanned[1]
        if shortlist is not None:
            found = find_rows(self.engine, groups, shortlist)
            listed = with_rows(groups.take(found[found >= 0]), shortlist.filter(found < 0))
            return Scanned(listed, run.state, is_closed=True)
        if len(groups) > MOST_SCANNED and not self.plan.has_windows:
            return Scanned(self._largest(groups), run.state, is_closed=True)
        return Scanned(groups, run.state)

    def tally(
        self,
        plan: Plan,
        scanned: Scanned,
        cells: Cells | None,
        coverage: Coverage,
        design: Design,
        excerpted: Sequence[pa.Table] = (),
    ) -> Tally:
        room, axes = self.reach.room(design), self._axes if plan.keys else []
        return Tally(
            self.engine, plan, scanned, cells, coverage.counts(cells), room, axes, excerpted
        )

    def screen(self, tally: Tally, design: Design, is_shortlisted: bool) -> Evaluator:
        """Bounds that hold for all groups at once. There may be an unseen one for every row."""
        self.engine.use_time_zone(self.plan.time_zone)
        tau = tally.tau[ROWS, 0]
        groups = np.full(tally.size, float(tally.size))
        groups[-1] += tally.moments[f"up{ROWS}"].sum() + (tau if np.isfinite(tau) else 0)
        arithmetic = Arithmetic(tally, gamma.z_score((1 - self.request.confidence) / groups))
        may_have_unseen = tau > 0 and not is_shortlisted and tally.domain.most_missing > 0
        return Evaluator(self._formulas, self.limits, design, may_have_unseen, arithmetic)

    @cached_property
    def _axes(self) -> list[Axis]:
        """Worked out only where a small group or an extreme can hold up the answer."""
        engine, plan = self.engine, self.plan
        is_contested = any(plan.aggregates[i].function in ("min", "max") for i in self.awaited)
        if plan.grouping_sets or not (
            plan.is_series or plan.is_cut or plan.has_windows or plan.is_part or is_contested
        ):
            return []
        keys = sql.key_values(engine, plan, self.table.layout, self.summaries, ~self.limits.pruned)
        for i, known in enumerate(keys):
            if known is None or known.is_unknown.any():
                chunks = len(self.summaries)
                keys[i] = listed_values(engine, plan, self.table.layout, i, chunks) or known
        return [Axis(engine, f"k{i}", known) for i, known in enumerate(keys) if known]

    def _may_be_controlled(self) -> list[int]:
        """The terms that stand alone, if even the least headline row can be most of a total."""
        plan = self.plan
        if plan.fanout > 1 or plan.has_windows or (plan.keys and not plan.is_series):
            return []
        return [t for t in self.deciding if self.terms.is_alone(t)] if self.can_be_ready else []

    def _light_limits(self, rate: Floats) -> sql.Limits:
        """Of the rows that a sample at this rate may miss. Heavier ones are always in it."""
        layout, heaviest = self.table.layout, 1 / rate
        return sql.limits(
            self.engine, self.plan, layout, self.summaries, self._recipe, None, heaviest
        )

    def _largest(self, groups: pa.Table) -> pa.Table:
        owners = (self.terms.owners[t] for t in self.terms.sizes)
        sizes = np.abs([floats(groups["_rows" if i is None else f"a{i}"], 0) for i in owners])
        shares = np.nan_to_num(sizes / np.nansum(sizes, axis=1, keepdims=True)).max(axis=0)[:-1]
        return groups.take(np.sort(np.argpartition(-shares, LARGEST_FEW)[:LARGEST_FEW]))
