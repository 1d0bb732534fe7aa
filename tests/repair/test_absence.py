"""An answer never lacks an absent worker's new files in silence."""

import time

import pytest

import foresum
from faults.inject import paused
from foresum.coordinator.files.freshness import FRESH_SECONDS
from tests.repair import rig
from tests.waiting import eventually

cluster, pool = rig.cluster, rig.pool


def test_it_is_stale_unless_all_that_workers_files_also_came_to_a_live_one(pool):
    paired = rig.Pool(pool.cluster, pool.db)
    pool.put([0], x=[1])
    paired.put([0, 1], x=[1])
    (empty := rig.Pool(pool.cluster, pool.db)).put([1], x=[1])
    empty.path(0, "").mkdir()
    empty.add()
    for each in pool, paired:
        each.add(copies=2)
        each.heal()
    pool.lose(0, with_disk=False)
    pool.put([0], "unseen.parquet", x=[10])
    time.sleep(FRESH_SECONDS)
    with pytest.raises(foresum.Stale, match="worker-0"), pytest.warns(match="worker-0"):
        pool.db.submit(f"SELECT sum(x) FROM {pool.name}").result(90)
    assert "new files may be on worker-0" in pool.db.table(empty.name).info.stale
    with pytest.warns(match="absent: worker-0"):
        assert paired.total() == 1
    pool.start_all()
    assert pool.total() == 11
    for each in paired, empty:
        pool.db.table(each.name).drop()


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_a_deletion_counts_though_the_other_holder_has_just_died_unnoticed(pool):
    pool.put([0, 1], x=[1])
    pool.put([2, 3], "b.parquet", x=[10])
    table = pool.add(copies=3)
    pool.heal()
    with paused(pool.workers[1].pids):
        pool.path(0).unlink()
        eventually(lambda: "worker-1" in pool.standing()[2])
        pool.lose(1)
    pool.start_all()
    table.refresh()
    assert pool.total() == 10
