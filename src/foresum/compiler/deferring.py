"""A quotient that fails on a zero is worked out after the joins above it, as Postgres does.

A join may drop every row that has the zero. `sql.postgres.zeros` writes these checks.
"""

from foresum.compiler.expressions import Expr, columns_in
from foresum.compiler.tree import Aggregate, Filter, Join, Project, Rel, Tree, outer_columns


def with_checks_deferred(tree: Tree) -> Tree:
    has_check = any(_has_check(x) for rel in tree.walk() for x in rel.reads)
    return tree.rewritten(_after_join) if has_check else tree


def _after_join(rel: Rel) -> Rel:
    is_above = isinstance(rel, Filter) and any(isinstance(each, Join) for each in rel.walk())
    if not (isinstance(rel, Join) or is_above) or outer_columns(rel):
        return rel
    inputs, late = list(rel.inputs), dict[Expr, Expr]()
    for side, each in enumerate(rel.inputs):
        if not isinstance(rel, Join) or (rel.keeps_apart(side) and not rel.is_lateral):
            inputs[side], own = _without_checks(each, set(columns_in(rel.reads)))
            late |= own
    return Project([rel.over(*inputs)], {c: late.get(c, c) for c in rel.columns}) if late else rel


def _without_checks(rel: Rel, needed: set[Expr]) -> tuple[Rel, dict[Expr, Expr]]:
    """The relation with their operands in their place, and the values that are left to work out.

    A quotient of totals stays. Postgres works that out before a join too.
    """
    if not isinstance(rel, Project) or any(isinstance(each, Aggregate) for each in rel.walk()):
        return rel, {}
    kept = columns_in(x for column, x in rel.items.items() if column in needed)
    below, inner = _without_checks(rel.inputs[0], set(kept))
    if any(x.outgrows(inner) for x in rel.reads):
        below, inner = rel.inputs[0], {}
    items = {column: x.given(inner) for column, x in rel.items.items()}
    late = {column: x for column, x in items.items() if column not in needed and _has_check(x)}
    now = {column: x for column, x in items.items() if column not in late}
    operands = {column: column for column in columns_in(late.values())}
    return (Project([below], now | operands) if late else rel), late


def _has_check(x: Expr) -> bool:
    failures = (part for case in x.walk() if case.name == "CASE" for part in case.walk())
    return any(part.name == "//" and not columns_in(part.args[:1]) for part in failures)
