"""A backup's record of a file's end removes no copy that it could not have known of."""

import shutil

import pytest

import foresum
from faults.decoding import files_with
from foresum.cluster import operate
from tests.purge.test_leftovers import is_over
from tests.repair import rig
from tests.repair.test_last_copies import retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_files_that_came_back_after_a_backup_are_kept_and_no_others_count(tmp_path):
    """Worker 1 misses all of it, so it has old replicas of the files that stayed away too."""
    with rig.quick_cluster(tmp_path, workers=3) as cluster:
        db, coordinator = foresum.connect(cluster.url), cluster.nodes[0]
        pools = deleted, purged = rig.Pool(cluster, db), rig.Pool(cluster, db)
        cluster.nodes[3].kill()
        eventually(lambda: len(db.pool().workers) == 2)
        for pool in pools:
            pool.put([0], "back/a.parquet", x=[1], who=["al"])
            pool.put([0], "stays.parquet", x=[10], who=["bo"])
            pool.put([0], "gone.parquet", x=[100], who=[f"{pool.name}@gone.org"])
            pool.add(copies=2, forget_absent=True)
            pool.heal()
        cluster.nodes[2].kill()
        cluster.nodes[3].start()
        for pool in pools:
            pool.path(0, "gone.parquet").unlink()
            pool.path(0, "back").rename(tmp_path / pool.name)
        db.table(deleted.name).refresh()
        db.purge(purged.name)
        operate.backup(cluster.config, tmp_path / "backup.tar")
        for pool in pools:
            (tmp_path / pool.name).rename(pool.path(0, "back"))
            db.table(pool.name).refresh(accept_erased=pool is purged)
        retire(deleted, 0)

        coordinator.kill()
        shutil.rmtree(coordinator.folder)
        coordinator.start()
        deleted.start_all()
        deleted.db = purged.db = db = foresum.connect(cluster.url)
        operate.restore(cluster.config, tmp_path / "backup.tar")
        eventually(lambda: is_over(db, purged.name))
        assert files_with(f"{purged.name}@gone.org", cluster.folder) == []
        eventually(lambda: "back/a.parquet may have been deleted" in str(deleted.total()))
        db.table(deleted.name).refresh(accept="*")
        assert deleted.total() == 11
        eventually(lambda: "gone.parquet" in str(db.table(deleted.name).info.warnings))
        assert "back/a.parquet" in str(purged.total())
        db.table(purged.name).refresh(accept_erased=True, accept="*")
        assert purged.total() == 11


def test_a_move_after_a_backup_does_not_pass_for_a_deletion(tmp_path):
    with rig.quick_cluster(tmp_path, workers=3) as cluster:
        pool, coordinator = rig.Pool(cluster, foresum.connect(cluster.url)), cluster.nodes[0]
        pool.put([0], x=[1])
        pool.put([2], "z.parquet", x=[10])
        table = pool.add(copies=2)
        pool.heal()
        operate.backup(cluster.config, tmp_path / "backup.tar")
        pool.put([1], x=[1])
        pool.path(0).unlink()
        table.refresh()
        retire(pool, 1)

        coordinator.kill()
        shutil.rmtree(coordinator.folder)
        coordinator.start()
        pool.start_all()
        operate.restore(cluster.config, tmp_path / "backup.tar")
        pool.db = foresum.connect(cluster.url)
        table = pool.db.table(pool.name).refresh()
        assert "a.parquet may have been deleted on worker-0" in table.info.stale
        table.refresh(keep_doubted=True)
        assert pool.total() == 11
