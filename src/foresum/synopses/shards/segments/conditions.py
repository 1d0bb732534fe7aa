"""Which of a filter's conditions become tests, by which the loop also prunes segments and leaves.

A test reads one column and cannot fail. A row can fail a scan only if no part of the filter
excludes it, so to skip the rows that a test excludes hides no error.
"""

from collections.abc import Callable, Iterable, Iterator
from math import copysign, isfinite
from operator import add, ge, gt, mul, sub, truediv
from struct import Struct
from typing import NamedTuple

import numpy as np

from foresum.model.codec import ChunkSet
from foresum.model.sql.types import FLOATS
from foresum.model.table import Column
from foresum.native import Int64s
from foresum.scan.decode import Unsupported
from foresum.scan.kernel.formulas import Formula
from foresum.scan.kernel.nodes import MIRRORS
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.fetching import rank_of
from foresum.synopses.shards.segments.file import CHUNK
from foresum.synopses.shards.segments.shelf import Shelf
from foresum.synopses.shards.segments.tabulating import Table, tabulate, text_ranks

CHUNKS = Column(CHUNK, "")
_ARITHMETIC = {"+": add, "-": sub, "*": mul, "/": truediv}
_BITS, _DOUBLE, _SINGLE = map(Struct, ("<q", "<d", "<f"))


class Test(NamedTuple):
    """Its fields are those that `machine` describes."""

    column: Column
    low: int
    high: int
    null_passes: bool = False
    table: Table | None = None
    ranks: Int64s | None = None


def conjuncts_of(conditions: Iterable[Formula]) -> Iterator[Formula]:
    for each in conditions:
        is_and = each.kind == "Junction" and not each.details[0]
        yield from conjuncts_of(each.args) if is_and else [each]


def as_test(shelf: Shelf, column: Column, condition: Formula) -> Test | None:
    kinds = [condition.kind, *(arg.kind for arg in condition.args)]
    if kinds == ["Compare", "Column", "Constant"] and condition.details[0] != "<>":
        (symbol,), (value, is_float) = condition.details, condition.args[1].details
        if isinstance(value, int):
            rank = rank_of(value) if is_float else value
            low = m.BOTTOM if "<" in symbol else rank + (symbol == ">")
            high = m.TOP if ">" in symbol else rank - (symbol == "<")
            return Test(column, low, high) if low <= high else Test(column, 1, 0)
    if kinds == ["Compare", "Inexact", "Constant"] and column.type in FLOATS:
        return _through_arithmetic(column, condition, shelf.domain(column).largest)
    table = tabulate(shelf, column, condition)
    if table and table not in shelf.tables:
        ranks = text_ranks(shelf, column) if column.type == "VARCHAR" else None
        shelf.tables[table] = _of_table(column, table, ranks)
    return shelf.tables.get(table)


def keeping(shelf: Shelf, chunks: ChunkSet) -> Test:
    """Gives the test that masks the rows of all other chunks."""
    domain, ids = shelf.domain(CHUNKS), np.asarray(chunks.to_array(), np.int64)
    low, high = (domain.low, domain.high) if domain.low <= domain.high else (0, 0)
    results = np.zeros(high - low + 2, np.int64)
    results[ids[(low <= ids) & (ids <= high)] - low + 1] = 1
    return _of_table(CHUNKS, Table(low, 1, results, results != 0), None)


def joined(tests: Iterable[Test]) -> list[Test]:
    """Makes one test of the plain ranges of each column."""
    found: dict[object, Test] = {}
    for place, test in enumerate(tests):
        name = place if test.table else test.column
        other = found.get(name, test)
        low, high = max(test.low, other.low), min(test.high, other.high)
        low, high = (low, high) if low <= high else (m.TOP, m.BOTTOM)
        found[name] = Test(test.column, low, high, test.null_passes & other.null_passes, *test[4:])
    return list(found.values())


def _through_arithmetic(column: Column, condition: Formula, largest: float) -> Test | None:
    """Arithmetic with constants keeps the order of floats, or reverses it, although it rounds.

    So the values that pass are one range, whose ends are found by bisection.
    """
    (symbol,), (formula, bound) = condition.details, condition.args
    try:
        first, last, limit = (
            _result(f, x) for f, x in [(formula, -largest), (formula, largest), (bound, 0)]
        )
    except (ArithmeticError, Unsupported):
        return None
    if symbol == "<>":
        return None
    sign, top = 1 if first <= last else -1, _BITS.unpack(_DOUBLE.pack(largest))[0]

    def first_rank(is_past: Callable[[float, float], bool]) -> int:
        low, high = -top, top + 1
        while low < high:
            rank = (low + high) // 2
            value = copysign(_DOUBLE.unpack(_BITS.pack(abs(rank)))[0], rank)
            low, high = (
                (low, rank)
                if is_past(sign * _result(formula, value), sign * limit)
                else (rank + 1, high)
            )
        return int(low)

    symbol, has_equal = symbol if sign > 0 else MIRRORS[symbol], "=" in symbol
    low = m.BOTTOM if "<" in symbol else first_rank(ge if has_equal else gt)
    return Test(column, low, m.TOP if ">" in symbol else first_rank(gt if has_equal else ge) - 1)


def _result(formula: Formula, x: float) -> float:
    """Raises unless the formula is monotonic in its column, and every step of it is finite."""
    if formula.kind == "Constant" and formula.details[0] is not None:
        x = _DOUBLE.unpack(_BITS.pack(formula.details[0]))[0]
    elif formula.kind == "Inexact":
        (symbol, is_single), (a, b) = formula.details, formula.args
        if b.columns and (a.columns or symbol == "/"):
            raise Unsupported("arithmetic that may not keep the order")
        x = _ARITHMETIC[symbol](_result(a, x), _result(b, x))
        x = _SINGLE.unpack(_SINGLE.pack(x))[0] if is_single else x
    elif formula.kind != "Column":
        raise Unsupported("another function")
    if not isfinite(x):
        raise Unsupported("a value on which DuckDB may fail")
    return x


def _of_table(column: Column, table: Table, ranks: Int64s | None) -> Test:
    passing, null_passes = np.flatnonzero(table.results[1:] != 0), bool(table.results[0])
    if not len(passing):
        return Test(column, m.TOP, m.BOTTOM, null_passes, None, ranks)
    places = table.base + passing if ranks is None else ranks[passing + 1]
    low, high = int(places.min()), int(places.max())
    gaps = table if high - low >= len(passing) else None
    last = min((high + 1) * table.step - 1, m.TOP)
    return Test(column, low * table.step, last, null_passes, gaps, ranks)
