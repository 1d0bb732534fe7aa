"""Ordinary upkeep leaves a file all its copies, and puts none in doubt."""

import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pytest

import foresum
from foresum.pieces import PieceStore
from foresum.tables.replicas import LEASE
from foresum.tables.sources.rewinding import FindApart
from foresum.worker.sources import mounting
from foresum.worker.sources.shelf import Shelf
from tests.repair import rig
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool
VALUES = np.arange(1_200_000)


def replicas(pool):
    shelves = (Shelf(PieceStore(worker.folder).of(LEASE)) for worker in pool.workers)
    return [replica for shelf in shelves for replica in shelf.stock()]


def is_labelled_as_now(pool):
    stamp = pool.path(0).stat().st_ctime_ns
    return any(r.label and r.label.homes["worker-0"].stamp == stamp for r in replicas(pool))


def test_a_large_file_keeps_its_replica_through_a_chmod_but_not_a_rewrite(pool):
    pool.put([0], x=VALUES)
    table = pool.add(copies=2)
    pool.heal()
    (first,) = replicas(pool)
    pool.path(0).chmod(0o444)
    table.refresh()
    eventually(lambda: is_labelled_as_now(pool))
    assert [replica.id for replica in replicas(pool)] == [first.id]

    values = VALUES.copy()
    values[len(values) // 2] += 1
    pool.put([0], x=values)
    table.refresh()
    pool.heal()
    pool.lose(0)
    assert pool.total() == int(values.sum())


def test_a_repaired_file_keeps_its_two_copies_when_its_table_is_replaced(pool):
    pool.put([0, 1], x=[1])
    table = pool.add()
    pool.lose(1)
    pool.start_all()
    table.refresh()
    pool.heal()
    pool.add(replace=True)
    eventually(lambda: any(r.label and list(r.label.homes) == ["worker-0"] for r in replicas(pool)))
    for keeper in {*pool.keepers()}:
        pool.lose(keeper)
    eventually(lambda: replicas(pool))


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """A data folder on a disk apart, and by mount point what tells its mounting from others."""
    monkeypatch.setattr(mounting, "find_apart", lambda order, *_: order.paths)
    monkeypatch.setattr(mounting, "_ids", lambda _: ids)
    ids = {Path("/"): "root", (data := tmp_path.resolve() / "data"): "first"}
    return data, ids


@pytest.mark.parametrize(("now", "doubted"), [("first", ["old"]), ("next", "both"), ("", "both")])
def test_a_disk_that_has_stayed_mounted_has_not_gone_back(tmp_path, disk, now, doubted):
    (data, ids), old = disk, time.time_ns() - 1
    mounting.Mountings(tmp_path, data)
    time.sleep(0.001)
    order = FindApart(["old", "new/a"], [old, time.time_ns()])
    ids[data] = now
    found = mounting.Mountings(tmp_path, data).may_have_gone_back(order)
    assert found == (order.paths if doubted == "both" else doubted)


def test_a_compaction_during_a_restart_counts_once_on_a_disk_apart(tmp_path):
    """Without ext4 or XFS, and /sys, the file is in doubt until its deletion is confirmed."""
    ids = mounting._ids(tmp_path)
    can_tell = ids[next(place for place in tmp_path.resolve().parents if place in ids)]
    with (
        TemporaryDirectory(dir="/dev/shm") as own,
        rig.quick_cluster(tmp_path, Path(own), workers=2) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        pool = rig.Pool(cluster, db)
        (data := tmp_path / "data").mkdir()
        pool.path(0, "").parent.mkdir(exist_ok=True)
        pool.path(0, "").symlink_to(data)
        pool.put([0], x=[1])
        table = pool.add(copies=2)
        pool.heal()
        pool.lose(0, with_disk=False)
        pool.put([0], "packed.parquet", x=[1, 10])
        pool.path(0).unlink()
        pool.start_all()
        table.refresh()
        if not can_tell:
            assert "a.parquet may have been deleted" in str(pool.total())
            table.refresh(remove="*/a.parquet")
        assert pool.total() == 11


def test_a_new_file_in_a_lost_files_inode_is_no_rename(pool):
    """As when a disk apart has gone back to a snapshot, and a loader has written to it."""
    with TemporaryDirectory(dir="/dev/shm") as disk:
        pool.path(0, "").parent.mkdir(exist_ok=True)
        pool.path(0, "").symlink_to(disk)
        pool.put([0], x=[1])
        table = pool.add(copies=2)
        pool.heal()
        pool.lose(0, with_disk=False)
        pool.put([0], ".other", x=[10])
        other = pool.path(0, ".other").read_bytes()
        assert len(other) == pool.path(0).stat().st_size
        pool.path(0).rename(pool.path(0, "new.parquet")).write_bytes(other)
        pool.start_all()
        assert table.refresh().info.chunks == 2
        assert "a.parquet may have been deleted on worker-0" in str(pool.total())
        table.refresh(remove="*/a.parquet")
        assert pool.total() == 10
        pool.path(0, "").unlink()


@pytest.mark.parametrize("last", [100, 101])
def test_files_whose_rows_are_in_a_new_one_are_in_no_doubt_on_any_disk(pool, last):
    """Of those that are compacted, only the newest could have gone with a snapshot."""
    with TemporaryDirectory(dir="/dev/shm") as disk:
        pool.path(0, "").parent.mkdir(exist_ok=True)
        pool.path(0, "").symlink_to(disk)
        for number, name in enumerate(["a", "b", "c", "kept", "d", "e"]):
            time.sleep(0.02)  # for a later stamp
            pool.put([0], f"{name}.parquet", x=[[1, 1, 10, 1000, 10, 100][number]], s=[name])
        table = pool.add(copies=2)
        pool.heal()
        pool.lose(0, with_disk=False)
        pool.put([0], "packed.parquet", x=[last, 10, 10, 1, 1], s=[*"edcba"])
        pool.put([0], "loaded.parquet", x=[10_000], s=["new"])
        for name in "abcde":
            pool.path(0, f"{name}.parquet").unlink()
        pool.start_all()
        table.refresh()
        if last != 100:
            assert "e.parquet may have been deleted" in str(pool.total())
            table.refresh(remove="*/[de].parquet")
        assert pool.total() == 11_022 + last
        pool.path(0, "").unlink()
