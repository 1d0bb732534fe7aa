"""The differential test of nested queries: `python -m tests.differential.nested --queries 30000`.

Two tables count as too large to be lookups, so no refused query is run whole. By default a
planner's steps are taken in one process. With `--cluster` only public names are used, so the test
can be run against another release by putting that first on PYTHONPATH.
"""

import math
import random
import re
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timedelta
from decimal import Decimal
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from foresum.model.config import Limits
from tests.differential.nesting import Nester, optimizing
from tests.sql.desk import Desk
from tests.sql.messy import difference

LARGE = ("events", "archive")
POOLS = {
    "k": (pa.int32(), [0, 1, 1, 2, 3, 4, None]),
    "price": (pa.int32(), [-5, 0, 1, 2, 3, 10, 10, 99, None]),
    "name": (pa.string(), ["a", "b", "B", "é", "", None]),
    "zip": (pa.int32(), [1, 2, 3]),
    "geo": (pa.struct({"zip": pa.int32()}), [{"zip": 3}, {"zip": 7}, {"zip": None}, None]),
    "big": (pa.int64(), [2**63 - 1, -(2**63) + 1, 2**53 + 1, 7, None]),
    "tiny": (pa.float64(), [2.0**-90, 3 * 2.0**-88, -(2.0**-91), None]),
    "wild": (pa.float64(), [math.inf, math.nan, 1.5, 1.5, 2.0, 2.0, None]),
    "cash": (pa.decimal128(18, 2), [Decimal("9999999999999999.99"), Decimal("0.01"), None]),
    "ts": (pa.timestamp("us"), [datetime(2026, 11, 1) + timedelta(hours=h) for h in (0, 23, 24)]),
}
LOOKUPS = {
    "labels": pa.table(
        {"name": ["a", "b", "c", "d", None, "a"], "k": pa.array([1, 2, 2, 8, 0, None], pa.int32())}
        | {"id": pa.array([5, 4, 3, 2, 1, 0], pa.int32())}
    ),
    "tiers": pa.table({"k": pa.array([3, 1, 9], pa.int32()), "_m0": ["x", "y", "x"]}),
}
REWRITES = ("union", "padding", "total", "shared CTE", "sorted subquery", "set operation")
REWRITES += ("rows", "groups", "outer", "upload")
"""A run fails unless each of these was in a query that ran in stages."""
_REFUSAL = re.compile(" is not supported|(?<=cannot hold a UHUGEINT)")
_PARTICULARS = re.compile(r"'[^']*'|(?: when casting from|\n).*", re.DOTALL)
Ask = Callable[[str], tuple[pa.Table, int]]
"""Gives a query's answer, and how many stages it had."""


def write_tables(folder: Path, seed: int) -> tuple[duckdb.DuckDBPyConnection, dict[str, pa.Table]]:
    """Gives DuckDB over the same rows, with its optimizer off, and the lookups."""
    rng, duck = random.Random(seed), duckdb.connect(config={"threads": 1})

    def rows(first: int, count: int) -> pa.Table:
        drawn = {n: pa.array(rng.choices(pool, k=count), kind) for n, (kind, pool) in POOLS.items()}
        return pa.table({"id": pa.array(range(first, first + count), pa.int32())} | drawn)

    for number, name in enumerate(LARGE):
        (folder / name).mkdir()
        for part in range(3):
            pq.write_table(rows(300 * number + 20 * part, 12), folder / name / f"{part}.parquet")
        duck.execute(f"CREATE TABLE {name} AS FROM '{folder / name}/*.parquet'")
    lookups = LOOKUPS | {"upload": rows(900, 30)}
    for name, table in lookups.items():
        duck.from_arrow(table).create(name)
    duck.execute("SET TimeZone = 'UTC'; PRAGMA disable_optimizer")
    return duck, lookups


@contextmanager
def at_a_desk(folder: Path, lookups: dict[str, pa.Table]) -> Iterator[Ask]:
    desk = Desk({name: folder / name for name in LARGE}, lookups)
    yield lambda sql: (desk.answer(sql), desk.stages)


