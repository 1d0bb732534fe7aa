"""Whether an answer is ready and, if not, what it is waiting on.

Each condition gives a shortfall: how many times too wide the worst bound is. An answer is ready
when none is above 1.

A small group holds nothing up while it decides only its own row. A plan has two ways in which it
can decide another's, on every route: a cut of an order, and a window. The window in an output has
bounds that allow for this, or none. `_doubtful_cut` and `_doubtful_qualify` judge the rest.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from foresum.estimate import logic, ranges
from foresum.estimate.choice import Choice, merit_by, merit_of
from foresum.estimate.formulas import Evaluator
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.ranges import Range
from foresum.estimate.terms import aggregates_in
from foresum.fold.answer import MOST_POINTS
from foresum.model.job import Request, Tolerance
from foresum.model.plan import Plan

CUT_TOLERANCES = 3
"""A group left out by a LIMIT may beat one that is shown by this many times the asked error."""
VAST = 1e50
"""A greater shortfall counts as infinite. Forecasts square it, which could overflow."""


class Obstacle(NamedTuple):
    shortfall: float
    reason: str
    sql: str = ""
    """The expression whose bounds are too wide, if it is a matter of one."""


def targets_of(plan: Plan, request: Request) -> dict[int, Tolerance]:
    """The outputs that can hold up readiness, and how narrow each must be."""
    targets = {
        i: request.targets.get(output.name, Tolerance(request.error))
        for i, output in enumerate(plan.outputs)
        if output.is_measure
    }
    return {i: target for i, target in targets.items() if target.relative or target.absolute}


def obstacles_of(
    request: Request, evaluator: Evaluator, choice: Choice, bounds: dict[int, Range]
) -> list[Obstacle]:
    """`bounds` has each measure's range, by row of `choice.values`."""
    found = [
        *_leading_nulls(evaluator, choice),
        *_wide_cells(evaluator.tally.plan, request, choice, bounds),
        *_missing_groups(evaluator, choice),
        *_doubtful_cut(request, evaluator, choice),
        *_doubtful_having(request, evaluator, choice),
        *_doubtful_qualify(request, evaluator, choice),
    ]
    return [x._replace(shortfall=np.inf) if x.shortfall > VAST else x for x in found]


def allowed_by(target: Tolerance, value: Floats) -> Floats:
    return np.maximum((target.relative or 0) * np.abs(value), target.absolute or 0)


def shortfalls_of(bounds: Range, target: Tolerance) -> Floats:
    ratio = bounds.radius / allowed_by(target, bounds.value)
    return np.where(bounds.is_settled | (bounds.radius == 0), 0, np.fmin(ratio, np.inf))


def _wide_cells(
    plan: Plan, request: Request, choice: Choice, bounds: dict[int, Range]
) -> Iterator[Obstacle]:
    for i, target in targets_of(plan, request).items() if len(choice.headline) else ():
        shortfalls = shortfalls_of(bounds[i], target)[choice.headline]
        row, shortfall = int(choice.headline[shortfalls.argmax()]), float(shortfalls.max())
        cell = plan.outputs[i].name + (f" in row {row + 1}" if plan.keys else "")
        reason = f"the bounds of {cell} are {shortfall:.3g} times too wide"
        if not np.isfinite(shortfall):
            reason = f"{cell} has no bounds yet that can meet its target"
        yield Obstacle(shortfall, reason, plan.outputs[i].sql)


def unseen_shortfall(choice: Choice) -> float:
    """An unseen group's bound shrinks as the square of the others, hence the root."""
    smallest = choice.shares.value[choice.shown[choice.headline]].min()
    return float(np.fmin(np.sqrt(choice.shares.high[-1] / smallest), np.inf))


