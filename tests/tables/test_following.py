"""Files change with no refresh: on disks that tell of changes, and on some that do not."""

import os
import secrets
import shutil
import time
from pathlib import Path

import numpy as np
import pytest

import foresum
from faults.inject import paused
from foresum.blobs.local import BlobReader
from foresum.model.catalog.versions import load
from foresum.model.table import Table
from tests.tables.disks import unmount
from tests.tables.rig import PLAIN, write
from tests.tables.test_freshness import answer
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")
ROWS = 60_000
only_unwatched = pytest.mark.parametrize("cluster", ["unwatched"], indirect=True)
"""For what takes 30 s on a disk that tells of changes."""


@pytest.fixture(scope="module", params=["watched", "unwatched"])
def cluster(request):
    with pytest.MonkeyPatch.context() as patch:
        if request.param == "unwatched":
            patch.setenv("PYTHONPATH", str(Path(__file__).parent / "unwatched"), os.pathsep)
        with foresum.LocalCluster(workers=2, planners=1) as cluster:
            cluster.is_watched = request.param == "watched"
            yield cluster


@pytest.fixture
def db(cluster):
    with foresum.connect(cluster.url) as db:
        yield db


@pytest.fixture
def name():
    return "t" + secrets.token_hex(4)


def put(folder, day, x=1):
    draft = write(folder / ".draft", {"k": np.arange(ROWS) % 4, "x": np.full(ROWS, x)})
    (folder / f"day={day}").mkdir(exist_ok=True)
    draft.rename(folder / f"day={day}/a.parquet")


@pytest.mark.parametrize("place", ["shared", "own"])
def test_every_way_of_answering_follows_the_files(cluster, db, name, tmp_path, place):
    folder = tmp_path if place == "shared" else cluster.nodes[1].folder / "chunks" / name
    for day in range(4):
        put(folder, day)
    db.add_table(name, folder if place == "shared" else f"workers:{name}").wait()
    sums = f"SELECT sum(x) // {ROWS} FROM {name}"
    pruned = f"SELECT count(*) // {ROWS} FROM {name} WHERE x > 1"

    def expect(total, large):
        changed = time.time()
        eventually(lambda: (answer(db, sums), answer(db, pruned)) == ((total, ""), (large, "")))
        assert time.time() - changed < 30

    expect(4, 0)
    again = db.submit(sums).wait_exact()
    assert again.reused and 0 <= time.time() - again.checked < 30
    put(folder, 4)
    expect(5, 0)
    put(folder, 1, x=7)
    expect(11, 1)
    shutil.rmtree(folder / "day=0")
    expect(10, 1)


def test_reuse_checks_shared_files_at_once(db, name, tmp_path):
    put(tmp_path, 0)
    db.add_table(name, tmp_path, samples=False)
    for x in range(2, 6):
        answer(db, sql := f"SELECT max(x) FROM {name}")
        put(tmp_path, 0, x)
        assert answer(db, sql)[0] == x


