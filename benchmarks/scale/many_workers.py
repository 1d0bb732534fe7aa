"""What the planners and coordinators spend on a great many worker processes.

    foresum generate tiny --chunks 20000 --rows 300
    python benchmarks/scale/many_workers.py tiny [WORKERS] [JOBS] [GB]

Jobs of the load benchmark come once a second. It prints what each kind of process used, and gives
up if the workers take more than GB.
Chunks this small gain nothing from samples, so there are none: every job goes to every worker.
"""

import os
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import local
import psutil

import foresum
from foresum.bench import load
from foresum.bench.oracle import Oracle
from foresum.bench.traffic import Traffic


def gigabytes(cluster):
    """Of the workers and their executors, from every twentieth. Shared pages count once."""
    total = 0
    for pid in (pid for node in cluster.nodes[3::20] for pid in node.pids):
        with suppress(psutil.NoSuchProcess):
            total += psutil.Process(pid).memory_full_info().pss
    return 20 * total / 1e9


def guard(cluster, most, peak, done):
    while peak[0] < most:
        if done.wait(0.5):
            return
        peak[0] = max(peak[0], gigabytes(cluster))
    print(f"the workers took {peak[0]:.0f} GB", flush=True)
    cluster.close()
    os._exit(1)


def main(data, workers=1000, jobs=30, most=45):
    data, peak, done = Path(data).absolute(), [0.0], threading.Event()
    with foresum.LocalCluster(None, 3, int(workers), throttle=True) as cluster:
        threading.Thread(target=guard, args=(cluster, float(most), peak, done), daemon=True).start()
        with foresum.connect(cluster.url) as db:
            began = time.monotonic()
            db.add_table("events", data, samples=False).wait()
            print(f"table: {time.monotonic() - began:.0f} s, {peak[0]:.0f} GB", flush=True)
        arrivals = Traffic(int(jobs), 1, 1, wide_share=0).arrivals()
        with local.metered(cluster, "jobs"):
            records = load.run_load(cluster.url, arrivals, 1)
        done.set()
        print(f"the workers took {peak[0]:.0f} GB")
    oracle = Oracle(data, 4)
    for record in load.summarise([load.check(oracle, job) for job in records]):
        print(record)


if __name__ == "__main__":
    main(*sys.argv[1:])
