"""The care of last copies does not get in the way of logs, reloads and restarts."""

import gzip
import os
import shutil

import pytest

from foresum.pieces import PieceStore
from foresum.tables.replicas import LEASE, Label
from foresum.worker.sources.shelf import Shelf
from tests.repair import rig
from tests.repair.test_last_copies import drain, put_text, retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_a_worker_may_hold_only_a_file_of_no_bytes(pool):
    put_text(pool, 0, "empty.csv", b"")
    put_text(pool, 1, "a.csv", b"x\n1\n")
    pool.add(copies=2)
    pool.heal()
    assert not drain(pool, 0) and pool.total() == 1


@pytest.mark.parametrize("folder", ["", "current"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_folder_that_is_cleared_between_a_drop_and_an_add_is_in_doubt(pool, folder, is_deleted):
    pool.put([0], "current/a.parquet", x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0, with_disk=False)
    table.drop()
    pool.path(0, folder).rename(old := pool.workers[0].folder / pool.name)
    pool.path(0, folder).mkdir()
    if is_deleted:
        shutil.rmtree(old)
    pool.start_all()
    table = pool.add()
    assert "current/a.parquet may have been deleted on worker-0" in str(pool.total())
    table.refresh(remove_doubted=is_deleted, keep_doubted=not is_deleted)
    assert pool.total() == (10 if is_deleted else 11)
    table.drop()
    pool.add()
    assert pool.total() == (10 if is_deleted else 11)


@pytest.mark.parametrize("how", ["copied and cut", "moved and compressed"])
def test_a_rotated_log_may_stay_empty(pool, how):
    log = put_text(pool, 0, "a.jsonl", rows := b'{"x":1}\n' * 100)
    table = pool.add(copies=2, pinned=True)
    pool.heal()
    if "cut" in how:
        put_text(pool, 0, "a.1.jsonl", rows)
        os.truncate(log, 0)
    else:
        put_text(pool, 0, "old.jsonl.gz", gzip.compress(rows))
        put_text(pool, 0, "a.jsonl", b"")
    assert table.refresh().info.chunks == 2 and pool.total() == 100


def test_a_file_that_keeps_changing_leaves_its_largest_and_latest_replicas(tmp_path):
    shelf = Shelf(PieceStore(tmp_path).of(LEASE))
    changes = [("b.csv", 1, "replaced"), ("a.csv", 2, "deleted")]
    changes += [("a.csv", size, "replaced") for size in (3, 100, 4, 5, 6, 7)]
    for number, (path, size, reason) in enumerate(changes):
        with shelf.pieces.draft() as draft:
            draft.append(0, bytes(size))
            draft.commit(id := f"{0:016}-{number:024}")
        shelf.label({id: Label(path, "", size, {}, 2)})
        shelf.remove({id: reason})
    kept = tmp_path.glob("file-copies/removed/*/*.csv")
    assert sorted(path.stat().st_size for path in kept) == [1, 2, 6, 7, 100]


def test_a_table_that_is_replaced_after_a_rewrite_leaves_nothing_aside(pool):
    pool.put([0], x=[1])
    pool.add(copies=2, pinned=True)
    pool.heal()
    [keeper] = pool.keepers()
    pool.put([0], x=[2])
    pool.add(replace=True)
    assert not drain(pool, keeper) and pool.total() == 2
    pool.start_all()
    eventually(lambda: not pool.keepers())


def test_a_drain_names_a_deletion_that_a_pinned_table_has_not_taken(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    pool.add(copies=2, pinned=True)
    pool.heal()
    pool.path(0).unlink()
    left = drain(pool, 0)
    assert f"the deletion of {pool.name}/a.parquet" in left and "b.parquet" not in left


def test_a_worker_that_drained_and_returned_can_be_absent_from_a_pinned_table(pool):
    pool.put([0], x=[1])
    pool.add(pinned=True)
    assert not drain(pool, 0)
    pool.start_all()
    eventually(lambda: not pool.keepers())
    pool.workers[0].kill()
    eventually(lambda: len(pool.db.pool().workers) == 3)
    assert pool.standing()[2] == ["worker-0"]


def test_a_replica_that_was_set_aside_does_not_fail_an_add_of_another_format(pool):
    pool.put([0], x=[1])
    table = pool.add()
    retire(pool, 0)
    table.drop()
    put_text(pool, 1, "b.csv", b"x\n10\n")
    pool.add(forget_absent=True)
    eventually(lambda: "a.parquet" in str(pool.total()))
    pool.db.purge(pool.name)
    eventually(lambda: pool.total() == 10)


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_an_old_copy_is_stale_beside_its_correction_that_was_set_aside(pool, is_forgotten):
    pool.put([0, 1], x=[1])
    table = pool.add()
    pool.lose(1, with_disk=False)
    pool.put([0], x=[2])
    table.refresh()
    retire(pool, 0)
    if is_forgotten:
        table.refresh(forget_absent=True)
    table.drop()
    pool.start_all()
    pool.add()
    assert pool.stale_total()[0] == 2 and "a.parquet" in str(pool.total())
    pool.put([1], x=[2])
    eventually(lambda: pool.total() == 2)
