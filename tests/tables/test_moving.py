"""Jobs whose files go while they run.

A job is held up by stopping the one worker that has some of its files. One of those is deleted
meanwhile.
"""

import secrets
import shutil
import subprocess
import sys
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import duckdb
import numpy as np
import psycopg
import pyarrow as pa
import pytest
import urllib3
from msgspec.structs import replace

import foresum
from foresum.coordinator.files.freshness import Following
from foresum.coordinator.jobs.version_moves import resumable
from foresum.model.catalog.entry import Entry
from foresum.model.codec import ChunkSet
from foresum.model.config import Limits
from foresum.model.errors import ChunkError, Unavailable
from foresum.model.job import Job, Request
from foresum.model.snapshot import Answer, Manifest, Run
from foresum.planner.packs.rollups import MOST_CHECKED
from tests.tables.rig import write
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")
ROWS = 60_000
ONE_STAGE = "SELECT day, sum(x), count(*) FROM {0} GROUP BY day ORDER BY day"
TWO_STAGES = (
    "SELECT (SELECT sum(x) FROM {0} WHERE x > 5) - (SELECT count(*) FROM {0} WHERE x < 900)"
)
READ = """
import foresum, sys
snapshot = foresum.connect(sys.argv[1]).job(sys.argv[2]).snapshot(int(sys.argv[3]))
print(snapshot.table_version, len(snapshot.chunks))
"""


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=3, planners=1) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with foresum.connect(cluster.url) as db:
        yield db


@pytest.fixture
def name():
    return "t" + secrets.token_hex(4)


@pytest.fixture
def doomed(cluster, name):
    """The last worker has this file, and one more. The first has four."""
    first, last = (cluster.nodes[n].folder / "chunks" / name for n in (1, -1))
    for day, folder in enumerate([last, last, first, first, first, first]):
        x = np.random.default_rng(day).integers(1000, size=ROWS)
        write(folder / f"{day}.parquet", {"day": np.full(ROWS, day), "x": x})
    return last / "0.parquet"


@contextmanager
def last_worker_down(cluster, db):
    cluster.nodes[-1].kill()
    try:
        eventually(lambda: len(db.pool().workers) == 2)
        yield
    finally:
        cluster.nodes[-1].start()
        cluster.wait()


def test_a_job_on_a_pinned_table_keeps_its_version_though_it_is_refreshed(
    cluster, db, name, doomed
):
    table = db.add_table(name, f"workers:{name}", samples=False, pinned=True)
    with last_worker_down(cluster, db):
        job = db.submit(f"SELECT day, median(x) FROM {name} WHERE day < 2 GROUP BY day")
        doomed.unlink()
        assert table.refresh(forget_absent=True).info.chunks == 4
    with pytest.raises(foresum.JobStopped, match=r"0\.parquet"):
        job.result()


@pytest.mark.parametrize(
    ("sql", "pinned"), [(ONE_STAGE, False), (ONE_STAGE, True), (TWO_STAGES, False)]
)
def test_a_job_stops_waiting_for_a_worker_whose_files_were_restored_on_another(
    cluster, db, name, doomed, sql, pinned
):
    table = db.add_table(name, f"workers:{name}", samples=False, pinned=pinned)
    truth = duckdb.sql(
        sql.format(f"'{cluster.folder}/worker-*/chunks/{name}/*.parquet'")
    ).fetchall()
    with last_worker_down(cluster, db):
        job = db.submit(sql.format(name))
        eventually(lambda: "waiting for one of" in job.refresh().message)
        shutil.copytree(doomed.parent, cluster.nodes[2].folder / "chunks" / name)
        assert table.refresh(forget_absent=True).info.chunks == 6
        eventually(lambda: job.refresh().state == "exact")
    assert [tuple(row.values()) for row in job.snapshot().values.to_pylist()] == truth


