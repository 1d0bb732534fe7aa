"""Totals that the summaries know exactly, and how they narrow a total that is part of one.

A count is part of all rows, and a filtered sum is part of its column's sum. The sample estimates
both the part, as Y, and the rest, as R, from different rows. So `whole - R` is a second and
independent estimate of the part, and the two are mixed in inverse proportion to their variances.
A filter that keeps most rows leaves a small R, and gets its narrow bounds.

The whole is taken over just the chunks that may hold the group, so a day of a log has its own.
Where a cover has it, the whole is just the rows that pass the cover, which leaves a smaller rest.
"""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.estimate.evidence import Coverage
from foresum.estimate.gamma import Floats
from foresum.estimate.measure import CONTROL_COLUMNS
from foresum.estimate.reach import Design, summary
from foresum.estimate.reads import ReadMoments
from foresum.estimate.tally import Rest, Tally, floats
from foresum.estimate.terms import COUNT, terms_of
from foresum.model.plan import Plan
from foresum.model.sql.types import INTEGERS
from foresum.model.table import Column, Layout, Table
from foresum.sql import Expr, Limits, read_expressions
from foresum.sql.expressions.expression import conjuncts

MOST_ENTRIES = 1_000_000
"""With more groups × chunks, every group is held against all the chunks."""
LEAST_TRUST = 0.2
"""An estimate from the rest that deserves less weight than this gets none, and is read no more."""
CAUTION = 10
"""The rest is taken to hold this many more units of size τ, so that a few rows decide nothing."""
FEW_UNITS = 4 * CAUTION


class Control(NamedTuple):
    """A number in every row that is never negative. Arrays are by chunk."""

    sql: str
    total: Floats
    most: Floats
    """The most that it can be, over its row's weight."""


class Controls:
    """Those of one job. A term has one only if each row adds to it that row's control, or 0."""

    def __init__(self, layout: Layout, summaries: pa.Table, scales: dict[str, float]) -> None:
        self._layout, self._summaries, self._scales = layout, summaries, scales
        self._of: dict[int, Control] = {}
        self.sql: tuple[str, ...] = ()
        """What workers are to add up over all sampled rows."""

    def choose(self, engine: Engine, plan: Plan, wanted: list[int], limits: Limits) -> None:
        terms = terms_of(plan)
        totals = [terms.totals[t] for t in wanted]
        texts = [text for term in totals for text in (term.argument, term.filter or "true")]
        trees = read_expressions(engine, texts)
        for t, argument, condition in zip(wanted, trees[::2], trees[1::2], strict=True):
            i, is_count = terms.owners[t], terms.totals[t].power == COUNT
            if argument.kind == "cast" and self._is_flag(argument.args[0]):
                argument = argument.args[0]
            control = None if is_count else self._column(argument)
            if not is_count and i is not None and plan.aggregates[i].argument_type in INTEGERS:
                is_count = limits.low[i].min() > -1 and limits.high[i].max() < 2
            if control is None and is_count:
                flags = map(self._column, filter(self._is_flag, conjuncts(condition)))
                rows = summary(self._summaries, "rows")
                control = next(filter(None, flags), Control("1", rows, np.ones(len(rows))))
            if control is not None:
                self._of[t] = control
        self.sql = tuple(dict.fromkeys(control.sql for control in self._of.values()))

    def narrow(self, wholes: Floats) -> None:
        """Take a cover's totals, control × chunk, in place of the summaries', if it has any."""
        for t, control in self._of.items() if len(wholes) else ():
            self._of[t] = control._replace(total=wholes[self.sql.index(control.sql)])

    def rests(
        self,
        tally: Tally,
        table: Table,
        coverage: Coverage,
        design: Design,
        parts: list[ReadMoments],
    ) -> dict[int, Rest]:
        """By term. There are none unless all the parts have measured the controls."""
        moments = _stacked(table, coverage, parts, len(self.sql))
        if moments is None:
            return {}
        counted, groups = design.rate > 0, np.arange(len(tally.exact))
        holds = counted[None]
        if tally.domain.axes and len(groups) * len(counted) <= MOST_ENTRIES:
            holds = tally.domain.holders(groups) & counted
        rests = {}
        for t, control in self._of.items():
            sure, up, variance = moments[self.sql.index(control.sql)]
            by_chunk = np.where(counted, [control.total - sure, up, variance], 0)
            tau = (control.most / design.rate)[counted].max(initial=0)
            if not np.isfinite(by_chunk.sum() + tau + tally.room.counted_tau[t, 0]):
                continue
            sums = np.zeros((3, tally.size))
            sums[:, :-1] = np.einsum("mc,gc->mg", by_chunk, holds)
            own, own_tau = tally.moments[f"upvar{t}"], tally.room.counted_tau[t, 0]
            total, variance = np.maximum(sums[1:] - [tally.moments[f"up{t}"], own], 0)
            trust = np.nan_to_num(own / (own + variance + CAUTION * max(tau, own_tau) ** 2))
            rests[t] = Rest(sums[0], total, variance, tau, np.where(trust < LEAST_TRUST, 0, trust))
        return rests

    def _is_flag(self, x: Expr) -> bool:
        return x.is_column() and Column(x.text, "BOOLEAN") in self._layout.columns

    def _column(self, x: Expr) -> Control | None:
        """The summaries hold a column's total magnitude, which is its sum if none is negative."""
        if not x.is_column():
            return None
        i = [column.name for column in self._layout.columns].index(x.text)
        if not {f"mass{i}", f"min{i}", f"max{i}"} <= set(self._summaries.column_names):
            return None
        total = summary(self._summaries, f"mass{i}")
        least, most = (floats(self._summaries[f"{end}{i}"], np.nan)[:-1] for end in ("min", "max"))
        is_blank = (total == 0) | np.isinf(total)  # it holds nothing, or has not been read
        if np.any((least < 0) | np.isnan(least) & ~is_blank):
            return None
        most = np.where(total == 0, 0, np.fmin(most, np.inf))
        return Control(x.sql, total, np.minimum(most, self._scales.get(x.text, np.inf)))


def may_pay(rests: dict[int, Rest]) -> bool:
    """Whether to measure them in further reads: one is trusted, or has had too few rows to tell."""
    return any(r.trust.any() or r.variance.max() < FEW_UNITS * r.tau**2 for r in rests.values())


def _stacked(
    table: Table, coverage: Coverage, parts: list[ReadMoments], controls: int
) -> Floats | None:
    """Control × `CONTROL_COLUMNS` × chunk, if all the parts have them."""
    moments = np.zeros((controls, len(table.ids), len(CONTROL_COLUMNS)))
    for part in parts:
        if part.controls is None:
            return None
        ids = part.controls["_chunk"].to_numpy()
        at = np.searchsorted(table.ids, ids).clip(max=len(table.ids) - 1)
        counts = (table.ids[at] == ids) & (coverage.depth[at] == part.depth)
        values = np.array([floats(part.controls[name], 0)[:-1] for name in CONTROL_COLUMNS]).T
        moments[part.controls["control"].to_numpy()[counts], at[counts]] += values[counts]
    return moments.transpose(0, 2, 1)
