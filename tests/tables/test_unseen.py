"""What could not be seen is taken neither for deleted nor for unchanged."""

import errno
import os
import secrets
import shutil

import pytest
from msgspec.structs import replace

import foresum
from foresum.model.errors import ChunkError, TableError
from foresum.tables import list_files, settle
from foresum.tables.sources import listing
from tests.tables.rig import add, ask, rot, write
from tests.tables.test_freshness import answer
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=2, planners=1) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    for node in cluster.nodes:
        if not node.pids:
            node.start()
    cluster.wait()
    with foresum.connect(cluster.url) as db:
        yield db


@pytest.fixture
def name():
    return "t" + secrets.token_hex(4)


def put(path, **columns):
    write(path.with_name(".draft"), columns).rename(path)


def kill(db, node):
    node.kill()
    eventually(lambda: len(db.pool().workers) == 1)


@pytest.mark.parametrize(
    "source", ["logs/**/*.parquet", "logs/*/*.parquet", "logs/disk", "logs/disk/day=1"]
)
def test_a_broken_link_to_a_folder_is_never_skipped(tmp_path, source):
    write(tmp_path / "logs/own/a.parquet", {"x": [1]})
    (tmp_path / "logs/disk").symlink_to(tmp_path / "away")
    for spelling in f"{tmp_path}/{source}", f"workers:{source}":
        with pytest.raises(TableError, match=r"No such file.*logs/disk"):
            list_files(settle(spelling), tmp_path)
    assert list_files(settle("workers:logs/o*/*"), tmp_path)


def test_a_file_with_the_size_and_stamp_of_another_is_still_another(engine, tmp_path, monkeypatch):
    def at_one_time(*args):
        return replace(real(*args), stamp=1)

    real, link = listing.of_status, tmp_path / "t/a.parquet"
    monkeypatch.setattr(listing, "of_status", at_one_time)
    monkeypatch.setattr("foresum.tables.inspection.of_status", at_one_time)
    link.parent.mkdir()
    link.symlink_to(write(tmp_path / "blue", {"x": [1]}))
    table = add(engine, link.parent)
    link.unlink()
    link.symlink_to(write(tmp_path / "green", {"x": [2]}))
    assert ask(engine, add(engine, link.parent, table), "SELECT x FROM t") == [(2,)]


def test_a_file_that_was_checked_in_the_middle_of_a_write_can_then_be_read(engine, in_memory):
    """A write sets the change time as it begins, so the whole file has the stamp of the part."""
    table = add(engine, path := write(in_memory / "a.parquet", {"x": [1]}))
    rot(path, 50)
    with pytest.raises(ChunkError, match="has changed"):
        ask(engine, table, "SELECT x FROM t")
    rot(path, 50)
    assert ask(engine, table, "SELECT x FROM t") == [(1,)]


@pytest.mark.parametrize("folder", ["day=2", "monday"])
def test_a_folder_that_is_deleted_and_made_again_is_no_mount_point(db, name, tmp_path, folder):
    put(tmp_path / "a.parquet", x=[1])
    put(tmp_path / folder / "a.parquet", x=[10])
    table = db.add_table(name, tmp_path, samples=False, pinned=True)
    shutil.rmtree(tmp_path / folder)
    (tmp_path / folder).mkdir()
    table.refresh()
    assert answer(db, f"SELECT sum(x) FROM {name}") == (1, "")


def test_links_to_the_files_of_a_lake_are_refused(tmp_path):
    (tmp_path / "lake/_delta_log").mkdir(parents=True)
    (tmp_path / "links").mkdir()
    (tmp_path / "links/a.parquet").symlink_to(write(tmp_path / "lake/a.parquet", {"x": [1]}))
    with pytest.raises(TableError, match="Delta Lake"):
        list_files(str(tmp_path / "links"), tmp_path)


