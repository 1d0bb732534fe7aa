"""How deep to read a key sample for each group, predicted from the ids that it has so far.

A count of N needs a chance p with z²(1 - p) / Np = e², for a relative error e. Depth therefore
follows the counts that it will then estimate. That is safe: a count less N times its chance has
mean zero wherever the reading stops, and the ids that size a step are few beside those it reads.
"""

from typing import NamedTuple

import numpy as np

from foresum.estimate import binomial, gamma
from foresum.estimate.answer import Findings
from foresum.estimate.gamma import Floats, Places
from foresum.estimate.readiness import allowed_by, shortfalls_of, targets_of
from foresum.estimate.tally import Tally
from foresum.estimate.terms import aggregates_in
from foresum.model.job import Request, Tolerance

USUAL_PICKS = 3
"""A row near a cut is picked from about so many at most, once their bounds are narrow."""
MARGIN, AGAIN = 1.03, 1.2
"""Chances are raised by the first, and by the second after a step that fell short."""
SAFE_Z, HOPEFUL_Z = 1.7, 3.0
"""A step is sized for counts as low as the first allows, and ruled out only by the second."""
CUT_IDS = 60
"""Under a LIMIT all groups are read until the last row has so many, which rules out unseen ones."""
MOST_RIVALS = 2000


class Chances(NamedTuple):
    groups: Places
    """The headline, and then its rivals. The next four are in this order."""
    now: Floats
    least: Floats
    """That could do. It is 0 for a rival."""
    wanted: Floats
    """That should do, or 0 if no more is needed."""
    counts: Floats
    """The estimates of all the aggregates together."""
    others: float
    """The chance that all other groups should have."""


def chances(
    request: Request, tally: Tally, findings: Findings, aggregates: tuple[int, ...], is_first: bool
) -> Chances:
    """For these counts of one id column. `is_first` says that one step has been made."""
    plan, choice = tally.plan, findings.choice
    headline = choice.shown[choice.headline]
    groups = np.concatenate([headline, _rivals(tally, findings, aggregates[0])])
    now, z = tally.drawn[aggregates[0]].chance[groups], findings.z[groups]
    plain = z.min() if request.simultaneous else gamma.z_score(np.array(1 - request.confidence))
    if is_first:  # the doubt about which rows are shown is mostly about to go
        z = np.minimum(z, gamma.shared(plain, USUAL_PICKS))
    safe = np.full(len(groups), gamma.shared(np.array(SAFE_Z), len(headline)))

    aims: list[tuple[str, Tolerance, int | None]]
    aims = [(plan.outputs[o].sql, target, o) for o, target in targets_of(plan, request).items()]
    conditions = [plan.having or "", *(term.sql for term in plan.order[: plan.is_cut])]
    aims += [(sql, Tolerance(request.error), None) for sql in conditions]
    least, wanted = np.zeros((2, len(groups)))
    for sql, target, output in aims:
        named = aggregates_in(sql, len(plan.aggregates))
        for i in set(named).intersection(aggregates):
            ids, own = tally.drawn[i].ids[groups], target
            if sql != f"a{i}":
                own = Tolerance((target.relative or request.error) / len(named))
            is_short = MARGIN * _chance(np.maximum(ids / now, 1), z, own) > now
            few = np.maximum(binomial.lower(ids, now, safe), 1)
            chance = np.where(is_short, MARGIN * _chance(few, z, own), 0)
            if output is not None:
                many = binomial.upper(ids, now, np.full(len(ids), HOPEFUL_Z))
                least = np.maximum(least, _chance(many, plain, own))
            if output is not None and not tally.terms.used_by(sql):
                # The formula knows nothing of bots, nor of one count less another.
                shortfall = shortfalls_of(findings.bounds[output], target)[choice.headline]
                shortfall = np.pad(shortfall, (0, len(groups) - len(headline)))
                is_known = (shortfall > 1) & ~(is_short & is_first)
                chance = np.where(is_known, AGAIN * now * shortfall**2, chance)
            wanted = np.maximum(wanted, np.minimum(chance, 1))
    least[len(headline) :] = 0
    least, wanted = np.where(tally.domain.is_open[groups], [least, wanted], 0)
    wanted = np.minimum(wanted, np.maximum(wanted, now)[: len(headline)].max())

    counts = np.array([tally.drawn[i].ids[groups] for i in aggregates]) / now
    fewest = max(counts[:, : len(headline)].min(), 1)
    others = CUT_IDS / fewest if plan.is_cut and choice.rivals[-1] else 0.0
    return Chances(groups, now, least, wanted, counts.sum(axis=0), others)


def _rivals(tally: Tally, findings: Findings, i: int) -> Places:
    """The groups that may become headline rows, or must be told from them."""
    choice, plan = findings.choice, tally.plan
    headline, size = choice.shown[choice.headline], choice.shares.value
    if plan.is_cut or plan.having:
        is_rival, most = choice.rivals | choice.in_doubt, MOST_RIVALS
        size = size + tally.drawn[i].ids / tally.drawn[i].chance
    else:
        is_rival, most = choice.shares.high >= size[headline].min(), len(headline) + 10
    rivals = np.setdiff1d(np.flatnonzero(is_rival[:-1]), headline)
    return rivals[np.argsort(-size[rivals], kind="stable")[:most]]


def _chance(count: Floats, z: Floats, target: Tolerance) -> Floats:
    """At which the bounds of such a count meet the target. The upper one is the wider."""
    error = allowed_by(target, count) / count
    ids = (z / error) ** 2
    chance: Floats = np.fmin((ids + 2 * (1 + z**2 / 3) / error) / (count + ids), 1)
    return chance
