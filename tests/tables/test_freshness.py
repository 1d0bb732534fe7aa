"""A table follows its files, or its answers say that it does not."""

import secrets
import shutil
import subprocess
import sys

import pytest
import urllib3
from msgspec.structs import replace

import foresum
from foresum.engine import Engine
from foresum.model.errors import ChunkError, JobStopped, TableError
from foresum.scan.source import ChunkSource
from foresum.tables.assembly import survey_here
from tests.tables.disks import unmount
from tests.tables.rig import write
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")


@pytest.fixture
def name():
    return "t" + secrets.token_hex(4)


def answer(db, sql):
    """Its one value, and all that it says of stale tables."""
    snapshot = db.submit(sql).wait_exact()
    return snapshot.values[0][0].as_py(), " ".join(snapshot.stale)


@pytest.mark.parametrize("bad", ["1.parquet", "1.parquet.tmp", "1.csv"])
def test_a_refresh_takes_the_good_files_and_answers_name_the_bad(db, name, tmp_path, bad):
    write(tmp_path / "0.parquet", {"x": [1]})
    table, sql = db.add_table(name, tmp_path, samples=False), f"SELECT sum(x) FROM {name}"
    (tmp_path / bad).write_bytes(b"PAR1")
    write(tmp_path / "2.parquet", {"x": [2]})
    with pytest.raises(TableError, match=bad):
        table.refresh()
    for _ in range(2):  # the second is reused
        total, stale = answer(db, sql)
        assert total == 3 and bad in stale
    (tmp_path / bad).unlink()
    assert table.refresh().info.stale == ""
    assert answer(db, sql) == (3, "")


def test_every_interface_tells_of_a_failed_refresh(shared_cluster, db, name, tmp_path):
    path = write(tmp_path / "0.parquet", {"x": [1]})
    table = db.add_table(name, path, samples=False, pinned=True)
    path.rename(tmp_path / "away")
    with pytest.raises(TableError, match="no files"):
        table.refresh()
    (tmp_path / "away").rename(path)
    job = db.submit(f"SELECT count(*) FROM {name}")
    with pytest.warns(UserWarning, match=f"{name} may differ from its files: .*no files"):
        job.result(allow_stale=True)
    view = urllib3.request("GET", f"{shared_cluster.url}/v1/jobs/{job.id}/snapshots/newest").json()
    assert view["stale"] == list(job.snapshot().stale)
    words = [sys.executable, "-m", "foresum", "query", "--url", shared_cluster.url, job.request.sql]
    assert view["stale"][0] in subprocess.run(words, capture_output=True, text=True).stderr


def test_a_job_that_meets_a_changed_file_makes_those_that_skip_it_say_so(db, name, tmp_path):
    for x in range(2):
        write(tmp_path / f"{x}.parquet", {"x": [x]})
    db.add_table(name, tmp_path, samples=False, pinned=True)
    write(tmp_path / "1.parquet", {"x": [0, 0]})
    with pytest.raises(JobStopped):
        answer(db, f"SELECT sum(x) FROM {name}")
    eventually(lambda: db.table(name).info.stale)
    assert "1.parquet" in answer(db, f"SELECT sum(x + 1) FROM {name} WHERE x = 0")[1]


def test_an_empty_mount_point_keeps_its_files_until_they_are_forgotten(
    shared_cluster, db, name, tmp_path
):
    for disk in "ab":
        write(tmp_path / f"logs/{disk}/day=1/0.parquet", {"x": [1]})
    table = db.add_table(name, tmp_path / "logs", samples=False, accept_duplicates=True)
    unmount(shared_cluster, mount := tmp_path / "logs/b", tmp_path / "away")
    for files in (3, 4):
        write(tmp_path / f"logs/a/day=1/{files}.parquet", {"x": [1]})
        with pytest.raises(TableError, match="logs/b, which is empty"):
            table.refresh()
        assert db.table(name).info.chunks == files
    (tmp_path / "away").rename(mount)
    table.refresh()
    assert answer(db, f"SELECT sum(x) FROM {name}") == (4, "")
    unmount(shared_cluster, mount, tmp_path / "away")
    assert (table.refresh(forget_absent=True).info.chunks, table.info.stale) == (3, "")


