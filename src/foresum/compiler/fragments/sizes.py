"""Guesses at how large relations are. They choose among plans, and no answer rests on them."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from foresum.compiler.expressions import Expr, columns_in
from foresum.compiler.tree import (
    EQUALITIES,
    Aggregate,
    Filter,
    Join,
    Limit,
    Project,
    Rel,
    Scan,
    SetOperation,
    Shared,
    Tree,
    Unnest,
    Values,
)
from foresum.model.sql.types import is_moment, is_numeric

WIDE = 100_000
"""A key with fewer values than this cannot spread rows evenly."""
_DAYS = 10_000
_VALUES = {"hour": 24, "minute": 60, "dayofweek": 7, "isodow": 7, "day": 31, "week": 53}
_VALUES |= {"month": 12, "quarter": 4, "year": 100}
_LIST_ITEMS = 10
_FANOUT, _FEW_PAIRS = 100, 1e8
_TASK_ROWS = 2_000_000
_KEPT = {"=": 0.05, "IN": 0.1, "<>": 1.0, "IS NOT NULL": 1.0}
"""The share of rows that a condition is taken to keep. Any other keeps half."""
_KEPT_GROUPS = 0.1
"""A condition on a total usually looks for the few groups that stand out."""


class Rows(NamedTuple):
    most: float
    """A high guess, which trusts no filter to remove a row."""
    likely: float


class Sizes:
    def __init__(self, tree: Tree, small_bytes: int) -> None:
        self._tree, self._small_bytes = tree, small_bytes
        self._rows: dict[Rel, Rows] = {}
        self._values: dict[Expr, float] = {}
        self._totals = set[Expr]()
        self._text_bytes = max([32, *(t.bytes // max(t.rows, 1) for t in tree.tables.values())])

    @property
    def is_wary(self) -> bool:
        """Whether nothing is taken to be small, as after a plan that brought too much together."""
        return not self._small_bytes

    def is_small(self, rel: Rel) -> bool:
        """Whether one task, or every task, may read the relation whole."""
        is_fixed = (
            is_numeric(c.type) or is_moment(c.type) or c.type == "BOOLEAN" for c in rel.columns
        )
        width = sum(8 if each else self._text_bytes for each in is_fixed)
        rows = self.rows(rel).most
        return rows <= 1 or rows * max(width, 1) <= self._small_bytes

    def values(self, keys: Iterable[Expr]) -> float:
        """How many values the keys may have together. Their relation's `rows` must be known."""
        return math.prod(map(self._values_of, keys))

    def rows(self, rel: Rel) -> Rows:
        if rel not in self._rows:
            inputs = [self._tree.ctes[rel.cte]] if isinstance(rel, Shared) else rel.inputs
            below = list(map(self.rows, inputs))
            self._values |= self._values_made_by(rel)
            if isinstance(rel, Aggregate):
                self._totals.update(rel.calls)
            elif isinstance(rel, Project):
                self._totals.update(c for c, x in rel.items.items() if x in self._totals)
            most = self._count(rel, [each.most for each in below])
            likely = self._count(rel, [each.likely for each in below])
            if isinstance(rel, Filter):
                kept = math.prod(map(self._kept_by, rel.conditions))
                likely *= _KEPT["="] if rel.is_narrow else kept
            if isinstance(rel, Join) and rel.kind in ("INNER", "SEMI"):
                likely = most * math.prod(each.likely / max(each.most, 1) for each in below)
                likely /= 1 + any(pair.operator not in EQUALITIES for pair in rel.pairs)
            self._rows[rel] = Rows(most, likely)
        return self._rows[rel]

    def _kept_by(self, x: Expr) -> float:
        """An equality keeps more than the usual share, if its column has few values."""
        if self._totals.intersection(columns_in([x])) and x.name not in _KEPT:
            return _KEPT_GROUPS
        share = (len(x.args) - 1) / self._values_of(x.args[0]) if x.name in ("=", "IN") else 0
        return max(_KEPT.get(x.name, 0.5), min(share, 0.5))

    def _count(self, rel: Rel, below: list[float]) -> float:
        match rel:
            case Scan():
                return self._tree.tables[rel.table].rows
            case Values():
                return len(rel.rows)
            case Unnest():
                return below[0] * _LIST_ITEMS
            case Aggregate():
                tasks = 1 + below[0] // _TASK_ROWS if rel.is_partial else 1
                groups = (self.values(keys) * tasks for keys in rel.sets or [rel.keys])
                return sum(min(max(below[0], 1), each) for each in groups)
            case Limit(count=int(count)):
                return min(below[0], count + rel.offset)
            case Join(kind="SEMI" | "ANTI" | "MARK" | "SINGLE") | Join(is_asof=True):
                return below[0]
            case Join():
                is_keyed = any(pair.operator in EQUALITIES for pair in rel.pairs)
                return max(below) if is_keyed else max(*below, math.prod(below))
        return sum(below)

    def _values_made_by(self, rel: Rel) -> dict[Expr, float]:
        match rel:
            case Scan():
                table = self._tree.tables[rel.table]
                most = math.inf if table.is_large else table.rows + 1
                return {c: max(1, table.distinct.get(name, most)) for c, name in rel.names.items()}
            case Values():
                return dict.fromkeys(rel.outputs, len(rel.rows) + 1)
            case Shared(names=items) | Project(items=items):
                return {column: self._values_of(x) for column, x in items.items()}
            case Aggregate():
                return dict.fromkeys(rel.groupings, len(rel.sets or [()]))
            case SetOperation():
                places = zip(rel.outputs, *rel.arms, strict=True)
                return {column: sum(map(self._values_of, own)) for column, *own in places}
        return {}

    def _values_of(self, x: Expr) -> float:
        most = math.prod(self._values.get(column, math.inf) for column in columns_in([x]))
        by_type = {"BOOLEAN": 3, "DATE": _DAYS, "TINYINT": 257, "UTINYINT": 257}
        return min(most, by_type.get(x.type, most), _VALUES.get(x.name, most))


def most_pairs(tree: Tree) -> float:
    """About the most rows that a join would give, if its keys have too few values to keep that
    near the size of its inputs. Otherwise 0."""
    sizes, found = Sizes(tree, 0), 0.0
    for join in (rel for rel in tree.walk() if isinstance(rel, Join)):
        if join.kind in ("INNER", "LEFT", "RIGHT", "FULL") and not join.is_asof:
            left, right = (sizes.rows(each).most for each in join.inputs)
            keys = [pair for pair in join.pairs if pair.operator in EQUALITIES]
            values = max(sizes.values(x.left for x in keys), sizes.values(x.right for x in keys))
            if (pairs := left * right / values) > max(_FANOUT * max(left, right), _FEW_PAIRS):
                found = max(found, pairs)
    return found
