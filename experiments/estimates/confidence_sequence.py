"""Gamma intervals against a confidence sequence that is valid at every look.

A job scans 512 chunks, largest first, looks after each, and stops at the first bound within 2%.
The sample of the unscanned chunks is a Poisson count, in units of τ. Taken in reverse order of
scanning, its error is a martingale, so a gamma mixture of likelihood ratios bounds all looks.

    python -m experiments.estimates.confidence_sequence
"""

import numpy as np
from scipy.special import gammaln

from foresum.estimate import gamma

CHUNKS, TRIALS, ERROR, MISS = 512, 2000, 0.02, 0.05
Z = gamma.z_score(np.array(MISS))


def normal(count, _):
    return count - Z * np.sqrt(count), count + Z * np.sqrt(count)


def fay_feuer(count, _):
    return gamma.lower(count, count, Z, False), gamma.upper(count, count, 1.0, Z)


def sequence(count, total):
    """The mixture is tuned, in its favour, to the count at which it will stop."""
    shape = (ERROR * total / 3) ** 2 / 8
    fixed = shape * np.log(shape) - gammaln(shape) + gammaln(count + shape) + np.log(MISS)

    def edge(outside):
        inside = count
        for _ in range(30):
            middle = (inside + outside) / 2
            is_out = fixed + middle - (count + shape) * np.log(middle + shape) > 0
            inside, outside = np.where(is_out, inside, middle), np.where(is_out, middle, outside)
        return outside

    return edge(0 * count), edge(3 * count + 10 * np.sqrt(shape) + 50)


def trial(total, skew, chance):
    means = np.sort(chance.lognormal(0, skew, CHUNKS))[::-1]
    means *= total / means.sum()
    left = np.cumsum(means[::-1])[::-1]
    counts = np.cumsum(chance.poisson(means, (TRIALS, CHUNKS))[:, ::-1], axis=1)[:, ::-1]
    for method in (normal, fay_feuer, sequence):
        low, high = (end[counts] for end in method(np.arange(counts.max() + 1.0), total))
        is_ready = np.maximum(counts - low, high - counts) <= ERROR * (total - left + counts)
        stop = np.where(is_ready.any(axis=1), is_ready.argmax(axis=1), CHUNKS - 1)
        holds = (low <= left) & (left <= high)
        print(
            f"{total:>7} {skew:>4} {method.__name__:>10}  chunks {np.median(stop):>4.0f}"
            f"  at ready {holds[np.arange(TRIALS), stop].mean():.1%}"
            f"  at every look {holds.all(axis=1).mean():.1%}"
        )


if __name__ == "__main__":
    with np.errstate(all="ignore"):
        for total, skew in [(200, 2), (1000, 2), (5000, 2), (5000, 0), (9500, 0), (12_000, 0)]:
            trial(total, skew, np.random.default_rng(1))
