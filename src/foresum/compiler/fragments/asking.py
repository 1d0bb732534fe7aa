"""DuckDB computes a correlated aggregate for every key, and it may fail on one that no row has.

Where that is likely, its rows are first cut down to the outer rows' keys.
"""

from dataclasses import replace

from foresum.compiler.expressions import Expr, columns_in
from foresum.compiler.fallible import has_narrow_domain
from foresum.compiler.tree import (
    EQUALITIES,
    Aggregate,
    Filter,
    Join,
    Pair,
    Project,
    Rel,
    Shared,
    Tree,
)
from foresum.model.sql.types import has_twins


def with_only_asked_keys(tree: Tree) -> Tree:
    ctes: dict[int, Rel] = {}

    def rule(rel: Rel) -> Rel:
        if not isinstance(rel, Join) or rel.is_asof:
            return rel
        for at in {"INNER": (1, 0), "LEFT": (1,), "SINGLE": (1,), "RIGHT": (0,)}.get(rel.kind, ()):
            groups, outer = rel.inputs[at], rel.inputs[1 - at]
            pairs = [Pair(b, how, a) if at else Pair(a, how, b) for a, how, b in rel.pairs]
            while isinstance(groups, Project | Filter):
                items = groups.items if isinstance(groups, Project) else {}
                own = {column: x for column, x in items.items() if x.is_column}
                pairs = [pair._replace(left=pair.left.given(own)) for pair in pairs]
                groups = groups.inputs[0]
            if not (isinstance(groups, Aggregate) and any(map(has_narrow_domain, groups.reads))):
                continue
            keys = set() if groups.sets else {x for x in groups.keys if not has_twins(x.type)}
            pairs = [p for p in pairs if p.operator in EQUALITIES and _is_by(p.left, keys)]
            if pairs:
                ctes[number := max([-1, *ctes, *tree.ctes]) + 1] = outer
                names = {column: tree.fresh(column.type) for column in outer.columns}
                again = Shared([], number, {column: x for x, column in names.items()})
                tests = [pair._replace(right=pair.right.given(names)) for pair in pairs]
                asked = groups.over(Join([*groups.inputs, again], "SEMI", tests, []))
                sides = (
                    Shared([], number, {c: c for c in names}),
                    rel.inputs[at].replacing(groups, asked),
                )
                return rel.over(*sides[:: 1 if at else -1])
        return rel

    if not tree.has_subqueries:
        return tree
    for number, rel in tree.ctes.items():
        ctes[number] = rel.rewritten(rule)
    return replace(tree, root=tree.root.rewritten(rule), ctes=ctes)


def _is_by(x: Expr, keys: set[Expr]) -> bool:
    return bool(columns := columns_in([x])) and keys.issuperset(columns)
