"""A compaction on a worker's disk leaves no row without its copies."""

import pytest

import foresum
from tests.repair import rig

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def half_compacted(pool, is_seen_first):
    for name, x in zip("abc", (1, 10, 100), strict=True):
        pool.put([0], f"{name}.parquet", x=[x])
    table = pool.add(copies=2)
    pool.heal()
    pool.put([0], "merged.parquet", x=[1, 10, 100])
    if is_seen_first:
        with pytest.raises(foresum.TableError, match="has just the rows of other files"):
            table.refresh()
    for name in "ab":
        pool.path(0, f"{name}.parquet").unlink()
    table.refresh()
    return table


@pytest.mark.parametrize("is_seen_first", [False, True])
def test_it_is_stale_until_the_last_part_has_gone(pool, is_seen_first):
    table = half_compacted(pool, is_seen_first)
    pool.put([1], "other.parquet", x=[1000])
    table.refresh()
    assert "c.parquet count twice" in pool.stale_total()[1]
    pool.path(0, "c.parquet").unlink()
    table.refresh()
    assert pool.total() == 1111


def test_the_rows_of_deleted_parts_outlive_the_disk(pool):
    table = half_compacted(pool, True)
    pool.heal()
    pool.lose(0)
    pool.start_all()
    table.refresh(set_aside=f"{pool.name}/c.parquet")
    assert pool.total() == 111
