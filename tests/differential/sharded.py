"""The differential test of the routes through shards: `python -m tests.differential.sharded`.

The other tests' tables are too small for scouts, waves, slices and cells. Here two logs have 32
shards each, and thin shards. Halfway through a round, one of their files goes and another comes.
Every exact answer must be DuckDB's, and lie within each earlier snapshot's bounds. Some snapshots,
early or exact, are also verified. Some jobs copy another, which is cancelled at its first snapshot,
so that they must resume from there as after a failover.
"""

import math
import sys
from bisect import bisect
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import duckdb
import pyarrow as pa

import foresum
from foresum.bench.oracle import coverage
from foresum.engine import literal
from foresum.model.config import Limits
from foresum.model.tuning import CellTuning, PlannerTuning, RollupTuning, Tuning
from foresum.planner.compute.faults import FAILED
from tests.differential.compare import SECONDS
from tests.differential.logs import KINDS, TABLES, Asker, write_file
from tests.differential.queries import Query
from tests.sql.messy import difference

FILES, AT_ONCE = 8, 3
ERRORS = 0.02, 0.3, 0.7, 0.9
VERIFIED, RESUMED = 0.1, 0.3
CONFIDENCE = 1 - 1e-9
"""So high that a bound which misses is a fault, and no accident."""
ROUTES = {
    "scouted": "scouting the shards",
    "narrowed": "groups that can make the limit",
    "waves": "asking",
    "slices": "ranges of the key",
    "heavy keys": "the heavy keys and",
    "whole periods": "periods in full",
    "cells": "cells",
    "resumed": "resumed from",
    "sharded rollups": "from the sharded rollup",
    "rollups": "chunks from the rollup",
}
"""The words by which a job's log shows each."""


def _cluster(has_cells: bool) -> foresum.LocalCluster:
    """No job counts as quick, and rollups answer none."""
    tuning = Tuning(
        PlannerTuning(quick_scan=0, scouting_bar=0, few_senders=2 if has_cells else 8),
        rollups=RollupTuning(least_sharded_rows=0, total_budget=1000, budget=0, key_budget=0),
        cells=CellTuning(2, 2, member_rows=500) if has_cells else CellTuning(),
    )
    workers = 5 if has_cells else 2
    return foresum.LocalCluster(
        workers=workers, planners=1, tuning=tuning, limits=Limits(lookup_mb=1)
    )


def _misses(estimates: list[foresum.Snapshot], truth: pa.Table) -> Iterator[str]:
    for each in estimates:

        def is_held(rows: slice, each=each) -> bool:
            held, bounds = coverage(each.values[rows], each.low[rows], each.high[rows], truth)
            return held == bounds

        if not is_held(slice(None)):
            first = bisect(range(len(each.values)), False, key=lambda n: not is_held(slice(n + 1)))
            yield f"a bound of version {each.version} misses: {each.to_arrow().to_pylist()[first]}"


def judge(db, duck, query: Query, error: float, chance: float) -> tuple[list[str], str]:
    """Gives the routes that it took, and any complaint."""
    with duck.cursor() as cursor:
        cursor.execute(f"SET TimeZone = {literal(query.time_zone)}")
        truth = cursor.sql(query.sql).to_arrow_table()
    options = {"error": error, "confidence": CONFIDENCE, "time_zone": query.time_zone}
    verifies = chance < VERIFIED
    try:
        job = db.submit(query.sql, **options)
        if chance > 1 - RESUMED:
            first, job = job, db.submit(query.sql, **options)
            next(job.snapshots(timeout=SECONDS))
            first.cancel()
        estimates = [each for each in job.snapshots(timeout=SECONDS) if not each.exact]
        ready, complaint = job.wait_ready(SECONDS), difference(job.result(SECONDS), truth, True)
        complaint = complaint or next(_misses(estimates, truth), "")
        log = " ".join(event.text for event in job.log())
        complaint = complaint or log.partition(FAILED)[2]
        if verifies and not complaint:
            complaint = "; ".join(map(str, job.verify(ready.version)))
    except foresum.Error as failure:
        return [], repr(failure)
    routes = [name for name, words in ROUTES.items() if words in log]
    routes += ["estimated"] * bool(estimates) + ["early"] * (not ready.exact)
    routes += ["pointers"] * any(each.row_groups for each in estimates)
    return routes + ["verified"] * verifies, complaint


def run_round(
    seed: int, queries: int, kinds: tuple[str, ...] = KINDS, is_uneven: bool = False
) -> tuple[Counter, list[str]]:
    """Gives how many queries took each route, and the faults. Odd seeds have cells."""
    asker, counts, faults = Asker(seed, kinds), Counter(), []
    dice, duck = asker.rng, duckdb.connect(config={"threads": 1})

    def check(count: int) -> None:
        for name in TABLES:
            duck.execute(f"CREATE OR REPLACE TABLE {name} AS FROM '{folder}/{name}/*.parquet'")
        cases = [(asker.query(), dice.choice(ERRORS), dice.random()) for _ in range(count)]
        verdicts = threads.map(lambda case: judge(db, duck, *case), cases)
        for (query, error, _), (routes, complaint) in zip(cases, verdicts, strict=True):
            counts.update(["asked", *routes, *["wrong"] * bool(complaint)])
            if complaint:
                faults.append(f"seed {seed}, {error}, {routes}: {query.sql}\n    {complaint[:400]}")

    with (
        TemporaryDirectory() as name,
        _cluster(seed % 2 == 1) as cluster,
        foresum.connect(cluster.url) as db,
        ThreadPoolExecutor(AT_ONCE) as threads,
    ):
        folder = Path(name)
        for number in range(FILES):
            write_file(folder, number, seed, is_uneven=is_uneven)
        tables = [db.add_table(name, folder / name, seed=seed) for name in TABLES]
        for table in tables * 2:  # each learns from the other which ids they share
            table.wait()
        check(queries // 2)
        write_file(folder, FILES, seed, is_uneven=is_uneven)
        for table, name in zip(tables, TABLES, strict=True):
            (folder / name / f"{dice.randrange(FILES)}.parquet").unlink()
            table.refresh()
        check(queries - queries // 2)
    return counts, faults


@click.command(context_settings={"show_default": True})
@click.option("--queries", default=1000)
@click.option("--seed", default=0, help="Of the first round. Each later one takes the next.")
@click.option("--round", "size", default=250, help="The queries on one pair of logs.")
@click.option("--processes", default=1, help="Rounds at once. Each takes about three cores.")
@click.option("--kind", "kinds", type=click.Choice(sorted({*KINDS})), multiple=True, default=KINDS)
@click.option("--uneven/--even", default=True, help="Whether whole parts have one value.")
def main(
    queries: int, seed: int, size: int, processes: int, kinds: tuple[str, ...], uneven: bool
) -> None:
    run, total = partial(run_round, queries=size, kinds=kinds, is_uneven=uneven), Counter()
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        for counts, faults in pool.map(run, range(seed, seed + math.ceil(queries / size))):
            total += counts
            for fault in faults:
                click.echo(fault)
            click.echo(dict(sorted(total.items())))
    sys.exit(total["wrong"] > 0)


if __name__ == "__main__":
    main()
