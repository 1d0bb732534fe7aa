"""Whether a query's groups are a series: time buckets, or values that its filter lists.

Whoever asks for a series reads every row of it, however small, so each is a headline row.
"""

from collections.abc import Sequence

from foresum.model.plan import Key
from foresum.model.sql.types import is_moment
from foresum.model.table import Column
from foresum.sql.expressions.expression import Expr, conjuncts

_MEMBERSHIP = {"contains", "list_contains", "array_contains", "list_has", "array_has"}


def is_series(
    trees: Sequence[Expr], keys: Sequence[Key], conditions: list[Expr], columns: list[Column]
) -> bool:
    """`trees` are those of the keys, and `conditions` make up the filter."""
    listed = {term for each in conditions for term in _listed(each)}
    times = {column.name for column in columns if is_moment(column.type)}
    fixed = listed | {
        part for tree in trees for part in tree.walk() if part.is_column() and part.text in times
    }
    return bool(keys) and all(
        is_moment(key.type) or _follows_from(tree, fixed)
        for tree, key in zip(trees, keys, strict=True)
    )


def _listed(condition: Expr) -> set[Expr]:
    """The terms that must equal one of some constants, for `condition` to be true."""
    match condition.kind, condition.text, condition.args:
        case "operator", "AND", _:
            return {term for part in conjuncts(condition) for term in _listed(part)}
        case "operator", "OR", parts:
            return set.intersection(*map(_listed, parts))
        case "operator", "=" | "IS NOT DISTINCT FROM", (a, b):
            return {term for term, other in ((a, b), (b, a)) if not other.find("name")}
        case "operator", "IN" | "IS NULL", (term, *items) if not any(i.find("name") for i in items):
            return {term}
        case "call", name, (items, term) if name in _MEMBERSHIP and not items.find("name"):
            return {term}
        case "subquery", text, (term,) if (
            text.startswith("({} = ANY") and "unnest(" in text.lower()
        ):
            return {term}
    return set()


def _follows_from(x: Expr, terms: set[Expr]) -> bool:
    return x in terms or (x.kind != "name" and all(_follows_from(arg, terms) for arg in x.args))
