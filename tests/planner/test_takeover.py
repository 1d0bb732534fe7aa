"""Large state on real processes, while its job loses its owner or its workers."""

import os
import signal
import time

import duckdb
import psutil
import pytest

import foresum
from foresum.model.machine import CLASSES

ROWS, FILES = 300_000, 20
SQL = "SELECT k, count(DISTINCT hash(id // 2)) AS n, sum(id) AS s FROM t GROUP BY k ORDER BY k"


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    folder = tmp_path_factory.mktemp("ids")
    for n in range(FILES):
        rows = f"SELECT range AS id, range % 7 AS k FROM range({n * ROWS}, {(n + 1) * ROWS})"
        duckdb.sql(f"COPY ({rows}) TO '{folder}/{n}.parquet'")
    truth = duckdb.sql(SQL.replace("FROM t", f"FROM '{folder}/*.parquet'")).fetchall()
    with foresum.LocalCluster(workers=0, planners=2) as cluster:
        for _ in range(4):
            cluster.add_worker(CLASSES["cheap"])
        cluster.wait()
        db = foresum.connect(cluster.url)
        db.add_table("t", folder, samples=False)
        yield cluster, db, truth


def await_line(job, words):
    while not any(words in event.text for event in job.log()):
        assert job.refresh().state == "running"
        time.sleep(0.01)


def rows_of(job):
    return [tuple(row.values()) for row in job.wait_exact(120).values.to_pylist()]


def test_a_new_owner_scans_nothing_that_workers_hold(rig):
    cluster, db, truth = rig
    [member], processes = cluster.config.coordinators, map(psutil.Process, cluster.nodes[0].pids)
    ports = {int(member.planner_address(n).rpartition(":")[2]) for n in range(2)}
    planners = [p for p in processes if any(c.laddr.port in ports for c in p.net_connections())]
    job = db.submit(SQL, reuse=False, error=1e-9)
    await_line(job, "counting values")
    for planner in planners:
        os.kill(planner.pid, signal.SIGKILL)
    assert rows_of(job) == truth
    lines = [event.text for event in job.log() if "took over the state" in event.text]
    assert 0.8 * FILES <= sum(int(line.split()[5]) for line in lines) <= FILES


def test_runs_are_copied_while_workers_keep_leaving(rig):
    cluster, db, truth = rig
    job = db.submit(SQL, reuse=False, error=1e-9)
    for worker in cluster.nodes[1:3]:
        worker.kill()
        time.sleep(0.3)
        worker.start()
    await_line(job, "kept on two")
    await_line(job, "counting values")
    cluster.nodes[3].kill()
    assert rows_of(job) == truth
