"""A purge that stays open deletes no last copy of a file that nobody has asked to erase."""

import os
from pathlib import Path

import pytest

from faults.decoding import files_with
from tests.purge.test_leftovers import is_over
from tests.repair import rig
from tests.repair.test_last_copies import retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def stop(pool, *workers):
    for worker in workers:
        pool.workers[worker].kill()
    running = sum(worker.is_running for worker in pool.workers)
    eventually(lambda: len(pool.db.pool().workers) == running)


def test_a_drop_neither_gives_up_an_unseen_file_nor_makes_its_purge_clean(pool):
    db, name = pool.db, pool.name
    pool.put([0], x=[1], who=["di@erased.org"])
    pool.put([1], "b.parquet", x=[10], who=["bob"])
    table = pool.add()
    retire(pool, 0)
    table.refresh(forget_absent=True)
    assert db.purge(name).unseen_files == (unseen := (f"{name}/a.parquet",))
    (job := db.submit(f"FROM {name}")).result(90)
    table.drop()
    eventually(lambda: job.id not in [each.id for each in db.jobs()] and is_over(db, name))
    table = pool.add(forget_absent=True)
    assert pool.total() == 11 and db.last_purge(name).unseen_files == unseen
    table.refresh(remove="**/a.parquet")
    assert db.purge(name).is_clean and files_with("di@erased.org", pool.cluster.folder) == []


def test_a_worker_that_missed_a_purge_keeps_what_has_since_become_a_last_copy(pool):
    pool.put([0], x=[1])
    table = pool.add(copies=2)
    pool.heal()
    [keeper] = pool.keepers()
    stop(pool, 1, 2, 3)
    assert pool.workers[keeper].name in pool.db.purge(pool.name).absent
    pool.lose(0)
    table.drop()
    pool.put([1], "b.parquet", x=[10])
    pool.start_all()
    eventually(lambda: is_over(pool.db, pool.name))
    pool.add(forget_absent=True, accept="*/a.parquet")
    assert pool.total() == 11
    assert pool.db.last_purge(pool.name).unseen_files == (f"{pool.name}/a.parquet",)


@pytest.mark.parametrize("repeats", [False, True])
def test_a_file_that_was_given_up_after_a_purge_counts_when_its_replica_turns_up(pool, repeats):
    db, name = pool.db, pool.name
    pool.put([0], x=[1])
    table = pool.add()
    retire(pool, 0)
    table.refresh(forget_absent=True)
    assert db.purge(name).unseen_files
    pool.start_all()
    [first] = pool.keepers()
    holder, keeper, third = sorted({0, 1, 2, 3} - {first})
    pool.put([holder], "b.parquet", x=[10])
    table.refresh()
    stop(pool, first, third)
    retire(pool, holder)
    stop(pool, keeper)
    pool.workers[first].start(), pool.workers[third].start()
    eventually(lambda: len(db.pool().workers) == 2)
    assert table.refresh(forget_absent=True).info.chunks == 1
    pool.put([third], x=[x := 2 if repeats else 1])
    table.refresh(accept="*/a.parquet")
    eventually(lambda: not db.last_purge(name).unseen_files)
    pool.start_all()
    db.table(name).refresh(accept="*/b.parquet")
    assert pool.total() == 10 + x


def test_a_worker_that_cannot_delete_is_named_and_holds_up_no_other(pool):
    db, name = pool.db, pool.name
    pool.put([0], x=[1], who=["ed@erased.org"])
    pool.put([0], "b.parquet", x=[10], who=["bob"])
    pool.add(copies=4)
    pool.heal()
    stuck = pool.workers[1]
    (mark := Path(os.environ["PHASES"], f"read-only-{stuck.name}")).touch()
    try:
        pool.path(0).unlink()
        db._transport.write("POST", f"/v1/tables/{name}/purge")
        eventually(lambda: not db.last_purge(name).working)
        info = db.last_purge(name)
        assert info.absent == (stuck.name,) and not info.is_clean
        assert info.waiting == (f"{stuck.name} cannot delete from its disk: Read-only file system",)
        assert [w for w in pool.workers if files_with("ed@erased.org", w.folder)] == [stuck]
    finally:
        mark.unlink()
    eventually(lambda: db.last_purge(name).is_clean)
    assert files_with("ed@erased.org", pool.cluster.folder) == []
