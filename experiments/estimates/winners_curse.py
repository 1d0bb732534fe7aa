"""Coverage of a top 10 under three rules for the miss rate of the rows shown.

python -m experiments.estimates.winners_curse
"""

import numpy as np

from foresum.estimate import gamma

TOP, TRIALS, MISS = 10, 1000, 0.05


def bounds(count, miss):
    z = gamma.z_score(miss)
    return gamma.lower(count, count, z, True), gamma.upper(count, count, 1.0, z)


def plain(count, shown):
    return np.full(TOP, MISS)


def all_groups(count, shown):
    return np.full(TOP, MISS * TOP / len(count))


def rivals_only(count, shown):
    low, high = bounds(count, np.array(MISS / len(count)))
    rivals = np.setdiff1d(np.flatnonzero(high >= np.sort(low)[-TOP]), shown)
    in_doubt = low[shown] < high[rivals].max(initial=0)
    chosen = max(in_doubt.sum(), 1)
    return np.where(in_doubt, MISS * chosen / (chosen + len(rivals)), MISS)


TABLES = {
    "1,000 equal": np.full(1000, 10_000.0),
    "9 clear, 1,000 equal": np.append(np.full(9, 50_000.0), np.full(1000, 10_000.0)),
    "20,000 by Zipf": 10_000 * (np.arange(1, 20_001) / TOP) ** -1.1,
}

if __name__ == "__main__":
    np.seterr(all="ignore")
    for name, means in TABLES.items():
        for rule in (plain, all_groups, rivals_only):
            chance, holds, widths = np.random.default_rng(1), [], []
            for _ in range(TRIALS):
                count = chance.poisson(means).astype(float)
                shown = np.argsort(-count)[:TOP]
                low, high = bounds(count[shown], rule(count, shown))
                holds.append((low <= means[shown]) & (means[shown] <= high))
                widths.append((high / count[shown] - 1).max())
            print(
                f"{name:>22} {rule.__name__:>12}  all rows {np.mean(holds):.1%}"
                f"  tenth row {np.mean(holds, axis=0)[-1]:.1%}  widest {np.median(widths):.2%}"
            )
