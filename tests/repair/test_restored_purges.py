"""A restored purge erases what it should, and no more, whenever the replicas were labelled."""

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


@pytest.fixture
def pool(tmp_path):
    with rig.quick_cluster(tmp_path, workers=3) as cluster:
        yield (pool := rig.Pool(cluster, foresum.connect(cluster.url)))
        pool.db.close()


def restore(pool, backup):
    pool.db.close()
    (coordinator := pool.cluster.nodes[0]).kill()
    shutil.rmtree(coordinator.folder)
    coordinator.start()
    operate.restore(pool.cluster.config, backup)
    pool.db = foresum.connect(pool.cluster.url)


def test_it_erases_the_replicas_that_were_made_while_it_awaited_a_worker(pool, tmp_path):
    pool.put([0], x=[1], who=["ed@erased.org"])
    pool.put([1, 2], "b.parquet", x=[10], who=["bob"])
    pool.add(copies=2)
    pool.heal()
    (late := pool.workers[3 - pool.keepers()[0]]).kill()
    pool.lose(0, with_disk=False)
    pool.path(0).unlink()
    pool.db.purge(pool.name)
    late.start()
    eventually(lambda: list(late.folder.glob("file-copies/all/*/.label")))
    pool.heal()
    pool.db.table(pool.name).drop()
    operate.backup(pool.cluster.config, tmp_path / "backup.tar")
    restore(pool, tmp_path / "backup.tar")
    pool.start_all()
    eventually(lambda: pool.db.last_purge(pool.name).is_clean)
    assert files_with("ed@erased.org", pool.cluster.folder) == []


@pytest.mark.parametrize("is_purge", [True, False])
def test_a_file_that_came_back_is_kept_though_a_clock_was_behind(pool, tmp_path, is_purge):
    pool.put([0], "back/a.parquet", x=[1])
    pool.put([0], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    pool.path(0, "back").rename(tmp_path / "away")
    pool.db.purge(pool.name) if is_purge else table.refresh()
    operate.backup(pool.cluster.config, tmp_path / "backup.tar")
    (tmp_path / "behind").touch()
    (tmp_path / "away").rename(pool.path(0, "back"))
    table.refresh(accept_erased=is_purge)
    retire(pool, 0)
    restore(pool, tmp_path / "backup.tar")
    pool.start_all()
    if is_purge:
        eventually(lambda: pool.db.last_purge(pool.name).is_clean)
    pool.db.table(pool.name).refresh(accept_erased=is_purge, accept="*")
    eventually(lambda: not isinstance(pool.total(), tuple))
    assert pool.total() == 11


def test_it_names_an_absent_workers_replica_that_it_cannot_clear(pool, tmp_path):
    (tmp_path / "ahead").touch()
    pool.put([0], x=[1], who=["ed@erased.org"])
    pool.put([0, 1, 2], "b.parquet", x=[10], who=["bob"])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(pool.keepers()[0], with_disk=False)
    pool.path(0).unlink()
    table.refresh()
    pool.db.purge(pool.name)
    operate.backup(pool.cluster.config, tmp_path / "backup.tar")
    pool.lose(0)
    restore(pool, tmp_path / "backup.tar")
    pool.start_all()
    eventually(lambda: is_over(pool.db, pool.name))
    info = pool.db.last_purge(pool.name)
    assert not info.is_clean and [path[-9:] for path in info.unseen_files] == ["a.parquet"]
    assert pool.db.purge(pool.name).unseen_files == ()
    assert files_with("ed@erased.org", pool.cluster.folder) == []
