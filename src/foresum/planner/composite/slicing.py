"""Which slices of its keys a job of fragments may be estimated from, by its tables' shards.

A slice is cheap to read from shards that are dealt by the query's key, whether they are whole or
thin. Most of the query's rows must be in such shards. Any other table is read in full, and sliced
by the same hash.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import cache
from itertools import islice, product
from math import inf
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.compiler import Tree, cut
from foresum.compiler.slicing import (
    NoSlice,
    Outer,
    Unbounded,
    WrongKey,
    can_cut_by_key,
    cut_by_key,
    goes_by,
    measures_by,
    slice_tree,
)
from foresum.compiler.tree import Scan
from foresum.engine import Engine
from foresum.estimate.shards.significance import swollen
from foresum.estimate.shards.slices import Ends
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.fragments import FragmentGraph
from foresum.model.job import Request
from foresum.model.messages.exchange import ShardRows
from foresum.model.sql.types import INTEGERS
from foresum.model.synopses.numbering import places_of, ranges_of
from foresum.model.synopses.slices import HEAVY_SHARE, KeySlice
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Column, Table
from foresum.planner.composite.keyed import KeyedTable, heavy_lists, most_by_range
from foresum.sql.syntax.mistake import pointing_into
from foresum.synopses.shards.dealing import KEY_TYPES
from foresum.synopses.shards.segments import can_store

Tables = Mapping[str, tuple[Table, Synopsis | None]]

MOST_BITS, MOST_THIN_BITS = 12, 14
"""The hash has up to `2**MOST_BITS` ranges, or more so that each has just one thin shard."""
FINER_BITS = 4
"""A shard has `2**FINER_BITS` ranges. To read a shard costs far less than to join it, so a slice
takes a little of many shards, and many workers share it."""
MOST_FIRST = 1 / 16
"""No more than this share of the ranges are counted first."""
MOST_UNSHARDED = 0.2
"""Of the rows that the query reads. A slice must read all of those."""
MOST_UNSPLIT = 500_000
"""One task may have to take all the rows of the null and heavy keys, if they are no more."""
MOST_ASKED = 2_000_000
"""The planner counts the matches in lookups that have no more rows."""
MOST_TRIES = 64
UNSTORED = "too few of its rows and columns are in shards by the id that it goes by"
"""A job that is refused with these words could have an early answer from thin shards."""


class SlicePlan(NamedTuple):
    graph: FragmentGraph
    """It gives the totals of whichever slice its scans read."""
    outer: Outer
    keys: dict[str, str]
    """By large table, the column that has the key."""
    bits: int
    heavy: bytes
    """The keys that are heavy in the tables, as in a `Sharding`."""
    first: ChunkSet
    """The ranges that are counted with the heavy keys, as they have an outsize key."""
    needs_heavy: bool
    """Whether the null and heavy keys must be counted. They need not be if there are none, or if
    they add no more than any other key."""
    thin: dict[int, list[ShardRows]]
    """By fragment, the thin shards that can serve its scan."""
    ends: dict[str, Ends]
    """For each of `outer.origins`, and of its grid's."""
    tiers: tuple[int, ...] = ()
    """The ranges below the first of these numbers cost least to read, and so on. Those from the
    last one up would cost too much."""
    heavy_share: float = HEAVY_SHARE
    """The null and heavy keys have about this share of the rows."""
    seed: int | None = None
    """The plan numbers the ranges in this seed's order, so that its thin shards' own are first."""

    def slice_of(self, table: str, ranges: ChunkSet, has_heavy: bool) -> KeySlice:
        own = ChunkSet(ranges_of(self.seed, self.bits)[ranges.to_array()].tolist())
        return KeySlice(self.keys[table], self.bits, own, self.heavy, has_heavy, self.heavy_share)


def plan_slices(
    tree: Tree,
    tables: Tables,
    request: Request,
    engine: Engine,
    lookups: Mapping[str, pa.Table],
) -> tuple[Tree, SlicePlan]:
    """`tables` has the large ones. Raises `NoSlice` if the query can have no early answer."""

    @cache
    def ask(sql: str) -> float:
        with suppress(QueryError):
            if sum(map(len, lookups.values())) <= MOST_ASKED:
                return float(engine.query(sql, **lookups)[0][0].as_py() or 0)
        return inf

    refusals = []
    for keys in _keys_of(tree, tables):
        keyed = {name: KeyedTable(*tables[name], key) for name, key in keys.items()}
        dealt = [each for each in keyed.values() if each.best]
        for heavy in dict.fromkeys(heavy_lists(dealt) if dealt else ()):
            try:
                return _plan(tree, keyed, heavy, request, ask)
            except Unbounded as refusal:
                refusals.append(refusal if len(dealt) == len(keyed) else NoSlice(UNSTORED))
            except NoSlice as refusal:
                refusals.append(refusal)
    last = refusals[-1] if refusals else NoSlice(UNSTORED)
    last.measures = measures_by(tree, keys)
    raise last


