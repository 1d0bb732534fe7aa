"""What a heavy query, or one analyst's flood, does to everyone else's time to ready.

    python -m benchmarks.load.neighbours DATA FOLDER [--workers 16] [--throttle] [--runs ...]

Each run plays the same drill-downs, from `foresum bench load`, on the ad log in DATA. In `heavy`,
one more user keeps a distinct count by campaign running throughout. In `flood`, one more keeps
100 drill-downs running. The aim is that no kind's p95 rises by over a quarter plus 0.2 s. Runs may
be repeated, as in `--runs calm heavy flood calm heavy flood`, and their jobs are then pooled. The
cluster is kept in FOLDER, so its synopses are built only once.
"""

import argparse
import json
import multiprocessing
import os
import threading
import time
from collections import defaultdict
from math import inf
from pathlib import Path

import numpy as np

import foresum
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.load import run_load, warm_up

HEAVY = """SELECT campaign_id, count(DISTINCT user_id) FROM events
           GROUP BY 1 ORDER BY 2 DESC LIMIT 10"""
LINGER = 30
"""The neighbour leaves so many seconds after the last arrival, if the others have not ended."""


def be_a_bad_neighbour(url, texts, at_once, has_begun, must_stop, ended):
    texts = iter(texts)
    with foresum.connect(url, "neighbour") as db:
        jobs = []
        while not must_stop.wait(0.2 + at_once / 100):
            running = [job for job in jobs if job.refresh().state == "running"]
            ended.value, jobs = ended.value + len(jobs) - len(running), running
            has_begun.set()
            jobs += [db.submit(next(texts), reuse=False) for _ in range(at_once - len(jobs))]
        for job in jobs:
            job.cancel()


def play(url, run, arrivals, flood):
    """The jobs' records, and how many of the neighbour's ended."""
    others = Drilldowns(20_000, None, seed=9).arrivals()
    texts = [HEAVY] * 1000 if run == "heavy" else [arrival.sql for arrival in others]
    context = multiprocessing.get_context("spawn")
    has_begun, must_stop, ended = context.Event(), context.Event(), context.Value("i")
    at_once = {"calm": 0, "heavy": 1, "flood": flood}[run]
    details = url, texts, at_once, has_begun, must_stop, ended
    neighbour = context.Process(target=be_a_bad_neighbour, args=details)
    neighbour.start()
    has_begun.wait()
    (timer := threading.Timer(arrivals[-1].at + LINGER, must_stop.set)).start()
    try:
        return run_load(url, arrivals, 2), ended.value
    finally:
        timer.cancel()
        must_stop.set()
        neighbour.join()
        time.sleep(1)


def report(times):
    print(f"{'ready p50 / p95':16}{'jobs':>5}", *(f"{run:>20}" for run in times))
    for kind, calm in sorted(times["calm"].items()):
        limit = 1.25 * np.percentile(calm, 95, method="higher") + 0.2
        cells = []
        for by_kind in times.values():
            p50, p95 = np.percentile(by_kind[kind], (50, 95), method="higher")
            cells.append(f"{p50:7.2f} /{p95:6.2f} {'MISS' if p95 > limit else '':4}")
        print(f"{kind:16}{len(calm):5}", *cells)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--throttle", action="store_true")
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--rate", type=float, default=1.0)
    parser.add_argument("--flood", type=int, default=100)
    parser.add_argument("--seed", type=int, default=2)
    parser.add_argument("--runs", nargs="+", default=["calm", "heavy", "flood"])
    options = parser.parse_args()
    traffic = Drilldowns(options.jobs, options.rate, 1.0, wide_share=0, seed=options.seed)
    times = defaultdict(lambda: defaultdict(list))
    with foresum.LocalCluster(options.folder, None, options.workers, options.throttle) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", options.data.absolute(), seed=1).wait()
        warm_up(cluster.url, Drilldowns(20, None, wide_share=0, seed=0).arrivals())
        for run in options.runs:
            jobs, ended = play(cluster.url, run, traffic.arrivals(), options.flood)
            for job in jobs:
                for kind in (job["kind"], "all"):
                    times[run][kind].append(job["ready"] or inf)
            failed, load = sum(job["error"] is not None for job in jobs), os.getloadavg()[0]
            (options.folder / f"{run}.json").write_text(json.dumps(jobs))
            print(f"{run}: {failed} failed, the neighbour ended {ended}, load average {load:.0f}")
    report(times)


if __name__ == "__main__":
    main()
