"""A file is listed at the path of one that has only replicas, and moves on before it is read."""

import os
import time
from pathlib import Path

import pytest

import foresum
from faults.inject import paused
from foresum.coordinator.files.reconcile import SETTLING_SECONDS
from tests.repair import rig
from tests.repair.test_last_copies import retire

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_the_file_that_it_covered_is_in_doubt(pool, request):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    whole = pool.path(1, "b.parquet").read_bytes()
    (young := Path(os.environ["PHASES"], "young")).touch()  # however long the refresh takes
    request.addfinalizer(young.unlink)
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


def test_it_is_in_doubt_though_the_other_had_long_been_unreadable(pool):
    """But not if that is deleted as it was."""
    pool.put([0], x=[1])
    pool.put([0], "kept.parquet", x=[100])
    pool.put([0], "ended.parquet", x=[1000])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    whole, draft = pool.path(1, "b.parquet").read_bytes(), pool.path(1, ".moving")
    for name in "a", "kept", "ended":
        pool.path(1, f"{name}.parquet").write_bytes(whole[:20])
    time.sleep(SETTLING_SECONDS + 1)
    with pytest.raises(foresum.TableError):
        table.refresh()
    pool.path(1).rename(draft).write_bytes(whole)
    draft.rename(pool.path(1, "c.parquet"))
    pool.path(1, "kept.parquet").unlink()
    with paused(pool.workers[1].pids):
        pool.path(1, "ended.parquet").write_bytes(whole)
        pool.path(1, "ended.parquet").unlink()
    table.refresh()
    assert "/a.parquet" in (why := str(pool.total())) and "/ended.parquet" in why
    table.refresh(remove="*/[ae]*.parquet")
    assert pool.total() == 120
