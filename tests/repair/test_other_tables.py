"""A table that is added beside another, or in its place, lacks none of its files in silence."""

import os
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import foresum
from tests.repair import rig
from tests.repair.test_last_copies import retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


@pytest.fixture
def twin(pool):
    """Gives pools of other names, whose tables end with the test."""
    made = []
    yield lambda: made.append(rig.Pool(pool.cluster, pool.db)) or made[-1]
    pool.start_all()
    for each in made:
        pool.db.table(each.name).drop()
    for each in made:
        pool.db.purge(each.name)


@pytest.mark.parametrize("is_dropped", [False, True])
def test_another_name_has_the_files_that_only_replicas_keep(pool, is_dropped):
    for number, name in enumerate(["a", "removed", "rewritten", "other/b"]):
        pool.put([0], f"{name}.parquet", x=[10**number])
    table = pool.add()
    retire(pool, 0)
    pool.start_all()
    pool.put([1], "rewritten.parquet", x=[200])
    table.refresh(remove="*/removed.parquet", accept="*/rewritten.parquet")
    if is_dropped:
        table.drop()
    second, source = rig.Pool(pool.cluster, pool.db), f"workers:{pool.name}/*.parquet"
    pool.db.add_table(second.name, source, samples=False)
    assert second.total() == 201
    if not is_dropped:
        table.drop()
    pool.add()
    assert pool.total() == 1201
    pool.db.table(second.name).refresh(remove="*/a.parquet")
    assert (second.total(), pool.total()) == (200, 1201)
    pool.db.table(second.name).drop()


@pytest.mark.parametrize("pinned", [False, True])
def test_a_replacement_does_not_give_up_lost_files_unasked(pool, pinned):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    pool.put([1], "deleted.parquet", x=[100])
    pool.add(pinned=pinned)
    pool.path(1, "deleted.parquet").unlink()
    pool.add(pinned=pinned, replace=True)
    pool.lose(0)
    pool.start_all()
    for _ in range(2):  # before and after the old table has seen it
        with pytest.raises(foresum.TableError, match=r"a\.parquet is lost.*add it with forget_abs"):
            pool.add(replace=True)
        eventually(lambda: pool.db.table(pool.name).info.stale)
    pool.add(replace=True, forget_absent=True)
    assert pool.total() == 10


def test_nor_on_a_shared_path(pool, tmp_path):
    for folder, x in ("disk", 2), ("other", 1):
        rig.write(tmp_path / "t" / folder / "a.parquet", {"x": [x]})
    pool.db.add_table(pool.name, tmp_path / "t", samples=False)
    (tmp_path / "t/disk").rename(tmp_path / "unmounted")
    (tmp_path / "t/disk").mkdir()
    with pytest.raises(foresum.TableError, match=r"disk/a\.parquet is lost"):
        pool.db.add_table(pool.name, tmp_path / "t/*/*.parquet", samples=False, replace=True)
    pool.db.add_table(pool.name, tmp_path / "t/other", samples=False, replace=True)
    assert pool.total() == 1


def test_a_drain_waits_for_a_table_that_is_being_added(pool):
    pool.db.upload("another", {"x": [1]})
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    (hold := Path(os.environ["PHASES"], "slow-add")).touch()
    with ThreadPoolExecutor(2) as threads:
        try:
            adding = threads.submit(pool.add)
            eventually(hold.with_name("surveyed").exists)
            leaving = threads.submit(retire, pool, 0)
            is_early = bool(wait([leaving], 3)[0])
        finally:
            hold.unlink()
        adding.result(), leaving.result()
    assert not is_early and pool.total() == 11


def test_another_name_takes_no_file_that_its_source_skips_or_that_was_deleted(pool, twin):
    for number, name in enumerate(["a", "deleted", "removed", "_rejected/b"]):
        pool.put([0], f"{name}.parquet", x=[10**number])
    source, (hidden, old, new) = f"workers:{pool.name}", [twin() for _ in range(3)]
    pool.db.add_table(hidden.name, f"{source}/_rejected", samples=False, copies=2)
    pool.db.add_table(old.name, source, samples=False, copies=2, pinned=True)
    table = pool.add(copies=2)
    eventually(lambda: len(pool.keepers()) == 7)
    for each in hidden, old, pool:
        each.heal()
    pool.path(0, "deleted.parquet").unlink()
    table.refresh()
    pool.lose(0)
    pool.start_all()
    table.refresh(remove="*/removed.parquet")
    pool.db.add_table(new.name, source, samples=False)
    assert new.total() == 1


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_pinned_table_does_not_vouch_for_files_that_may_be_deleted(pool, twin, is_replaced):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    pool.add(copies=2, pinned=True)
    pool.heal()
    pool.path(0).unlink()
    eventually(lambda: pool.db.table(pool.name).info.stale)
    pool.lose(0)
    if is_replaced:
        pool.start_all()
        eventually(lambda: "worker-0" not in dict(pool.replicated()))
    new, source = twin(), f"workers:{pool.name}"
    table = pool.db.add_table(new.name, source, samples=False, forget_absent=True)
    assert "a.parquet may have been deleted on worker-0" in str(new.total())
    table.refresh(remove="*/a.parquet")
    assert new.total() == 10


def test_a_replacement_has_a_file_that_was_accepted_since_it_ended_under_another_name(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    table, other = pool.add(), pool.db.add_table(f"{pool.name}_other", f"workers:{pool.name}")
    pool.path(0).unlink()
    table.refresh(), other.refresh().drop()
    pool.put([1], x=[1])
    table.refresh(accept="*/a.parquet")
    pool.add(replace=True)
    assert pool.total() == 11
