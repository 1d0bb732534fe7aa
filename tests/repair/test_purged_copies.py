"""A purge that is still open when its table is dropped deletes no last copy that it had kept."""

import pytest

from faults.decoding import files_with
from tests.purge.test_leftovers import is_over
from tests.repair import rig
from tests.repair.test_last_copies import retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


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
    table.refresh(remove="*a.parquet")
    assert db.purge(name).is_clean and files_with("di@erased.org", pool.cluster.folder) == []


def test_a_worker_that_missed_a_purge_keeps_what_has_since_become_a_last_copy(pool):
    pool.put([0], x=[1])
    table = pool.add(copies=2)
    pool.heal()
    [keeper] = pool.keepers()
    for worker in pool.workers[1:]:
        worker.kill()
    eventually(lambda: len(pool.db.pool().workers) == 1)
    assert pool.workers[keeper].name in pool.db.purge(pool.name).absent
    pool.lose(0)
    table.drop()
    pool.put([1], "b.parquet", x=[10])
    pool.start_all()
    eventually(lambda: is_over(pool.db, pool.name))
    pool.add(forget_absent=True)
    assert pool.total() == 11
    assert pool.db.last_purge(pool.name).unseen_files == (f"{pool.name}/a.parquet",)
