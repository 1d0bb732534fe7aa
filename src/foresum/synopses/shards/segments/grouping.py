"""The instructions that give each row its group, and the keys that a group's number stands for.

Each key is made a small index. If all their combinations are few for the rows, a group's number is
those indexes side by side. Otherwise that number is itself numbered: by a table with a slot for
every combination if that is affordable, or else by a hash table. Groups that only count their rows
may be *sorted* instead, and then have no table at all.
"""

from collections.abc import Callable
from functools import cache
from math import prod
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.native import Flags, Int64s, address_of
from foresum.scan.decode import Numbering, Texts
from foresum.scan.decode.arrow import values_to_arrow
from foresum.scan.decode.numbering import grown
from foresum.scan.kernel.formulas import Formula
from foresum.synopses.shards.segments import lowering
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.assembly import Assembly, Value
from foresum.synopses.shards.segments.counting import WordCounts
from foresum.synopses.shards.segments.forms import minute_of, ranks_of
from foresum.synopses.shards.segments.keys import Keys

MOST_NUMBERS = 2**27
FEW_CELLS, MOST_CELLS, CELLS_A_ROW = 2**15, 2**22, 2
"""A table with a place for every combination may have so many totals: always, ever, and for each
row that is read."""
SLOTS_A_ROW, SLOT_ROOM = 16, 5
"""A slot for every combination is worth so many for each row, given so many bytes of room each."""

Reader = Callable[[Int64s], np.ndarray]
"""It gives the values that a register's numbers stand for, as a vector would hold them."""


class _Index(NamedTuple):
    value: Value
    """It is never null. Its least is for the key's null, if the key `has_nulls`."""
    first: int
    """The index from 0 stands for the key's number from this."""
    has_nulls: bool
    read: Reader
    texts: Texts | None
    """This is None for the shards' key, which is read as its number in the shard."""

    @property
    def size(self) -> int:
        return self.value.high - self.value.low + 1


class _Directory:
    """It serves as a `Numbering` does, for values from 0 up to its size, and hashes nothing."""

    def __init__(self, size: int) -> None:
        self._slots, self._count = np.zeros(size, np.uint32), np.ones(1, np.int64)
        self.values: Int64s = np.zeros(1, np.int64)

    def __len__(self) -> int:
        return int(self._count[0])

    def lend(self, room: int) -> tuple[int, ...]:
        if len(self) + room > len(self.values):
            self.values = grown(self.values, min(4 * (len(self) + room), len(self) + 2**20))
        slots, (values, count) = (
            address_of(self._slots),
            map(address_of, (self.values, self._count)),
        )
        return slots, len(self._slots), 0, values, len(self.values), count


