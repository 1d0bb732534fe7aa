"""Estimates a query of joins and windows from its totals over some ranges of its key's hash.

The rows below the query's outer aggregation are taken as a table that is dealt by that key, with a
shard for each batch of each range. The estimator of shards then serves as it is.
"""

from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from math import prod
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.compiler.expressions import Expr, escaped, listed
from foresum.compiler.slicing import BATCH_BITS, Core, Outer
from foresum.engine import Engine
from foresum.estimate.formulas import Evaluator
from foresum.estimate.reach import Design
from foresum.estimate.shards.digests import totals_digest
from foresum.estimate.shards.estimator import ShardEstimator
from foresum.estimate.shards.tally import SECOND_LOOK
from foresum.estimate.tally import Scanned, Tally, floats
from foresum.fold import empty
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.snapshot import Answer, Run
from foresum.model.synopses.shards import Extent, Facts, Sharding, Shards, Span, tabulate
from foresum.model.table import Chunk, Column, Layout, Table
from foresum.model.units import units_of
from foresum.sql import key_values

BATCHES = 1 << BATCH_BITS
SMALL_PERIOD = 0.5
"""A period at either end of a series is an edge if it has under this share of the usual rows."""
MOST_COMBINATIONS = 1_000_000


class Totals(NamedTuple):
    """What the rewritten query gave for the light keys in some ranges."""

    ranges: ChunkSet
    rows: pa.Table
    has_heavy: bool = False
    """Whether it also covers the null and heavy keys. Its ranges are then no sample."""
    core: Core | None = None
    """With this it has no ranges, but the whole of each group that is outside these periods."""


class Ends(NamedTuple):
    """What the summaries tell of a whole column. Each end is one value, if it is known."""

    type: str
    min: pa.Array | None
    max: pa.Array | None
    has_nulls: bool


class Outlook(NamedTuple):
    answer: Answer
    more: int
    """So many more ranges would make it ready. Zero says that none would, or that none need to."""
    core: Core | None = None
    """The periods outside this must be counted as well."""


def estimate_slices(
    engine: Engine,
    outer: Outer,
    ends: dict[str, Ends],
    request: Request,
    bits: int,
    slices: list[Totals],
    unread: int,
) -> Outlook:
    """The hash has `2**bits` ranges. So many keys are `unread`, in any range."""
    estimate = partial(_estimate, engine, outer, ends, request, bits, unread)
    named = [each._replace(rows=each.rows.rename_columns(outer.names)) for each in slices]
    found, period = estimate(named), outer.period
    is_open = outer.plan.is_series and not found.answer.ready and not any(x.core for x in slices)
    if period is None or not is_open:
        return found
    core = _core_of(pa.concat_tables(each.rows for each in named if not each.has_heavy), period)
    if not (core and core.fits(outer.plan.keys[period].type)):
        return found
    core = core if outer.has_last_edge else Core(core.first, None)
    # This trial takes the edges for empty, so it must not be shown.
    trial = estimate([*named, Totals(ChunkSet(), named[0].rows[:0], core=core)])
    is_cheaper = not found.more or found.more > 2 * trial.more + sum(len(x.ranges) for x in slices)
    if (trial.answer.ready or trial.more) and is_cheaper:
        return Outlook(found.answer, trial.more, core)
    return found


def _core_of(rows: pa.Table, period: int) -> Core | None:
    """Every row of a series is shown, so to count some in full can only spare it a miss."""
    times = _periods(rows, period)
    values, places = np.unique(times.drop_null(), return_inverse=True)
    if not len(values):
        return None
    sizes = np.bincount(places, rows["_rows"].filter(times.is_valid()))
    large = values[sizes >= SMALL_PERIOD * np.median(sizes)]
    return Core(int(large[0]), int(large[-1]))


def _periods(rows: pa.Table, period: int) -> pa.ChunkedArray:
    return rows[f"k{period}"].cast(f"int{rows[f'k{period}'].type.bit_width}").cast(pa.int64())


