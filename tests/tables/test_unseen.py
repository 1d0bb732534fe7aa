"""What could not be seen is taken neither for deleted nor for unchanged."""

import errno
import os
import secrets
import shutil
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.catalog import mounting
from foresum.coordinator.catalog.looking import Looks
from foresum.model.entry import Places
from foresum.model.errors import ChunkError, TableError
from foresum.tables import SHARED, Listed, list_files, listing, settle, storage
from foresum.tables.mounts import CheckFolders, check_folders
from tests.tables.rig import add, ask, write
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


def test_a_file_that_was_checked_in_the_middle_of_a_write_can_then_be_read(
    engine, tmp_path, monkeypatch
):
    """A write sets the change time as it begins, so the whole file has the stamp of the part."""
    path = write(tmp_path / "a.parquet", {"x": [1]})
    table, part = add(engine, path), tmp_path / "part"
    part.write_bytes(path.read_bytes()[:50])
    with monkeypatch.context() as patch:
        patch.setattr(storage, "fingerprint", lambda *_, real=storage.fingerprint: real(part))
        with pytest.raises(ChunkError, match="has changed"):
            ask(engine, table, "SELECT x FROM t")
    assert ask(engine, table, "SELECT x FROM t") == [(1,)]


class Machines:
    """Workers that each see a shared source in a folder of their own. `a` lacks a mount."""

    def __init__(self, folder):
        for worker in "abc":
            (folder / worker / "logs/disk").mkdir(parents=True)
        for worker in "bc":
            write(folder / worker / "logs/disk/1.parquet", {"x": [1]})
        self.workers = self
        self.live = {worker: self._worker(folder / worker) for worker in "bca"}
        seen = SimpleNamespace(deleted=[], bare=["logs/disk"])
        self.looks = Looks({SHARED: seen}, {}, {}, {SHARED: "a"})

    def _worker(self, folder):
        async def call(order, *_):
            return check_folders(order, folder)

        return SimpleNamespace(link=SimpleNamespace(call=call))


async def test_the_worker_that_listed_a_folder_says_whether_it_is_mounted(tmp_path):
    machines, held = Machines(tmp_path), {SHARED: [Listed("logs/disk/1.parquet", 1, 1)]}
    facts = machines.looks, {SHARED: []}, held, Places()
    found = await mounting.check_folders(machines, "/logs", *facts)
    assert found[SHARED].unmounted == {"logs/disk": "logs/disk"}


async def test_a_table_is_not_added_by_a_worker_that_lacks_a_mount(tmp_path):
    machines = Machines(tmp_path)
    with pytest.raises(TableError, match=r"logs/disk has files on ., but is empty on a"):
        await mounting.refuse_unmounted(machines, "/logs", machines.looks)


def test_a_mount_that_was_away_only_for_its_listing_is_no_deletion(tmp_path):
    write(tmp_path / "disk/a.parquet", {"x": [1]})
    noted = check_folders(CheckFolders(["disk"], [], {}), tmp_path).identities
    order = CheckFolders([], ["disk"], noted, {"disk": "disk/a.parquet"})
    assert check_folders(order, tmp_path).unmounted


@pytest.mark.parametrize("folder", ["disk", "disk=1"])
def test_nor_is_one_whose_mount_point_is_written_to(tmp_path, monkeypatch, folder):
    write(tmp_path / folder / "old/a.parquet", {"x": [1]})
    with monkeypatch.context() as patch:
        mounts = [SimpleNamespace(mountpoint=str(tmp_path / folder))]
        patch.setattr(psutil, "disk_partitions", lambda **_: mounts)
        noted = check_folders(CheckFolders([f"{folder}/old"], [], {}), tmp_path).identities
    (tmp_path / folder).rename(tmp_path / "away")
    write(tmp_path / folder / "new/a.parquet", {"x": [1]})
    order = CheckFolders([f"{folder}/new"], [f"{folder}/old"], noted)
    assert check_folders(order, tmp_path).unmounted == {f"{folder}/old": folder}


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
        put(tmp_path / f"{number}.parquet", x=[1])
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


@pytest.mark.parametrize("inside", ["disk", "disk/day=1"])
def test_a_mount_that_goes_just_after_its_listing_is_not_taken_for_deleted(tmp_path, inside):
    """Its folders are asked about a moment later, and must not be noted as they then are."""
    put(tmp_path / inside / "a.parquet", x=[1])
    held = {inside: f"{inside}/a.parquet"}
    noted = check_folders(CheckFolders([inside], [], {}, held), tmp_path).identities
    (tmp_path / "disk").rename(tmp_path / "away")
    (tmp_path / "disk").mkdir()
    noted = check_folders(CheckFolders([inside], [], noted, held), tmp_path).identities
    found = check_folders(CheckFolders([], [inside], noted, held), tmp_path)
    assert found.unmounted == {inside: "disk"}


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
