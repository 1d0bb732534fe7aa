"""What a job costs apart from its own work: the time of one alone, and the CPU of a crowd.

    python benchmarks/fixed_cost.py FOLDER [--runs alone crowd] [--data DATA]

The cluster has three coordinators and is kept in FOLDER, with a table of 512 small chunks unless
DATA is a folder of `foresum generate`'s ads. Every job has a new connection and a text of its own.

`alone` runs jobs one at a time: `pruned` ones need no worker, and `small` ones read one chunk.
`crowd` submits 600 at once, which stop when they are ready to within 10%. CPU is in milliseconds a
job, by kind of process; `planners` includes their executors.
"""

import argparse
import multiprocessing
import statistics
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import duckdb
import psutil

import foresum

KEYS = "region", "device", "format", "region, device"
MEASURES = "count(*)", "avg(bid_cpm)", "avg(latency_ms)"


def query(number, condition):
    keys, measure = KEYS[number % len(KEYS)], MEASURES[number % len(MEASURES)]
    return (
        f"SELECT {keys}, {measure} AS m{number} FROM events WHERE {condition} "
        f"GROUP BY ALL ORDER BY m{number} DESC"
    )


def run_job(url, user, sql, due, **options):
    """Seconds to the submit's return, and to the rows of the first ready snapshot."""
    time.sleep(max(0.0, due - time.time()))
    with foresum.connect(url, user) as db:
        job = db.submit(sql, reuse=False, **options)
        submitted = time.time() - due
        _ = job.wait_ready().values
        return submitted, time.time() - due


def run_share(url, jobs, due):
    options = {"error": 0.1, "stop_when_ready": True}
    with ThreadPoolExecutor(len(jobs)) as threads:
        running = [threads.submit(run_job, url, *job, due, **options) for job in jobs]
    return [job.result() for job in running]


def cpu_seconds(cluster):
    spent = Counter()
    for node in cluster.nodes:
        for place, pid in enumerate(node.pids):
            with suppress(psutil.Error):
                process = psutil.Process(pid)
                kind = "etcd" if process.name() == "etcd" else "planners" if place else "fronts"
                spent["workers" if node.machine else kind] += sum(process.cpu_times()[:4])
    return spent


def report(name, times, before, after):
    line = f"{name:7}"
    for figure, seconds in zip(("submit", "ready"), zip(*times, strict=True), strict=True):
        p50, p95 = statistics.median(seconds), statistics.quantiles(seconds, n=20)[-1]
        line += f" {figure} p50 {1000 * p50:6.1f} p95 {1000 * p95:6.1f} ms "
    cpu = {kind: 1000 * (after[kind] - before[kind]) / len(times) for kind in sorted(after)}
    print(line, "CPU", *(f"{kind} {spent:.1f}" for kind, spent in cpu.items()), flush=True)


def alone(cluster, data, count):
    first = duckdb.sql(f"SELECT min(ts) FROM '{min(data.glob('*.parquet'))}'").fetchall()[0][0]
    for name, condition in ("pruned", "ts < '1970-01-01'"), ("small", f"ts = '{first}'"):
        for number in range(30):
            run_job(cluster.url, "warm", query(number, condition), 0)
        before = cpu_seconds(cluster)
        queries = [query(30 + number, condition) for number in range(count)]
        times = [run_job(cluster.url, "ann", sql, time.time()) for sql in queries]
        report(name, times, before, cpu_seconds(cluster))


def crowd(cluster, count, clients):
    jobs = [(f"a{n}", query(n, f"latency_ms < {5000 + n}")) for n in range(count)]
    with ProcessPoolExecutor(clients, multiprocessing.get_context("spawn")) as processes:

        def play(jobs):
            due = time.time() + 1
            shares = [
                processes.submit(run_share, cluster.url, jobs[n::clients], due)
                for n in range(clients)
            ]
            return [times for share in shares for times in share.result()]

        play([(user, f"{sql} NULLS LAST") for user, sql in jobs[: 6 * clients]])
        before, times = cpu_seconds(cluster), play(jobs)
    report("crowd", times, before, cpu_seconds(cluster))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--data", type=Path)
    parser.add_argument("--runs", nargs="+", default=["alone", "crowd"])
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=200, help="of each kind, alone")
    parser.add_argument("--crowd", type=int, default=600)
    parser.add_argument("--clients", type=int, default=8, help="processes")
    options = parser.parse_args()
    data = options.data or options.folder / "data"
    if not data.exists():
        generate = "generate", str(data), "--chunks=512", "--rows=5000"
        subprocess.run([sys.executable, "-m", "foresum", *generate], check=True)
    with foresum.LocalCluster(options.folder / "cluster", 3, options.workers) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", data.absolute(), seed=1).wait()
        for run in options.runs:
            if run == "alone":
                alone(cluster, data, options.jobs)
            else:
                crowd(cluster, options.crowd, options.clients)


if __name__ == "__main__":
    main()
