"""Time to ready on an idle pool, a busy one, and a busy one that an analyst floods.

    python -m benchmarks.load.busy DATA FOLDER [--workers 16] [--rate 1] [--runs idle busy flood]

Each run has the same jobs from `foresum bench load`, on a throttled cluster with three
coordinators. The cluster is kept in FOLDER, so its samples are built only once. A job counts as
early if it was ready before it was exact on the idle pool, where jobs run one at a time. `busy` is
the share of the pool's price that the jobs were charged, from the first arrival to the last end.
"""

import argparse
import json
import os
import time
from pathlib import Path

import numpy as np

import foresum
from foresum.bench.load import run_load
from foresum.bench.traffic import FLOODER, Traffic
from foresum.bench.trial import run_trial


def one_at_a_time(url, arrivals):
    with foresum.connect(url) as db:
        for arrival in arrivals:
            trial = run_trial(db, arrival.sql, time.monotonic(), stop_when_ready=True)
            yield arrival._asdict() | trial.figures()


def report(run, jobs, early, price):
    seconds = max(job["at"] + (job["exact"] or 0.0) for job in jobs)
    busy = sum(job["cost"] for job in jobs) / (price * seconds / 3600)
    failed = sum(job["error"] is not None for job in jobs)
    share = "" if run == "idle" else f", {seconds:.0f} s, busy {busy:.0%}"
    print(f"{run}: {failed} failed, load average {os.getloadavg()[0]:.0f}{share}")
    groups = {}
    for job in jobs:
        if job["user"] != FLOODER and not job["error"]:
            groups.setdefault((job["sql"] not in early, job["kind"]), []).append(job)
    for (is_late, kind), some in sorted(groups.items()):
        line = f"  {kind:13}{'exact only' if is_late else 'early':11}{len(some):4} jobs"
        for figure in ("ready",) if run == "idle" else ("ready", "exact"):
            p50, p95 = np.percentile([job[figure] for job in some], (50, 95), method="higher")
            line += f"   {figure} p50 {p50:6.2f} p95 {p95:6.2f}"
        print(line, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--rate", type=float, default=1.0)
    parser.add_argument("--flood", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", nargs="+", default=["idle", "busy", "flood"])
    options = parser.parse_args()
    with foresum.LocalCluster(options.folder, 3, options.workers, throttle=True) as cluster:
        price = sum(node.machine.price for node in cluster.nodes if node.machine)
        with foresum.connect(cluster.url) as db:
            db.add_table("events", options.data.absolute(), seed=1).wait()
        warm_up = Traffic(30, None, wide_share=0, seed=0).arrivals()
        list(one_at_a_time(cluster.url, [job for job in warm_up if job.kind == "broad"]))
        for run in options.runs:
            flood = options.flood if run == "flood" else 0
            traffic = Traffic(options.jobs, options.rate, flood=flood, seed=options.seed).arrivals()
            if run == "idle":
                jobs = list(one_at_a_time(cluster.url, traffic))
            else:
                jobs = run_load(cluster.url, traffic, 2)
            lines = (json.dumps(job) + "\n" for job in jobs)
            (options.folder / f"{run}.jsonl").write_text("".join(lines))
            idle = map(json.loads, (options.folder / "idle.jsonl").read_text().splitlines())
            report(run, jobs, {job["sql"] for job in idle if job["exact"] is None}, price)


if __name__ == "__main__":
    main()
