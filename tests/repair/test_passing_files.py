"""A file is listed at the path of one that has only replicas, and moves on before it is read."""

import pytest

import foresum
from tests.repair import rig
from tests.repair.test_last_copies import retire
from tests.tables.rig import write

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_the_file_that_it_covered_goes_on(pool):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    whole = (moving := write(pool.path(1, ".moving"), {"x": [100]})).read_bytes()
    with pool.path(1).open("wb", buffering=0) as file:
        file.write(whole[:20])
        table.refresh()
        total, why = pool.stale_total()
        assert total == 11 and "a.parquet on worker-1 has other bytes" in why
        pool.path(1).rename(moving)
        file.write(whole[20:])
    moving.rename(pool.path(1, "c.parquet"))
    table.refresh()
    assert pool.total() == 111


def test_an_accepted_copy_that_cannot_be_read_ends_nothing(pool):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    pool.path(1).write_bytes(pool.path(1, "b.parquet").read_bytes()[:20])
    with pytest.raises(foresum.TableError, match=r"a\.parquet"):
        table.refresh(accept="*")
    pool.path(1).unlink()
    table.refresh()
    assert pool.total() == 11
