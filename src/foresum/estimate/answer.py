"""From a tally to the rows of a snapshot: values, bounds, subtotals, and the claim to be ready."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.estimate import gamma, ranges
from foresum.estimate.choice import Choice, choose
from foresum.estimate.formulas import Evaluator
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.ranges import Range
from foresum.estimate.readiness import Obstacle, obstacles_of, unseen_shortfall
from foresum.estimate.tally import floats, is_number
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer


class Findings(NamedTuple):
    """How a verdict came about, for choosing what to read next."""

    choice: Choice
    z: Floats
    """By group."""
    bounds: dict[int, Range]
    """By output, for the rows of `choice.values`."""
    obstacles: list[Obstacle]


class Verdict(NamedTuple):
    answer: Answer
    shortfall: float
    penalty: float = 1.0
    """How many times wider the bounds are for doubt about the rows, which depth tends to lift."""
    shortlist: Places | None = None
    """Under a LIMIT, the only groups that can be in the answer, if all others are ruled out."""
    findings: Findings | None = None

    def with_unseen(self, unseen: float | None) -> "Verdict":
        return self._replace(answer=replace(self.answer, unseen=unseen))

    def without_samples(self) -> "Verdict":
        why = "the files left have no samples, and a skewed sum or mean cannot be early without"
        reason = "; ".join(filter(None, (self.answer.waiting_on, f"{why} them")))
        return self._replace(answer=replace(self.answer, waiting_on=reason))

    def in_part(self) -> "Verdict":
        """The same rows, when they were chosen from only some of the groups."""
        reason = "there are too many groups to estimate them all"
        return Verdict(replace(self.answer, unseen=None, ready=False, waiting_on=reason), np.inf)


def judge(engine: Engine, request: Request, wide: Evaluator, like: Choice | None = None) -> Verdict:
    """`wide` gives bounds that hold for all groups at once."""
    plan, choice = wide.tally.plan, choose(engine, request, wide, like)
    measures = [i for i, output in enumerate(plan.outputs) if output.is_measure]
    miss = 1 - request.confidence
    if request.simultaneous:
        miss /= max(len(choice.headline) * len(measures), 1)
    z, plain = gamma.z_score(miss * choice.level), float(gamma.z_score(np.array(miss)))
    z[-1] = wide.arithmetic.z[-1]
    evaluator = wide.at(z)

    groups = np.concatenate([choice.shown, choice.contenders])
    columns = {f"v{i}": column for i, column in enumerate(choice.values.columns)}
    is_anonymous = not plan.shows_keys and bool(plan.is_cut or plan.qualify)
    may_change = choice.in_doubt[groups] & (is_anonymous and choice.rivals.any())
    bounds = {}
    for i in measures:
        output, value = plan.outputs[i], columns[f"v{i}"]
        bounds[i] = around(value, evaluator.of(output.sql), groups)
        if may_change.any():
            bounds[i] = _or_a_rivals(bounds[i], choice, may_change)
        if is_number(value.type):
            low, high = limits_of(value, bounds[i])
        else:
            low, high = _other_limits(plan, output.sql, value, bounds[i], may_change)
        columns |= {f"lo{i}": low, f"hi{i}": high}
        if output.subtotal is not None:
            columns[f"sub{i}"] = _subtotal(evaluator, output.subtotal).take(groups)

    cells = pa.table(columns)
    obstacles = obstacles_of(request, evaluator, choice, bounds)
    obstacle = max(obstacles, key=lambda obstacle: obstacle.shortfall, default=Obstacle(0, ""))
    is_ready = obstacle.shortfall <= 1
    answer = Answer(
        cells.slice(0, len(choice.shown)),
        choice.headline.tolist(),
        is_ready,
        waiting_on="" if is_ready else obstacle.reason,
        in_doubt=np.flatnonzero(choice.in_doubt[choice.shown]).tolist(),
        contenders=cells.slice(len(choice.shown)) if len(choice.contenders) else None,
        unseen=_unseen(wide, choice),
        omitted=choice.omitted,
    )
    penalty = float(z[choice.shown[choice.headline]].max(initial=plain) / plain)
    findings = Findings(choice, z, bounds, obstacles)
    return Verdict(answer, obstacle.shortfall, penalty, _shortlist(wide, choice), findings)


def no_rows(plan: Plan, waiting_on: str) -> Verdict:
    """The answer when there is nothing that can honestly be shown."""
    names = []
    for i, output in enumerate(plan.outputs):
        names += [f"v{i}", f"lo{i}", f"hi{i}"] if output.is_measure else [f"v{i}"]
        names += [] if output.subtotal is None else [f"sub{i}"]
    cells = pa.table({name: pa.nulls(0) for name in names})
    return Verdict(Answer(cells, [], False, waiting_on=waiting_on, unseen=None), np.inf)


def around(column: pa.ChunkedArray, bounds: Range, groups: Places) -> Range:
    """The bounds of these groups, about the values shown, which DuckDB may have rounded."""
    is_settled, is_valid = bounds.is_settled[groups], column.is_valid().to_numpy()
    may_vanish = np.broadcast_to(bounds.may_vanish, len(bounds.value))[groups] & is_valid
    if not is_number(column.type):
        blank = np.full(len(groups), np.nan)
        if pa.types.is_boolean(column.type):
            is_settled |= (bounds.low == bounds.high)[groups] & is_valid & ~may_vanish
        return Range(blank, blank, blank, is_settled)
    value = floats(column, np.nan)[:-1]
    low = np.where(may_vanish, -np.inf, np.fmin(bounds.low[groups], value))
    high = np.where(may_vanish, np.inf, np.fmax(bounds.high[groups], value))
    low, high = np.where(is_settled, value, [low, high])
    return Range(value, low, high, is_settled)


def _or_a_rivals(bounds: Range, choice: Choice, is_open: Flags) -> Range:
    """A row that does not say which group it is must hold for any that may take its place."""
    low, high, shown = -np.inf, np.inf, len(choice.shown)
    if choice.rivals.sum() == len(choice.contenders):
        low, high = bounds.low[shown:].min(), bounds.high[shown:].max()
    lows = np.where(is_open, np.minimum(bounds.low, low), bounds.low)
    highs = np.where(is_open, np.maximum(bounds.high, high), bounds.high)
    return Range(bounds.value, lows, highs, bounds.is_settled & ~is_open)


def limits_of(value: pa.ChunkedArray, bounds: Range) -> tuple[pa.Array, pa.Array]:
    """As doubles that enclose the numbers of the column's own type for which they stand."""
    kind, is_exact = value.type, bounds.is_settled
    if pa.types.is_decimal(kind) and kind.scale:
        is_exact = is_exact & (bounds.value % 1 == 0)
    elif not pa.types.is_floating(kind):
        is_exact = np.ones_like(is_exact)
    error = ranges.SINGLE_ROUNDING if kind == pa.float32() else ranges.ROUNDING
    bounds = ranges.outward(bounds, np.where(is_exact, ranges.blurred_from(kind), 0), error)
    low, high = (pa.array(end, mask=~np.isfinite(end)) for end in (bounds.low, bounds.high))
    return low, high


