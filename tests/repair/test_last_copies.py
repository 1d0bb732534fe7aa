"""No step of Foresum's own destroys a file's last sound copy, or leaves it behind in silence."""

import gzip
import os
import shutil
from pathlib import Path

import numpy as np
import pytest

import foresum
from faults.decoding import files_with
from foresum.cluster import operate
from tests.repair import rig
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def put_text(pool, worker, file, data):
    (draft := pool.path(worker, ".draft")).parent.mkdir(parents=True, exist_ok=True)
    draft.write_bytes(data)
    return draft.rename(pool.path(worker, file))


def drain(pool, worker):
    """Gives what it said that it left behind."""
    node = pool.workers[worker]
    before = (log := node.folder / "node.log").stat().st_size
    pool.db.drain(node.name)
    eventually(lambda: not node.is_running)
    return log.read_bytes()[before:].decode().partition("did not hand over")[2]


def retire(pool, worker):
    assert not drain(pool, worker)
    pool.workers[worker].kill()
    shutil.rmtree(pool.workers[worker].folder)


def test_a_drain_leaves_every_file_all_its_copies(pool):
    for number in range(8):
        pool.put([0, 1], f"{number}.parquet", x=[number])
    pool.add()
    retire(pool, 0)
    assert len(pool.keepers()) == 8
    pool.lose(1)
    assert pool.total() == 28 and pool.standing()[2] == ["worker-1"]


def test_a_drain_hands_over_a_file_that_was_closed_a_moment_ago(pool):
    put_text(pool, 1, "old.csv", b"x\n1\n")
    pool.add()
    put_text(pool, 0, "new.csv", b"x\n10\n")
    retire(pool, 0)
    assert pool.total() == 11


def test_a_drain_names_the_files_that_it_cannot_hand_over(pool):
    pool.put([0], x=[1])
    pool.add(pinned=True)
    pool.put([0], "uncounted.parquet", x=[10])
    left = drain(pool, 0)
    assert "uncounted.parquet" in left and "/a.parquet" not in left


def test_a_worker_that_is_cut_off_holds_up_no_other_repair_or_drain(pool):
    for number in range(40):
        pool.put([number % 4], f"{number:02}.parquet", x=[number])
    (cut := Path(os.environ["PHASES"], "cut-worker-0")).touch()
    try:
        pool.add(copies=2)
        retire(pool, 3)
        assert pool.standing()[1] == 0 and pool.total() == 780
        eventually(lambda: pool.standing()[0] == 10)
    finally:
        cut.unlink()


def test_workers_that_see_one_file_have_one_copy(pool):
    pool.put([0], x=[1])
    pool.path(1).parent.mkdir(parents=True)
    pool.path(1).hardlink_to(pool.path(0))
    pool.add(copies=2)
    pool.heal()
    assert set(pool.keepers()) in ({2}, {3})


@pytest.mark.parametrize("left", [0, 20], ids=["emptied", "cut short"])
def test_a_damaged_original_does_not_take_its_replica_with_it(pool, left):
    victim = put_text(pool, 0, "a.csv.gz", sound := gzip.compress(b"x\n" + b"1\n" * 500))
    table = pool.add(copies=2)
    pool.heal()
    os.truncate(victim, left)
    put_text(pool, 1, "b.csv.gz", gzip.compress(b"x\n7\n"))
    with pytest.raises(foresum.TableError, match=r"a\.csv\.gz"):
        table.refresh()
    job = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2", allow_stale=True)
    assert job.result(90)[0].to_pylist() == [507] and job.snapshot().stale
    put_text(pool, 0, "a.csv.gz", sound)
    eventually(lambda: pool.total() == 507)


