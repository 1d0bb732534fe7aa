"""Files that went with a disk are lost, and those that were deleted just go."""

import shutil
from types import SimpleNamespace

import psutil
import pytest

import foresum
from foresum.coordinator.files import losses, reconcile
from foresum.coordinator.files.listings import Looker, Looks
from foresum.model.catalog.entry import SourceState
from foresum.tables import SHARED, Listed
from foresum.tables.sources import mounts
from foresum.tables.sources.mounts import TOP, CheckFolders, FindFilled, check_folders, find_filled
from foresum.tables.sources.watching import Look, Seen
from tests.tables.disks import unmount
from tests.tables.rig import write
from tests.tables.test_freshness import answer
from tests.tables.test_unseen import cluster, db, kill, name, put
from tests.waiting import eventually

__all__ = ["cluster", "db", "name"]
pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")


def test_the_files_of_a_replaced_disk_are_lost_though_it_has_new_ones(cluster, db, name):
    first, second = (node.folder / "chunks" / name for node in cluster.nodes[1:])
    put(second / "alone.parquet", x=[10])
    for folder in first, second:
        put(folder / "both.parquet", x=[1])
    table = db.add_table(name, f"workers:{name}", samples=False)
    kill(db, node := cluster.nodes[2])
    shutil.rmtree(node.folder)
    put(second / "new.parquet", x=[100])
    node.start()
    for chunks in 3, 4:
        eventually(lambda chunks=chunks: db.table(name).info.chunks == chunks)
        put(second / "newer.parquet", x=[1000])
    with pytest.raises(foresum.JobStopped, match=r"alone\.parquet is lost with the disk of work"):
        answer(db, f"SELECT sum(x) FROM {name}")
    total, stale = answer(db, f"SELECT sum(x) FROM {name} WHERE x = 1")
    assert total == 1 and "alone.parquet" in stale and "both" not in stale
    table.refresh(forget_absent=True)
    assert answer(db, f"SELECT sum(x) FROM {name}") == (1101, "")
    (second / "new.parquet").unlink()
    eventually(lambda: answer(db, f"SELECT sum(x) FROM {name}") == (1001, ""))


def test_a_file_stays_lost_until_it_is_put_back(cluster, db, name, tmp_path):
    put(tmp_path / "t/own.parquet", x=[1])
    for stem in "ab":
        put((disk := tmp_path / "t/disk") / f"{stem}.parquet", x=[10])
    table = db.add_table(name, tmp_path / "t", samples=False, accept_duplicates=True)
    away = unmount(cluster, disk, tmp_path / "away")
    for arrival in "c", "a", "b":
        with pytest.raises(foresum.TableError, match=r"b\.parquet is lost"):
            table.refresh()
        shutil.copy(away / "a.parquet", disk / f"{arrival}.parquet")
    assert table.refresh().info.chunks == 4
    (disk / "b.parquet").unlink()
    assert table.refresh().info.chunks == 3


@pytest.mark.xfail(raises=foresum.TableError, strict=True, reason="a lost disk leaves the same")
def test_a_subfolder_that_is_archived_and_made_again_has_been_cleared(cluster, db, name, tmp_path):
    for folder in "current", "older":
        put(tmp_path / "t" / folder / "a.parquet", x=[1])
    table = db.add_table(name, tmp_path / "t", samples=False)
    unmount(cluster, tmp_path / "t/current", tmp_path / "archive")
    assert (table.refresh().info.chunks, table.info.stale) == (1, "")


def test_a_staged_folder_takes_the_place_of_another(cluster, db, name):
    folder = cluster.nodes[1].folder / "chunks" / name
    put(folder / "old.parquet", x=[1])
    table = db.add_table(name, f"workers:{name}", samples=False, pinned=True)
    folder.rename(folder.with_suffix(".old"))
    put(folder / "new.parquet", x=[2])
    table.refresh()
    assert answer(db, f"SELECT sum(x) FROM {name}") == (2, "")


def test_a_folder_is_renamed_within_the_source_and_begun_anew(db, name, tmp_path):
    put(tmp_path / "current/a.parquet", x=[1])
    table = db.add_table(name, tmp_path, samples=False, pinned=True)
    (tmp_path / "current").rename(tmp_path / "monday")
    (tmp_path / "current").mkdir()
    assert (table.refresh().info.rows, table.info.stale) == (1, "")


@pytest.fixture
def mounted(monkeypatch):
    points = []

    def partitions(**_):
        return [SimpleNamespace(mountpoint=str(point), fstype="ext4") for point in points]

    monkeypatch.setattr(psutil, "disk_partitions", partitions)
    return points


def check(base, files, emptied=(), noted={}, tenancy=""):  # noqa: B006
    holding = {mounts.folder_of(file): file for file in files}
    return check_folders(CheckFolders(holding, list(emptied), noted, tenancy), base)


@pytest.mark.parametrize("how", ["bare", "gone", "replaced", "noted by 0.3.0"])
@pytest.mark.parametrize("top", ["disk", "disk=1"])
def test_a_mounted_disk_is_lost_whatever_is_in_its_place(tmp_path, mounted, top, how):
    write(tmp_path / top / "old/a.parquet", {"x": [1]})
    mounted.append(tmp_path / top)
    noted = check(tmp_path, [f"{top}/old/a.parquet"]).identities
    noted |= {top + TOP: 1} if "0.3.0" in how else {}
    (tmp_path / top).rename(tmp_path / "away")
    del mounted[how == "replaced" :]
    write(tmp_path / (new := "a.parquet" if how == "gone" else f"{top}/old/b.parquet"), {"x": [1]})
    assert check(tmp_path, [new], [f"{top}/old"], noted).lost == {f"{top}/old": top}


