"""Which partition a row of state belongs to, and grouping very many rows within the CPU's cache.

With every core busy, memory is the bottleneck. So rows are put in order of their hash a morsel at
a time, and then grouped a narrow range of hashes at a time. Each step's arrays fit the cache, and a
row goes to memory and back just once between the two.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.fold.runs import combined, disjoint_union, merge
from foresum.fold.state import narrow, stack
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.scan.columns import QUANTILES, extreme_types, key_types, value_types

_MORSEL_ROWS = 200_000
_GROUPED_ROWS = 100_000
"""About the most that are grouped at once."""
_MERGED_ROWS = 8_000_000
"""About the most that are copied to be merged, while that makes them fewer."""
_RANGES = 256
"""NumPy sorts so many values in one pass."""
_IDENTIFIER_TYPES = {"INTEGER", "BIGINT", "UINTEGER", "UBIGINT", "HUGEINT", "UUID"}


class Hash(NamedTuple):
    columns: list[str]
    multiplier: int


def partition_hash(plan: Plan) -> Hash:
    return Hash(_hashed_columns(plan), 0x9E3779B97F4A7C15)


class Heap:
    """Rows that are in order of their hash, morsel by morsel, and are not yet grouped."""

    def __init__(self, engine: Engine, plan: Plan, by: Hash, partitions: int) -> None:
        self._engine, self._plan, self._by, self._partitions = engine, plan, by, partitions
        self._slivers = max(1, _RANGES // partitions)
        self._morsels: dict[pa.Schema, list[tuple[pa.RecordBatch, list[int]]]] = defaultdict(list)
        self._rows = 0
        self.size = 0
        """In bytes."""

    def add(self, morsel: pa.Table) -> None:
        ranges = self._partitions * self._slivers
        state, ends = arrange(self._engine, self._plan, morsel, self._by, ranges)
        [rows] = state.to_batches() or [pa.RecordBatch.from_pylist([], state.schema)]
        self._morsels[rows.schema].append((rows, ends))
        self._rows += len(rows)
        self.size += rows.nbytes

    def partitions(self) -> list[pa.Table]:
        """The state of each partition, with one row a group."""
        steps = min(self._rows // (self._partitions * _GROUPED_ROWS) + 1, self._slivers)
        edges = [self._slivers * step // steps for step in range(steps + 1)]
        return [
            stack([self._group(first + start, first + end) for start, end in pairwise(edges)])
            for first in range(0, self._partitions * self._slivers, self._slivers)
        ]

    def _group(self, start: int, end: int) -> pa.Table:
        batches = (
            pa.concat_batches([r.slice(ends[start], ends[end] - ends[start]) for r, ends in alike])
            for alike in self._morsels.values()
        )
        states = [pa.Table.from_batches([batch]) for batch in batches]
        state = _narrow(self._plan, combined(self._engine, self._plan, states))
        return state[: sum(map(len, states))]  # without keys, even no rows would make a group


def morsels(table: pa.Table) -> Iterator[pa.Table]:
    """Its rows, a cacheful at a time. There is always one."""
    starts = range(0, max(len(table), 1), _MORSEL_ROWS)
    return (table.slice(start, _MORSEL_ROWS) for start in starts)


def merge_partition(engine: Engine, plan: Plan, runs: list[Run]) -> Run:
    """As `merge`, at the same cost a row however many there are, and never copying them all."""
    pile: list[Run] = []
    room = _MERGED_ROWS
    for run in runs:
        if room < 0:
            pile = [_merge_at_once(engine, plan, pile)]
            room = max(_MERGED_ROWS, 2 * len(pile[0].state))
        pile.append(run)
        room -= len(run.state)
    return _merge_at_once(engine, plan, pile)


def _merge_at_once(engine: Engine, plan: Plan, runs: list[Run]) -> Run:
    states = [run.state for run in runs if len(run.state)]
    if len(states) < 2 or sum(map(len, states)) <= 2 * _MORSEL_ROWS:
        return merge(engine, plan, runs)
    chunks = disjoint_union(runs)
    # The rows of one partition agree in the hash that cut it, so this takes another.
    by = Hash([*key_types(plan), *value_types(plan)], 0xBF58476D1CE4E5B9)
    heap = Heap(engine, plan, by, 1)
    for morsel in morsels(stack(states)):
        heap.add(morsel)
    return Run(chunks, heap.partitions()[0])


def arrange(
    engine: Engine, plan: Plan, state: pa.Table, by: Hash, ranges: int
) -> tuple[pa.Table, list[int]]:
    """The rows in order of their hash's range, with where each range begins and the last ends.

    With k times as many ranges, each is cut into k neighbours.
    """
    state = _narrow(plan, state)
    places = _places(engine, state, by, ranges)
    state = pc.take(state, np.argsort(places, kind="stable"), boundscheck=False)
    return state, [0, *np.cumsum(np.bincount(places, minlength=ranges)).tolist()]


def _narrow(plan: Plan, state: pa.Table) -> pa.Table:
    return narrow(state, key_types(plan) | value_types(plan) | extreme_types(plan))


def _spreads_values(plan: Plan) -> bool:
    """Whether to spread a group's distinct values over the partitions.

    Every worker must choose alike, so the choice goes by the plan: groups are taken to be few,
    and each too large for one partition, unless a key looks like an identifier.
    """
    has_identifier = any(key.type in _IDENTIFIER_TYPES and "(" not in key.sql for key in plan.keys)
    return bool(value_types(plan)) and not has_identifier and not has_quantile(plan)


def has_quantile(plan: Plan) -> bool:
    return any(aggregate.function in QUANTILES for aggregate in plan.aggregates)


def groups_span_partitions(plan: Plan) -> bool:
    return not plan.keys or plan.grouping_sets is not None or _spreads_values(plan)


def _hashed_columns(plan: Plan) -> list[str]:
    values = list(value_types(plan))
    if not values:
        return list(key_types(plan))
    # A group's copies of a value must meet, so only keys that every grouping set has can count.
    sets = plan.grouping_sets or ()
    shared = [f"k{i}" for i in range(len(plan.keys)) if all(i in keys for keys in sets)]
    is_spread = groups_span_partitions(plan) and not has_quantile(plan)
    return shared + values if is_spread else shared


def _places(engine: Engine, state: pa.Table, by: Hash, ranges: int) -> npt.NDArray[np.uint16]:
    """Each row's range. Equal keys agree, however they are encoded."""
    mixed = np.zeros(len(state), np.uint64)
    for name in by.columns:
        column = state[name]
        if pa.types.is_integer(column.type):
            words = (column.fill_null(0) if column.null_count else column).to_numpy()
        else:
            words = engine.query(f"SELECT hash({name}) FROM state", state=state)[0].to_numpy()
        mixed ^= words.astype(np.int64, copy=False).view(np.uint64)
        mixed *= np.uint64(by.multiplier)
    mixed >>= np.uint64(32)
    mixed *= np.uint64(ranges)
    mixed >>= np.uint64(32)
    return mixed.astype(np.uint16)
