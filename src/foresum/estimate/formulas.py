"""Bounds for any expression above the cut, by walking its tree.

A part that names no aggregate is exact, and DuckDB evaluates it. The rest follows `aggregates`,
`rules` and `windows`. Whatever they do not know is open on both sides until everything in it is
settled, and DuckDB then evaluates that too.

`greatest`, `least` and comparisons act on whichever limit is the most extreme, so each uncertain
operand or comparison is one more chance of a lucky one. They share the allowed miss rate.
"""

import re
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from functools import cached_property, partial

import numpy as np
import pyarrow as pa

from foresum import fold
from foresum.engine import Engine
from foresum.estimate import gamma, ranges, windows
from foresum.estimate.aggregates import Aggregates
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.measure import key_names
from foresum.estimate.ranges import Arithmetic, Range
from foresum.estimate.reach import Design
from foresum.estimate.rules import COMPARISONS, rule_for
from foresum.estimate.tally import Tally, floats
from foresum.estimate.terms import aggregates_in, terms_of
from foresum.model.plan import Order, Plan
from foresum.sql import Expr, Limits, read_expressions
from foresum.sql.expressions.read import sort_key

_BARE = re.compile(r"[akv]\d+")
_EXTREMES = ("greatest", "least")
_SMOOTH = ("+", "-", "*", "/")
"""The rules of these lose no more than a rounding on settled numbers."""
_TOTAL = ("+", "-", "*", "abs", "round", "round_even", "floor", "ceil", "ceiling", "trunc")
"""These give null only for an operand that is null."""


class Formulas:
    """The trees of a plan's outputs, conditions and sort keys."""

    def __init__(self, engine: Engine, plan: Plan, lookups: dict[str, pa.Table]) -> None:
        self.engine, self._plan, self.lookups = engine, plan, lookups
        items = [output.sql for output in plan.outputs if output.is_measure]
        items += [*(term.sql for term in plan.order), plan.having or "", plan.qualify or ""]
        self.trees = {text: Expr("name", text) for text in items if _BARE.fullmatch(text)}
        if texts := sorted(set(filter(None, items)) - self.trees.keys()):
            self.trees |= zip(texts, read_expressions(engine, texts), strict=True)
        self.picks = max(map(_picks, self.trees.values()), default=0)
        """The most chances that one expression has to pick a lucky limit."""

    def can_narrow(self, node: Expr, keyed: Collection[int]) -> bool:
        """Whether it can be bounded on both sides, if the `keyed` aggregates have key samples."""
        if _is_exact(node):
            return True
        aggregates = self._plan.aggregates
        functions = {aggregates[i].function for i in aggregates_in(node.sql, len(aggregates))}
        if functions <= {"min", "max"} and not node.find("window", "subquery"):
            return True  # any function of them is known once they are settled
        if node.kind == "name":
            return bool(terms_of(self._plan).of[i := int(node.text[1:])]) or i in keyed
        has_rule = rule_for(node) is not None or _window_kind(self._plan, node) is not None
        return has_rule and all(self.can_narrow(arg, keyed) for arg in node.args)


