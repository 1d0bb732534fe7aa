"""Bounds the items of one SELECT, and refuses one whose rows would turn on an estimate.

The SELECT is `plan.printer`'s. So a name is always a source's column, and only one source has it.
"""

import re
from collections.abc import Iterable, Iterator
from copy import deepcopy
from dataclasses import replace
from functools import cache
from typing import NamedTuple, Protocol, cast

import numpy as np
import pyarrow as pa

from foresum.estimate import ranges
from foresum.estimate.composing.doubt import Ties
from foresum.estimate.composing.rows import BoundedRows, Provenance, Unbounded, known
from foresum.estimate.ranges import Arithmetic, Range
from foresum.estimate.rules import rule_for
from foresum.estimate.tally import Tally
from foresum.fold.answer import MOST_POINTS
from foresum.sql import Expr
from foresum.sql.expressions.read import Reader
from foresum.sql.syntax.drafting import Drafter, become, clauses, is_aggregate, outermost
from foresum.sql.syntax.parse import Node, aggregates, is_table, walk

_JOINS = {"INNER", "LEFT", "RIGHT", "OUTER", "FULL"}
_LATERAL = {"SUBQUERY", "TABLE_FUNCTION", "EXPRESSION_LIST", "PIVOT"}
"""The sources that may use the columns of those to their left."""
_NESTING = {"unnest", "struct_pack"}
_WORD = re.compile(r"\w+")
_INTERVALS = Arithmetic(cast(Tally, None), np.empty(0))
"""Ranges that have no slopes never look at a tally."""


class Subqueries(Protocol):
    """Gives what a SELECT reads."""

    drafter: Drafter

    def is_estimate(self, node: Node) -> bool: ...

    def query(self, query: Node) -> BoundedRows: ...

    def table(self, source: Node) -> BoundedRows: ...

    def numbered(self, rows: pa.Table, like: Node) -> tuple[Node, str]: ...


class _Leaf(NamedTuple):
    """A relation of estimates that a SELECT reads."""

    relation: BoundedRows
    names: list[str]
    number: str
    """The SQL of its row's number."""

    @property
    def keys(self) -> list[str]:
        return [name for i, name in enumerate(self.names) if i not in self.relation.ranges]


