"""What the Postgres protocol adds to a small answer, and how fast it streams a large one.

    python -m benchmarks.latency.postgres FOLDER [--rows 10000000]

Small jobs are new each time, and alternate with the Python client's. The large answer is computed
once and then reused, so that only its way out is timed. Its bytes are read and counted, not parsed.
"""

import argparse
import socket
import statistics
import time
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from foresum.gateway.postgres.messages import message

LARGE = "SELECT id, name, sum(x) AS total, avg(x) AS mean FROM large GROUP BY ALL"
READY = message(b"Z", b"I")


def timed(call, *args):
    began = time.perf_counter()
    call(*args)
    return 1000 * (time.perf_counter() - began)


def drain(client):
    size, last, buffer = 0, b"", bytearray(1 << 20)
    while last != READY:
        size += (got := client.recv_into(buffer))
        assert got, "the connection closed"
        last = (last + buffer[max(0, got - len(READY)) : got])[-len(READY) :]
    return size


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rows", type=int, default=10_000_000)
    options = parser.parse_args()
    (files := options.folder.absolute() / "large").mkdir(parents=True, exist_ok=True)
    for number, ids in enumerate(np.array_split(np.arange(options.rows), 20)):
        names = pa.array(ids % 9973).cast(pa.string())
        pq.write_table(
            pa.table({"id": ids, "name": names, "x": ids * 7919 % 10**6}),
            files / f"{number}.parquet",
        )
    pq.write_table(pa.table({"x": range(1000)}), small := files.with_name("small.parquet"))
    with foresum.LocalCluster(coordinators=3, workers=4, gateways=1) as cluster:
        db, pg = (
            foresum.connect(cluster.url),
            psycopg.connect(cluster.postgres_url, autocommit=True),
        )
        db.add_table("small", small, samples=False)
        db.add_table("large", files, samples=False)
        sql, pairs = "SELECT x % 10, count(*) FROM small WHERE x <> {} GROUP BY 1", []
        for n in range(0, 200, 2):
            python = timed(lambda n=n: db.submit(sql.format(n)).result())
            pairs.append((python, timed(lambda n=n: pg.execute(sql.format(n + 1)).fetchall())))
        python, postgres = map(statistics.median, zip(*pairs, strict=True))
        print(f"small answer, median: Python {python:.1f} ms, Postgres {postgres:.1f} ms")
        assert db.submit(LARGE).wait_exact().num_rows == options.rows
        member = cluster.config.coordinators[0]
        with socket.create_connection((member.host, member.port)) as client:
            client.sendall(message(b"", b"\0\3\0\0", "user", "local", ""))
            drain(client)
            for _ in range(3):
                began = time.perf_counter()
                client.sendall(message(b"Q", LARGE))
                size, took = drain(client) / 1e6, time.perf_counter() - began
                print(f"large answer: {size:.0f} MB in {took:.2f} s, {size / took:.0f} MB/s")


if __name__ == "__main__":
    main()