def test_files_that_were_deleted_go_with_or_without_their_folder(db, name, tmp_path):
    for day in range(3):
        write(tmp_path / f"day={day}/0.parquet", {"x": [day]})
    table = db.add_table(name, tmp_path, samples=False)
    (tmp_path / "day=0/0.parquet").unlink()
    shutil.rmtree(tmp_path / "day=1")
    assert (table.refresh().info.chunks, table.info.stale) == (1, "")


def test_a_join_follows_the_files_of_its_lookup(db, name, tmp_path):
    db.add_table(name, write(tmp_path / "facts.parquet", {"x": range(5000)}), samples=False)
    first = write(tmp_path / "rates/a.parquet", {"rate": [1]})
    db.add_table(f"{name}_rates", first.parent, samples=False)
    sql = f"SELECT max(rate) FROM {name}, {name}_rates"
    assert answer(db, sql) == (1, "")
    write(first, {"rate": [2]})
    assert answer(db, sql) == (2, "")

    second = write(first.with_name("b.parquet"), {"rate": [3]})
    assert answer(db, sql) == (3, "")
    first.unlink()
    assert answer(db, sql) == (3, "")

    second.write_bytes(b"PAR1")
    with pytest.raises(ChunkError, match=r"b\.parquet has changed"):
        answer(db, sql)
    second.unlink()
    rate, stale = answer(db, sql)
    assert rate == 3 and "no files" in stale


def test_a_worker_is_listed_when_it_joins_or_returns():
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        write(cluster.folder / "worker-0/chunks/logs/a.parquet", {"x": [1]})
        write(cluster.folder / "worker-1/chunks/logs/b.parquet", {"x": [2]})
        table = db.add_table("t", "workers:logs", samples=False)
        late = cluster.add_worker()
        cluster.wait()
        assert answer(db, "SELECT sum(x) FROM t") == (3, "")

        late.kill()
        eventually(lambda: len(db.pool().workers) == 1)
        write(late.folder / "chunks/logs/c.parquet", {"x": [4]})
        assert (table.refresh().info.absent, table.info.stale) == ((late.name,), "")
        late.start()
        cluster.wait()
        assert answer(db, "SELECT sum(x) FROM t") == (7, "")

        late.kill()
        eventually(lambda: len(db.pool().workers) == 1)
        assert (table.refresh(forget_absent=True).info.chunks, table.info.stale) == (1, "")


def test_a_failed_refresh_is_told_in_the_same_words_as_more_is_learnt(db, name, tmp_path):
    path = write(tmp_path / "0.parquet", {"x": [1]})
    table = db.add_table(name, path, samples=False, pinned=True)
    path.unlink()
    with pytest.raises(TableError, match="no files") as failure:
        table.refresh()
    eventually(lambda: "since it was pinned" in db.table(name).info.stale)
    assert db.table(name).info.stale.startswith(str(failure.value))


def test_a_link_that_is_turned_to_a_file_of_the_same_age_has_changed(tmp_path):
    """Files that are written within one tick of the clock have the same change time."""
    link = tmp_path / "t/0.parquet"
    link.parent.mkdir()
    link.symlink_to(write(tmp_path / "a.parquet", {"x": [1]}))
    (chunk,) = survey_here(Engine(), "t", link.parent).chunks
    link.unlink()
    link.symlink_to(write(tmp_path / "b.parquet", {"x": [1, 2]}))
    chunk = replace(chunk, stamps=(link.stat().st_ctime_ns,))
    with pytest.raises(ChunkError, match=r"0\.parquet"):
        ChunkSource(tmp_path).require_unchanged([chunk])