def _keys_of(tree: Tree, tables: Tables) -> Iterator[dict[str, str]]:
    """Gives each choice of a column for every table that the query goes by. There must be one."""
    read: dict[str, set[str]] = {}
    for scan in tree.walk():
        if isinstance(scan, Scan) and scan.table in tables:
            read.setdefault(scan.table, set()).update(scan.names.values())

    def ids(name: str) -> list[Column]:
        synopsis = tables[name][1]
        dealt = [each.sharding.key for each in synopsis.generations] if synopsis else []
        able = (
            c for c in tree.tables[name].columns if c.type in KEY_TYPES and c.name in read[name]
        )
        return sorted(able, key=lambda column: column not in dealt)

    def alike(name: str, key: Column) -> list[str]:
        own = (c.name for c in ids(name) if c.type == key.type or {c.type, key.type} <= INTEGERS)
        return [key.name] if name == largest else sorted(own, key=lambda n: n != key.name)

    largest = max(read, key=lambda name: tree.tables[name].rows, default="")
    firsts, refusals, is_found = ids(largest) if largest else [], [], False
    for key in firsts:
        for columns in islice(
            product(*(alike(n, key) for n in read)), 1 + MOST_TRIES // len(firsts)
        ):
            try:
                goes_by(tree, keys := dict(zip(read, columns, strict=True)))
            except NoSlice as refusal:
                refusals.append(refusal)
            else:
                is_found = True
                yield keys
    if not is_found:
        telling = [each for each in refusals if not isinstance(each, WrongKey)]
        raise next(iter(telling + refusals), NoSlice("its tables do not meet by an id"))


def _plan(
    tree: Tree,
    keyed: dict[str, KeyedTable],
    heavy: bytes,
    request: Request,
    ask: Callable[[str], float],
) -> tuple[Tree, SlicePlan]:
    dealt = [each.best.sharding for each in keyed.values() if each.best]
    rows = {name: tree.tables[name].rows for name in keyed}
    by_size = [keyed[name] for name in sorted(keyed, key=lambda name: (-rows[name], name))]
    thin = [each.thin.sharding for each in by_size if each.thin]
    bits = MOST_BITS if thin else min(max(each.bits for each in dealt) + FINER_BITS, MOST_BITS)
    bits = max([bits, *(min(each.thin + each.bits, MOST_THIN_BITS) for each in thin)])
    first, seed = ChunkSet(), next((each.seed for each in thin if each.seed is not None), None)
    if not any(each.thin for each in dealt):  # thin shards would lack most such ranges
        largest = [most_by_range(k.whole.fact("key_rows"), bits) for k in keyed.values() if k.whole]
        first = swollen(largest, int(MOST_FIRST * (1 << bits)))
    facts = {name: each.facts(bits, heavy, first) for name, each in keyed.items()}
    totals, outer = slice_tree(tree, facts, zone := request.time_zone, ask)
    origins = outer.origins | (outer.grid.origins if outer.grid else {})
    ends = {name: keyed[each.table].ends(each.column) for name, each in origins.items()}
    if isinstance(request.headline, int):
        outer = outer._replace(plan=replace(outer.plan, is_series=False))
    elif outer.plan.is_series and not outer.knows_groups:
        raise NoSlice("nothing tells which rows the series can have, and a slice may miss one")
    has_heavy = heavy or first or any(each.known.has_nulls(each.key) for each in keyed.values())
    needs_heavy = bool(has_heavy) and not outer.counts_keys
    keys = {name: each.key for name, each in keyed.items()}
    heavy_rows = sum(each.heavy_rows(heavy, rows[name]) for name, each in keyed.items())
    is_even = not needs_heavy or heavy_rows <= MOST_UNSPLIT
    try:
        with pointing_into(""):
            is_whole = is_even and can_cut_by_key(totals, keys)
            graph = cut_by_key(totals, outer, keys) if is_whole else cut(totals, zone)
    except QueryError as error:
        raise NoSlice(str(error)) from None
    scans = {fragment.id: fragment.scan for fragment in graph.fragments if fragment.scan}
    if not scans:
        raise NoSlice("it reads no rows")
    if not all(can_store(column.type) for scan in scans.values() for column in scan.columns):
        raise NoSlice("it reads a column of a type that shards do not hold")
    plan = SlicePlan(
        graph,
        outer,
        keys,
        bits,
        heavy,
        ChunkSet([] if outer.counts_keys else places_of(seed, bits)[first.to_array()].tolist()),
        needs_heavy,
        {id: list(keyed[scan.table].thin_rows(scan)) for id, scan in scans.items()},
        ends,
        seed=seed,
    )
    # A table of another seed costs the job no early answer. It is read in full, and sliced.
    ways = [plan._replace(seed=own) for own in {seed, *(each.seed for each in thin)}]

    def is_cheap(ranges: ChunkSet, has_heavy: bool) -> bool:
        read = [rows[scan.table] for scan in scans.values()]
        shares = [
            max(
                keyed[scan.table].share_served(scan, way.slice_of(scan.table, ranges, has_heavy))
                for way in ways
            )
            for scan in scans.values()
        ]
        return bool(np.dot(read, shares) >= (1 - MOST_UNSHARDED) * sum(read))

    tops = sorted({1 << bits, *(1 << bits - each.thin for each in thin)})
    tiers = tuple(top for top in tops if is_cheap(ChunkSet([top - 1]), False))
    if not tiers or (plan.needs_heavy and not is_cheap(plan.first, True)):
        raise NoSlice(UNSTORED)
    return totals, plan._replace(tiers=tiers, heavy_share=heavy_rows / max(sum(rows.values()), 1))
