"""Three ways to add chunks' float sums: in floating point, as lists for `math.fsum`, and as limbs.

python -m experiments.sql.float_sums

It adds 200 chunks of 20,000 groups in five orders, and counts the groups whose bits vary.
"""

import math
import time

import numpy as np

from foresum.fold import limbs
from foresum.fold.limbs import Floats


def plain(sums: Floats) -> Floats:
    return np.add.reduce(sums)


def compensated(sums: Floats) -> Floats:
    """A double and its running error (two-sum)."""
    total, error = np.zeros((2, sums.shape[1]))
    for row in sums:
        new = total + row
        taken = new - total
        error += (total - (new - taken)) + (row - taken)
        total = new
    return total + error


def listed(sums: Floats) -> Floats:
    return np.array([math.fsum(group) for group in sums.T.tolist()])


def limbs_of(sums: Floats) -> limbs.Limbs:
    groups = np.arange(sums.shape[1])
    return limbs.add([limbs.of_floats(row, groups, len(groups)) for row in sums])


def limbed(sums: Floats) -> Floats:
    return limbs.to_floats(limbs_of(sums))


if __name__ == "__main__":
    chance = np.random.default_rng(1)
    prices = chance.lognormal(8, 2, (200, 20_000))
    refunds = prices.copy()
    refunds[0] = 1e20 * prices[0]
    refunds[1] = -refunds[0]
    for name, sums in {"prices": prices, "refunds": refunds}.items():
        truth = listed(sums)
        print(f"{name}: {len(limbs_of(sums))} limbs")
        for add in (plain, compensated, listed, limbed):
            orders = [chance.permutation(sums) for _ in range(5)]
            began = time.process_time()
            totals = np.array([add(order) for order in orders])
            nanoseconds = (time.process_time() - began) * 1e9 / (5 * sums.size)
            varied, wrong = (totals != totals[0]).any(axis=0), (totals != truth).any(axis=0)
            print(f"  {add.__name__}: {nanoseconds:.1f} ns, {varied.mean():.1%} vary, ", end="")
            print(f"{wrong.mean():.1%} not correctly rounded")
