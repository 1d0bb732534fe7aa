"""Rewrites that keep a tree's answer, and give its cutter better choices."""

from collections.abc import Callable
from dataclasses import replace

from foresum.compiler.determinism.sums import is_rounded_once
from foresum.compiler.determinism.windows import is_aggregate
from foresum.compiler.expressions import Call, Expr, columns_in, constant, not_null, only_if
from foresum.compiler.fallible import may_fail
from foresum.compiler.tree import (
    NULL_SAFE,
    Aggregate,
    Filter,
    Join,
    Pair,
    Project,
    Rel,
    Shared,
    Tree,
    Window,
    adding,
)

MOST_FILTERS = 64
_TOTALS = ("count", "count_star", "count_if", "sum", "avg", "min", "max")


def with_strict_keys(tree: Tree) -> Tree:
    """DuckDB joins a correlated subquery by null-safe keys, having removed one side's nulls.

    Under a plain `=`, the other side's nulls need not all go to one partition.
    """

    def rule(rel: Rel) -> Rel:
        if not isinstance(rel, Join) or rel.mark:
            return rel
        left, right = rel.inputs
        pairs = [
            Pair(a, "=", b)
            if operator == NULL_SAFE and (_is_never_null(left, a) or _is_never_null(right, b))
            else Pair(a, operator, b)
            for a, operator, b in rel.pairs
        ]
        return replace(rel, pairs=pairs)

    return tree.rewritten(rule)


def _is_never_null(rel: Rel, x: Expr) -> bool:
    match rel:
        case Filter():
            return not_null(x) in rel.conditions or _is_never_null(rel.inputs[0], x)
        case Project() if not x.outgrows(rel.items):
            return _is_never_null(rel.inputs[0], x.given(rel.items))
        case Aggregate(sets=None):
            return x in rel.keys and _is_never_null(rel.inputs[0], x)
    return False


def with_filters_merged(rel: Rel) -> Rel:
    """A filter that may fail joins the filter beneath it, so the printer guards it by that one.

    A task's DuckDB would merge the two as well, but might try the upper one first.
    """
    return merged(rel, lambda _, upper: upper if any(map(may_fail, upper)) else [])


def merged(rel: Rel, taken: Callable[[Filter, list[Expr]], list[Expr]]) -> Rel:
    """`taken` gives what a lower filter gains for the upper one's conditions, or else nothing."""
    if not isinstance(rel, Filter):
        return rel
    (below,), conditions, projections = rel.inputs, rel.conditions, list[Rel]()
    while isinstance(below, Project) and not any(x.outgrows(below.items) for x in conditions):
        conditions = [x.given(below.items) for x in conditions]
        projections.insert(0, below)
        below = below.inputs[0]
    if not (isinstance(below, Filter) and (conditions := taken(below, conditions))):
        return rel
    found: Rel = Filter(below.inputs, below.conditions + conditions)
    for projection in projections:
        found = projection.over(found)
    return found


def with_conditions_in_joins(rel: Rel) -> Rel:
    """A filter's conditions become those of the lowest inner join that has their columns."""
    if not (isinstance(rel, Filter) and isinstance(rel.inputs[0], Join)):
        return rel
    joined, left = rel.inputs[0], list[Expr]()
    for condition in rel.conditions:
        taken = _with_condition(joined, condition)
        joined, left = taken or joined, left if taken else [*left, condition]
    return Filter([joined], left) if left else joined


def _with_condition(rel: Rel, condition: Expr) -> Join | None:
    is_inner = isinstance(rel, Join) and rel.kind == "INNER" and not (rel.is_asof or rel.is_lateral)
    if not (isinstance(rel, Join) and is_inner and set(columns_in([condition])) <= {*rel.columns}):
        return None
    left, right = rel.inputs
    if lower := _with_condition(left, condition):
        return rel.over(lower, right)
    return replace(rel, rest=[*rel.rest, condition])


def can_spare_filter(call: Call) -> bool:
    return call.name in _TOTALS and not call.args[1:]


def with_few_filters(rel: Rel) -> Rel:
    """DuckDB's memory grows with the square of an aggregation's FILTERs, and a PIVOT has many.

    An aggregate that skips nulls can take its condition in a CASE instead.
    """

    def spared(call: Call) -> Call:
        if not (call.filter and can_spare_filter(call)):
            return call
        x = only_if(call.filter, call.args[0] if call.args else constant("1", "INTEGER"))
        return replace(call, name=call.name.removesuffix("_star"), args=(x,), filter=None)

    if isinstance(rel, Aggregate) and len(rel.calls) > MOST_FILTERS:
        return replace(rel, calls={column: spared(call) for column, call in rel.calls.items()})
    return rel


def with_totals_joined(tree: Tree) -> Tree:
    """A window's total of a whole partition becomes an aggregation, which is joined to the rows.

    With no PARTITION BY, the rows then need not go to one task. An exact sum of floats is then
    rounded once for each partition, and not for each row, and values are sorted only once. The
    tree's ties must have been broken.
    """
    ctes: dict[int, Rel] = {}

    def rule(rel: Rel) -> Rel:
        if not isinstance(rel, Window):
            return rel
        totals = {c: call for c, call in rel.calls.items() if _is_total(call, bool(rel.partition))}
        if not totals:
            return rel
        (source,), number = rel.inputs, max([-1, *ctes, *tree.ctes]) + 1
        ctes[number] = source
        own = {column: tree.fresh(column.type) for column in source.columns}
        keys = {tree.fresh(x.type): x for x in rel.partition}
        again = Shared([], number, {column: x for x, column in own.items()})
        calls = {c: replace(call.given(own), frame=None) for c, call in totals.items()}
        groups = Aggregate(
            [adding(again, {c: x.given(own) for c, x in keys.items()})], [*keys], calls
        )
        rows = Shared([], number, {column: column for column in source.columns})
        joined = Join([rows, groups], "INNER", [Pair(x, NULL_SAFE, c) for c, x in keys.items()], [])
        others = {c: call for c, call in rel.calls.items() if c not in totals}
        return replace(rel, inputs=[joined], calls=others) if others else joined

    for number, rel in tree.ctes.items():
        ctes[number] = rel.rewritten(rule)
    return replace(tree, root=tree.root.rewritten(rule), ctes=ctes)


def _is_total(call: Call, is_partitioned: bool) -> bool:
    assert call.frame
    is_worthwhile = is_rounded_once(call) or (call.name in _TOTALS and not is_partitioned)
    is_worthwhile |= bool(call.order) and is_aggregate(call)
    return is_worthwhile and call.frame.is_unbounded and not call.frame.exclusion
