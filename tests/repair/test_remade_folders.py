"""A replicated folder gives way to an empty one, by a user's own hand."""

import os
import shutil
from pathlib import Path

import pytest

import foresum
from faults.inject import paused
from foresum.tables.sources import mounts
from tests.repair import rig
from tests.tables.test_lost_disks import check
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool
DOUBT = "current/a.parquet may have been deleted on worker-0"


def replicated(pool, **options):
    pool.put([0], "current/a.parquet", x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add(copies=2, **options)
    pool.heal()
    return table


def rotate(pool, to):
    pool.path(0, "current").rename(to)
    pool.path(0, "current").mkdir()


@pytest.mark.parametrize("how", ["chmod", "rewrite"])
def test_a_folder_that_is_rotated_within_its_table_counts_once(pool, how):
    table = replicated(pool)
    with paused(pool.workers[0].pids):
        rotate(pool, day := pool.path(0, "day"))
        if how == "chmod":
            (day / "a.parquet").chmod(0o444)
        else:
            pool.put([0], "day/packed.parquet", x=[1])
            (day / "a.parquet").unlink()
    table.refresh()
    assert pool.total() == 11


@pytest.mark.parametrize("pinned", [False, True])
def test_a_folder_that_is_moved_out_of_its_table_is_in_doubt_through_a_drop(pool, pinned):
    table = replicated(pool, pinned=pinned)
    with paused(pool.workers[0].pids):
        rotate(pool, pool.workers[0].folder / pool.name)
    eventually(lambda: len(pool.keepers()) == 3)
    table.refresh()
    assert DOUBT in str(pool.total())
    table.drop()
    table = pool.add(copies=2)
    assert DOUBT in str(pool.total())
    table.refresh(remove="*/current/*")
    assert pool.total() == 10


def test_old_parts_are_in_no_fresh_answer_if_their_folder_is_cleared_during_a_restart(pool):
    table = replicated(pool)
    pool.lose(0, with_disk=False)
    rotate(pool, old := pool.workers[0].folder / "old")  # so that its inode is not used again
    shutil.rmtree(old)
    pool.start_all()
    table.refresh()
    pool.put([0], "current/new.parquet", x=[100])
    table.refresh()
    assert DOUBT in str(pool.total())
    table.refresh(remove="**/a.parquet")
    assert pool.total() == 110


def test_a_folder_whose_inode_is_given_out_again_was_deleted(tmp_path, monkeypatch):
    (file := tmp_path / "logs/a").parent.mkdir()
    file.touch()
    noted = check(tmp_path, ["logs/a"]).identities
    file.unlink()

    def generation(folder, real=mounts._generation):
        return b"new" if folder == file.parent else real(folder)

    monkeypatch.setattr(mounts, "_generation", generation)
    assert not check(tmp_path, [], ["logs"], noted).lost


def test_a_tree_that_is_swapped_in_with_an_empty_folder_leaves_a_doubt(pool, tmp_path):
    table = replicated(pool)
    (tmp_path / "new/current").mkdir(parents=True)
    with paused(pool.workers[0].pids):
        pool.path(0, "").rename(tmp_path / "old")
        (tmp_path / "new").rename(pool.path(0, ""))
    table.refresh()
    assert DOUBT in str(pool.total())


def test_a_replica_that_is_named_only_afterwards_counts_in_doubt_too(pool, tmp_path):
    (hold := Path(os.environ["PHASES"], "unnamed")).touch()
    try:
        pool.put([0], "current/a.parquet", x=[1])
        pool.put([1], "b.parquet", x=[10])
        table = pool.add(copies=2)
        eventually(lambda: len(pool.replicated()) == 2)
        with paused(pool.workers[0].pids):
            rotate(pool, tmp_path / "old")
        with pytest.raises(foresum.TableError, match="is lost"):
            table.refresh()
    finally:
        hold.unlink()
    pool.heal()
    table.refresh()
    assert DOUBT in str(pool.total())