def test_a_job_that_meets_a_deleted_file_before_its_first_snapshot_moves(
    cluster, db, name, tmp_path
):
    for day in range(3):
        put(tmp_path, day)
    before = db.add_table(name, tmp_path, samples=False).info.version
    sql = f"SELECT x * {ROWS} + k, count(*) FROM {name} GROUP BY ALL"
    with paused([pid for node in cluster.nodes[1:] for pid in node.pids]):
        jobs = [db.submit(sql, reuse=False), db.submit(sql, reuse=False)]
        put(tmp_path, 3)
        put(tmp_path, 4)
        for day in range(3):  # all of them, or one that is left may give a snapshot first
            shutil.rmtree(tmp_path / f"day={day}")
    for job in jobs:
        assert job.result()[1].to_pylist() == [ROWS // 2] * 4
        assert job.snapshot(1).table_version != before and not job.snapshot(1).stale


def test_a_small_table_that_grows_is_read_whole_only_for_a_join(cluster, db, name, tmp_path):
    def large_blobs():
        blobs = cluster.nodes[0].folder.glob("blobs/*/catalog.*")
        return {blob.name for blob in blobs if blob.stat().st_size > 8 * ROWS}

    def put_random(folder, day):
        put(tmp_path / folder, day, np.random.default_rng(day).integers(10**9, size=ROWS))

    for day in range(4):
        put_random("facts", day)
    put_random("ids", 0)
    db.add_table(name, tmp_path / "facts", samples=False)
    db.add_table(f"{name}_ids", tmp_path / "ids", samples=False)
    before = large_blobs()
    put_random("ids", 1)
    eventually(lambda: db.table(f"{name}_ids").info.chunks == 2)
    assert large_blobs() <= before
    sql = f"SELECT count(*) // {ROWS} FROM {name} SEMI JOIN {name}_ids USING (x)"
    assert answer(db, sql) == (2, "")


def test_a_pinned_table_stays_and_says_that_it_differs(db, name, tmp_path):
    put(tmp_path, 0)
    table = db.add_table(name, tmp_path, samples=False, pinned=True)
    sql = f"SELECT count(*) // {ROWS} FROM {name}"
    assert table.info.pinned and answer(db, sql) == (1, "")
    put(tmp_path, 1)
    eventually(lambda: "day=1/a.parquet is not counted" in answer(db, sql)[1])
    assert answer(db, sql)[0] == 1
    assert table.refresh().info.stale == "" and answer(db, sql) == (2, "")


def test_a_file_that_is_being_written_makes_no_answer_stale(db, name, tmp_path):
    put(tmp_path, 0)
    db.add_table(name, tmp_path, samples=False, accept_duplicates=True)
    sql, whole = f"SELECT count(*) // {ROWS} FROM {name}", tmp_path / "day=0/a.parquet"
    (half := whole.with_name("b.parquet")).write_bytes(b"PAR1")
    put(tmp_path, 1)
    eventually(lambda: answer(db, sql)[0] == 2)
    assert answer(db, sql) == (2, "")
    eventually(lambda: "b.parquet" in answer(db, sql)[1])
    shutil.copy(whole, half)
    eventually(lambda: answer(db, sql) == (3, ""))


@only_unwatched
def test_a_file_that_is_never_finished_makes_answers_stale(cluster, db, name, tmp_path):
    def grows_and_is_named():
        with (tmp_path / "day=0/b.parquet").open("ab") as file:
            file.write(b"PAR1")
        time.sleep(0.3)
        return "b.parquet is still being written" in answer(db, f"SELECT max(x) FROM {name}")[1]

    put(tmp_path, 0)
    db.add_table(name, tmp_path, samples=False)
    eventually(grows_and_is_named)


@only_unwatched
def test_a_table_is_not_checked_past_a_whole_file_that_was_left_out(cluster, db, name, tmp_path):
    """It is taken for one that is still being written, as it is young and cannot be used."""
    write(tmp_path / "0.parquet", {"x": [1]})
    db.add_table(name, tmp_path, samples=False)
    with paused(cluster.nodes[0].pids[:1]):
        write(tmp_path / "1.parquet", {"x": [[2]]})
        write(tmp_path / "2.parquet", {"x": [4]})
        arrived = time.time()
        time.sleep(0.5)
    eventually(lambda: db.table(name).info.chunks == 2)

    def is_stale():
        info = db.table(name).info
        assert info.stale or (info.checked or 0) < arrived + 0.1
        return info.stale

    eventually(is_stale)


@only_unwatched
def test_a_vanished_disk_or_worker_is_no_deletion(cluster, db, name):
    first, second = (node.folder / "chunks" / name for node in cluster.nodes[1:])
    put(first, 0), put(second, 1)
    db.add_table(name, f"workers:{name}", samples=False)
    sql = f"SELECT count(*) // {ROWS} FROM {name} WHERE day = 0"
    away = unmount(cluster, second, second.with_name("away"))
    eventually(lambda: "is empty" in answer(db, sql)[1])
    cluster.nodes[2].kill()
    second.rmdir(), away.rename(second)
    cluster.nodes[2].start()
    eventually(lambda: answer(db, sql) == (1, ""))
    cluster.nodes[2].kill()
    killed = time.time()
    put(first, 2), put(first, 3)  # so that a later refresh is seen to have ended
    eventually(lambda: answer(db, sql.replace("day = 0", "day > 1")) == (2, ""))
    info = db.table(name).info
    assert (info.chunks, info.stale, info.absent) == (4, "", (cluster.nodes[2].name,))
    assert info.checked < killed
    cluster.nodes[2].start()
    eventually(lambda: answer(db, sql) == (1, ""))


def test_a_restored_copy_is_set_aside_until_it_is_proved_the_same(cluster, db, name):
    def holders():
        job = db.submit(f"SELECT count(*) FROM {name}", reuse=False)
        table = load(
            BlobReader(cluster.nodes[0].folder / "blobs").read,
            job.wait_exact().table_version,
            Table,
        )
        assert not job.snapshot().stale and table.chunks[0].id == 0
        return len(table.chunks[0].holders)

    def is_checked():
        """The pause alone may use up an unwatched table's 6 s."""
        info = db.table(name).info
        assert not info.stale or info.stale.endswith("listing them takes too long")
        return cluster.is_watched or info.checked > resumed

    witness, restored = (node.folder / "chunks" / name / "a.parquet" for node in cluster.nodes[1:])
    for path in (witness, restored):
        write(path, {"x": np.arange(1_500_000)}, **PLAIN)
    db.add_table(name, f"workers:{name}", samples=False, copies=1)
    restored.unlink()
    eventually(lambda: holders() == 1)
    with paused(cluster.nodes[1].pids[:1]):  # so that the witness's hash comes too late
        shutil.copy(witness, draft := restored.with_name(".draft"))
        draft.rename(restored)
        time.sleep(4)
    resumed = time.time()
    eventually(is_checked)
    eventually(lambda: holders() == 2)


def test_options_change_in_place(cluster, db, name, tmp_path):
    def packs():
        return {path.name for path in cluster.folder.glob("worker-*/packs/*")} - others

    def access():
        (job := db.submit(f"SELECT k, sum(x) FROM {name} GROUP BY k", reuse=False)).result()
        return set(job.story()["access"].to_pylist())

    others = {path.name for path in cluster.folder.glob("worker-*/packs/*")}
    for day in range(12):
        put(tmp_path, day, x=np.random.default_rng(day).integers(10**9, size=ROWS))
    table = db.add_table(name, tmp_path, rollups=False).wait()
    samples, version = packs(), table.info.version
    assert samples and access() == {"scan"}
    assert table.alter(rollups=True, pinned=True).wait().info.version == version
    assert samples < packs() and access() == {"rollup"}
    assert table.alter(rollups=False).wait().info.pinned and access() == {"scan"}

    put(tmp_path, 12)
    eventually(lambda: db.table(name).info.stale)
    table.alter(pinned=False, samples=False, private=True)
    eventually(lambda: answer(db, f"SELECT count(*) // {ROWS} FROM {name}") == (13, ""))
    assert (table.info.samples, table.info.private) == ("none", True)
    with pytest.raises(foresum.TableError, match="uploaded"):
        db.upload(f"{name}_rates", {"rate": [1]}).alter(pinned=True)


def test_every_coordinator_knows_at_once_that_a_pinned_table_is_stale(tmp_path):
    put(tmp_path, 0)
    with foresum.LocalCluster(coordinators=3, workers=1, planners=1) as cluster:
        addresses = cluster.url.removeprefix("http://").split(",")
        first, *others = (foresum.connect(f"http://{address}") for address in addresses)
        first.add_table("t", tmp_path, samples=False, pinned=True)
        put(tmp_path, 1)
        eventually(lambda: first.table("t").info.stale)
        assert all("is not counted" in answer(db, "SELECT count(*) FROM t")[1] for db in others)
        (tmp_path / "day=1/a.parquet").unlink()
        eventually(lambda: not any(db.table("t").info.stale for db in (first, *others)))
