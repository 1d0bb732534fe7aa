"""What a rollup must have to answer a plan.

Every column that the filter, the joins or the keys read must be a key of the rollup. The exception
is a ranged column, of which a rollup keeps one value a bucket: the plan may read it only through
*terms* that `buckets` can prove constant there.

A float may be a key through `bins`, if the plan only compares it with round numbers.

An aggregate has up to three ways. It is a stored measure; or a stored measure under a condition on
keys, from its FILTER or a CASE; or a function of keys, repeated for each row that a key stands for.
Columns are found in the plan's text, which may find too many but never too few.
"""

from collections.abc import Collection, Iterator
from typing import NamedTuple

import numpy as np

from foresum.engine import Engine, quote
from foresum.model.plan import Aggregate, Plan
from foresum.model.shortcuts import ROLLUPS
from foresum.model.sql.types import FLOATS, INTEGERS, decimal_scale
from foresum.model.synopses.rollup import WHOLE, Bins, Derivation, Measure, Rollup, Way
from foresum.model.table import Layout
from foresum.scan.columns import counts_every_row, is_inexact, value_types
from foresum.sql import Expr, read_expressions
from foresum.sql.expressions.expression import NULL
from foresum.sql.expressions.read import Reader
from foresum.sql.syntax.parse import parse
from foresum.synopses.rollups.bins import bins_of
from foresum.synopses.rollups.buckets import Numbers, Term, terms_of
from foresum.synopses.rollups.layout import can_be_key, can_measure

_CHEAP_OPERATORS = "+ - * / // % = <> < <= > >= AND OR NOT IN CASE"
_CHEAP_CALLS = "+ - * / // % abs ceil coalesce floor greatest if least length nullif round"
_CHEAP = {
    *(("operator", name) for name in (*_CHEAP_OPERATORS.split(), "IS NULL")),
    *(("call", name) for name in _CHEAP_CALLS.split()),
}
"""A measure is built for everyone, so it holds only what is quick and the same in any zone."""
_MOST_PARTS = 40


class Option(NamedTuple):
    way: Way
    condition: str | None = None
    padding: str | None = None


class Needs(NamedTuple):
    keys: frozenset[str]
    terms: dict[str, list[Term]]
    """By ranged column."""
    options: list[list[Option]]
    """By aggregate, the quickest to read first."""
    bins: dict[str, Bins]

    def derivations(self, plan: Plan, rollup: Rollup) -> list[Derivation] | None:
        """How each aggregate comes from this rollup, if all do."""
        keys = {column.name for column in rollup.keys}
        keys -= {b.column for b in rollup.bins if not b.serves(self.bins.get(b.column, b))}
        if not (self.keys <= keys and self.terms.keys() <= {c.name for c in rollup.ranged}):
            return None
        found = [
            next(_derivations(aggregate, options, rollup, keys), None)
            for aggregate, options in zip(plan.aggregates, self.options, strict=True)
        ]
        return None if None in found else [each for each in found if each]


class Fit(NamedTuple):
    """What a plan needs of a rollup, and which of a table's chunks suit which buckets."""

    needs: Needs
    stretches: dict[str, dict[int, Numbers]]
    """By ranged column, as `buckets.stretches` gives them."""
    chunks: int

    def numbers(self, bucketed: str, width: int) -> Numbers:
        """As `stretches`, for all the columns together."""
        found = self.stretches.items()
        columns = [each[width if name == bucketed else WHOLE] for name, each in found]
        numbers, *others = columns or [np.zeros(self.chunks, np.int32)]
        for own in others:
            pairs = numbers.astype(np.int64) * (own.max() + 1) + own
            pairs = np.unique(pairs, return_inverse=True)[1] if numbers.any() else pairs
            numbers = np.where((numbers < 0) | (own < 0), -1, pairs).astype(np.int32)
        return numbers


