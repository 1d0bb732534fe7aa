"""What the drill-downs that rollups miss cost on a throttled pool, in one checkout against another.

    OLD/.venv/bin/python -m benchmarks.latency.misses run DATA --schema ads > old.jsonl
    python -m benchmarks.latency.misses run DATA --schema ads > new.jsonl
    python -m benchmarks.latency.misses compare old.jsonl new.jsonl

The table learns from one seed of traffic. Jobs from another seed then run one at a time, with no
reuse, and each answer is checked against DuckDB. A job is a miss if rollups gave it under half of
its chunks in the first file. Cost is machine time at the classes' prices.
"""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice
from pathlib import Path
from random import Random

import numpy as np

import foresum
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.oracle import Oracle, is_same

FIGURES = "ready_cost", "exact_cost", "ready_seconds", "exact_seconds"


def questions(schema, seed, count):
    return list(islice(Drilldowns(count, None, schema=schema).questions(Random(seed)), count))


def timed(db, sql):
    began, record = time.monotonic(), {}
    for last in db.submit(sql, reuse=False).snapshots():
        for grade in ["ready"] * last.ready + ["exact"] * last.exact:
            record.setdefault(f"{grade}_cost", last.cost)
            record.setdefault(f"{grade}_seconds", time.monotonic() - began)
    lists = last.manifest
    ways = {"rolled": lists.rolled, "laid": lists.laid, "counted": lists.scanned}
    return record | {way: len(chunks) for way, chunks in ways.items()}, last.values


def run(args):
    def ask(sql):
        with suppress(foresum.Error):
            db.submit(sql, error=0.9, stop_when_ready=True, reuse=False, deadline=5.0).wait_ready()

    oracle = Oracle(args.data, args.threads)
    with foresum.LocalCluster(workers=args.workers, throttle=not args.unthrottled) as cluster:
        db = foresum.connect(cluster.url)
        table = db.add_table("events", str(args.data.absolute()), seed=1).wait()
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(ask, [sql for _, sql in questions(args.schema, 1, args.warm)]))
        table.wait()
        for kind, sql in questions(args.schema, args.seed, args.jobs):
            record, values = timed(db, sql)
            is_right = is_same(sql, values, oracle.answer(sql)[0])
            print(json.dumps(record | {"kind": kind, "sql": sql, "is_right": is_right}), flush=True)


def compare(args):
    runs = [map(json.loads, path.read_text().splitlines()) for path in (args.old, args.new)]
    pairs = list(zip(*runs, strict=True))
    assert all(old["sql"] == new["sql"] for old, new in pairs)
    print(f"{sum(new['is_right'] for _, new in pairs)} of {len(pairs)} answers are right")
    misses = [(old, new) for old, new in pairs if 2 * old["rolled"] < old["counted"]]
    groups = {kind: [] for kind in sorted({old["kind"] for old, _ in misses})}
    for pair in misses:
        groups[pair[0]["kind"]].append(pair)
    groups |= {"all misses": misses, "the others": [p for p in pairs if p not in misses]}
    print(f"{'':12} jobs", *(f"{name:>27}" for name in FIGURES))
    for name, own in filter(lambda group: group[1], groups.items()):
        means = np.mean([[[job[f] for job in pair] for f in FIGURES] for pair in own], axis=0)
        cells = (f"{old:9.3g} {new:9.3g} {new / (old or np.nan):7.2f}" for old, new in means)
        print(f"{name:12} {len(own):4}", *cells)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(required=True)
    (running := commands.add_parser("run")).set_defaults(do=run)
    running.add_argument("data", type=Path)
    running.add_argument("--schema", default="ads")
    running.add_argument("--workers", type=int, default=10)
    running.add_argument("--unthrottled", action="store_true")
    running.add_argument("--warm", type=int, default=200)
    running.add_argument("--jobs", type=int, default=150)
    running.add_argument("--seed", type=int, default=2)
    running.add_argument("--threads", type=int, default=4, help="for DuckDB")
    (comparing := commands.add_parser("compare")).set_defaults(do=compare)
    comparing.add_argument("old", type=Path)
    comparing.add_argument("new", type=Path)
    args = parser.parse_args()
    args.do(args)


if __name__ == "__main__":
    main()