@pytest.mark.parametrize("returns", ["before", "after"])
def test_an_old_copy_does_not_undo_a_correction_whose_worker_drains(pool, returns):
    pool.put([0, 1], x=[1])
    table = pool.add()
    pool.lose(1, with_disk=False)
    pool.heal()
    pool.put([0], x=[2])
    eventually(lambda: pool.total() == 2)
    if returns == "before":
        pool.start_all()
        table.refresh()
    retire(pool, 0)
    pool.put([1], "b.parquet", x=[10])
    pool.workers[1].start() if returns == "after" else None
    eventually(lambda: table.refresh().info.chunks == 2)
    job = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2", allow_stale=True)
    assert job.result(90)[0].to_pylist() == [12]
    pool.path(1).unlink()
    eventually(lambda: pool.total() == 12)


def test_a_drop_sets_last_copies_aside_until_an_add_or_a_purge(pool):
    pool.put([0], "day=1/a.parquet", x=[1], who=["ann@erased.org"])
    pool.put([0], "day=2/a.parquet", x=[10], who=["bob"])
    table = pool.add(copies=2)
    retire(pool, 0)
    table.refresh(remove="*/day=2*").drop()
    eventually(lambda: len(pool.keepers()) == 2)
    table = pool.add(forget_absent=True)
    assert pool.db.submit(f"SELECT x, day FROM {pool.name}").result(90).to_pylist() == [
        {"x": 1, "day": 1}
    ]
    table.drop()
    assert pool.db.purge(pool.name).is_clean
    assert files_with("ann@erased.org", pool.cluster.folder) == []
    pool.put([1], "b.parquet", x=[100])
    pool.add(forget_absent=True)
    assert pool.total() == 100


def test_a_file_that_is_deleted_between_a_drop_and_an_add_stays_deleted(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0, with_disk=False)
    table.drop()
    pool.path(0).unlink()
    pool.start_all()
    pool.add()
    assert pool.total() == 10


def test_a_replica_that_was_set_aside_does_not_undo_a_later_deletion(pool):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    table.drop()
    pool.put([1], x=[1])
    table = pool.add(forget_absent=True)
    pool.path(1).unlink()
    assert table.refresh().refresh().info.chunks == 1


def test_a_table_that_replaces_another_has_its_replicas_at_once(pool):
    pool.put([0, 1], x=[1])
    pool.add()
    retire(pool, 0)
    before = {path.name for worker in range(4) for path in pool.replicas(worker)}
    pool.add(replace=True, forget_absent=True, copies=2)
    pool.heal()
    assert {path.name for worker in range(4) for path in pool.replicas(worker)} == before


