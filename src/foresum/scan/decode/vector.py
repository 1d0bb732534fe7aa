"""A column of rows, as a code for each row and a value for each code.

Code 0 is null. A column with no dictionary has a code of its own for each row, so there is only
one form. Values may repeat, and some may belong to no row.

| Type | Its values |
| --- | --- |
| FLOAT, DOUBLE | float64 |
| BOOLEAN | 0 or 1, as int64 or bool |
| integers, DECIMAL | int64, unscaled. A value that needs more is `Unsupported`. |
| DATE, TIMESTAMP... | int64, in the type's own unit |
| VARCHAR | int64: the text's number in a `Texts` |
"""

import re
from functools import cache, lru_cache
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from foresum.native import Codes, Int64s, compiled

Values = npt.NDArray[Any]

_HELD = re.compile(
    r"U?(TINYINT|SMALLINT|INTEGER|BIGINT)|HUGEINT|DECIMAL\(\d+,\d+\)|FLOAT|DOUBLE|BOOLEAN|VARCHAR"
    r"|DATE|TIMESTAMP(_S|_MS|_NS| WITH TIME ZONE)?"
)


class Unsupported(Exception):
    """This is for DuckDB to do."""


def require(is_sound: bool) -> None:
    if not is_sound:
        raise Unsupported("bytes that are corrupt, or written in a rare way")


class Vector(NamedTuple):
    """Its arrays may be shared, and are never changed."""

    codes: Codes
    values: Values
    """That of code 0 is zero."""
    has_nulls: bool
    """False only if no code is 0."""

    @property
    def is_constant(self) -> bool:
        return len(self.values) == 2 and not self.has_nulls

    def take(self, rows: Codes) -> "Vector":
        if self.is_constant:
            return self._replace(codes=ones(len(rows)))
        return Vector(take(self.codes, rows), self.values, self.has_nulls).compacted()

    def compacted(self) -> "Vector":
        """With a dictionary that is no longer than its rows."""
        if len(self.codes) >= len(self.values) - 1:
            return self
        codes = own_codes(len(self.codes))
        codes = codes * (self.codes != 0) if self.has_nulls else codes
        return Vector(codes, self.by_row(), self.has_nulls)

    def whole_values(self) -> Int64s:
        """Floats are given as their bits."""
        values = self.values
        return values.view(np.int64) if values.itemsize == 8 else values.astype(np.int64)

    def by_row(self) -> Values:
        """A zero, and then each row's value."""
        values = np.empty(len(self.codes) + 1, np.int64)
        values[0] = 0
        _take_values(self.whole_values(), self.codes, values[1:])
        return values.view(np.float64) if self.values.dtype.kind == "f" else values


def is_held(kind: str) -> bool:
    """Whether a vector can be of this type of DuckDB's."""
    return _HELD.fullmatch(kind) is not None


@cache
def whole_range(kind: str) -> tuple[int, int]:
    """The least and greatest values of an exact type that a vector holds."""
    if kind.startswith("DECIMAL"):
        top = min(10 ** int(kind[8:].partition(",")[0]), 2**63)
        return 1 - top, top - 1
    bits = {"TINYINT": 8, "SMALLINT": 16, "INTEGER": 32}.get(kind.removeprefix("U"), 64)
    return (
        (0, 2 ** min(bits, 63) - 1) if kind[0] == "U" else (-(1 << bits - 1), (1 << bits - 1) - 1)
    )


def constant(value: float | None, rows: int, dtype: type = np.int64) -> Vector:
    if value is None:
        return Vector(np.zeros(rows, np.uint32), np.zeros(1, dtype), True)
    return Vector(ones(rows), np.array([0, value], dtype), False)


def take(table: Codes, places: Codes) -> Codes:
    """`table[places]`, for places that are known to be in it."""
    out = np.empty(len(places), np.uint32)
    _take_codes(table, places, out)
    return out


def counting(length: int) -> Codes:
    """0, 1, 2, ..."""
    return _counting(max(length.bit_length(), 12))[:length]


@lru_cache(maxsize=8)
def own_codes(rows: int) -> Codes:
    """1, 2, 3, ... Vectors that are given the same array are known to line up."""
    return counting(rows + 1)[1:]


def ones(length: int) -> Codes:
    return _ones(max(length.bit_length(), 12))[:length]


@cache
def _counting(bits: int) -> Codes:
    return np.arange(1 << bits, dtype=np.uint32)


@cache
def _ones(bits: int) -> Codes:
    return np.ones(1 << bits, np.uint32)


@compiled
def _take_codes(table: Codes, places: Codes, out: Codes) -> None:
    for i in range(len(places)):
        out[i] = table[places[i]]


@compiled
def _take_values(table: Int64s, places: Codes, out: Int64s) -> None:
    for i in range(len(places)):
        out[i] = table[places[i]]
