"""The range of the numbers under each key of a column of JSON, from one pass over its bytes.

A key counts at any depth, and is known only by its `json_mark`. Keys that share one share a range,
which is only the wider for it. The range is open if the key ever has anything but a null or a plain
number, which may be in quotes. No query gets a value from text that is not JSON, so what is found
there can only widen a range too. A key with an escape could be any key, and leaves all unknown.
"""

from typing import Any

import numpy as np
import pyarrow as pa

from foresum import native
from foresum.model.synopses.synopsis import MARK_FACTOR, MARK_MODULUS
from foresum.native import Bytes, Doubles, Int64s
from foresum.tables.ends import buffers_of

MOST_KEYS, SLOTS = 48, 128
"""A chunk with more keys than the first has no ranges."""
KIND = pa.list_(pa.float64())
_QUOTE, _ESCAPE, _COLON, _COMMA, _MINUS, _PLUS, _POINT, _ZERO = b'"\\:,-+.0'
_BRACE, _BRACKET, _SLASH, _APOSTROPHE, _SPACE, _E, _N, _U = b"}]/' enu"
_MOST_DIGITS = 30

native.on_demand(__name__)


class JsonNumbers:
    def __init__(self) -> None:
        self._marks, self._ends = np.full(SLOTS, -1), np.tile([np.inf, -np.inf], SLOTS)
        self._is_known = True

    def add(self, texts: pa.Array) -> None:
        """They have no nulls. Any other column is given up at its first value."""
        if self._is_known and len(texts):
            texts = getattr(texts, "storage", texts)
            is_json = texts[0].as_py().lstrip().startswith(("{", "["))
            self._is_known = is_json and bool(_scan(*buffers_of(texts), self._marks, self._ends))

    def finish(self) -> list[float] | None:
        """Gives `numbers{i}`. A key that has only nulls has the range of zero."""
        used = np.flatnonzero(self._marks >= 0)
        used = used[np.argsort(self._marks[used])]
        low, high = self._ends.reshape(SLOTS, 2)[used].T
        low, high = np.where(low > high, 0.0, [low, high])
        triples: list[float] = np.column_stack([self._marks[used], low, high]).ravel().tolist()
        return triples if self._is_known else None


@native.helper
def _byte(data: Any, at: Any) -> Any:
    """A place with no sign is not checked for counting from the end."""
    return data[np.uint64(at)]


@native.helper
def _past_blanks(data: Any, at: Any, end: Any) -> Any:
    while at < end and _byte(data, at) <= _SPACE:
        at += 1
    return at


@native.helper
def _digits(data: Any, at: Any, end: Any, value: Any) -> Any:
    """Gives where they end, and the value with them after it."""
    while at < end and _ZERO <= _byte(data, at) <= _ZERO + 9:
        at, value = at + 1, 10.0 * value + (_byte(data, at) - _ZERO)
    return at, value


@native.helper
def _number(data: Any, at: Any, end: Any) -> Any:
    """Gives the value that begins there, or NaN unless it is a number of a usual size."""
    is_quoted = _byte(data, at) == _QUOTE
    at += is_quoted
    is_negative = at < end and _byte(data, at) == _MINUS
    start = at + is_negative
    at, value = _digits(data, start, end, 0.0)
    has_whole, power = at > start, 0.0
    if at < end and _byte(data, at) == _POINT:
        point = at + 1
        at, value = _digits(data, point, end, value)
        power = float(point - at)
    is_short = at - start <= _MOST_DIGITS
    if at + 1 < end and _byte(data, at) | 32 == _E:
        is_less = _byte(data, at + 1) == _MINUS
        at, more = _digits(data, at + 1 + (is_less or _byte(data, at + 1) == _PLUS), end, 0.0)
        power += -more if is_less else more
    last = _byte(data, at) if at < end else 0
    is_ended = last <= _SPACE or last in (_COMMA, _BRACE, _BRACKET)
    if not (has_whole and is_short and (last == _QUOTE if is_quoted else is_ended)):
        return np.nan
    for _ in range(int(min(abs(power), 400.0))):
        value *= 10.0 if power > 0 else 0.1
    is_usual = 1e-30 < value < 1e30 or (value == 0 and power > -_MOST_DIGITS)
    return (-value if is_negative else value) if is_usual else np.nan


@native.compiled
def _scan(data: Bytes, offsets: Int64s, marks: Int64s, ends: Doubles) -> int:
    """Gives 0 if nothing can be known. `marks` is a hash table, and `ends` has a pair for each."""
    keys = 0
    for slot in range(SLOTS):
        keys += marks[slot] >= 0
    for row in range(len(offsets) - 1):
        at, end = offsets[row], offsets[row + 1]
        while at < end:
            byte, at = _byte(data, at), at + 1
            if byte != _QUOTE:
                if byte in (_SLASH, _APOSTROPHE):
                    return 0  # a lenient parser may take a comment, or other quotes
                continue
            mark, is_escaped = 0, False
            while at < end and _byte(data, at) != _QUOTE:
                if _byte(data, at) == _ESCAPE:
                    is_escaped, at = True, at + 1
                else:
                    mark = mark * MARK_FACTOR + int(_byte(data, at))
                at += 1
            at = _past_blanks(data, at + 1, end)
            if at >= end or _byte(data, at) != _COLON:
                continue
            if is_escaped:
                return 0
            mark &= MARK_MODULUS - 1
            slot = mark & SLOTS - 1
            while marks[slot] != mark and marks[slot] >= 0:
                slot = slot + 1 & SLOTS - 1
            keys += marks[slot] < 0
            if keys > MOST_KEYS:
                return 0
            marks[slot], at = mark, _past_blanks(data, at + 1, end)
            is_null = at + 1 >= end or (_byte(data, at) == _N and _byte(data, at + 1) == _U)
            if not is_null and ends[2 * slot] > -np.inf:
                value = _number(data, at, end)
                is_open = value != value
                ends[2 * slot] = -np.inf if is_open else min(ends[2 * slot], value)
                ends[2 * slot + 1] = np.inf if is_open else max(ends[2 * slot + 1], value)
    return 1
