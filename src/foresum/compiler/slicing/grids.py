"""Which rows a series can have if a key is made of several columns, as a cohort's age is.

The summaries list the values of each part, such as the day of a visit and that of a first visit.
The series can have a row only for a combination of those that passes the query's conditions.
"""

from collections.abc import Iterator
from functools import reduce
from typing import NamedTuple

from foresum.compiler.expressions import Expr, columns_in
from foresum.compiler.slicing.series import PADDED, Origin, Tracer
from foresum.compiler.tree import Aggregate, Filter, Join, Project, Rel, Sort, Window
from foresum.model.plan import Key


class Grid(NamedTuple):
    origins: dict[str, Origin]
    parts: tuple[Key, ...]
    """One for each of `origins`."""
    sql: str
    """It gives the keys `k{i}`. It reads a table for each part, whose one column has its name."""


def grid_of(tracer: Tracer, rows: Rel, keys: list[Expr]) -> Grid | None:
    """Gives None unless each key is made of parts that each come from one stored column."""
    steps, parts = list(_steps(rows)), dict[Expr, tuple[str, Origin]]()
    projections = [each.items for each in steps if isinstance(each, Project)]

    def by_parts(x: Expr, may_add: bool) -> Expr:
        name = f"d{len(parts)}"
        if may_add and x not in parts and (origin := tracer.origin_of(x, name)):
            parts[x] = name, origin
        return Expr(parts[x][0], x.type) if x in parts else x.map(lambda a: by_parts(a, may_add))

    values = [by_parts(reduce(Expr.given, projections, key), True) for key in keys]
    if columns_in(values) or not parts:
        return None
    conditions = [x for each in steps if isinstance(each, Filter) for x in each.conditions]
    inner = (each for each in steps if isinstance(each, Join) and each.kind == "INNER")
    conditions += (x for each in inner for x in each.conditions)
    tests = (by_parts(reduce(Expr.given, projections, x), False) for x in conditions)
    where = " AND ".join(x.sql for x in tests if not columns_in([x])) or "true"
    items, origins = (f"{x.sql} AS k{i}" for i, x in enumerate(values)), dict(parts.values())
    return Grid(
        origins,
        tuple(Key(origin.key, x.type) for x, (_, origin) in parts.items()),
        f"SELECT {', '.join(items)} FROM {', '.join(origins)} WHERE {where}",
    )


def _steps(rel: Rel) -> Iterator[Rel]:
    """Gives, from the top down, the operators that each of the relation's rows has come through."""
    yield rel
    match rel:
        case Project() | Filter() | Sort() | Window() | Aggregate(keys=[_, *_], sets=None):
            yield from _steps(rel.inputs[0])
        case Join():
            for side in (0,) if rel.kind in ("SEMI", "ANTI", "MARK") else (0, 1):
                if side not in PADDED.get(rel.kind, ()):
                    yield from _steps(rel.inputs[side])
