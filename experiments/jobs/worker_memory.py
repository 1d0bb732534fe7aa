"""The peak of all a worker's processes, while several users run queries that each take 1.6 GB.

    python -m experiments.jobs.worker_memory [GB]

It needs root. In a sandbox, /proc/meminfo is replaced by that of a machine of so many GB, on which
the worker is alone. Nothing enforces that size, so the peak shows whether Linux would have killed.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from faults import sandbox
from foresum.model.config import Limits

GREEDY = "SELECT max(hash(repeat(word, 400000 + {0} + n % 2))) FROM t"
MEMINFO = Path("/run/meminfo")


def show(total, used):
    free = max(total - used, 0)
    facts = {"MemTotal": total, "MemFree": free, "MemAvailable": free}
    facts |= dict.fromkeys(["Buffers", "Cached", "Active", "Inactive", "Shmem"], 0)
    with MEMINFO.open("r+") as file:
        file.write("".join(f"{name}: {size >> 10:12} kB\n" for name, size in facts.items()))


def watch(worker, total, peak):
    while True:
        used = 200 << 20
        for pid in worker.pids:
            with suppress(psutil.Error):
                memory = psutil.Process(pid).memory_info()
                used += max(memory.rss - memory.shared - (100 << 20), 0)
        peak[0] = max(peak[0], used)
        show(total, used)
        time.sleep(0.01)


def ask(url, number):
    time.sleep(number * 0.7)
    began = time.monotonic()
    try:
        foresum.connect(url, f"user{number}").query(GREEDY.format(number), reuse=False)
    except foresum.Error as error:
        return str(error)
    return f"{time.monotonic() - began:.0f} s"


def main(gb=4):
    assert sandbox.enter()
    total, peak = int(float(gb) * 2**30), [0]
    pq.write_table(pa.table({"word": ["ab"] * 4096, "n": range(4096)}), "/run/t.parquet")
    MEMINFO.touch()
    show(total, 0)
    sandbox.command("mount", "--bind", MEMINFO, "/proc/meminfo")
    with foresum.LocalCluster(workers=1, limits=Limits()) as cluster:
        foresum.connect(cluster.url).add_table("t", "/run/t.parquet", samples=False)
        threading.Thread(target=watch, args=(cluster.nodes[-1], total, peak), daemon=True).start()
        with ThreadPoolExecutor() as pool:
            print(list(pool.map(ask, 4 * [cluster.url], range(4))))
    print(f"peak {peak[0] / 2**30:.2f} GB")


if __name__ == "__main__":
    main(*sys.argv[1:])
