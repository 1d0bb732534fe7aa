"""What is fixed about one job's estimates from samples: its excerpts, controls and covers."""

from collections.abc import Sequence
from functools import cached_property

import pyarrow as pa

from foresum.engine import Engine
from foresum.estimate.cells import Cells
from foresum.estimate.controls import Controls
from foresum.estimate.covers import CoverReads
from foresum.estimate.evidence import Coverage
from foresum.estimate.prices import Prices
from foresum.estimate.question import Question
from foresum.estimate.reach import Design
from foresum.estimate.tally import Scanned, Tally
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.synopses.excerpt import KeySample
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.synopses.access import covers_for, excerpts_for
from foresum.synopses.bids import Inquiry
from foresum.synopses.excerpts.needs import needs_of


class Study(Question):
    def __init__(
        self,
        engine: Engine,
        plan: Plan,
        request: Request,
        table: Table,
        synopsis: Synopsis | None,
        lookups: dict[str, pa.Table],
    ) -> None:
        super().__init__(engine, plan, request, table, synopsis, lookups)
        recipe = self._recipe
        self.needs = needs_of(engine, plan)
        inquiry = Inquiry(engine, plan, table, synopsis or Synopsis(self.summaries), self.wanted)
        self._inquiry = inquiry
        self.excerpts = excerpts_for(inquiry) if self.needs else []
        keyed = [
            i for each in self.excerpts if isinstance(each.view, KeySample) for i in each.aggregates
        ]
        self.can_be_ready = self.can_narrow(keyed)
        self.controls = Controls(table.layout, self.summaries, recipe.scales if recipe else {})
        if recipe and (controlled := self._may_be_controlled()):
            self.controls.choose(engine, plan, controlled, self.limits)
        self.covers = CoverReads(table, covers_for(inquiry, self.controls.sql))
        self.controls.narrow(self.covers.wholes)

    @cached_property
    def prices(self) -> Prices:
        """Worked out only once the first reads have not made the job ready."""
        return Prices(self._inquiry)

    def tally(
        self,
        plan: Plan,
        scanned: Scanned,
        cells: Cells | None,
        coverage: Coverage,
        design: Design,
        excerpted: Sequence[pa.Table] = (),
    ) -> Tally:
        room, axes = self.reach.room(design), self.axes if plan.keys else []
        return Tally(
            self.engine, plan, scanned, cells, coverage.counts(cells), room, axes, excerpted
        )

    def _may_be_controlled(self) -> list[int]:
        """The terms that stand alone, if even the least headline row can be most of a total."""
        plan = self.plan
        if plan.fanout > 1 or plan.has_windows or (plan.keys and not plan.is_series):
            return []
        return [t for t in self.deciding if self.terms.is_alone(t)] if self.can_be_ready else []
