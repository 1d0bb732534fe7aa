"""The control plane under 600 jobs at once, with up to a thousand workers on one machine.

    foresum generate tiny --chunks 20000 --rows 5000
    export PYTHONPATH=experiments/mimed_scans:benchmarks/scale:$PYTHONPATH
    python experiments/crowd.py FOLDER tiny WORKERS PLANNERS SECONDS

The workers mime their sweeps, so no answer is checked. They are kept to half the cores, and the
coordinators and clients have the rest. The table has a three-hundredth of the real one's rows, so
jobs ask for 25%. What is still running after SECONDS is cancelled.
"""

import os
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import drive
import layout
import local
import psutil

import foresum
from foresum.bench import load
from foresum.cluster import certificates
from foresum.coordinator import tokens
from foresum.model.machine import CLASSES

ERROR = 0.25


def secure(folder):
    certificates.make(folder, ["127.0.0.1"], 1)
    os.environ["FORESUM_CA"] = str(folder / "ca.pem")
    os.environ["FORESUM_TOKEN"] = tokens.issue(tokens.read_key(folder), "operator", True, 1)
    return folder / "127.0.0.1"


def traffic(cluster):
    """Each kind of control process's CPU seconds, socket writes and reads, and their MB."""
    sums = Counter()
    for kind, process in local.processes_of(cluster):
        if kind in ("main", "planner"):
            io = process.io_counters()
            sums[kind, "cpu"] += sum(process.cpu_times()[:2])
            sums[kind, "writes"] += io.write_count
            sums[kind, "reads"] += io.read_count
            sums[kind, "MB out"] += io.write_chars / 1e6
            sums[kind, "MB in"] += io.read_chars / 1e6
    return sums


def watch(cluster, db, seconds, done):
    began, before = time.monotonic(), traffic(cluster)
    while not done.wait(10):
        now = traffic(cluster)
        rates = {" ".join(key): round((now[key] - before[key]) / 10, 1) for key in now}
        drive.say("a second", at=round(time.monotonic() - began), **rates)
        before = now
        if time.monotonic() - began > seconds:
            running = [job for job in db.jobs(limit=1000) if job.progress.state == "running"]
            drive.say("cancelled", jobs=len(running))
            for job in running:
                with suppress(foresum.Error):
                    job.cancel()


def main(folder, data, workers, planners, seconds):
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
            warming = drive.crowd("burst")[:90]
            spaced = [arrival._replace(at=n / 6) for n, arrival in enumerate(warming)]
            load.run_load(cluster.url, spaced, 2, error=ERROR, stop_when_ready=True, deadline=3.0)
            drive.say("burst", event="begin", pids=cluster.nodes[0].pids)
            done, before = threading.Event(), traffic(cluster)
            threading.Thread(target=watch, args=(cluster, db, float(seconds), done)).start()
            jobs = load.run_load(cluster.url, drive.crowd("burst"), 8, error=ERROR)
            done.set()
            used = traffic(cluster) - before
            drive.say("in all", **{" ".join(key): round(used[key]) for key in used})
            drive.say("moved", jobs=sum(job.progress.epoch > 3 for job in db.jobs(limit=600)))
    for record in load.summarise(jobs):
        drive.say(
            "burst", **{k: round(v, 1) if isinstance(v, float) else v for k, v in record.items()}
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
