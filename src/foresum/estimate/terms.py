"""A plan's aggregates, written as totals over rows, which are all that a sample can estimate.

A count is one total, a sum another, an average both, and a variance adds the total of squares.
The worker and the planner each derive the same terms from the plan, and so agree on the names of
the moments that pass between them.
"""

import re
from functools import lru_cache
from itertools import combinations
from typing import NamedTuple

from foresum.model.plan import Aggregate, Plan
from foresum.model.sql.types import is_numeric

COUNT, SUM, SQUARES = 0, 1, 2
ROWS = 0
"""The number of the term that counts matching rows."""

_POWERS = {
    "count": (COUNT,),
    "sum": (SUM,),
    "avg": (COUNT, SUM),
    "var_pop": (COUNT, SUM, SQUARES),
    "var_samp": (COUNT, SUM, SQUARES),
}
_EXTREMES = {"min": "min", "max": "max", "count_distinct": "max"}


class Term(NamedTuple):
    """The total of `argument` to some power, over the rows that pass `filter`."""

    argument: str
    filter: str | None
    power: int


class Terms(NamedTuple):
    totals: list[Term]
    owners: list[int | None]
    """For each term, the first aggregate that needs it. The row count needs none."""
    of: list[dict[int, int]]
    """For each aggregate, its terms by power. Those of a covariance's two means follow."""
    pairs: list[tuple[int, int]]
    """The terms that meet in one expression, and so need a covariance."""
    extremes: dict[int, str]
    """The aggregates that a sample bounds on one side only, and how their values combine."""
    quantiles: list[int]
    """The aggregates that are estimated from bins of their values."""
    sizes: list[int]
    """The terms that say how large a group is."""

    @property
    def has_sums(self) -> bool:
        return any(term.power != COUNT for term in self.totals)

    def is_alone(self, t: int) -> bool:
        """Whether it meets no other term in any expression."""
        return not any(t in pair for pair in self.pairs)

    def used_by(self, sql: str) -> list[int]:
        return sorted({t for i in aggregates_in(sql, len(self.of)) for t in self.of[i].values()})


def aggregates_in(sql: str, count: int) -> list[int]:
    """The aggregates that an expression over `groups` names; a string in it may add others."""
    return sorted({int(i) for i in re.findall(r"\ba(\d+)\b", sql) if int(i) < count})


def _has_bins(plan: Plan, aggregate: Aggregate) -> bool:
    is_quantile = aggregate.function.startswith("quantile")
    return is_quantile and is_numeric(aggregate.argument_type) and plan.grouping_sets is None


@lru_cache(maxsize=256)
def terms_of(plan: Plan) -> Terms:
    numbers = {Term("1", None, COUNT): ROWS}
    owners: list[int | None] = [None]
    quantiles = [i for i, aggregate in enumerate(plan.aggregates) if _has_bins(plan, aggregate)]
    of: list[dict[int, int]] = []
    for i, aggregate in enumerate(plan.aggregates):
        of.append({})
        for power in (COUNT,) if i in quantiles else _POWERS.get(aggregate.function, ()):
            term = Term(aggregate.argument, aggregate.filter, power)
            of[i][power] = numbers.setdefault(term, len(numbers))
            owners += [i] * (len(numbers) - len(owners))
        factors = [t for j in (aggregate.centre or ())[:2] for t in of[j].values()]
        of[i] |= dict(enumerate(factors, SQUARES + 1))
    functions = list(enumerate(aggregate.function for aggregate in plan.aggregates))
    extremes = {i: _EXTREMES[function] for i, function in functions if function in _EXTREMES}
    sizes = [ROWS, *(of[i][SUM] for i, function in functions if function == "sum")]
    terms = Terms(list(numbers), owners, of, [], extremes, quantiles, sizes)

    texts = [output.sql for output in plan.outputs] + [term.sql for term in plan.order]
    texts += [plan.having or "", plan.qualify or "", *(f"a{i}" for i in range(len(of)))]
    pairs = {pair for text in texts for pair in combinations(terms.used_by(text), 2)}
    return terms._replace(pairs=sorted(pairs))
