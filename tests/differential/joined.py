"""The differential test of joins and windows: `python -m tests.differential.joined`.

Each query is cut into fragments and run twice by the reference runner, with other numbers of
partitions, other orders of rows and other liberties. The two answers must have the same bits, and
be DuckDB's wherever SQL leaves no choice. The writers of the other differential tests take turns
with `joining`. With `--cluster`, its queries are asked twice of a real cluster instead.
"""

import math
import random
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial
from itertools import count
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import click
import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

import foresum
from foresum.engine import literal
from foresum.model.config import Limits
from tests.compiler.runner import Runner
from tests.differential import nested
from tests.differential.forms import Former
from tests.differential.joining import Joiner, random_tables
from tests.differential.nesting import Nester, optimizing
from tests.differential.orders import Orders
from tests.differential.queries import KINDS, Analysts
from tests.sql.desk import Desk
from tests.sql.messy import LOOKUPS, TRUE_HOURS, difference, messy_chunk

MOST_ROWS = 5000
Ask = Callable[..., pa.Table]


class Case(NamedTuple):
    sql: str
    truth: str
    """The same query for DuckDB."""
    is_determined: bool
    is_ordered: bool
    features: frozenset[str] = frozenset()
    params: dict | None = None
    time_zone: str = "UTC"
    orders: Orders | None = None


def joins(seed: int, writer=Joiner):
    """Each writer gives large tables' chunks, lookups, and cases without end."""
    queries = iter(writer(seed).query, None)
    return *random_tables(seed), (Case(each.sql, *each) for each in queries)


def forms(seed: int):
    return joins(seed, Former)


def nests(seed: int):
    with TemporaryDirectory() as name:
        duck, lookups = nested.write_tables(Path(name), seed)
        large = {n: list(map(pq.read_table, sorted(Path(name, n).iterdir()))) for n in nested.LARGE}
    queries = iter(Nester(seed, duck).query, None)
    cases = (Case(q.sql, q.truth, True, q.is_ordered, orders=q.orders) for q in queries)
    return large, lookups, cases


def drills(seed: int):
    rng, analysts = random.Random(seed), Analysts(seed, KINDS)
    queries = (query for batch in iter(partial(analysts.batch, 24), None) for query in batch)
    cases = (
        Case(q.sql, q.sql, True, q.is_ordered, frozenset(), q.params, q.time_zone) for q in queries
    )
    return {"events": [messy_chunk(rng, number) for number in range(8)]}, LOOKUPS, cases


WRITERS = {writer.__name__: writer for writer in (joins, forms, nests, drills)}


def duck_over(large: dict[str, list[pa.Table]], lookups: dict[str, pa.Table]):
    """DuckDB over the same rows, with its optimizer off."""
    duck = duckdb.connect(config={"threads": 1, "memory_limit": "1GB", "temp_directory": ""})
    for name, rows in ({n: pa.concat_tables(own) for n, own in large.items()} | lookups).items():
        duck.from_arrow(rows).create(name)
    duck.execute(f"SET asof_loop_join_threshold = 0; PRAGMA disable_optimizer; {TRUE_HOURS}")
    duck.execute("SET TimeZone = 'UTC'")
    return duck


def in_one_process(seed: int, large, lookups):
    runner, rng = Runner(large, lookups), random.Random(seed)

    def ask(sql: str, **options) -> pa.Table:
        """Sizes and counts of values only choose among plans, so they are drawn at random."""
        for name in large:
            facts = runner.facts[name]
            counts = {c.name: rng.choice([3, 10**6, math.inf]) for c in facts.columns}
            runner.facts[name] = facts._replace(distinct=counts)
        graph = runner.plan(sql, rng.choice([0, 0, 0, 100, 1000]), **options)
        return runner.run(graph, rng.choice([1, 2, 3, 7]), rng.getrandbits(32))

    return nullcontext(ask)


@contextmanager
def by_other_routes(seed: int, large, lookups) -> Iterator[Ask]:
    """By turns, a round is routed as a planner would, or is run whole, as over small tables."""
    with TemporaryDirectory() as folder:
        folders = {name: Path(folder, name) for name in large}
        for name, chunks in large.items():
            folders[name].mkdir()
            for number, rows in enumerate(chunks):
                pq.write_table(rows, folders[name] / f"{number}.parquet")
        small = {name: pa.concat_tables(chunks) for name, chunks in large.items()}
        desk = (
            Desk(folders, lookups) if seed % 2 else Desk({"unread": folders[name]}, lookups | small)
        )
        yield lambda sql, params, time_zone: _unsigned(desk.answer(sql, params))


def _unsigned(rows: pa.Table) -> pa.Table:
    """Outside fragments, a group of both zeros may show either, so signs are dropped."""
    columns = [pc.add(c, 0.0) if c.type == pa.float64() else c for c in rows.columns]
    return pa.Table.from_arrays(columns, schema=rows.schema)


