"""What pointers should cost a job, guessed before any sample is read. No bound rests on it."""

from math import inf
from typing import NamedTuple

import numpy as np

from foresum.estimate import gamma
from foresum.estimate.evidence import places
from foresum.estimate.prices import reading_cpu
from foresum.estimate.reach import summary
from foresum.estimate.readiness import targets_of
from foresum.estimate.terms import aggregates_in, terms_of
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import BYTE_SECONDS, OPENING_BYTES, Table

MOST_GROUPS = 64
FIRST_EFFORT, USUAL_EFFORT = 1.5, 2.0
"""Of the least: that of the first wave, and that for which the sample should have enough rows."""
WAVES, READINGS = 2, 2.7
"""Of row groups, and of samples: each is read twice, and the ranking one is a third as large."""
COUNT_NOISE, SUM_NOISE = 1.5, 10.0
"""Blocks must hold so many times the share of the rows that a sample would need, as they are not
weighted, and are not all alike."""


class Cost(NamedTuple):
    cpu: float = inf
    size: float = inf
    """In bytes."""


def error_of(plan: Plan, request: Request) -> float:
    relative = (target.relative for target in targets_of(plan, request).values())
    return min(filter(None, relative), default=request.error)


def score_of(request: Request) -> gamma.Floats:
    return gamma.z_score(np.array(1 - request.confidence))


def least_effort(plan: Plan, request: Request) -> float:
    """At which τ alone takes up the error."""
    allowance = gamma.allowance(np.zeros(()), np.ones(()), score_of(request))
    return float(allowance / error_of(plan, request))


def can_point(plan: Plan, request: Request) -> bool:
    # Groups share blocks, so their errors are not independent, as a window takes them to be.
    # A sampled row that counts twice would have to be thinned for both at once.
    is_tangled = plan.has_windows or plan.grouping_sets is not None or plan.fanout > 1
    return not is_tangled and request.order != "random"


def cost_of_pointers(
    plan: Plan,
    request: Request,
    table: Table,
    synopsis: Synopsis | None,
    chunks: ChunkSet,
    rate: float,
    groups: float,
) -> Cost:
    """For so many headline groups, which a sample at this rate would make ready. It is infinite if
    the stored sample is too thin even to point, or they await anything but totals."""
    terms, outputs = terms_of(plan), (plan.outputs[i].sql for i in targets_of(plan, request))
    awaited = aggregates_in(" ".join(outputs), len(plan.aggregates))
    is_able = all(terms.of[i] and i not in terms.quantiles for i in awaited)
    is_able &= can_point(plan, request) and groups <= MOST_GROUPS
    if not (is_able and synopsis and synopsis.recipe and synopsis.recipe.has_blocks):
        return Cost()
    least, plain = least_effort(plan, request), (score_of(request) / error_of(plan, request)) ** 2
    if not rate * USUAL_EFFORT * least / plain <= synopsis.recipe.rates["estimate"][-1]:
        return Cost()
    at, columns = places(table, chunks), table.layout.share(plan.columns)
    count = np.nan_to_num(summary(synopsis.summaries, "blocks")[at], posinf=1).sum()
    noise = rate * (SUM_NOISE if terms.has_sums else COUNT_NOISE)
    share = max(noise, (1 + groups) * FIRST_EFFORT * least / max(count, 1))
    size = share * float(table.sizes[at].sum())
    cpu = costs.BLOCK_SCANS * size * max(BYTE_SECONDS, columns * costs.STORED_BYTE_CPU)
    cpu += min(share * count, len(at)) * OPENING_BYTES * BYTE_SECONDS
    workers = len(synopsis.shards.held) if synopsis.shards else 1
    cpu += WAVES * min(share * count, workers) * (costs.QUERY_CPU + costs.MEASURING_CPU)
    packs = [pack for pack in synopsis.packs_of("estimate") if pack.chunks.intersect(chunks)]
    size += READINGS * sum(pack.size for pack in packs)
    return Cost(cpu + READINGS * reading_cpu(packs), size * columns) if share < 1 / 2 else Cost()
