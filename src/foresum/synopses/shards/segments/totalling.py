"""One pass of the loop over some shards, and the pieces of state that it gives."""

from collections.abc import Sequence
from functools import partial

import numpy as np
import pyarrow as pa

from foresum.fold import floors, leaders
from foresum.fold.state import SPARED
from foresum.model.plan import Plan
from foresum.native import Flags, Int64s, address_of
from foresum.scan.columns import key_types, value_numbers, value_types
from foresum.scan.decode import Unsupported, arrow_type
from foresum.scan.decode.numbering import grown
from foresum.scan.kernel.aggregation import integers
from foresum.scan.kernel.formulas import Formula
from foresum.synopses.shards.segments import lowering, sparing
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.adding import LANES
from foresum.synopses.shards.segments.assembly import Assembly, Source
from foresum.synopses.shards.segments.grouping import Grouping
from foresum.synopses.shards.segments.keys import Keys
from foresum.synopses.shards.segments.measures import MOST_ROWS, WIDTHS, Columns, Measures
from foresum.synopses.shards.segments.pairs import HeavyPairs, PairSet
from foresum.synopses.shards.segments.programs import Program
from foresum.synopses.shards.segments.shelf import Selection

LANE_CELLS = 1024
"""A table of so few totals has lanes."""
TURNED_CELLS = 2**16
"""So many totals become columns at a time, which keeps them in the processor's cache."""
MOST_CELLS, PIECE_PART = 2**26, 4
"""A table has no more totals than these, or than would fill the shelf's room. A piece ends with the
shard that brings it this part of that."""


class Widened(Exception):
    """A sum of doubles needs more totals. A new pass will have them."""


def passes_of(program: Program, key: str | None) -> list[int | None]:
    """Gives, for each pass that a program takes, the j of the `d{j}` that it also groups by."""
    grouped = [j for j in range(len(program.values)) if not _counts_key(program, j, key)]
    return [*grouped] if 0 < len(grouped) == len(program.values) else [None, *grouped]


def _counts_key(program: Program, j: int, key: str | None) -> bool:
    value = program.values[j]
    bare = value.args[0] if value.kind == "Filtered" else value
    return bare.kind == "Column" and bare.columns[0] == key and j not in program.weighted


