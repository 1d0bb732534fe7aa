"""A variance or covariance from exact sums, so that it does not depend on the order of the rows."""

import math

import numpy as np
import pyarrow as pa

from foresum.model.sql.macros import UNITS

CO_MOMENT, CO_MOMENTS = "co_moment", "co_moments"
"""The names under which each engine registers the two functions below."""
SUMS = "STRUCT(n BIGINT, d BIGINT, x HUGEINT, a BIGINT, y HUGEINT, b BIGINT, p HUGEINT, c BIGINT)"
_POINT = -min(UNITS)


def co_moment(sums: str, rows: int, lost_degrees: int) -> float:
    """The covariance of x and y, rounded once.

    `sums` has the sums of the `SUM_PARTS` of x, of y, of their product, and of what that product
    loses to rounding. Spaces separate the parts, and commas the four sums.
    """
    x, y, products, lost = (
        sum(int(part) << (_POINT + unit) for part, unit in zip(each.split(), UNITS, strict=True))
        for each in sums.split(",")
    )
    spread = (rows * (products + lost) << _POINT) - x * y
    try:
        return spread / (rows * (rows - lost_degrees) << 2 * _POINT)
    except OverflowError:
        return math.inf if spread > 0 else -math.inf


def co_moments(sums: pa.ChunkedArray) -> pa.Array:
    """The same for many groups at once, ten times as fast, where all values are of a usual size.

    Each struct has no nulls. It has the rows, the divisor, and the sums of x, y and the products.
    Each sum is two members: a HUGEINT of the second of `UNITS`, and a BIGINT of the third.
    """

    def whole(high: pa.Array, low: pa.Array) -> np.ndarray:
        words = np.frombuffer(high.buffers()[1], np.int64, 2 * len(high), 16 * high.offset)
        upper = (words[1::2].astype(object) << 64) + words[::2].view(np.uint64).astype(object)
        total: np.ndarray = (upper << UNITS[1] - UNITS[2]) + low.to_numpy().astype(object)
        return total

    rows, divisors, *parts = pa.chunked_array(sums).combine_chunks().flatten()
    n, divisor = (each.to_numpy().astype(object) for each in (rows, divisors))
    x, y, products = map(whole, parts[::2], parts[1::2])
    spreads = (n * products << -UNITS[2]) - x * y
    return pa.array((spreads / (divisor << -2 * UNITS[2])).astype(np.float64))
