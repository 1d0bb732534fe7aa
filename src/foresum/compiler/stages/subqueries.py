"""A subquery over a large table becomes one over an aggregation that stands alone.

Its conditions are parted into those on its own rows, which go beneath, and those that use the
query around it, which stay. For EXISTS and IN, what goes beneath is the distinct values that are
still needed. For an aggregate, the conditions that stay must be equalities, and it is computed for
each value of their inner sides.
"""

from typing import NamedTuple

from foresum.compiler.expressions import (
    Call,
    Expr,
    SortKey,
    cast,
    columns_in,
    compared,
    constant,
    not_null,
    only_if,
)
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Join,
    Limit,
    Outer,
    Project,
    Rel,
    SetOperation,
    Sort,
    Subquery,
    Tree,
    Values,
    adding,
    outer_columns,
)
from foresum.model.sql.types import INTEGERS, has_twins, is_moment

_COMPARISONS = ("=", "<>", "<", "<=", ">", ">=", "BETWEEN", "IS NOT DISTINCT FROM")
_SECOND_ROW = "'More than one row returned by a subquery"


class _Tied(NamedTuple):
    """Some rows that are tied to an outer query's row."""

    rows: Rel
    outer: Outer
    ties: list[Expr]
    items: dict[Expr, Expr]
    """The columns that are made of them."""


class _OwnGroup(Join):
    """A join of groups to an outer query's row by all their keys. It gives one row at most."""


def decorrelated(tree: Tree, rel: Rel) -> Rel:
    """The rule for one operator. What it leaves correlated cannot be a stage."""
    if isinstance(rel, Subquery) and tree.has_large_rows(rel.inputs[1]):
        return rel.over(rel.inputs[0], _few_rows(tree, rel))
    if isinstance(rel, Subquery) and rel.value and tree.has_large_rows(rel.inputs[0]):
        joined, found = _as_joins(*rel.inputs) or (None, None)
        return adding(joined, {rel.column: only_if(found, rel.value)}) if joined else rel
    if isinstance(rel, SetOperation) and "ALL" not in rel.operator:
        arms = (Aggregate([x], x.columns, {}) if tree.has_large_rows(x) else x for x in rel.inputs)
        return rel.over(*arms)
    if isinstance(rel, Aggregate) and tree.has_large_rows(rel.inputs[0]):
        tied = None if rel.sets else _tied(rel.inputs[0])
        return (tied and _grouped(tree, rel, tied)) or rel
    return rel


def _few_rows(tree: Tree, subquery: Subquery) -> Rel:
    inner = subquery.inputs[1]
    if subquery.value:  # To know of a second row is enough to fail.
        return Limit([inner], 2)
    if not outer_columns(inner):
        return Aggregate([inner], inner.columns, {}) if inner.columns else Limit([inner], 1)
    if not (tied := _tied(inner)):
        return inner
    keys, values = distinct_operands(tree, tied.rows, [*tied.ties, *tied.items.values()])
    joined = Join([keys, tied.outer], "INNER", [], [])
    items = dict(zip(tied.items, values[len(tied.ties) :], strict=True))
    return Project([Filter([joined], values[: len(tied.ties)])], items)


def _tied(rel: Rel) -> _Tied | None:
    items, conditions = {column: column for column in rel.columns}, list[Expr]()
    while isinstance(rel, Project | Filter):
        if isinstance(rel, Filter):
            conditions += rel.conditions
        elif any(x.outgrows(rel.items) for x in (*items.values(), *conditions)):
            return None
        else:
            items = {column: x.given(rel.items) for column, x in items.items()}
            conditions = [x.given(rel.items) for x in conditions]
        rel = rel.inputs[0]
    if not (isinstance(rel, Join) and rel.kind == "INNER" and not rel.conditions):
        return None
    rows, outer = rel.inputs
    if not isinstance(outer, Outer) or outer_columns(rows):
        return None
    own = [x for x in conditions if _is_of(x, rows)]
    ties = [x for x in conditions if x not in own]
    return _Tied(Filter([rows], own) if own else rows, outer, ties, items)


def distinct_operands(tree: Tree, rows: Rel, values: list[Expr]) -> tuple[Rel, list[Expr]]:
    """The distinct operands that these values take from the rows, and the values over those.

    Each value is only tested or compared, so equal operands need not be told apart.
    """
    keys: dict[Expr, Expr] = {}

    def over_keys(x: Expr, is_compared: bool) -> Expr:
        if (is_compared or x.is_column) and columns_in([x]) and _is_of(x, rows):
            if has_twins(x.type) and not is_compared:
                keys.setdefault(cast(x, "VARCHAR"), tree.fresh("VARCHAR"))
            return keys.setdefault(x, tree.fresh(x.type))
        return x.map(lambda arg: over_keys(arg, is_compared and x.name in _COMPARISONS))

    values = [over_keys(x, True) for x in values]
    items = {c: x for x, c in keys.items()} or {tree.fresh("BOOLEAN"): constant("true", "BOOLEAN")}
    return Aggregate([Project([rows], items)], list(items), {}), values