def test_so_does_a_job_of_fragments(tmp_path, name):
    sql = "SELECT sum(d) FROM (SELECT x - lag(x) OVER (PARTITION BY day ORDER BY x) AS d FROM {})"
    with foresum.LocalCluster(tmp_path, workers=3, planners=1, limits=Limits(lookup_mb=0)) as pool:
        first, second, last = (node.folder / "chunks" / name for node in pool.nodes[1:])
        for day, folder in enumerate([first, last]):
            write(folder / f"{day}.parquet", {"day": np.full(ROWS, day), "x": np.arange(ROWS)})
        with foresum.connect(pool.url) as db:
            table = db.add_table(name, f"workers:{name}", samples=False)
            pool.nodes[-1].kill()
            eventually(lambda: len(db.pool().workers) == 2)
            job = db.submit(sql.format(name))
            eventually(lambda: "waiting for a worker that can read" in job.refresh().message)
            shutil.copytree(last, second)
            table.refresh(forget_absent=True)
            eventually(lambda: job.refresh().state == "exact")
            assert job.snapshot().values[0].to_pylist() == [2 * (ROWS - 1)]


@pytest.mark.filterwarnings("ignore:.*new version")
def test_or_for_one_that_had_the_last_copy_of_a_deleted_file(cluster, db, name, doomed):
    copies = shutil.copytree(doomed.parent, cluster.nodes[2].folder / "chunks" / name)
    table = db.add_table(name, f"workers:{name}", samples=False)
    with last_worker_down(cluster, db):
        cluster.nodes[2].kill()
        try:
            eventually(lambda: len(db.pool().workers) == 1)
            job = db.submit(ONE_STAGE.format(name))
            eventually(lambda: job.refresh().version)  # until then, it may take any newer version
            (copies / "0.parquet").unlink()
        finally:
            cluster.nodes[2].start()
        eventually(lambda: "it is missing" in job.refresh().message)
        assert table.refresh(forget_absent=True).info.chunks == 5
        eventually(lambda: job.refresh().state == "exact")
    assert job.snapshot().values["day"].to_pylist() == list(range(1, 6))


def days(snapshot):
    chunks = snapshot.chunks
    paths = chunks.scanned + chunks.sampled + chunks.pruned + chunks.unread
    return sorted(int(Path(path).stem) for path in paths)


@pytest.mark.parametrize(
    ("sql", "change"), [(ONE_STAGE, "deleted"), (ONE_STAGE, "rewritten"), (TWO_STAGES, "deleted")]
)
def test_a_job_that_has_published_starts_again_on_the_new_version(
    cluster, db, name, doomed, sql, change
):
    db.add_table(name, f"workers:{name}", samples=False)
    counted = cluster.nodes[1].folder / "chunks" / name / "2.parquet"
    with last_worker_down(cluster, db):
        job, twin = db.submit(sql.format(name)), db.submit(sql.format(name))
        eventually(lambda: job.refresh().version and len(job.snapshot().chunks.scanned) == 4)
        first = job.snapshot()
        counted.unlink()  # its rows must leave the answer too
        doomed.unlink() if change == "deleted" else write(doomed, {"day": [0], "x": [7]})
    files = [str(path) for path in cluster.folder.glob(f"worker-*/chunks/{name}/*")]
    truth = duckdb.sql(sql.format(f"read_parquet({files})")).fetchall()
    with pytest.warns(UserWarning, match="counts its table's new version"):
        last = job.wait_exact()
    for each in (last, twin.wait_exact(), db.submit(sql.format(name)).wait_exact()):
        assert [tuple(row.values()) for row in each.values.to_pylist()] == truth
        assert days(each) == sorted(int(Path(file).stem) for file in files)
    assert first.moves == 0 < last.moves and first.version < last.version
    assert job.verify() == []

    read_anew = [sys.executable, "-c", READ, cluster.url, job.id, str(first.version)]
    assert subprocess.check_output(read_anew, text=True).split() == [first.table_version, "6"]
    with pytest.raises(foresum.Error, match="its files have gone, or there was an upgrade"):
        job.verify(first.version)


@pytest.mark.parametrize(
    "then", ["SELECT 1", "DROP VIEW {}_v", "CREATE OR REPLACE VIEW {}_v AS SELECT 1"]
)
def test_a_job_of_a_postgres_view_does_not_move_to_other_types(cluster, db, name, doomed, then):
    db.add_table(name, f"workers:{name}", samples=False)
    with psycopg.connect(cluster.postgres_url, autocommit=True) as pg:
        pg.execute(f"CREATE VIEW {name}_v AS SELECT round(x) AS x FROM {name}")
    with last_worker_down(cluster, db):
        job = db.submit(f"SELECT sum(x) FROM {name}_v")
        eventually(lambda: job.refresh().version)
        db.submit(then.format(name)).result()
        write(doomed, {"day": [0], "x": [2.5]})
    with pytest.raises(foresum.Error, match="changed beneath a view"):
        job.result()


