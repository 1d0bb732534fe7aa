"""What a job costs apart from its own work: the time of one alone, and the CPU of a crowd.

    python -m benchmarks.latency.fixed_cost FOLDER [--runs alone crowd] [--data DATA] [--pruned]

The cluster has three coordinators and is kept in FOLDER. Its table has 128 chunks of 200,000 rows,
unless DATA is a folder of `foresum generate`'s ads. Jobs are plain drill-downs of `bench load`,
each on a new connection, and they stop when they are ready to within 10%. Rollups are first chosen
from other such jobs.

`alone` runs them one at a time, and `crowd` submits 600 at once. With `--pruned`, each has one more
condition, which prunes every chunk, so that only the fixed cost is left. CPU is in milliseconds a
job, by kind of process, and includes what an idle cluster uses meanwhile. `planners` includes their
executors.
"""

import argparse
import multiprocessing
import random
import statistics
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path

import psutil

import foresum
from foresum.bench.drilldowns import Drilldowns
from foresum.model.tuning import PlannerTuning, Tuning


def drilldowns(count, seed, is_pruned):
    questions = Drilldowns(0, None).questions(random.Random(seed))
    plain = islice((sql for kind, sql in questions if kind == "plain"), count)
    return [
        s.replace("s WHERE", "s WHERE ts < '1970-01-01' AND") if is_pruned else s for s in plain
    ]


def run_job(connect, user, sql, due):
    """Seconds to the submit's return, and to the rows of the first ready snapshot."""
    time.sleep(max(0.0, due - time.time()))
    with connect(user) as db:
        job = db.submit(sql, error=0.1, stop_when_ready=True, reuse=False)
        submitted = time.time() - due
        _ = job.wait_ready().values
        return submitted, time.time() - due


def run_share(connect, jobs, due):
    with ThreadPoolExecutor(len(jobs)) as threads:
        running = [threads.submit(run_job, connect, *job, due) for job in jobs]
    return [job.result() for job in running]


def cpu_seconds(cluster):
    spent = Counter()
    for node in cluster.nodes:
        for place, pid in enumerate(node.pids):
            with suppress(psutil.Error):
                process = psutil.Process(pid)
                kind = "etcd" if process.name() == "etcd" else "planners" if place else "fronts"
                kind = "gateways" if "foresum.gateway" in process.cmdline() else kind
                spent["workers" if node.machine else kind] += sum(process.cpu_times()[:4])
    return spent


def report(name, times, before, after):
    line = f"{name:7}"
    for figure, seconds in zip(("submit", "ready"), zip(*times, strict=True), strict=True):
        p50, p95 = statistics.median(seconds), statistics.quantiles(seconds, n=20)[-1]
        line += f" {figure} p50 {1000 * p50:6.1f} p95 {1000 * p95:6.1f} ms "
    cpu = {kind: 1000 * (after[kind] - before[kind]) / len(times) for kind in sorted(after)}
    print(line, "CPU", *(f"{kind} {spent:.1f}" for kind, spent in cpu.items()), flush=True)


def alone(cluster, connect, queries):
    before = cpu_seconds(cluster)
    times = [run_job(connect, "ann", sql, time.time()) for sql in queries]
    report("alone", times, before, cpu_seconds(cluster))


def crowd(cluster, connect, warm_up, queries, clients):
    with ProcessPoolExecutor(clients, multiprocessing.get_context("spawn")) as processes:

        def play(queries):
            jobs, due = [(f"a{n}", sql) for n, sql in enumerate(queries)], time.time() + 1
            shares = [
                processes.submit(run_share, connect, jobs[n::clients], due) for n in range(clients)
            ]
            return [times for share in shares for times in share.result()]

        play(warm_up)
        before, times = cpu_seconds(cluster), play(queries)
    report("crowd", times, before, cpu_seconds(cluster))


def command(*words):
    return subprocess.check_output([sys.executable, "-m", "foresum", *words], text=True).strip()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--data", type=Path)
    parser.add_argument("--runs", nargs="+", default=["alone", "crowd"])
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=200, help="one at a time")
    parser.add_argument("--crowd", type=int, default=600)
    parser.add_argument("--clients", type=int, default=8, help="processes")
    parser.add_argument("--no-rollups", action="store_true")
    parser.add_argument("--executors", type=int, help="of each planner")
    parser.add_argument("--gateways", type=int, help="of each coordinator")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--pruned", action="store_true")
    options = parser.parse_args()
    ask = partial(drilldowns, is_pruned=options.pruned)
    choices = {"rollups": False} if options.no_rollups else {}
    data = options.data or options.folder / "data"
    if not data.exists():
        command("generate", data, "--chunks=128", "--rows=200000")
    many = options.executors
    tuning = many and Tuning(PlannerTuning(executors=many, most_executors=4 * many))
    settings = {} if options.gateways is None else {"gateways": options.gateways}
    credentials = {}
    if options.tls:
        secrets = (options.folder / "secrets").absolute()
        command("certificates", secrets, "127.0.0.1")
        token = command("token", "root", "--operator", "--certificates", secrets)
        settings["certificates"] = secrets / "127.0.0.1"
        credentials = {"token": token, "ca": secrets / "ca.pem"}
    with foresum.LocalCluster(
        options.folder / "cluster", 3, options.workers, tuning=tuning, **settings
    ) as cluster:
        connect = partial(foresum.connect, cluster.url, **credentials)
        with connect() as db:
            table = db.add_table("events", data.absolute(), seed=1, **choices).wait()
            for sql in ask(60, 1):
                run_job(connect, "warm", sql, 0)
            table.wait()
        for run in options.runs:
            if run == "alone":
                alone(cluster, connect, ask(options.jobs, 2))
            else:
                crowd(
                    cluster,
                    connect,
                    ask(6 * options.clients, 3),
                    ask(options.crowd, 4),
                    options.clients,
                )


if __name__ == "__main__":
    main()
