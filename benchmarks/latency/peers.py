"""Time DuckDB and ClickHouse on the queries of a run, over the same rows and on every core.

    python -m benchmarks.latency.peers DATA RECORDS [--sorted FOLDER] [--at-once 4 16]

RECORDS has a JSON line for each job, with `kind`, `sql`, `ready` and `exact`, as `foresum bench
load --in-turn` and `crowd.py --records` write them. Each peer runs each query twice, and the
quicker run counts. ClickHouse reads the files or, with `--sorted`, its own sorted table, which it
keeps in that folder. With `--at-once` it alone runs all the queries, so many at a time. This needs
`pip install chdb sqlglot`.
"""

import argparse
import json
import re
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import geometric_mean

import chdb
import duckdb
import sqlglot
from sqlglot import exp

FIGURES = ("ready", "exact", "duckdb", "clickhouse")
ORDER = "toDate(ts), country, advertiser_id"


def seconds(run, *arguments):
    began = time.perf_counter()
    run(*arguments)
    return time.perf_counter() - began


def for_clickhouse(sql):
    def exact(node):
        if isinstance(node, exp.PercentileCont):
            value = node.this.sql("clickhouse")
            return exp.var(f"quantileExactInclusive({node.expression})({value})")
        return node

    return sqlglot.parse_one(sql, read="duckdb").transform(exact).sql("clickhouse")


def best_columns(house, rows):
    """As a user would declare them: nullable only if they must be, and texts in dictionaries."""
    for line in str(house.query(f"DESCRIBE ({rows})", "TSVRaw")).splitlines():
        name, kind, *_ = line.split("\t")
        if not int(str(house.query(f"SELECT countIf({name} IS NULL) FROM ({rows})"))):
            kind = re.sub(r"^Nullable\((.*)\)$", r"\1", kind)
        yield f"{name} LowCardinality({kind})" if "String" in kind else f"{name} {kind}"


def open_clickhouse(data, folder):
    house = chdb.connect(str(folder or ":memory:"))
    house.query("SET prefer_column_name_to_alias = 1")
    rows = f"SELECT * FROM file('{data}/*.parquet', Parquet)"
    if not folder:
        house.query(f"CREATE VIEW IF NOT EXISTS events AS {rows}")
    elif str(house.query("EXISTS events")).strip() == "0":
        engine = f"ENGINE MergeTree ORDER BY ({ORDER}) SETTINGS allow_nullable_key = 1"
        house.query(
            f"CREATE TABLE events ({', '.join(best_columns(house, rows))}) {engine} AS {rows}"
        )
        house.query("OPTIMIZE TABLE events FINAL")
    return house


def in_turn(options, jobs):
    duck, house = duckdb.connect(), open_clickhouse(options.data, options.sorted)
    duck.execute("SET TimeZone = 'UTC'")
    duck.read_parquet(f"{options.data}/*.parquet").create_view("events")
    kinds = defaultdict(list)
    for job in jobs:
        ours, theirs = job["sql"], for_clickhouse(job["sql"])
        job["duckdb"] = min(seconds(lambda q: duck.sql(q).to_arrow_table(), ours) for _ in range(2))
        job["clickhouse"] = min(seconds(house.query, theirs, "Arrow") for _ in range(2))
        kinds[job["kind"]].append(job)
    print(f"{'geometric mean, ms':18} {'jobs':>5}", *(f"{name:>10}" for name in FIGURES))
    for kind, some in [*sorted(kinds.items()), ("all", jobs)]:
        means = (1000 * geometric_mean(job[name] for job in some) for name in FIGURES)
        print(f"{kind:18} {len(some):5}", *(f"{mean:10.0f}" for mean in means))


def at_once(options, jobs):
    def serve(house, queries):
        for sql in queries:
            house.query(sql, "Arrow")

    houses = [open_clickhouse(options.data, options.sorted) for _ in range(max(options.at_once))]
    for width in options.at_once:
        queries = iter([for_clickhouse(job["sql"]) for job in jobs])
        with ThreadPoolExecutor(width) as threads:
            took = seconds(list, threads.map(serve, houses, [queries] * width))
        print(f"ClickHouse: {len(jobs)} jobs, {width} at a time, in {took:.2f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("records", type=Path)
    parser.add_argument("--sorted", type=Path)
    parser.add_argument("--at-once", type=int, nargs="+")
    options = parser.parse_args()
    records = map(json.loads, options.records.read_text().splitlines())
    jobs = [job for job in records if job.get("sql") and (job.get("exact") or options.at_once)]
    (at_once if options.at_once else in_turn)(options, jobs)


if __name__ == "__main__":
    main()