def test_a_new_disk_is_known_though_its_top_folder_has_the_same_inode(tmp_path, monkeypatch):
    write(tmp_path / "logs/a.parquet", {"x": [1]})
    noted = check(tmp_path, ["logs/a.parquet"]).identities
    shutil.rmtree(tmp_path / "logs")
    assert not check(tmp_path, [], ["logs"], noted).lost
    assert check(tmp_path, [], ["logs"], noted, "another folder").lost
    monkeypatch.setattr(mounts, "_file_system_id", lambda _: 7)
    assert check(tmp_path, [], ["logs"], noted).lost


@pytest.mark.parametrize("how", ["noted by 0.3.0", "written to"])
def test_a_new_disk_may_give_its_folders_the_old_ones_numbers(tmp_path, monkeypatch, how):
    monkeypatch.setattr(mounts, "GET_GENERATION", 0)
    old = write(tmp_path / "logs/a.parquet", {"x": [1]})
    noted = check(tmp_path, ["logs/a.parquet"]).identities
    monkeypatch.setattr(mounts, "_file_system_id", lambda _: 7)
    if "0.3.0" in how:
        noted |= {"." + TOP: 1}
        shutil.rmtree(old.parent)
    else:
        old.rename(old.with_stem("b"))
    assert check(tmp_path, [], ["logs"], noted).lost == {"logs": "."}


def test_an_xfs_disk_is_known_by_its_uuid(tmp_path, monkeypatch):
    def ioctl(_folder, request, size):
        return bytes(64) + uuid + bytes(32) if request == mounts.GET_GEOMETRY else bytes(size)

    monkeypatch.setattr(mounts, "_ioctl", ioctl, raising=False)
    monkeypatch.setattr(mounts.os, "statvfs", lambda f: SimpleNamespace(f_fsid=f.stat().st_dev))
    uuid = b"a" * 16
    write(tmp_path / "logs/a.parquet", {"x": [1]})
    noted = check(tmp_path, ["logs/a.parquet"]).identities
    shutil.rmtree(tmp_path / "logs")
    assert not check(tmp_path, [], ["logs"], noted).lost
    uuid = b"b" * 16
    assert check(tmp_path, [], ["logs"], noted).lost


@pytest.mark.parametrize("inside", ["disk", "disk/day=1"])
def test_a_mount_that_goes_just_after_its_listing_is_not_taken_for_deleted(tmp_path, inside):
    """Its folders are asked about a moment later, and must not be noted as they then are."""
    put(tmp_path / (file := f"{inside}/a.parquet"), x=[1])
    noted = check(tmp_path, [file]).identities
    (tmp_path / "disk").rename(tmp_path / "away")
    (tmp_path / "disk").mkdir()
    noted = check(tmp_path, [file], [], noted).identities
    assert check(tmp_path, [], [inside], noted).lost == {inside: "disk"}


class Machines:
    """Workers that each see a shared source in a folder of their own. `a` lists it."""

    def __init__(self, folder):
        for worker in "abc":
            (folder / worker / "logs/disk").mkdir(parents=True)
        self.live = {worker: self._worker(folder / worker) for worker in "bca"}
        self.looker = Looker(self)
        self.looker._watchers["/logs"] = ["a"], 0

    def _worker(self, folder):
        async def call(order, *_):
            if isinstance(order, Look):
                return Seen(1, [], [], True, 0, 0, False, 0, bare=["logs/disk"])
            return (find_filled if isinstance(order, FindFilled) else check_folders)(order, folder)

        hello = SimpleNamespace(tenancy=None)
        return SimpleNamespace(link=SimpleNamespace(call=call), is_answering=True, hello=hello)

    async def doubt(self):
        self.looker._agreed.clear()
        return (await self.looker.look("/logs", SourceState(), [SHARED])).seen[SHARED].doubt


async def test_a_mount_that_appears_only_on_other_workers_is_seen(tmp_path):
    machines = Machines(tmp_path)
    assert not await machines.doubt()
    write(tmp_path / "c/logs/disk/1.parquet", {"x": [1]})
    assert "logs/disk has files on other workers, but not on a" in await machines.doubt()
    with pytest.raises(foresum.TableError, match="Every worker must see all of /logs"):
        await reconcile.survey(machines.looker, "t", "/logs", None, None)
    write(tmp_path / "a/logs/disk/1.parquet", {"x": [1]})
    assert not await machines.doubt()


@pytest.mark.parametrize("is_back", [False, True])
async def test_the_worker_that_listed_a_folder_says_why_it_was_empty(tmp_path, is_back):
    machines, path = Machines(tmp_path), "logs/disk/1.parquet"
    noted = check(write(tmp_path / "ba"[is_back] / path, {"x": [1]}).parents[2], [path]).identities
    looks = Looks({SHARED: SimpleNamespace(deleted=[])}, {}, {}, {SHARED: "a"})
    facts = {SHARED: [Listed(path, 1, 1)]}, {SHARED: []}, SourceState(folders={SHARED: noted})
    found = await losses.check_folders(machines, looks, *facts)
    assert list((found.missed if is_back else found.lost)[SHARED]) == [path]
