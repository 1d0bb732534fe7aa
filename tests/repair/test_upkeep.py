"""Ordinary upkeep leaves a file all its copies, and puts none in doubt."""

from tempfile import TemporaryDirectory

import numpy as np
import pytest

from foresum.pieces import PieceStore
from foresum.tables.replicas import LEASE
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


@pytest.mark.parametrize("is_witnessed", [False, True])
def test_a_compaction_while_a_worker_is_stopped_never_counts_twice_in_a_fresh_answer(
    pool, is_witnessed
):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0, with_disk=False) if is_witnessed else pool.power_off(0)
    pool.put([0], "packed.parquet", x=[1, 10])
    pool.path(0).unlink(), pool.path(0, "b.parquet").unlink()
    pool.start_all()
    table.refresh()
    if not is_witnessed:
        assert "b.parquet may have been deleted on worker-0" in str(pool.total())
        table.refresh(remove_doubted=True)
    assert pool.total() == 11
