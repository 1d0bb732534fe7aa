"""The instructions that add to a group's totals, and the columns of a state that come of them.

No total can overflow within `MOST_ROWS` rows.
"""

from collections.abc import Callable, Iterable
from functools import partial

import numpy as np
import pyarrow as pa

from foresum.model.plan import Plan
from foresum.model.sql.types import FLOATS
from foresum.native import Int64s
from foresum.scan.decode import Unsupported, arrow_type
from foresum.scan.decode.arrow import values_to_arrow
from foresum.scan.kernel.formulas import Formula
from foresum.synopses.shards.segments import lowering
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.assembly import Assembly, Value
from foresum.synopses.shards.segments.forms import ranks_of
from foresum.synopses.shards.segments.programs import Measure

MOST_ROWS = 2**26
WIDTHS = {"count": 1, "sum": 2, "float_sum": 7, "squares": 24, "min": 1, "max": 1}
"""A measure takes about so many totals."""
_LOWEST_PLACE = -34
_WINDOWS = {"sum": (63, 66), "square": (61, 68), "error": (55, 65)}
"""A sum of doubles begins with totals for these buckets, which hold values from 2^-28 to 2^36."""
_LEAST_SQUARED = 36
"""The square of a double in a lower bucket may not be the sum of two doubles."""

Columns = dict[str, np.ndarray | pa.Array]