def _derivations(
    aggregate: Aggregate, options: list[Option], rollup: Rollup, keys: set[str]
) -> Iterator[Derivation]:
    for way, condition, padding in options:
        if keys.issuperset(way.keys):
            if way.measure is None:
                yield Derivation(None)
            for place, stored in enumerate(rollup.measures):
                if way.measure == Measure.of(stored) and _has_same_units(aggregate, stored):
                    yield Derivation(place, condition, padding)


def _has_same_units(aggregate: Aggregate, stored: Aggregate) -> bool:
    if aggregate.function in ("min", "max"):
        return aggregate.type == stored.type
    return aggregate.function == "count" or (
        is_inexact(aggregate) == is_inexact(stored)
        and decimal_scale(aggregate.argument_type) == decimal_scale(stored.argument_type)
    )


def needs_of(engine: Engine, plan: Plan, layout: Layout, ranged: Collection[str]) -> Needs | None:
    """None if no rollup could answer it."""
    if not ROLLUPS.applies_to(plan) or len(value_types(plan)) > 1:
        return None
    finder = _Finder(engine, plan, layout, ranged)
    keys = finder.keys_of(finder.row_texts)
    options = [list(finder.options(aggregate)) for aggregate in plan.aggregates]
    if keys is None or not all(options):
        return None
    return Needs(frozenset(keys), finder.terms, options, finder.bins)