class Grouping:
    def __init__(
        self,
        code: Assembly,
        keys: list[Formula],
        shard_key: str | None,
        width: int,
        tables: int,
        may_sort: bool = False,
    ) -> None:
        """Each group will have about `width` totals, in each of so many `tables` in turn."""
        self._code, self._shard_key = code, shard_key
        self.is_by_shard = False
        """Whether a group's number means another key in each shard."""
        self.sorted: WordCounts | None = None
        """If the groups are sorted, this has their numbers and rows, and they have no totals."""
        self._numberings: list[Numbering | _Directory] = []
        self._slots = 0
        """The last numbering is a `_Directory` of this size, unless that is 0."""
        self._lent: list[Int64s] = []
        self._keys = keys
        self._indexes = [self._index(key) for key in keys]
        self._steps: list[tuple[int, int | None]] = []
        """Each is a key's place, and the numbering that came before it was multiplied in."""
        self._last: int | None = None
        """This numbering has the groups, unless there is a place for every combination."""
        self._is_renumbered, self._size = False, prod(index.size for index in self._indexes)
        tables = len(code.source.selections) if self.is_by_shard else tables
        cells, rows_met = self._size * width, cache(code.rows_met)
        if cells <= FEW_CELLS or (
            cells <= MOST_CELLS and cells * tables <= CELLS_A_ROW * rows_met()
        ):
            self._steps = [(place, None) for place in range(len(keys))]
            sizes = [index.size for index in self._indexes]
            self._terms = [(x.value, prod(sizes[i + 1 :])) for i, x in enumerate(self._indexes)]
        elif may_sort and not self._lent and self._size <= m.TOP:
            self._terms, self.sorted = [], WordCounts(code, self._packed(), rows_met())
        else:
            self._terms = [(self._hashed(), 1)]
            fits = len(self._lent) == 1 and self._size * SLOT_ROOM <= code.source.shelf.room
            if fits and self._is_renumbered and self._size * tables <= SLOTS_A_ROW * rows_met():
                self._slots = self._size
        self._instructions = []
        for value, _ in self._terms:
            code.emit(m.KEY, value, x=value.low)
            self._instructions.append(code.code[-1])
        if self.sorted is None:
            code.emit(m.COUNT_ROWS)

    def __len__(self) -> int:
        """Every group's number is less than this. Of sorted groups, there are at most so many."""
        if self.sorted is not None:
            return len(self.sorted)
        return self._size if self._last is None else len(self._numberings[self._last])

    @property
    def is_dense(self) -> bool:
        return self._last is None and self.sorted is None

    def count_possible(self) -> int:
        """The rows that pass the tests can make no more groups than this, which are dense."""
        code, counts = self._code, []
        for key, index in zip(self._keys, self._indexes, strict=True):
            column = code.source.columns[key.columns[0]] if len(key.columns) == 1 else None
            is_time = column and key.kind != "Column" and minute_of(column.type)
            table = lowering.table_of(code, key) if is_time else None
            if column and table and not code.source.shelf.domain(column).nulls:
                counts.append(
                    table.numbered[0].count_between(*code.bounds(column)) + index.has_nulls
                )
            else:
                counts.append(index.size)
        return prod(counts)

    def space(self, cells: int) -> None:
        """Puts groups so many totals apart."""
        for instruction, (_, stride) in zip(self._instructions, self._terms, strict=True):
            instruction[m.Y] = stride * cells

    def clear(self) -> None:
        self._numberings = [Numbering() for _ in self._lent]
        if self._slots:
            self._numberings[-1] = _Directory(self._slots)
        if self.sorted is not None:
            self.sorted.clear()

    def make_room(self) -> int:
        """Gives the most groups that there can be before the loop is next `FULL`."""
        if self.sorted is not None:
            self.sorted.make_room()
            return len(self.sorted)
        for numbering, lent in zip(self._numberings, self._lent, strict=True):
            lent[:] = numbering.lend(2 * m.LEAF_ROWS)
        return self._size if self._last is None else int(self._lent[self._last][4])

    def arrays(self, groups: Int64s, kinds: list[pa.DataType], keys: Keys) -> list[pa.Array]:
        arrays = []
        for (index, values, is_null), kind in zip(self._split(groups), kinds, strict=True):
            if index.texts is None:
                self._code.source.meter.bytes_read += keys.unpaid_bytes(len(values))
                arrays.append(keys.array(values, is_null, kind))
            else:
                arrays.append(values_to_arrow(values, is_null, kind, index.texts))
        return arrays

    def are_light(self, groups: Int64s, keys: Keys) -> Flags:
        """Says which groups have a light key, and so have no row in any other shard."""
        is_light = np.ones(len(keys), np.bool_)
        is_light[[0, *keys.heavy]] = False
        return is_light.take(next(x for index, x, _ in self._split(groups) if index.texts is None))

    def _split(self, groups: Int64s) -> list[tuple[_Index, np.ndarray, Flags | None]]:
        if self._last is not None and self._is_renumbered:
            groups = self._numberings[self._last].values[groups]
        parts = []
        for place, numbering in reversed(self._steps):
            index, own = self._indexes[place], groups
            if place:
                groups = own // index.size
                own = own - groups * index.size
            is_null = own == 0 if index.has_nulls else None
            parts.append((index, index.read(own + index.first), is_null))
            groups = groups if numbering is None else self._numberings[numbering].values[groups]
        return parts[::-1]

    def _index(self, key: Formula) -> _Index:
        code, (value, read, texts) = self._code, self._lowered(key)
        if value.is_float or value.high - value.low >= MOST_NUMBERS or value.low == m.BOTTOM:
            value, read = self._numbered_key(value, read)
        if not value.nulls:
            return _Index(value, value.low, False, read, texts)
        index = Value(code.emit(m.INDEX, value, x=value.low), 0, value.high - value.low + 1)
        return _Index(index, value.low - 1, True, read, texts)

    def _lowered(self, key: Formula) -> tuple[Value, Reader, Texts | None]:
        code, shelf = self._code, self._code.source.shelf
        if key.kind == "Column":
            column = code.source.columns[key.columns[0]]
            if column.name == self._shard_key:
                self.is_by_shard = True
                return code.load(column, m.AS_NUMBER), np.asarray, None
            return code.load(column), np.asarray, shelf.domain(column).texts
        if table := lowering.table_of(code, key):
            numbers, results = table.numbered
            value = code.look_up(code.source.columns[key.columns[0]], numbers)
            return value, results.take, shelf.texts
        return lowering.lower(code, key), np.asarray, shelf.texts

    def _numbered_key(self, value: Value, read: Reader) -> tuple[Value, Reader]:
        code, place = self._code, len(self._lent)
        rank = lowering.ranked(code, value, is_shown=True)
        if value.nulls:
            is_null = lowering.is_null(code, [rank])
            plain = self._number(lowering.choose(code, is_null, code.constant(0), rank))
            numbers = lowering.choose(code, is_null, code.constant(None), plain)._replace(low=1)
        else:
            numbers = self._number(rank)

        def read_numbers(x: Int64s) -> np.ndarray:
            ranks = self._numberings[place].values[x]
            return read(ranks_of(ranks) if value.is_float else ranks)

        return numbers, read_numbers

    def _number(self, value: Value) -> Value:
        self._lent.append(np.zeros(6, np.int64))
        return Value(
            self._code.emit(m.NUMBER, value, x=address_of(self._lent[-1])), 1, MOST_NUMBERS
        )

    def _hashed(self) -> Value:
        if len(self._indexes) == len(self._lent) == 1:
            self._steps, self._last = [(0, None)], 0
            return self._indexes[0].value
        packed = self._packed()
        self._last, self._is_renumbered = len(self._lent), True
        return self._number(packed)._replace(low=0)

    def _packed(self) -> Value:
        code, packed = self._code, None
        for place, index in enumerate(self._indexes):
            own, numbering = index.value, None
            if own.low:
                own = lowering.exact(code, [own, code.constant(own.low)], "-")
            if packed and (packed.high + 1) * index.size > m.TOP:
                packed, numbering = self._number(packed), len(self._lent) - 1
            if packed:
                packed = lowering.exact(code, [packed, code.constant(index.size)], "*")
            packed = lowering.exact(code, [packed, own], "+") if packed else own
            self._steps.append((place, numbering))
        assert packed
        return packed
