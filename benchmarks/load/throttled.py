"""A crowd of 600 drill-downs on a throttled pool that has 20 chunks for each worker.

    foresum generate DATA --schema ads --chunks 200 --rows 1500000
    python benchmarks/load/throttled.py FOLDER DATA --schema ads

The cluster is kept in FOLDER. The first call only builds its synopses, from other traffic. Each
later one plays the next seed: some jobs one at a time, and then a crowd. It uses only what 0.5.0
has, so another checkout's environment can run it.
"""

import argparse
import random
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from math import inf
from pathlib import Path
from statistics import geometric_mean

import numpy as np

import foresum
from foresum.bench import load
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.oracle import Oracle
from foresum.bench.traffic import Arrival
from foresum.model.tuning import CellTuning, RollupTuning, Tuning

WARM_SEED, WARM_JOBS, LONE_JOBS, CROWD = 1, 200, 30, 600
WAIT = re.compile(r"wait until ready[^=]*= ([^;]*)")


def arrivals(schema: str, seed: int, count: int) -> list[Arrival]:
    asked = Drilldowns(0, None, schema=schema).questions(random.Random(seed))
    return [Arrival(0.0, f"a{n}", *job) for n, job in enumerate(islice(asked, count))]


def warm(url: str, schema: str, count: int) -> None:
    with ThreadPoolExecutor(12) as threads:
        for job in arrivals(schema, WARM_SEED, count):
            threads.submit(load.run_in_turn, url, [job], stop_when_ready=True, deadline=3.0)


def describe(db, job) -> None:
    """Adds whether rollups answered it, but for an edge, and what it waited for."""
    running = db.job(job["id"])
    lists = running.snapshot().manifest
    job["is_rolled"], job["waits"] = 2 * len(lists.rolled) >= len(lists.scanned), {}
    for found in filter(None, (WAIT.match(event.text) for event in running.log())):
        job["waits"] = dict(part.rsplit(" ", 1) for part in found[1].split(", "))


def report(title: str, jobs) -> None:
    p50, p95 = np.percentile([job["ready"] or inf for job in jobs], [50, 95], method="higher")
    waits = Counter()
    for job in jobs:
        waits.update({part: float(s) / len(jobs) for part, s in job.get("waits", {}).items()})
    parts = (f"{part} {seconds:.2f}" for part, seconds in waits.most_common(4))
    print(f"{title}: {len(jobs)} jobs, p50 {p50:.2f} p95 {p95:.2f}", *parts)


def play(cluster, db, seed: int, options) -> None:
    warm(cluster.url, options.schema, WARM_JOBS // 2)
    lone = load.run_in_turn(cluster.url, arrivals(options.schema, -seed, LONE_JOBS))
    jobs = load.run_load(cluster.url, arrivals(options.schema, seed, CROWD), 4, True)
    done = [job for job in jobs if not job["error"]]
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda job: describe(db, job), done))
    report(f"{options.schema} {seed}", jobs)
    report("  rollups", [job for job in done if job["is_rolled"]])
    report("  near p95", sorted(done, key=lambda job: job["ready"])[-48:-12])
    price = sum(node.machine.price for node in cluster.nodes if node.machine) / 3600
    costs = np.sort([job["cost_at_ready"] for job in done]) / price
    oracle = Oracle(options.data, 8)
    some = random.Random(seed).sample(done, options.check)
    wrong = sum(load.check(oracle, job)["is_right"] is False for job in some)
    print(
        f"  pool s: 95% {costs[: CROWD * 95 // 100].sum():.1f} ready {costs.sum():.1f}",
        f"exact {sum(job['cost'] for job in done) / price:.1f};",
        f"last exact {max(job['exact'] for job in done):.1f} s;",
        f"lone {geometric_mean(job['ready'] or inf for job in lone):.3f} s;",
        f"failed {len(jobs) - len(done)}, wrong {wrong} of {len(some)}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--schema", choices=["ads", "parcels"], default="ads")
    parser.add_argument("--check", type=int, default=20, help="answers, against DuckDB's")
    parser.add_argument("--cell", type=int, default=32, help="workers; two cells are enough")
    parser.add_argument("--shards", type=int, default=32, help="the fewest, a power of two")
    options = parser.parse_args()
    workers, seeds = len(list(options.data.glob("*.parquet"))) // 20, options.folder / "seed"
    rollups = RollupTuning(follows_traffic=False, least_shards=options.shards)
    tuning = Tuning(rollups=rollups, cells=CellTuning(options.cell, least_cells=2))
    with (
        foresum.LocalCluster(
            options.folder / "cluster", 3, workers, True, tuning=tuning
        ) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        if seeds.exists():
            play(cluster, db, seed := int(seeds.read_text()) + 1, options)
        else:
            table, seed = db.add_table("events", str(options.data.absolute()), seed=1).wait(), 100
            warm(cluster.url, options.schema, WARM_JOBS)
            table.wait()
        seeds.write_text(str(seed))


if __name__ == "__main__":
    main()
