"""In which chunks one value of a time can stand for a whole bucket of them.

A *term* reads a ranged column, in a way that `sql.ends` lists: it compares the column with a
constant, and so changes once, or it cuts the time to a unit such as an hour. DuckDB evaluates the
terms at both ends of every chunk and of every such unit, so that any change shows between two
neighbouring points. A chunk suits buckets of some width if all its changes fall on their edges.
"""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.synopses.rollup import UNITS, WHOLE
from foresum.model.table import Column
from foresum.sql import Expr
from foresum.sql.expressions.ends import DAY, ZONE_STEP, Grains, only_column, thresholds
from foresum.sql.pruning.cutoffs import Cutoff, cutoff_of
from foresum.sql.pruning.span import Flags
from foresum.sql.pruning.summary import Summaries, serial_of
from foresum.synopses.rollups.layout import is_time

Integers = npt.NDArray[np.int64]
Numbers = npt.NDArray[np.int32]

HOUR, MOST_HOURS = 3600, 20_000
"""A table that spans more is cut into days, if its terms allow that."""
MOST_STEPS = 100_000
"""Chunks that lie further from the middle of the table are scanned."""
FEW_FLAWS = 4
WIDTHS = (*UNITS, WHOLE)
TICKS = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


class Term(NamedTuple):
    sql: str
    grain: int
    """It is constant between multiples of so many seconds. With 0, it changes once at most."""
    cutoff: Cutoff | None = None
    """Where it changes, if that is known without asking DuckDB."""


def terms_of(engine: Engine, trees: list[Expr], column: Column, zone: str) -> list[Term] | None:
    """None if the trees read the column in any other way."""
    grains, found, stack = Grains(engine, {column.name: column.type}, zone), [], list(trees)
    while stack:
        x = stack.pop()
        if only_column(x) == column.name:
            if comparisons := thresholds(x, column.type, zone):
                found += [Term(c.sql, 0, cutoff_of(c, column.type, zone)) for c in comparisons]
                continue
            if is_time(column.type) and (grain := grains.of(x)):
                found.append(Term(x.sql, grain))
                continue
            if x.is_column():
                return None
        stack += x.args
    return found


def stretches(
    engine: Engine, known: Summaries, name: str, terms: list[Term], zone: str
) -> dict[int, Numbers]:
    """By width and chunk, a number if all the terms are constant within each such bucket, or -1.

    Chunks that have the same number suit those buckets together, as well as apart.
    """
    question = f"buckets of {name} {known.types[name]} in {known.serial} for {sorted(terms)}"
    (found,) = engine.recall([question], lambda _: [_stretches(engine, known, name, terms, zone)])
    return dict(zip(WIDTHS, found, strict=True))


class _Grid(NamedTuple):
    """The points at which the terms are evaluated. It is the same for all jobs."""

    points: pa.Table
    chunks: Integers
    ends: Numbers
    """These two are the places of the chunks that it covers, and of their first and last points."""
    edges: dict[int, Flags]
    """By width, whether a bucket begins just between each point and the next."""


def _stretches(
    engine: Engine, known: Summaries, name: str, terms: list[Term], zone: str
) -> Numbers:
    numbers = np.full((len(WIDTHS), len(known.table)), -1, np.int32)
    grain = math.gcd(ZONE_STEP if zone != "UTC" else 0, *(term.grain for term in terms))
    if (grid := known.kept(("grid", name, grain), lambda: _grid(known, name, grain))) is None:
        return numbers
    try:
        changed = _changes(engine, grid, Column(name, known.types[name]), terms)
    except (QueryError, pa.ArrowException):  # such as a term that fails outside its CASE
        return numbers
    covered = grid.chunks if len(grid.chunks) < len(known.table) else slice(None)
    for row, width in zip(numbers, WIDTHS, strict=True):
        flaws = changed[~grid.edges[width][changed]] if width in grid.edges else changed
        first, last = _flaws_before(flaws, grid)
        first[first != last] = -1
        row[covered] = first
    nullable = known.kept(("span", name), lambda: known.span(name)).nullable
    numbers[-1, nullable] = -1  # null is a bucket of its own
    return numbers


def _changes(engine: Engine, grid: _Grid, column: Column, terms: list[Term]) -> Integers:
    """The places of the points after which some term changes, in order."""
    points, is_changed = grid.points[0].chunk(0), np.zeros(len(grid.points) + 1, np.bool_)
    is_in_micros, asked = getattr(points.type, "unit", "") == "us", set()
    for term in terms:
        if term.cutoff and is_in_micros:
            is_changed[points.view(pa.int64()).to_numpy().searchsorted(term.cutoff.micros)] = True
        else:
            asked.add(term.sql)
    if asked:
        selected = ", ".join(f"{sql} AS x{i}" for i, sql in enumerate(sorted(asked)))
        rows = f"SELECT CAST(value AS {column.type}) AS {quote(column.name)} FROM _points"
        sql = f"SELECT {selected} FROM ({rows}) AS t"

        def ask(_: object) -> list[Integers]:
            found = engine.query(sql, _points=grid.points).columns
            changes = [pc.not_equal(x[1:], x[:-1]).fill_null(True).to_numpy() for x in found]
            return [np.flatnonzero(np.logical_or.reduce(changes))]

        is_changed[engine.recall([f"{sql} of {serial_of(grid.points)}"], ask)[0] + 1] = True
    return np.flatnonzero(is_changed[1:-1])


def _flaws_before(flaws: Integers, grid: _Grid) -> Numbers:
    """How many of them come before the first point of each chunk, and before its last."""
    if len(flaws) > FEW_FLAWS:
        lengths = np.diff(flaws, prepend=-1, append=len(grid.points) - 1)
        return np.repeat(np.arange(len(lengths), dtype=np.int32), lengths).take(grid.ends)
    counts = np.zeros_like(grid.ends)
    for flaw in flaws.tolist():
        counts += grid.ends > flaw
    return counts


def _grid(known: Summaries, name: str, grain: int) -> _Grid | None:
    least, most = known.name("min", name), known.name("max", name)
    if not (least and most):
        return None
    kind = known.table[least].type
    low, high = (
        known.table[end].cast(pa.int64()).fill_null(2**62).to_numpy() for end in (least, most)
    )
    at = np.flatnonzero((low > -(2**62)) & (high < 2**62))
    if not len(at):
        return None
    ticks, edges = TICKS[kind.unit] if pa.types.is_timestamp(kind) else 0, np.zeros(0, np.int64)
    if ticks:
        is_long = high[at].max() // ticks - low[at].min() // ticks > MOST_HOURS * HOUR
        step = ticks * math.gcd(DAY if is_long else HOUR, grain)
        middle = int(np.median(high[at] // step))
        at = at[np.maximum(middle - low[at] // step, high[at] // step - middle) < MOST_STEPS // 2]
        if not len(at):
            return None
        edges = np.arange(low[at].min() // step + 1, high[at].max() // step + 1) * step
    points = np.sort(np.concatenate([low[at], high[at], edges, edges - 1]))
    points = points[np.append(True, points[1:] != points[:-1])]
    is_next = np.diff(points) == 1
    begins = {width: is_next & (points[1:] % (width * ticks) == 0) for width in UNITS if ticks}
    ends = np.searchsorted(points, [low[at], high[at]]).astype(np.int32)
    return _Grid(pa.table({"value": pa.array(points).cast(kind)}), at, ends, begins)
