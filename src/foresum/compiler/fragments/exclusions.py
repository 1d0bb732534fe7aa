"""A key that one side of a join excludes, as it may a stand-in for no id, leaves the other too.

DuckDB carries only equalities and ranges across a join. Such a key is often too common to move.
"""

from collections.abc import Iterator

from foresum.compiler.expressions import Expr
from foresum.compiler.tree import Aggregate, Filter, Join, Project, Rel, Shared, Tree, Window

_DROPS_UNMATCHED = ("INNER", "SEMI", "RIGHT"), ("INNER", "SEMI", "LEFT", "ANTI")
"""For each side, the joins in which its rows count only if they have a match."""


def with_exclusions_shared(tree: Tree) -> Tree:
    def side(join: Join, at: int) -> Rel:
        own, other = join.inputs[at], join.inputs[1 - at]
        pairs = [(b, a) if at else (a, b) for a, operator, b in join.pairs if operator == "="]
        implied = {
            test: None
            for key, partner in pairs
            if key.is_column and join.kind in _DROPS_UNMATCHED[at]
            for known in _exclusions(tree, other, partner)
            if (test := known.given({partner: key})) not in _exclusions(tree, own, key)
        }
        return Filter([own], list(implied)) if implied else own

    def rule(rel: Rel) -> Rel:
        if not isinstance(rel, Join) or rel.is_lateral:
            return rel
        return rel.over(side(rel, 0), side(rel, 1))

    return tree.rewritten(rule)


def _exclusions(tree: Tree, rel: Rel, key: Expr) -> Iterator[Expr]:
    """Tests by `<>` or NOT IN that this column of the relation passes wherever it is not null."""
    if key not in rel.columns:
        return
    if isinstance(rel, Filter):
        for test in rel.conditions:
            inner, names = (
                (test.args[0], ["IN"]) if test.name == "NOT" else (test, ["<>", "NOT IN"])
            )
            is_exclusion = inner.name in names and inner.args[0] == key
            if is_exclusion and all(arg.name == "constant" for arg in inner.args[1:]):
                yield test
    if isinstance(rel, Filter | Aggregate | Window | Join):
        for below in rel.inputs:
            yield from _exclusions(tree, below, key)
    elif isinstance(rel, Project | Shared):
        source = rel.items[key] if isinstance(rel, Project) else rel.names[key]
        below = rel.inputs[0] if isinstance(rel, Project) else tree.ctes[rel.cte]
        yield from (test.given({source: key}) for test in _exclusions(tree, below, source))