class BoundedSelect:
    """One SELECT. It is run once, with a column for all else that its bounds need."""

    def __init__(self, composer: Subqueries, select: Node) -> None:
        self._composer, self._drafter = composer, composer.drafter
        self._select, self._is_grouped = deepcopy(select), aggregates(select)
        self._leaves: list[_Leaf] = []
        self._scalars: dict[str, _Leaf] = {}
        """By their SQL."""
        self._constants: dict[Expr, int] = {}
        """The parts of its items that rest on no estimate."""
        deciding = [
            *self._from(self._select["from_table"]),
            clauses(select, "select_list", "modifiers"),
        ]
        self._estimates = {
            leaf.names[i]: self._field(leaf, i)
            for leaf in self._leaves
            for i in leaf.relation.ranges
        }
        self._items = list(map(self._item, self._select["select_list"]))
        self._require_certain(deciding)
        self._ties = Ties(self._select, is_of_stage=is_table(select["from_table"]))

    def relation(self) -> BoundedRows:
        select, leaves, width = self._select, self._leaves, len(self._items)
        extra = [f"list({leaf.number})" if self._is_grouped else leaf.number for leaf in leaves]
        extra += [constant.sql for constant in self._constants]
        select["select_list"] += self._drafter.query(f"SELECT {', '.join(extra)}")["select_list"]
        rows = self._drafter.run(select)
        self._taken = [Provenance(rows[width + i]) for i in range(len(leaves))]
        self._values, self._size = rows.columns[width + len(leaves) :], len(rows)

        headline, in_doubt, is_met = np.zeros((3, len(rows)), np.bool_)
        is_whole, has_lost = all(leaf.relation.is_whole for leaf in leaves), False
        is_open = np.full(len(rows), self._is_grouped and not is_whole)
        for leaf, taken in zip(leaves, self._taken, strict=True):
            relation, is_there = (
                leaf.relation,
                taken.any(np.ones(len(leaf.relation.rows), np.bool_)),
            )
            is_open |= ~is_there & (not relation.is_whole)
            in_doubt |= (is_doubted := taken.any(relation.in_doubt))
            is_open |= is_doubted & self._may_outlast(leaf)
            if leaf not in self._scalars.values() or len(leaves) == len(self._scalars):
                headline, is_met = headline | taken.any(relation.headline), is_met | is_there
                has_lost |= not np.isin(np.flatnonzero(relation.headline), taken.rows).all()
        obstacle = max(leaf.relation.obstacle for leaf in leaves)
        if (
            has_lost and is_whole
        ):  # the stages' own headline rows say nothing of those that are left
            headline[:MOST_POINTS] = True
        elif has_lost or (self._is_grouped and not is_whole):
            obstacle = "a row that is not yet seen in one stage could matter to the answer"
        bound = cache(self._bound)
        found = {i: ranges.opened(bound(x), is_open) for i, x in enumerate(self._items) if x}
        cells = {i: self._cells(x) for i, x in enumerate(self._items) if x}
        arms = 1 if self._is_grouped else max(leaf.relation.arms for leaf in leaves)
        flags = headline | ~is_met, in_doubt | is_open
        return BoundedRows(
            rows.select(range(width)), found, cells, *flags, is_whole, obstacle, arms
        )

    def _may_outlast(self, leaf: _Leaf) -> bool:
        """Whether a row may stay, with other values, when the leaf's row leaves."""
        is_known = leaf.relation.shows_keys and leaf not in self._scalars.values()
        return not (is_known and self._ties.leaves_with(f"{leaf.number}_leaf", leaf.keys))

    def _from(self, source: Node) -> Iterator[Node]:
        """Number the rows of its leaves. Gives what decides how they pair up."""
        if source["type"] == "JOIN":
            if source["join_type"] not in _JOINS or source["ref_type"] not in ("REGULAR", "CROSS"):
                raise Unbounded
            yield from self._from(source["left"])
            yield from self._from(source["right"])
            yield {"on": source["condition"]}
        elif self._composer.is_estimate(source):
            relation, whole = self._composer.table(source), self._drafter.query("FROM _0", source)
            query, number = self._composer.numbered(relation.rows, whole)
            names = [item["alias"] for item in query["select_list"][:-1]]
            self._leaves.append(_Leaf(relation, names, number))
            become(source, self._drafter.source(f"_0 AS {number}_leaf", query))
        elif source["type"] in _LATERAL and not self._stands_alone(source):
            yield source

    def _stands_alone(self, source: Node) -> bool:
        return self._drafter.binds(self._drafter.query("FROM _0", source))

    def _item(self, item: Node) -> Expr | None:
        """None if it rests on no estimate, or else its formula.

        In a formula, a name is the number of a constant, and a field a column of a leaf.
        """
        if any(outermost(item, _is_spread)):
            raise Unbounded
        return self._formula(Reader(self._subquery).read(item))

    def _subquery(self, query: Node) -> str:
        """A scalar one of estimates is a leaf of one row."""
        if not self._composer.is_estimate(query):
            return self._drafter.sql(query)
        if self._is_grouped:
            raise Unbounded
        if not (relation := self._composer.query(query)).ranges:
            raise Unbounded
        numbered, number = self._composer.numbered(relation.rows, query)
        sql = f"SELECT {number} FROM {number}"
        self._leaves.append(leaf := _Leaf(relation, [], f"({sql})"))
        self._scalars[f"(({sql}))"] = leaf
        become(query, numbered | {"select_list": numbered["select_list"][:1]})
        return sql

    def _formula(self, x: Expr) -> Expr | None:
        if x.kind == "subquery" and (leaf := self._scalars.get(x.text)):
            return self._field(leaf, 0)
        if x.kind == "subquery" and ("_rows" in x.text or self._is_any(_WORD.findall(x.text))):
            raise Unbounded
        if x.kind == "name":
            return self._estimates.get(x.text)
        if x.kind == "aggregate":
            condition, *arguments = map(self._formula, x.args)
            is_sum = x.text == "sum" and x.args[0].kind == "literal" and not condition
            if not (is_sum and arguments[0] and arguments[0].kind == "field"):
                raise Unbounded
            return Expr("aggregate", "sum", (arguments[0],))
        formulas = list(map(self._formula, x.args))
        if not any(formulas):
            return None
        if x.kind in ("field", "subquery") or (x.kind == "call" and x.text in _NESTING):
            raise Unbounded
        args = (f or self._constant(arg) for f, arg in zip(formulas, x.args, strict=True))
        return replace(x, args=tuple(args))

    def _field(self, leaf: _Leaf, column: int) -> Expr:
        return Expr("field", f"{self._leaves.index(leaf)} {column}")

    def _constant(self, x: Expr) -> Expr:
        if x.number is not None and len(x.text) <= 15:
            return x
        return Expr("name", str(self._constants.setdefault(x, len(self._constants))))

    def _is_any(self, names: Iterable[str]) -> bool:
        """Whether one of these is an estimate."""
        return not self._estimates.keys().isdisjoint(names)

    def _require_certain(self, deciding: list[Node]) -> None:
        for node in (node for each in deciding for node in walk(each)):
            is_of_groups = is_aggregate(node) or node.get("class") == "WINDOW"
            if is_of_groups or self._is_any(node.get("column_names", ())):
                raise Unbounded
        has_bare = self._is_grouped and any(x and _has_bare_field(x) for x in self._items)
        if has_bare or not self._leaves or any(map(self._composer.is_estimate, deciding)):
            raise Unbounded

    def _bound(self, x: Expr) -> Range:
        if x.kind == "literal":
            return replace(ranges.exactly(np.full(self._size, x.number)), slopes=None)
        if x.kind == "name":
            return known(self._values[int(x.text)])
        if x.kind in ("field", "aggregate"):
            place, column = map(int, (x.args[0] if x.args else x).text.split())
            relation, taken = self._leaves[place].relation, self._taken[place]
            return taken.total(relation.ranges[column], relation.arms if x.args else 1)
        operands = list(map(self._bound, x.args))
        if rule := rule_for(x):
            return rule(_INTERVALS, *operands)
        return ranges.opaque(np.all([each.is_settled for each in operands], axis=0))

    def _cells(self, formula: Expr) -> int:
        fields = {tuple(map(int, x.text.split())) for x in formula.walk() if x.kind == "field"}
        relations = [(self._leaves[place].relation, column) for place, column in fields]
        return sum(r.cells[i] * (r.arms if self._is_grouped else 1) for r, i in relations)


def _is_spread(node: Node) -> bool:
    """Whether it takes in other rows, or stands for several columns."""
    return node.get("class") in ("WINDOW", "STAR")


def _has_bare_field(x: Expr) -> bool:
    return x.kind == "field" or (x.kind != "aggregate" and any(map(_has_bare_field, x.args)))
