"""One core's cost a chunk for each query in a file: Foresum's scan, plain DuckDB, and Polars.

python -m experiments.sql.scan_cost 'TABLE/chunk-0010*.parquet' QUERIES.sql

The file has a line `-- name: ...` above each query. Polars is not a dependency: install it first.
"""

import os
import re
import sys
import time
from collections.abc import Callable
from pathlib import Path

os.environ["POLARS_MAX_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import polars as pl

from foresum import fold, scan
from foresum.compiler import compile_query
from foresum.engine import Engine, literal
from foresum.model.job import Request
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here


def least_seconds(work: Callable[[], object]) -> float:
    times = []
    for _ in range(5):
        began = time.process_time()
        work()
        times.append(time.process_time() - began)
    return min(times)


def compare(engine: Engine, files: str, sql: str) -> list[str]:
    table, source = survey_here(engine, "events", files), ChunkSource(Path())
    plan = compile_query(engine, Request(sql), "events", table.layout, {}, 0.0)

    def ours() -> object:
        raw = scan.scan(engine, plan, table.layout, table.chunks, {}, source)
        return fold.run_of(engine, plan, table.everything, raw)

    def polars() -> object:
        return pl.SQLContext(events=pl.scan_parquet(files)).execute(sql).collect(engine="streaming")

    costs = []
    for work in (ours, lambda: engine.query(sql), polars):
        try:
            costs.append(f"{1000 * least_seconds(work) / len(table.chunks):.1f}")
        except pl.exceptions.PolarsError:
            costs.append("refused")
    return costs


def main(files: str, queries: str) -> None:
    engine = Engine(memory_mb=2048)
    engine.execute(f"CREATE VIEW events AS FROM read_parquet({literal(files)})")
    print("| Query | Foresum, ms | DuckDB, ms | Polars, ms |")
    for name, sql in re.findall(r"-- name: (\w+).*\n([^;]+);", Path(queries).read_text()):
        print("|", " | ".join([name, *compare(engine, files, sql)]), "|", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
