"""What plain scans cost on a cluster, for comparing releases: put one's `src` on PYTHONPATH.

    python -m experiments.sql.scan_overhead FOLDER

FOLDER has reference chunks. It prints the least wall and CPU seconds of five tries of each query.
"""

import inspect
import sys
import time

import psutil

import foresum

QUERIES = {
    "labels": "SELECT country, sum(price_micros) FROM events WHERE won GROUP BY 1",
    "ids": "SELECT publisher_id, avg(bid_cpm) FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 9",
    "texts": "SELECT upper(country || device), max(latency_ms) FROM events GROUP BY 1",
    "join": """SELECT k, sum(price_micros) FROM events
        JOIN (VALUES ('US', 1), ('DE', 2)) v(country, k) USING (country) GROUP BY 1""",
}


def clocks() -> tuple[float, float]:
    family = psutil.Process().children(recursive=True)
    return time.perf_counter(), sum(sum(each.cpu_times()[:4]) for each in family)


if __name__ == "__main__":
    with foresum.LocalCluster(workers=4) as cluster, foresum.connect(cluster.url) as db:
        known = inspect.signature(db.add_table).parameters
        without = {name: False for name in ("samples", "rollups") if name in known}
        db.add_table("events", sys.argv[1], **without)
        for name, sql in QUERIES.items():
            tries = []
            for _ in range(5):
                before = clocks()
                db.submit(sql, reuse=False).result(120)
                tries.append([after - was for after, was in zip(clocks(), before, strict=True)])
            wall, cpu = map(min, zip(*tries, strict=True))
            print(f"{name} {wall:.2f} {cpu:.2f}", end="   ")
        print()
