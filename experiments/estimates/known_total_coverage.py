"""How often a count that is mixed with its complement is covered, over a million samples a cell.

The mixing weight comes from the same sample as the estimate, which could cost coverage where rows
are few. See journal/design/estimates/bounds-tighter.md.
"""

import numpy as np

from foresum.estimate import gamma
from foresum.estimate.controls import CAUTION, LEAST_TRUST

TRIALS, SHARES = 1_000_000, (0.1, 0.2, 0.3, 0.5, 0.9, 0.999)


def errors(hits, z):
    return hits - gamma.lower(hits, hits, z, False), gamma.upper(hits, hits, 1.0, z) - hits


@np.errstate(all="ignore")
def coverage(chance, expected, share):
    """In units of one sampled row, of which `expected` are drawn from the whole."""
    z = gamma.z_score(np.array(0.05))
    part, rest = (1.0 * chance.poisson(expected * s, TRIALS) for s in (share, 1 - share))
    trust = part / (part + rest + CAUTION)
    trust = np.where(trust < LEAST_TRUST, 0, trust)
    (less, more), (rest_less, rest_more) = errors(part, z), errors(rest, z)
    error = expected * share - (1 - trust) * part - trust * (expected - rest)
    below = np.hypot((1 - trust) * less, trust * rest_more)
    above = np.hypot((1 - trust) * more, trust * rest_less)
    return np.mean((-below <= error) & (error <= above))


if __name__ == "__main__":
    chance = np.random.default_rng(0)
    for expected in (5, 20, 100, 1000, 100_000):
        print(expected, *(f"{coverage(chance, expected, share):.1%}" for share in SHARES))
