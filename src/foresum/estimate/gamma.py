"""Confidence limits for one total of non-negative sampled units.

Fay and Feuer's interval treats the total as a gamma variable with the estimated mean and variance.
Its upper limit first adds one more unit of the greatest possible size, τ, so that seeing nothing
is never taken for knowing zero. Quantiles use Wilson and Hilferty's cube, which costs a few array
operations, and errs to the wide side in the far tails.
"""

import numpy as np
import numpy.typing as npt
from scipy.special import ndtr, ndtri

Floats = npt.NDArray[np.float64]
Flags = npt.NDArray[np.bool_]
Places = npt.NDArray[np.intp]


def z_score(miss: Floats) -> Floats:
    """The normal quantile that leaves `miss` outside, half on each side."""
    return -ndtri(miss / 2)


def shared(z: Floats, ways: int) -> Floats:
    """The score at which so many bounds miss, all told, as often as one does at `z`."""
    return z_score(2 * ndtr(-z) / ways)


def lower(total: Floats, variance: Floats, z: Floats, was_found: bool) -> Floats:
    """`was_found` says that the total is shown only because a unit of it was drawn.

    That unit is then no evidence of its size, and is set aside.
    """
    if was_found:
        kept = np.fmax(1 - variance / total**2, 0)
        total, variance = total * kept, variance * kept
    return np.fmax(_quantile(total, variance, -z), 0)


@np.errstate(invalid="ignore")
def upper(total: Floats, variance: Floats, tau: Floats | float, z: Floats) -> Floats:
    """A variance that was raised for caution may be many times the total's square. The cube would
    then fall as that grows, so it stops at its peak, and the normal limit takes over."""
    mean, variance = total + tau, variance + tau**2
    peak = np.maximum(1.5 * z, 1) ** 2 * mean**2
    limit = _quantile(mean, np.minimum(variance, peak), z)
    normal = np.where(variance > mean**2, mean + z * np.sqrt(variance), -np.inf)
    return np.where(tau == np.inf, np.inf, np.maximum(limit, normal))


def allowance(variance: Floats, tau: Floats, z: Floats) -> Floats:
    """How far a total of signed units may lie beyond its estimate, on the side that τ bounds.

    This is the normal limit, after one more unit of size τ, with the most skew that τ permits.
    """
    skew = np.maximum(z**2 - 1, 0) / 3
    error: Floats = z * np.sqrt(variance + tau**2) + tau * (1 + skew)
    return error


def _quantile(mean: Floats, variance: Floats, z: Floats) -> Floats:
    ninth = np.where(mean > 0, variance / (9 * mean**2), 0)
    root: Floats = 1 - ninth + z * np.sqrt(ninth)
    return mean * root * root * root
