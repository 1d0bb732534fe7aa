"""Distinct counts and extremes as a client meets them, on a real cluster."""

import os
import signal

import duckdb
import pytest

import foresum
from foresum.bench.adlog import AdLog
from foresum.bench.oracle import is_same
from tests.waiting import ESTIMATE_FIRST

LOG = AdLog(chunks=24, rows=60_000)
REACH = "SELECT device, count(DISTINCT user_id) AS reach, avg(latency_ms) FROM events GROUP BY 1"
TOP = "SELECT region, max(bid_cpm) AS top FROM events WHERE latency_ms > 20 GROUP BY 1"


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("log")
    for number in range(LOG.chunks):
        LOG.write(folder, number)
    return folder


def truth(data, sql):
    return duckdb.sql(sql.replace("events", f"'{data}/*.parquet'")).to_arrow_table()


def test_they_are_ready_unscanned_follow_the_traffic_and_survive_lost_workers(data):
    with (
        foresum.LocalCluster(workers=3, planners=1, tuning=ESTIMATE_FIRST) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", data, seed=1, rollups=False).wait()
        for sql in (REACH, TOP):
            job = db.submit(sql, error=0.1, confidence=0.999, stop_when_ready=True)
            ready = list(job.snapshots())[-1]
            assert (ready.ready, ready.exact, len(ready.chunks.scanned)) == (True, False, 0)
            exact = dict(zip(*truth(data, sql).select([0, 1]).to_pydict().values(), strict=True))
            for key, low, high in zip(ready.values[0], ready.low[0], ready.high[0], strict=True):
                assert low.as_py() <= exact[key.as_py()] <= high.as_py()
            assert job.verify() == []

        rare = "SELECT count(DISTINCT user_id) FROM events WHERE auction_id % 2 = 0"
        for _ in range(8):
            first = next(db.submit(rare, reuse=False).snapshots())
        assert first.exact or first.high[0].null_count == 1
        db.table("events").wait()
        last = list(db.submit(rare, error=0.2, stop_when_ready=True, reuse=False).snapshots())[-1]
        assert (last.ready, last.exact) == (True, False)

        for node in [node for node in cluster.nodes if node.role == "worker"][:2]:
            for pid in node.pids:
                os.kill(pid, signal.SIGKILL)
        for sql in (REACH, TOP):
            assert is_same(sql, db.submit(sql, error=0.1, reuse=False).result(), truth(data, sql))
