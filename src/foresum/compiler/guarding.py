"""Tests that may fail, in a tree that is printed as written.

DuckDB may move one beneath the filter that guards it, or leave one above the join that needs it.
"""

from dataclasses import replace
from functools import reduce

from foresum.compiler.expressions import Expr, Namer, both, columns_in, compared, only_if
from foresum.compiler.fallible import has_narrow_domain, may_fail
from foresum.compiler.simplifying import merged
from foresum.compiler.tree import (
    EQUALITIES,
    Filter,
    Join,
    Pair,
    Project,
    Rel,
    Subquery,
    adding,
    outer_columns,
    showing,
)
from foresum.model.sql.totality import COMPARISONS
from foresum.model.sql.types import INTEGERS

_MIRRORS = {"<": ">", "<=": ">=", ">": "<", ">=": "<="} | {sign: sign for sign in EQUALITIES}


def with_filters_guarded(rel: Rel) -> Rel:
    """A filter that may fail joins the filter beneath it, and has that one's guard in its text."""

    def guarded(lower: Filter, upper: list[Expr]) -> list[Expr]:
        if not any(map(has_narrow_domain, upper)):
            return []
        return [_guarded(x, lower.conditions, _lacks_keys(lower)) for x in upper]

    is_own = isinstance(rel, Filter) and not outer_columns(rel)
    return merged(rel, guarded) if is_own else rel


def with_values_guarded(rel: Rel) -> Rel:
    """A value has the guard of the filter beneath it, as DuckDB may take a test of it down there.

    Only the lowest such values do. At each step, a guard would double the test that is taken down.
    """
    if not (isinstance(rel, Project) and any(map(has_narrow_domain, rel.reads))):
        return rel
    (below,), items = rel.inputs, rel.items
    while isinstance(below, Project) and all(x.is_column for x in below.reads):
        items = {column: x.given(below.items) for column, x in items.items()}
        below = below.inputs[0]
    if not isinstance(below, Filter) or outer_columns(rel):
        return rel
    made = (x for each in below.walk() if isinstance(each, Project) for x in each.reads)
    if any(map(has_narrow_domain, made)):
        return rel
    guards, may_join = below.conditions, _lacks_keys(below)
    own = {column: _own(guards, x) if may_join else guards for column, x in items.items()}
    return Project([below], {c: _guarded(x, own[c], may_join=False) for c, x in items.items()})


def _lacks_keys(rel: Rel) -> bool:
    """Whether DuckDB may need a condition from above for one of its joins."""
    return any(isinstance(each, Join) and not _has_keys(each) for each in rel.walk())


def _has_keys(join: Join) -> bool:
    return any(pair.operator in EQUALITIES for pair in join.pairs)


def _own(guards: list[Expr], x: Expr) -> list[Expr]:
    return [each for each in guards if set(columns_in([each])) <= set(columns_in([x]))]


def _guarded(test: Expr, guards: list[Expr], may_join: bool) -> Expr:
    """DuckDB cannot join by a comparison in a CASE. So each side then has the guards of its own."""
    if not has_narrow_domain(test):
        return test
    if test.name == "AND":  # DuckDB takes these apart, and one may guard another.
        return test.map(lambda x: _guarded(x, guards, may_join))
    is_comparison = test.name in (*COMPARISONS, "BETWEEN")
    if may_join and is_comparison and sum(bool(columns_in([x])) for x in test.args) > 1:
        return test.map(lambda x: _guarded(x, _own(guards, x), may_join=False))
    return _where(guards, test)


def _where(guards: list[Expr], x: Expr) -> Expr:
    """A guard may need a guard itself. Where it fails, it is left to its own filter to say so."""
    tried = (
        Expr("coalesce(TRY({} IS TRUE), true)", "BOOLEAN", (each,), "TRY")
        if has_narrow_domain(each) and not any(part.name == "error" for part in each.walk())
        else each
        for each in guards
    )
    return only_if(reduce(both, tried, None), x)


