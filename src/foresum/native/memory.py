"""What compiled functions may call to work on raw addresses. Python cannot run these.

A loop that reads many mapped files cannot take each as an array. It takes tables of addresses, and
its caller keeps the memory alive. A pointer is indexed as an array is, but has no length.
`native.intrinsics` has the machine code of each.
"""

from typing import Any

LANES = 16


def bytes_at(address: Any) -> Any:
    raise NotImplementedError


def codes_at(address: Any) -> Any:
    raise NotImplementedError


def int64s_at(address: Any) -> Any:
    raise NotImplementedError


def doubles_at(address: Any) -> Any:
    raise NotImplementedError


def as_array(pointer: Any, length: Any) -> Any:
    raise NotImplementedError


def count_bits(value: Any) -> Any:
    raise NotImplementedError


def prefetch(address: Any) -> None:
    """Starts to load a line of the cache. The address need not be valid."""
    raise NotImplementedError


def unpack_lanes(source: Any, shift: Any, mask: Any, base: Any, target: Any) -> None:
    """Writes `base + (x >> shift & mask)` as a uint32 for each of `LANES` lanes.

    The source is two rows of uint32. A lane's x has its low half in the first row.
    """
    raise NotImplementedError


def add_up_lanes(address: Any, rows: Any, start: Any) -> None:
    """Replaces so many rows of `LANES` uint32 by their running total, from `start` on."""
    raise NotImplementedError


def pack_lanes(source: Any, shift: Any, mask: Any, target: Any) -> None:
    """Undoes `unpack_lanes`. It adds bits to the target's first row, and replaces its second."""
    raise NotImplementedError


def slice_lanes(source: Any, width: Any, target: Any) -> None:
    """Writes a uint16 for each of the `width` low bits of a row, with that bit of every lane."""
    raise NotImplementedError


def join_slices(source: Any, width: Any, target: Any) -> None:
    """Undoes `slice_lanes`."""
    raise NotImplementedError


def bit_length(value: Any) -> Any:
    raise NotImplementedError


def bits_at(address: Any) -> Any:
    """Gives a word with a bit for each of the 64 bytes there that is not zero."""
    raise NotImplementedError


def lowest_bit(value: Any) -> Any:
    """Gives the place of the lowest bit that is set."""
    raise NotImplementedError


def narrow_product(a: Any, b: Any) -> Any:
    """Multiplies as uint32. numba would use 64 bits, in which vectors multiply far slower."""
    raise NotImplementedError
