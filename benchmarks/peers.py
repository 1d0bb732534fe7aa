"""Time DuckDB and ClickHouse on the queries of a run, over the same files and on every core.

    python benchmarks/peers.py DATA RECORDS

RECORDS has a JSON line for each job, with `kind`, `sql`, `ready` and `exact`, as `foresum bench
load --in-turn` prints them. Each peer runs each query twice, and the quicker run counts. It needs
`pip install chdb sqlglot`.
"""

import json
import sys
import time
from collections import defaultdict
from statistics import geometric_mean

import chdb.session
import duckdb
import sqlglot

FIGURES = ("ready", "exact", "duckdb", "clickhouse")


def quickest(run, sql):
    times = []
    for _ in range(2):
        began = time.perf_counter()
        run(sql)
        times.append(time.perf_counter() - began)
    return min(times)


def main(data, records):
    with open(records) as lines:  # noqa: PTH123
        jobs = [job for job in map(json.loads, lines) if job.get("sql") and job.get("exact")]
    duck, house = duckdb.connect(), chdb.session.Session()
    duck.execute("SET TimeZone = 'UTC'")
    duck.read_parquet(f"{data}/*.parquet").create_view("events")
    house.query(f"CREATE VIEW events AS SELECT * FROM file('{data}/*.parquet', Parquet)")
    kinds = defaultdict(list)
    for job in jobs:
        theirs = sqlglot.transpile(job["sql"], read="duckdb", write="clickhouse")[0]
        job["duckdb"] = quickest(lambda sql: duck.sql(sql).to_arrow_table(), job["sql"])
        job["clickhouse"] = quickest(lambda sql: house.query(sql, "Arrow"), theirs)
        kinds[job["kind"]].append(job)
    print(f"{'geometric mean, ms':18} {'jobs':>5}", *(f"{name:>10}" for name in FIGURES))
    for kind, some in [*sorted(kinds.items()), ("all", jobs)]:
        means = (1000 * geometric_mean(job[name] for job in some) for name in FIGURES)
        print(f"{kind:18} {len(some):5}", *(f"{mean:10.0f}" for mean in means))


if __name__ == "__main__":
    main(*sys.argv[1:])
