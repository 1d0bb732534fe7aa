"""A table's summaries as arrays, in which whatever is not known is taken at its worst."""

import weakref
from collections.abc import Callable, Hashable
from functools import cached_property
from itertools import count
from typing import Any, TypeVar, cast

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.model.sql.types import FLOATS, INTEGERS, is_moment, is_numeric
from foresum.model.synopses.synopsis import field_summary, json_mark
from foresum.model.table import Layout
from foresum.sql.pruning.span import Flags, Floats, Span, between, loosen

_EXACT = 2.0**53
"""Doubles hold every whole number below this."""
_serials: dict[int, int] = {}
"""By the `id` of each table that is alive."""
_next_serial = count()
_kept: dict[int, dict[Hashable, Any]] = {}
"""By serial."""
T = TypeVar("T")


def serial_of(table: pa.Table) -> int:
    """Stands for this very table in a question that an engine may recall."""
    if id(table) not in _serials:
        _serials[id(table)] = serial = next(_next_serial)
        weakref.finalize(table, _kept.pop, serial, None)
        weakref.finalize(table, _serials.pop, id(table))
    return _serials[id(table)]


class Summaries:
    def __init__(self, layout: Layout, table: pa.Table) -> None:
        self.table = table
        self.serial = serial_of(table)
        self.types = {column.name: column.type for column in layout.columns}
        self._numbers = {column.name: i for i, column in enumerate(layout.columns)}
        self._present = self._once("names", lambda: set(table.column_names))

    @cached_property
    def rows(self) -> Floats:
        return self._once("rows", lambda: self._floats("rows"))

    def kept(self, key: tuple[str, str] | tuple[str, str, int], make: Callable[[], T]) -> T:
        """Makes something once for as long as the table lives, so it must never be changed.

        The key says what it is, and then of which column. It must not refer to the table itself.
        """
        return self._once((key, self._numbers[key[1]], self.types[key[1]]), make)

    def _once(self, key: Hashable, make: Callable[[], T]) -> T:
        if key not in (kept := _kept.setdefault(self.serial, {})):
            kept[key] = make()
        return cast(T, kept[key])

    def name(self, statistic: str, column: str) -> str | None:
        """Where `table` has that statistic of the column, if it has."""
        name = f"{statistic}{self._numbers[column]}"
        return name if name in self._present else None

    def is_number(self, column: str) -> bool:
        return is_numeric(self.types[column]) or self.types[column] == "BOOLEAN"

    def span(self, column: str) -> Span:
        """Over all rows, with no regard to weights."""
        type, nulls = self.types[column], self._floats(self.name("nulls", column))
        weight = np.where(nulls == self.rows, np.inf, 1.0)
        if not self.is_number(column):
            # JSON and nested values can hold a null that a cast or a comparison brings out.
            is_simple = type == "VARCHAR" or is_moment(type)
            return between(-np.inf, np.inf, weight, (nulls != 0) | (not is_simple))
        least, most = (0.0, 1.0) if type == "BOOLEAN" else (-np.inf, np.inf)
        low = np.fmax(self._floats(self.name("min", column)), least)
        high = np.fmin(self._floats(self.name("max", column)), most)
        is_whole = type in INTEGERS or type == "BOOLEAN"
        if type in FLOATS:
            high = np.where(self._floats(self.name("nan", column)) == 0, high, np.inf)
        else:
            low, high = low - _error(low, is_whole), high + _error(high, is_whole)
        return between(low, high, weight, nulls != 0)._replace(is_whole=is_whole)

    def greatest_number(self, column: str) -> Floats:
        """The upper end of a float column, NaN aside."""
        return np.fmin(self._floats(self.name("max", column)), np.inf)

    def field_span(self, column: str, path: list[str]) -> Span:
        """A field of a struct. It is open unless it is a number."""
        names = (field_summary(end, self._numbers[column], path) for end in ("min", "max"))
        low, high = map(self._floats, names)
        weight = self.span(column).weight
        return loosen(between(np.fmax(low, -np.inf), np.fmin(high, np.inf), weight, True))

    def length_span(self, column: str) -> Span:
        """The length of a text or a list, or of any part of it."""
        longest = np.fmin(self._floats(self.name("longest", column)), np.inf)
        return between(0, longest, np.ones(len(longest)), True)._replace(is_whole=True)

    def json_span(self, column: str, key: str) -> Span:
        """The numbers under a key, at any depth. A chunk that lacks the key has only nulls."""
        ends = np.full((2, len(self.table)), [[-np.inf], [np.inf]])
        if name := self.name("numbers", column):
            lists = self.table[name]
            triples = pc.list_flatten(lists).to_numpy().reshape(-1, 3)
            counts = pc.list_value_length(lists).fill_null(0).to_numpy() // 3
            is_own = triples[:, 0] == json_mark(key)
            ends[:, lists.is_valid().to_numpy()] = 0
            ends[:, np.repeat(np.arange(len(lists)), counts)[is_own]] = triples[is_own, 1:].T
        return loosen(between(ends[0], ends[1], np.ones(len(self.table)), True))

    def seconds(self, column: str) -> Span:
        """The whole seconds since the epoch in which a date or timestamp column begins and ends."""
        low, high = (self._seconds(self.name(end, column)) for end in ("min", "max"))
        return between(np.fmax(low, -np.inf), np.fmin(high, np.inf), self.span(column).weight, True)

    def is_complete(self, statistic: str, column: str) -> bool:
        name = self.name(statistic, column)
        return name is not None and self.table[name].null_count == 0

    def has_nulls(self, column: str) -> bool:
        """Whether any chunk may have one."""
        return self.kept(("has nulls", column), lambda: bool(self.may_have_nulls(column).any()))

    def may_have_nulls(self, column: str) -> Flags:
        return np.asarray(self._floats(self.name("nulls", column)) != 0)

    def _seconds(self, name: str | None) -> Floats:
        if name not in self._present or not pa.types.is_temporal(self.table[name].type):
            return np.full(len(self.table), np.nan)
        since = self.table[name].to_numpy().astype("datetime64[s]") - np.datetime64(0, "s")
        return np.asarray(since / np.timedelta64(1, "s"))

    def _floats(self, name: str | None) -> Floats:
        """NaN where not known."""
        if name not in self._present:
            return np.full(len(self.table), np.nan)
        values: Floats = pc.cast(self.table[name], pa.float64(), safe=False).to_numpy()
        return values


def _error(value: Floats, is_whole: bool) -> Floats:
    """The most that an exact number can have lost in becoming this double."""
    return np.where(is_whole & (np.abs(value) < _EXACT), 0, np.abs(value) * 1e-15)
