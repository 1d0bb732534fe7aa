"""The layout as a client meets it, on a real cluster."""

import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest
from click.testing import CliRunner

import foresum
from foresum.bench.adlog import AdLog
from foresum.bench.oracle import is_same
from foresum.cli import main
from foresum.model.tuning import PlannerTuning, Tuning
from tests.waiting import PATIENCE, eventually

LOG = AdLog(chunks=12, rows=200_000)
SQL = """SELECT device, sum(least(price_micros, 4321)) AS capped, median(latency_ms) AS latency,
    count(DISTINCT campaign_id) AS campaigns FROM events WHERE publisher_id = 77 GROUP BY 1"""


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("log")
    for number in range(LOG.chunks):
        LOG.write(folder, number)
    return folder


@pytest.fixture
def data(files, tmp_path):
    return shutil.copytree(files, tmp_path / "data")


@pytest.fixture(params=[1, 2])
def workers(request):
    return request.param


@pytest.fixture
def cluster(monkeypatch, workers):
    """Each block's worker is waited for, so a chunk is scanned only if its block will not do."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("patient")))
    tuning = Tuning(PlannerTuning(silence=PATIENCE, idle_silence=PATIENCE))
    with foresum.LocalCluster(workers=workers, planners=1, tuning=tuning) as cluster:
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


def packs(cluster, pattern="layout*"):
    return sorted(path for node in cluster.nodes for path in node.folder.glob(f"packs/{pattern}"))


def test_a_new_table_gets_a_layout_that_jobs_read_and_verify_does_not(cluster, db, data):
    job = ask_layout(db, data)
    size = sum(path.stat().st_size for path in packs(cluster, "*"))
    assert size <= 0.5 * db.table("events").info.bytes
    run = CliRunner(env={"FORESUM_URL": cluster.url}).invoke
    told = run(main, ["explain", "--job", job.id]).output
    assert "12 chunks come from the layout, in " in told
    assert "no rollup could hold" in told
    lacking, paths = ask(db, data, "SELECT sum(auction_id % 7) FROM events WHERE won")
    assert paths == {"scan": 12}
    assert "the layout lacks auction_id" in run(main, ["explain", "--job", lacking.id]).output

    for path in packs(cluster):  # to read one now would be to find it damaged, and remove it
        path.write_bytes(b"no block")
    assert run(main, ["verify", job.id]).exit_code == 0
    assert len(packs(cluster)) == 12

    db.add_table("events", data, rollups=False, replace=True, pinned=True).wait()
    scanned, paths = ask(db, data)
    assert paths == {"scan": 12}
    assert sorted(map(str, scanned.result().to_pylist())) == sorted(
        map(str, job.result().to_pylist())
    )


def test_a_job_that_no_planner_remembers_still_says_that_it_read_the_layout(cluster, db, data):
    job = ask_layout(db, data)
    cluster.nodes[0].kill()
    cluster.nodes[0].start()
    cluster.wait()
    assert not job.log()
    assert set(job.story()["access"].to_pylist()) == {"layout"}


@pytest.mark.parametrize("order", [(0, 1, 2), (3, 2, 1)])
def test_lost_and_damaged_blocks_are_scanned_for_and_built_again(cluster, db, data, order):
    def contents():
        while True:
            with suppress(FileNotFoundError):
                return [path.read_bytes() for path in packs(cluster)]

    blocks = sorted(packs(cluster), key=lambda path: path.name)
    assert ["lean" in path.name for path in blocks[:4]] == [True, True, False, False]
    lost, torn, changed = (blocks[at] for at in order)
    before = sorted(path.stat().st_size for path in blocks)
    lost.unlink()
    torn.write_bytes(torn.read_bytes()[:5000])
    spoilt = bytearray(changed.read_bytes())
    spoilt[: len(spoilt) * 9 // 10 : 64] = bytes(len(range(0, len(spoilt) * 9 // 10, 64)))
    changed.write_bytes(spoilt)
    ask(db, data)
    eventually(lambda: sorted(map(len, contents())) == before and spoilt not in contents())
    db.table("events").wait()
    ask_layout(db, data)


def test_new_files_get_blocks_and_removed_ones_stop_counting(cluster, db, data):
    before = {path.name for path in packs(cluster)}
    (data / "chunk-00003.parquet").unlink()
    AdLog(chunks=13, rows=200_000).write(data, 12)
    db.table("events").refresh()
    ask(db, data)
    db.table("events").wait()
    ask_layout(db, data)
    assert len({path.name for path in packs(cluster)} - before) == 1


def test_the_files_of_a_late_workers_blocks_are_scanned(data):
    with foresum.LocalCluster(workers=2, planners=1) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("events", data, seed=1).wait()
        late = cluster.nodes[-1]
        blocks = len(list(late.folder.glob("packs/layout*")))
        os.kill(pid := late.pids[0], signal.SIGSTOP)
        try:
            assert ask(db, data)[1]["scan"] >= blocks > 0
        finally:
            os.kill(pid, signal.SIGCONT)
