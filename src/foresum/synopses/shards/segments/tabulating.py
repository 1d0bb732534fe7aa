"""A formula of one column, as a table with its result for every value that the column may have.

The kernel's own nodes make the table, so texts and DuckDB's functions never reach the loop. A
formula that fails for any of those values has no table. So a table hides no error.
"""

from functools import cached_property

import numpy as np
import pyarrow.compute as pc

from foresum.model.sql.types import FLOATS
from foresum.model.table import Column
from foresum.native import Codes, Flags, Int64s, address_of
from foresum.scan.decode import Unsupported, Vector, from_arrow
from foresum.scan.decode.vector import counting
from foresum.scan.kernel.formulas import Formula, node_of
from foresum.scan.kernel.groups import comparable
from foresum.scan.kernel.rows import Batch, Rows
from foresum.synopses.shards.segments.forms import PERIODS, minute_of
from foresum.synopses.shards.segments.shelf import Shelf

MOST_VALUES, MOST_MINUTES = 2**16, 2**21


class Table:
    def __init__(self, base: int, step: int, results: np.ndarray, known: Flags) -> None:
        """Its first result is for null, and its second for the value `base * step`."""
        self.base, self.step, self.is_float = base, step, results.dtype.kind == "f"
        self.results, self.known = results.view(np.int64), known
        self.loses_values = not known[1:].all()

    @cached_property
    def bounds(self) -> tuple[int, int]:
        present = self.results[self.known]
        return (int(present.min()), int(present.max())) if len(present) else (0, 0)

    @cached_property
    def _runs(self) -> Codes:
        is_new = (self.results[1:] != self.results[:-1]) | (self.known[1:] != self.known[:-1])
        runs = np.zeros(len(self.results), np.uint32)
        np.cumsum(is_new, out=runs[1:])
        return runs

    @cached_property
    def grain(self) -> int:
        """The result changes only at multiples of this: a day or an hour, or else the step."""
        for minutes in PERIODS if self.step > 1 else ():
            firsts, lasts = self._runs[1::minutes], self._runs[minutes::minutes]
            if not self.base % minutes and np.array_equal(firsts, lasts):
                return minutes * self.step
        return self.step

    @cached_property
    def address(self) -> int:
        known = address_of(self.known) if self.known[0] or self.loses_values else 0
        fields = self.base, self.step, address_of(self.results), known, address_of(self._runs)
        self._record = np.array([*fields, self.grain], np.int64)
        return address_of(self._record)

    def count_between(self, low: int, high: int) -> int:
        """Counts the results, other than null, that the values from low to high may have."""
        own = slice(1 + low // self.step - self.base, 2 + high // self.step - self.base)
        return len(np.unique(self.results[own][self.known[own]]))

    @cached_property
    def numbered(self) -> tuple["Table", np.ndarray]:
        """Gives a table of small numbers, and the result that each stands for."""
        dtype = np.float64 if self.is_float else np.int64
        present = Vector(counting(0), np.append(0, self.results[self.known]).view(dtype), False)
        distinct, places = np.unique(comparable(present)[1:], return_inverse=True)
        numbers = np.zeros(len(self.results), np.int64)
        numbers[self.known] = places
        return Table(self.base, self.step, numbers, self.known), np.append(distinct, 0).view(dtype)


def tabulate(shelf: Shelf, column: Column, formula: Formula) -> Table | None:
    domain = shelf.domain(column)
    planes = domain.has_one_plane, domain.has_minutes, domain.period
    name = column, formula, domain.low, domain.high, planes
    if name not in shelf.tables:
        try:
            shelf.tables[name] = table = _tabulate(shelf, column, formula)
            shelf.table_bytes += 24 * len(table.results)
        except Unsupported:
            shelf.tables[name] = None
        shelf.table_bytes += 2000
    found: Table | None = shelf.tables[name]
    return found


def text_ranks(shelf: Shelf, column: Column) -> Int64s:
    """Gives the place in order of each text of the column, by its number."""
    texts = shelf.domain(column).texts
    if (name := (column, "ranks", len(texts))) not in shelf.tables:
        shelf.tables[name] = np.append(0, pc.rank(texts.array()[1:]).to_numpy().view(np.int64))
        shelf.table_bytes += 8 * len(texts)
    ranks: Int64s = shelf.tables[name]
    return ranks


def _tabulate(shelf: Shelf, column: Column, formula: Formula) -> Table:
    domain, step, most = shelf.domain(column), 1, MOST_VALUES
    if minute_of(column.type) and domain.has_minutes and is_by_minute(formula):
        step, most = minute_of(column.type), MOST_MINUTES
    elif column.type in FLOATS or not domain.has_one_plane:
        raise Unsupported("a column whose values cannot be listed")
    base, top = (domain.low // step, domain.high // step) if domain.low <= domain.high else (1, 1)
    if step > 1 and (minutes := domain.period // step):  # a row may be placed by its period alone
        base, top = base - base % minutes, top - top % minutes + minutes - 1
    if column.type == "VARCHAR":
        if (name := (column, "numbers", len(domain.texts))) not in shelf.tables:
            some = domain.texts.array()[1:]
            shelf.tables[name] = from_arrow(some, shelf.texts).values
            shelf.table_bytes += 8 * len(some)
        values = shelf.tables[name]
    elif top - base < most:
        values = np.append(0, (base + np.arange(top - base + 1)) * step)
    else:
        raise Unsupported("a column with too many values")
    batch = Batch(len(values), lambda _: Vector(counting(len(values)), values, True))
    result = Rows(batch).value(node_of(shelf.engine, formula, shelf.texts, shelf.memos))
    return Table(base, step, result.by_row()[1:], result.codes != 0)


def is_by_minute(formula: Formula) -> bool:
    if formula.kind == "Lookup" and formula.details[-1] > 1:
        return True
    return formula.kind != "Column" and all(map(is_by_minute, formula.args))
