"""What a job costs its coordinator, and how soon it is ready, one at a time and in a crowd.

python experiments/executor_overhead.py DATA CLUSTER_FOLDER

Run it in turn with each source tree on PYTHONPATH. DATA is a folder of the benchmark's chunks.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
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
REPEATS, CROWD = 40, 150


def cpu(cluster: foresum.LocalCluster) -> float:
    return sum(sum(psutil.Process(pid).cpu_times()[:4]) for pid in cluster.nodes[0].pids)


def ready_in(db: foresum.Connection, sql: str) -> float:
    began = time.perf_counter()
    db.submit(sql, error=0.1, reuse=False, stop_when_ready=True).wait_ready()
    return time.perf_counter() - began


if __name__ == "__main__":
    with foresum.LocalCluster(sys.argv[2], workers=4) as cluster:
        db = foresum.connect(cluster.url)
        if not db.tables():
            db.add_table("events", sys.argv[1], seed=1).wait()
        for name, sql in QUERIES.items():
            for _ in range(5):
                ready_in(db, sql)
            before, times = cpu(cluster), []
            for _ in range(REPEATS):
                times.append(ready_in(db, sql))
                time.sleep(0.02)
            each = 1000 * (cpu(cluster) - before) / REPEATS
            print(f"{name}: ready in {1000 * median(times):.1f} ms, on {each:.1f} ms of CPU")
        before, began = cpu(cluster), time.perf_counter()
        with ThreadPoolExecutor(50) as threads:
            list(threads.map(lambda _: ready_in(db, QUERIES["by country"]), range(CROWD)))
        each = 1000 * (cpu(cluster) - before) / CROWD
        print(f"crowd: all in {time.perf_counter() - began:.2f} s, on {each:.1f} ms of CPU each")
