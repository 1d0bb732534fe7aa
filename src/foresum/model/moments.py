"""A variance or covariance from exact sums, so that it does not depend on the order of the rows."""

import math

from foresum.model.macros import UNITS

CO_MOMENT = "co_moment"
"""The name under which each engine registers `co_moment`."""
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
