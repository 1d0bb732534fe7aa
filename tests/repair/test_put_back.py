"""Files that an operator puts in place, which need `accept` though nothing is wrong with them."""

import os
import shutil

import pytest

import foresum
from tests.repair import rig
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool
REFUSED = AssertionError, foresum.Error


@pytest.mark.xfail(raises=REFUSED, reason="it looks like rot and then a chmod")
def test_a_correction_that_keeps_its_size_and_an_older_time_counts(pool):
    pool.put([0], ".fix", x=[14])
    pool.put([0], x=[10])
    pool.put([0], "b.parquet", x=[1])
    table = pool.add(copies=1)
    os.utime(pool.path(0, ".fix"), (1e9, 1e9))
    shutil.copy2(pool.path(0, ".fix"), pool.path(0))
    table.refresh()
    assert pool.total() == 15


@pytest.mark.xfail(raises=REFUSED, reason="its tombstone has no witness")
def test_a_file_that_was_set_aside_and_deleted_counts_once_it_is_put_back(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    table.refresh(set_aside=f"{pool.name}/b.parquet")
    pool.path(0, "b.parquet").unlink()
    eventually(lambda: table.refresh() and len(pool.keepers()) == 1)
    pool.put([0], "b.parquet", x=[10])
    table.refresh()
    assert pool.total() == 11