def test_a_move_does_not_tell_one_with_hidden_columns_why_it_was_stale(cluster, db, name, doomed):
    table = db.add_table(name, f"workers:{name}", samples=False, private=True)
    db.grant(name, "bob", columns=["x"])
    (torn := cluster.nodes[1].folder / "chunks" / name / "secret.parquet").write_bytes(b"PAR1")
    with suppress(foresum.TableError):
        table.refresh()
    with last_worker_down(cluster, db):
        job = db.submit(f"SELECT sum(x) FROM {name}")
        eventually(lambda: job.refresh().version)
        torn.unlink()
        doomed.unlink()
    assert job.wait_exact(120).moves
    assert "secret" in job.snapshot(1).stale[0]
    with foresum.connect(cluster.url, "bob") as bob:
        (told,) = bob.job(job.id).snapshot(1).stale
    assert "may differ" in told and "secret" not in told


def test_a_job_lists_the_chunks_of_no_other_version(cluster, db, name, doomed):
    db.add_table(name, f"workers:{name}", samples=False)
    other = db.add_table(f"{name}_other", doomed, samples=False).info.version
    job = db.submit(f"SELECT count(*) FROM {name}")
    reply = urllib3.request("GET", f"{cluster.url}/v1/jobs/{job.id}/chunks?version={other}")
    assert reply.status == 404


def test_a_move_keeps_a_jobs_numbering_cost_and_readiness_but_nothing_counted():
    job = Job("j", "", 0.0, Request(""), "new", None, left=("old",))
    counted, none, answer = ChunkSet([1]), ChunkSet(), Answer(pa.table({}), [], ready=True)
    last = Manifest("j", 3, "old", [], [], [], answer, False, 0.95, counted, none, none, 2.0, 1.0)
    last = replace(last, resume=Run(counted, pa.table({})))
    resumed = resumable(job, last)
    assert (resumed.version, resumed.cost, resumed.answer.ready) == (3, 2.0, True)
    assert not (resumed.scanned or resumed.resume)
    assert resumable(job, replace(last, moves=1)).resume
    assert "old" in job.blobs


def test_a_long_read_of_rollups_misses_no_deletion_whether_pinned_or_not(db, name, tmp_path):
    for number in range(MOST_CHECKED + 1):
        x = np.random.default_rng(number).integers(10**9, size=5000)
        write(tmp_path / f"t/{number}.parquet", {"x": x})
    table, sql = db.add_table(name, tmp_path / "t").wait(), f"SELECT count(*) FROM {name}"
    (tmp_path / "t/0.parquet").unlink()
    eventually(lambda: db.submit(sql, reuse=False).result()[0][0].as_py() == 5000 * MOST_CHECKED)
    write(tmp_path / "t/0.parquet", {"x": x + 1})
    table.refresh().alter(pinned=True).wait()
    (job := db.submit(sql, reuse=False)).result()
    assert set(job.story()["access"].to_pylist()) == {"rollup"}
    (tmp_path / "t/0.parquet").unlink()
    with pytest.raises(foresum.JobStopped, match=r"0\.parquet"):
        db.submit(sql, reuse=False).result()


@pytest.mark.parametrize(
    ("losses", "is_taken", "error"),
    [(2, True, None), (9, True, Unavailable), (1, False, ChunkError)],
)
async def test_a_lookup_that_loses_a_file_as_it_is_read_is_refreshed_and_read_again(
    losses, is_taken, error
):
    """No look sees the loss here, as when the worker that watches is paused."""

    async def complete(entry):
        if entry.version < losses:
            raise ChunkError("cannot read a.parquet: it is missing")
        return entry

    async def take_the_loss(*_):
        if is_taken and follower.stir.called:
            version = follower.entry.version + 1
            follower.entry = replace(follower.entry, table=str(version), version=version)
        follower.stir.reset_mock()

    entry = Entry(name="t", source="/t", lineage="t", table="0", version=0)
    follower = Mock(entry=entry, is_failing=False, await_round=take_the_loss)
    following = Following(Mock(), Mock(), Mock(), Mock(complete=complete), (0, 1), AsyncMock())
    following._followers["t"], following._verify_lookup = follower, AsyncMock()
    with pytest.raises(error) if error else nullcontext():
        assert (await following._joinable(follower)).version == losses
