"""Columns of exact numbers that can be added in any order, with plain int64 sums.

A number is Σ limb[p] × 2^(32p), over the few places p that its column needs. An integer or an
unscaled decimal usually has place 0 alone. A double is an integer times a power of two, so it
fits three neighbouring places exactly. Limbs are signed and may use all 64 bits: they are carried
only when a sum could otherwise overflow. Nothing is rounded until `to_floats`.
"""

from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.fold import loops, rounding
from foresum.model.errors import QueryError

Integers = npt.NDArray[np.int64]
Floats = npt.NDArray[np.float64]
Limbs = dict[int, Integers]

BITS = 32
MASK = (1 << BITS) - 1
_DECIMAL_TOP = 10**38 >> 64


def array_of(column: pa.ChunkedArray) -> npt.NDArray[Any]:
    """As `to_numpy`, which copies even a column that is in one piece."""
    whole = column.chunk(0) if column.num_chunks == 1 else column
    return np.asarray(whole.to_numpy(zero_copy_only=False))


def of_exact(column: pa.ChunkedArray) -> Limbs:
    """A column of int64, or the unscaled values of one of decimal128, with zero for null."""
    if column.type == pa.int64():
        return {0: array_of(column.fill_null(0) if column.null_count else column)}
    array = column.combine_chunks()
    words = np.frombuffer(array.buffers()[1], np.int64, 2 * len(array), 16 * array.offset)
    is_valid = array.is_valid().to_numpy(zero_copy_only=False)
    low, high = words[::2] * is_valid, words[1::2] * is_valid
    if np.array_equal(high, low >> 63):
        return {0: low}
    return {0: low & MASK, 1: (low >> BITS) & MASK, 2: high & MASK, 3: high >> BITS}


def of_floats(values: Floats, owners: npt.NDArray[Any], count: int, power: int = 1) -> Limbs:
    """For each of `count` owners, the exact sum of its finite doubles, or of their squares."""
    fractions, exponents = np.frexp(values)
    wholes, exponents = np.ldexp(fractions, 53).astype(np.int64), power * (exponents - 53)
    if power == 2:
        low, high = wholes & 2**27 - 1, wholes >> 27
        wholes, owners = np.concatenate([low**2, low * high, high**2]), np.tile(owners, 3)
        exponents = np.concatenate([exponents, exponents + 28, exponents + 54])
    places, shifts = np.divmod(exponents, BITS)
    low, high = (wholes & MASK) << shifts, wholes >> BITS << shifts
    first = int(places.min(initial=0))
    table = np.zeros((places.max(initial=0) + 3 - first, count), np.int64)
    for step, digits in enumerate((low & MASK, (low >> BITS) + (high & MASK), high >> BITS)):
        np.add.at(table, (places + step - first, owners), digits)
    return {place: limb for place, limb in enumerate(table, first) if place == 0 or limb.any()}


def scaled(limbs: Limbs, exponent: int) -> Limbs:
    """The numbers times 2^exponent, which may be at most 16 past a multiple of 32."""
    places, bits = divmod(exponent, BITS)
    low = {p + places: (limb & MASK) << bits for p, limb in limbs.items()}
    return add([low, {p + places + 1: limb >> BITS << bits for p, limb in limbs.items()}])


def add(terms: list[Limbs]) -> Limbs:
    """The sum of a few numbers whose limbs are far from full."""
    total: Limbs = {}
    for term in terms:
        for place, limb in term.items():
            total[place] = total[place] + limb if place in total else limb
    return total


def largest_size(column: pa.ChunkedArray) -> int:
    """The greatest magnitude in a column of integers."""
    if column.num_chunks == 1 and len(column) and not column.null_count:  # NumPy is the quicker
        values = array_of(column)
        return max(-int(values.min()), int(values.max()))
    return max(abs(end.as_py() or 0) for end in pc.min_max(column).values())


def could_overflow(limb: pa.ChunkedArray) -> bool:
    """Whether some sum of its rows might not fit in 64 bits."""
    if largest_size(limb) * len(limb) < 2**62:
        return False
    return bool(sum(np.abs(part, dtype=np.float64).sum() for part in limb.chunks) >= 2**62)


def carry(limbs: Limbs) -> Limbs:
    """The same numbers, with every limb in [0, 2^32) but the last, which is -1 or 0."""
    carried: Limbs = {}
    over = np.zeros_like(next(iter(limbs.values())))
    top = max(limbs) + 3
    for place in range(min(limbs), top):
        limb = limbs.get(place, 0)
        low = (limb & MASK) + over
        carried[place] = low & MASK
        over = (limb >> BITS) + (low >> BITS)
    return carried | {top: over}


def shrink(limbs: Limbs) -> Limbs:
    """The same numbers, with each limb below 2^32 in size, and none that is zero throughout."""
    sign, digits = _sign_and_digits(limbs)
    return {p: limb * sign for p, limb in digits.items() if p == 0 or limb.any()}


def to_decimals(limbs: Limbs, scale: int) -> pa.Array:
    """Whole numbers, read as unscaled decimals."""
    words = np.empty((len(limbs[0]), 2), np.int64)
    if len(limbs) == 1:
        words[:, 0], words[:, 1] = limbs[0], limbs[0] >> 63
    else:
        digits = carry({3: np.zeros_like(limbs[0])} | limbs)
        words[:, 0] = digits[0] | digits[1] << BITS
        words[:, 1] = high = digits[2] | digits[3] << BITS
        wraps = any((digits[p] & MASK != (high >> 63) & MASK).any() for p in digits if p > 3)
        if wraps or (scale and (np.abs(high) > _DECIMAL_TOP).any()):
            raise QueryError("Overflow in SUM: the result has more than 38 digits")
    return pa.Array.from_buffers(pa.decimal128(38, scale), len(words), [None, pa.py_buffer(words)])


def to_floats(limbs: Limbs) -> Floats:
    """The nearest doubles, ties to even."""
    if limbs.keys() == {0}:
        return limbs[0].astype(np.float64)
    if loops.are_worthwhile(len(limbs) * len(next(iter(limbs.values())))):
        return rounding.nearest(limbs)
    sign, digits = _sign_and_digits(limbs)
    # Gather each number's 62 leading bits. Any set bit below them sets the last one, which is
    # all that rounding to 53 needs to know.
    leading, exponent = np.zeros_like(sign), np.zeros_like(sign)
    room = np.full_like(sign, 62)
    for place in sorted(digits, reverse=True):
        limb = digits[place]
        width = np.where(leading == 0, np.frexp(limb)[1], BITS)
        taken = np.minimum(width, room)
        left = width - taken
        exponent = np.where(room > 0, BITS * place + left, exponent)
        leading = leading << taken | limb >> left | (limb & ((1 << left) - 1) != 0)
        room -= taken
    with np.errstate(over="ignore"):
        return np.ldexp((sign * leading).astype(np.float64), exponent)


def to_python(limbs: Limbs, place: int) -> npt.NDArray[np.object_]:
    """Python integers, in units of 2^(32 × place). No limb may be below that place."""
    terms = [limb.astype(object) << BITS * (p - place) for p, limb in limbs.items()]
    return np.asarray(sum(terms), object)


def _sign_and_digits(limbs: Limbs) -> tuple[Integers, Limbs]:
    carried = carry(limbs)
    sign = carried[max(carried)] | 1
    return sign, carry({place: limb * sign for place, limb in carried.items()})
