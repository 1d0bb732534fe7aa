"""A real pool that is cut into cells, and whose results go through merge trees."""

import os
import signal

import pytest

import foresum
from foresum.bench.oracle import is_same
from foresum.model.tuning import CellTuning, PlannerTuning, RollupTuning, Tuning
from tests.waiting import eventually

TUNING = Tuning(
    PlannerTuning(few_senders=2, job_rows=2000),
    cells=CellTuning(3, 2, member_rows=50),
    rollups=RollupTuning(least_sharded_rows=0, total_budget=1000, least_shards=32),
)
QUERIES = [
    "SELECT device, count(*), sum(price_micros) FROM {} WHERE latency_ms % 7 > 1 GROUP BY 1",
    "SELECT campaign_id, avg(latency_ms), max(price_micros) FROM {} GROUP BY 1",
    "SELECT region, count(DISTINCT user_id) FROM {} GROUP BY 1",
    "SELECT format, median(latency_ms) FROM {} WHERE price_micros % 3 = 0 GROUP BY 1",
]


@pytest.fixture(scope="module")
def cluster(ad_log):
    with foresum.LocalCluster(workers=9, planners=1, tuning=TUNING) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("cold", ad_log, samples=False)
            db.add_table("built", ad_log, seed=1).wait()
        relay_in(cluster)
        yield cluster


def relay_in(cluster):
    """Of a cell, once there are some."""

    def look():
        job = db.submit(QUERIES[0].format("cold"), reuse=False)
        return (job.result() and notes.extend(through_cells(job))) or notes

    notes = []
    with foresum.connect(cluster.url) as db:
        eventually(look)
    return next(node for node in cluster.nodes if node.name == notes[0].split()[-1])


def through_cells(job):
    return [event.text for event in job.log() if "cells" in event.text]


@pytest.mark.parametrize("table", ["cold", "built"])
@pytest.mark.parametrize("sql", QUERIES)
def test_every_snapshot_through_cells_can_be_verified(cluster, true_answer, table, sql):
    with foresum.connect(cluster.url) as db:
        job = db.submit(sql.format(table), reuse=False)
        versions = [snapshot.version for snapshot in job.snapshots()]
        assert is_same(sql.format("events"), job.result(), true_answer(sql.format("events")))
        assert [job.verify(version) for version in versions] == [[]] * len(versions)
        assert table == "built" or through_cells(job)
        assert not any("lost" in event.text for event in job.log())


def test_shards_are_read_through_cells(cluster, true_answer):
    sql = "SELECT device, sum(price_micros) FROM {} WHERE price_micros % 7 > 1 GROUP BY ALL"
    with foresum.connect(cluster.url) as db:
        job = db.submit(sql.format("built"), reuse=False)
        assert is_same(sql.format("events"), job.result(), true_answer(sql.format("events")))
        assert "reading shards through cells" in [event.text for event in job.log()]


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_a_job_is_exact_though_its_relay_stops_or_dies(cluster, true_answer, fault):
    sql = QUERIES[0]
    with foresum.connect(cluster.url) as db:
        node = relay_in(cluster)
        os.kill(pid := node.pids[0], signal.SIGSTOP)
        try:
            job = db.submit(sql.format("cold"), reuse=False)
            eventually(lambda: through_cells(job))
            if fault == signal.SIGKILL:
                node.kill()
            assert is_same(sql.format("events"), job.result(30), true_answer(sql.format("events")))
        finally:
            node.start() if fault == signal.SIGKILL else os.kill(pid, signal.SIGCONT)
        assert any(f"lost the cell of {node.name}" in event.text for event in job.log())
