"""The loops of large state that NumPy cannot do in one pass, compiled.

Each has a slower twin in NumPy, with the same results, for few rows and until these are ready.
"""

from typing import Any

import numpy as np
import numpy.typing as npt

from foresum import native
from foresum.native import Bytes, Codes, Int64s, compiled, helper

Shorts = npt.NDArray[np.uint16]

LEAST_ROWS = 20_000
"""A process that meets no more than this at once need not load them."""
_MULTIPLIER, _HALF, _ONE = np.uint64(0xD6E8FEB86659FD93), np.uint64(32), np.uint64(1)
_WORD = np.uint64(8)
_SIZE, _INFINITY, _NAN = 2**63 - 1, 0x7FF << 52, 0xFFF << 51


def are_worthwhile(rows: int) -> bool:
    return rows >= LEAST_ROWS and native.is_ready()


@compiled
def sort_places(places: Shorts, ends: Codes, order: Shorts) -> None:
    """Lists a block's rows by their places. `ends` has zeros, and gets where each place's end."""
    for place in places:
        ends[place] += np.uint32(1)
    total = np.uint32(0)
    for each in range(len(ends)):
        ends[each], total = total, np.uint32(total + ends[each])
    for row in range(len(places)):
        at = ends[places[row]]
        order[at] = row
        ends[places[row]] = at + np.uint32(1)


@helper
def _gather(values: Any, order: Shorts, ends: Codes, starts: Codes, out: Any, words: int) -> None:
    """Puts a block's values of each place in `out`, from that place's start.

    The reads are at random, but within the cache. To write at random would be three times slower.
    """
    first, width = np.uint64(0), np.uint64(words)
    for place in range(len(ends)):
        shift, end = np.uint64(starts[place]) - first, np.uint64(ends[place])
        for at in range(first, end):
            for word in range(width):
                out[(at + shift) * width + word] = values[order[at] * width + word]
        first = end


@compiled
def _gather1(values: Bytes, order: Shorts, ends: Codes, starts: Codes, out: Bytes) -> None:
    _gather(values, order, ends, starts, out, 1)


@compiled
def _gather2(values: Shorts, order: Shorts, ends: Codes, starts: Codes, out: Shorts) -> None:
    _gather(values, order, ends, starts, out, 1)


@compiled
def _gather4(values: Codes, order: Shorts, ends: Codes, starts: Codes, out: Codes) -> None:
    _gather(values, order, ends, starts, out, 1)


@compiled
def _gather8(values: Int64s, order: Shorts, ends: Codes, starts: Codes, out: Int64s) -> None:
    _gather(values, order, ends, starts, out, 1)


@compiled
def _gather16(values: Int64s, order: Shorts, ends: Codes, starts: Codes, out: Int64s) -> None:
    _gather(values, order, ends, starts, out, 2)


GATHERS: dict[int, tuple[Any, Any]] = {
    8: (np.uint8, _gather1),
    16: (np.uint16, _gather2),
    32: (np.uint32, _gather4),
    64: (np.int64, _gather8),
    128: (np.int64, _gather16),
}
"""By the bits in a value: the type to read it as, and the function."""


@compiled
def number_short(keys: Shorts, table: Codes, chosen: Int64s, numbers: Int64s) -> int:
    """Number the distinct keys in the order met, and return how many there are.

    `table` is empty, with a slot for every possible key. `chosen` gets the first row of each.
    """
    count = 0
    for row in range(len(keys)):
        if not table[keys[row]]:
            chosen[count] = row
            count += 1
            table[keys[row]] = count
        numbers[row] = table[keys[row]] - 1
    return count


@compiled
def number_pairs(
    firsts: Int64s, seconds: Int64s, ends: Int64s, table: Codes, chosen: Int64s, numbers: Int64s
) -> int:
    """The same for pairs, of which equal ones are never on two sides of an end.

    So the table is small: a power of two, and over twice the longest stretch. A slot that names a
    row of an earlier stretch is as good as empty.
    """
    count, mask = 0, np.uint64(len(table) - 1)
    for stretch in range(len(ends) - 1):
        start = np.uint64(ends[stretch])
        for row in range(start, np.uint64(ends[stretch + 1])):
            first, second = firsts[row], seconds[row]
            mixed = np.uint64(first) * _MULTIPLIER
            slot = (mixed ^ mixed >> _HALF ^ np.uint64(second)) * _MULTIPLIER
            slot = (slot ^ slot >> _HALF) * _MULTIPLIER >> _HALF & mask
            while table[slot] > start:
                leader = np.uint64(table[slot]) - _ONE
                if not (firsts[leader] ^ first | seconds[leader] ^ second):
                    numbers[row] = numbers[leader]
                    break
                slot = slot + _ONE & mask
            else:
                table[slot], chosen[count], numbers[row] = row + _ONE, row, count
                count += 1
    return count


@compiled
def weigh_texts(data: Bytes, offsets: Int64s, weights: Int64s, out: Int64s) -> None:
    """Each text's sum of its bytes times their weights, which are 256 and repeat."""
    for row in range(len(out)):
        total, text = 0, data[offsets[row] : offsets[row + 1]]
        for place in range(len(text)):
            total += text[place] * weights[place & 255]
        out[row] = total


@compiled
def gather_texts(
    data: Bytes, offsets: Int64s, order: Shorts, ends: Codes, starts: Int64s, out: Bytes
) -> None:
    """As `_gather`, with starts that count bytes."""
    first = np.uint64(0)
    for place in range(len(ends)):
        to, end = np.uint64(starts[place]), np.uint64(ends[place])
        for at in range(first, end):
            start = np.uint64(offsets[order[at]])
            length = np.uint64(offsets[order[at] + _ONE]) - start
            if length >= _WORD:
                for byte in range(np.uint64(0), length - _WORD, _WORD):
                    _put(out, to + byte, native.word(data, start + byte))
                _put(out, to + length - _WORD, native.word(data, start + length - _WORD))
            elif length:  # With no branch on the length, the last byte is copied several times.
                for step in range(7):
                    last = min(np.uint64(step), length - _ONE)
                    out[to + last] = data[start + last]
            to += length
        first = end


@helper
def _put(out: Bytes, at: Any, value: Any) -> None:
    """This compiles to one store of eight bytes."""
    for i in range(8):
        out[at + np.uint64(i)] = value >> np.uint64(8 * i)


@compiled
def order_floats(bits: Int64s, out: Int64s) -> None:
    """Integers in the order of these doubles, with one for both zeros and one for every NaN."""
    for row in range(len(bits)):
        size = bits[row] & _SIZE
        out[row] = _NAN if size > _INFINITY else ~size if bits[row] < 0 and size else size
