"""The most that one key of an unread shard can add to each term, from exact facts alone.

A row adds to a term at most a multiple of some *measure*: 1, or a column's magnitude. The catalog
bounds each measure's total for one key, in each shard. A span's peaks bound it again for the rows
that share a value, or lie in some chunks, which is far less for a small group or a narrow filter.
"""

from collections.abc import Iterator
from functools import cache, cached_property
from math import prod
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from cachetools import LRUCache, cached

from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.listed import listed_items
from foresum.estimate.question import Question
from foresum.estimate.terms import COUNT, SQUARES, SUM
from foresum.model.codec import ChunkSet
from foresum.model.sql.types import FLOATS, INTEGERS
from foresum.model.synopses.shards import Shards
from foresum.sql import Expr, read_expressions
from foresum.sql.expressions.expression import NULL, TRUE, conjuncts
from foresum.sql.pruning.summary import Summaries, serial_of
from foresum.synopses.shards import peaks
from foresum.synopses.shards.peaks import ROWS

ROUNDING = 1 + 1e-6
"""This allows for arithmetic in single precision."""
MOST_VALUES = 2**17
"""Whole numbers up to this size are told apart, to learn which groups may still be unseen."""
_LISTABLE = {*INTEGERS, "VARCHAR"} - {"UBIGINT", "HUGEINT", "UHUGEINT"}
_TAILS, _LEAST_TAIL = {">": 1, ">=": 1, "<": -1, "<=": -1}, 1e-30
_BRIEF = "hour", "minute", "second"


class Multiple(NamedTuple):
    """A row's part in a term is within these multiples of a measure."""

    measure: str
    up: float
    down: float


