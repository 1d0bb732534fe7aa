"""Bounds the items of one SELECT, and refuses one whose rows would turn on an estimate."""

from collections.abc import Iterator
from copy import deepcopy
from dataclasses import replace
from functools import cache
from typing import NamedTuple, Protocol, cast

import numpy as np
import pyarrow as pa

from foresum.engine import quote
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
    alias: str
    names: list[str]
    """These two are in lower case."""
    number: str
    """The SQL of its row's number."""

    @property
    def keys(self) -> list[str]:
        return [name for i, name in enumerate(self.names) if i not in self.relation.ranges]


class BoundedSelect:
    """One SELECT. It is run once, with a column for all else that its bounds need."""

    def __init__(self, composer: Subqueries, select: Node) -> None:
        self._composer, self._drafter, self._written = composer, composer.drafter, select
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
        self._items = list(self._read_items())
        self._require_certain(deciding)
        self._ties = Ties(self._select, is_of_stage=is_table(select["from_table"]))

    def relation(self) -> BoundedRows:
        select, leaves, width = self._select, self._leaves, len(self._items)
        extra = [f"list({leaf.number})" if self._is_grouped else leaf.number for leaf in leaves]
        extra += [constant.sql for constant in self._constants]
        select["select_list"] += self._drafter.query(f"SELECT {', '.join(extra)}")["select_list"]
        rows = self._drafter.run(select)
        if rows.num_columns != width + len(extra):  # a struct was unnested
            raise Unbounded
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
        return not (is_known and self._ties.leaves_with(leaf.alias, leaf.keys))

    def _from(self, source: Node) -> Iterator[Node]:
        """Number the rows of its leaves. Gives what decides how they pair up."""
        if source["type"] == "JOIN":
            if source["join_type"] not in _JOINS or source["ref_type"] not in ("REGULAR", "CROSS"):
                raise Unbounded
            yield from self._from(source["left"])
            yield from self._from(source["right"])
            yield {"on": source["condition"], "column_names": source["using_columns"]}
        elif self._composer.is_estimate(source):
            relation, whole = self._composer.table(source), self._drafter.query("FROM _0", source)
            query, number = self._composer.numbered(relation.rows, whole)
            names = [item["alias"].lower() for item in query["select_list"][:-1]]
            alias = source["alias"] or source.get("table_name") or number
            self._leaves.append(_Leaf(relation, alias.lower(), names, number))
            become(source, self._drafter.source(f"_0 AS {quote(alias)}", query))
        elif source["type"] in _LATERAL and not self._stands_alone(source):
            yield source

    def _stands_alone(self, source: Node) -> bool:
        return self._drafter.binds(self._drafter.query("FROM _0", source))

    def _read_items(self) -> Iterator[Expr | None]:
        """For each column, None if it rests on no estimate, or else its formula.

        In a formula, a literal is the number of a constant, and a field a column of a leaf.
        """
        self._aliases: dict[str, Expr] = {}
        for item, written in zip(
            *(s["select_list"] for s in (self._select, self._written)), strict=True
        ):
            if item["class"] == "STAR":
                yield from self._star(item, written)
                continue
            if any(outermost(item, lambda node: node.get("class") == "WINDOW")):
                raise Unbounded
            formula = self._formula(Reader(self._subquery).read(item))
            if formula and item["alias"]:
                self._aliases[item["alias"].lower()] = formula
            yield formula

    def _star(self, star: Node, written: Node) -> Iterator[Expr | None]:
        if any(star[key] for key in ("columns", "replace_list", "rename_list", "exclude_list")):
            raise Unbounded
        relation = star["relation_name"].lower()
        leaves = [leaf for leaf in self._leaves if relation in ("", leaf.alias)]
        leaves = [leaf for leaf in leaves if leaf not in self._scalars.values()]
        if not leaves and relation in self._estimates():  # the fields of a struct
            raise Unbounded
        star["exclude_list"] = [leaf.number for leaf in leaves]
        alone = self._drafter.query("SELECT _0 FROM _1", written, self._written["from_table"])
        names = [column.name.lower() for column in self._drafter.columns(alone)]
        estimates = [(leaf, i) for leaf in leaves for i in sorted(leaf.relation.ranges)]
        wanted = [leaf.names[i] for leaf, i in estimates]
        if [name for name in names if name in wanted] != wanted or star["qualified_exclude_list"]:
            raise Unbounded
        return (self._field(*estimates.pop(0)) if name in wanted else None for name in names)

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
        self._leaves.append(leaf := _Leaf(relation, "", [], f"({sql})"))
        self._scalars[f"(({sql}))"] = leaf
        become(query, numbered | {"select_list": numbered["select_list"][:1]})
        return sql

    def _formula(self, x: Expr) -> Expr | None:
        if x.kind == "subquery" and (leaf := self._scalars.get(x.text)):
            return self._field(leaf, 0)
        if x.kind == "subquery" and (x.args or "_rows" in x.text or self._is_named_in(x.text)):
            raise Unbounded
        if x.kind == "name" or (x.kind == "field" and x.args[0].kind == "name"):
            return self._column(x)
        if x.kind == "aggregate":
            condition, *arguments = map(self._formula, x.args)
            is_sum = x.text == "sum" and x.args[0].kind == "literal" and not condition
            if not (is_sum and arguments[0] and arguments[0].kind == "field"):
                raise Unbounded
            return Expr("aggregate", "sum", (arguments[0],))
        formulas = list(map(self._formula, x.args))
        if not any(formulas):
            return None
        if x.kind == "field" or (x.kind, x.text) == ("call", "unnest"):
            raise Unbounded
        args = (f or self._constant(arg) for f, arg in zip(formulas, x.args, strict=True))
        return replace(x, args=tuple(args))

    def _column(self, x: Expr) -> Expr | None:
        name, path = x.text.lower(), [arg.text.lower() for arg in x.args]
        for leaf in self._leaves:
            if name in leaf.names and path in ([], [leaf.alias]):
                i = leaf.names.index(name)
                return self._field(leaf, i) if i in leaf.relation.ranges else None
        is_row = not path and any(name == leaf.alias for leaf in self._leaves)
        if is_row or (path and path[0] in self._estimates()):
            raise Unbounded
        if path or name not in self._aliases:
            return None
        drafter = self._drafter
        is_column = drafter.binds(
            drafter.query(f"SELECT {quote(name)} FROM _0", self._written["from_table"])
        )
        return None if is_column else self._aliases[name]

    def _field(self, leaf: _Leaf, column: int) -> Expr:
        return Expr("field", f"{self._leaves.index(leaf)} {column}")

    def _constant(self, x: Expr) -> Expr:
        if x.number is not None and len(x.text) <= 15:
            return x
        return Expr("name", str(self._constants.setdefault(_quoted(x), len(self._constants))))

    def _estimates(self) -> set[str]:
        """Every name that may stand for an estimate."""
        own = (leaf.names[i] for leaf in self._leaves if leaf.names for i in leaf.relation.ranges)
        return {*own, *self._aliases, *(leaf.alias for leaf in self._leaves)} - {""}

    def _is_named_in(self, sql: str) -> bool:
        return any(quote(name)[1:-1] in sql.lower() for name in self._estimates())

    def _require_certain(self, deciding: list[Node]) -> None:
        aliases = {leaf.alias for leaf in self._leaves}
        for node in (node for each in deciding for node in walk(each)):
            path = [name.lower() for name in node.get("column_names", ())]
            path = path[1:] if len(path) > 1 and path[0] in aliases and "class" in node else path
            path = path or [node.get("relation_name", "").lower()]
            is_of_groups = is_aggregate(node) or node.get("class") == "WINDOW"
            if is_of_groups or self._estimates().intersection(path):
                raise Unbounded
        stars = (star for each in deciding for star in outermost(each, _is_star))
        if any(stars) or any(map(self._composer.is_estimate, deciding)):
            raise Unbounded
        positions = (
            each.get("literal", {}).get("text") for each in self._select["group_expressions"]
        )
        is_key = [self._items[int(text) - 1] for text in positions if text and text.isdigit()]
        has_bare = self._is_grouped and any(x and _has_bare_field(x) for x in self._items)
        if any(is_key) or has_bare or not self._leaves:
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


def _is_star(node: Node) -> bool:
    return node.get("class") == "STAR"


def _quoted(x: Expr) -> Expr:
    return Expr("name", quote(x.text)) if x.kind == "name" else x.map(_quoted)


def _has_bare_field(x: Expr) -> bool:
    return x.kind == "field" or (x.kind != "aggregate" and any(map(_has_bare_field, x.args)))