def _missing_groups(evaluator: Evaluator, choice: Choice) -> Iterator[Obstacle]:
    if not len(choice.headline):
        if choice.rivals.any():
            yield Obstacle(np.inf, "no row of the answer has been found yet")
    elif evaluator.may_have_unseen and not evaluator.tally.plan.has_aggregates:
        yield Obstacle(np.inf, "the answer is a list of values, and one may not have been seen")
    elif evaluator.may_have_unseen and not _is_outranked(evaluator, choice):
        reason = "a group not yet seen could be as large as a headline row"
        yield Obstacle(unseen_shortfall(choice), reason)
        plan = evaluator.tally.plan
        has_room = len(choice.shown) < min(plan.limit or MOST_POINTS, MOST_POINTS)
        if plan.is_series and has_room and choice.rivals[-1]:
            yield Obstacle(np.inf, "a row of the series may not have been seen")


def _is_outranked(evaluator: Evaluator, choice: Choice) -> bool:
    """Whether no unseen group can make the LIMIT, however many rows it may have."""
    return len(choice.shown) == evaluator.tally.plan.limit and not choice.rivals[-1]


def _leading_nulls(evaluator: Evaluator, choice: Choice) -> Iterator[Obstacle]:
    """No sample can rule these out, so the user is told what to write."""
    plan = evaluator.tally.plan
    if len(choice.shown) != plan.limit or not (plan.order and plan.order[0].nulls_first):
        return
    if not plan.limit or not aggregates_in(sql := plan.order[0].sql, len(plan.aggregates)):
        return
    if (choice.rivals & evaluator.may_be_null(sql)).any():
        reason = "a group whose value is null would come first, unless the order says NULLS LAST"
        yield Obstacle(np.inf, reason, sql)


def _doubtful_cut(request: Request, evaluator: Evaluator, choice: Choice) -> Iterator[Obstacle]:
    """No row that is left out may belong well inside the LIMIT and OFFSET."""
    plan, merit = evaluator.tally.plan, merit_of(evaluator)
    if merit is None:
        if _may_be_displaced(evaluator, choice):
            yield Obstacle(np.inf, "a group not yet seen could come before the rows that are shown")
        return
    if not len(choice.shown):
        return
    places = _places(choice)
    is_ahead = choice.rivals & (places < places[choice.shown[0]]) & (plan.offset > 0)
    ahead, behind = np.flatnonzero(is_ahead), np.flatnonzero((choice.rivals & ~is_ahead)[:-1])
    # A LIMIT with room to spare pushes no row out, but its first rows must be the first.
    held = choice.shown if len(choice.shown) == plan.limit else choice.shown[choice.headline]
    unseen = np.flatnonzero(choice.rivals[-1:]) + len(choice.rivals) - 1
    yield from _upsets(request, evaluator, choice.shown, ahead, choice.shown[0])
    for rivals in (behind, unseen) if len(held) else ():
        yield from _upsets(request, evaluator, rivals, held, held[-1])


def _places(choice: Choice) -> Floats:
    """By group, where its estimates put it in the order."""
    places = np.full(len(choice.rivals), np.inf)
    places[choice.arranged["_group"].to_numpy()] = np.arange(len(choice.arranged))
    return places


def _upsets(
    request: Request, evaluator: Evaluator, later: Places, earlier: Places, edge: int
) -> Iterator[Obstacle]:
    """How far one of the `later` groups could beat an `earlier` one, against the `edge` group.

    Those that may tie on a term meet again on the next. Two estimates that are only close are no
    tie: either may win, and the loser is a contender. An unseen group is never listed as one.
    """
    plan = evaluator.tally.plan
    targets = {plan.outputs[i].sql: x for i, x in reversed(targets_of(plan, request).items())}
    for term in plan.order:
        if not (len(later) and len(earlier)):
            return
        is_exact = evaluator.is_exact(term.sql)
        merit = ranges.negative(evaluator.places(term)) if is_exact else merit_by(evaluator, term)
        low, high = np.fmax(merit.low, -np.inf), np.fmin(merit.high, np.inf)
        if (gap := high[later].max() - low[earlier].min()) > 0:
            target = targets.get(term.sql, Tolerance(request.error))
            allowed = CUT_TOLERANCES * allowed_by(target, merit.value[edge]) * (not is_exact)
            reason = "a group that is left out could be well inside the cut"
            yield Obstacle(float(np.fmin(gap / allowed, np.inf)), reason, term.sql)
        if later[-1] < len(low) - 1 and not _picks_a_value(plan, term.sql):
            earlier = earlier[(merit.is_settled | np.isclose(low, high, 1e-9, 0))[earlier]]
        earlier = earlier[low[earlier] <= high[later].max()]
        later = later[high[later] >= low[earlier].min(initial=np.inf)]


