"""What a table's first synopses cost to build, and when each part can be used.

    python -m benchmarks.storage.build DATA [--workers 4] [--throttle] [--no-rollups] [--ask SQL]

DATA is a folder of `foresum generate`'s. CPU is of all the cluster's processes, until the packs are
warm. Bytes read are the workers', from files of any kind. To measure another version, put its `src`
on PYTHONPATH. With `--ask`, one analyst repeats that query on `t` throughout, each time until it is
ready. The first answer's time is printed, and when one first cost under a quarter as much.
"""

import argparse
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil

import foresum


def spent(cluster):
    cpu = read = 0.0
    for pid in (pid for node in cluster.nodes for pid in node.pids):
        with suppress(psutil.Error):
            process = psutil.Process(pid)
            cpu, read = cpu + sum(process.cpu_times()[:4]), read + process.io_counters().read_chars
    return cpu, read


def bytes_in(cluster, folder):
    total = 0
    for path in cluster.folder.glob(f"*/{folder}/**/*"):
        with suppress(OSError):
            total += path.stat().st_size
    return total


def whole_kinds(db):
    parts = db.system("synopses")
    return {part["kind"] for part in parts if part["progress"] == 1}


def ask(db, sql, began, is_built):
    answers = []
    while not is_built.is_set() or not answers:
        cost = db.submit(sql, stop_when_ready=True, reuse=False).wait_ready().cost
        answers.append((time.perf_counter() - began, cost))
        time.sleep(0.5)
    cheap = next((at for at, cost in answers if 4 * cost < answers[0][1]), float("nan"))
    print(f"first ready at {answers[0][0]:.2f} s, first cheap at {cheap:.1f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--throttle", action="store_true")
    parser.add_argument("--no-rollups", action="store_true")
    parser.add_argument("--ask")
    options = parser.parse_args()
    sizes = [path.stat().st_size for path in options.data.iterdir()]
    with foresum.LocalCluster(workers=options.workers, throttle=options.throttle) as cluster:
        db, extra = foresum.connect(cluster.url), {"rollups": False} if options.no_rollups else {}
        time.sleep(2)
        before, began = spent(cluster), time.perf_counter()
        db.add_table("t", str(options.data.resolve()), seed=1, **extra)
        added, first, staged = time.perf_counter() - began, None, 0
        is_built, stored = threading.Event(), {}
        asking = threading.Thread(target=ask, args=(db, options.ask, began, is_built))
        if options.ask:
            asking.start()
        while db.table("t").info.samples != "stored":
            with suppress(OSError):
                staged = max(staged, bytes_in(cluster, "staging"))
                first = first or (bytes_in(cluster, "packs") and time.perf_counter() - began)
            for kind in whole_kinds(db) - stored.keys():
                stored[kind] = time.perf_counter() - began, spent(cluster)[0] - before[0]
            time.sleep(0.5)
        seconds = time.perf_counter() - began
        is_built.set()
        if options.ask:
            asking.join()
        time.sleep(2)
        cpu, read = (after - then for after, then in zip(spent(cluster), before, strict=True))
        rows = db.table("t").info.rows
        for kind, (at, used) in (stored | {"everything": (seconds, cpu)}).items():
            print(f"{kind}: stored at {at:.1f} s, after {used / rows * 1e9:.0f} ns of CPU a row")
        print(
            f"{len(sizes)} chunks: added in {added:.1f} s, first pack at {first or seconds:.1f} s, "
            f"built in {seconds:.1f} s; CPU {cpu / sum(sizes) * 64e6:.3f} s for 64 MB; "
            f"read {read / sum(sizes):.2f} times the table; staged {staged / sum(sizes):.1%}, "
            f"packs {bytes_in(cluster, 'packs') / sum(sizes):.2%}"
        )


if __name__ == "__main__":
    main()
