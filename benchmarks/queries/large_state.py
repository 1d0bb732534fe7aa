"""Queries with large state on small workers, beside DuckDB with as many threads.

    foresum generate FOLDER --chunks 512
    python -m benchmarks.queries.large_state FOLDER --workers 16 --memory-mb 512 campaigns reach

The table has no samples or rollups. Every answer is checked against DuckDB's. `--share` takes the
table's first files, to see how memory grows with the state. A worker's peak is of all its
processes, with their share of the pages that others map too (PSS), looked at every 0.3 s.
"""

import argparse
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import duckdb
import psutil
import pyarrow as pa

import foresum
from foresum.bench.suite import queries
from foresum.model.config import Limits

TOP = "GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"
BY_USER = "FROM events WHERE won GROUP BY 1"
QUERIES = {
    "campaigns": f"SELECT campaign_id, count(DISTINCT user_id) FROM events {TOP}",
    "publishers": f"SELECT publisher_id, count(DISTINCT user_id) FROM events {TOP}",
    "countries": f"SELECT country, count(DISTINCT user_id) FROM events {TOP}",
    "everyone": "SELECT count(DISTINCT user_id) FROM events",
    "auctions": f"SELECT auction_id, sum(latency_ms) FROM events {TOP}",
    "median": "SELECT region, median(bid_cpm) FROM events GROUP BY 1",
    "medians": f"SELECT publisher_id, median(bid_cpm) FROM events {TOP}",
    "sorted": f"SELECT user_id, sum(price_micros) {BY_USER} ORDER BY 2, 1",
    "ranked": f"SELECT user_id, rank() OVER (ORDER BY sum(price_micros)) {BY_USER}",
} | {query.name: query.sql for query in queries() if query.kind in ("wide", "census")}


def digest(rows: pa.Table, is_ordered: bool) -> object:
    rows = rows.rename_columns([f"c{i}" for i in range(rows.num_columns)])
    rows = rows.append_column("place", pa.arange(0, len(rows))) if is_ordered else rows
    return duckdb.from_arrow(rows).aggregate("count(*), sum(hash(*COLUMNS(*)))").fetchall()


class Watch(threading.Thread):
    """The most memory that any worker has, until it is stopped."""

    def __init__(self, workers: list) -> None:
        super().__init__(daemon=True)
        self._leaders = [psutil.Process(node.pids[0]) for node in workers]
        self.over, self.peak_mb = threading.Event(), 0

    def run(self) -> None:
        while not self.over.wait(0.3):
            for leader in self._leaders:
                with suppress(psutil.Error):
                    family = [leader, *leader.children(recursive=True)]
                    used = sum(process.memory_full_info().pss for process in family)
                    self.peak_mb = max(self.peak_mb, used >> 20)


def cpu(nodes: list) -> float:
    return sum(sum(psutil.Process(pid).cpu_times()[:4]) for node in nodes for pid in node.pids)


def measure(folder: Path, options: argparse.Namespace) -> None:
    oracle = duckdb.connect(config={"threads": options.workers})
    oracle.execute(f"CREATE VIEW events AS FROM '{folder}/*.parquet'")
    limits = Limits(worker_memory_mb=options.memory_mb)
    with (
        foresum.LocalCluster(None, 1, options.workers, limits=limits) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", str(folder), samples=False, rollups=False)
        workers = [node for node in cluster.nodes if node.role == "worker"]
        for name in options.names:
            sql, ours, theirs, watch = QUERIES[name], [], [], Watch(workers)
            watch.start()
            before = cpu(cluster.nodes)
            for _ in range(options.runs):
                began = time.monotonic()
                found = db.submit(sql, reuse=False).result()
                ours.append(time.monotonic() - began)
            used = (cpu(cluster.nodes) - before) / options.runs
            watch.over.set()
            for _ in range(options.runs):
                began = time.monotonic()
                truth = oracle.sql(sql).to_arrow_table()
                theirs.append(time.monotonic() - began)
            is_ordered = "ORDER BY 2" in sql
            assert digest(found, is_ordered) == digest(truth, is_ordered), f"{name} is wrong"
            assert all(node.is_running for node in workers), "a worker was lost"
            times = " | ".join(", ".join(f"{s:.2f}" for s in each) for each in (ours, theirs))
            print(f"| {name} | {times} | {used:.0f} | {watch.peak_mb} |", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("names", nargs="*", default=["campaigns"], help=", ".join(QUERIES))
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--memory-mb", type=int, default=512)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--share", type=float, default=1.0)
    options = parser.parse_intermixed_args()
    files = sorted(options.folder.absolute().glob("*.parquet"))
    print("| Query | Seconds | DuckDB | CPU seconds | A worker's peak MB |")
    with tempfile.TemporaryDirectory() as some:
        for path in files[: round(len(files) * options.share)]:
            (Path(some) / path.name).symlink_to(path)
        measure(Path(some), options)