class KeyReach:
    def __init__(
        self,
        question: Question,
        catalog: Shards,
        chunks: ChunkSet,
        live: Flags,
        once: list[int],
        heeds_tails: bool = True,
    ) -> None:
        """The job reads `chunks` from shards, and `live` marks them. A key adds at most 1 to a
        group's total of the terms in `once`."""
        self._question, self._catalog, self._live, self._once = question, catalog, live, once
        self._heeds_tails = heeds_tails
        self._types = {each.name: each.type for each in question.table.layout.columns}
        texts = [x for term in question.terms.totals for x in (term.filter, term.argument)]
        self._where, *trees = read_expressions(
            question.engine, [text or "true" for text in (question.plan.filter, *texts)]
        )
        self._multiples = [
            list(self._multiples_of(t, *trees[2 * t : 2 * t + 2])) for t in range(len(trees) // 2)
        ]
        keys = [] if question.plan.grouping_sets else [key.sql for key in question.plan.keys]
        self._keys = read_expressions(question.engine, keys) if keys else []
        self._spans = [span for span in catalog.spans if span.chunks.intersect(chunks)]
        self._by_shard = np.array([self._shard_reach(each) for each in self._multiples])
        """Term × side × shard."""

    def overall(self, shards: Flags) -> Floats:
        """Gives term × side, for a key of these shards, over all its groups together."""
        return np.asarray(self._by_shard[:, :, shards].max(axis=2, initial=0))

    def by_group(self, shards: Flags, groups: pa.Table) -> Floats:
        """Gives term × side × group. The last place is for any unseen group."""
        reach = np.repeat(self.overall(shards)[:, :, None], len(groups) + 1, axis=2)
        vacant = cache(lambda: self._vacant(groups))
        peak = cache(lambda measure: self._peak(measure, groups, vacant()))
        has_peaks = all(span.peaks is not None for span in self._spans)
        for t, multiples in enumerate(self._multiples):
            if t in self._once:
                reach[t] = np.minimum(reach[t], 1)
            for measure, *sides in multiples if has_peaks and t not in self._once else ():
                reach[t] = np.fmin(reach[t], np.outer(sides, peak(measure)))
        return reach

    def _shard_reach(self, multiples: list[Multiple]) -> Floats:
        reach = np.full((2, self._catalog.sharding.count), np.inf)
        for measure, *sides in multiples:
            fact = self._catalog.fact(*(("key_rows",) if measure == ROWS else ("peak", measure)))
            if fact is not None:
                reach = np.fmin(reach, np.outer(sides, fact))
            reach[np.equal(sides, 0)] = 0
        return reach

    def _multiples_of(self, t: int, condition: Expr, argument: Expr) -> Iterator[Multiple]:
        question, limits = self._question, self._question.limits
        i, power = question.terms.owners[t], question.terms.totals[t].power
        sides, carrier = np.array([1.0, 0.0]), None
        if i is not None and power != COUNT:
            sides = np.array([limits.high[i], -limits.low[i]])[:, self._live].max(axis=1, initial=0)
            if np.isinf(np.minimum(limits.up[i], limits.down[i])[self._live]).any():
                sides = sides + np.inf  # as for values that are too small to square
            carrier = self._carrier(argument) if np.isfinite(sides).all() else None
        scale = 1.0 if power == SUM else sides.max()
        if power == SQUARES:
            sides = np.array([scale**2, 0.0])
        if i is not None and not (limits.possible[i] & self._live).any():
            sides = np.zeros(2)
        if carrier is not None and carrier[0]:
            most = carrier[1] * scale * question.plan.fanout * ROUNDING
            yield Multiple(carrier[0], *np.where(sides > 0, most, 0))
        tests = [*conjuncts(self._where), *conjuncts(condition)]
        for measure in (ROWS, *filter(None, map(self._flag, tests))):
            yield Multiple(measure, *sides * question.plan.fanout)
        for measure, least in filter(None, map(_tail, tests)) if self._heeds_tails else ():
            yield Multiple(measure, *sides * question.plan.fanout * ROUNDING / least)

    def _flag(self, x: Expr) -> str:
        """Names the boolean column that is true wherever the condition is, if there is one."""
        match x.kind, x.text, x.args:
            case "cast", "BOOLEAN", (inner,):
                return self._flag(inner)
            case "operator", "=" | "IS NOT DISTINCT FROM", (inner, other) if other == TRUE:
                return self._flag(inner)
        return x.text if x.is_column() and self._types[x.text] == "BOOLEAN" else ""

    def _carrier(self, x: Expr) -> tuple[str, float] | None:
        """Gives a column, and a multiple of its magnitude that the value's never passes.

        A zero or a null needs no column.
        """
        if x.is_column():
            return x.text, 1.0
        if x == NULL or x.number == 0:
            return "", 0.0
        branches, factor = list[Expr](), 1.0
        match x.kind, x.text, x.args:
            case "cast", kind, (inner,) if kind in FLOATS or (
                kind in INTEGERS and self._flag(inner)
            ):
                branches = [inner]
            case "operator" | "call", "-" | "abs", (inner,):
                branches = [inner]
            case "operator", "*" | "/" as symbol, (inner, by) if by.number:
                branches, factor = [inner], abs(by.number) ** (1 if symbol == "*" else -1)
            case "operator", "*", (by, inner) if by.number:
                branches, factor = [inner], abs(by.number)
            case "operator" | "call", "CASE" | "if", args:
                branches = [*args[1::2], args[-1]]
            case "call", "greatest", (Expr("operator", "-", (inner, less)), zero) if (
                zero.number == 0
            ):
                branches = [inner] if (less.number or -1) > 0 else []
            case "call", "coalesce" | "greatest" | "least", args:
                branches = list(args)
        found = [each for each in map(self._carrier, branches) if each is not None]
        columns = {name for name, _ in found if name}
        if not found or len(found) < len(branches) or len(columns) > 1:
            return None
        return "".join(columns), factor * max(multiple for _, multiple in found)

    def _peak(self, measure: str, groups: pa.Table, vacant: dict[int, Flags]) -> Floats:
        """Gives by group the least of the bounds that the filter, the keys and the chunks give."""
        question, axes = self._question, []
        largest, small = self._by_bucket(peaks.WHOLE, measure)[:2]
        peak = np.full(len(groups) + 1, largest)
        for name in {part.text for part in self._where.walk() if part.is_column()}:
            if items := listed_items(self._where, name, self._types[name]):
                words = [x if isinstance(x, str) else np.uint64(x % 2**64) for x in items]
                buckets = np.unique(peaks.buckets_of(pa.chunked_array([words])))
                peak = np.minimum(peak, self._by_bucket(name, measure)[buckets].sum())
        for k, tree in enumerate(self._keys):
            if (name := self._dimension(tree)) and peaks.has_buckets(groups[f"k{k}"].type):
                known = self._by_bucket(name, measure)
                unseen = known.max(where=vacant.get(k, True), initial=known.min())
                own = np.append(known[peaks.buckets_of(groups[f"k{k}"])], unseen)
                peak = np.minimum(peak, own)
            if not (tree.is_column() and self._types[tree.text] in (*INTEGERS, "VARCHAR")):
                axes += [axis for axis in question.axes if axis.values.column_names == [f"k{k}"]]
        for name, (used, blocks) in self._blocks.items():
            amounts = np.append(self._by_bucket(name, measure)[used], 0)
            peak = np.minimum(peak, small + amounts.sum())
            for axis in axes:
                own = axis.totals(blocks, amounts)[axis.numbers(groups)]
                peak[:-1] = np.minimum(peak[:-1], small + own)
        return peak

    def _vacant(self, groups: pa.Table) -> dict[int, Flags]:
        """By key, marks the buckets that may have a group besides these, if that can be told."""
        possible = [values for values in map(self._possible, self._keys) if values is not None]
        if not possible or len(possible) < len(self._keys):
            return {}
        for k, values in enumerate(possible):
            groups = groups.filter(pc.is_in(groups[f"k{k}"].cast(values.type), values))
        vacant, count = {}, prod(float(len(values)) for values in possible)
        for k, values in enumerate(possible):
            most, seen = (
                np.bincount(peaks.buckets_of(each), minlength=peaks.BUCKETS)
                for each in (pa.chunked_array([values]), groups[f"k{k}"])
            )
            vacant[k] = seen < most * (count / len(values))
        return vacant

    def _possible(self, key: Expr) -> pa.Array | None:
        """Gives every value that the key may have in the shards, if it is a column with few."""
        if not key.is_column() or (kind := self._types[key.text]) not in _LISTABLE:
            return None
        known = Summaries(self._question.table.layout, self._question.summaries)
        name, live = key.text, self._live
        if kind == "VARCHAR":
            if items := listed_items(self._where, name, kind):
                return pa.array(items).unique()
            field = known.name("values", name)
            if not field or (lists := known.table[field].filter(live)).null_count:
                return None
            values = pc.list_flatten(lists).drop_null().unique().cast(pa.string())
        else:
            span = known.span(name)
            low, high = span.low[live].min(), span.high[live].max()
            if not -MOST_VALUES < low <= high < MOST_VALUES:
                return None
            values = pa.array(np.arange(int(low), int(high) + 1))
        nulls = pa.nulls(
            int(known.may_have_nulls(name)[live].any() or not len(values)), values.type
        )
        return pa.concat_arrays([values, nulls])

    def _dimension(self, key: Expr) -> str:
        """Names the column whose values have the same bucket as the key's, if there is one."""
        match key.kind, key.text, key.args:
            case "call", "date_trunc", (unit, time) if unit.string in _BRIEF and time.is_column():
                is_utc = self._question.plan.time_zone == "UTC"
                kind = self._types[time.text].removesuffix(" WITH TIME ZONE" * is_utc)
                return time.text if kind == "TIMESTAMP" else ""
        return key.text if key.is_column() else ""

    @cached_property
    def _blocks(self) -> dict[str, tuple[Places, Places]]:
        """By dimension, the buckets of the live chunks, and each chunk's place among those."""
        blocks = {}
        for name in peaks.CHUNK_SHIFTS:
            own = peaks.chunk_buckets(self._question.table.ids, name)
            is_used = np.bincount(own, self._live) > 0
            places = np.where(self._live, is_used.cumsum()[own] - 1, is_used.sum())
            blocks[name] = np.flatnonzero(is_used), places
        return blocks

    def _by_bucket(self, dimension: str, measure: str) -> Floats:
        return by_bucket([span.peaks for span in self._spans], dimension, measure)


def _tail(x: Expr) -> tuple[str, float] | None:
    """Gives a column, and the least magnitude that it has wherever the condition is true.

    A key then has no more such rows than its total of that column over this magnitude.
    """
    if x.kind != "operator" or x.text not in _TAILS or not x.args[0].is_column():
        return None
    least = _TAILS[x.text] * (x.args[1].number or 0.0)
    return (x.args[0].text, least) if _LEAST_TAIL < least < np.inf else None


_read = cached(LRUCache(256), key=serial_of)(peaks.read)


@cached(LRUCache(128), key=lambda tables, *names: (*map(serial_of, tables), *names))
def by_bucket(tables: list[pa.Table], dimension: str, measure: str) -> Floats:
    """Gives the spans' peaks by bucket. One key may have its peak in every span."""
    total = np.zeros(peaks.BUCKETS)
    for measures, dimensions in map(_read, tables):
        if measure not in measures or dimension not in dimensions:
            return total + np.inf
        buckets, rows = dimensions[dimension]
        own = np.full(peaks.BUCKETS, rows[-1, measures.index(measure)])
        own[buckets] = rows[:-1, measures.index(measure)]
        total += own
    return total
