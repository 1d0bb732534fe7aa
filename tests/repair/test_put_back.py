"""Files that an operator puts in place, some of which need `accept` though they are sound."""

import os
import shutil
from contextlib import suppress

import pytest

import foresum
from tests.repair import rig, test_rotten_originals
from tests.repair.test_rotten_originals import MIDDLE, VALUES
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool, mapped = rig.cluster, rig.pool, test_rotten_originals.mapped
REFUSED = AssertionError, foresum.Error


def corrected(pool, copies):
    """As by `cp -p` of a file of the same size that was made before the one that it replaces."""
    pool.put([0], ".fix", x=[14])
    pool.put([0], x=[10])
    pool.put([0], "b.parquet", x=[1])
    table = pool.add(copies=copies)
    pool.heal()
    os.utime(pool.path(0, ".fix"), (1e9, 1e9))
    assert pool.path(0, ".fix").stat().st_size == pool.path(0).stat().st_size
    shutil.copy2(pool.path(0, ".fix"), pool.path(0))
    return table


@pytest.mark.xfail(raises=REFUSED, reason="it looks like rot and then a chmod")
@pytest.mark.parametrize("copies", [1, 2])
def test_a_correction_that_keeps_its_size_and_an_older_time_counts(pool, copies):
    corrected(pool, copies).refresh()
    assert pool.total() == 15


def test_beside_a_replica_it_waits_to_be_accepted(pool):
    table = corrected(pool, copies=2)
    table.refresh()
    total, why = pool.stale_total()
    assert total == 11 and "has other bytes" in why and "deleted or replaced" in why
    table.refresh(accept=f"{pool.name}/a.parquet")
    assert pool.total() == 15


def test_rot_and_then_a_chmod_is_not_taken_for_a_correction(pool, mapped):
    table = pool.add(copies=1)
    mapped[MIDDLE] ^= 8
    pool.path(0).chmod(0o600)
    with suppress(foresum.Error):
        table.refresh()
        total, why = pool.stale_total()
        assert why or total == int(VALUES.sum())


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
