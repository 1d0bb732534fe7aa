"""What executors add to a job's time to ready and to its coordinator's CPU.

python -m experiments.jobs.executor_overhead DATA FOLDER

DATA is a folder of the benchmark's chunks. Two clusters run side by side in FOLDER and take the
queries in turn. The planners of one make every call themselves, with no checkpoints.
"""

import os
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from statistics import median

import psutil

import foresum

QUERIES = {
    "total": "SELECT sum(price_micros) AS spend FROM events",
    "by country": "SELECT country, sum(price_micros) AS spend FROM events GROUP BY 1",
    "top ten": """SELECT publisher_id, sum(price_micros) AS spend FROM events
                  GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    "all pruned": "SELECT count(*) FROM events WHERE latency_ms < -5",
}
REPEATS, CROWD = 30, 100


def cpu(cluster: foresum.LocalCluster) -> float:
    return sum(sum(psutil.Process(pid).cpu_times()[:4]) for pid in cluster.nodes[0].pids)


def ready_in(db: foresum.Connection, sql: str) -> float:
    began = time.perf_counter()
    db.submit(sql, error=0.1, reuse=False, stop_when_ready=True).wait_ready()
    return time.perf_counter() - began


def start(stack: ExitStack, name: str) -> tuple[foresum.LocalCluster, foresum.Connection]:
    cluster = stack.enter_context(foresum.LocalCluster(Path(sys.argv[2], name), workers=4))
    db = stack.enter_context(foresum.connect(cluster.url))
    if not db.tables():
        db.add_table("events", sys.argv[1], seed=1).wait()
    return cluster, db


def compare(name: str, repeats: int, measure: Callable[[foresum.Connection], float]) -> None:
    before, times = {way: cpu(cluster) for way, (cluster, _) in ways.items()}, defaultdict(list)
    for _ in range(repeats):
        for way, (_, db) in ways.items():
            times[way].append(measure(db))
    spent = {way: (cpu(cluster) - before[way]) / repeats for way, (cluster, _) in ways.items()}
    cells = (f"{1000 * median(times[way]):.1f} ms, {1000 * spent[way]:.1f} of CPU" for way in ways)
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def crowd(db: foresum.Connection) -> float:
    began = time.perf_counter()
    with ThreadPoolExecutor(CROWD) as threads:
        list(threads.map(partial(ready_in, sql=QUERIES["total"]), [db] * CROWD))
    return time.perf_counter() - began


if __name__ == "__main__":
    with ExitStack() as stack:
        ways = {"executors": start(stack, "executors")}
        os.environ["PYTHONPATH"] = str(Path(__file__).with_name("inline_calls"))
        ways["inline"] = start(stack, "inline")
        print(f"| Query | {' | '.join(ways)} |")
        compare("warming up", 5, partial(ready_in, sql=QUERIES["top ten"]))
        for name, sql in QUERIES.items():
            compare(name, REPEATS, partial(ready_in, sql=sql))
        compare(f"{CROWD} at once", 3, crowd)
