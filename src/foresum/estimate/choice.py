"""Which groups are shown, which are headline rows, and what choosing them costs in confidence.

A row that made a LIMIT, an OFFSET, a HAVING or the headline by a narrow margin is more likely to be
a lucky one. Bounds that hold for all groups at once first tell which rows are in doubt, and which
others could have taken their places. If k rows in doubt were chosen from G, each may then miss only
k / G as often as was asked. Rows that would have been chosen whatever the sample pay nothing.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum import fold
from foresum.engine import Engine
from foresum.estimate import logic, ranges
from foresum.estimate.domain import Domain
from foresum.estimate.formulas import Evaluator
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.ranges import Range
from foresum.estimate.terms import aggregates_in
from foresum.model.job import Request
from foresum.model.plan import Order

MOST_ROWS = 10_000
"""An early answer shows no more groups than this, unless more are asked for as headline rows."""
MOST_CONTENDERS = 100


@dataclass(frozen=True)
class Choice:
    values: pa.Table
    """The outputs of `shown`, and then those of `contenders`."""
    shown: Places
    contenders: Places
    """These two list groups."""
    headline: Places
    """Row numbers."""
    in_doubt: Flags
    rivals: Flags
    """By group: it is shown but may leave; it is not shown but may enter."""
    shares: Range
    """By group, its size."""
    level: Floats
    """By group, the part of the asked miss rate that its bounds may use."""
    omitted: int
    """The rows that are left out only for being past `MOST_ROWS`, or not in the tally."""
    arranged: pa.Table
    """The outputs of all the groups that may be shown, in order."""


def choose(engine: Engine, request: Request, wide: Evaluator, like: Choice | None = None) -> Choice:
    """`wide` gives bounds that hold for all groups at once.

    A choice from the same values with wider bounds, `like`, saves a query.
    """
    tally, plan = wide.tally, wide.tally.plan
    is_possible, is_certain = _passing(wide)
    merit = merit_of(wide)
    places = None if plan.limit is None else plan.offset + plan.limit
    if merit is not None and places and is_certain.sum() >= places:
        is_possible &= merit.high >= np.sort(merit.low[is_certain])[-places]

    field = np.flatnonzero(is_possible[:-1] | plan.has_windows)
    rows = like.arranged if like else _arrange(engine, wide, field)
    order, passes = rows["_group"].to_numpy(), rows["_passes"].to_numpy()
    shown_at = np.flatnonzero(passes)[plan.offset : places]
    is_shown = np.zeros(tally.size, np.bool_)
    is_shown[order[shown_at]] = True
    if plan.is_cut:
        fewest, most = (
            _ahead_by_keys(tally.domain, order, is_possible, is_certain)
            if merit is None
            else _ahead_by_merit(tally.domain, merit, is_possible, is_certain)
        )
        end = np.inf if places is None else places
        is_possible &= (fewest < end) & (most >= plan.offset)
        is_certain &= (fewest >= plan.offset) & ((most < end) | (places is None))
    in_doubt, rivals = is_shown & ~is_certain, is_possible & ~is_shown
    level = _level(in_doubt, rivals, 1)
    if tally.left_out and plan.is_cut:  # those may take any place, whatever an unseen group can do
        in_doubt, rivals[-1] = is_shown, True

    shares = _shares(wide)
    if plan.limit is None:
        headline = fold.headline(tally.sizes()[order[shown_at]], plan, request)
        by_size = np.argsort(-shares.value[order[shown_at]], kind="stable")
    else:
        headline, by_size = fold.first_rows(len(shown_at), plan, request), np.arange(len(shown_at))
    kept = np.union1d(by_size[:MOST_ROWS], headline)
    if (size := shares if plan.limit is None else merit) is not None:
        field = np.flatnonzero((is_shown | rivals)[:-1] if plan.limit else is_shown)
        for picked in (headline, kept) if len(headline) < len(shown_at) else ():
            level = np.minimum(level, _level_of_largest(order[shown_at[picked]], field, size))
    omitted = len(shown_at) - len(kept) + (0 if plan.having or plan.is_cut else tally.left_out)
    shown_at, headline = shown_at[kept], np.searchsorted(kept, headline)

    contenders_at = np.flatnonzero(rivals[order])[:MOST_CONTENDERS]
    values = rows.select(range(len(plan.outputs))).take(np.concatenate([shown_at, contenders_at]))
    shown, contenders = order[shown_at], order[contenders_at]
    return Choice(
        values, shown, contenders, headline, in_doubt, rivals, shares, level, omitted, rows
    )


def merit_of(evaluator: Evaluator) -> Range | None:
    """What wins a place under a LIMIT or OFFSET, higher being earlier, if aggregates have a say."""
    plan = evaluator.tally.plan
    counted = [bool(aggregates_in(term.sql, len(plan.aggregates))) for term in plan.order]
    if not plan.is_cut or not plan.keys or not any(counted):
        return None
    if not counted[0]:
        return ranges.unknown(np.zeros(evaluator.tally.size, np.bool_))
    return merit_by(evaluator, plan.order[0])


def merit_by(evaluator: Evaluator, term: Order) -> Range:
    """The same, by one sort term."""
    merit = evaluator.of(term.sql) if term.descending else ranges.negative(evaluator.of(term.sql))
    is_null, end = evaluator.may_be_null(term.sql), np.inf if term.nulls_first else -np.inf
    low = np.where(is_null, np.minimum(merit.low, end), merit.low)
    high = np.where(is_null, np.maximum(merit.high, end), merit.high)
    return Range(merit.value, low, high, merit.is_settled)


def _passing(wide: Evaluator) -> tuple[Flags, Flags]:
    """Which groups may pass HAVING and QUALIFY, and which must."""
    tally = wide.tally
    is_possible, is_certain = np.ones((2, tally.size), np.bool_)
    is_possible[-1], is_certain[-1] = wide.may_have_unseen, False
    for condition in filter(None, (tally.plan.having, tally.plan.qualify)):
        truth = logic.truth_of(wide.of(condition))
        is_possible &= truth.high > 0
        is_certain &= truth.low > 0
    return is_possible, is_certain


def _arrange(engine: Engine, wide: Evaluator, groups: Places) -> pa.Table:
    """The outputs of these groups, in the query's order, and whether each passes HAVING."""
    plan = replace(wide.tally.plan, limit=None, offset=0)
    passes = "true"
    if plan.having and not plan.has_windows:
        plan, passes = replace(plan, having=None), f"coalesce(({plan.having})::BOOLEAN, false)"
    sql = fold.answer_sql(
        plan, fold.typed_groups(plan, "_groups"), ["_group", f"{passes} AS _passes"]
    )
    return engine.query(sql, _groups=wide.relation(groups), **wide.formulas.lookups)


