"""The most that one key of an unread shard can add to each term, from exact facts alone.

A row adds to a term at most a multiple of some *measure*, which is 1 or a column's magnitude, or a
sum of such multiples. The catalog bounds each measure's total for one key, in each shard. A span's
peaks bound it again for the rows that share a value, or lie in some chunks, which is far less for a
small group or a narrow filter.
"""

from collections.abc import Callable, Iterator
from functools import cache, cached_property, reduce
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
    """Of a measure, for each side of zero."""

    measure: str
    up: float
    down: float


Envelope = list[Multiple]
"""A row's part in a term is within the sum of these."""


class KeyReach:
    def __init__(
        self,
        question: Question,
        catalog: Shards,
        chunks: ChunkSet,
        live: Flags,
        once: list[int],
        is_tight: bool = True,
    ) -> None:
        """The job reads `chunks` from shards, and `live` marks them. A key adds at most 1 to a
        group's total of the terms in `once`. 0.5.0 was not `is_tight`: it had no use for a
        comparison, or for the parts of a sum."""
        self._question, self._catalog, self._live, self._once = question, catalog, live, once
        self._is_tight = is_tight
        self._types = {each.name: each.type for each in question.table.layout.columns}
        texts = [x for term in question.terms.totals for x in (term.filter, term.argument)]
        self._where, *trees = read_expressions(
            question.engine, [text or "true" for text in (question.plan.filter, *texts)]
        )
        self._envelopes = [
            list(self._envelopes_of(t, *trees[2 * t : 2 * t + 2])) for t in range(len(trees) // 2)
        ]
        keys = [] if question.plan.grouping_sets else [key.sql for key in question.plan.keys]
        self._keys = read_expressions(question.engine, keys) if keys else []
        self._spans = [span for span in catalog.spans if span.chunks.intersect(chunks)]
        self._by_shard = np.array([self._shard_reach(each) for each in self._envelopes])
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
        for t, envelopes in enumerate(self._envelopes):
            if t in self._once:
                reach[t] = np.minimum(reach[t], 1)
            for envelope in envelopes if has_peaks and t not in self._once else ():
                reach[t] = np.fmin(reach[t], _extent(envelope, peak))
        return reach

    def _shard_reach(self, envelopes: list[Envelope]) -> Floats:
        unknown = np.full(self._catalog.sharding.count, np.inf)

        def peak(measure: str) -> Floats:
            fact = self._catalog.fact(*(("key_rows",) if measure == ROWS else ("peak", measure)))
            return unknown if fact is None else fact

        return reduce(np.fmin, (_extent(each, peak) for each in envelopes), np.array([unknown] * 2))

    def _envelopes_of(self, t: int, condition: Expr, argument: Expr) -> Iterator[Envelope]:
        question, limits = self._question, self._question.limits
        i, power = question.terms.owners[t], question.terms.totals[t].power
        sides, is_bounded = np.array([1.0, 0.0]), False
        if i is not None and power != COUNT:
            sides = np.array([limits.high[i], -limits.low[i]])[:, self._live].max(axis=1, initial=0)
            if np.isinf(np.minimum(limits.up[i], limits.down[i])[self._live]).any():
                sides = sides + np.inf  # as for values that are too small to square
            is_bounded = bool(np.isfinite(sides).all())
        scale = 1.0 if power == SUM else sides.max()
        if power == SQUARES:
            sides = np.array([scale**2, 0.0])
        if i is not None and not (limits.possible[i] & self._live).any():
            sides = np.zeros(2)
        if is_bounded and (carrier := self._carrier(argument)) and carrier[0]:
            most = carrier[1] * scale * question.plan.fanout * ROUNDING
            yield [Multiple(carrier[0], *np.where(sides > 0, most, 0))]
        elif is_bounded and self._is_tight and (parts := self._addends(argument)):
            if power == SQUARES:
                parts = [Multiple(name, max(own), 0) for name, *own in parts]
            factors = np.where(sides > 0, scale * question.plan.fanout * ROUNDING, 0)
            yield [Multiple(name, *factors * own) for name, *own in parts]
        tests = [*conjuncts(self._where), *conjuncts(condition)]
        for measure in (ROWS, *filter(None, map(self._flag, tests))):
            yield [Multiple(measure, *sides * question.plan.fanout)]
        for measure, least in filter(None, map(_tail, tests)) if self._is_tight else ():
            yield [Multiple(measure, *sides * question.plan.fanout * ROUNDING / least)]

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

    def _addends(self, x: Expr) -> Envelope | None:
        """Takes sums and differences apart. One column of known sign reaches to one side only."""
        if x.number is not None:
            return [Multiple(ROWS, max(x.number, 0), max(-x.number, 0))]
        if x.is_column():
            low, high = (self._catalog.fact(end, x.text) for end in ("low", "high"))
            up, down = high is None or not (high <= 0).all(), low is None or not (low >= 0).all()
            return [Multiple(x.text, up, down)]
        factors: list[tuple[Expr, float]]
        match x.kind, x.text, x.args:
            case "operator", "+" | "-" as symbol, (first, second):
                factors = [(first, 1), (second, 1 if symbol == "+" else -1)]
            case "operator", "-", (inner,):
                factors = [(inner, -1)]
            case "operator", "*" | "/" as symbol, (inner, by) if by.number:
                factors = [(inner, by.number if symbol == "*" else 1 / by.number)]
            case "operator", "*", (by, inner) if by.number:
                factors = [(inner, by.number)]
            case "cast", kind, (inner,) if kind in FLOATS or self._flag(inner):
                factors = [(inner, 1)]
            case "call", "abs", (inner,):
                own = self._addends(inner)
                return own and [Multiple(name, max(sides), 0) for name, *sides in own]
            case "operator" | "call", "CASE" | "if", args:
                factors = [(each, 1) for each in (*args[1::2], args[-1])]
            case "call", "coalesce" | "greatest" | "least", args:
                factors = [(each, 1) for each in args]
            case _:
                return [] if x == NULL else None
        found = list[Multiple]()
        for inner, factor in factors:
            if (parts := self._addends(inner)) is None:
                return None
            way = 1 if factor > 0 else -1
            found += [Multiple(name, *abs(factor) * np.array(own[::way])) for name, *own in parts]
        return found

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


@np.errstate(invalid="ignore")
def _extent(envelope: Envelope, peak: Callable[[str], Floats]) -> Floats:
    """Gives side × place. A multiple of zero needs no peak."""
    parts = (
        np.where(np.equal(sides, 0)[:, None], 0, np.outer(sides, peak(measure)))
        for measure, *sides in envelope
    )
    return reduce(np.add, parts)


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