@contextmanager
def on_a_cluster(folder: Path, lookups: dict[str, pa.Table]) -> Iterator[Ask]:
    """Each table is a view that leaves out a column whose only use is to make it large."""
    with (
        foresum.LocalCluster(workers=1, planners=1, limits=Limits(lookup_mb=1)) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        for name in LARGE:
            for path in (folder / name).iterdir():
                rows = pq.read_table(path)
                ballast = [random.randbytes(50_000).hex() for _ in range(len(rows))]
                pq.write_table(rows.append_column("ballast", [ballast]), path)
            db.add_table(f"all_{name}", folder / name, samples=False, accept_duplicates=True)
            db.submit(f"CREATE VIEW {name} AS SELECT * EXCLUDE (ballast) FROM all_{name}").result()
        for name, rows in lookups.items():
            db.upload(name, rows)

        def ask(sql: str) -> tuple[pa.Table, int]:
            job = db.submit(sql)
            return job.result(120), len(job.snapshot().stages)

        yield ask


def fails_alike(duck: duckdb.DuckDBPyConnection, sql: str, error: Exception) -> bool:
    """Whether DuckDB as it comes, with its optimizer, fails on the same cast, of whichever row."""
    try:
        with optimizing(duck):
            duck.sql(sql).to_arrow_table()
    except duckdb.ConversionException as its:
        return _PARTICULARS.sub("", str(its)) == _PARTICULARS.sub("", str(error))
    return False


def run_round(seed: int, queries: int, site=at_a_desk) -> tuple[Counter, list[str]]:
    """Gives counts, of the features of queries that ran in stages among others, and the faults."""
    counts, faults = Counter(), []
    with TemporaryDirectory() as name:
        duck, lookups = write_tables(Path(name), seed)
        nester = Nester(seed, duck)
        with site(Path(name), lookups) as ask:
            while counts["asked"] < queries:
                query = nester.query()
                try:
                    truth = duck.sql(query.truth).to_arrow_table()
                    truth = truth.rename_columns(duck.sql(query.sql).columns)
                except duckdb.Error:
                    continue
                counts["asked"] += 1
                try:
                    found, stages = ask(query.sql)
                    complaint = difference(found, truth, query.is_ordered, least=0)
                    if complaint and query.orders:
                        complaint = query.orders.difference(duck, found, truth)
                    counts.update(query.features if stages > 1 else ())
                except Exception as error:
                    what, *is_refused = _REFUSAL.split(str(error))
                    is_alike = not is_refused and fails_alike(duck, query.sql, error)
                    complaint = "" if is_refused or is_alike else repr(error)
                    counts.update(["fails as in DuckDB"] if is_alike else [])
                    counts.update(["refused", f"refused: {what}"] if is_refused else [])
                if complaint:
                    faults.append(f"seed {seed}: {query.sql}\n    {complaint[:400]}")
    return counts, faults


@click.command(context_settings={"show_default": True})
@click.option("--queries", default=1000)
@click.option("--seed", default=0, help="Of the first round. Each later one takes the next.")
@click.option("--round", "size", default=250, help="The queries on one pair of tables.")
@click.option("--processes", default=2)
@click.option("--cluster", is_flag=True, help="Ask real clusters.")
def main(queries: int, seed: int, size: int, processes: int, cluster: bool) -> None:
    total, run = (
        Counter(),
        partial(run_round, queries=size, site=on_a_cluster if cluster else at_a_desk),
    )
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        for counts, faults in pool.map(run, range(seed, seed + math.ceil(queries / size))):
            total += counts + Counter(wrong=len(faults))
            for fault in faults:
                click.echo(fault)
            click.echo(f"{total['asked']} asked, {total['wrong']} wrong", err=True)
    click.echo(dict(sorted(total.items())))
    unseen = [name for name in REWRITES if not total[name]]
    click.echo(f"{total['refused'] / total['asked']:.2%} refused. Never ran: {unseen or 'none'}")
    sys.exit(total["wrong"] > 0 or bool(unseen))


if __name__ == "__main__":
    main()
