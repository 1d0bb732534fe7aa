"""How often 95% bounds hold at the first wave that looks ready, by how the variance is raised.

Shards' totals are normal, and the unseen key is left out, as it would only widen the bounds. Each
column is a job that truly needs so many of 1,024 shards. See journal/shard-bounds.md.
"""

import numpy as np
from scipy.stats import chi2, norm, t

RUNS, SHARDS, Z, NEEDS = 100_000, 1024, norm.isf(0.025), (4, 8, 16, 32, 100, 400, 600)
RULES = {"normal": lambda dof: 1.0, "Student": lambda dof: (t.isf(0.025, dof) / Z) ** 2}
for lucky in 0.3, 0.15, 0.05:
    RULES[f"lucky {lucky}"] = lambda dof, q=lucky: max(
        RULES["Student"](dof), dof / chi2.ppf(q, dof)
    )


def play(raise_by, needed, chance):
    allowed, more = Z * np.sqrt(1 / needed - 1 / SHARDS), np.full(RUNS, 8.0)
    count, total, squares = np.zeros((3, RUNS))
    is_open, held, asked = np.ones(RUNS, bool), [], []
    for dof in 7, 15, 23, 31:
        size = more[:, None] / 8
        batches = chance.normal(size=(RUNS, 8)) * np.sqrt(size)
        count, total = count + more, total + batches.sum(1)
        squares += (batches**2 / size).sum(1)
        variance = (squares - total**2 / count) / dof
        spare = np.sqrt(np.maximum(1 - count / SHARDS, 0))
        width = Z * np.sqrt(variance * raise_by(dof) / count) * spare
        is_ready = is_open & (width <= allowed)
        held += [(np.abs(total / count) * spare <= width)[is_ready]]
        asked += [count[is_ready]]
        wanted = 1 / ((allowed / 1.12 / Z) ** 2 / variance / raise_by(dof + 8) + 1 / SHARDS)
        more = np.maximum(wanted - count, count / 4)
        is_open &= ~is_ready & (count + more <= SHARDS / 2)
    held, asked = np.concatenate(held), np.concatenate(asked)
    return f"{held.mean():6.1%} {asked.mean():4.0f} {len(held) / RUNS:4.0%}"


print(f"{'held, shards, ready':20}", *(f"{needed:>16}" for needed in NEEDS))
for name, rule in RULES.items():
    print(f"{name:20}", *(play(rule, needed, np.random.default_rng(0)) for needed in NEEDS))
