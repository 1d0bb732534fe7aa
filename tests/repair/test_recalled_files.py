"""A restored ledger lacks the tombstones of the files that came and went since its backup."""

import shutil

import pytest

import foresum
from foresum.cluster import operate
from tests.repair import rig
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_a_worker_that_saw_one_go_keeps_its_leftover_out(tmp_path):
    with rig.quick_cluster(tmp_path, workers=2) as cluster:
        pool, coordinator = rig.Pool(cluster, foresum.connect(cluster.url)), cluster.nodes[0]
        pool.put([0, 1], "old.parquet", x=[100])
        table = pool.add(copies=1, max_age=600)
        operate.backup(cluster.config, tmp_path / "backup.tar")
        pool.put([0, 1], "part.parquet", x=[1])
        table.refresh()
        pool.lose(1, with_disk=False)
        pool.put([0], "merged.parquet", x=[1, 10])
        pool.path(0, "part.parquet").unlink()
        pool.put([1], "new.parquet", x=[1000])
        coordinator.kill()
        pool.workers[0].kill()
        shutil.rmtree(coordinator.folder)
        coordinator.start()
        pool.start_all()
        pool.db = foresum.connect(cluster.url)
        operate.restore(cluster.config, tmp_path / "backup.tar")
        for _ in range(2):
            with pytest.raises(foresum.TableError, match=r"part\.parquet on worker-1 had left"):
                pool.db.table(pool.name).refresh()
        pool.path(1, "part.parquet").unlink()
        eventually(lambda: pool.total() == 1111)


@pytest.fixture(scope="module")
def after_a_move(tmp_path_factory):
    """The total and why it is stale, once a file has changed workers between backup and restore."""
    folder = tmp_path_factory.mktemp("moved")
    with rig.quick_cluster(folder, workers=2) as cluster:
        pool, coordinator = rig.Pool(cluster, foresum.connect(cluster.url)), cluster.nodes[0]
        pool.put([0, 1], "old.parquet", x=[1])
        table = pool.add(copies=1, max_age=600)
        operate.backup(cluster.config, folder / "backup.tar")
        pool.put([0], "moved.parquet", x=[10])
        table.refresh()
        for node in coordinator, *pool.workers:
            node.kill()
        pool.path(0, "moved.parquet").rename(pool.path(1, "moved.parquet"))
        shutil.rmtree(coordinator.folder)
        coordinator.start()
        pool.start_all()
        pool.db = foresum.connect(cluster.url)
        operate.restore(cluster.config, folder / "backup.tar")
        try:
            pool.db.table(pool.name).refresh()
        except foresum.TableError as error:
            return pool.stale_total()[0], str(error)
        return pool.stale_total()


def test_a_moved_file_is_not_simply_to_be_deleted(after_a_move):
    assert "only if it is a leftover" in after_a_move[1] and "after a move" in after_a_move[1]


@pytest.mark.xfail(raises=AssertionError, reason="its first worker saw it go, as if it had ended")
def test_a_moved_file_counts(after_a_move):
    assert after_a_move == (11, "")
