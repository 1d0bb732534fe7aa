"""What is fixed about one job's estimates, whether they are made from samples or from shards."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum import fold, sql
from foresum.engine import Engine
from foresum.estimate import gamma
from foresum.estimate.cells import find_rows
from foresum.estimate.domain import Axis
from foresum.estimate.formulas import Evaluator, Formulas
from foresum.estimate.gamma import Floats
from foresum.estimate.listed import listed_values
from foresum.estimate.measure import key_names
from foresum.estimate.ranges import Arithmetic
from foresum.estimate.reach import Design, Reach
from foresum.estimate.readiness import targets_of
from foresum.estimate.tally import Scanned, Tally, floats, with_rows
from foresum.estimate.terms import ROWS, aggregates_in, terms_of
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.sql.pruning.computed import fanout_of
from foresum.sql.pruning.summary import Summaries

MOST_SCANNED = 100_000
"""Once the scanned chunks hold more groups than this, only the largest few are estimated."""
LARGEST_FEW = 10_000


class Question:
    def __init__(
        self,
        engine: Engine,
        plan: Plan,
        request: Request,
        table: Table,
        synopsis: Synopsis | None,
        lookups: dict[str, pa.Table],
    ) -> None:
        self.summaries = synopsis.summaries if synopsis else table.summaries
        if plan.fanout > 1:
            plan = replace(plan, fanout=fanout_of(plan, Summaries(table.layout, self.summaries)))
        self.engine, self.plan, self.request, self.table = engine, plan, request, table
        self.terms = terms_of(plan)
        self._recipe = recipe = synopsis.recipe if synopsis else None
        self.is_weighted = bool(recipe and recipe.scales)
        self.limits = sql.limits(
            engine, plan, table.layout, self.summaries, recipe, table.summaries
        )
        self.pruned = ChunkSet(table.ids[self.limits.pruned].tolist())
        self.wanted = table.everything - self.pruned
        self._formulas = Formulas(engine, plan, lookups)

        targets = [plan.outputs[i].sql for i in targets_of(plan, request)]
        self._targets = [self._formulas.trees[text] for text in targets]
        conditions = [plan.having or "", plan.qualify or ""]
        conditions += [term.sql for term in plan.order if plan.is_cut]
        self.awaited = aggregates_in(" ".join([*targets, *conditions]), len(plan.aggregates))
        """The aggregates on which readiness depends."""
        self.deciding = self.terms.used_by(" ".join([*targets, *conditions])) or [ROWS]
        """The terms on which readiness depends."""
        self._scanned: tuple[ChunkSet, pa.Table] | None = None

    def can_narrow(self, keyed: Sequence[int] = ()) -> bool:
        """Whether every target can be bounded, if the `keyed` aggregates have key samples."""
        is_plain = self.plan.outer is None and self.plan.has_aggregates
        return is_plain and all(self._formulas.can_narrow(x, keyed) for x in self._targets)

    def scanned(self, run: Run, shortlist: pa.Table | None) -> Scanned:
        """`shortlist` has the keys of the only groups wanted."""
        if self._scanned is None or self._scanned[0] != run.chunks:
            self._scanned = run.chunks, self._groups(run)
        groups = self._scanned[1]
        if shortlist is not None:
            found = find_rows(self.engine, groups, shortlist)
            listed = with_rows(groups.take(found[found >= 0]), shortlist.filter(found < 0))
            return Scanned(listed, run.state, is_closed=True)
        if len(groups) > MOST_SCANNED and not self.plan.has_windows:
            largest = self._largest(groups)
            return Scanned(largest, run.state, is_closed=True, left_out=len(groups) - len(largest))
        return Scanned(groups, run.state)

    def nothing(self, plan: Plan) -> Scanned:
        run = fold.empty(self.engine, plan)
        return Scanned(fold.groups(self.engine, plan, run), run.state)

    def screen(self, tally: Tally, design: Design, is_shortlisted: bool) -> Evaluator:
        """Bounds that hold for all groups at once."""
        self.engine.use_time_zone(self.plan.time_zone)
        tau = tally.tau[ROWS, 0]
        groups = np.full(tally.size, float(tally.size))
        groups[-1] += tally.most_unseen()
        z = gamma.z_score((1 - self.request.confidence) / groups)
        arithmetic = Arithmetic(tally.at(z), z)
        may_have_unseen = tau > 0 and not is_shortlisted and tally.domain.most_missing > 0
        return Evaluator(self._formulas, self.limits, design, may_have_unseen, arithmetic)

    @cached_property
    def reach(self) -> Reach:
        return Reach(self.plan, self.terms, self.limits, self.summaries, self._light_limits)

    @cached_property
    def axes(self) -> list[Axis]:
        """Worked out only where a small group or an extreme can hold up the answer."""
        plan = self.plan
        is_contested = any(plan.aggregates[i].function in ("min", "max") for i in self.awaited)
        matters = plan.is_series or plan.is_cut or plan.has_windows or plan.is_part or is_contested
        return self.known_axes if matters else []

    @cached_property
    def known_axes(self) -> list[Axis]:
        engine, plan = self.engine, self.plan
        if plan.grouping_sets:
            return []
        keys = sql.key_values(engine, plan, self.table.layout, self.summaries, ~self.limits.pruned)
        for i, known in enumerate(keys):
            if known is None or known.is_unknown.any():
                chunks = len(self.summaries)
                keys[i] = listed_values(engine, plan, self.table.layout, i, chunks) or known
        return [Axis(engine, f"k{i}", known) for i, known in enumerate(keys) if known]

    def _groups(self, run: Run) -> pa.Table:
        return fold.groups(self.engine, self.plan, run)

    def _light_limits(self, rate: Floats) -> sql.Limits:
        """Of the rows that a sample at this rate may miss. Heavier ones are always in it."""
        layout, heaviest = self.table.layout, 1 / rate
        return sql.limits(
            self.engine, self.plan, layout, self.summaries, self._recipe, None, heaviest
        )

    def _largest(self, groups: pa.Table) -> pa.Table:
        """Those that tie go by their keys, as their order depends on how runs were merged."""
        owners = (self.terms.owners[t] for t in self.terms.sizes)
        sizes = np.abs([floats(groups["_rows" if i is None else f"a{i}"], 0) for i in owners])
        shares = np.nan_to_num(sizes / np.nansum(sizes, axis=1, keepdims=True)).max(axis=0)[:-1]
        names = key_names(self.plan)
        rows = pa.table({name: groups[name] for name in names} | {"_share": shares})
        rows = rows.append_column("_at", [np.arange(len(groups))])
        sql = f"SELECT _at FROM rows ORDER BY _share DESC, {', '.join(names)} LIMIT {LARGEST_FEW}"
        return groups.take(self.engine.query(sql, rows=rows)[0])
