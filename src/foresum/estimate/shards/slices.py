"""Estimates a query of joins and windows from its totals over some ranges of its key's hash.

The rows below the query's outer aggregation are taken as a table that is dealt by that key, with a
shard for each batch of each range. The estimator of shards then serves as it is.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.estimate.shards.digests import totals_digest
from foresum.estimate.shards.estimator import ShardEstimator
from foresum.estimate.tally import floats
from foresum.fold import empty
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.snapshot import Answer, Run
from foresum.model.synopses.shards import Extent, Facts, Sharding, Shards, Span, tabulate
from foresum.model.table import Chunk, Column, Layout, Table
from foresum.model.units import units_of
from foresum.plan.slicing import BATCH_BITS, Outer

BATCHES = 1 << BATCH_BITS


class Totals(NamedTuple):
    """What the rewritten query gave for the light keys in some ranges."""

    ranges: ChunkSet
    rows: pa.Table
    has_heavy: bool = False
    """Whether it also covers the null and heavy keys. Its ranges are then no sample."""


class Ends(NamedTuple):
    """What the summaries tell of a whole column. Each end is one value, if it is known."""

    type: str
    min: pa.Array | None
    max: pa.Array | None
    has_nulls: bool


def estimate_slices(
    engine: Engine,
    outer: Outer,
    ends: dict[str, Ends],
    request: Request,
    bits: int,
    slices: list[Totals],
    unread: int,
) -> tuple[Answer, int]:
    """Gives the answer, and how many more of the `2**bits` ranges would make it ready, or 0.

    So many keys are `unread`, in any range.
    """
    heavy = [each.rows.rename_columns(outer.names) for each in slices if each.has_heavy]
    table, catalog = _stand_ins(outer, ends, bits, heavy)
    digests, first = [], ChunkSet()
    for ranges, rows, has_heavy in slices:
        named = rows.rename_columns(outer.names)
        first |= ChunkSet(_shards(ranges, range(BATCHES)) if has_heavy else ())
        for batch in range(BATCHES):
            groups = named.filter(pc.equal(named["_batch"], batch))
            digests.append(
                Run(units_of(_shards(ranges, [batch])), totals_digest(outer.plan, groups))
            )
    plan = outer.plan
    if plan.is_series and outer.groups_sql:
        seen = pa.concat_tables(each.rows for each in slices).rename_columns(outer.names)
        sql = f"SELECT count(*) = ({outer.groups_sql}) FROM (SELECT DISTINCT k0 FROM seen)"
        if engine.query(sql, seen=seen)[0][0].as_py():  # no row of the series is missing
            plan, request = replace(plan, is_series=False), replace(request, headline="all")
    asked = engine, plan, request, table, None
    estimator = ShardEstimator(*asked, {}, catalog, table.everything)
    estimate, forecast = estimator.estimate(empty(engine, outer.plan), digests, first, unread)
    return estimate.answer, -(-forecast.shards // BATCHES)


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
