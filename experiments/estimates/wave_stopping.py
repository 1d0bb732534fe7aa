"""How often 95% bounds hold at the first wave that looks ready, by the rule for waves.

Shards' totals are normal, and the unseen key is left out, as it would only widen the bounds. Each
column is a job that truly needs so many of 1,024 shards.
See journal/design/estimates/shard-bounds.md.
"""

from typing import NamedTuple

import numpy as np
from scipy.stats import chi2, norm, t

RUNS, SHARDS, Z, NEEDS = 200_000, 1024, norm.isf(0.025), (8, 32, 100, 200, 300, 400, 600, 800, 950)


class Rule(NamedTuple):
    """Each pair is for the first wave, and for later ones."""

    lucky: tuple[float, float]
    most_share: tuple[float, float]
    batches: int = 8

    def raise_by(self, dof):
        return max((t.isf(0.025, dof) / Z) ** 2, dof / chi2.ppf(self.lucky[dof >= 8], dof))


RULES = {
    "Student": Rule((1, 1), (0.5, 0.5)),
    "one limit": Rule((0.15, 0.15), (0.5, 0.5)),
    "shards": Rule((0.15, 0.05), (0.5, 0.95)),
    "shards in a crowd": Rule((0.15, 0.05), (0.75, 0.95)),
    "slices": Rule((0.15, 0.05), (0.15, 0.75), 16),
}


def play(rule, needed, chance):
    allowed, more = Z * np.sqrt(1 / needed - 1 / SHARDS), np.full(RUNS, float(rule.batches))
    count, total, squares = np.zeros((3, RUNS))
    is_open, held, asked = np.ones(RUNS, bool), [], []
    for wave in range(4):
        dof, size = rule.batches * (wave + 1) - 1, more[:, None] / rule.batches
        batches = chance.normal(size=(RUNS, rule.batches)) * np.sqrt(size)
        count, total = count + more, total + batches.sum(1)
        squares += (batches**2 / size).sum(1)
        variance = (squares - total**2 / count) / dof
        spare = np.sqrt(np.maximum(1 - count / SHARDS, 0))
        width = Z * np.sqrt(variance * rule.raise_by(dof) / count) * spare
        is_ready = is_open & (width <= allowed)
        held += [(np.abs(total / count) * spare <= width)[is_ready]]
        asked += [count[is_ready]]
        raised = variance * rule.raise_by(dof + rule.batches)
        more = np.maximum(1 / ((allowed / 1.12 / Z) ** 2 / raised + 1 / SHARDS) - count, count / 4)
        is_open &= ~is_ready & (count + more <= SHARDS * rule.most_share[wave > 0])
    held, asked = np.concatenate(held), np.concatenate(asked)
    return f"{held.mean():6.1%} {asked.mean():4.0f} {len(held) / RUNS:7.2%}" if len(held) else "-"


print(f"{'held, shards, ready':20}", *(f"{needed:>19}" for needed in NEEDS))
for name, rule in RULES.items():
    print(f"{name:20}", *(f"{play(rule, n, np.random.default_rng(0)):>19}" for n in NEEDS))