class Pass:
    def __init__(
        self,
        source: Source,
        plan: Plan,
        program: Program,
        key: str | None,
        owns_keys: bool,
        may_spare: bool,
        tables: int,
        grouped: int | None,
    ) -> None:
        """The first of a program's passes has its measures, and its distinct counts of the key."""
        self._plan, self._program, self._grouped = plan, program, grouped
        self._owns_keys = owns_keys and plan.grouping_sets is None
        self._is_first = grouped == passes_of(program, key)[0]
        self._cells = min(MOST_CELLS, source.shelf.room // 8)
        self._code = code = Assembly(source)
        conditions = code.add_tests(program.conditions)
        if may_spare and passes_of(program, key) == [None] and sparing.applies_to(plan, program):
            sparing.add_trial(code, plan, program)
        for condition in conditions:
            code.narrow(lowering.lower(code, condition))
        measures = program.measures if self._is_first else ()
        keys = [*program.keys, *([] if grouped is None else [program.values[grouped]])]
        width = 1 + sum(WIDTHS[each.function] for each in measures)
        may_sort = grouped is not None and not measures
        self._groups = Grouping(code, keys, key, width, tables, may_sort)
        has_whole_groups = self._owns_keys and self._groups.is_by_shard
        self._race = leaders.race_of(plan) if has_whole_groups else None
        self._floor = floors.floor_of(plan) if has_whole_groups else None
        self._measures = Measures(code, plan, measures)
        self._pairs = {
            j: self._count_keys(value)
            for j, value in enumerate(program.values)
            if grouped is None and _counts_key(program, j, key)
        }
        width = self._measures.width
        self._width = 1 << (width - 1).bit_length() if self._pairs else width
        is_small = self._groups.is_dense and len(self._groups) * self._width <= LANE_CELLS
        self._lanes = LANES if is_small else 1
        self._groups.space(self._lanes * self._width)
        code.seal()
        kinds = key_types(plan) | (value_types(plan) if program.values else {})
        engine, zone = source.shelf.engine, plan.time_zone
        self._kinds = {name: arrow_type(engine, kind, zone) for name, kind in kinds.items()}
        self._names = [*key_types(plan), *([] if grouped is None else [f"d{grouped}"])]

    @property
    def lists_once(self) -> bool:
        """Whether the tables of one `run` have no row in common."""
        return self._owns_keys

    def run(self, selections: Sequence[Selection]) -> tuple[int, list[pa.Table]]:
        """Counts as many of the first shards as make one piece, and says how many those were.

        The tables are as `scan.stream_rows` gives them. Raises `Widened` or `Unsupported`.
        """
        self._groups.clear()
        self._totals: Int64s = np.zeros(0, np.int64)
        self._counts = {j: np.zeros(0, np.int64) for j in self._pairs}
        self._heavy = {j: HeavyPairs() for j in self._pairs}
        taken = rows = self._spared = 0
        listed: list[pa.Table] = []
        for selection in selections:
            if (rows := rows + selection.rows) > MOST_ROWS:
                break
            listed += self._add(selection)
            taken, size = taken + 1, len(self._groups) * self._width * (not self._groups.is_dense)
            size += 4 * (sum(map(len, listed)) + sum(map(len, self._heavy.values())))
            if self._groups.is_by_shard or size > self._cells // PIECE_PART:
                break
        if not taken:
            raise Unsupported("a shard with more rows than a total can count")
        groups, columns = self._totalled()
        if self._spared and not self._can_spare(columns):
            for selection in selections[:taken]:
                listed += self._add(selection, wants_idle=True)
            groups, columns = self._totalled()
        elif self._spared:
            columns[SPARED] = pa.array(np.zeros(len(groups), np.int8))
        keys = selections[0].shard.keys
        listed += [self._heavy_table(j, keys) for j, pairs in self._heavy.items() if pairs]
        return taken, [self._table(groups, columns, keys), *listed]

    def _can_spare(self, columns: Columns) -> bool:
        groups, filled = self._groups, np.count_nonzero(columns["_rows"])
        are_all = groups.is_dense and not groups.is_by_shard and filled == groups.count_possible()
        return sparing.can_spare(
            self._plan, self._program, self._spared, _table(columns), bool(are_all)
        )

    def _count_keys(self, value: Formula) -> PairSet:
        code, pairs, is_filtered = self._code, PairSet(), value.kind == "Filtered"
        name = (value.args[0] if is_filtered else value).columns[0]
        load = partial(code.load, code.source.columns[name], m.AS_NUMBER)
        if is_filtered:
            numbers = lowering.only_if(code, lowering.lower(code, value.args[1]), load)
        else:
            numbers = load()
        code.emit(m.DISTINCT, numbers, x=address_of(pairs.record))
        return pairs

    def _add(self, selection: Selection, wants_idle: bool = False) -> list[pa.Table]:
        groups, shard = self._groups, selection.shard
        shift = (self._lanes * self._width).bit_length() - 1
        for pairs in self._pairs.values():
            pairs.begin(len(shard.keys), len(groups) if groups.is_dense else None, shift)
        self._make_room()
        for status in self._code.run(selection, wants_idle=wants_idle):
            if status == m.OUT_OF_WINDOW:
                self._measures.widen()
                raise Widened
            self._make_room()
        self._spared |= self._code.state[m.SPARED]
        ended = () if wants_idle else self._pairs  # an idle leaf has no pair
        return [table for j in ended if (table := self._end_pairs(j, shard.keys))]

    def _make_room(self) -> None:
        if (cells := self._groups.make_room() * self._lanes * self._width) > self._cells:
            raise Unsupported("more groups than memory should hold")
        if self._groups.sorted is not None:
            return
        self._totals, state = grown(self._totals, cells), self._code.state
        state[m.TOTALS] = address_of(self._totals)
        state[m.LANE_STRIDE] = self._width * (self._lanes > 1)
        for pairs in self._pairs.values():
            pairs.make_room()

    def _end_pairs(self, j: int, keys: Keys) -> pa.Table | None:
        is_listed = np.full(-len(keys) // 64 * -64, not self._owns_keys)
        is_listed[list(keys.heavy)] = True
        bits = np.packbits(is_listed, bitorder="little").view(np.int64)
        self._counts[j] = grown(self._counts[j], len(self._groups))
        groups, numbers = self._pairs[j].end(bits, self._counts[j][: len(self._groups)])
        if not len(groups):
            return None
        if self._owns_keys:
            self._heavy[j].add(groups, numbers, keys.heavy)
            return None
        self._code.source.meter.bytes_read += keys.unpaid_bytes(len(numbers))
        values = keys.array(numbers, None, self._kinds[f"d{j}"])
        return _table(self._keys(groups, keys) | {f"d{j}": values})

    def _heavy_table(self, j: int, keys: Keys) -> pa.Table:
        groups, places, heavy = self._heavy[j].distinct()
        values = pa.array(heavy, self._kinds[f"d{j}"]).take(places)
        return _table(self._keys(groups, keys) | {f"d{j}": values})

    def _keys(self, groups: Int64s, keys: Keys) -> Columns:
        arrays = self._groups.arrays(groups, [self._kinds[name] for name in self._names], keys)
        return dict(zip(self._names, arrays, strict=True))

    def _totalled(self) -> tuple[Int64s, Columns]:
        """Gives the groups that have rows, and their columns of the state."""
        groups, totals = self._filled()
        columns = self._measures.columns(totals)
        for i, j in value_numbers(self._plan).items() if self._pairs and self._owns_keys else ():
            if j in self._pairs:
                self._counts[j] = grown(self._counts[j], len(self._groups))
                columns[f"own{i}"] = self._counts[j][groups]
        return groups, columns

    def _table(self, groups: Int64s, totals: Columns, keys: Keys) -> pa.Table:
        if self._race or self._floor:
            kept = np.flatnonzero(
                ~self._are_out(_table(totals), self._groups.are_light(groups, keys))
            )
            groups, totals = groups[kept], {name: each.take(kept) for name, each in totals.items()}
        columns = self._keys(groups, keys) | (totals if self._is_first else {})
        for j in self._pairs:
            columns[f"d{j}"] = pa.nulls(len(groups), self._kinds[f"d{j}"])
        if (j := self._grouped or 0) == self._grouped and j in self._program.weighted:
            is_valid = pa.chunked_array([columns[f"d{j}"]]).is_valid().to_numpy()
            columns[f"w{j}"] = totals["_rows"] * is_valid
        return _table(columns)

    def _are_out(self, rows: pa.Table, is_whole: Flags) -> Flags:
        if self._race:
            return leaders.are_beaten(self._race, rows, is_whole)
        assert self._floor
        return self._floor.are_refused(self._code.source.shelf.engine, rows, is_whole)

    def _filled(self) -> tuple[Int64s, Int64s]:
        """Gives the groups that have rows, and their totals. With no keys there is always one."""
        if self._groups.sorted is not None:
            groups, rows = self._groups.sorted.counted()
            return groups, rows[None]
        lanes = self._totals.reshape(-1, self._lanes, self._width)[: len(self._groups)]
        totals = lanes.sum(axis=1) if self._lanes > 1 else lanes[:, 0]
        for place in self._measures.extremes if self._lanes > 1 else ():
            totals[:, place] = lanes[:, :, place].view(np.uint64).max(axis=1).view(np.int64)
        groups = np.flatnonzero(totals[:, 0] != 0) if self._names else np.zeros(1, np.int64)
        turned, step = np.empty((self._width, len(groups)), np.int64), TURNED_CELLS // self._width
        for start in range(0, len(groups), step):
            turned[:, start : start + step] = totals.take(groups[start : start + step], axis=0).T
        return groups, turned


def _table(columns: Columns) -> pa.Table:
    arrays = [integers(c) if isinstance(c, np.ndarray) else c for c in columns.values()]
    return pa.Table.from_arrays(arrays, list(columns))
