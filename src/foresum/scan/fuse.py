"""Scan the same chunks for many plans, in as few queries as pay.

Sharing a decode saves little: the gain is in doing the grouping once, in a `Cube`. Plans are
sorted into families that could share one. A family whose cube would cost more than its members
alone is sorted again by a stricter likeness, down to plans over the same rows and keys, which
always gain. Which keys and columns have few values is judged from the batch's first rows; a wrong
guess costs time, never correctness.
"""

import re
from collections import defaultdict
from collections.abc import Hashable, Iterator
from math import prod

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.plan import Key, Plan
from foresum.model.shortcuts import FUSING
from foresum.model.table import Chunk, Layout
from foresum.scan.columns import has_variance, value_numbers
from foresum.scan.conditions import always_true, read_conditions, time_columns
from foresum.scan.cube import Cube, Member, column_key, pinned_column
from foresum.scan.guard import sparing_excluded_rows
from foresum.scan.query import aggregate
from foresum.scan.source import ChunkSource

_LIFTABLE_TYPE = re.compile(r"U?(TINYINT|SMALLINT|INTEGER|BIGINT)|BOOLEAN|VARCHAR|UUID|DATE")
"""Types in which equal values are the same value, so that a group's key speaks for its rows."""

_GLANCE_ROWS = 4096
_FEW_VALUES = 64
_MOST_CELLS = 100_000
_MOST_BITS = 30

# Relative costs of a row: a column that a lone query reads, which its filter often spares; a
# column that a cube reads; a key that a cube adds; and a bit of its mask.
_LONE_COLUMN, _CUBE_COLUMN, _KEY, _BIT = 6, 5, 9, 3


def fuse_key(plan: Plan) -> Hashable | None:
    """Plans with equal keys may be scanned together. One with None goes alone."""
    return plan.time_zone if FUSING.applies_to(plan) else None


@sparing_excluded_rows
def scan(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    chunks: list[Chunk],
    lookups: dict[str, pa.Table],
    source: ChunkSource,
) -> pa.Table:
    """The raw partial aggregate of `chunks`, for `fold.run_of`."""
    may_save = len(chunks) > 1 and plan.filter and time_columns(layout).intersection(plan.columns)
    if may_save and fuse_key(plan) is not None:
        return scan_many(engine, [plan], layout, chunks, source)[0]
    return aggregate(engine, plan, layout, chunks, lookups, source)


def scan_many(
    engine: Engine, plans: list[Plan], layout: Layout, chunks: list[Chunk], source: ChunkSource
) -> list[pa.Table]:
    """A raw table for each of the plans, which share a `fuse_key`.

    A cube evaluates one plan's expressions on another's rows. So a `QueryError` here need not be
    any one plan's, and each should be tried alone.
    """
    if (keys := set(map(fuse_key, plans))) != {plans[0].time_zone}:
        raise ValueError(f"plans with the fusion keys {keys} cannot share a scan")
    engine.use_time_zone(plans[0].time_zone)
    conditions = read_conditions(engine, plans)
    idle = set()
    if plans[0].time_zone == "UTC":
        idle = always_true(engine, set().union(*conditions), layout, chunks, source)
    members = [
        Member(plan, tuple(c for c in own if c not in idle))
        for plan, own in zip(plans, conditions, strict=True)
    ]
    sizes = _count_values(engine, members, layout, chunks[0], source)
    raws: dict[Member, pa.Table] = {}
    for cube in _Families(layout, sizes).cubes(list(dict.fromkeys(members))):
        raw = aggregate(engine, cube.plan, layout, chunks, {}, source)
        raws |= zip(cube.members, cube.cut(engine, raw), strict=True)
    return [raws[member] for member in members]


def _liftable_types(layout: Layout) -> dict[str, str]:
    return {c.name: c.type for c in layout.columns if _LIFTABLE_TYPE.fullmatch(c.type)}


def _tested_columns(member: Member) -> set[str]:
    return {name for condition in member.conditions for name in condition.columns()}


def _count_values(
    engine: Engine, members: list[Member], layout: Layout, chunk: Chunk, source: ChunkSource
) -> dict[Key, int]:
    """The keys and tested columns that seem to have few values, with how many."""
    if len({(member.plan.keys, member.conditions) for member in members}) == 1:
        return {}
    types = _liftable_types(layout)
    tested = {name for member in members for name in _tested_columns(member)} & types.keys()
    keys = [column_key(name, types[name]) for name in tested]
    keys = list({*keys, *(key for member in members for key in member.plan.keys)})
    if not keys:
        return {}
    columns = sorted({name for member in members for name in member.plan.columns})
    values = ", ".join(f"hash({key.sql})" for key in keys)
    with source.open(engine, layout, [chunk], columns) as rows:
        glance = f"SELECT {values} FROM {rows.sql} AS t LIMIT {_GLANCE_ROWS}"
        hashes = engine.query(glance, **rows.tables)
    counts = (len(column.unique()) for column in hashes.columns)
    return {key: n for key, n in zip(keys, counts, strict=True) if n <= _FEW_VALUES}


class _Families:
    def __init__(self, layout: Layout, sizes: dict[Key, int]) -> None:
        self._sizes = sizes
        self._types = _liftable_types(layout)
        self._small = {
            name for name, kind in self._types.items() if column_key(name, kind) in sizes
        }
        self._times = time_columns(layout)

    def cubes(self, members: list[Member], level: int = 0) -> Iterator[Cube]:
        families: dict[Hashable, list[Member]] = defaultdict(list)
        for member in members:
            families[self._likenesses(member)[level]].append(member)
        for family in families.values():
            pins = ({pinned_column(c) for c in member.conditions} for member in family)
            liftable = self._small | set(self._types).intersection(*pins)
            cube = Cube(family, {name: self._types[name] for name in liftable})
            if level == 2 or self._pays(cube):
                yield cube
            else:
                yield from self.cubes(family, level + 1)

    def _likenesses(self, member: Member) -> tuple[Hashable, Hashable, Hashable]:
        """What the members of a family share, from the loosest to the strictest."""
        plan = member.plan
        values = plan.aggregates if value_numbers(plan) else None
        same_rows = (values, plan.keys, frozenset(member.conditions))
        if has_variance(plan):  # any other grouping would round differently
            return same_rows, same_rows, same_rows
        tested = frozenset(_tested_columns(member) - self._times)
        same_shape = (values, plan.keys, tested, "shape")
        if values or not all(key in self._sizes for key in plan.keys):
            return same_shape, same_shape, same_rows
        return tested - self._small, same_shape, same_rows

    def _pays(self, cube: Cube) -> bool:
        cells = prod(self._sizes.get(key, 1) for key in cube.keys)
        if cells > _MOST_CELLS or len(cube.masked) > _MOST_BITS:
            return False
        plans = [member.plan for member in cube.members]
        added = len(cube.keys) - len(set(cube.keys).intersection(*(plan.keys for plan in plans)))
        columns = len({name for plan in plans for name in plan.columns})
        queries = {(m.plan.keys, m.conditions): len(m.plan.columns) for m in cube.members}
        cost = _CUBE_COLUMN * columns + _KEY * added + _BIT * len(cube.masked)
        return cost < _LONE_COLUMN * sum(queries.values())
