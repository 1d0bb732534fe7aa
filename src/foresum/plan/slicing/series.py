"""Whether a query is a series, and what tells which rows it can have.

Every row of a series is a headline row, so a slice must show that it has missed none. It can if
each key is a function of one stored column, as that column's summaries and filter then list them.
"""

from collections.abc import Container
from typing import NamedTuple

from foresum.model.types import is_moment
from foresum.plan.expressions import Expr
from foresum.plan.tree import (
    Aggregate,
    Filter,
    Join,
    Project,
    Scan,
    SetOperation,
    Shared,
    Tree,
)


class Origin(NamedTuple):
    """Every value of a group key is `key` of some row of a table that meets the `conditions`."""

    table: str
    column: str
    key: str
    conditions: list[str]
    """These two are SQL in which that column has another name."""


def origin_of(tree: Tree, key: Expr, name: str, large: Container[str]) -> Origin | None:
    """The SQL calls the column `t."name"`. A key that an outer join may pad has no origin."""
    sources, padded, stored = dict[Expr, Expr](), set[Expr](), dict[Expr, tuple[str, str]]()
    conditions = list[Expr]()
    for rel in tree.walk():
        match rel:
            case Scan() if rel.table in large:
                stored |= {column: (rel.table, own) for column, own in rel.names.items()}
            case Project():
                sources |= {column: x for column, x in rel.items.items() if column != x}
            case Shared():
                sources |= rel.names
            case Aggregate(keys=[_, *_], sets=None):
                picks = ((c, x) for c, x in rel.calls.items() if x.name in ("min", "max"))
                sources |= {c: x.args[0] for c, x in picks if not (x.filter or x.args[1:])}
            case Aggregate():
                padded.update(rel.keys)
            case Filter(inputs=[Scan()]):
                conditions += rel.conditions
            case Join():
                sides = {"LEFT": [1], "SINGLE": [1], "RIGHT": [0], "FULL": [0, 1]}.get(rel.kind, [])
                padded.update(*(rel.inputs[side].columns for side in sides))

    def traced(x: Expr) -> Expr:
        if x in padded:
            return Expr("padded", x.type, name="column")
        return traced(sources[x]) if x in sources else x.map(traced)

    columns = _columns_of(value := traced(key))
    if len(columns) != 1 or (column := min(columns, key=str)) not in stored:
        return None
    named = {column: Expr(f't."{name}"', column.type)}
    own = [x.given(named).sql for x in conditions if _columns_of(x) == columns]
    return Origin(*stored[column], value.given(named).sql, own)


def _columns_of(x: Expr) -> set[Expr]:
    return {part for part in x.walk() if part.is_column}


def is_series(tree: Tree, keys: list[Expr]) -> bool:
    """Whether the keys are time buckets or listed values. An age, of two times, is no bucket."""
    sources, conditions = dict[Expr, Expr](), list[Expr]()
    for rel in tree.walk():
        match rel:
            case Project():
                sources |= rel.items
            case Shared():
                sources |= rel.names
            case SetOperation():
                sources.update(zip(rel.outputs, rel.arms[0], strict=True))
            case Filter():
                conditions += rel.conditions
            case Join():
                conditions += rel.rest

    def source(x: Expr) -> Expr:
        while sources.get(x, x) != x:
            x = sources[x]
        return x

    listed = {source(term) for each in conditions for term in _listed(each)}

    def is_fixed(key: Expr) -> bool:
        left, seen, times = [key], set(listed), 0
        while left:
            if (x := source(left.pop())) in seen:
                continue
            seen.add(x)
            if is_moment(x.type):
                times += not _is_constant(x)
            elif x.is_column:
                return False
            else:
                left += x.args
        return times < 2

    return bool(keys) and all(map(is_fixed, keys))


def _listed(condition: Expr) -> set[Expr]:
    """The terms that must equal one of some constants, for `condition` to be true."""
    if condition.name in ("AND", "OR"):
        join = set.union if condition.name == "AND" else set.intersection
        return join(*map(_listed, condition.args))
    terms = {x for x in condition.args if not _is_constant(x)}
    is_list = condition.name.endswith(("contains", "_has"))
    is_list |= condition.name in ("=", "IN", "IS NULL", "IS NOT DISTINCT FROM")
    return terms if is_list and len(terms) == 1 else set()


def _is_constant(x: Expr) -> bool:
    return not any(part.is_column for part in x.walk())
