"""A table keeps gaining files. Its cluster has the usual waits, which `rig.cluster` shortens."""

from concurrent.futures import ThreadPoolExecutor, wait
from itertools import count

import pytest

import foresum
from tests.repair import rig
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_a_worker_can_be_forgotten_while_files_keep_coming():
    with (
        ThreadPoolExecutor(1) as threads,
        foresum.LocalCluster(workers=2, planners=1) as own,
        foresum.connect(own.url) as db,
    ):
        (pool := rig.Pool(own, db)).put([0, 1], x=[1])
        table, numbers = pool.add(), count()
        pool.lose(0)
        refresh = threads.submit(table.refresh, forget_absent=True)
        eventually(
            lambda: (
                pool.put([1], f"{(n := next(numbers))}.parquet", x=[2 + n]) or wait([refresh], 1)[0]
            )
        )
        assert refresh.result().info.rows > 2
        eventually(lambda: not pool.standing()[2])
