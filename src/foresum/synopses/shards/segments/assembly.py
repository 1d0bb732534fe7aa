"""A list of tests and instructions is put together, and the loop runs it on a shard at a time."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import count
from threading import local
from typing import NamedTuple

import numpy as np

from foresum.model.codec import ChunkSet
from foresum.model.sql.types import FLOATS
from foresum.model.table import Column
from foresum.native import address_of
from foresum.scan.decode import Unsupported
from foresum.scan.kernel.formulas import Formula
from foresum.synopses.shards.segments import conditions, loop
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.conditions import CHUNKS, Test
from foresum.synopses.shards.segments.file import Damaged
from foresum.synopses.shards.segments.shelf import Selection, Shelf
from foresum.synopses.shards.segments.tabulating import Table

MOST_REGISTERS = 400
MOST_MEMBERS = 16
"""A longer IN list needs a table."""
_OPENED_AS = {m.AS_CODE: m.AS_CODE, m.AS_PRESENCE: m.AS_CODE, m.AS_NUMBER: m.AS_NUMBER}
_stamps = count()


@dataclass
class Meter:
    """Reads that share a meter check each page once, and are charged for it once."""

    bytes_read: int = 0
    stamp: int = field(default_factory=lambda: next(_stamps) % (2**32 - 1) + 1)


class Source(NamedTuple):
    """The rows that one job reads in one call."""

    shelf: Shelf
    selections: Sequence[Selection]
    chunks: ChunkSet
    columns: dict[str, Column]
    meter: Meter

    @property
    def key(self) -> str | None:
        """The shards were dealt by this column, if they store it."""
        opened = (each for chosen in self.selections for each in chosen.shard.open.values())
        return next((each.segment.footer.key for each in opened), None)


class Value(NamedTuple):
    at: int
    """This is the address of its register."""
    low: int = m.BOTTOM
    high: int = m.TOP
    is_float: bool = False
    nulls: float = 0.0
    """About this share of the rows are null. It is 0 only if none can be."""


class _Arena(local):
    """The loop's state, scratch arrays and registers."""

    def __init__(self) -> None:
        data = np.zeros(m.REGISTERS_AT + (MOST_REGISTERS + 1) * m.REGISTER_BYTES, np.uint8)
        data = data[-address_of(data) % 64 :][: len(data) - 64]
        data[m.ONES_AT : m.ONES_AT + m.ROOM] = 1
        set_bits = np.argsort(~np.arange(256)[:, None] >> np.arange(8) & 1, kind="stable")
        data[m.SET_BITS_AT : m.SPARE_LINES_AT].view(np.uint32)[:] = set_bits.ravel()
        self.at, self.words = address_of(data), data.data.cast("q")


_arena = _Arena()


