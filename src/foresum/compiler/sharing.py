"""Rewrites after which fewer CTEs are shared, so that more queries are a single leaf."""

from collections import Counter
from dataclasses import replace
from math import inf

from foresum.compiler.expressions import Expr, Frame, columns_in
from foresum.compiler.tree import Aggregate, Filter, Project, Rel, Shared, Subquery, Tree, Window

_TOTALS = ("sum", "avg", "min", "max", "count")
_PEERS = Frame("RANGE", Expr("UNBOUNDED PRECEDING", ""), Expr("CURRENT ROW", ""))


def with_totals_as_windows(tree: Tree) -> Tree:
    """`SELECT x / (SELECT sum(x) FROM c) FROM c` becomes `SELECT x / sum(x) OVER () FROM c`.

    The first reads its aggregation twice, so it could only be answered at the end. The second keeps
    one row for each group, and has early bounds. The tree must not have been trimmed.
    """
    filters = (rel for rel in tree.walk() if isinstance(rel, Filter)) if tree.ctes else ()
    tested = set(columns_in(x for rel in filters for x in rel.conditions))

    def rule(rel: Rel) -> Rel:
        match rel:
            case Subquery(
                inputs=[
                    rows,
                    Project(inputs=[Aggregate(inputs=[Shared() as again]) as total]) as item,
                ],
                value=Expr() as value,
            ) if not (total.keys or total.sets or rel.column in tested):
                use, call = _all_rows(rows), total.calls.get(item.items[value])
            case _:
                return rel
        if not (use and call and use.cte == again.cte and call.name in _TOTALS) or call.filter:
            return rel
        if not (len(call.args) == 1 and call.args[0].is_column and tree.reads_large(use)):
            return rel
        own = {x: column for column, x in use.names.items()}
        call = replace(call, args=(own[again.names[call.args[0]]],), order=(), frame=_PEERS)
        return Window([rows], {rel.column: call}, (), ())

    return tree.rewritten(rule) if tree.ctes else tree


def _all_rows(rel: Rel) -> Shared | None:
    while isinstance(rel, Subquery | Window):
        rel = rel.inputs[0]
    return rel if isinstance(rel, Shared) else None


def inlined(tree: Tree, most_uses: float = inf) -> Tree:
    """Each CTE that is used at most so often stands in the place of its uses."""
    tree = tree.under(tree.root)
    uses = Counter(rel.cte for rel in tree.walk() if isinstance(rel, Shared))

    def rule(rel: Rel) -> Rel:
        if isinstance(rel, Shared) and uses[rel.cte] <= most_uses:
            return Project([tree.ctes[rel.cte].rewritten(rule)], rel.names)
        return rel

    shared = {number: rel for number, rel in tree.ctes.items() if uses[number] > most_uses}
    return replace(tree, ctes=shared).rewritten(rule) if tree.ctes else tree
