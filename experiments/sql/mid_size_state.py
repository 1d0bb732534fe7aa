"""Seconds to the exact answer where many workers each hold tens of thousands of groups.

    python -m experiments.sql.mid_size_state FOLDER WORKERS [QUERY...]

If FOLDER does not exist, a table of 25 million rows is written there; the last three queries
are for one from `foresum generate`. Links use TLS, and answers
are checked against DuckDB's. See gathering/sitecustomize.py for the options. Beside each time is
the CPU time of the planner and of the busiest worker: on a host with fewer cores than workers,
those say more about a real pool than the clock does.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from foresum.bench.oracle import Oracle, is_same
from foresum.cluster import certificates
from foresum.gateway import tokens
from foresum.model.config import Limits
from foresum.worker.network.links import KEPT_IDLE, PEER_IDLE

CHUNKS, ROWS = 1000, 25_000
VALUES = {"publisher_id": 20_000, "user_id": 10_000_000, "price_micros": 100}
QUERIES = {
    "publishers": "SELECT publisher_id, sum(price_micros) AS spend, max(price_micros) AS most "
    "FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    "distinct": "SELECT count(DISTINCT user_id) AS users FROM events WHERE price_micros < 60",
    "repeats": "SELECT user_id % 1000000 AS k, count(*) AS n, sum(price_micros) AS spend "
    "FROM events GROUP BY 1",
    "unique": "SELECT auction_id, count(*) AS n FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
    "wide": "SELECT user_id, count(*) AS n, sum(price_micros) AS spend FROM events GROUP BY 1",
}


def write(folder):
    folder.mkdir()
    chance = np.random.default_rng(1)
    for number in range(CHUNKS):
        columns = {name: chance.integers(0, most, ROWS, np.int32) for name, most in VALUES.items()}
        path = folder / f"{number:04}.parquet"
        pq.write_table(pa.table(columns), path, use_dictionary=False, compression="zstd")


def cpu(processes):
    return np.array([sum(process.cpu_times()[:2]) for process in processes])


def main(data, workers, *names):
    data, folder = Path(data).absolute(), tempfile.TemporaryDirectory()
    if not data.exists():
        write(data)
    secrets, oracle = Path(folder.name), Oracle(data, 4)
    certificates.make(secrets, ["127.0.0.1"], 1)
    paths = [Path(__file__).absolute().with_name("gathering"), os.environ.get("PYTHONPATH", "")]
    os.environ["PYTHONPATH"] = os.pathsep.join(map(str, paths))
    os.environ["FORESUM_CA"] = str(secrets / "ca.pem")
    os.environ["FORESUM_TOKEN"] = tokens.issue(tokens.read_key(secrets), "me", True, 1)
    options = {"planners": 1, "limits": Limits(), "certificates": secrets / "127.0.0.1"}
    with (
        foresum.LocalCluster(None, 1, int(workers), **options) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", data, samples=False).wait()
        db.submit("SELECT max(publisher_id) FROM events").result()
        front, *others = (psutil.Process(node._session.leader) for node in cluster.nodes)
        processes = [*front.children(), *others]
        for name in names or ("publishers", "distinct"):
            time.sleep(KEPT_IDLE + PEER_IDLE)  # for the last job's connections to close
            began, before = time.monotonic(), cpu(processes)
            found = db.submit(QUERIES[name], reuse=False).result()
            seconds, (planner, *used) = time.monotonic() - began, cpu(processes) - before
            assert is_same(QUERIES[name], found, oracle.answer(QUERIES[name])[0])
            print(
                f"{name}: {seconds:.1f} s; CPU of planner {planner:.2f}, busiest worker "
                f"{max(used):.2f}, all workers {sum(used):.0f}; load {os.getloadavg()[0]:.0f}"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
