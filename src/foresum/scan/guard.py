"""A row can fail a scan only if no part of the filter excludes it.

Whether DuckDB evaluates a failing cast on such a row depends on how it orders the conditions, and
on the statistics of the files in the batch. Pruning and fusing would then decide whether the query
fails. So after a value has raised an error, the scan is tried again with those rows left out first.
"""

from collections.abc import Callable
from functools import partial, wraps
from typing import Concatenate, ParamSpec, TypeVar

import duckdb
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.plan import Plan
from foresum.model.table import Layout
from foresum.sql.expressions.expression import conjoin, conjuncts
from foresum.sql.expressions.read import Reader
from foresum.sql.syntax.parse import parse, unparse

P = ParamSpec("P")
T = TypeVar("T")

_RAISED_BY_VALUES = (
    duckdb.ConversionException,
    duckdb.InvalidInputException,
    duckdb.OutOfRangeException,
)


def sparing_excluded_rows(
    scan: Callable[Concatenate[Engine, Plan, Layout, P], T],
) -> Callable[Concatenate[Engine, Plan, Layout, P], T]:
    @wraps(scan)
    def guarded(
        engine: Engine, plan: Plan, layout: Layout, /, *args: P.args, **kwargs: P.kwargs
    ) -> T:
        try:
            return scan(engine, plan, layout, *args, **kwargs)
        except QueryError as error:
            is_by_value = isinstance(error.__cause__, _RAISED_BY_VALUES)
            if not (is_by_value and (condition := _guarded_filter(engine, plan))):
                raise
        return scan(engine, replace(plan, filter=condition), layout, *args, **kwargs)

    return guarded


def _guarded_filter(engine: Engine, plan: Plan) -> str | None:
    """None if it has one part. DuckDB does not reorder a CASE, and cannot `try` a subquery."""
    tree = parse(engine, f"SELECT {plan.filter or 'true'}")["select_list"][0]
    parts = conjuncts(Reader(partial(unparse, engine)).read(tree))
    if len(parts) == 1:
        return None
    tried = [f"try({p.sql} IS TRUE) IS NOT false" for p in parts if not p.find("subquery")]
    rest = conjoin(part for part in parts if part.find("subquery")).sql
    inner = f"CASE WHEN {rest} THEN {plan.filter} END"
    return f"CASE WHEN {' AND '.join(tried) or 'true'} THEN {inner} END"
