"""CPU nanoseconds a row, for drill-down queries scanned one at a time and all together.

    python -m experiments.sql.kernel_speed FOLDER SCHEMA JOBS WAY ...

FOLDER has a few chunks from `foresum generate --schema SCHEMA`. Queries that would skip all of them
are left out, and so are distinct counts and groups by person, whose cost is in their state. The
ways are `alone` and `shared`, with the raw table made a run; `duckdb`; and `chdb`, if installed.
`no-footers` turns a part of the kernel off for the ways after it.
"""

import random
import re
import sys
import time
from collections import defaultdict
from itertools import islice
from pathlib import Path

from foresum import fold, scan, sql
from foresum.bench.drilldowns import Drilldowns
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.executors.confinement import cap_memory
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here

folder, schema, jobs, *ways = sys.argv[1:]
cap_memory(8000)
engine, source = Engine(), ChunkSource(Path(folder))
table = survey_here(engine, "events", folder)
layout, chunks, rows = table.layout, table.chunks, sum(table.summaries["rows"].to_pylist())


def wanted():
    for kind, text in Drilldowns(jobs=0, rate=1, schema=schema).questions(random.Random(1)):
        plan = compile_query(engine, Request(text), "events", layout, {}, 0.0)
        is_pruned = sql.limits(engine, plan, layout, table.summaries, None).pruned.any()
        if kind not in ("distinct", "wide") and not is_pruned:
            yield kind, text, plan


def run(plans):
    raws = scan.scan_many(engine, plans, layout, chunks, source)
    for plan, raw in zip(plans, raws, strict=True):
        fold.run_of(engine, plan, ChunkSet([0]), raw)


def by_chdb(text):
    text = re.sub(r"FILTER \((?!WHERE)", "FILTER (WHERE ", text.replace("count_if", "countIf"))
    text = re.sub(r"quantile_disc\((\w+), ([\d.]+)\)", r"quantileExact(\2)(\1)", text)
    text = text.replace("median", "medianExact").replace("events", f"file('{folder}/*.parquet')")
    session.query(f"{text} SETTINGS max_threads = 1, use_query_condition_cache = 0", "Null")


def cost(work, *args):
    began = time.process_time()
    work(*args)
    return (time.process_time() - began) / rows * 1e9


queries = list(islice(wanted(), int(jobs)))
engine.execute(f"CREATE VIEW events AS FROM '{folder}/*.parquet'")
if "chdb" in ways:
    from chdb.session import Session

    session = Session()
if hasattr(scan, "decode"):
    from foresum import native

    native.wait()
for way in ways:
    if way == "no-footers":
        scan.decode.ParquetChunk.bounds = lambda *_, **__: None
        continue
    if way == "shared":
        for size in (5, 20, len(queries)):
            plans = [plan for *_, plan in queries]
            total = sum(cost(run, plans[i : i + size]) for i in range(0, len(plans), size))
            print(f"{size} together: {total / len(plans):.2f}")
        continue
    costs = defaultdict(list)
    for kind, text, plan in queries:
        work = {"alone": (run, [plan]), "duckdb": (engine.query, text), "chdb": (by_chdb, text)}
        costs[kind].append(cost(*work[way]))
        costs["all"].append(costs[kind][-1])
    print(f"{way}:", *(f"{kind} {sum(c) / len(c):.2f}" for kind, c in sorted(costs.items())))
