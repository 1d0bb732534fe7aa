"""Time to ready of small jobs, and the pace of scans, on an idle pool. Run it on two commits.

    python -m benchmarks.latency.overhead DATA [--workers 8]

It uses only the public interface. A scan's CPU is that of every process of the workers.
"""

import argparse
import inspect
import time
from pathlib import Path
from statistics import geometric_mean, median

import psutil

import foresum

READY = [
    "SELECT sum(price_micros) FROM events",
    "SELECT format, count(*), avg(price_micros) FROM events WHERE won GROUP BY 1",
    "SELECT device, count(*) FILTER (WHERE won) / count(*) FROM events GROUP BY 1",
]
SCANS = [
    "SELECT max(price_micros + latency_ms) FROM events",
    "SELECT country, max(bid_cpm), sum(price_micros) FROM events WHERE won GROUP BY 1",
    "SELECT publisher_id, max(price_micros) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
]


def time_to_ready(db, sql):
    began = time.perf_counter()
    for snapshot in db.submit(sql, reuse=False, stop_when_ready=True, error=0.05).snapshots():
        if snapshot.ready:
            seconds = time.perf_counter() - began
    time.sleep(0.05)
    return seconds


def scan(db, sql, workers):
    processes = [psutil.Process(pid) for node in workers for pid in node.pids]
    cpu, began = sum(sum(p.cpu_times()[:4]) for p in processes), time.perf_counter()
    db.submit(sql, reuse=False).wait_exact()
    seconds = time.perf_counter() - began
    processes = [psutil.Process(pid) for node in workers for pid in node.pids]
    return seconds, sum(sum(p.cpu_times()[:4]) for p in processes) - cpu


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--workers", type=int, default=8)
    options = parser.parse_args()
    with foresum.LocalCluster(workers=options.workers) as cluster:
        db, workers = foresum.connect(cluster.url), [n for n in cluster.nodes if n.machine]
        plain = (
            {"rollups": False} if "rollups" in inspect.signature(db.add_table).parameters else {}
        )
        db.add_table("events", options.data.absolute(), seed=1, **plain).wait()
        ready = [1000 * median(time_to_ready(db, sql) for _ in range(30)) for sql in READY]
        scans = [[scan(db, sql, workers) for _ in range(5)] for sql in SCANS]
    for name, place in (("scan seconds", 0), ("scan CPU seconds", 1)):
        medians = [median(run[place] for run in runs) for runs in scans]
        print(name, *(f"{m:.3f}" for m in medians), f"mean {geometric_mean(medians):.3f}")
    print("ready ms", *(f"{ms:.1f}" for ms in ready), f"mean {geometric_mean(ready):.1f}")


if __name__ == "__main__":
    main()