def _picks_a_value(plan: Plan, sql: str) -> bool:
    """Groups often have the very same extreme or quantile."""
    functions = (plan.aggregates[i].function for i in aggregates_in(sql, len(plan.aggregates)))
    return any(each.startswith(("min", "max", "quantile")) for each in functions)


def _may_be_displaced(evaluator: Evaluator, choice: Choice) -> bool:
    """Whether unseen groups could push out a row, under an ORDER BY on keys."""
    plan, shown = evaluator.tally.plan, choice.shown
    if not (plan.order and plan.is_cut and choice.rivals[-1]):
        return False
    if plan.limit is None or plan.offset or len(shown) == plan.limit:
        return True
    latest = np.arange(len(shown)) + evaluator.tally.domain.missing_ahead()[shown]
    return bool((latest[choice.headline] >= plan.limit).any())


def displacing_chunks(evaluator: Evaluator, choice: Choice) -> Flags:
    """Those whose summaries name such a group.

    The latest day is one, until a row of it is seen, however few it has so far.
    """
    domain = evaluator.tally.domain
    if merit_of(evaluator) is not None or not _may_be_displaced(evaluator, choice):
        return np.zeros_like(domain.live)
    return domain.suspects(before=choice.shown)


def _doubtful_having(request: Request, evaluator: Evaluator, choice: Choice) -> Iterator[Obstacle]:
    """A large group may be in doubt only because it is near the line, not for want of knowledge."""
    plan = evaluator.tally.plan
    conditions = " ".join(filter(None, (plan.having, plan.qualify)))
    if not conditions or not len(choice.headline):
        return
    smallest = choice.shares.value[choice.shown[choice.headline]].min()
    matters = (choice.in_doubt | choice.rivals) & (choice.shares.value >= smallest)
    if plan.having and (plan.qualify or (plan.is_cut and plan.order)):  # it may oust a large one
        truth = logic.truth_of(evaluator.of(plan.having))
        may_sway = choice.in_doubt | choice.rivals | bool(plan.offset or plan.qualify)
        matters[:-1] |= (may_sway & (truth.low < truth.high))[:-1]
    for i in aggregates_in(conditions, len(plan.aggregates)):
        shortfalls = shortfalls_of(evaluator.aggregates.range(i), Tolerance(request.error))
        shortfall = float(shortfalls[matters].max(initial=0))
        yield Obstacle(
            shortfall, "it is not yet clear whether a large group passes the HAVING", f"a{i}"
        )


def _doubtful_qualify(request: Request, evaluator: Evaluator, choice: Choice) -> Iterator[Obstacle]:
    """The least of groups can take the first rank. So all must be seen, and each known well."""
    qualify = evaluator.tally.plan.qualify
    if not qualify or not (choice.in_doubt | choice.rivals).any():
        return
    blind = evaluator.blind_windows(qualify)
    if evaluator.may_have_unseen and (blind or choice.in_doubt.any()):
        yield Obstacle(np.inf, "a group not yet seen could change which rows a window keeps")
    for estimates in blind:
        for sql, bounds in estimates.items():
            shortfall = shortfalls_of(bounds, Tolerance(request.error))[:-1].max(initial=0)
            yield Obstacle(float(shortfall), "it is not yet clear which rows a window keeps", sql)
