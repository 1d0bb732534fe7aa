"""What a job costs each kind of process, in milliseconds of CPU, alone and in a crowd.

    python -m benchmarks.latency.job_cost FOLDER DATA [--traffic WARM.jsonl PLAY.jsonl]
        [--small-chunks]

DATA is a folder of the ad log. The cluster has three coordinators and TLS, and is kept in FOLDER.
Lone jobs are grouped by what served them, and the idle cluster's CPU is taken off. A crowd is of
plain jobs, each by a new user on a new connection. Its second line has the share of a core that
the busiest process of each kind used in any quarter of a second, which shows a serial limit.
"""

import argparse
import os
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from math import inf
from pathlib import Path
from statistics import geometric_mean

import psutil

import foresum
from benchmarks.latency.fixed_cost import command
from benchmarks.load.crowd import arrivals, prepare
from foresum.bench import load
from foresum.model.tuning import RollupTuning, Tuning

COORDINATORS = "gateway", "front", "etcd", "planner", "executor"
WINDOW = 0.25


def kind_of(node, leader, process):
    if node.machine:
        return "worker"
    if process.name() == "etcd":
        return "etcd"
    if "foresum.coordinator.planners" in process.cmdline():
        return "planner" if process.ppid() == leader else "executor"
    return "gateway" if "foresum.gateway" in process.cmdline() else "front"


class Meter:
    """It follows the processes that the cluster has as it is made."""

    def __init__(self, cluster):
        self.kinds = {}
        for node in cluster.nodes:
            for pid in (pids := node.pids):
                with suppress(psutil.Error):
                    self.kinds[pid] = kind_of(node, pids[0], psutil.Process(pid))
        self._last, self._at = {}, 0.0
        self.lap()

    def lap(self):
        """The seconds since the last lap, and the seconds of CPU of each process in them."""
        used, now = {}, time.monotonic()
        for pid in self.kinds:
            with suppress(OSError):
                clock = time.clock_gettime(~pid << 3 | 2)
                used[pid], self._last[pid] = clock - self._last.get(pid, clock), clock
        seconds, self._at = now - self._at, now
        return seconds, used

    def by_kind(self):
        (seconds, used), sums = self.lap(), Counter()
        for pid, cpu in used.items():
            sums[self.kinds[pid]] += cpu
        return seconds, sums


def show(name, used, count):
    figures = (f"{kind} {1000 * used[kind] / count:.1f}" for kind in (*COORDINATORS, "worker"))
    whole = 1000 * sum(used[kind] for kind in COORDINATORS) / count
    print(f"{name}: coordinators {whole:.1f} =", *figures, flush=True)


def way_of(manifest):
    if manifest.scanned == manifest.rolled:
        return "rollups"
    return "edges" if manifest.rolled else "others"


def alone(cluster, options):
    ways, times = defaultdict(Counter), defaultdict(list)
    with foresum.connect(cluster.url) as db:
        db.table("events").wait()
        time.sleep(2)
        meter = Meter(cluster)
        time.sleep(4)
        rested, idle = meter.by_kind()
        show("an idle second", idle, rested)
        for job in arrivals(options.traffic[1], 2, "all", options.jobs):
            began = time.monotonic()
            snapshot = db.submit(job.sql, reuse=False).wait_exact()
            times[way := way_of(snapshot.manifest)].append(time.monotonic() - began)
            time.sleep(0.01)  # for workers to forget it
            seconds, used = meter.by_kind()
            ways[way].update({kind: used[kind] - idle[kind] * seconds / rested for kind in used})
    for way, used in sorted(ways.items()):
        count, mean = len(times[way]), 1000 * geometric_mean(times[way])
        show(f"{count} by {way} in {mean:.1f} ms", used, count)


def crowd(cluster, options):
    def watch():
        while not done.wait(WINDOW):
            seconds, used = peaks.lap()
            for pid, kind in peaks.kinds.items():
                most[kind] = max(most[kind], used.get(pid, 0.0) / seconds)

    meter, peaks, most, done = Meter(cluster), Meter(cluster), Counter(), threading.Event()
    threading.Thread(target=watch, daemon=True).start()
    jobs = load.run_load(cluster.url, arrivals(options.traffic[1], 2, "plain", options.crowd), 8)
    done.set()
    line = []
    for figure in "submit", "ready":
        ordered = sorted(job[figure] or inf for job in jobs)
        line += figure, *(f"p{p} {ordered[len(jobs) * p // 100]:.2f}" for p in (50, 95))
    show(" ".join(line), meter.by_kind()[1], len(jobs))
    print("  busiest:", *(f"{kind} {most[kind]:.2f}" for kind in COORDINATORS), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--runs", nargs="*", default=["alone", "crowd"])
    parser.add_argument("--traffic", nargs=2, type=Path, default=[None, None])
    parser.add_argument("--jobs", type=int, default=100, help="one at a time")
    parser.add_argument("--crowd", type=int, default=600)
    parser.add_argument("--warm", type=int, default=200, help="jobs that the table learns from")
    parser.add_argument("--workers", type=int)
    parser.add_argument("--planners", type=int, help="of each coordinator")
    parser.add_argument("--gateways", type=int, default=2, help="of each coordinator")
    parser.add_argument("--small-chunks", action="store_true", help="give them shards and rollups")
    options = parser.parse_args()
    if not (secrets := (options.folder / "secrets").absolute()).exists():
        command("certificates", secrets, "127.0.0.1")
    token = command("token", "root", "--operator", "--certificates", secrets)
    os.environ.update(FORESUM_TOKEN=token, FORESUM_CA=str(secrets / "ca.pem"))
    small = Tuning(rollups=RollupTuning(least_sharded_rows=0, budget=0.1))
    with foresum.LocalCluster(
        options.folder / "cluster",
        3,
        options.workers,
        planners=options.planners,
        gateways=options.gateways,
        certificates=secrets / "127.0.0.1",
        tuning=small if options.small_chunks else None,
    ) as cluster:
        prepare(cluster, options)
        for run in options.runs:
            {"alone": alone, "crowd": crowd}[run](cluster, options)


if __name__ == "__main__":
    main()
