"""The control plane under 600 jobs at once, with up to a thousand workers on one machine.

    foresum generate tiny --chunks 20000 --rows 5000
    export PYTHONPATH=experiments/jobs/mimed_scans:benchmarks/scale:$PYTHONPATH
    python -m experiments.jobs.crowd FOLDER tiny WORKERS PLANNERS SECONDS [shallow]

It needs `benchmarks/scale` as of commit 4742e76c, so run it there.

The workers mime their sweeps, so no answer is checked. They are kept to half the cores, and the
coordinators and clients have the rest. The table has a three-hundredth of the real one's rows, so
jobs ask for 50%. What is still running after SECONDS is cancelled; 0 only adds the table.

The reads of the benchmark's traffic alone fill sixteen cores for a quarter of a minute. With
`shallow`, every job is a broad one that a few packs make ready, so the control plane sets the time.
"""

import os
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from math import inf
from pathlib import Path

import drive
import layout
import local
import psutil

import foresum
from foresum.bench import load
from foresum.cluster import certificates
from foresum.gateway import tokens
from foresum.model.machine import CLASSES

ERROR = 0.5
WINDOW = 5
SHALLOW = "SELECT count(*) + {} FROM events WHERE won AND device = 'desktop'"


def secure(folder):
    certificates.make(folder, ["127.0.0.1"], 1)
    os.environ["FORESUM_CA"] = str(folder / "ca.pem")
    os.environ["FORESUM_TOKEN"] = tokens.issue(tokens.read_key(folder), "operator", True, 1)
    return folder / "127.0.0.1"


def traffic(cluster):
    """Each kind of process's CPU seconds, and the control plane's writes and reads."""
    sums = Counter()
    for kind, process in local.processes_of(cluster):
        sums["worker" if kind in CLASSES else kind, "cpu"] += sum(process.cpu_times()[:2])
        if kind in ("main", "planner"):
            io = process.io_counters()
            sums[kind, "writes"] += io.write_count
            sums[kind, "reads"] += io.read_count
    return sums


def watch(cluster, db, seconds, peaks, done):
    began, before = time.monotonic(), traffic(cluster)
    while not done.wait(WINDOW):
        now = traffic(cluster)
        peaks |= now - before
        before = now
        if time.monotonic() - began > seconds:
            running = [job for job in db.jobs(limit=1000) if job.progress.state == "running"]
            with ThreadPoolExecutor(64) as threads:
                for job in running:
                    threads.submit(job.cancel)


def show(jobs):
    """A job that never got there counts as the slowest."""
    for kind in sorted({job["kind"] for job in jobs}):
        line = kind
        for grade in ("ready", "exact"):
            times = sorted(job[grade] or inf for job in jobs if job["kind"] == kind)
            p50, p95 = (times[int(share * len(times))] for share in (0.5, 0.95))
            line += f"; {grade} p50 {p50:.1f}, p95 {p95:.1f}, never {times.count(inf)}"
        print(line)
    errors = [job["error"] for job in jobs if job["error"]]
    print(f"the clients lagged {max(job['lag'] for job in jobs):.1f} s; {len(errors)} errors")


def arrivals(mix):
    crowd = drive.crowd("burst")
    if mix == "shallow":
        return [a._replace(kind="broad", sql=SHALLOW.format(n)) for n, a in enumerate(crowd)]
    return crowd


def main(folder, data, workers, planners, seconds, mix="benchmark"):
    folder, workers, cores = Path(folder).absolute(), int(workers), sorted(os.sched_getaffinity(0))
    local.link_chunks(folder, sorted(Path(data).absolute().glob("*.parquet")), workers)
    options = {"planners": int(planners), "certificates": secure(folder / "certificates")}
    with foresum.LocalCluster(folder, 3, 0, **options) as cluster:
        for worker in range(workers):
            node = cluster.add_worker(CLASSES[layout.class_of(worker)])
            psutil.Process(node._session.leader).cpu_affinity(cores[len(cores) // 2 :])
        cluster.wait()
        with foresum.connect(cluster.url) as db:
            if not db.tables():
                drive.add_table(db, samples=True)
            if not float(seconds):
                return
            warming = arrivals(mix)[:90]
            spaced = [arrival._replace(at=n / 6) for n, arrival in enumerate(warming)]
            load.run_load(cluster.url, spaced, 2, error=ERROR, stop_when_ready=True, deadline=3.0)
            drive.say("burst", event="begin", pids=cluster.nodes[0].pids)
            done, peaks, before = threading.Event(), Counter(), traffic(cluster)
            threading.Thread(target=watch, args=(cluster, db, float(seconds), peaks, done)).start()
            jobs = load.run_load(cluster.url, arrivals(mix), 8, error=ERROR)
            done.set()
            for key, used in (traffic(cluster) - before).items():
                print(*key, f"{used:.0f}, at most {peaks[key] / WINDOW:.1f} a second")
    show(jobs)


if __name__ == "__main__":
    main(*sys.argv[1:])
