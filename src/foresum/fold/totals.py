"""From one partition of each section to totals, which still combine with other partitions'.

All copies of a distinct value are in one partition, so its counts add. All of a quantile's group is
in one, so the others have no value for it.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace

import numpy as np
import pyarrow as pa

from foresum.fold.cutting import morsels
from foresum.fold.merging import Merger
from foresum.fold.rollup import by_loops, group_types, roll_up
from foresum.fold.runs import empty
from foresum.fold.sections import Section, padded, state_sections
from foresum.fold.sorting import Sorter
from foresum.fold.state import stack


class Totaller:
    def __init__(self, merger: Merger) -> None:
        self._merger, self._engine, self._plan = merger, merger.engine, merger.plan
        self._no_state = empty(self._engine, self._plan).state
        below = repr((self._plan.keys, self._plan.aggregates, self._plan.grouping_sets))
        (self.blank,) = self._engine.recall(
            [f"blank totals of {below}"],
            lambda _: [roll_up(self._engine, self._plan, self._no_state)],
        )
        """The totals of no rows. They have the groups that are there even then."""

    def of_state(self, rows: Callable[[str], Iterable[pa.Table]]) -> Iterator[pa.Table]:
        """Gives the totals of every section's `rows`. Keys may repeat in them."""
        for section in state_sections(self._plan):
            yield from self._totals(section, rows(section.name))

    def _totals(self, section: Section, parts: Iterable[pa.Table]) -> Iterator[pa.Table]:
        if section.values is None:
            for part in parts:
                has_sets = self._plan.grouping_sets is not None
                yield self._roll_up(part) if has_sets else padded(part, self.blank)
            return
        for load in self._merger.loads(section, parts):
            for totals in (self._quantiles if section.shares else self._counts)(section, load):
                own = [f"{stem}{i}" for i in section.aggregates for stem in ("n", "max")]
                names = [n for n in [*group_types(self._plan), *own] if n in totals.column_names]
                yield padded(totals.select(names), self.blank)

    def _counts(self, section: Section, load: pa.Table) -> Iterator[pa.Table]:
        has_sets = self._plan.grouping_sets is not None
        if not has_sets and (sorter := Sorter.of(section, load, self._merger.spill.memory)):
            yield from morsels(sorter.counted())
            return
        keys = {name: kind for name, kind in section.keys.items() if name != section.value}
        by_group, counted = replace(section, keys=keys), []
        for part in self._merger.in_cache(section, load):
            pairs = section.group(self._engine, *part)
            if has_sets:
                yield self._roll_up(pairs)
                continue
            ones = pa.array(np.ones(len(pairs), np.int8))
            counts = {name: pairs[name] for name in keys} | {
                f"n{i}": ones for i in section.aggregates
            }
            counted.append(by_group.group(self._engine, pa.table(counts)))
        if counted:
            yield from morsels(stack(counted))

    def _quantiles(self, section: Section, load: pa.Table) -> Iterator[pa.Table]:
        for rows, ends in self._merger.in_cache(section, load):
            totals = by_loops(self._engine, self._plan, rows, section.aggregates, ends)
            yield self._roll_up(rows) if totals is None else totals

    def _roll_up(self, rows: pa.Table) -> pa.Table:
        return roll_up(self._engine, self._plan, padded(rows, self._no_state))
