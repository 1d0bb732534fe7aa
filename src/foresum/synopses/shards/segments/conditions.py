"""Which of a filter's conditions become tests, by which the loop also prunes segments and leaves.

A test reads one column and cannot fail. A row can fail a scan only if no part of the filter
excludes it, so to skip the rows that a test excludes hides no error.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from foresum.model.codec import ChunkSet
from foresum.model.table import Column
from foresum.native import Int64s
from foresum.scan.kernel.formulas import Formula
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.fetching import rank_of
from foresum.synopses.shards.segments.file import CHUNK
from foresum.synopses.shards.segments.shelf import Shelf
from foresum.synopses.shards.segments.tabulating import Table, tabulate, text_ranks

CHUNKS = Column(CHUNK, "")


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
        found[name] = Test(test.column, low, high, test.null_passes & other.null_passes, *test[4:])
    return list(found.values())


def _of_table(column: Column, table: Table, ranks: Int64s | None) -> Test:
    passing, null_passes = np.flatnonzero(table.results[1:] != 0), bool(table.results[0])
    if not len(passing):
        return Test(column, m.TOP, m.BOTTOM, null_passes, None, ranks)
    places = table.base + passing if ranks is None else ranks[passing + 1]
    low, high = int(places.min()), int(places.max())
    gaps = table if high - low >= len(passing) else None
    last = min((high + 1) * table.step - 1, m.TOP)
    return Test(column, low * table.step, last, null_passes, gaps, ranks)
