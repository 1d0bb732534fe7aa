"""What checking a table's files adds to a job's time to ready, in milliseconds.

    python -m benchmarks.latency.freshness [--files 2000] [--workers 4] [--jobs 300]

Two clusters have the same tables, and in one of them jobs check nothing. Jobs go to each in turn,
one at a time. A `new` job prunes all but a file, and a `reused` one repeats it.
"""

import argparse
import os
import shutil
import time
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import foresum

UNCHECKED = Path(__file__).absolute().parents[2] / "experiments/files/unchecked"


def start(stack, files, workers, path):
    with patch.dict(os.environ, PYTHONPATH=path):
        cluster = stack.enter_context(foresum.LocalCluster(coordinators=3, workers=workers))
    for number, file in enumerate(files):
        (own := cluster.nodes[3 + number % workers].folder / "chunks/logs").mkdir(0o777, True, True)
        shutil.copy(file, own)
    db = stack.enter_context(foresum.connect(cluster.url))
    db.add_table("shared", files[0].parent, samples=False)
    db.add_table("own", "workers:logs", samples=False)
    return db


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=2000)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=300)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(TemporaryDirectory()))
        files = [folder / f"{number}.parquet" for number in range(options.files)]
        for number, file in enumerate(files):
            pq.write_table(pa.table({"x": [number]}), file)
        sides = [start(stack, files, options.workers, path) for path in ("", str(UNCHECKED))]
        for table in ("shared", "own"):
            took = np.zeros((2, 2, options.jobs))
            for job, side, turn in np.ndindex(options.jobs, 2, 2):
                began = time.perf_counter()
                sql = f"SELECT sum(x) FROM {table} WHERE x = {job}"
                snapshot = sides[side].submit(sql).wait_ready()
                took[side, turn, job] = 1000 * (time.perf_counter() - began)
                assert snapshot.values[0][0].as_py() == job and not snapshot.stale
            for turn, kind in enumerate(("new", "reused")):
                checked, unchecked = (np.percentile(t[turn], [50, 95]).round(1) for t in took)
                print(f"{table} {kind}: p50 and p95 {checked}, unchecked {unchecked}")


if __name__ == "__main__":
    main()