class Measures:
    def __init__(self, code: Assembly, plan: Plan, measures: Iterable[Measure]) -> None:
        self._code, self._plan = code, plan
        self.width = 1
        """A group has so many totals. The first is its rows."""
        self.extremes: list[int] = []
        """These totals combine as the greatest unsigned number. The others add."""
        self._readers: list[Callable[[Int64s, Columns], None]] = []
        self._places: dict[object, int] = {}
        self._windows: dict[int, list[object]] = {}
        """By the first total of a sum of doubles, all the formulas that share it."""
        self._has_squares = False
        for each in sorted(measures, key=lambda each: each.function in ("count", "min", "max")):
            self._add(each.place, each.function, each.argument)

    def columns(self, totals: Int64s) -> Columns:
        """`totals` has a row for each total, and a column for each group."""
        columns: Columns = {"_rows": totals[0]}
        for read in self._readers:
            read(totals, columns)
        return columns

    def widen(self) -> None:
        """After `OUT_OF_WINDOW`, this has the next measures that are made take a wider one."""
        wider = {}
        for op, _, _, low, high, place, first, last in self._code.instructions.tolist():
            if op == m.FLOAT_SUM and high < 2**8:  # until then, they are addresses
                if self._has_squares and low < _LEAST_SQUARED:
                    raise Unsupported("a square that is too small")
                low = min(first, max(low - 1, _LEAST_SQUARED if low >= _LEAST_SQUARED else 0))
                if (window := (low, max(last, high + 1))) != (first, last):
                    wider.update(dict.fromkeys(self._windows[place], window))
        if not wider:
            raise Unsupported("a double that no wider window would hold")
        self._code.source.shelf.windows.update(wider)

    def _add(self, i: int, function: str, formula: Formula) -> None:
        code = self._code
        if function in ("min", "max"):
            self._extreme(i, function, formula)
            return
        value = (lowering.presence if function == "count" else lowering.lower)(code, formula)
        if function == "squares":
            self._has_squares = True
            for part, op in ("square", m.FLOAT_TIMES), ("error", m.PRODUCT_ERROR):
                self._floats(f"sq{i}", formula, part, lowering.floating(op, code, [value, value]))
            return
        if value.nulls:
            of_nulls = value.nulls < 0.5
            place = self._once(m.COUNT, value, of_nulls)
            self._readers.append(partial(_read_count, f"n{i}", place, of_nulls))
        if function == "float_sum":
            self._floats(f"sum{i}", formula, "sum", value)
        elif function == "sum":
            limbs = [value]
            if max(-value.low, value.high) * MOST_ROWS >= 2**62:
                halves = (0, 2**32 - 1), (32, -1)
                limbs = [Value(code.emit(m.HALF, value, x=x, y=y)) for x, y in halves]
            for p, limb in enumerate(limbs):
                self._readers.append(partial(_read_sum, f"sum{i}:{p}", self._once(m.SUM, limb)))

    def _once(self, op: int, value: Value, y: int = 0, z: int = 0, width: int = 1) -> int:
        """Gives the first total of that instruction. Measures that need the same one share it."""
        if (name := (op, value.at, y, z)) not in self._places:
            self._places[name] = self.width
            self._code.emit(op, value, x=self.width, y=y, z=z)
            self.width += width
        return self._places[name]

    def _floats(self, stem: str, formula: Formula, part: str, value: Value) -> None:
        windows = self._code.source.shelf.windows
        first, last = windows.get((formula, part), _WINDOWS[part])
        if part != "sum" and windows.get((formula, "sum"), (first,))[0] < _LEAST_SQUARED:
            raise Unsupported("a square that is too small")
        place = self._once(m.FLOAT_SUM, value, first, last, last - first + 3)
        self._windows.setdefault(place, []).append((formula, part))
        self._readers.append(partial(_read_floats, stem, place - first, range(first, last + 3)))

    def _extreme(self, i: int, function: str, formula: Formula) -> None:
        code, place, flip = self._code, self.width, m.BOTTOM if function == "max" else m.TOP
        is_bare = formula.kind == "Column" and formula not in code.known
        if is_bare:
            slot = code.slot(column := code.source.columns[formula.columns[0]])
            is_bare = column.type != "VARCHAR" and code.source.shelf.domain(column).is_ordered
        if is_bare:
            ends: tuple[int, ...] = () if column.type in FLOATS else code.bounds(column)
            code.emit(m.BEST_OF, x=place, y=flip, z=slot)
        else:
            rank = lowering.ranked(code, lowering.lower(code, formula), is_shown=True)
            ends = rank.low, rank.high
            code.emit(m.BEST, rank, x=place, y=flip)
        if flip in ends:
            raise Unsupported("the one value that stands for none")
        self.width += 1
        self.extremes.append(place)
        self._readers.append(partial(self._read_extreme, function, i, place, flip))

    def _read_extreme(
        self, function: str, i: int, place: int, flip: int, totals: Int64s, columns: Columns
    ) -> None:
        shelf, ranks = self._code.source.shelf, totals[place] ^ flip
        kind = arrow_type(
            shelf.engine, self._plan.aggregates[i].argument_type, self._plan.time_zone
        )
        ranks[is_null := totals[place] == 0] = 0
        values = ranks_of(ranks).view(np.float64) if pa.types.is_floating(kind) else ranks
        columns[f"{function}{i}"] = values_to_arrow(values, is_null, kind, shelf.texts)


def _read_count(name: str, place: int, of_nulls: bool, totals: Int64s, columns: Columns) -> None:
    columns[name] = totals[0] - totals[place] if of_nulls else totals[place]


def _read_sum(name: str, place: int, totals: Int64s, columns: Columns) -> None:
    columns[name] = totals[place]


def _read_floats(stem: str, offset: int, buckets: range, totals: Int64s, columns: Columns) -> None:
    """Two buckets make a limb."""

    def add(place: int, limb: Int64s) -> None:
        name = f"{stem}:{place + _LOWEST_PLACE}"
        columns[name] = columns[name] + limb if name in columns else limb

    own = totals[offset + buckets.start : offset + buckets.stop]
    for bucket, total, is_used in zip(buckets, own, np.bitwise_or.reduce(own, axis=1), strict=True):
        if is_used and bucket % 2:
            add(bucket // 2, (total & 0xFFFF) << 16)
            add(bucket // 2 + 1, total >> 16)
        elif is_used:
            add(bucket // 2, total)
    if f"{stem}:0" not in columns:
        columns[f"{stem}:0"] = np.zeros(totals.shape[1], np.int64)
