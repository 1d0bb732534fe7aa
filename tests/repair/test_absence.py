"""An answer never lacks an absent worker's new files in silence."""

import os
import shutil
import time
from pathlib import Path

import pytest

import foresum
from faults.inject import paused
from foresum.coordinator.files.freshness import FRESH_SECONDS
from tests.repair import rig
from tests.repair.test_last_copies import drain
from tests.waiting import eventually

cluster, pool = rig.cluster, rig.pool


def test_it_is_stale_unless_that_worker_lacks_the_folder(pool):
    paired = rig.Pool(pool.cluster, pool.db)
    pool.put([0], x=[1])
    paired.put([0, 1], x=[1])
    (empty := rig.Pool(pool.cluster, pool.db)).put([1], x=[1])
    empty.path(0, "").mkdir()
    empty.add()
    (apart := rig.Pool(pool.cluster, pool.db)).put([1], x=[1])
    apart.add()
    patient, announced = rig.Pool(pool.cluster, pool.db), rig.Pool(pool.cluster, pool.db)
    for each, options in (patient, {"max_age": 600}), (announced, {"follow": "announced"}):
        each.put([0], x=[1])
        each.add(copies=2, **options)
        each.heal()
    for each in pool, paired:
        each.add(copies=2)
        each.heal()
    pool.lose(0, with_disk=False)
    pool.put([0], "unseen.parquet", x=[10])
    time.sleep(FRESH_SECONDS)
    with pytest.raises(foresum.Stale, match="worker-0"), pytest.warns(match="worker-0"):
        pool.db.submit(f"SELECT sum(x) FROM {pool.name}").result(90)
    assert "new files may be on worker-0" in pool.db.table(empty.name).info.stale
    why = pool.db.table(paired.name).info.stale
    assert "new files may be on worker-0" in why and "max_age" in why and "announced" in why
    with pytest.warns(match="absent: worker-0"):
        assert apart.stale_total() == patient.stale_total() == (1, "")
    assert announced.stale_total() == (1, "")
    pool.start_all()
    assert pool.total() == 11
    for each in paired, apart, empty, patient, announced:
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


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("may_be_compacted", [False, True])
def test_a_deletion_outlives_a_witness_that_is_wiped_before_any_look(pool, may_be_compacted):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    (told := Path(os.environ["PHASES"], "told")).touch()
    with paused(pool.cluster.nodes[0].pids):
        if may_be_compacted:
            pool.put([0], "c.parquet", x=[1, 100])
        pool.path(0).unlink()
        eventually(lambda: not told.exists())
        pool.workers[0].kill()
        shutil.rmtree(pool.workers[0].folder)
    pool.start_all()
    if may_be_compacted:
        eventually(lambda: "a.parquet may have been deleted on worker-0" in str(pool.total()))
        table.refresh(remove_doubted=True)
    eventually(lambda: pool.total() == 10)


def test_checked_does_not_vouch_for_a_last_original_on_a_drained_worker(pool):
    pool.put([0], x=[1])
    table = pool.add(copies=2)
    pool.heal()
    assert not drain(pool, 0)
    pool.workers[0].kill()
    pool.path(0).unlink()
    deleted = time.time()
    for _ in range(2):
        table.refresh()
        time.sleep(1)
    last = pool.db.submit(f"SELECT sum(x) FROM {pool.name}").wait_exact(90)
    assert (last.values[0][0].as_py(), last.stale) == (1, ()) and last.checked < deleted


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_a_compaction_that_a_cut_off_holder_missed_is_in_doubt(pool):
    pool.put([0, 1], "part.parquet", x=[1])
    table = pool.add(pinned=True)
    with paused(pool.workers[0].pids):
        eventually(lambda: "worker-0" in pool.standing()[2])
        pool.put([1, 2], "day.parquet", x=[1, 10])
        pool.path(1, "part.parquet").unlink()
    eventually(lambda: not pool.standing()[2])
    table.refresh()
    assert "part.parquet may have been deleted on worker-1" in str(pool.total())
    pool.path(0, "part.parquet").unlink()
    table.refresh()
    assert pool.total() == 11