def test_a_file_that_was_given_up_counts_when_its_replica_turns_up(pool):
    pool.put([0], x=[1])
    pool.put([1, 2, 3], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    pool.lose(*pool.keepers(), with_disk=False)
    assert table.refresh(forget_absent=True).info.chunks == 1
    pool.start_all()
    assert table.refresh().info.chunks == 2 and "may have been deleted" in str(pool.total())
    table.refresh(accept="*")
    assert pool.total() == 11


def test_a_deletion_can_be_undone_until_a_purge(pool):
    pool.put([0], x=[1], who=["cy@erased.org"])
    pool.put([0], "b.parquet", x=[10], who=["bob"])
    pool.add(copies=2)
    pool.heal()
    pool.path(0).unlink()
    pattern = f"*/file-copies/removed/*/{pool.name}/a.parquet"
    eventually(lambda: pool.total() == 10 and list(pool.cluster.folder.glob(pattern)))
    put_text(pool, 0, "a.parquet", next(pool.cluster.folder.glob(pattern)).read_bytes())
    eventually(lambda: pool.total() == 11)
    pool.path(0).unlink()
    assert pool.db.purge(pool.name).is_clean
    assert files_with("cy@erased.org", pool.cluster.folder) == []


@pytest.mark.parametrize(("rows", "damaged"), [(10, ".*"), (1_500_000, ".index")])
def test_a_last_replica_outlives_damage_to_its_index(pool, rows, damaged):
    pool.put([0], x=np.ones(rows, np.int64))
    pool.add()
    retire(pool, 0)
    [keeper] = pool.keepers()
    pool.workers[keeper].kill()
    for path in next(pool.replicas(keeper)).glob(damaged):
        path.write_bytes(path.read_bytes()[::-1])
    pool.workers[keeper].start()
    eventually(lambda: pool.workers[keeper].name in [w.name for w in pool.db.pool().workers])
    assert pool.total() == rows


@pytest.mark.parametrize("form", ["csv", "parquet"])
def test_a_replica_is_checked_as_it_is_read(pool, form):
    if form == "csv":
        put_text(pool, 0, "a.csv", b"x,y\n" + b"1,padding\n" * 1_200_000)
    else:
        pool.put([0], x=np.arange(1_200_000) % 3)  # the footer would settle a constant
    pool.add(copies=2)
    pool.heal()
    pool.lose(0, *{1, 2, 3}.difference(pool.keepers()), with_disk=False)
    folder = next(pool.replicas(pool.keepers()[0]))
    with (folder / folder.name).open("r+b") as file:
        file.seek(file.read().index(b"1" if form == "csv" else b"\1", 5_000_000))
        file.write(b"9")
    job = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2", allow_stale=True)
    eventually(lambda: job.refresh().state != "running" or "waiting" in job.progress.message)
    assert job.progress.state == "running"
    eventually(lambda: pool.standing()[1] == 1)
    pool.start_all()
    assert job.result(90)[0].to_pylist() == [1_200_000]


def test_a_file_that_is_deleted_while_its_other_holder_is_away_stays_out_when_that_returns(pool):
    pool.put(range(4), x=[1])
    pool.put(range(4), "b.parquet", x=[10])
    table = pool.add()
    pool.lose(0, with_disk=False)
    for worker in 1, 2, 3:
        pool.path(worker).unlink()
    assert table.refresh().info.chunks == 1 and pool.total() == 10
    pool.start_all()
    with pytest.raises(foresum.TableError, match=r"a\.parquet on worker-0 had left the table"):
        table.refresh()
    assert pool.stale_total()[0] == 10
    assert table.refresh(accept="*/a.parquet").info.chunks == 2 and pool.total() == 11


def test_a_pinned_table_stays_fresh_and_heeds_a_removal_after_a_disk_is_replaced(pool):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add(copies=2, pinned=True)
    pool.heal()
    pool.lose(0)
    pool.start_all()
    pool.heal()
    seen = pool.db.submit("SELECT epoch(now())").result(60)[0][0].as_py()
    eventually(lambda: (info := pool.db.table(pool.name).info).stale or info.checked > seen)
    assert pool.total() == 11
    table.refresh(remove="*/a.parquet")
    assert pool.total() == 10


@pytest.mark.parametrize("has_backup", [True, False])
def test_files_that_came_after_a_backup_outlive_the_loss_of_the_ledger(tmp_path, has_backup):
    with rig.quick_cluster(tmp_path, workers=3) as cluster:
        pool, coordinator = rig.Pool(cluster, foresum.connect(cluster.url)), cluster.nodes[0]
        pool.put([1], x=[1])
        table = pool.add(copies=2)
        operate.backup(cluster.config, tmp_path / "backup.tar")
        pool.put([0], "kept.parquet", x=[10])
        pool.put([1], "deleted.parquet", x=[100])
        table.refresh()
        retire(pool, 0)
        pool.heal()
        coordinator.kill()
        pool.path(1, "deleted.parquet").unlink()
        shutil.rmtree(coordinator.folder)
        pool.workers[0].start()
        coordinator.start()
        cluster.wait()
        pool.db = foresum.connect(cluster.url)
        operate.restore(cluster.config, tmp_path / "backup.tar") if has_backup else pool.add()
        eventually(lambda: "kept.parquet may have been deleted" in str(pool.total()))
        pool.db.table(pool.name).refresh(accept="*/kept.parquet")
        assert pool.total() == 11
