"""How early, and how cheaply, the drill-downs that rollups miss are ready on a throttled pool.

    python -m benchmarks.latency.early DATA --workers 20 > jobs.jsonl

The table is built unthrottled, and learns from one seed of traffic. Jobs from another seed then run
one at a time. Those that were ready early run again with `order="random"`, in which a wave counts
no significant shard first and takes all machines to be alike. A summary goes to the standard error.
"""

import argparse
import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import foresum
from benchmarks.latency.misses import questions

ROUTES = {"asking": "waves", "reading samples": "samples"}


def timed(db, sql, **options):
    began, job, record = time.monotonic(), db.submit(sql, reuse=False, **options), {}
    for last in job.snapshots():
        if last.ready and not record:
            ready, record = last, {"ready": time.monotonic() - began, "ready_cost": last.cost}
    record |= {"exact": time.monotonic() - began, "exact_cost": last.cost}
    log = [f"{event.age:.3f} {event.text}" for event in job.log()]
    route = "+".join(name for words, name in ROUTES.items() if any(words in line for line in log))
    lists = last.manifest
    record["route"] = (route or "direct") if lists.shards else "files"
    record["is_missed"] = 2 * len(lists.rolled) < len(lists.scanned)
    return record | {"is_early": not ready.exact, "held": held(ready, last), "sql": sql, "log": log}


def held(early, exact):
    """For each headline cell, whether its bounds hold."""
    keys = [name for name in exact.values.column_names if name not in early.low.column_names]
    if early.exact:
        return []
    truths = {tuple(row[key] for key in keys): row for row in exact.values.to_pylist()}
    rows = (
        part.filter(early.headline).to_pylist() for part in (early.values, early.low, early.high)
    )
    return [
        bool(low[name] <= truths[tuple(row[key] for key in keys)][name] <= high[name])
        for row, low, high in zip(*rows, strict=True)
        if tuple(row[key] for key in keys) in truths
        for name in low
        if low[name] is not None and high[name] is not None
    ]


def summarise(name, jobs):
    if jobs:
        figures = np.array(
            [[job[f] for f in ("ready", "exact", "ready_cost", "exact_cost")] for job in jobs]
        )
        ready, exact, ready_cost, exact_cost = figures.mean(axis=0)
        print(
            f"{name:22}{len(jobs):4} jobs{sum(job['is_early'] for job in jobs):4} early"
            f"{np.sum(3 * figures[:, 0] <= figures[:, 1]):4} in 1/3 {ready:6.2f}{exact:6.2f} s"
            f"{ready_cost * 1e6:7.0f}{exact_cost * 1e6:7.0f} µ$",
            file=sys.stderr,
        )


def build(folder, args):
    with foresum.LocalCluster(folder, workers=args.workers) as cluster:
        db = foresum.connect(cluster.url)
        table = db.add_table("events", str(args.data.absolute()), seed=1).wait()
        with ThreadPoolExecutor(4) as threads:
            warming = (sql for _, sql in questions(args.schema, 1, args.warm))
            list(threads.map(lambda sql: db.submit(sql, reuse=False).wait_ready(), warming))
        table.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("data", type=Path)
    parser.add_argument("--folder", type=Path, help="keep the built table here, for other seeds")
    parser.add_argument("--schema", default="ads")
    parser.add_argument("--workers", type=int, default=20)
    parser.add_argument("--warm", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=200)
    parser.add_argument("--seed", type=int, default=3)
    parser.add_argument("--error", type=float, default=0.02)
    args, jobs = parser.parse_args(), []
    with tempfile.TemporaryDirectory() as scratch:
        if not (folder := args.folder or Path(scratch, "cluster")).exists():
            build(folder, args)
        with foresum.LocalCluster(folder, workers=args.workers, throttle=True) as cluster:
            db = foresum.connect(cluster.url)
            db.table("events").wait()
            for kind, sql in questions(args.schema, args.seed, args.jobs):
                jobs.append(job := timed(db, sql, error=args.error) | {"kind": kind})
                if job["is_early"]:
                    job["random"] = timed(db, sql, error=args.error, order="random")
                print(json.dumps(job), flush=True)
    summarise("rollups", [job for job in jobs if not job["is_missed"]])
    summarise("misses", misses := [job for job in jobs if job["is_missed"]])
    summarise("over a second", [job for job in misses if job["exact"] > 1])
    for by in "kind", "route":
        for value in sorted({job[by] for job in misses}):
            summarise(value, [job for job in misses if job[by] == value])
    paired = [job for job in misses if job["is_early"] and "waves" in job["route"]]
    summarise("by significance", paired)
    summarise("in random order", [job["random"] for job in paired])
    cells = [each for job in jobs for each in job["held"]]
    print(f"{sum(cells)} of {len(cells)} headline bounds held", file=sys.stderr)


if __name__ == "__main__":
    main()
