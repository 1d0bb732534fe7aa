"""What the loop must do for a plan. A planner translates it once, and sends it to every worker."""

from contextlib import suppress
from functools import lru_cache

from msgspec import Struct

from foresum.engine import Engine
from foresum.model.codec import decode, encode
from foresum.model.errors import QueryError
from foresum.model.plan import Plan
from foresum.model.table import Layout
from foresum.scan.decode import Unsupported
from foresum.scan.kernel.formulas import Formula, formula_of
from foresum.scan.kernel.program import Function, programs_of
from foresum.sql import read_expressions
from foresum.sql.expressions.ends import only_column
from foresum.sql.expressions.expression import conjuncts


class Measure(Struct, frozen=True, array_like=True):
    place: int
    """This is the place of its aggregate in the plan."""
    function: Function
    argument: Formula


class Program(Struct, frozen=True, array_like=True):
    """It is the kernel's own program for the plan, if it `is_whole`.

    Otherwise it has only some of the filter's conditions, and DuckDB gets the rows that meet them.
    """

    conditions: tuple[Formula, ...]
    is_whole: bool = False
    keys: tuple[Formula, ...] = ()
    values: tuple[Formula, ...] = ()
    weighted: frozenset[int] = frozenset()
    measures: tuple[Measure, ...] = ()
    spares_zeros: bool = False
    """Whether `sparing.with_zeros` has found that rows which add zero cannot change a top N."""
    has_few_points: bool = False
    """Whether `sparing.with_points` has found that every row of its series is a headline row."""


def serves(plan: Plan) -> bool:
    """Says whether segments with its columns can count a plan. They keep no row's place."""
    return plan.listing is None or bool(plan.listing.order and not plan.listing.is_by_place)


def translate(engine: Engine, plan: Plan, layout: Layout) -> bytes:
    """Gives a plan's program, which is good for any segments of a table with this layout."""
    if whole := _whole(engine, plan, layout):
        return encode(whole)
    found: list[Formula] = []
    with suppress(QueryError, RecursionError):
        for each in conjuncts(read_expressions(engine, [plan.filter])[0]) if plan.filter else ():
            if (name := only_column(each)) in plan.columns:
                part = Plan(plan.table, (name,), each.sql, (), (), (), time_zone=plan.time_zone)
                found += (_whole(engine, part, layout) or Program(())).conditions
    return encode(Program(tuple(found)))


@lru_cache(maxsize=256)
def program_of(data: bytes) -> Program:
    return decode(data, Program)


def _whole(engine: Engine, plan: Plan, layout: Layout) -> Program | None:
    cache = programs_of(engine)
    if (own := cache.translated(plan, layout)) is None:
        return None
    try:
        return Program(
            tuple(formula_of(node, cache.texts) for node in own.conditions),
            True,
            tuple(formula_of(key.node, cache.texts) for key in own.keys),
            tuple(formula_of(value.node, cache.texts) for value in own.values),
            own.weighted,
            tuple(Measure(i, f, formula_of(x.node, cache.texts)) for i, f, x in own.measures),
        )
    except (Unsupported, RecursionError):
        return None
