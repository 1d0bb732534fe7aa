"""Exact scans of the same files from a disk, and from a real S3 server behind a delay.

    python -m benchmarks.storage.s3 FOLDER DATA [--chunks 128] [--workers 4] [--delay-ms 50]
        [--build]

DATA is a folder of `foresum generate`'s ads. Its first chunks are put in a SeaweedFS server, which
is kept in FOLDER. Proxies hold each request for the delay. Disk and S3 take turns, and medians are
shown, with the workers' CPU. To measure another version, put its `src` on PYTHONPATH.
"""

import argparse
import multiprocessing
import os
import statistics
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil

import foresum
from benchmarks.rig.seaweed import Proxy, environment, free_ports, put, seaweed

QUERIES = {
    "narrow": "SELECT country, sum(price_micros) FROM {} WHERE latency_ms > 40 GROUP BY 1",
    "heavy": "SELECT device, format, avg(bid_cpm), max(latency_ms) FROM {} "
    "WHERE ts >= '2000-01-01' AND publisher_id % 7 = 1 GROUP BY ALL",
    "by hour": "SELECT hour(ts), region, count(*), sum(bid_cpm) FROM {} GROUP BY ALL",
    "duckdb": "SELECT device, stddev(bid_cpm), min(country) FROM {} GROUP BY 1",
}
PROXIES = 4


def serve(target, delay, port):
    with Proxy(target, delay, port):
        threading.Event().wait()


def measure(cluster, function, *args):
    def cpu():
        spent = 0.0
        for pid in (pid for node in cluster.nodes if node.machine for pid in node.pids):
            with suppress(psutil.Error):
                spent += sum(psutil.Process(pid).cpu_times()[:4])
        return spent

    before, began = cpu(), time.perf_counter()
    function(*args)
    return time.perf_counter() - began, cpu() - before


def show(name, times):
    medians = {
        where: [statistics.median(each) for each in zip(*runs, strict=True)]
        for where, runs in times.items()
    }
    line = "".join(f"  {w} {wall:6.2f} s (CPU {cpu:5.1f})" for w, (wall, cpu) in medians.items())
    ratio = f"  ratio {medians['s3'][0] / medians['disk'][0]:.2f}" if len(times) > 1 else ""
    print(f"{name:8}{line}{ratio}", flush=True)


def compare(options, sources):
    with foresum.LocalCluster(workers=options.workers) as cluster:
        db = foresum.connect(cluster.url, timeout=600)

        def add(where, samples):
            table = db.add_table(where + "_sampled" * samples, sources[where], samples=samples)
            table.wait()

        def scan(sql):
            db.submit(sql, reuse=False).result()

        show("add", {where: [measure(cluster, add, where, False)] for where in sources})
        for name, sql in QUERIES.items():
            times = {where: [] for where in sources}
            for _ in range(options.repeats):
                for where in sources:
                    times[where].append(measure(cluster, scan, sql.format(where)))
            show(name, times)
        if options.build:
            show("build", {where: [measure(cluster, add, where, True)] for where in sources})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--chunks", type=int, default=128)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--delay-ms", type=float, default=50)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--build", action="store_true", help="also time building the synopses")
    parser.add_argument("--disk-only", action="store_true")
    options = parser.parse_args()
    files = sorted(options.data.resolve().glob("*.parquet"))[: options.chunks]
    disk = options.folder.resolve() / f"disk-{len(files)}"
    disk.mkdir(parents=True, exist_ok=True)
    for file in files:
        with suppress(FileExistsError):
            (disk / file.name).symlink_to(file)
    if options.disk_only:
        compare(options, {"disk": str(disk)})
        return
    with seaweed(options.folder, volume_mb=1024) as (target, store):
        url, (port,) = f"s3://logs/{len(files)}", free_ports(1)
        for file in files:
            if not store.get_file_info(f"logs/{len(files)}/{file.name}").is_file:
                put(store, f"{url}/{file.name}", file.read_bytes())
        for _ in range(PROXIES):
            arguments = target, options.delay_ms / 1000, port
            multiprocessing.get_context("spawn").Process(
                target=serve, args=arguments, daemon=True
            ).start()
        os.environ.update(environment(port))
        time.sleep(2)
        compare(options, {"disk": str(disk), "s3": url})


if __name__ == "__main__":
    main()
