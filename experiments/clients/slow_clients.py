"""How clients that cannot move by themselves fare with a coordinator that is twenty times slower.

    python -m experiments.clients.slow_clients DATA FOLDER

Each job goes to a coordinator at random, over plain HTTP or on an open Postgres connection. A
`balanced` client stands behind a load balancer, which asks each second for `/health?quick=true`.
The figures are the 95th percentile of the seconds to the exact answer.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from pathlib import Path

import numpy as np
import psycopg

import foresum
from faults.inject import slowed
from faults.raw import Access, Failure

SQL = "SELECT country, sum(price_micros) FROM events WHERE bid_cpm > {} GROUP BY 1"
SECONDS, GRACE = 15, 15


def over_http(front, sql):
    job = front.call("POST", "/v1/jobs", {"sql": sql}, 60)
    *_, (name, progress) = front.events(f"/v1/jobs/{job['id']}/snapshots")
    assert (name, progress["state"]) == ("end", "exact")


def p95(fronts, protocol, is_balanced):
    @cache
    def connection(front):
        return psycopg.connect(front.url.replace("http", "postgresql"), autocommit=True)

    def quick():
        for front in fronts:
            with suppress(Failure):
                front.call("GET", "/health?quick=true")
                yield front

    times, end = [], time.monotonic() + SECONDS
    while time.monotonic() < end:
        for front in random.choices(list(quick()) if is_balanced else fronts, k=4):
            db, sql, began = connection(front), SQL.format(random.random()), time.monotonic()
            db.execute(sql).fetchall() if protocol == "postgres" else over_http(front, sql)
            times.append(time.monotonic() - began)
            time.sleep(0.2)
    return f"{'balanced ' * is_balanced}{protocol} {np.percentile(times, 95):.2f}"


def main(data, folder):
    def show(when):
        with ThreadPoolExecutor() as threads:
            kinds = ["http", "postgres"] * 2, [False, False, True, True]
            print(when, *threads.map(p95, [fronts] * 4, *kinds), sep=", ", flush=True)

    with foresum.LocalCluster(folder, 3, 3, planners=1, gateways=1) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", Path(data).absolute(), rollups=False).wait()
        fronts = Access(cluster.url).coordinators()
        show("before")
        with slowed(cluster.nodes[0].pids):
            time.sleep(GRACE)
            show("slowed")


if __name__ == "__main__":
    main(*sys.argv[1:])