class Assembly:
    """Its methods raise `Damaged` or `Lacking` as they open the columns that they name."""

    def __init__(self, source: Source) -> None:
        self.source, self.state, self._at = source, _arena.words, _arena.at
        self.code: list[list[int]] = []
        self.known: dict[object, Value] = {}
        """These values are in their registers when the next instruction runs."""
        self._slots: dict[Column, int] = {}
        self._opened: set[tuple[Column, int]] = set()
        self._constants: dict[int | str | None, int] = {}
        self._registers, self._tests, self._trials = 0, list[Test](), 0

    def slot(self, column: Column, mode: int = m.AS_VALUE) -> int:
        if (use := (column, _OPENED_AS.get(mode, m.AS_VALUE))) not in self._opened:
            for each in self.source.selections:
                each.shard.records(*use, each.places)
            self._opened.add(use)
        return self._slots.setdefault(column, len(self._slots))

    def add_tests(self, formulas: Iterable[Formula]) -> list[Formula]:
        """Masks the other chunks, and takes the conditions that can be tests. Gives the rest."""
        source, tests, rest = self.source, [], []
        for formula in conditions.conjuncts_of(formulas):
            if (test := self._test(formula)) is None:
                rest.append(formula)
            elif test.table and test.table.grain < source.shelf.domain(test.column).period:
                tests.append(test._replace(table=None))  # first planes cannot tell its gaps
                rest.append(formula)
            else:
                tests.append(test)
        self._tests = sorted(conditions.joined(tests), key=self._share)
        if not all(each.chunks <= source.chunks for each in source.selections):
            self.slot(CHUNKS)
            self._tests.append(conditions.keeping(source.shelf, source.chunks))
        return rest

    def matches_key(self, formula: Formula) -> bool:
        """Says whether a formula only matches the key with a few texts, or tests it for null.

        The keys' numbers then serve, so that a shard's many texts need no table.
        """
        if formula.columns != (key := self.source.key,) or key is None:
            return False
        return self.source.columns[key].type == "VARCHAR" and _only_matches(formula)

    def _test(self, formula: Formula) -> Test | None:
        if len(formula.columns) != 1 or self.matches_key(formula):
            return None
        try:
            self.slot(column := self.source.columns[formula.columns[0]])
        except Unsupported:
            return None
        return conditions.as_test(self.source.shelf, column, formula)

    def _share(self, test: Test) -> float:
        """Guesses what share of the rows in the leaves that are met will pass."""
        domain = self.source.shelf.domain(test.column)
        if test.column.type in FLOATS or not domain.has_one_plane:
            return 0.5
        width = min(test.high, domain.high) - max(test.low, domain.low) + 1
        return width / max(domain.high - domain.low + 1, 1)

    def register(self) -> int:
        if self._registers == MOST_REGISTERS:
            raise Unsupported("a very long program")
        self._registers += 1
        return self._at + m.REGISTERS_AT + (self._registers - 1) * m.REGISTER_BYTES

    def emit(self, op: int, *operands: Value, x: int = 0, y: int = 0, z: int = 0) -> int:
        """Appends an instruction, and gives its output's register."""
        a, b, c, *_ = [each.at for each in operands] * 3 or (0, 0, 0)
        self.code.append([op, out := self.register(), a, b, c, x, y, z])
        return out

    def constant(self, value: int | None, is_float: bool = False) -> Value:
        if value not in self._constants:
            self._constants[value] = self.register()
        return Value(self._constants[value], value or 0, value or 0, is_float, float(value is None))

    def key_number(self, text: str) -> Value:
        """Gives the number that this key has in each shard, or -1 where there is no such key."""
        if text not in self._constants:
            self._constants[text] = self.register()
        return Value(self._constants[text])

    def load(self, column: Column, mode: int = m.AS_VALUE) -> Value:
        """A text is loaded as its number in the column's `Domain`."""
        if (column, mode) not in self.known:
            at = self.emit(m.LOAD, x=self.slot(column, mode), y=mode)
            domain = self.source.shelf.domain(column)
            (low, high), nulls = self.bounds(column), domain.nulls / max(domain.rows, 1)
            if mode == m.AS_NUMBER:
                low, high = 1, max(len(each.shard.keys) for each in self.source.selections) - 1
            low, high = (low, high) if low <= high else (0, 0)
            self.known[column, mode] = Value(at, low, high, column.type in FLOATS, nulls)
        return self.known[column, mode]

    def bounds(self, column: Column) -> tuple[int, int]:
        """Bounds the values of an open column, in the rows that pass the tests."""
        domain = self.source.shelf.domain(column)
        low, high = domain.low, domain.high
        for test in self._tests:
            if test.column == column and test.ranks is None:
                low, high = max(low, test.low), min(high, test.high)
        return (low, high) if low <= high else (0, 0)

    def look_up(self, column: Column, table: Table) -> Value:
        at, domain = (
            self.emit(m.MAP, x=self.slot(column), y=table.address),
            self.source.shelf.domain(column),
        )
        nulls = 0.5 if table.loses_values else domain.nulls / max(domain.rows, 1)
        return Value(at, *table.bounds, table.is_float, nulls)

    def end_trial(self, is_kept: bool) -> None:
        """Makes the instructions so far the trial for idle leaves, or else drops them."""
        self.code = self.code if is_kept else []
        self._trials = len(self.code)
        self.known.clear()

    def narrow(self, condition: Value) -> None:
        self.emit(m.NARROW, condition)
        self.known.clear()

    def if_any(self, condition: Value, make: Callable[[], Value]) -> Value:
        """What `make` appends is skipped, and gives null, in a leaf with no row that is true."""
        start, known = len(self.code), dict(self.known)
        value, self.known = make(), known
        if skipped := len(self.code) - start:
            is_new = any(each[m.OUT] == value.at for each in self.code[start:])
            out = value.at if is_new else self.register()
            self.code.insert(start, [m.UNLESS, out, condition.at, 0, 0, skipped, 0, 0])
        return value

    def seal(self) -> None:
        """Must come between the last change and a `run`."""
        self._passed = [np.empty(self._most_codes(test) + 3, np.uint32) for test in self._tests]
        rows = [
            [self._slots[test.column], *test[1:4], test.table.address if test.table else 0]
            + [0 if test.ranks is None else address_of(test.ranks), address_of(passed)]
            + [0] * (m.TEST_SIZE - m.FIRST)
            for test, passed in zip(self._tests, self._passed, strict=True)
        ]
        self._test_table, self.instructions = (
            np.array(rows, np.int64),
            np.array(self.code, np.int64),
        )

    def _most_codes(self, test: Test) -> int:
        domain = self.source.shelf.domain(test.column)
        return max(len(test.table.results) if test.table else 0, domain.most_recoded)

    def rows_met(self) -> int:
        """Counts the rows of the leaves that the tests do not prune."""
        self.seal()
        met = 0
        for each in self.source.selections:
            self._enter(each, 0, len(each.table))
            met += loop.run(self._at, 1)
        return met

    def run(
        self, selection: Selection, place: int | None = None, wants_idle: bool = False
    ) -> Iterator[int]:
        """Runs the loop over the segments, or over the one at that place.

        It yields `FULL` or `OUT_OF_WINDOW`, and no other assembly may run until it is resumed.
        """
        state = self.state
        self._enter(selection, place or 0, len(selection.table) if place is None else place + 1)
        state[m.TRIAL_COUNT], state[m.WANTS_IDLE], state[m.SPARED] = self._trials, wants_idle, 0
        while True:
            state[m.STATUS] = state[m.BYTES_READ] = 0
            loop.run(self._at, 0)
            self.source.meter.bytes_read += state[m.BYTES_READ]
            if (status := state[m.STATUS]) == m.DONE:
                return
            if status == m.DAMAGED:
                raise Damaged(selection.segments[state[m.SEGMENT]].path)
            if status == m.DECLINED:
                raise Unsupported("a value that is left to the kernel")
            yield status

    def _enter(self, selection: Selection, first: int, end: int) -> None:
        state, records = self.state, selection.shard.records
        addresses = [address_of(records(each, m.AS_CODE, 0)) for each in self._slots]
        self._columns = np.array([*addresses, 0], np.int64)
        state[m.SEGMENTS], state[m.COLUMNS] = map(address_of, (selection.table, self._columns))
        state[m.TESTS], state[m.TEST_COUNT] = address_of(self._test_table), len(self._tests)
        state[m.CODE], state[m.CODE_COUNT] = address_of(self.instructions), len(self.instructions)
        state[m.SEGMENT], state[m.SEGMENT_COUNT], state[m.LEAF] = first, end, 0
        state[m.STAMP], state[m.STATUS] = self.source.meter.stamp, m.DONE
        for value, register in self._constants.items():
            at = (register - self._at) // 8
            state[at + m.NULLS] = m.ALL if value is None else m.NONE
            state[at + m.IS_CONSTANT] = state[at + m.FILLED] = 1
            number = selection.shard.keys.find(value) if isinstance(value, str) else value
            state[at + m.VALUES_AT // 8] = number or 0


def _only_matches(formula: Formula) -> bool:
    kinds = [formula.kind, *(arg.kind for arg in formula.args)]
    if kinds == ["Compare", "Column", "Constant"]:
        return isinstance(formula.args[1].details[0], str)
    if kinds in (["Among", "Column"], ["IsNull", "Column"]):
        return len(formula.details) <= MOST_MEMBERS
    return formula.kind not in ("Column", "Lookup") and all(map(_only_matches, formula.args))