@dataclass
class Evaluator:
    """The ranges of expressions for one tally, at one level of confidence."""

    formulas: Formulas
    limits: Limits
    design: Design
    may_have_unseen: bool
    arithmetic: Arithmetic
    _constants: dict[Expr, Range] = field(default_factory=dict)
    _finals: dict[Expr, Range] = field(default_factory=dict)
    """DuckDB's values over the estimates, which are right where those are settled."""
    _known: dict[Expr, Range] = field(default_factory=dict)

    @property
    def tally(self) -> Tally:
        return self.arithmetic.tally

    @cached_property
    def aggregates(self) -> Aggregates:
        return Aggregates(self.arithmetic, self.limits, self.design)

    def at(self, z: Floats) -> "Evaluator":
        return replace(self, arithmetic=Arithmetic(self.tally.at(z), z), _known={})

    @cached_property
    def _strict(self) -> "Evaluator":
        """Its limits hold for all of an expression's picks at once."""
        strict = self.at(gamma.shared(self.arithmetic.z, self.formulas.picks))
        strict._strict = strict
        return strict

    def of(self, sql: str) -> Range:
        return self._walk(self.formulas.trees[sql])

    def may_be_null(self, sql: str) -> Flags:
        """By group. One with no value so far may be sure to have one, if it exists at all."""
        return self.of(sql).may_be_null & self._is_nullable(self.formulas.trees[sql])

    def places(self, term: Order) -> Range:
        """By group, its place in the order of a term that names only keys."""
        groups = self.tally.exact.append_column("_group", [np.arange(len(self.tally.exact))])
        place = f"dense_rank() OVER (ORDER BY {sort_key(term)})"
        return _with_unseen(self._select([place], groups, "ORDER BY _group")[0])

    def is_exact(self, sql: str) -> bool:
        return _is_exact(self.formulas.trees[sql])

    def blind_windows(self, sql: str) -> list[dict[str, Range]]:
        """For each of its windows that a group of any size can sway, the estimates that it reads.

        That is every window but a sum of totals, whose bounds allow for all the groups.
        """
        plan, parts = self.tally.plan, self.formulas.trees[sql].walk()
        blind = (x for x in parts if x.kind == "window" and _window_kind(plan, x) != "total")
        return [{x.sql: self._walk(x) for x in each.args if not _is_exact(x)} for each in blind]

    def relation(self, groups: Places) -> pa.Table:
        """These rows of `groups`, with estimates for aggregates, and their numbers as `_group`."""
        tally = self.tally
        columns = {name: tally.exact[name] for name in key_names(tally.plan)}
        columns |= {f"a{i}": self.aggregates.column(i) for i in range(len(tally.plan.aggregates))}
        table = pa.table(columns | {"_group": np.arange(len(tally.exact))})
        return table if len(groups) == len(table) else table.take(groups)

    def _is_nullable(self, node: Expr) -> bool:
        """Whether it can be null in a group that has a row."""
        if node.kind == "name" and node.text[0] == "a":
            function = self.tally.plan.aggregates[i := int(node.text[1:])].function
            if function in ("sum", "avg", "min", "max"):
                return bool(self.limits.skipping[i].any() or self.tally.plan.grouping_sets)
            return function not in ("count", "count_distinct")
        if node.kind not in ("operator", "call", "cast"):
            return node.number is None and node.string is None
        if node.text == "CASE":
            return any(map(self._is_nullable, (*node.args[1::2], node.args[-1])))
        if node.text in ("coalesce", *_EXTREMES):
            return all(map(self._is_nullable, node.args))
        is_scaled = node.text == "/" and bool(node.args[1].number)
        is_total = node.kind == "cast" or node.text in _TOTAL or is_scaled
        return not is_total or any(map(self._is_nullable, node.args))

    def _walk(self, node: Expr) -> Range:
        known, find = (
            (self._constants, self._constant) if _is_exact(node) else (self._known, self._bound)
        )
        if node not in known:
            known[node] = find(node)
        return known[node]

    def _bound(self, node: Expr) -> Range:
        if node.kind == "name":
            return self.aggregates.range(int(node.text[1:]))
        if node.kind == "window":
            return self._window(node)
        is_settled = np.full(self.tally.size, not node.find("window"))
        for i in aggregates_in(node.sql, len(self.tally.plan.aggregates)):
            is_settled &= self.aggregates.range(i).is_settled
        is_settled[-1] = False
        if rule := rule_for(node):
            found = rule(self.arithmetic, *map(self._walk, node.args))
            found = self._picked(node, found) if self.formulas.picks > 1 else found
        else:
            found = ranges.opaque(is_settled)
        if node.text in _SMOOTH:
            is_settled &= found.may_vanish | found.is_wild
        if is_settled.any() and not node.find("subquery"):
            return self._with_finals(node, found, is_settled)
        return found

    def _with_finals(self, node: Expr, found: Range, is_settled: Flags) -> Range:
        """A part that fails lies in a branch that is not taken, or else fails the whole query."""
        if node not in self._finals:
            groups = self.relation(np.arange(len(self.tally.exact)))
            self._finals[node] = _with_unseen(self._select([f"try({node.sql})"], groups)[0])
        final = self._finals[node].by_group
        parts = {name: np.where(is_settled, final[name], x) for name, x in found.by_group.items()}
        slopes = found.slopes and {t: np.where(is_settled, 0, x) for t, x in found.slopes.items()}
        return replace(found, slopes=slopes, **parts)

    def _picked(self, node: Expr, plain: Range) -> Range:
        """The true greatest is one operand, so only the low end of `greatest` is picked."""
        if node.text not in (*_EXTREMES, *COMPARISONS) or self._strict is self:
            return plain
        strict = self._strict._walk(node)
        low = plain.low if node.text == "least" else strict.low
        return replace(
            plain,
            low=low,
            is_settled=strict.is_settled,
            may_vanish=strict.may_vanish,
            high=plain.high if node.text == "greatest" else strict.high,
        )

    def _constant(self, node: Expr) -> Range:
        """An expression of keys and literals. It could be anything in an unseen group."""
        if node.number is not None:
            exact = ranges.exactly(np.full(self.tally.size, node.number))
            return ranges.outward(exact) if len(node.text) > 15 else exact
        return _with_unseen(self._select([node.sql], self.tally.exact)[0])

    def _window(self, node: Expr) -> Range:
        kind, run = _window_kind(self.tally.plan, node), partial(self._run_window, node)
        is_complete = not (self.may_have_unseen or self.tally.plan.grouping_sets)
        kind = "total" if kind == "counted total" and is_complete else kind
        if kind is None or (kind != "total" and self.may_have_unseen):
            return ranges.opaque(np.zeros(self.tally.size, np.bool_))
        x, is_probed = self._walk(node.args[0]), bool(self.design.stride.any())
        are_apart = not (is_probed or self.tally.plan.grouping_sets or self.tally.plan.fanout > 1)
        if kind == "total":
            (t,) = self.tally.terms.used_by(node.args[0].sql)
            total = windows.total(self.arithmetic, t, x, run, is_probed)
            if is_probed or not windows.holds_own_row(node):
                return total
            return windows.with_own_part(self.arithmetic, t, total, run)
        if kind == "shift":
            return windows.shift(self.arithmetic if are_apart else None, x, run)
        return windows.moving(x, run)

    def _run_window(self, node: Expr, columns: list[Floats]) -> list[Floats]:
        table = self.tally.exact.append_column("_group", [np.arange(len(self.tally.exact))])
        for c, column in enumerate(columns):
            table = table.append_column(f"_{c}", pa.array(column[:-1], from_pandas=True))
        rest = [arg.sql for arg in node.args[1:]]
        select = [node.text.format(f"_{c}", *rest) for c in range(len(columns))]
        found = self._select(select, table, "ORDER BY _group")
        return [floats(column, np.nan) for column in found.columns]

    def _select(self, select: list[str], groups: pa.Table, order: str = "") -> pa.Table:
        rows = fold.typed_groups(self.tally.plan, "g")
        return self.formulas.engine.query(
            f"SELECT {', '.join(select)} FROM {rows} {order}", g=groups
        )


def _with_unseen(column: pa.ChunkedArray) -> Range:
    """These final values, and anything at all in the last place."""
    final = ranges.known(pa.chunked_array([*column.chunks, pa.nulls(1, column.type)]))
    is_last = np.arange(len(final.value)) == len(column)
    return replace(ranges.opened(final, is_last), slopes=final.slopes, remainder=final.remainder)


def _is_exact(node: Expr) -> bool:
    parts = node.walk()
    return not any(
        p.kind in ("window", "subquery") or (p.kind == "name" and p.text[0] == "a") for p in parts
    )


def _picks(node: Expr) -> int:
    parts = {part for part in node.walk() if part.text in (*_EXTREMES, *COMPARISONS)}
    operands = {arg for part in parts if part.text in _EXTREMES for arg in part.args}
    picked = {part for part in parts | operands if part.text not in _EXTREMES}
    return sum(not _is_exact(part) for part in picked)


def _window_kind(plan: Plan, node: Expr) -> windows.Kind | None:
    return windows.kind_of(plan, node) if all(map(_is_exact, node.args[1:])) else None