def with_keys_in_joins(rel: Rel, fresh: Namer) -> Rel:
    """DuckDB takes no test that may fail through a SELECT, and would so try all pairs of rows.

    So a join with no condition is given those of the filter above it, which keeps them too.
    """
    if not (isinstance(rel, Filter) and _lacks_keys(rel)) or outer_columns(rel):
        return rel
    return rel.over(_keyed(rel.inputs[0], rel.conditions, [], fresh))


def _keyed(rel: Rel, tests: list[Expr], later: list[Expr], fresh: Namer) -> Rel:
    """`later` is what the joins and subqueries between the filter and this relation read."""
    is_join = isinstance(rel, Join) and not (rel.is_asof or rel.is_lateral)
    if isinstance(rel, Subquery) or (is_join and isinstance(rel, Join) and rel.kind == "LEFT"):
        return rel.over(_keyed(rel.inputs[0], tests, later + rel.reads, fresh), rel.inputs[1])
    if not (is_join and isinstance(rel, Join) and rel.kind == "INNER"):
        return rel
    join = rel.over(*(_keyed(each, tests, later + rel.reads, fresh) for each in rel.inputs))
    if join.conditions or not (keys := _keys(join, tests, later)):
        return join
    # As columns, since DuckDB joins by no value that has a long IN list.
    named = [Pair(fresh(a.type), sign, fresh(b.type)) for a, sign, b in keys]
    left = adding(join.inputs[0], {new.left: x.left for new, x in zip(named, keys, strict=True)})
    right = adding(join.inputs[1], {new.right: x.right for new, x in zip(named, keys, strict=True)})
    return showing(replace(join, inputs=[left, right], pairs=named), rel.columns)


def _keys(join: Join, tests: list[Expr], later: list[Expr]) -> list[Pair]:
    """Each side has the guards of its own input. No cast is given that anything else may guard."""

    def guarded(x: Expr, side: set[Expr]) -> Expr:
        guards = [each for each in tests if _reads_only(each, side)]
        return _where(guards, x) if may_fail(x) else x

    def is_safe(x: Expr, side: set[Expr]) -> bool:
        others = (each for each in tests if each not in casts and not _reads_only(each, side))
        return not has_narrow_domain(x) or side.isdisjoint(columns_in([*others, *later]))

    left, right = (set(each.columns) for each in join.inputs)
    tests = [part for test in tests for part in _halves(test)]
    own = [x for x in tests if _reads_only(x, left | right)]
    across = [x for x in own if not (_reads_only(x, left) or _reads_only(x, right))]
    pairs = {
        x: Pair(a, sign, b)
        for x in across
        if x.name in _MIRRORS
        for (a, b), sign in ((x.args, x.name), (x.args[::-1], _MIRRORS[x.name]))
        if _reads_only(a, left) and _reads_only(b, right)
    }
    keys = {x: pair for x, pair in pairs.items() if pair.operator in EQUALITIES}
    if not keys and len(pairs) == len(across) <= 2:  # See `printer._on` for any more.
        keys = pairs
    casts = set(filter(has_narrow_domain, keys))
    return [
        Pair(guarded(a, left), sign, guarded(b, right))
        for x, (a, sign, b) in keys.items()
        if may_fail(x) and is_safe(a, left) and is_safe(b, right)
    ]


def _halves(test: Expr) -> list[Expr]:
    """A BETWEEN compares all three in one type, which two of them alone might not have."""
    kinds = {x.type for x in test.args}
    if test.name != "BETWEEN" or not (len(kinds) == 1 or kinds <= INTEGERS):
        return [test]
    x, low, high = test.args
    return [compared(x, ">=", low), compared(x, "<=", high)]


def _reads_only(x: Expr, columns: set[Expr]) -> bool:
    return bool(read := columns_in([x])) and columns.issuperset(read)
