"""A small answer that only picks, divides, sorts and cuts its groups, made with no statement.

To plan a statement takes DuckDB longer than all the rest of such a finish. Wherever Arrow might
give other bits or another order, the answer is left to DuckDB.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from functools import cache
from typing import cast

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.fold.rollup import group_types
from foresum.model.plan import Order, Plan
from foresum.model.shortcuts import PLAIN
from foresum.model.sql.types import INTEGERS

MOST_GROUPS = 10_000
"""With more, DuckDB's top N is quicker than a whole sort."""
_TYPES = INTEGERS - {"UHUGEINT"} | {"DOUBLE", "VARCHAR", "BOOLEAN", "DATE", "TIMESTAMP"}
_OTHER_TYPES = re.compile(r"DECIMAL\(\d+,\d+\)|TIMESTAMP WITH TIME ZONE")
_EXACT_POWERS = 22
"""Of ten, that a double holds."""
_RATIO = re.compile(r"\((\w+) / (\w+)\)")


Fields = dict[str, pa.Field]
"""By what an engine is asked to recall."""
_TOTALS = "count", "sum", "avg", "min", "max"


class _NotPlain(Exception):
    pass


def plain_rows(engine: Engine, plan: Plan, groups: pa.Table, sizes: list[str]) -> pa.Table | None:
    """The outputs, and then the columns `sizes` as doubles. None if it takes a statement."""
    if len(groups) <= MOST_GROUPS and PLAIN.applies_to(plan):
        with suppress(_NotPlain, pa.ArrowInvalid):
            return _rows(engine, plan, groups, sizes)
    return None


def fields_of(engine: Engine, plan: Plan) -> Fields:
    """All that finishing the plan will ask an engine. None are given unless that is likely."""
    types = group_types(plan) | {f"a{i}": each.type for i, each in enumerate(plan.aggregates)}
    values = [output.sql for output in plan.outputs] + [term.sql for term in plan.order]
    is_picked = all(sql in types or _RATIO.fullmatch(sql) for sql in values)
    is_total = all(each.function in _TOTALS for each in plan.aggregates)
    if types and is_picked and is_total and not (plan.listing or plan.grouping_sets):
        with suppress(_NotPlain):
            kinds = {*types.values(), "DOUBLE"} if PLAIN.applies_to(plan) else ()
            return {_question(kind): _field(engine, kind) for kind in kinds}
    return {}


def _rows(engine: Engine, plan: Plan, groups: pa.Table, sizes: list[str]) -> pa.Table:
    keys = group_types(plan)
    types = keys | {f"a{i}": each.type for i, each in enumerate(plan.aggregates)}

    @cache
    def value(sql: str) -> pa.ChunkedArray:
        if sql in types:
            if groups[sql].type != _field(engine, types[sql]).type:
                raise _NotPlain
            return groups[sql]
        names = ratio.groups() if (ratio := _RATIO.fullmatch(sql)) else ()
        if not names or any(types.get(name) not in (*INTEGERS, "DOUBLE") for name in names):
            raise _NotPlain
        return _quotient(*map(value, names))

    columns = [value(output.sql) for output in plan.outputs]
    fields = [
        _field(engine, types.get(output.sql, "DOUBLE")).with_name(f"v{i}")
        for i, output in enumerate(plan.outputs)
    ]
    for name in sizes:
        columns.append(_doubles(value(name) if name in types else groups[name]))
        fields.append(pa.field(f"size_{name}", pa.float64()))
    terms = [*plan.order, *(Order(name, False, False) for name in keys)] if keys else []
    order = _order(terms, [value(term.sql) for term in terms]) if terms else np.arange(len(groups))
    return pa.table(columns, schema=pa.schema(fields)).take(order[plan.offset :][: plan.limit])


def _field(engine: Engine, kind: str) -> pa.Field:
    """As a statement would give it."""
    if not (kind in _TYPES or _OTHER_TYPES.fullmatch(kind)):
        raise _NotPlain
    sql = f"SELECT CAST(NULL AS {kind})"
    return engine.recall([_question(kind)], lambda _: [engine.query(sql).field(0)])[0]


def _question(kind: str) -> str:
    return f"the field of {kind}"


def _doubles(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """The casts raise if its digits, as a whole number, are more than a double holds."""
    if pa.types.is_decimal128(column.type):
        if column.type.scale > _EXACT_POWERS:
            raise _NotPlain
        digits = column.combine_chunks().view(pa.decimal128(38, 0))
        return pc.divide(_doubles(digits.cast(pa.int64())), float(10**column.type.scale))
    return column.cast(pa.float64())


def _quotient(above: pa.ChunkedArray, below: pa.ChunkedArray) -> pa.ChunkedArray:
    quotient = pc.divide(_doubles(above), _doubles(below))
    if not np.isfinite(quotient.drop_null().to_numpy()).all():
        raise _NotPlain
    return quotient


def _order(terms: list[Order], columns: list[pa.ChunkedArray]) -> np.ndarray:
    for column in columns:
        if column.type == pa.float64():
            values = column.drop_null().to_numpy()
            if np.isnan(values).any() or np.signbit(values[values == 0]).any():
                raise _NotPlain
    ways = [
        (
            str(place),
            "descending" if term.descending else "ascending",
            "at_start" if term.nulls_first else "at_end",
        )
        for place, term in enumerate(terms)
    ]
    return np.asarray(pc.sort_indices(pa.table(columns, [way[0] for way in ways]), ways))


class _NoEngine:
    def __init__(self, fields: Fields) -> None:
        self._fields = fields

    def use_time_zone(self, _: str) -> None:
        """The fields are those of the job's own."""

    def recall(self, questions: Sequence[str], _: object) -> list[pa.Field]:
        return [self._fields[question] for question in questions]


def no_engine(fields: Fields | None = None) -> Engine:
    """A stand-in for a process that may run no SQL. It raises if asked for more than types."""
    return cast(Engine, _NoEngine(fields or {}))
