"""What a table's shards hold of one id, and what they tell of the most that one value has."""

from collections.abc import Iterator
from math import inf

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.compiler.slicing import (
    Amount,
    KeyFacts,
)
from foresum.estimate.gamma import Floats
from foresum.estimate.shards.reach import by_bucket
from foresum.estimate.shards.slices import Ends
from foresum.model.codec import ChunkSet
from foresum.model.fragments import TableRead
from foresum.model.messages.exchange import ShardRows
from foresum.model.plan import Plan
from foresum.model.sql.types import INTEGERS, is_moment
from foresum.model.synopses.shards import Facts, Shards, heavy_list, marks_in
from foresum.model.synopses.slices import HEAVY_SHARE, KeySlice
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Column, Table
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.shards import peaks
from foresum.synopses.shards.access import SHARDS
from foresum.synopses.shards.census import largest_key

LEAST_SHARDS = 16
"""Fewer whole shards are too coarse to be sampled."""
DAYS_MET = {"TIMESTAMP": 1, "TIMESTAMP WITH TIME ZONE": 3}
"""By type, a day in any zone lies within so many days of UTC."""
MOST_DAYS = 4000


class KeyedTable:
    """One large table, with its shards by one column."""

    def __init__(self, table: Table, synopsis: Synopsis | None, key: str) -> None:
        self.table, self.key = table, key
        self.known = Summaries(table.layout, (synopsis or table).summaries)
        read = filter(None, (synopsis.shards, *synopsis.thin) if synopsis else ())
        self.own = [each for each in read if each.sharding.key and each.sharding.key.name == key]
        kinds = {(bool(each.sharding.thin), each.sharding.keeps_spread): each for each in self.own}
        self.whole, self.thin = kinds.get((False, True)), kinds.get((True, False))
        if self.whole and self.whole.sharding.count < LEAST_SHARDS:
            self.own, self.whole = [each for each in self.own if each is not self.whole], None
        self.best = self.whole or self.thin

    def thin_rows(self, read: TableRead) -> Iterator[ShardRows]:
        names, layout = [column.name for column in read.columns], self.table.layout
        if not SHARDS.applies_to(Plan(read.table, tuple(names), None, (), (), ())):
            return
        for thin in (each for each in self.own if each.sharding.thin and all(each.holders)):
            if spans := [s for s in thin.spans if set(read.columns).issubset(s.columns)]:
                stored = sum(
                    s.size / (layout.share([c.name for c in s.columns]) or 1) for s in spans
                )
                rows, size = sum(span.rows for span in spans), int(stored * layout.share(names))
                chunks, count = ChunkSet().union(*(s.chunks for s in spans)), thin.sharding.count
                what = read.columns, thin.sharding, tuple(span.name for span in spans), chunks
                yield ShardRows("", *what, rows // count, size // count)

    def heavy_rows(self, heavy: bytes, rows: int) -> float:
        """Gives how many of the table's rows are of null or of these keys, or a guess."""
        wanted = KeySlice(self.key, 0, ChunkSet(), heavy, True)
        apart = (
            each for each in self.own if each.sharding.thin and wanted.is_within(each.sharding)
        )
        return min((sum(span.rows for span in s.spans) for s in apart), default=HEAVY_SHARE * rows)

    def ends(self, column: str) -> Ends:
        known, kind, ends = self.known, self.known.types[column], {}
        for end in ("min", "max") if kind in INTEGERS or is_moment(kind) else ():
            if known.is_complete(end, column):
                ends[end] = pa.repeat(
                    pc.call_function(end, [known.table[known.name(end, column)]]), 1
                )
        return Ends(kind, ends.get("min"), ends.get("max"), known.has_nulls(column))

    def share_served(self, read: TableRead, wanted: KeySlice) -> float:
        """Gives the share of the chunks whose part of the slice is in shards by the key."""
        everything, names, served = self.table.everything, [c.name for c in read.columns], 0
        for shards in self.own:
            if wanted.is_within(shards.sharding):
                own = (s.chunks.intersection_cardinality(everything) for s in shards.serving(names))
                served = max(served, sum(own))
        return served / max(len(everything), 1)

    @np.errstate(all="ignore")
    def facts(self, bits: int, heavy: bytes, first: ChunkSet) -> KeyFacts:
        """All the rows that no shards have counted could be one key's."""
        known, none, marks = self.known, ChunkSet(), marks_in(heavy)
        shards, thin = (
            each if each and marks_in(each.sharding.heavy) <= marks else None
            for each in (self.whole, self.thin)
        )

        def rows_outside(chunks: ChunkSet) -> float:
            is_outside = ~np.isin(self.table.ids, chunks.to_array())
            return float(np.fmin(known.rows[is_outside].sum(), inf))

        def most(name: str, column: str | None = None) -> float:
            by_range = most_by_range(shards.fact(name, column) if shards else None, bits)
            return float(np.delete(by_range, [*first]).max())

        counted, largest = none, Facts()
        for own in thin.spans if thin else ():
            if own.census:
                counted, largest = counted | own.chunks, largest + largest_key([own.census], marks)
        amounts = {}
        for name in filter(known.is_number, known.types):
            span, spans = known.span(name), shards.serving([name]) if shards else []
            ends = Amount(float(span.low.min(initial=inf)), float(span.high.max(initial=-inf)))
            ways = [(most("peak", name), spans)]
            if thin and name in largest.columns:
                spans = [s for s in thin.serving([name]) if s.census and name in s.census.columns]
                ways.append((largest.columns[name].peak, spans))
            outside = (
                (x, rows_outside(none.union(none, *(s.chunks for s in own)))) for x, own in ways
            )
            amounts[name] = ends._replace(mass=min(x + ends.in_rows(n).mass for x, n in outside))
        rows = most("key_rows") + rows_outside(shards.chunks if shards else none)
        rows = min(rows, largest.key_rows + rows_outside(counted)) if counted else rows
        daily = {
            name: _rows_a_day(shards, known, name) + rows_outside(shards.chunks)
            for name, kind in known.types.items()
            if shards and kind in DAYS_MET
        }
        return KeyFacts(self.key, max(rows, 1.0), amounts, known.has_nulls(self.key), daily)


def _rows_a_day(shards: Shards, known: Summaries, name: str) -> float:
    """Gives the most rows that a light key has in one day of the column, from its hours' peaks."""
    kind, seconds = known.types[name], known.seconds(name)
    own = (span.peaks for span in shards.spans if Column(name, kind) in span.columns)
    tables = [each for each in own if each is not None]
    first, last = seconds.low.min(initial=inf) // 86_400, seconds.high.max(initial=-inf) // 86_400
    if len(tables) < len(shards.spans) or not 0 <= last - first < MOST_DAYS:
        return inf
    hours = np.arange(int(first - 1) * 24, int(last + 2) * 24) * 3_600_000_000
    times = pa.chunked_array([pa.array(hours, pa.timestamp("us")), pa.nulls(1, pa.timestamp("us"))])
    hourly = by_bucket(tables, name, peaks.ROWS)[peaks.buckets_of(times)]
    days = np.convolve(hourly[:-1].reshape(-1, 24).sum(axis=1), np.ones(DAYS_MET[kind]))
    return float(max(days.max(), hourly[-1], 1))


def heavy_lists(tables: list[KeyedTable]) -> Iterator[bytes]:
    """Gives the keys to leave out of the sample: all large ones, or those that can be counted."""
    samples = [shards for each in tables for shards in (each.whole, each.thin) if shards]
    heavy = set[int]().union(*(marks_in(shards.sharding.heavy) for shards in samples))
    large = heavy.union(*(shards.large_keys for shards in samples))
    yield heavy_list(large)
    for each in tables:
        if not each.whole:
            large &= set[int]().union(*(marks_in(shards.sharding.heavy) for shards in each.own))
    yield heavy_list(heavy | large)


def most_by_range(fact: Floats | None, bits: int) -> Floats:
    if fact is None:
        return np.full(1 << bits, inf)
    return np.asarray(fact.repeat(max((1 << bits) // len(fact), 1)).reshape(1 << bits, -1).max(1))
