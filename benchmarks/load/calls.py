"""What a crowd's tasks cost each kind of process: CPU, wake-ups, packets and bytes.

    foresum generate DATA --chunks 160 --rows 400000
    python -m benchmarks.load.calls FOLDER DATA

The pool is small, but is shaped like a large one: it has TLS, two cells, and about ten shards for
each worker. Its shards are small, so a task's fixed cost is most of its cost. The cluster is kept
in FOLDER. Each round plays a new crowd, after one that warms the caches. Figures are for each job,
less the idle cluster's. Packets are counted for the whole machine, so run nothing beside it.
"""

import argparse
import os
import random
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

import foresum
from benchmarks.latency.fixed_cost import command
from benchmarks.latency.job_cost import kind_of
from benchmarks.load.crowd import arrivals, prepare
from foresum.bench import load
from foresum.bench.oracle import Oracle
from foresum.model.tuning import CellTuning, RollupTuning, Tuning

KINDS = "planner", "executor", "relay", "member", "worker's executor"
TUNING = Tuning(
    cells=CellTuning(size=6, least_cells=2),
    rollups=RollupTuning(least_shards=128, follows_traffic=False),
)


def used(cluster) -> Counter:
    """So far, by the kind of process. An executor that has ended counts as its parent's."""
    network = psutil.net_io_counters()
    sums = Counter(packets=network.packets_sent, kB=network.bytes_sent / 1e3)
    for node in cluster.nodes:
        is_relay = "relays for" in (node.folder / "node.log").read_text()
        for pid in (pids := node.pids):
            with suppress(psutil.Error):
                kind = kind_of(node, pids[0], process := psutil.Process(pid))
                if kind == "worker":
                    kind = KINDS[4] if pid != pids[0] else "relay" if is_relay else "member"
                sums[kind] += 1000 * sum(process.cpu_times()[: 4 if "executor" in kind else 2])
                sums[f"{kind} wakes"] += process.num_ctx_switches().voluntary
    return sums


def by_way(cluster, jobs) -> dict[str, list]:
    """The jobs that called every holder of shards, and those that rollups mostly answered."""
    ways = defaultdict(list)
    with foresum.connect(cluster.url) as db:
        for job in jobs:
            with suppress(foresum.Error):
                snapshot = db.job(job["id"]).snapshot()
                log = " ".join(event.text for event in db.job(job["id"]).log())
                is_rolled = 2 * len(snapshot.manifest.rolled) > len(snapshot.manifest.scanned)
                ways["shards" if "shards should" in log else "rollups" * is_rolled].append(job)
    return ways


def play(cluster, title: str, asked, options) -> list:
    time.sleep(1)
    began, before = time.monotonic(), used(cluster)
    time.sleep(3)
    idle, rested, before = (now := used(cluster)) - before, time.monotonic() - began, now
    began = time.monotonic()
    if options.in_turn:
        jobs = load.run_in_turn(cluster.url, asked)
    else:
        jobs = load.run_load(cluster.url, asked, 2, True)
    spent, share = used(cluster) - before, (time.monotonic() - began) / rested
    each = defaultdict(float, {k: (v - share * idle[k]) / len(jobs) for k, v in spent.items()})
    p50, p95 = np.percentile([job["ready"] or np.inf for job in jobs], [50, 95], method="higher")
    some = random.Random(0).sample(jobs, min(options.check, len(jobs)))
    oracle = Oracle(options.data, 4)
    wrong = sum(load.check(oracle, job)["is_right"] is False for job in some)
    print(
        f"{title}: {len(jobs)} jobs, p50 {p50:.3f} p95 {p95:.2f} s,",
        f"failed {sum(bool(job['error']) for job in jobs)}, wrong {wrong} of {len(some)};",
        f"{each['packets']:.0f} packets, {each['kB']:.0f} kB\n  ms (wake-ups):",
        ", ".join(f"{kind} {each[kind]:.1f} ({each[f'{kind} wakes']:.0f})" for kind in KINDS),
        f"\n  workers {sum(each[kind] for kind in KINDS[2:]):.1f} ms",
        flush=True,
    )
    return jobs


def open_cluster(options) -> foresum.LocalCluster:
    if not (secrets := (options.folder / "secrets").absolute()).exists():
        command("certificates", secrets, "127.0.0.1")
    token = command("token", "root", "--operator", "--certificates", secrets)
    os.environ.update(FORESUM_TOKEN=token, FORESUM_CA=str(secrets / "ca.pem"))
    settings = {"planners": 4, "certificates": secrets / "127.0.0.1", "tuning": TUNING}
    return foresum.LocalCluster(options.folder / "cluster", 1, options.workers, True, **settings)


def parse(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--jobs", type=int, default=400)
    parser.add_argument("--seed", type=int, default=2)
    parser.add_argument("--check", type=int, default=10, help="answers, against DuckDB's")
    parser.add_argument("--ways", nargs="*", default=["shards", "rollups"], help="played again")
    parser.add_argument("--in-turn", action="store_true", help="play one job at a time")
    parser.set_defaults(traffic=[None, None], warm=200)
    return parser.parse_args(arguments)


def main() -> None:
    options = parse()
    with open_cluster(options) as cluster:
        prepare(cluster, options)
        asked = arrivals(None, options.seed, "all", options.jobs)
        ways = by_way(cluster, play(cluster, "all", asked, options))
        for way in options.ways:
            texts = {job["sql"] for job in ways[way]}
            play(cluster, way, [job for job in asked if job.sql in texts], options)


if __name__ == "__main__":
    main()
