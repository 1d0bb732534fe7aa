"""Whether a job should ask for a wave at all. These are judged before anything is read."""

import re
from collections.abc import Callable
from math import inf, log, prod
from typing import NamedTuple

from foresum.estimate.readiness import targets_of
from foresum.estimate.shards.digests import as_totals
from foresum.estimate.terms import COUNT, aggregates_in, terms_of
from foresum.fold.answer import MOST_HEADLINES
from foresum.model.excerpt import KEYS, KeySample
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.shards import Sharding
from foresum.model.synopsis import Synopsis
from foresum.model.types import is_numeric
from foresum.sql.expression import column

SCORE = 2
SHARDS_MARGIN, SAMPLES_MARGIN, SUM_EFFORT = 6, 4, 3
"""The shards, or the samples, must have so many times the rows that a count is guessed to need.
Shards are not weighted, so a sum needs so many times more again."""
LONG_SHOT = 0.01
"""Of the jobs that are guessed to need over this share, waves make about one in eight ready."""
FEW_GROUPS = 64
USUAL_VALUES, USUAL_TIMES = 8, 100
"""A key that the summaries do not tell of may have so many values, or hours or minutes."""
MANY_GROUPS = 2_000
"""Of so many possible groups, some are taken to stay unseen."""
_SHORT_TIME = re.compile(r"date_trunc\('(hour|minute|second)")
_EQUALITY = re.compile(r'\((t\."[^"]*") = ')


def can_estimate(plan: Plan, request: Request, sharding: Sharding) -> bool:
    """Whether shards may make the plan ready early, as far as its aggregates and keys tell."""
    terms, key = terms_of(as_totals(plan, sharding)), sharding.key
    if plan.outer is not None or plan.listing or not plan.aggregates:
        return False
    if key and any(each.sql == column("t", key.name).sql for each in plan.keys):
        return False
    targets = " ".join(plan.outputs[i].sql for i in targets_of(plan, request))
    awaited = {i: plan.aggregates[i] for i in aggregates_in(targets, len(plan.aggregates))}
    is_whole = not (plan.keys or plan.filter)  # facts then tell which shard has an extreme
    return all(
        terms.of[i] or (is_whole and a.function in ("min", "max") and is_numeric(a.type))
        for i, a in awaited.items()
    )


class Prospect(NamedTuple):
    groups: float
    share: float
    """A sample of this share of the rows should make a count ready in every headline group."""

    def suits_shards(self, plan: Plan) -> bool:
        return self.share * _effort(plan) * SHARDS_MARGIN <= 1

    def is_long_shot(self, plan: Plan) -> bool:
        return self.share * _effort(plan) > LONG_SHOT and not plan.counts_distinct

    def suits_samples(self, plan: Plan, synopsis: Synopsis) -> bool:
        """Whether the stored samples should do with room to spare. They then cost the least."""
        rates = [
            max(synopsis.recipe.rates.get("estimate", []) if synopsis.recipe else [], default=0)
        ]
        keyed = {
            column("t", view.hashing.column).sql: view.limits[-1] / KEYS
            for view in synopsis.views.values()
            if isinstance(view, KeySample)
            and {view.hashing.column, *(c.name for c in view.columns)}.issuperset(plan.columns)
        }
        rates += [
            keyed.get(a.argument, 0) for a in plan.aggregates if a.function == "count_distinct"
        ]
        return self.groups <= FEW_GROUPS and self.share * SAMPLES_MARGIN <= min(rates)


def prospect_of(
    plan: Plan, request: Request, rows: float, values_of: Callable[[str], float | None]
) -> Prospect:
    """Guesses how large a sample of so many rows the smallest headline group needs.

    Groups are taken to follow Zipf's law, and a filter for one of n values to keep one row in √n.
    """
    names = {column("t", name).sql: name for name in plan.columns}

    def values(sql: str) -> float:
        usual = USUAL_TIMES if _SHORT_TIME.match(sql) else USUAL_VALUES
        return (values_of(names[sql]) if sql in names else None) or usual

    fixed = set() if " OR " in (where := plan.filter or "") else set(_EQUALITY.findall(where))
    groups = prod(values(key.sql) for key in plan.keys if key.sql not in fixed)
    if groups > MANY_GROUPS and _may_be_won_unseen(plan):
        return Prospect(groups, inf)
    asked = request.headline if isinstance(request.headline, int) else MOST_HEADLINES
    rows /= min(groups, plan.limit or inf, asked) * (1 + log(min(groups, 1e4)))
    rows /= prod(values(sql) for sql in fixed) ** 0.5
    error = min((each.relative or 1.0 for each in targets_of(plan, request).values()), default=1.0)
    return Prospect(groups, (SCORE / error) ** 2 / max(rows, 1))


def _effort(plan: Plan) -> int:
    return SUM_EFFORT if any(term.power != COUNT for term in terms_of(plan).totals) else 1


def _may_be_won_unseen(plan: Plan) -> bool:
    """Whether a group of one row could make the LIMIT, as it can for the highest mean."""
    if not (plan.limit and plan.order):
        return False
    ranked = aggregates_in(plan.order[0].sql, len(plan.aggregates))
    functions = {plan.aggregates[i].function for i in ranked} - {"min", "max"}
    is_total = plan.order[0].descending and functions <= {"sum", "count", "count_distinct"}
    return bool(functions) and not (is_total or plan.having)