def test_files_beside_metadata_that_cannot_be_listed_are_refused(tmp_path, monkeypatch):
    def listdir(folder):
        if folder == f"{tmp_path}/metadata":
            raise PermissionError(errno.EACCES, "Permission denied", folder)
        return real(folder)

    real = os.listdir
    write(tmp_path / "data/a.parquet", {"x": [1]})
    (tmp_path / "metadata").mkdir()
    monkeypatch.setattr(os, "listdir", listdir)
    with pytest.raises(TableError, match="metadata"):
        list_files(str(tmp_path / "data"), tmp_path)


def test_no_version_has_neither_the_old_rows_nor_the_new(db, name, tmp_path):
    """The new file is young, so it is left out in silence at first."""
    put(tmp_path / "t/a/0.parquet", x=[1])
    put(tmp_path / "t/b/0.parquet", x=[2])
    db.add_table(name, tmp_path / "t", samples=False)
    put(tmp_path / "t/b/1.parquet", x=["text"])
    (tmp_path / "t/b/0.parquet").unlink()

    def is_named():
        info = db.table(name).info
        assert info.chunks == 2 or info.stale
        return "1.parquet" in info.stale

    eventually(is_named)


def test_a_file_with_no_footer_yet_holds_up_no_deletion(db, name, tmp_path):
    for number in range(2):
        put(tmp_path / f"{number}.parquet", x=[number])
    db.add_table(name, tmp_path, samples=False)
    with (tmp_path / "2.parquet").open("wb", buffering=0) as file:
        file.write(b"PAR1")
        (tmp_path / "0.parquet").unlink()
        eventually(lambda: file.write(b"more") and db.table(name).info.chunks == 1)
        assert answer(db, f"SELECT sum(x) FROM {name}") == (1, "")


def test_a_join_finds_a_new_file_on_any_worker(cluster, db, name, tmp_path):
    first, second = (node.folder / "chunks" / name for node in cluster.nodes[1:])
    put(first / "a.parquet", x=[1])
    db.add_table(f"{name}_facts", write(tmp_path / "a.parquet", {"x": range(5000)}), samples=False)
    db.add_table(name, f"workers:{name}", samples=False)
    sql = f"SELECT count(*) FROM {name}_facts JOIN {name} USING (x)"
    assert answer(db, sql) == (1, "")
    put(second / "b.parquet", x=[2])
    assert answer(db, sql) == (2, "")


def test_a_worker_that_held_no_file_is_named_too(cluster, db, name):
    put(cluster.nodes[1].folder / "chunks" / name / "a.parquet", x=[1])
    table = db.add_table(name, f"workers:{name}", samples=False)
    kill(db, cluster.nodes[2])
    assert (table.refresh().info.absent, table.info.stale) == ((cluster.nodes[2].name,), "")
    table.refresh(forget_absent=True)
    eventually(lambda: not db.table(name).info.absent)


def test_a_file_that_was_left_out_is_not_forgotten_with_its_worker(cluster, db, name):
    first, second = (node.folder / "chunks" / name for node in cluster.nodes[1:])
    put(first / "a.parquet", x=[1])
    shutil.copytree(first, second)
    table = db.add_table(name, f"workers:{name}", samples=False)
    put(second / "b.parquet", x=["text"])
    with pytest.raises(TableError, match=r"b\.parquet"):
        table.refresh()
    kill(db, cluster.nodes[2])
    put(first / "c.parquet", x=[2])
    eventually(lambda: db.table(name).info.chunks == 2)
    assert "b.parquet" in answer(db, f"SELECT sum(x) FROM {name}")[1]


def test_a_damaged_file_fails_its_job_while_another_holder_is_down(cluster, db, name):
    first, second = (node.folder / "chunks" / name for node in cluster.nodes[1:])
    path = write(first / "a.parquet", {"x": [f"s{i}" for i in range(1000)]})
    for folder in first, second:
        put(folder / "b.parquet", x=["b"])
    data = path.read_bytes()
    path.write_bytes(data[:4] + b"\xff" * 3000 + data[3004:])
    write(first / "c.parquet", {"x": ["c"]})
    db.add_table(name, f"workers:{name}", samples=False, rollups=False)
    kill(db, cluster.nodes[2])
    with pytest.raises(foresum.JobStopped, match=r"a\.parquet"):
        db.submit(f"SELECT sum(length(x)) FROM {name}").result(50)
