"""Which groups the unscanned chunks can hold, where the summaries tell.

Each key has a set of possible values in each chunk, and a chunk may hold any combination of them.
A group that no unscanned chunk can hold is *closed*, and its values are final. A combination that
one can hold, and that has not been seen, is *missing*. With none missing, no group is unseen.
"""

import math
from dataclasses import dataclass
from functools import cached_property, reduce

import numpy as np
import pyarrow as pa

from foresum import fold
from foresum.engine import Engine
from foresum.estimate.cells import find_rows, number_rows
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.model.plan import Plan
from foresum.sql import KeyValues

MOST_LISTED = 50_000
"""Missing groups are told apart only among this many combinations."""
MOST_CHECKED = 2_000_000
"""With more missing groups × chunks, each key's missing values are held against a chunk alone."""


class Axis:
    """One key's distinct values, and the chunks that may hold each."""

    def __init__(self, engine: Engine, name: str, known: KeyValues) -> None:
        self._engine, self._holds_any, self._is_unknown = engine, known.holds_any, known.is_unknown
        atoms = pa.table({name: known.values})
        numbers, first = number_rows(engine, atoms)
        self.values = atoms.take(first)
        # An estimator is stored between calls, so its pairs are kept few and narrow.
        codes = np.sort(known.chunk * len(first) + numbers[known.atom])
        pairs = np.divmod(codes[np.diff(codes, prepend=-1) > 0], len(first) or 1)
        self._chunk, self._value = (x.astype(np.min_scalar_type(x.max(initial=0))) for x in pairs)

    def numbers(self, groups: pa.Table) -> Places:
        """By group, the place of its value, or -1."""
        keys = groups.select(self.values.column_names)
        return find_rows(self._engine, self.values.cast(keys.schema), keys)

    def held_by(self, chunks: Flags) -> Flags:
        """By value, whether one of these chunks may hold it. The last place is for any other."""
        is_held = np.full(len(self.values) + 1, self._holds_any[chunks].any())
        is_held[self._value[chunks[self._chunk]]] = True
        is_held[-1] = self._is_unknown[chunks].any()
        return is_held

    def holders(self, numbers: Places) -> Flags:
        """Value × chunk, for these values."""
        distinct, back = np.unique(numbers, return_inverse=True)
        row = np.full(len(self.values) + 1, -1)
        row[distinct] = np.arange(len(distinct))
        holds = np.tile(self._holds_any, (len(distinct) + 1, 1))
        holds[row[self._value], self._chunk] = True
        return holds[back]

    def greatest(self, scores: Floats) -> Floats:
        """By value, and for any other, the greatest score of a chunk that may hold it."""
        greatest = np.full(len(self.values) + 1, scores[self._holds_any].max(initial=-np.inf))
        np.maximum.at(greatest, self._value, scores[self._chunk])
        greatest[-1] = scores[self._is_unknown].max(initial=-np.inf)
        return greatest

    def totals(self, blocks: Places, amounts: Floats) -> Floats:
        """By value, and for any other, the amounts of all the blocks that may hold it, added up.

        `blocks` gives each chunk's place in `amounts`.
        """
        pairs = np.sort(self._value.astype(np.intp) * len(amounts) + blocks[self._chunk])
        value, block = np.divmod(pairs[np.diff(pairs, prepend=-1) > 0], len(amounts))
        totals = np.bincount(value, amounts[block], len(self.values) + 1)
        return np.asarray(totals + amounts[np.unique(blocks[self._holds_any])].sum())

    def mean_holders(self, chunks: Flags) -> float:
        """How many of these chunks may hold a value, on average over the values that they hold."""
        pairs, values = chunks[self._chunk].sum(), max(self.held_by(chunks).sum(), 1)
        return float(min(pairs / values + self._holds_any[chunks].sum(), chunks.sum()))

    def holding_any(self, values: Flags) -> Flags:
        """By chunk, whether it may hold one of these values."""
        holds = self._holds_any & values.any()
        holds[self._chunk[values[self._value]]] = True
        return holds


