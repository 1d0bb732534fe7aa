"""Drop the columns that nothing reads, so no exchange carries them and no tie turns on them."""

from collections import defaultdict
from dataclasses import replace
from typing import TypeVar

from foresum.compiler.expressions import Expr, columns_in
from foresum.compiler.tree import (
    Aggregate,
    Outer,
    Project,
    Rel,
    Scan,
    SetOperation,
    Shared,
    Subquery,
    Tree,
    Unnest,
    Values,
    Window,
    keeping,
)

T = TypeVar("T")


def trim(tree: Tree) -> Tree:
    """A CTE keeps the columns that any of its uses reads."""
    used: defaultdict[int, set[Expr]] = defaultdict(set)
    root, ctes = _trimmed(tree.root, set(tree.root.columns), used), {}
    for number, rel in reversed(tree.ctes.items()):
        if number in used:
            ctes[number] = keeping(_trimmed(rel, used[number], used), used[number])
    return replace(tree, root=root, ctes=dict(reversed(ctes.items())))


def _trimmed(rel: Rel, needed: set[Expr], used: defaultdict[int, set[Expr]]) -> Rel:
    def kept(items: dict[Expr, T]) -> dict[Expr, T]:
        return {column: x for column, x in items.items() if column in needed}

    def narrowed(outputs: list[Expr], rows: list[list[Expr]]) -> list[list[Expr]]:
        return [[x for c, x in zip(outputs, row, strict=True) if c in needed] for row in rows]

    if isinstance(rel, Scan | Unnest) and rel.position not in needed:
        rel = replace(rel, position=None)
    match rel:
        case Scan():
            is_by_chunk = rel.is_by_chunk and bool(rel.position)
            return replace(rel, names=kept(rel.names), is_by_chunk=is_by_chunk)
        case Shared():
            used[rel.cte].update(kept(rel.names).values())
            return replace(rel, names=kept(rel.names))
        case Values():
            outputs, *rows = narrowed(rel.outputs, [rel.outputs, *rel.rows])
            return Values([], outputs, rows)
        case Outer():
            return replace(rel, items=kept(rel.items))
        case Subquery() if rel.column not in needed:
            return _trimmed(rel.inputs[0], needed, used)
        case Project():
            rel = replace(rel, items=kept(rel.items))
        case Window() if not kept(rel.calls):
            return _trimmed(rel.inputs[0], needed, used)
        case Window() | Aggregate():
            rel = replace(rel, calls=kept(rel.calls))
        case SetOperation(operator="UNION ALL"):
            outputs, *arms = narrowed(rel.outputs, [rel.outputs, *rel.arms])
            rel = replace(rel, outputs=outputs, arms=arms)
    below = needed.union(columns_in(rel.reads))
    inputs = [_trimmed(each, below, used) for each in rel.inputs]
    if isinstance(rel, Project):
        return rel.over(*inputs)
    return rel.over(*(keeping(each, below) for each in inputs))
