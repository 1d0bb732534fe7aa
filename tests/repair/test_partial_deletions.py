"""A compaction that fails to reach one holder leaves a file there, with no sign of a fault."""

import pyarrow as pa
import pytest

from foresum.coordinator.files.partial_deletions import _may_share_rows
from tests.repair import rig
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool
DOUBT = "part.parquet may have been deleted on worker-1"


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_it_is_in_doubt_once_a_later_file_may_have_its_rows(pool, is_deleted_first):
    pool.put([0, 1], "part.parquet", x=[1])
    pool.put([2], "old.parquet", x=[0, 1000])
    table = pool.add()
    if is_deleted_first:
        pool.path(1, "part.parquet").unlink()
        table.refresh()
        pool.put([2], "next.parquet", x=[100])
        table.refresh()
        assert pool.total() == 1101
    pool.put([1, 2], "day.parquet", x=[1, 10])
    pool.path(1, "part.parquet").unlink(missing_ok=True)
    table.refresh()
    assert DOUBT in str(pool.total())
    pool.path(0, "part.parquet").unlink()
    table.refresh()
    assert pool.total() == 1011 + 100 * is_deleted_first


def test_the_doubt_needs_no_refresh_and_is_settled_once(pool):
    pool.put([0, 1], "part.parquet", x=[1])
    table = pool.add(refresh_every=1)
    pool.put([1, 2], "day.parquet", x=[1, 10])
    pool.path(1, "part.parquet").unlink()
    eventually(lambda: DOUBT in str(pool.total()))
    table.refresh(keep_doubted=True)
    pool.put([2], "next.parquet", x=[0, 100])
    table.refresh()
    assert pool.total() == 112


def test_a_merged_file_may_come_in_one_survey_with_its_parts(pool):
    pool.put([2], "old.parquet", x=[100])
    table = pool.add(pinned=True)
    pool.put([0, 1], "part.parquet", x=[1])
    pool.put([1, 2], "day.parquet", x=[1, 10])
    table.refresh()
    pool.path(1, "part.parquet").unlink()
    table.refresh()
    assert DOUBT in str(pool.total())


def summary(low, high, nulls=0, nan=False, rows=5):
    values = {"rows": rows, "nulls0": nulls, "nan0": nan, "min0": low, "max0": high}
    kinds = pa.int64(), pa.int64(), pa.bool_(), pa.float64(), pa.float64()
    return pa.Table.from_pylist([values], pa.schema(zip(values, kinds, strict=True)))


@pytest.mark.parametrize(
    ("one", "other", "may"),
    [
        (summary(1, 2), summary(3, 4), False),
        (summary(1, 3), summary(3, 4), True),
        (summary(1, 2), summary(None, None), True),
        (summary(1, 2), summary(None, None, rows=0), False),
        (summary(1, 2, nulls=1), summary(3, 4), False),
        (summary(1, 2, nulls=1), summary(3, 4, nulls=None), True),
        (summary(1, 2, nan=None), summary(3, 4, nan=True), True),
    ],
)
def test_only_ranges_that_cover_every_row_prove_two_files_apart(one, other, may):
    assert _may_share_rows(one, other) == _may_share_rows(other, one) == may


def test_it_is_remembered_though_the_leftover_becomes_a_new_chunk(pool):
    pool.put([0, 1], "part.parquet", x=range(1_200_000))
    table = pool.add()
    pool.path(1, "part.parquet").unlink()
    table.refresh()
    pool.path(0, "part.parquet").chmod(0o600)
    table.refresh()
    pool.put([1], "day.parquet", x=[1, 10])
    table.refresh()
    assert DOUBT in str(pool.total())
