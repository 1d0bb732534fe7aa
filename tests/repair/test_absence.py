"""An answer never lacks an absent worker's new files in silence."""

import time

import pytest

import foresum
from foresum.coordinator.files.freshness import FRESH_SECONDS
from tests.repair import rig

cluster, pool = rig.cluster, rig.pool


def test_it_is_stale_unless_all_that_workers_files_also_came_to_a_live_one(pool):
    paired = rig.Pool(pool.cluster, pool.db)
    pool.put([0], x=[1])
    paired.put([0, 1], x=[1])
    for each in pool, paired:
        each.add(copies=2)
        each.heal()
    pool.lose(0, with_disk=False)
    pool.put([0], "unseen.parquet", x=[10])
    time.sleep(FRESH_SECONDS)
    with pytest.raises(foresum.Stale, match="worker-0"), pytest.warns(match="worker-0"):
        pool.db.submit(f"SELECT sum(x) FROM {pool.name}").result(90)
    with pytest.warns(match="absent: worker-0"):
        assert paired.total() == 1
    pool.start_all()
    assert pool.total() == 11
