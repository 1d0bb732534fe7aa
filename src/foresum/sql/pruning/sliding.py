"""Parts a filter into its window of time, which may slide from one run to the next, and the rest.

A window is made of conditions that compare one column, or its date, to fixed times. They cannot
fail, and in a chunk that lies wholly inside them they hold for every row. So what such a chunk adds
to the groups does not depend on the window.
"""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.plan import Plan
from foresum.model.sql.macros import WHOLE_MICROS
from foresum.model.sql.types import INTEGERS, is_moment
from foresum.model.table import Layout
from foresum.sql.expressions.expression import BETWEEN, Expr, conjuncts
from foresum.sql.expressions.fallible import partition
from foresum.sql.expressions.read import read_expressions
from foresum.sql.pruning.probe import probe
from foresum.sql.pruning.span import Flags, Floats
from foresum.sql.pruning.summary import Summaries

_RANGES = {"<", "<=", ">", ">=", BETWEEN}
_ROUNDINGS = {"date", "date_trunc", "datetrunc", WHOLE_MICROS}
"""None of these makes a null of a value."""


class Window(NamedTuple):
    conditions: list[Expr]
    rest: str
    """Equal for filters that are the same but for their windows."""

    @property
    def text(self) -> str:
        return " AND ".join(condition.sql for condition in self.conditions)


def window_of(engine: Engine, plan: Plan, layout: Layout) -> Window:
    if plan.filter is None:
        return Window([], "")
    types = {column.name: column.type for column in layout.columns}
    every = conjuncts(read_expressions(engine, [plan.filter])[0])
    window = partition([c for c in every if _is_bound(c, types)], types)[0]
    return Window(window, " AND ".join("?" if c in window else c.sql for c in every))


def inside(
    engine: Engine, window: Window, zone: str, layout: Layout, summaries: pa.Table
) -> tuple[Flags, Floats]:
    """By chunk: whether all its rows are proved to be in the window, and when the first is."""
    known, conditions = Summaries(layout, summaries), window.conditions
    may = probe(
        engine, known, [(c, outcome) for c in conditions for outcome in (True, False)], zone
    )
    is_inside = np.ones(len(summaries), bool)
    for condition in conditions:
        if (condition, True) not in may or (condition, False) not in may:
            is_inside[:] = False
        else:
            has_nulls = known.span(next(condition.columns())).nullable
            is_inside &= may[condition, True] & ~may[condition, False] & ~np.asarray(has_nulls)
    name = next(conditions[0].columns())
    span = known.seconds(name) if is_moment(known.types[name]) else known.span(name)
    return is_inside, np.broadcast_to(span.low, len(summaries))


def _is_bound(condition: Expr, types: dict[str, str]) -> bool:
    terms = [arg for arg in condition.args if arg.find("name", "subquery")]
    if condition.text not in _RANGES or len(terms) != 1:
        return False
    term = terms[0]
    while not term.is_column():
        inner = [arg for arg in term.args if arg.find("name", "subquery")]
        if len(inner) != 1 or not (term.kind == "cast" or term.text in _ROUNDINGS):
            return False
        term = inner[0]
    kind = types[term.text]
    return is_moment(kind) or (kind in INTEGERS and "TIMESTAMP" in condition.sql)
