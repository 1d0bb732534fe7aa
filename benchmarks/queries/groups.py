"""How a job's time and memory grow with its chunks and groups, on two workers of 2 GB.

    python -m benchmarks.queries.groups

Each chunk has 15,000 keys that all chunks share, and others of its own. Answers are checked
against DuckDB's by their count and by a sum of the hashes of their rows.
"""

import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import foresum

SHARED_KEYS = 15_000
CASES = [(100, 25_000, 3), (400, 25_000, 3), (400, 125_000, 1)]
"""Chunks, the new keys of each, and runs."""
QUERY = "SELECT k, count(*) AS n, sum(x) AS total FROM {} GROUP BY k"


def write(folder: Path, chunks: int, new_keys: int) -> None:
    def one(number: int) -> None:
        keys = np.concatenate(
            [-1 - np.arange(SHARED_KEYS), number * new_keys + np.arange(new_keys)]
        )
        keys = np.random.default_rng(number).permutation(keys * 2_654_435_761)
        pq.write_table(pa.table({"k": keys, "x": keys % 1000}), folder / f"{number:04}.parquet")

    with ThreadPoolExecutor() as threads:
        list(threads.map(one, range(chunks)))


def digest(rows: duckdb.DuckDBPyRelation) -> object:
    return rows.aggregate("count(*), sum(hash(k, n, total::BIGINT))").fetchall()


def peak_mb(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


def measure(folder: Path, runs: int) -> str:
    truth, times = digest(duckdb.sql(QUERY.format(f"'{folder}/*.parquet'"))), []
    with foresum.LocalCluster(None, 3, 2) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("events", str(folder), samples=False)
        for _ in range(runs):
            began = time.monotonic()
            *_, last = db.submit(QUERY.format("events"), reuse=False).snapshots()
            rows = last.values
            times.append(f"{time.monotonic() - began:.2f}")
            assert digest(duckdb.from_arrow(rows)) == truth
        peak = max(peak_mb(node.pids[0]) for node in cluster.nodes if node.role == "worker")
    return f"{len(rows):,} | {', '.join(times)} | {peak}"


if __name__ == "__main__":
    print("| Chunks | Groups | Seconds | A worker's peak MB |")
    for chunks, new_keys, runs in CASES:
        with tempfile.TemporaryDirectory() as folder:
            write(Path(folder), chunks, new_keys)
            print(f"| {chunks} | {measure(Path(folder), runs)} |", flush=True)
