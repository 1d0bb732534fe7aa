"""The shards that a job counts first and exactly, chosen from the catalog's facts alone.

One outsize key, such as a bot that came after the heavy list was fixed, would widen every bound.
Once its shard is counted, the bounds need allow only for the largest key of the others.
"""

import numpy as np

from foresum.estimate.gamma import Floats
from foresum.estimate.terms import COUNT, terms_of
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.synopses.shards import Shards
from foresum.sql.expressions.expression import column

SWOLLEN, LEAST_GAIN = 2, 1.5
"""A shard is swollen if its largest key is so many times the usual shard's, and so many times the
largest that would be left if as many shards as allowed were counted first."""
MOST_FIRST = 16
"""No more than so many swollen shards are counted first, nor more than one in 8."""
MOST_EXTREMES = 4


def significant(plan: Plan, catalog: Shards) -> ChunkSet:
    """Gives the swollen shards, and those that hold an extreme of the whole table."""
    summed = " ".join(term.argument for term in terms_of(plan).totals if term.power != COUNT)
    facts = [catalog.fact("peak", name) for name in plan.columns if column("t", name).sql in summed]
    known = [peaks for peaks in (catalog.fact("key_rows"), *facts) if peaks is not None]
    extremes = range(0 if plan.keys or plan.filter else len(plan.aggregates))
    scores = (best_scores(plan, i, catalog) for i in extremes)
    holders = [int(each.argmax()) for each in scores if each is not None][:MOST_EXTREMES]
    return swollen(known, min(MOST_FIRST, catalog.sharding.count // 8)) | ChunkSet(holders)


@np.errstate(all="ignore")
def swollen(facts: list[Floats], most: int) -> ChunkSet:
    """Each of `facts` gives the largest key of each shard, by some measure."""
    excess = np.zeros(1)
    for peaks in facts:
        usual, left = np.sort(peaks)[[len(peaks) // 2, -most - 1]]
        excess = np.fmax(excess, peaks / max(SWOLLEN * usual, LEAST_GAIN * left, 1e-200))
    found = np.flatnonzero(excess > 1)
    found = found[np.argsort(-excess[found], kind="stable")]
    return ChunkSet(found[:most].tolist())


def best_scores(plan: Plan, i: int, catalog: Shards) -> Floats | None:
    """For a MAX of a column, gives each shard's greatest value. For a MIN, its least, negated."""
    aggregate, names = plan.aggregates[i], {column("t", name).sql: name for name in plan.columns}
    if aggregate.function not in ("min", "max") or aggregate.argument not in names:
        return None
    end, sign = ("high", 1) if aggregate.function == "max" else ("low", -1)
    fact = catalog.fact(end, names[aggregate.argument])
    return None if fact is None else sign * fact