class _Finder:
    def __init__(self, engine: Engine, plan: Plan, layout: Layout, ranged: Collection[str]) -> None:
        self._engine, self._plan, self._ranged = engine, plan, ranged
        self._columns = {c.name: c for c in layout.columns if c.name in plan.columns}
        self._written = {name: f"t.{quote(name)}" for name in self._columns}
        self.terms: dict[str, list[Term]] = {}
        self.bins: dict[str, Bins] = {}
        self._floats = {name for name, column in self._columns.items() if column.type in FLOATS}
        self.row_texts = [plan.filter, plan.joins, *(key.sql for key in plan.keys)]
        inexact = self._floats.union(ranged)
        parsed = [t for t in self.row_texts if t and t != plan.joins and self._read_by(t) & inexact]
        parsed += [
            text
            for aggregate in plan.aggregates
            for text in (aggregate.argument, aggregate.filter)
            if text and text not in ("1", *self._written.values())
        ]
        trees = read_expressions(engine, parsed) if parsed else []
        self._trees = {text: [tree] for text, tree in zip(parsed, trees, strict=True)}
        if self._reads_ranged(plan.joins):
            self._trees[plan.joins] = list(_join_conditions(engine, plan.joins))

    def keys_of(self, texts: list[str | None]) -> tuple[str, ...] | None:
        """The keys that these need, if keys will do. Their terms are noted."""
        names = {name for text in texts for name in self._read_by(text)}
        keys = tuple(sorted(names.difference(self._ranged)))
        if not all(can_be_key(self._columns[name]) for name in set(keys) - self._floats):
            return None
        return keys if self._note_bins(texts) and self._note_terms(texts) else None

    def _note_bins(self, texts: list[str | None]) -> bool:
        """False if these read a float in a way that no bins serve."""
        found: list[Bins] = []
        for text in filter(None, texts):
            for name in self._read_by(text) & self._floats:
                trees = self._trees_reading(text, name)
                if not (bins := trees and bins_of(trees, name)):
                    return False
                found.append(bins)
        for bins in found:
            self.bins[bins.column] = bins | self.bins.get(bins.column, bins)
        return True

    def _trees_reading(self, text: str, name: str) -> list[Expr]:
        """The text's trees, unless it also reads the column outside them, as in a subquery."""
        trees = self._trees.get(text, [])
        reads = sum(list(tree.columns()).count(name) for tree in trees)
        return trees if reads == text.count(self._written[name]) else []

    def _note_terms(self, texts: list[str | None]) -> bool:
        """False if these read a ranged column in some other way."""
        found: list[tuple[str, list[Term]]] = []
        for text in filter(None, texts):
            for name in self._read_by(text).intersection(self._ranged):
                trees, column = self._trees_reading(text, name), self._columns[name]
                terms = terms_of(self._engine, trees, column, self._plan.time_zone)
                if terms is None or not trees:
                    return False
                found.append((name, terms))
        for name, terms in found:
            self.terms.setdefault(name, []).extend(terms)
        return True

    def options(self, aggregate: Aggregate) -> Iterator[Option]:
        argument, filter_ = aggregate.argument, aggregate.filter
        for measure in self._measures(aggregate, argument, filter_):
            yield Option(Way((), measure))
        if filter_ and (keys := self.keys_of([filter_])) is not None:
            for measure in self._measures(aggregate, argument, None):
                yield Option(Way(keys, measure), filter_)
        if aggregate.function in ("sum", "avg", "count"):
            yield from self._case_options(aggregate)
        is_sum = aggregate.function in ("sum", "avg")
        is_exact = aggregate.argument_type.startswith("DECIMAL") or (
            aggregate.argument_type in INTEGERS and "HUGE" not in aggregate.argument_type
        )
        if (is_exact or not is_sum) and (keys := self.keys_of([argument, filter_])) is not None:
            yield Option(Way(keys, None))

    def _case_options(self, aggregate: Aggregate) -> Iterator[Option]:
        (tree,) = self._trees.get(aggregate.argument, [NULL])
        is_case = (tree.kind, tree.text) in (("operator", "CASE"), ("call", "if"))
        if not is_case or len(tree.args) != 3 or tree.sql != aggregate.argument:
            return
        test, value, otherwise = tree.args
        if otherwise.kind != "literal" or otherwise.text not in ("0", "NULL"):
            return
        self._trees |= {test.sql: [test], value.sql: [value]}
        if (keys := self.keys_of([test.sql, aggregate.filter])) is not None:
            only = f"({aggregate.filter}) AND " if aggregate.filter else ""
            padding = None if otherwise == NULL else f"{only}({test.sql}) IS NOT TRUE"
            for measure in self._measures(aggregate, value.sql, None):
                yield Option(Way(keys, measure), f"{only}({test.sql})", padding)

    def _measures(self, of: Aggregate, argument: str, filter_: str | None) -> Iterator[Measure]:
        """Those that hold its state, were this its argument and filter."""
        is_bare = argument in self._written.values()
        texts = [text for text in (None if is_bare else argument, filter_) if text and text != "1"]
        if counts_every_row(of) or not all(map(self._is_cheap, texts)):
            return
        if argument == "1" and not filter_:
            return
        if of.function == "count":
            yield Measure("count", argument, filter_)
        if of.function in ("sum", "avg", "count") and can_measure("avg", of.argument_type):
            yield Measure("avg", argument, filter_)
        if of.function in ("min", "max") and can_measure(of.function, of.argument_type):
            yield Measure(of.function, argument, filter_)

    def _is_cheap(self, text: str) -> bool:
        if self._reads_ranged(text):
            return False
        trees = self._trees.get(text, [])
        return all(tree.size <= _MOST_PARTS and self._is_cheap_tree(tree) for tree in trees)

    def _is_cheap_tree(self, x: Expr) -> bool:
        if x.is_column():
            return can_be_key(column := self._columns[x.text]) or can_measure("avg", column.type)
        is_cast = x.kind == "cast" and can_measure("avg", x.text)
        is_listed = x.kind == "literal" or is_cast or (x.kind, x.text) in _CHEAP
        return is_listed and all(map(self._is_cheap_tree, x.args))

    def _read_by(self, text: str | None) -> set[str]:
        return {name for name, written in self._written.items() if written in (text or "")}

    def _reads_ranged(self, text: str) -> bool:
        return not self._read_by(text).isdisjoint(self._ranged)


def _join_conditions(engine: Engine, joins: str) -> Iterator[Expr]:
    node = parse(engine, f"SELECT 1 FROM t {joins}")["from_table"]
    while node["type"] == "JOIN":
        yield from Reader(lambda _: "").read_all(list(filter(None, [node["condition"]])))
        node = node["left"]
