"""The shards that a job counts first and exactly, chosen from the catalog's facts alone.

One outsize key, such as a bot that came after the heavy list was fixed, would widen every bound.
Once its shard is counted, the bounds need allow only for the largest key of the others.
"""

import numpy as np

from foresum.estimate.gamma import Floats
from foresum.estimate.terms import COUNT, terms_of
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.shards import Shards
from foresum.sql.expression import column

SWOLLEN = 2
"""A shard is swollen if its largest key is so many times the usual shard's."""
MOST_FIRST = 16
"""No more than so many shards are counted first, nor more than one in 8."""


@np.errstate(all="ignore")
def significant(plan: Plan, catalog: Shards) -> ChunkSet:
    """Gives the swollen shards, and those that hold an extreme of the whole table."""
    summed = " ".join(term.argument for term in terms_of(plan).totals if term.power != COUNT)
    facts = [catalog.fact("peak", name) for name in plan.columns if column("t", name).sql in summed]
    excess = np.zeros(count := catalog.sharding.count)
    for peaks in (catalog.fact("key_rows"), *facts):
        if peaks is not None:
            excess = np.fmax(excess, peaks / max(np.sort(peaks)[count // 2], 1e-200))
    for i in range(0 if plan.keys or plan.filter else len(plan.aggregates)):
        if (scores := best_scores(plan, i, catalog)) is not None:
            excess[scores.argmax()] = np.inf
    swollen = np.flatnonzero(excess > SWOLLEN)
    swollen = swollen[np.argsort(-excess[swollen], kind="stable")]
    return ChunkSet(swollen[: min(MOST_FIRST, count // 8)].tolist())


def best_scores(plan: Plan, i: int, catalog: Shards) -> Floats | None:
    """For a MAX of a column, gives each shard's greatest value. For a MIN, its least, negated."""
    aggregate, names = plan.aggregates[i], {column("t", name).sql: name for name in plan.columns}
    if aggregate.function not in ("min", "max") or aggregate.argument not in names:
        return None
    end, sign = ("high", 1) if aggregate.function == "max" else ("low", -1)
    fact = catalog.fact(end, names[aggregate.argument])
    return None if fact is None else sign * fact