@dataclass
class Domain:
    """What may still come of the `live` chunks, given the `groups` that have been seen."""

    engine: Engine
    plan: Plan
    axes: list[Axis]
    """Of the keys that have one."""
    groups: pa.Table
    live: Flags

    @cached_property
    def is_open(self) -> Flags:
        """By group, and true in one more place for any unseen one."""
        is_open = np.ones(len(self.groups) + 1, np.bool_)
        for held, numbers in zip(self._held, self._numbers, strict=True):
            is_open[:-1] &= held[numbers]
        return is_open

    @cached_property
    def most_missing(self) -> float:
        if not self.plan.keys:
            return 0
        if len(self.axes) < len(self.plan.keys) or any(held[-1] for held in self._held):
            return np.inf
        return math.prod(float(held.sum()) for held in self._held) - float(self.is_open[:-1].sum())

    @cached_property
    def missing(self) -> pa.Table | None:
        """Their keys, if they can be listed."""
        if not 0 < self.most_missing <= MOST_LISTED - len(self.groups):
            return None
        is_missing = np.ones([held.sum() for held in self._held], np.bool_)
        seen = (
            (np.cumsum(held) - 1)[numbers[self.is_open[:-1]]]
            for held, numbers in zip(self._held, self._numbers, strict=True)
        )
        is_missing[tuple(seen)] = False
        columns = [
            axis.values[0].take(np.flatnonzero(held)[places])
            for axis, held, places in zip(self.axes, self._held, is_missing.nonzero(), strict=True)
        ]
        return pa.table(columns, [f"k{i}" for i in range(len(columns))])

    @cached_property
    def chunks_a_group(self) -> float:
        """About how many live chunks may hold a group. For an hour of a log it is very few."""
        return min((axis.mean_holders(self.live) for axis in self.axes), default=self.live.sum())

    def missing_ahead(self) -> Floats:
        """By group, the most missing ones that can come before it in an order of keys alone."""
        if self._order is None:
            return np.full(len(self.groups) + 1, self.most_missing)
        ahead = np.zeros(len(self._order))
        ahead[self._order] = np.cumsum(self._order >= len(self.groups))
        return np.append(ahead[: len(self.groups)], 0)

    def suspects(self, before: Places | None = None) -> Flags:
        """The chunks that may hold a missing group that is listed.

        With `before`, just one that an order of keys alone puts ahead of one of those groups.
        """
        missing, order = self.missing, None if before is None else self._order
        if missing is None:
            return np.zeros_like(self.live)
        if before is not None and order is not None:
            ahead = order[: np.flatnonzero(np.isin(order, before)).max(initial=0)]
            missing = missing.take(ahead[ahead >= len(self.groups)] - len(self.groups))
        if len(self.axes) > 1 and len(missing) * len(self.live) <= MOST_CHECKED:
            holds = (axis.holders(axis.numbers(missing)) for axis in self.axes)
            suspects: Flags = self.live & reduce(np.logical_and, holds).any(axis=0)
            return suspects
        suspects = self.live.copy()
        for axis in self.axes:
            suspects &= axis.holding_any(
                np.isin(np.arange(len(axis.values)), axis.numbers(missing))
            )
        return suspects

    def greatest(self, scores: Floats) -> Floats:
        """By group, and for an unseen one, the most that a chunk which may hold it can score."""
        greatest = np.full(len(self.groups) + 1, scores.max(initial=-np.inf))
        for axis, numbers in zip(self.axes, self._numbers, strict=True):
            greatest[:-1] = np.minimum(greatest[:-1], axis.greatest(scores)[numbers])
        return greatest

    def holders(self, groups: Places, among: Flags | None = None) -> Flags:
        """Group × chunk: whether it is live, or `among` those, and may hold rows of the group."""
        holds = np.tile(self.live if among is None else among, (len(groups), 1))
        for axis, numbers in zip(self.axes, self._numbers, strict=True):
            holds &= axis.holders(numbers[groups])
        return holds

    @cached_property
    def _held(self) -> list[Flags]:
        return [axis.held_by(self.live) for axis in self.axes]

    @cached_property
    def _numbers(self) -> list[Places]:
        return [axis.numbers(self.groups) for axis in self.axes]

    @cached_property
    def _order(self) -> Places | None:
        """The groups, and the missing ones numbered after them, in the query's order."""
        if self.missing is None or self.plan.has_windows:
            return None
        seen = self.groups.select(self.missing.column_names)
        keys = pa.concat_tables([seen, self.missing.cast(seen.schema)])
        keys = keys.append_column("_group", [np.arange(len(keys))])
        sql = f"SELECT _group FROM keys {fold.order_sql(self.plan)}"
        order: Places = self.engine.query(sql, keys=keys)[0].to_numpy()
        return order