@contextmanager
def on_a_cluster(seed: int, large, lookups) -> Iterator[Ask]:
    """Each table is a view that leaves out a column whose only use is to make it large.

    In every other round the tables are small. Each query's COPY must write the rows that it gives.
    """
    limits, names = Limits(lookup_mb=1), count()
    with (
        TemporaryDirectory() as folder,
        foresum.LocalCluster(
            workers=2, planners=1, limits=limits, outputs=[Path(folder, "out")]
        ) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        for name, chunks in large.items():
            Path(folder, name).mkdir()
            size = 2 ** (21 if seed % 2 else 18) // sum(map(len, chunks))
            for number, rows in enumerate(chunks):
                ballast = pa.array([random.randbytes(size) for _ in range(len(rows))], pa.binary())
                path = Path(folder, name, f"{number}.parquet")
                pq.write_table(rows.append_column("ballast", ballast), path)
            db.add_table(f"all_{name}", Path(folder, name), samples=False, accept_duplicates=True)
            db.submit(f"CREATE VIEW {name} AS SELECT * EXCLUDE (ballast) FROM all_{name}").result()
        for name, rows in lookups.items():
            db.upload(name, rows)

        def ask(sql: str, **options) -> pa.Table:
            job = db.submit(sql, reuse=False, **options)
            rows, out = job.result(120), Path(folder, "out", str(number := next(names)))
            if number % 2 and len(set(rows.column_names)) == rows.num_columns:
                db.submit(f"COPY ({sql}) TO '{out}'", **options).result(120)
                written = pq.read_table(out).cast(rows.schema)
                assert not (complaint := difference(written, rows, False, 0)), f"COPY: {complaint}"
            return rows if job.snapshot().manifest.fragments else _unsigned(rows)

        yield ask


def bits(rows: pa.Table) -> str:
    return repr([column.to_pylist() for column in rows.columns])


def _truth(duck, case: Case) -> pa.Table:
    duck.execute(f"SET TimeZone = {literal(case.time_zone)}")
    rows = duck.sql(case.truth, params=case.params).to_arrow_table()
    return rows if case.truth == case.sql else rows.rename_columns(duck.sql(case.sql).columns)


def _judge(duck, ask: Ask, case: Case, truth: pa.Table) -> tuple[str, str]:
    """What became of a query, and any complaint."""
    try:
        one, other = (ask(case.sql, params=case.params, time_zone=case.time_zone) for _ in "12")
    except Exception as error:
        what, is_refused, _ = str(error).partition(" is not supported")
        return (f"refused: {what}", "") if is_refused else ("wrong", repr(error))
    if bits(one) != bits(other):
        return "wrong", f"two runs differ: {difference(one, other, True, 0) or 'in their bits'}"
    if not case.is_determined:
        return "same twice", ""
    if complaint := difference(one, truth, case.is_ordered):
        if case.orders and not case.orders.difference(duck, one, truth):
            return "in another allowed order", ""
        with optimizing(duck):
            if not difference(one, _truth(duck, case), case.is_ordered):
                return "as DuckDB with its optimizer only", ""
    return "wrong" if complaint else "right", complaint


def run_round(seed: int, queries: int, writer=joins, site=in_one_process):
    """Gives counts of outcomes and of the features of answered queries, and the faults."""
    (large, lookups, cases), counts, faults = writer(seed), Counter(), []
    duck = duck_over(large, lookups)
    with site(seed, large, lookups) as ask:
        while counts["asked"] < queries:
            try:
                truth = _truth(duck, case := next(cases))
            except duckdb.Error:
                duck = duck_over(large, lookups)  # An internal error leaves it unusable.
                continue
            if len(truth) <= MOST_ROWS:
                outcome, complaint = _judge(duck, ask, case, truth)
                counts.update(["asked", outcome, *(case.features if outcome == "right" else ())])
                faults += [f"seed {seed}: {case.sql}\n    {complaint[:400]}"] * bool(complaint)
    return counts, faults


@click.command(context_settings={"show_default": True})
@click.option("--queries", default=1000)
@click.option("--seed", default=0, help="Of the first round. Each later one takes the next.")
@click.option("--round", "size", default=100, help="The queries on one set of tables.")
@click.option("--processes", default=2)
@click.option("--writer", default="joins", type=click.Choice(list(WRITERS)))
@click.option("--cluster", is_flag=True, help="Ask real clusters.")
@click.option("--routes", is_flag=True, help="Ask by the other routes.")
def main(
    queries: int, seed: int, size: int, processes: int, writer: str, cluster: bool, routes: bool
) -> None:
    site = on_a_cluster if cluster else by_other_routes if routes else in_one_process
    total = Counter()
    run = partial(run_round, queries=size, writer=WRITERS[writer], site=site)
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        for counts, faults in pool.map(run, range(seed, seed + math.ceil(queries / size))):
            total += counts
            for fault in faults:
                click.echo(fault)
            click.echo(f"{total['asked']} asked, {total['wrong']} wrong", err=True)
    click.echo(dict(sorted(total.items())))
    sys.exit(total["wrong"] > 0)


if __name__ == "__main__":
    main()
