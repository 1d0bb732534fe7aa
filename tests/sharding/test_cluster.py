"""Shards as a client meets them, on a real cluster."""

import shutil
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest
from click.testing import CliRunner

import foresum
from foresum.bench.adlog import AdLog
from foresum.bench.oracle import is_same
from foresum.cli import main
from foresum.model.tuning import RollupTuning, Tuning
from foresum.synopses.shards import segments
from tests.waiting import eventually

LOG = AdLog(chunks=12, rows=200_000)
SQL = """SELECT device, sum(least(price_micros, 4321)) AS capped, median(latency_ms) AS latency,
    count(DISTINCT campaign_id) AS campaigns FROM events WHERE advertiser_id = 7 GROUP BY 1"""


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
def tuning():
    """Every column fits in every chunk, so the table is one span."""
    return Tuning(rollups=RollupTuning(total_budget=2))


@pytest.fixture
def cluster(monkeypatch, tuning):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "tables/hasty"))
    with foresum.LocalCluster(workers=2, planners=1, tuning=tuning) as cluster:
        yield cluster


@pytest.fixture
def db(cluster, data):
    with foresum.connect(cluster.url) as db:
        db.add_table("events", data, seed=1, pinned=True).wait()
        yield db


def ask(db, data, sql=SQL):
    """The job, once its answer has matched DuckDB's, and how many chunks took each path."""
    job = db.submit(sql, reuse=False)
    truth = duckdb.sql(sql.replace("events", f"'{data}/*.parquet'")).to_arrow_table()
    assert is_same(sql, job.result(), truth)
    paths = job.story()["access"].to_pylist()
    return job, {path: paths.count(path) for path in set(paths)}


def ask_layout(db, data):
    job, paths = ask(db, data)
    assert paths == {"layout": 12}
    return job


def packs(cluster, pattern="shard*"):
    return sorted(path for node in cluster.nodes for path in node.folder.glob(f"packs/{pattern}"))


def bytes_of(paths):
    with suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in paths)
    return float("inf")


@pytest.mark.parametrize("tuning", [None])
def test_a_new_table_gets_shards_that_jobs_read_and_verify_does_not(cluster, db, data):
    job = ask_layout(db, data)
    eventually(lambda: bytes_of(packs(cluster, "*")) <= db.table("events").info.bytes)
    stored = packs(cluster)
    run = CliRunner(env={"FORESUM_URL": cluster.url}).invoke
    told = run(main, ["explain", "--job", job.id]).output
    assert "12 chunks come from the shards" in told
    assert "no rollup could hold" in told
    lacking, paths = ask(db, data, "SELECT sum(auction_id % 7) FROM events WHERE won")
    assert paths == {"scan": 12}
    assert "the shards lack auction_id" in run(main, ["explain", "--job", lacking.id]).output

    for path in packs(cluster):  # to read one now would be to find it damaged, and remove it
        path.write_bytes(b"no segment")
    assert run(main, ["verify", job.id]).exit_code == 0
    assert packs(cluster) == stored

    db.add_table("events", data, rollups=False, replace=True, pinned=True).wait()
    scanned, paths = ask(db, data)
    assert paths == {"scan": 12}
    eventually(lambda: not packs(cluster))
    assert sorted(map(str, scanned.result().to_pylist())) == sorted(
        map(str, job.result().to_pylist())
    )


def test_a_job_that_no_planner_remembers_still_says_that_it_read_shards(cluster, db, data):
    job = ask_layout(db, data)
    cluster.nodes[0].kill()
    cluster.nodes[0].start()
    cluster.wait()
    assert not job.log()
    assert set(job.story()["access"].to_pylist()) == {"layout"}


def test_segments_with_no_sound_copy_are_scanned_for_and_dealt_again(cluster, db, data):
    def is_sound():
        with suppress(segments.Damaged):
            return len(list(map(segments.check, packs(cluster)))) == 2 * 32

    for path in packs(cluster, "shard*x0.pack"):
        path.unlink()
    for path in packs(cluster, "shard*x1.pack"):
        path.write_bytes(path.read_bytes()[:5000])
    eventually(lambda: ask(db, data) and is_sound())
    db.table("events").wait()
    ask_layout(db, data)


def test_new_files_join_and_removed_ones_stop_counting(cluster, db, data):
    before = {path.name for path in packs(cluster)}
    (data / "chunk-00003.parquet").unlink()
    AdLog(chunks=13, rows=200_000).write(data, 12)
    db.table("events").refresh()
    ask(db, data)
    db.table("events").wait()
    ask_layout(db, data)
    assert len({path.name for path in packs(cluster)} - before) == 32
