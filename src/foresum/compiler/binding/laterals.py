"""Undo DuckDB's rewrite of a lateral `unnest`, which would cost three exchanges.

DuckDB puts the outer rows in a CTE, unnests their distinct values, and joins those back to the
rows. Where only row-by-row steps follow the distinct values, they can follow the rows instead.
"""

from dataclasses import replace
from typing import NamedTuple

from foresum.compiler.expressions import Expr, compared
from foresum.compiler.tree import (
    NULL_SAFE,
    Aggregate,
    Filter,
    Join,
    Project,
    Rel,
    Unnest,
    Window,
    adding,
)


class Use(NamedTuple):
    """One use of a CTE."""

    cte: int
    columns: list[Expr]
    identities: list[int]
    """The places of columns in which no two rows are equal."""


def identities(rel: Rel, columns: list[Expr]) -> list[int]:
    """The places of those of its columns that number a relation's rows."""
    while isinstance(rel, Project | Filter):
        rel = rel.inputs[0]
    if not isinstance(rel, Window) or rel.partition:
        return []
    numbers = [c for c, call in rel.calls.items() if call.name == "row_number" and not call.order]
    return [i for i, column in enumerate(columns) if column in numbers]


def without_join(join: Join, uses: dict[Rel, Use]) -> Rel:
    """Steps over one side that give the same rows, if there are any, or else the join."""
    if join.kind in ("INNER", "LEFT") and not join.is_asof:
        for side in range(1 + (join.kind == "INNER")):
            if found := _over_side(join, side, uses):
                return found
    return join


def _over_side(join: Join, side: int, uses: dict[Rel, Use]) -> Rel | None:
    rows, distinct, steps = join.inputs[side], join.inputs[1 - side], list[Rel]()
    while isinstance(distinct, Project | Filter | Unnest):
        steps.insert(0, distinct)
        distinct = distinct.inputs[0]
    if not isinstance(distinct, Aggregate) or distinct.calls or distinct.sets:
        return None
    ours = _use_in(rows, uses, (Project, Filter, Unnest))
    theirs = _use_in(distinct.inputs[0], uses, (Project,))
    if not (ours and theirs and ours.cte == theirs.cte):
        return None
    twins = dict(zip(theirs.columns, ours.columns, strict=True))
    if distinct.groupings or any(twins.get(key) not in rows.columns for key in distinct.keys):
        return None
    matched, rest = set(), list(join.rest)
    for pair in join.pairs:
        own, key = (pair.right, pair.left) if side else (pair.left, pair.right)
        if pair.operator == NULL_SAFE and twins.get(key) == own:
            matched.add(key)
        else:
            rest.append(compared(*pair))
    if matched != set(distinct.keys) and matched.isdisjoint(
        theirs.columns[i] for i in theirs.identities
    ):
        return None
    if join.kind == "LEFT" and (rest or not (steps := _padded(steps))):
        return None
    result = adding(rows, {key: twins[key] for key in distinct.keys})
    for step in steps:
        if isinstance(step, Project):
            result = Project([result], {column: column for column in rows.columns} | step.items)
        else:
            result = step.over(result)
    return Filter([result], rest) if rest else result


def _use_in(rel: Rel, uses: dict[Rel, Use], beneath: tuple[type, ...]) -> Use | None:
    """The use of a CTE that lies beneath only such operators."""
    while rel not in uses and isinstance(rel, beneath):
        rel = rel.inputs[0]
    return uses.get(rel)


def _padded(steps: list[Rel]) -> list[Rel]:
    """The steps, so changed that an empty list gives one null. None, unless they only unnest."""
    if not steps or not all(isinstance(step, Project) for step in steps[:-1]):
        return []
    if not isinstance(last := steps[-1], Unnest) or last.position:
        return []
    form = "(CASE WHEN len({0}) > 0 THEN {0} ELSE [NULL] END)"
    lists = {column: Expr(form, x.type, (x,)) for column, x in last.lists.items()}
    return [*steps[:-1], replace(last, lists=lists)]