def _estimate(
    engine: Engine,
    outer: Outer,
    ends: dict[str, Ends],
    request: Request,
    bits: int,
    unread: int,
    slices: list[Totals],
) -> Outlook:
    table, catalog = _stand_ins(outer, ends, bits, [x.rows for x in slices if x.has_heavy])
    plan, period, edges = outer.plan, outer.period, next((x for x in slices if x.core), None)
    digests, first = [], ChunkSet()
    for ranges, rows, has_heavy, _ in (each for each in slices if each is not edges):
        if edges and edges.core and period is not None:
            rows = rows.filter(_are_in(edges.core, _periods(rows, period)))
        first |= ChunkSet(_shards(ranges, range(BATCHES)) if has_heavy else ())
        for batch in range(BATCHES):
            groups = rows.filter(pc.equal(rows["_batch"], batch))
            digests.append(Run(units_of(_shards(ranges, [batch])), totals_digest(plan, groups)))
    if edges and edges.core and period is not None:
        key = Expr(escaped(plan.keys[period].sql), plan.keys[period].type)
        tests = [test.sql for test in edges.core.tests(key)]
        if edges.core.last is None and ends[f"g{period}"].has_nulls:
            tests = [f"({test} OR ({key.sql} IS NULL))" for test in tests]
        plan = replace(plan, filter=" AND ".join(filter(None, [plan.filter, *tests])))
    about = engine, plan, request, table, None
    estimator = _Estimator(*about, {}, catalog, table.everything, is_tight=False)  # it reads little
    estimator.edges = edges.rows.drop_columns("_batch") if edges else None
    estimator.has_all_groups = _has_all_groups(engine, outer, table, slices)
    estimate, forecast = estimator.estimate(empty(engine, outer.plan), digests, first, unread)
    return Outlook(estimate.answer, -(-forecast.shards // BATCHES))


def _are_in(core: Core, times: pa.ChunkedArray) -> pa.ChunkedArray:
    is_later = pc.greater_equal(times, core.first)
    if core.last is None:
        return is_later.fill_null(True)
    return pc.and_(is_later, pc.less_equal(times, core.last))


def _has_all_groups(engine: Engine, outer: Outer, table: Table, slices: list[Totals]) -> bool:
    """Whether the query's own form shows that the slices have missed no group."""
    tables = {"seen": pa.concat_tables(each.rows for each in slices)}
    sql = f"SELECT count(*) = ({outer.groups_sql}) FROM (SELECT DISTINCT k0 FROM seen)"
    if outer.buckets:
        sql += f" WHERE k0 BETWEEN {outer.buckets[0]} AND {outer.buckets[1]}"
    if grid := outer.grid:
        where = " AND ".join(x for each in grid.origins.values() for x in each.conditions)
        plan = replace(outer.plan, keys=grid.parts, filter=where or None)
        parts = key_values(engine, plan, table.layout, table.summaries, np.ones(1, np.bool_))
        lists = [each.values.unique() for each in parts if each and not each.is_unknown.any()]
        if len(lists) < len(parts) or prod(map(len, lists)) > MOST_COMBINATIONS:
            return False
        tables |= {name: pa.table({name: x}) for name, x in zip(grid.origins, lists, strict=True)}
        keys = [Expr(f"k{i}", key.type) for i, key in enumerate(outer.plan.keys)]
        edges = (x.core.lacks(keys[outer.period or 0]).sql for x in slices if x.core)
        possible = f"FROM ({grid.sql}) WHERE {next(edges, 'false')} IS NOT true"
        sql = f"SELECT NOT EXISTS ({possible} EXCEPT SELECT {listed(keys)} FROM seen)"
    elif not outer.groups_sql:
        return False
    with suppress(QueryError):  # a key may fail on values that no row has together
        return bool(engine.query(sql, **tables)[0][0].as_py())
    return False


class _Estimator(ShardEstimator):
    has_all_groups, _second_look = False, SECOND_LOOK
    edges: pa.Table | None = None
    """These groups have been counted in full, and the plan's filter keeps the sample from them."""

    def screen(self, tally: Tally, design: Design, is_shortlisted: bool) -> Evaluator:
        return super().screen(tally, design, is_shortlisted or self.has_all_groups)

    def _exact_part(self, run: Run) -> Scanned:
        none = super()._exact_part(run)
        return none if self.edges is None else none._replace(groups=self.edges, is_rounded=True)


def _shards(ranges: ChunkSet, batches: Iterable[int]) -> list[int]:
    return [number * BATCHES + batch for batch in batches for number in ranges]


@np.errstate(all="ignore")
def _extent(outer: Outer, i: int, heavy: list[pa.Table]) -> tuple[float, float]:
    """Gives a range for the argument of aggregate i. The plan's is only for light keys, so it is
    widened to take in the means of the heavy ones, which are all that the totals tell of those."""
    function, values = (
        outer.plan.aggregates[i].function,
        np.array(outer.amounts[f"x{i}"][:2], float),
    )
    for rows in heavy if function != "count" else ():
        counts = floats(rows[f"n{i}"], 0) if function == "sum" else 1
        values = np.append(values, floats(rows[f"a{i}"], np.nan) / counts)
    return np.nanmin(values), np.nanmax(values)


def _stand_ins(
    outer: Outer, ends: dict[str, Ends], bits: int, heavy: list[pa.Table]
) -> tuple[Table, Shards]:
    columns = tuple(Column(n, "DOUBLE" if n[0] == "x" else "BOOLEAN") for n in outer.amounts)
    summaries: dict[str, object] = {"rows": pa.nulls(1, pa.int64())}
    for i in range(len(outer.plan.aggregates)):
        low, high = _extent(outer, i, heavy)
        summaries |= {f"min{i}": [low], f"max{i}": [high], f"nan{i}": [False]}
    for i, (name, own) in enumerate(ends.items(), len(columns)):
        columns += (Column(name, own.type),)
        summaries[f"nulls{i}"] = pa.array([None if own.has_nulls else 0], pa.int64())
        if own.min is not None and own.max is not None:
            summaries |= {f"min{i}": own.min, f"max{i}": own.max}
    table = Table("", Layout("parquet", columns), [Chunk(0, "", "", 1)], pa.table(summaries))
    extents = {name: Extent(*amount) for name, amount in outer.amounts.items()}
    sharding = Sharding("", None, bits + BATCH_BITS)
    facts = tabulate([Facts(0, int(outer.key_rows), extents)])
    facts = facts.take(np.zeros(sharding.count, np.int32))
    return table, Shards(sharding, (Span("", table.everything, columns),), (), facts)
