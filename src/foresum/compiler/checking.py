"""What must hold of a tree after each rewrite, so that a rule's mistake is never an answer."""

from collections.abc import Callable, Iterable
from functools import wraps

from foresum.compiler.determinism.order import sort_term
from foresum.compiler.expressions import Call, Expr, columns_in
from foresum.compiler.tree import (
    Aggregate,
    Join,
    Outer,
    Project,
    Rel,
    Shared,
    Subquery,
    Tree,
    Window,
    outer_columns,
)

_MIND_THEIR_ORDER = ("list", "string_agg", "first", "last", "any_value", "mode")


class Unsound(AssertionError):
    """A rewrite has changed what its query means. It is a fault of ours, and not of the query."""


def require(holds: object, fault: str) -> None:
    if not holds:
        raise Unsound(fault)


def everywhere(rule: Callable[[Rel], Rel]) -> Callable[[Tree], Tree]:
    """The rewrite that applies a rule to each operator."""
    return wraps(getattr(rule, "func", rule))(lambda tree: tree.rewritten(rule))


def through(tree: Tree, *rewrites: Callable[[Tree], Tree]) -> Tree:
    """The tree after each of these in turn. Each result is checked."""
    types, unlike = [column.type for column in tree.root.columns], _mistyped(tree)
    outer = set(outer_columns(tree.root))
    for rewrite in rewrites:
        if (after := rewrite(tree)) is tree:
            continue
        tree, name = after, getattr(rewrite, "func", rewrite).__name__
        require([c.type for c in tree.root.columns] == types, f"{name} changed the answer's types")
        require(_mistyped(tree) <= unlike, f"{name} changed a column's type")
        require(all(_has_its_columns(tree, rel) for rel in tree.walk()), f"{name} lost a column")
        require(outer.issuperset(outer_columns(tree.root)), f"{name} lost an outer column")
    return tree


def check_lowered(call: Call, values: Iterable[Expr], calls: list[Call]) -> None:
    """The values and calls that have taken a call's place must use all that it was given."""
    used = {p for x in (*values, *(x for each in calls for x in each.reads)) for p in x.walk()}
    given = (*call.args, *filter(None, [call.filter]))
    require(used.issuperset(given), f"{call.name} lost an argument")
    for key in call.order if call.name in _MIND_THEIR_ORDER else ():
        is_first = key == next(each for each in call.order if each.value == key.value)
        is_kept = any(key in each.order for each in calls) or sort_term(key) in used
        require(is_kept or not is_first, f"{call.name} lost a sort key")


def _mistyped(tree: Tree) -> set[tuple[str, str]]:
    """Each type of a column whose value has another, with that one."""
    pairs: list[tuple[Expr, Expr | Call]] = []
    for rel in tree.walk():
        if isinstance(rel, Aggregate | Window):
            pairs += rel.calls.items()
        elif isinstance(rel, Project | Outer):
            pairs += rel.items.items()
    return {(column.type, x.type) for column, x in pairs if column.type != x.type}


def _has_its_columns(tree: Tree, rel: Rel) -> bool:
    if isinstance(rel, Shared):
        return set(rel.names.values()) <= set(tree.ctes[rel.cte].columns)
    offered = {column for each in rel.inputs for column in each.columns}
    if isinstance(rel, Subquery) or (isinstance(rel, Join) and rel.is_lateral):
        offered.update(outer_columns(rel))
    return offered.issuperset(columns_in(rel.reads))
