"""Rollups as a client meets them, on a real cluster."""

import os
import shutil
import signal
from pathlib import Path

import duckdb
import pytest
from click.testing import CliRunner

import foresum
from foresum.bench.adlog import AdLog
from foresum.bench.oracle import is_same
from foresum.cli import main
from tests.waiting import eventually

LOG = AdLog(chunks=24, rows=60_000)
SPEND = "SELECT country, sum(price_micros) AS spend, avg(bid_cpm) AS bid FROM events GROUP BY 1"


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("log")
    for number in range(LOG.chunks):
        LOG.write(folder, number)
    return folder


@pytest.fixture
def data(files, tmp_path):
    return shutil.copytree(files, tmp_path / "data")


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "tables/hasty"))
    with foresum.LocalCluster(workers=2, planners=1) as cluster:
        yield cluster


@pytest.fixture
def db(cluster, data):
    with foresum.connect(cluster.url) as db:
        db.add_table("events", data, seed=1, pinned=True).wait()
        yield db


def ask(db, data, sql):
    """The job, once its answer has matched DuckDB's, and how many chunks took each path."""
    job = db.submit(sql, reuse=False)
    truth = duckdb.sql(sql.replace("events", f"'{data}/*.parquet'")).to_arrow_table()
    assert is_same(sql, job.result(), truth)
    paths = job.story()["access"].to_pylist()
    return job, {path: paths.count(path) for path in set(paths)}


def packs(cluster):
    return [path for node in cluster.nodes for path in node.folder.glob("packs/*")]


def test_a_new_table_answers_at_once_with_the_bits_of_a_scan(cluster, db, data):
    job, paths = ask(db, data, SPEND)
    assert paths == {"rollup": 24}
    assert job.snapshot().version == 1
    assert (
        sum(path.stat().st_size for path in packs(cluster)) <= 0.08 * db.table("events").info.bytes
    )
    run = CliRunner(env={"FORESUM_URL": cluster.url}).invoke
    assert "rollup       24" in run(main, ["explain", "--job", job.id]).output
    assert run(main, ["verify", job.id]).exit_code == 0

    db.add_table("events", data, rollups=False, replace=True, pinned=True).wait()
    scanned, paths = ask(db, data, SPEND)
    assert paths == {"scan": 24}
    assert scanned.result().sort_by("country") == job.result().sort_by("country")


def test_a_window_scans_only_its_edge(db, data):
    sql = "SELECT sum(price_micros) AS spend FROM events WHERE ts >= '2026-11-13 09:41'"
    assert ask(db, data, sql)[1] == {"pruned": 8, "scan": 4, "rollup": 12}


def test_rollups_follow_the_traffic_and_the_files(db, data):
    sql = "SELECT won, sum(latency_ms * price_micros) x FROM events WHERE format = '{}' GROUP BY 1"
    for _ in range(10):
        assert ask(db, data, sql.format("video"))[1] == {"scan": 24}
    db.table("events").wait()
    assert ask(db, data, sql.format("banner"))[1] == {"rollup": 24}
    AdLog(chunks=24, rows=60_000, seed=2).write(data, 3)
    (data / "chunk-00004.parquet").unlink()
    table = db.table("events").refresh()
    assert ask(db, data, sql.format("banner"))[1]["rollup"] >= 22
    table.wait()
    assert ask(db, data, sql.format("banner"))[1] == {"rollup": 23}


def test_a_rewritten_file_fails_a_job_that_a_rollup_could_answer(db, data):
    AdLog(chunks=24, rows=60_000, seed=2).write(data, 3)
    with pytest.raises(foresum.Error, match=r"chunk-00003.parquet: it has changed"):
        db.submit(SPEND).result()


def test_a_change_that_no_job_meets_still_makes_the_table_stale(db, data):
    def is_stale():
        db.submit("SELECT count(*) FROM events WHERE ts >= '2026-11-26'").result(allow_stale=True)
        return "chunk-00003.parquet" in db.table("events").info.stale

    assert not is_stale()
    (data / "chunk-00003.parquet").unlink()
    eventually(is_stale)


def test_damaged_rollups_cost_a_scan_and_are_built_again(cluster, db, data):
    for node in cluster.nodes[1:]:
        for pid in node.pids:
            os.kill(pid, signal.SIGKILL)
    for path in packs(cluster):
        path.write_bytes(path.read_bytes()[:-50] + bytes(50))
    for node in cluster.nodes[1:]:
        eventually(lambda node=node: not node.pids)
        node.start()
    assert ask(db, data, SPEND)[1] == {"scan": 24}
    eventually(lambda: ask(db, data, SPEND)[1] == {"rollup": 24})


def test_dropping_the_table_removes_them(cluster, db):
    assert packs(cluster)
    db.table("events").drop()
    eventually(lambda: not packs(cluster))