def _grouped(tree: Tree, rel: Aggregate, tied: _Tied) -> Rel | None:
    """The sides of a tie must be of like types, or one value could meet two groups."""
    rows, outer, ties, items = tied
    keys = {key: items[key] for key in rel.keys if not _is_of(items[key], outer)}
    calls, conditions = {c: call.given(items) for c, call in rel.calls.items()}, list[Expr]()
    for tie in ties:
        if tie.name != "=":
            return None
        own, other = tie.args if _is_of(tie.args[0], rows) else tie.args[::-1]
        if not _is_of(other, outer) or not (
            own.type == other.type or {own.type, other.type} <= INTEGERS
        ):
            return None
        keys[key := tree.fresh(own.type)] = own
        conditions.append(compared(key, "=", other))
    read = [*keys.values(), *(x for call in calls.values() for x in call.reads)]
    if rel.groupings or not (conditions and all(_is_of(x, rows) for x in read)):
        return None
    groups = Aggregate([adding(rows, keys)], list(keys), calls)
    kind = _OwnGroup if len(conditions) == len(keys) else Join
    joined = kind([groups, outer], "INNER", [], conditions)
    return Project([joined], {c: c if c in groups.columns else items[c] for c in rel.columns})


def _as_joins(rows: Rel, inner: Rel) -> tuple[Rel, Expr | None] | None:
    """The rows with a subquery's columns, if it only finds their group, as `_grouped` leaves it.

    A join costs a scan less than a subquery does. The condition tells where it has a row, if not
    everywhere.
    """
    if isinstance(inner, Outer):
        return adding(rows, inner.items), None
    if not (isinstance(inner, Project | Join) and (below := _as_joins(rows, inner.inputs[0]))):
        return None
    rows, found = below
    match inner, inner.inputs[-1]:
        case Project(items=items), _:
            return adding(rows, {c: only_if(found, x) for c, x in items.items() if c != x}), found
        case Join(kind="LEFT"), Aggregate(keys=[], sets=None) as one:
            return None if outer_columns(one) else (inner.over(rows, one), found)
        case Join(kind="INNER" | "LEFT" as kind, inputs=[Outer(), _]), Project(
            inputs=[_OwnGroup() as own]
        ):
            groups, outer = own.inputs
            assert isinstance(outer, Outer)
            joined = Join([adding(rows, outer.items), groups], "LEFT", [], own.rest)
            return joined, not_null(groups.columns[0]) if kind == "INNER" else None
    return None


def _is_of(x: Expr, rel: Rel) -> bool:
    return set(columns_in([x])) <= set(rel.columns)


def as_search(tree: Tree, rel: Rel) -> Rel:
    """`SELECT max(ts) FROM t` becomes a search for one row.

    Another stage waits for its exact value, which an aggregation has only once every chunk is
    counted. A listing stops when the other chunks' ranges rule them out, and a log's times are in
    order. Numbers seldom are, and rollups may hold their extremes, so those are left alone.
    """
    if not isinstance(rel, Aggregate) or rel.keys or rel.sets or len(rel.calls) != 1:
        return rel
    ((column, call),), (rows,) = rel.calls.items(), rel.inputs
    way = {"min": "ASC NULLS LAST", "max": "DESC NULLS LAST"}.get(call.name)
    if not (way and is_moment(call.type) and tree.has_large_rows(rows)) or call.filter:
        return rel
    time = tree.fresh(call.type)
    times = Filter([Project([rows], {time: call.args[0]})], [not_null(time)])
    first = Limit([Sort([times], (SortKey(time, way),))], 1)
    return Aggregate([first], [], {column: Call("min", (time,), call.type)})


def with_first_subquery(tree: Tree, rel: Rel) -> Rel:
    """The first scalar subquery of a SELECT with no FROM, as a `Subquery` like the others.

    The binder leaves it as an aggregation that checks for a second row, and that has no bounds.
    """
    if not (isinstance(rel, Project) and isinstance(check := rel.inputs[0], Aggregate)):
        return rel
    match list(rel.items.items()), list(check.calls.values()):
        case [(column, x)], [Call("first", (value,)), Call("count_star")] if any(
            part.name == "error" and part.args[0].sql.startswith(_SECOND_ROW) for part in x.walk()
        ) and not outer_columns(rel):
            one = Values([], [tree.fresh("BOOLEAN")], [[constant("true", "BOOLEAN")]])
            return Project([Subquery([one, *check.inputs], column, value)], {column: column})
    return rel
