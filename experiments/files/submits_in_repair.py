"""How long submits take while a table of many files is repaired.

    foresum generate DATA --chunks 10000 --rows 200
    python -m experiments.files.submits_in_repair DATA FOLDER LOST [SEED]

Each file is on two of 40 workers. LOST is `workers` (two), `coordinator` or `both`. They are
paused, which closes no link, as a cut does not. The first run builds the table and keeps a copy of
the cluster in FOLDER, from which every run starts. Every exact answer is checked against DuckDB's.
"""

import os
import random
import shutil
import signal
import sys
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import duckdb
import numpy as np

import foresum
from foresum.bench import load
from foresum.bench.oracle import Oracle
from foresum.bench.traffic import Traffic
from foresum.model.tuning import RollupTuning, Tuning

WORKERS, VICTIMS = 40, {0, 1}
TUNING = Tuning(rollups=RollupTuning(total_budget=20, follows_traffic=False, least_shards=4096))
RATE, CALM, AFTER, SPELL = 2, 30, 60, 10


def arrivals(seconds, seed):
    return Traffic(RATE * seconds, RATE, burst=1, wide_share=0, seed=seed).arrivals()


def build(data, folder):
    dice = random.Random(0)
    for file in sorted(data.glob("*.parquet")):
        while (pair := set(dice.sample(range(WORKERS), 2))) == VICTIMS:
            pass
        for number in pair:
            (own := folder / f"live/worker-{number}/chunks").mkdir(parents=True, exist_ok=True)
            (own / file.name).symlink_to(file)
    (folder / "whole").mkdir()
    duckdb.sql(f"COPY (FROM '{data}/*.parquet') TO '{folder}/whole/all.parquet'")
    cluster = foresum.LocalCluster(folder / "live", 3, WORKERS, planners=2, tuning=TUNING)
    with cluster, foresum.connect(cluster.url, timeout=300) as db:
        db.add_table("events", "workers:", seed=1).wait()
        load.warm_up(cluster.url, arrivals(CALM, 1000))
    shutil.copytree(folder / "live", folder / "built", symlinks=True)


def lose(cluster, lost):
    """Gives the seconds until no file was short. The first coordinator is the one that repairs."""
    time.sleep(CALM)
    nodes = [cluster.nodes[3 + number] for number in VICTIMS if lost != "coordinator"]
    for pid in [pid for node in nodes + cluster.nodes[: lost != "workers"] for pid in node.pids]:
        os.kill(pid, signal.SIGSTOP)
    began, repaired = time.monotonic(), 0.0
    with foresum.connect(cluster.url) as db:
        while time.monotonic() < began + AFTER:
            time.sleep(3)
            with suppress(foresum.Error):
                if any(row["short_files"] for row in db.system("tables")):
                    repaired = time.monotonic() - began
    return repaired


def report(name, jobs):
    def spread(figure):
        times = np.percentile([job[figure] or np.inf for job in jobs], [50, 95, 100])
        return f"{figure} " + " ".join(f"{seconds:5.2f}" for seconds in times)

    print(f"{name:>6} {len(jobs):4} jobs  {spread('submit')}  {spread('ready')}")


def main(data, folder, lost, seed=1):
    warnings.simplefilter("ignore")
    if not (folder / "built").exists():
        build(data, folder)
    shutil.rmtree(folder / "live")
    shutil.copytree(folder / "built", folder / "live", symlinks=True)
    with foresum.LocalCluster(folder / "live", 3, WORKERS) as cluster, ThreadPoolExecutor() as pool:
        load.warm_up(cluster.url, arrivals(SPELL, 1001))
        losing = pool.submit(lose, cluster, lost)
        jobs = load.run_load(cluster.url, arrivals(CALM + AFTER, int(seed)), 2, patience=60)
        print(f"files were last seen short after {losing.result():.0f} s")
        for node in cluster.nodes:
            node.kill()
    oracle = Oracle(folder / "whole", 2)
    print(sum(bool(load.check(oracle, job)["is_right"]) for job in jobs), "right of", len(jobs))
    print("seconds, as p50, p95 and the most:")
    for start in range(0, AFTER, SPELL):
        if some := [job for job in jobs if 0 <= job["at"] - CALM - start < SPELL]:
            report(f"+{start}", some)
    report("calm", [job for job in jobs if job["at"] < CALM - 3])  # the clients start late
    report("after", [job for job in jobs if job["at"] >= CALM - 3])


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), *sys.argv[3:])
