"""A quotient that fails on a zero is worked out after the joins above it, as Postgres does.

A join may drop every row that has the zero, and a CASE or a FILTER above it may pass over them.
`sql.postgres.zeros` writes these checks.
"""

from collections.abc import Iterator
from dataclasses import replace

from foresum.compiler.expressions import Expr, Namer, columns_in, only_if
from foresum.compiler.tree import Aggregate, Filter, Join, Project, Rel, Subquery, Tree

_STRICT = "+", "-", "*", "/", "cast", "abs", "round", "=", ">="


def with_checks_deferred(tree: Tree) -> Tree:
    has_check = any(_has_check(x) for rel in tree.walk() for x in rel.reads)
    if not has_check:
        return tree
    return tree.rewritten(lambda rel: _where_used(_after_join(rel, tree.fresh), tree.fresh))


def _where_used(rel: Rel, fresh: Namer) -> Rel:
    """Over one table, the check has its readers' conditions already, and may be in a rollup."""
    if not isinstance(rel, Project | Aggregate):
        return rel
    if not any(isinstance(each, Join | Subquery) for each in rel.walk()):
        return rel
    if isinstance(rel, Project):
        needed = {column for x in rel.reads for column in _always_read(x)}
    else:
        reads = (x.reads[len(x.args) if x.filter else 0 :] for x in rel.calls.values())
        needed = {y for each in (rel.keys, *reads) for x in each for y in _always_read(x)}
    if needed.issuperset(columns_in(rel.reads)):
        return rel
    unread = set(rel.inputs[0].columns).difference(columns_in(rel.reads))
    below, late = _without_checks(rel.inputs[0], needed | unread, fresh)
    if not late or any(x.outgrows(late) for x in rel.reads):
        return rel
    if isinstance(rel, Project):
        return Project([below], {column: x.given(late) for column, x in rel.items.items()})
    calls = {column: call.given(late) for column, call in rel.calls.items()}
    for column, call in calls.items():
        args = (only_if(call.filter, x) if _has_check(x) else x for x in call.args)
        calls[column] = replace(call, args=tuple(args))
    return replace(rel, inputs=[below], calls=calls)


def _always_read(x: Expr) -> Iterator[Expr]:
    """The columns that it needs of every row."""
    if x.is_column:
        yield x
    for arg in x.args[: 1 if x.name == "CASE" else None]:
        yield from _always_read(arg)


def _after_join(rel: Rel, fresh: Namer) -> Rel:
    is_above = isinstance(rel, Filter) and any(isinstance(each, Join) for each in rel.walk())
    if not (isinstance(rel, Join) or is_above):
        return rel
    inputs, late = list(rel.inputs), dict[Expr, Expr]()
    for side, each in enumerate(rel.inputs):
        needed = set(columns_in(rel.reads))
        if isinstance(rel, Join) and _is_padded(rel, side) and isinstance(each, Project):
            needed |= {column for column, x in each.items.items() if not _stays_null(x)}
            narrower, own = _without_checks(each, needed, fresh, rel.kind == "SINGLE")
            if all(map(_stays_null, own.values())):
                inputs[side], late = narrower, late | own
        elif not isinstance(rel, Join) or (rel.keeps_apart(side) and not rel.is_lateral):
            inputs[side], own = _without_checks(each, needed, fresh)
            late |= own
    return Project([rel.over(*inputs)], {c: late.get(c, c) for c in rel.columns}) if late else rel


def _is_padded(join: Join, side: int) -> bool:
    """Whether it gives nulls for that side, in a row that has no match."""
    is_plain = not (join.is_asof or join.is_lateral)
    return is_plain and join.kind in (("FULL", "LEFT", "SINGLE") if side else ("FULL", "RIGHT"))


def _stays_null(x: Expr) -> bool:
    """Whether it is null, and cannot fail, if all its columns are null."""
    if x.name == "CASE":
        return len(x.args) == 3 and _stays_untrue(x.args[0]) and _stays_null(x.args[2])
    varying = [arg for arg in x.args if columns_in([arg])]
    return x.is_column or (x.name in _STRICT and bool(varying) and all(map(_stays_null, varying)))


def _stays_untrue(test: Expr) -> bool:
    return _stays_untrue(test.args[0]) if test.name == "AND" else _stays_null(test)


def _without_checks(
    rel: Rel, needed: set[Expr], fresh: Namer, is_scalar: bool = False
) -> tuple[Rel, dict[Expr, Expr]]:
    """The relation with their operands in their place, and the values that are left to work out.

    A quotient of totals stays, unless it is a scalar subquery's. So it does in Postgres.
    """
    if isinstance(rel, Subquery):
        return _giving_operands(rel, needed, fresh)
    if not isinstance(rel, Project) or (_has_totals(rel) and not is_scalar):
        return rel, {}
    kept = columns_in(x for column, x in rel.items.items() if column in needed)
    below, inner = _without_checks(rel.inputs[0], set(kept), fresh, is_scalar)
    if any(x.outgrows(inner) for x in rel.reads):
        below, inner = rel.inputs[0], {}
    items = {column: x.given(inner) for column, x in rel.items.items()}
    late = {column: x for column, x in items.items() if column not in needed and _has_check(x)}
    now = {column: x for column, x in items.items() if column not in late}
    operands = {column: column for column in columns_in(late.values())}
    return (Project([below], now | operands) if late else rel), late


def _giving_operands(
    rel: Subquery, needed: set[Expr], fresh: Namer
) -> tuple[Rel, dict[Expr, Expr]]:
    """A scalar subquery for each. They stay plain numbers, whose estimates have bounds."""
    rows, late = _without_checks(rel.inputs[0], needed | set(columns_in(rel.reads)), fresh)
    query, own = _without_checks(rel.inputs[1], set(), fresh, is_scalar=True)
    value = rel.value and rel.value.given(own)
    if rel.column in needed or not (value and _has_check(value) and _stays_null(value)):
        return rel.over(rows, rel.inputs[1]), late
    parts = {x: fresh(x.type) for x in columns_in([value])}
    for x, column in parts.items():
        rows = Subquery([rows, query], column, x)
    return rows, late | {rel.column: value.given(parts)}


def _has_totals(rel: Rel) -> bool:
    is_scalar = isinstance(rel, Subquery) or (isinstance(rel, Join) and rel.kind == "SINGLE")
    return isinstance(rel, Aggregate) or any(
        map(_has_totals, rel.inputs[: 1 if is_scalar else None])
    )


def _has_check(x: Expr) -> bool:
    failures = (part for case in x.walk() if case.name == "CASE" for part in case.walk())
    return any(part.name == "//" and not columns_in(part.args[:1]) for part in failures)