def _other_limits(
    plan: Plan, sql: str, value: pa.ChunkedArray, bounds: Range, may_change: Flags
) -> tuple[pa.ChunkedArray, pa.ChunkedArray]:
    """For a time, a text or a truth: only a bare MIN or MAX is bounded before it is settled, and
    only in a row that will not change its group."""
    function = next((a.function for i, a in enumerate(plan.aggregates) if sql == f"a{i}"), None)
    rows = np.arange(len(value))
    seen, settled = (value.take(pa.array(rows, mask=x)) for x in (may_change, ~bounds.is_settled))
    return seen if function == "max" else settled, seen if function == "min" else settled


def _subtotal(evaluator: Evaluator, i: int) -> pa.ChunkedArray:
    column = evaluator.tally.exact[f"a{i}"]
    is_sum = evaluator.tally.plan.aggregates[i].function == "sum"
    return column if is_sum else pc.fill_null(column, 0)


def _unseen(wide: Evaluator, choice: Choice) -> float | None:
    """The largest share of a group that has no row, and was not cut by HAVING, LIMIT or OFFSET."""
    plan = wide.tally.plan
    is_absent = np.full(wide.tally.size, not plan.is_cut and plan.having is None)
    is_absent[choice.shown], is_absent[-1] = False, wide.may_have_unseen
    share = float(choice.shares.high[is_absent].max(initial=0))
    return min(share, 1.0) if np.isfinite(share) else None


def _shortlist(wide: Evaluator, choice: Choice) -> Places | None:
    plan = wide.tally.plan
    if not plan.limit or plan.offset or plan.has_windows or len(choice.shown) != plan.limit:
        return None
    if choice.rivals[-1] or (wide.may_have_unseen and unseen_shortfall(choice) > 1):
        return None
    return np.union1d(choice.shown, np.flatnonzero(choice.rivals))
