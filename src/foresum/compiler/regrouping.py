"""Totals of a subquery's totals become one aggregation, which can be estimated.

A chart over a saved aggregate is such a query. A sum of floats is left as it is: each inner sum is
rounded, so one sum of all the rows would have other bits.
"""

from dataclasses import replace

from foresum.compiler.expressions import (
    Call,
    Expr,
    both,
    cast,
    columns_in,
    compared,
    constant,
    only_if,
)
from foresum.compiler.tree import Aggregate, Filter, Project, Rel, Tree, adding
from foresum.compiler.trimming import trim
from foresum.model.sql.types import INTEGERS

_COUNTS = "count", "count_star"
_WIDENED = "BIGINT", "HUGEINT", "sum"
"""As a count is, once it stands for a sum of counts."""
_SPELLED_VARIOUSLY = "FLOAT", "DOUBLE", "INTERVAL"
"""Equal values of these may differ, and a group shows only one of them."""


def with_totals_merged(tree: Tree) -> Tree:
    """The tree must have been trimmed."""
    merged = list[Rel]()

    def rule(rel: Rel) -> Rel:
        if isinstance(rel, Aggregate) and (new := _merged(tree, rel)):
            merged.append(new)
            return new
        return rel

    if sum(isinstance(rel, Aggregate) for rel in tree.walk()) < 2:
        return tree
    after = tree.rewritten(rule)
    return trim(after) if merged else tree


def _merged(tree: Tree, outer: Aggregate) -> Rel | None:
    if not (found := _beneath(outer.inputs[0])):
        return None
    inner, values, conditions = found
    keys, (rows,) = {key: values[key] for key in outer.keys}, inner.inputs
    if any(kind in key.type for key in inner.keys for kind in _SPELLED_VARIOUSLY):
        return None
    if inner.sets or not (inner.keys and outer.calls and tree.has_large_rows(rows)):
        return None
    if not _of_keys(inner, [*keys.values(), *conditions]):
        return None
    calls, items = dict[Call, Expr](), dict[Expr, Expr]()

    def use(call: Call) -> Expr:
        return calls.setdefault(call, tree.fresh(call.type))

    for column, call in outer.calls.items():
        if any(x.outgrows(values) for x in call.reads):
            return None
        if not (whole := _of_rows(inner, own := call.given(values))):
            return None
        items[column] = cast(use(whole), call.type)
        if whole.name != call.name and (own.filter or outer.sets or not outer.keys):
            count = use(Call("count_star", (), "BIGINT", own.filter))  # a sum of nothing is null
            has_rows = compared(count, ">", constant("CAST(0 AS BIGINT)", "BIGINT"))
            items[column] = only_if(has_rows, items[column])
    rows = Filter([rows], conditions) if conditions else rows
    rows = adding(rows, {key: x for key, x in keys.items() if key != x})
    total = replace(outer, inputs=[rows], calls={column: call for call, column in calls.items()})
    return Project([total], {column: items.get(column, column) for column in outer.columns})


def _beneath(rel: Rel) -> tuple[Aggregate, dict[Expr, Expr], list[Expr]] | None:
    """The aggregation whose groups are its rows, with its columns and filters in those terms."""
    if isinstance(rel, Aggregate):
        return rel, {column: column for column in rel.columns}, []
    if not (isinstance(rel, Project | Filter) and (found := _beneath(rel.inputs[0]))):
        return None
    inner, values, conditions = found
    if any(x.outgrows(values) for x in rel.reads):
        return None
    if isinstance(rel, Filter):
        return inner, values, conditions + [x.given(values) for x in rel.conditions]
    return inner, {column: x.given(values) for column, x in rel.items.items()}, conditions


def _of_keys(inner: Aggregate, values: list[Expr]) -> bool:
    return set(columns_in(values)) <= set(inner.keys)


def _of_rows(inner: Aggregate, call: Call) -> Call | None:
    """The call over the inner aggregation's rows that gives what this one does over its groups."""
    if call.order or len(call.args) != 1 or not _of_keys(inner, list(filter(None, [call.filter]))):
        return None
    if _of_keys(inner, list(call.args)):
        is_of_values = call.name in ("min", "max") or (call.name == "count" and call.is_distinct)
        return call if is_of_values else None
    (x,) = call.args
    is_widened = x.name == "cast" and (x.args[0].type, x.type, call.name) == _WIDENED
    part = inner.calls.get(x.args[0] if is_widened else x)
    if part is None or part.is_distinct or part.order or len(part.args) > 1 or call.is_distinct:
        return None
    if call.name == "sum":
        is_exact = part.type in INTEGERS or part.type.startswith("DECIMAL")
        is_alike = part.name in _COUNTS or (part.name, part.type, is_exact) == (
            "sum",
            call.type,
            True,
        )
    else:
        is_alike = call.name == part.name in ("min", "max")
    return replace(part, filter=both(part.filter, call.filter)) if is_alike else None
