"""Which slices of its keys a job of fragments may be estimated from, by its tables' shards.

One large table must have shards by the query's key, so that a slice of it is cheap to read. The
other tables are sliced by the same hash: from their own shards if those have that key, and else by
reading them whole.
"""

from collections.abc import Iterator, Mapping
from itertools import islice, product
from math import inf
from typing import NamedTuple

import numpy as np

from foresum.estimate.gamma import Floats
from foresum.estimate.shards.significance import swollen
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.fragments import FragmentGraph
from foresum.model.job import Request
from foresum.model.shards import Shards
from foresum.model.slices import KeySlice
from foresum.model.synopsis import Synopsis
from foresum.model.table import Table
from foresum.model.types import INTEGERS
from foresum.plan import Tree, cut
from foresum.plan.slicing import Amount, KeyFacts, NoSlice, Outer, slice_tree
from foresum.plan.tree import Scan
from foresum.sql.mistake import pointing_into
from foresum.sql.summary import Summaries
from foresum.synopses.shards.segments import can_store

Tables = Mapping[str, tuple[Table, Synopsis | None]]

LEAST_SHARDS, MOST_BITS = 16, 12
FINER_BITS = 4
"""A shard has `2**FINER_BITS` ranges. To read a shard costs far less than to join it, so a slice
takes a little of many shards, and many workers share it."""
MOST_FIRST = 1 / 16
"""No more than this share of the ranges are counted first."""
MOST_UNSHARDED = 0.2
"""Of the rows that the query reads. A slice must read all of those."""
MINOR_SHARE = 0.05
"""A table with under this share of the largest one's rows is read whole. Its own heavy keys, which
may be thousands more, are then sampled like any others."""
MOST_TRIES = 32


class SlicePlan(NamedTuple):
    graph: FragmentGraph
    """It gives the totals of whichever slice its scans read."""
    outer: Outer
    keys: dict[str, str]
    """By large table, the column that has the key."""
    bits: int
    heavy: bytes
    """The keys that are heavy in any of the tables, as in a `Sharding`."""
    first: ChunkSet
    """The ranges that are counted with the heavy keys, as they have an outsize key."""

    @property
    def counts_keys(self) -> bool:
        """Whether a heavy key adds no more than any other, and so need not be read."""
        return self.outer.counts_keys

    def slice_of(self, table: str, ranges: ChunkSet, has_heavy: bool) -> KeySlice:
        return KeySlice(self.keys[table], self.bits, ranges, self.heavy, has_heavy)


def plan_slices(tree: Tree, tables: Tables, request: Request) -> tuple[Tree, SlicePlan]:
    """`tables` has the large ones. Raises `NoSlice` if the query can have no early answer."""
    read: dict[str, set[str]] = {}
    for scan in tree.walk():
        if isinstance(scan, Scan) and scan.table in tables:
            read.setdefault(scan.table, set()).update(scan.names.values())
    largest = max(read, key=lambda name: tree.tables[name].rows, default=None)
    shards = _shards_of(tables[largest]) if largest else None
    if not (shards and (key := shards.sharding.key) and shards.sharding.count >= LEAST_SHARDS):
        raise NoSlice("its largest table has no shards by an id")

    def candidates(name: str) -> list[str]:
        kinds = INTEGERS - {"HUGEINT", "UHUGEINT"} if key.type in INTEGERS else {key.type}
        alike = [
            c.name for c in tree.tables[name].columns if c.type in kinds and c.name in read[name]
        ]
        return [key.name] if name == largest else sorted(alike, key=lambda n: n != key.name)

    refusals = []
    for columns in islice(product(*map(candidates, read)), MOST_TRIES):
        try:
            keys, bits = (
                dict(zip(read, columns, strict=True)),
                min(shards.sharding.bits + FINER_BITS, MOST_BITS),
            )
            return _plan(tree, tables, keys, bits, request)
        except NoSlice as refusal:
            refusals.append(refusal)
    raise refusals[0] if refusals else NoSlice(f"its tables do not meet by {largest}.{key.name}")


