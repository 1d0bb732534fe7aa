"""A repeated query reads only the chunks that its last job could not count for it."""

import os
import re
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psutil
import pyarrow as pa
import pytest

import foresum
from tests.durability.test_cluster import paused
from tests.tables.rig import write
from tests.waiting import eventually

HOUR = timedelta(hours=1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).with_name("keeping")))
        (kept := tmp_path_factory.mktemp("kept") / "heard").touch()
        patch.setenv("KEPT_FILE", str(kept))
        with foresum.LocalCluster(coordinators=3, workers=2, planners=1) as cluster:
            yield cluster


@pytest.fixture(scope="module")
def db(cluster):
    with foresum.connect(cluster.url) as db:
        yield db


@contextmanager
def runs_kept(coordinators=3):
    """A job's runs are kept after its answer is given. This waits until all have heard of them."""
    heard = Path(os.environ["KEPT_FILE"])
    wanted = heard.stat().st_size + coordinators
    yield
    eventually(lambda: heard.stat().st_size >= wanted)


def ask(db, sql, **options):
    """Its one value, and how many chunks it took. A connection takes the coordinators in turn."""
    with runs_kept(3 * options.get("reuse", True)):
        job = db.submit(sql, **options)
        value = job.result()[0][0].as_py()
    return value, taken_by(job)


def taken_by(job):
    taken = re.search(r"took (\d+) chunks", " ".join(event.text for event in job.log()))
    return int(taken[1]) if taken else 0


def put(folder, hour, start):
    write(
        folder / f"{hour:03}.parquet", {"ts": [start + hour * HOUR + m * HOUR / 2 for m in (0, 1)]}
    )


def test_a_new_file_is_all_that_is_read(db, tmp_path):
    for hour in range(5):
        put(tmp_path, hour, start := datetime(2026, 1, 1))
    table = db.add_table("grown", tmp_path, samples=False)
    db.upload("rates", pa.table({"rate": [1]}))
    sql = "SELECT sum(rate) FROM grown, rates WHERE ts > '2025-01-01'"
    assert ask(db, sql) == (10, 0)
    for hour in range(5, 8):
        put(tmp_path, hour, start)
        table.refresh()
        assert ask(db, sql) == (2 * hour + 2, hour)
    assert ask(db, sql, reuse=False) == (16, 0)
    db.upload("rates", pa.table({"rate": [2]}), replace=True)
    assert ask(db, sql) == (32, 0)
    (tmp_path / "000.parquet").unlink()
    assert ask(db, sql) == (28, 0)


def test_an_answer_is_taken_only_while_the_same_chunks_are_counted(db, tmp_path):
    def ask_after(change):
        change()
        table.refresh()
        with runs_kept():
            job = db.submit("SELECT count(*) FROM past WHERE ts < '2026-01-01 03:00'")
            count, log = job.result()[0][0].as_py(), " ".join(event.text for event in job.log())
        assert job.verify() == []
        return count, "counted the same chunks" in log

    for hour in range(1, 5):
        put(tmp_path, hour, start := datetime(2026, 1, 1))
    table = db.add_table("past", tmp_path, samples=False)
    assert ask_after(lambda: None) == (4, False)
    assert ask_after(lambda: put(tmp_path, 5, start)) == (4, True)
    assert ask_after(lambda: put(tmp_path, 0, start)) == (6, False)
    assert ask_after((tmp_path / "004.parquet").unlink) == (6, True)
    assert ask_after((tmp_path / "001.parquet").unlink) == (4, False)
    assert ask_after(lambda: put(tmp_path, 2, start + 0.75 * HOUR)) == (3, False)


def test_a_window_that_slides_reads_its_edge(db, tmp_path):
    start = datetime.now(UTC) - 100 * HOUR
    for hour in range(99):
        put(tmp_path, hour, start)
    db.add_table("slid", tmp_path, samples=False)
    sql = "SELECT count(*) FROM slid WHERE ts > now() - INTERVAL '80 hours 15 minutes'"
    assert [ask(db, sql) for _ in range(2)] == [(158, 0), (158, 79)]

    sql, read = "SELECT count(*) FROM slid WHERE ts >= $since", 0
    for hour in range(12):
        count, taken = ask(db, sql, params={"since": start + (hour + 0.25) * HOUR})
        assert count == 2 * (99 - hour) - 1
        read += (99 - hour - taken) * (hour > 1)
    assert read < 60


def planner_of(cluster, name):
    (member,) = (each for each in cluster.config.coordinators if each.name == name)
    (node,) = (each for each in cluster.nodes if each.name == name)
    for process in map(psutil.Process, node.pids):
        for port in (each.laddr.port for each in process.net_connections()):
            if member.planner_address(0).endswith(f":{port}"):
                return process
    raise AssertionError(f"{name} has no planner")


def test_a_job_that_is_adopted_still_takes_and_keeps_runs(cluster, db, tmp_path):
    for hour in range(5):
        put(tmp_path, hour, start := datetime(2026, 1, 1))
    table = db.add_table("adopted", tmp_path, samples=False)
    sql = "SELECT count(*) FROM adopted WHERE minute(ts) = 30"
    assert ask(db, sql) == (5, 0)
    put(tmp_path, 5, start)
    table.refresh()
    with runs_kept():
        with paused(*(node for node in cluster.nodes if node.role == "worker")):
            job = db.submit(sql)
            planner_of(cluster, job.progress.owner).kill()
        assert job.result()[0][0].as_py() == 6
    assert taken_by(job) == 5
    put(tmp_path, 6, start)
    table.refresh()
    assert ask(db, sql) == (7, 6)
