"""A file that is set aside keeps its copies, and its record lasts as a counted file's would."""

import shutil
from functools import partial

import pytest

import foresum
from tests.repair import rig
from tests.repair.test_last_copies import drain, retire
from tests.tables.rig import PLAIN, write
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def answer(pool):
    last = pool.db.submit(f"SELECT sum(x) FROM {pool.name}", reuse=False).wait_exact(90)
    return last.stale or (last.values[0][0].as_py(), last.set_aside.get(pool.name, 0))


def replicated(pool):
    pool.put([0], "day/b.parquet", x=[10])
    pool.put([1, 2], x=[1])
    table = pool.add(copies=2)
    pool.heal()
    return table


def test_its_replicas_bring_it_back_and_go_only_when_it_is_removed(pool):
    table = replicated(pool)
    retire(pool, 0)
    for word, after in ("accept", (11, 0)), ("remove", (1, 0)):
        table.refresh(set_aside="*/day")
        table.refresh()
        assert answer(pool) == (1, 1) and len(pool.keepers()) == 2
        table.refresh(**{word: "*/day/b.parquet"})
        assert answer(pool) == after
    eventually(lambda: not pool.keepers())


def test_it_stays_aside_if_it_is_touched_or_copied_and_ends_if_it_is_deleted(pool):
    table = replicated(pool).refresh(set_aside="*/day")
    (original := pool.path(0, "day/b.parquet")).chmod(0o600)
    pool.put([3], "day/b.parquet", x=[10])
    table.refresh()
    assert answer(pool) == (1, 1)
    with pytest.raises(foresum.TableError, match=r"while files are set aside: \w+/day/b"):
        table.alter(follow="announced")
    assert "day/b.parquet (set aside" in drain(pool, 0)
    pool.start_all()
    original.unlink()
    table.refresh()
    assert answer(pool) == (1, 1) and pool.keepers()
    pool.path(3, "day/b.parquet").unlink()
    table.refresh()
    assert answer(pool) == (1, 0)
    eventually(lambda: not pool.keepers())


def test_on_shared_storage_it_outlasts_an_unmount(pool, tmp_path):
    logs = tmp_path / "logs"
    for name, x in ("one/a", 1), ("two/b", 10):
        write(logs / f"{name}.parquet", {"x": [x]}, **PLAIN)
    table = pool.db.add_table(pool.name, str(logs), samples=False)
    table.refresh(set_aside=f"{logs}/two")
    logs.rename(tmp_path / "away")
    logs.mkdir()
    for _ in range(2):
        with pytest.raises(foresum.TableError, match="is lost"):
            table.refresh()
    logs.rmdir()
    (tmp_path / "away").rename(logs)
    (logs / "two/b.parquet").chmod(0o600)
    table.refresh()
    assert answer(pool) == (1, 1)
    shutil.rmtree(logs / "two")
    table.refresh()
    assert answer(pool) == (1, 0)


@pytest.mark.parametrize("is_shared", [False, True])
def test_it_stays_aside_in_a_table_that_replaces_its_own(pool, is_shared):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    source = str(pool.path(0, "")) if is_shared else f"workers:{pool.name}"
    add = partial(pool.db.add_table, pool.name, source, samples=False, replace=True)
    add().refresh(set_aside="**/b.parquet")
    table = add(seed=7)
    assert answer(pool) == (1, 1)
    table.refresh()
    assert answer(pool) == (1, 1)
    add(accept="**/b.parquet")
    assert answer(pool) == (11, 0)
