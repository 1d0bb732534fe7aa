"""Queries whose state is large, or whose groups need more work, against DuckDB on as many threads.

    python -m benchmarks.queries.finishing FOLDER [NAME...]

The tables are written to FOLDER the first time. Each line has the wall and CPU seconds to the exact
answer, the best of the tries, and then DuckDB's. Every answer is checked.
"""

import time
from pathlib import Path

import click
import duckdb
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import foresum

TOP = "ORDER BY 2 DESC, 1 LIMIT 10"
QUERIES = {
    "hours": f"""SELECT epoch(date_trunc('hour', ts)), quantile_cont(wait, 0.99)
        FROM log GROUP BY 1 {TOP}""",
    "bands": "SELECT floor(lat / 10), quantile_cont(wait, 0.95) FROM log GROUP BY 1 ORDER BY 1",
    "repeats": "SELECT count(*) FROM (SELECT id FROM log GROUP BY id HAVING count(*) > 1)",
    "spreads": f"SELECT who, stddev(wait) FROM log GROUP BY 1 {TOP}",
    "floats": f"SELECT who, sum(exp(-4 * wait)) FROM log GROUP BY 1 {TOP}",
    "files": "SELECT country, stddev(x) FROM small GROUP BY 1 ORDER BY 1",
    "histogram": """WITH u AS (SELECT who, count(*) AS n FROM log GROUP BY 1)
        SELECT least(n, 20), count(*) FROM u GROUP BY 1 ORDER BY 1""",
    "cohorts": """WITH d AS (SELECT who, ts::DATE AS day, count(*) FROM log GROUP BY ALL),
        c AS (SELECT day, min(day) OVER (PARTITION BY who) AS first FROM d)
        SELECT day - first, count(*) FROM c GROUP BY 1 ORDER BY 1""",
    "best": """SELECT who, shop, count(*) AS n FROM log GROUP BY 1, 2
        QUALIFY row_number() OVER (PARTITION BY shop ORDER BY n DESC, who) <= 2 ORDER BY 2, 3, 1""",
    "medians": f"SELECT who, median(wait) FROM log GROUP BY 1 {TOP}",
    "reach": f"SELECT shop, count(DISTINCT who) FROM log GROUP BY 1 {TOP}",
    "spenders": f"SELECT who, sum(cents) FROM log GROUP BY 1 {TOP}",
    "pairs": "SELECT shop, item, sum(cents) FROM log GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10",
    "prices": f"SELECT shop, quantile_cont(cents, 0.95) FROM log GROUP BY 1 {TOP}",
}


def write_tables(folder: Path) -> None:
    rng, n, month = np.random.default_rng(0), 1_000_000, 30 * 86_400 * 10**6
    for name in "log", "small":
        (folder / name).mkdir(parents=True)
    for i in range(12):
        moments = np.sort(rng.integers(0, month, n)) + i * month
        columns = {
            "id": np.arange(n) + i * n,
            "ts": np.datetime64("2024-01-01", "us") + moments,
            "who": rng.integers(0, n, n),
            "shop": rng.zipf(1.2, n) % 4000,
            "item": rng.zipf(1.1, n) % 20_000,
            "cents": rng.lognormal(5, 1, n).astype(np.int64),
            "lat": rng.uniform(-90, 90, n),
            "wait": np.exp(rng.uniform(0, 5, n)),
        }
        pq.write_table(pa.table(columns), folder / f"log/{i:02}.parquet")
    for i in range(2000):
        columns = {"country": rng.choice(["US", "DE", "FR"], 2000), "x": rng.random(2000)}
        pq.write_table(pa.table(columns), folder / f"small/{i:04}.parquet")


def cpu_seconds() -> float:
    """Of this process and all that it has started."""
    family = [psutil.Process(), *psutil.Process().children(recursive=True)]
    return sum(sum(each.cpu_times()[:4]) for each in family if each.is_running())


def timed(run, sql: str, tries: int) -> tuple[float, float, np.ndarray]:
    walls, cpus = [], []
    for _ in range(tries):
        cpu, began = cpu_seconds(), time.perf_counter()
        rows = run(sql)
        walls.append(time.perf_counter() - began)
        cpus.append(cpu_seconds() - cpu)
    numbers = [c.cast(pa.float64()) for c in rows.columns if not pa.types.is_string(c.type)]
    return min(walls), min(cpus), np.array(numbers)


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=Path)
@click.argument("names", nargs=-1, type=click.Choice(QUERIES))
@click.option("--workers", default=4)
@click.option("--tries", default=2)
@click.option("--explain", is_flag=True, help="Print each job's events.")
def main(folder: Path, names: tuple[str, ...], workers: int, tries: int, explain: bool) -> None:
    if not folder.exists():
        write_tables(folder)
    duck, queries = duckdb.connect(config={"threads": workers}), names or tuple(QUERIES)
    with foresum.LocalCluster(workers=workers) as cluster, foresum.connect(cluster.url) as db:

        def ask(sql: str) -> pa.Table:
            rows = (job := db.submit(sql, reuse=False)).result(600)
            for event in job.log() if explain else ():
                click.echo(f"    {event}")
            return rows

        for table in {"small" if name == "files" else "log" for name in queries}:
            duck.read_parquet(f"{folder}/{table}/*.parquet").create_view(table)
            db.add_table(table, folder / table, seed=1).wait()
        for name in queries:
            *theirs, want = timed(lambda sql: duck.sql(sql).to_arrow_table(), QUERIES[name], tries)
            *ours, got = timed(ask, QUERIES[name], tries)
            np.testing.assert_allclose(got, want, rtol=1e-9)
            figures = "".join(f"{seconds:6.2f}" for seconds in (*ours, *theirs))
            click.echo(f"{name:10}{figures}{ours[0] / theirs[0]:5.1f}x")


if __name__ == "__main__":
    main()