def _ahead_by_merit(
    domain: Domain, merit: Range, is_possible: Flags, is_certain: Flags
) -> tuple[Floats, Floats]:
    """By group, the fewest and the most others that can come before it."""
    lows, highs = np.sort(merit.low[is_certain]), np.sort(merit.high[:-1][is_possible[:-1]])
    fewest = len(lows) - np.searchsorted(lows, merit.high, "right")
    most = len(highs) - np.searchsorted(highs, merit.low) - 1.0
    most[-1] += 1
    if is_possible[-1]:
        most += np.where(merit.high[-1] >= merit.low, domain.most_missing, 0)
    return fewest.astype(np.float64), most.astype(np.float64)


def _ahead_by_keys(
    domain: Domain, order: Places, is_possible: Flags, is_certain: Flags
) -> tuple[Floats, Floats]:
    """The same, where keys alone decide. A group that is not in `order` could be anywhere."""
    fewest, most = np.zeros(len(is_possible)), np.full(len(is_possible), np.inf)
    fewest[order] = np.cumsum(is_certain[order]) - is_certain[order]
    astray = is_possible[:-1].sum() - is_possible[order].sum()
    most[order] = np.cumsum(is_possible[order]) - is_possible[order] + astray
    if is_possible[-1]:
        missing = domain.missing_ahead()
        most += missing
        fewest[-1] = np.sum(is_certain & (missing == 0))
    return fewest, most


def _level(in_doubt: Flags, rivals: Flags, tails: int) -> Floats:
    """Unseen rivals are not counted: the bounds already allow for the luck of being seen."""
    chosen, others = max(in_doubt.sum(), 1), rivals[:-1].sum()
    return np.where(in_doubt | rivals, min(1, tails * chosen / (chosen + others)), 1.0)


def _level_of_largest(chosen: Places, field: Places, size: Range) -> Floats:
    """Being among the largest makes one limit miss more, but the other less: hence two tails."""
    in_doubt, rivals = np.zeros((2, len(size.value)), np.bool_)
    others = np.setdiff1d(field, chosen, assume_unique=True)
    if len(chosen) and len(others):
        in_doubt[chosen] = size.low[chosen] < size.high[others].max()
        rivals[others] = size.high[others] > size.low[chosen].min()
    return np.where(in_doubt, _level(in_doubt, rivals, 2), 1.0)


def _shares(wide: Evaluator) -> Range:
    """Each group's largest share of the matching rows, or of any one sum's absolute total."""
    tally = wide.tally
    value, low, high = np.zeros((3, tally.size))
    for t, whole in zip(tally.terms.sizes, tally.sizes().sum(axis=0), strict=True):
        size = ranges.absolute(wide.arithmetic.total(t))
        value, low = np.fmax(value, size.value / whole), np.fmax(low, size.low / whole)
        high = np.fmax(high, size.high / whole)
    return Range(value, low, high, np.zeros(tally.size, np.bool_))
