"""A file is listed at the path of one that has only replicas, and moves on before it is read."""

import pytest

import foresum
from tests.repair import rig
from tests.repair.test_last_copies import retire

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_the_file_that_it_covered_is_in_doubt(pool):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    whole = pool.path(1, "b.parquet").read_bytes()
    with pool.path(1).open("wb", buffering=0) as file:
        file.write(whole[:20])
        with pytest.raises(foresum.TableError):
            table.refresh()
        pool.path(1).rename(pool.path(1, ".moving"))
        file.write(whole[20:])
    pool.path(1, ".moving").rename(pool.path(1, "c.parquet"))
    table.refresh()
    assert "a.parquet" in str(pool.total())
    table.refresh(remove="*/a.parquet")
    assert pool.total() == 20