def _plan(
    tree: Tree, tables: Tables, keys: dict[str, str], bits: int, request: Request
) -> tuple[Tree, SlicePlan]:
    least = MINOR_SHARE * max(tree.tables[name].rows for name in keys)
    major = (name for name in keys if tree.tables[name].rows >= least)
    dealt = {name: each for name in major if (each := _shards_of(tables[name], keys[name]))}
    largest_keys = [_by_range(each.fact("key_rows"), bits) for each in dealt.values()]
    first = swollen(largest_keys, int(MOST_FIRST * (1 << bits)))
    facts = {n: _key_facts(*tables[n], dealt.get(n), keys[n], bits, first) for n in keys}
    totals, outer = slice_tree(tree, facts, zone := request.time_zone)
    if outer.is_series and not isinstance(request.headline, int):
        raise NoSlice("every row of a series is a headline row, and a slice may miss one")
    try:
        with pointing_into(""):
            graph = cut(totals, zone)
    except QueryError as error:
        raise NoSlice(str(error)) from None
    whole, unsharded = map(sum, zip(*_rows_read(graph, tree, tables, dealt), strict=True))
    if unsharded > MOST_UNSHARDED * whole:
        raise NoSlice("too many of its rows or columns are not in shards by its key")
    marks = [np.frombuffer(each.sharding.heavy, np.uint32) for each in dealt.values()]
    return totals, SlicePlan(
        graph, outer, keys, bits, np.unique(np.concatenate(marks)).tobytes(), first
    )


def _shards_of(pinned: tuple[Table, Synopsis | None], column: str = "") -> Shards | None:
    shards = pinned[1].shards if pinned[1] else None
    key = shards.sharding.key if shards else None
    return shards if key and column in ("", key.name) else None


def _rows_read(
    graph: FragmentGraph, tree: Tree, tables: Tables, dealt: dict[str, Shards]
) -> Iterator[tuple[float, float]]:
    """Gives for each scan about how many rows it has, and how many of them no shard serves."""
    for scan in filter(None, (fragment.scan for fragment in graph.fragments)):
        if not all(can_store(column.type) for column in scan.columns):
            raise NoSlice("it reads a column of a type that shards do not hold")
        everything, rows = tables[scan.table][0].everything, tree.tables[scan.table].rows
        spans = (
            dealt[scan.table].serving(c.name for c in scan.columns) if scan.table in dealt else []
        )
        served = sum(span.chunks.intersection_cardinality(everything) for span in spans)
        yield rows, rows * (1 - served / max(len(everything), 1))


def _by_range(fact: Floats | None, bits: int) -> Floats:
    if fact is None:
        return np.full(1 << bits, inf)
    return np.asarray(fact.repeat(max((1 << bits) // len(fact), 1)).reshape(1 << bits, -1).max(1))


@np.errstate(all="ignore")
def _key_facts(
    table: Table,
    synopsis: Synopsis | None,
    shards: Shards | None,
    key: str,
    bits: int,
    first: ChunkSet,
) -> KeyFacts:
    """All the rows that are not in the shards could be one key's."""
    known = Summaries(table.layout, (synopsis or table).summaries)

    def rows_outside(chunks: ChunkSet) -> float:
        return float(np.fmin(known.rows[~np.isin(table.ids, chunks.to_array())].sum(), inf))

    def most(name: str, column: str | None = None) -> float:
        by_range = _by_range(shards.fact(name, column) if shards else None, bits)
        return float(np.delete(by_range, [*first]).max())

    amounts = {}
    for name in filter(known.is_number, known.types):
        span, spans = known.span(name), shards.serving([name]) if shards else []
        ends = Amount(float(span.low.min(initial=inf)), float(span.high.max(initial=-inf)))
        outside = rows_outside(ChunkSet().union(ChunkSet(), *(each.chunks for each in spans)))
        amounts[name] = ends._replace(mass=most("peak", name) + ends.in_rows(outside).mass)
    rows = most("key_rows") + rows_outside(shards.chunks if shards else ChunkSet())
    return KeyFacts(key, max(rows, 1.0), amounts)
